//! The tasks that materialise, commit and compact a view.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::{Code, Error, Result};
use ogv_disk::{background, blocking};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::views::live::LiveView;
use crate::vitals::Vitals;

/// Starts the tasks that bring a view its packs, and that say when it is ready. An error from one fails the view.
pub type Feed = Arc<dyn Fn(Arc<LiveView>, &mut JoinSet<Result<()>>) + Send + Sync>;

const TICK: Duration = Duration::from_millis(250);
/// Changed files gather for this long before they are reduced.
const MATERIALISE_PAUSE: Duration = Duration::from_millis(20);
const MATERIALISE_FILES: usize = 256;
const MATERIALISE_FILES_WHEN_BEHIND: usize = 16;
const MATERIALISERS: usize = 3;
/// Past these, the logs are synced and the view is committed before its time.
const SYNC_BYTES: usize = 4 << 20;
const COMMIT_ROWS: usize = 250_000;

/// What a view's upkeep needs of its node.
#[derive(Clone)]
pub(super) struct Upkeep {
    pub commit_interval: Duration,
    pub vitals: Arc<Vitals>,
    pub committed: Arc<Notify>,
}

impl LiveView {
    /// Runs `feed` and the view's own upkeep until it fails. Dropping the future stops them.
    pub(super) async fn run(self: &Arc<Self>, feed: Feed, upkeep: Upkeep, random: u64) -> Error {
        let mut tasks = JoinSet::new();
        feed(self.clone(), &mut tasks);
        tasks.spawn(self.clone().keep_materialising());
        tasks.spawn(self.clone().keep_compacting(upkeep.clone()));
        tasks.spawn(self.clone().keep_committing(upkeep, random));
        loop {
            tokio::select! {
                biased;
                error = self.failure() => return error,
                Some(ended) = tasks.join_next() => match ended {
                    Ok(outcome) => outcome.unwrap_or_else(|error| self.fail(error)),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_shutting_down) => std::future::pending().await,
                },
            }
        }
    }

    /// A view that has not served yet has its cores to itself, and so comes to serve with its files reduced. One
    /// whose clients have had to go elsewhere gets level first, and meanwhile does little of this.
    async fn keep_materialising(self: Arc<Self>) -> Result<()> {
        loop {
            self.until(|_| self.view.unmaterialised() > 0).await;
            sleep(MATERIALISE_PAUSE).await;
            let mut batches = self.view.unmaterialised().div_ceil(MATERIALISE_FILES);
            while batches > 0 {
                let is_behind = self.is_ready() && self.lag.has_backlog();
                let files = if is_behind { MATERIALISE_FILES_WHEN_BEHIND } else { MATERIALISE_FILES };
                let at_once = batches.min(if self.is_ready() { 1 } else { MATERIALISERS });
                let views = std::iter::repeat_n(&self.view, at_once).cloned();
                let authors =
                    try_join_all(views.map(|view| blocking(move || view.materialise(files)))).await?;
                self.listeners.wake(&authors.concat());
                batches = if is_behind { 0 } else { batches - at_once };
            }
        }
    }

    /// Nodes that started together do not commit together.
    async fn keep_committing(self: Arc<Self>, upkeep: Upkeep, random: u64) -> Result<()> {
        let mut due = Instant::now() + upkeep.commit_interval / 16 * (1 + random as u32 % 16);
        let mut is_failing = false;
        let mut eighths = 8;
        loop {
            sleep(TICK).await;
            if std::mem::replace(&mut eighths, self.scheduler.cache_eighths()) != eighths {
                let view = self.view.clone();
                blocking(move || view.limit_caches(eighths)).await;
            }
            if self.view.can_learn() {
                let view = self.view.clone();
                background(move || view.learn()).await;
            }
            if Instant::now() >= due || !is_failing && self.view.uncommitted_rows() > COMMIT_ROWS {
                if self.view.is_changed() {
                    is_failing = !self.bear(self.view.commit().await, "saved", &upkeep.vitals)?;
                    upkeep.committed.notify_one();
                }
                due = Instant::now() + upkeep.commit_interval;
            } else if !is_failing && self.view.unwritten_bytes() > SYNC_BYTES {
                is_failing = !self.bear(self.view.sync().await, "saved", &upkeep.vitals)?;
            }
        }
    }

    async fn keep_compacting(self: Arc<Self>, upkeep: Upkeep) -> Result<()> {
        loop {
            upkeep.committed.notified().await;
            self.bear(self.view.compact().await, "compacted", &upkeep.vitals)?;
        }
    }

    /// Says whether some writing went well. A disk that is full raises an alarm, and the view goes on answering.
    fn bear(&self, outcome: Result<()>, done: &str, vitals: &Vitals) -> Result<bool> {
        match outcome {
            Err(error) if error.code == Code::Io && !self.view.is_broken() => {
                vitals.raise(format!(
                    "the view could not be {done}, and will be once the disk allows: {error}"
                ));
                Ok(false)
            }
            other => other.map(|()| true),
        }
    }
}
