//! The tasks that materialise, mark and commit a view.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::{Error, Result};
use ogv_disk::blocking;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::views::live::LiveView;

/// Starts the tasks that bring a view its packs, and that say when it is ready. An error from one fails the view.
pub type Feed = Arc<dyn Fn(Arc<LiveView>, &mut JoinSet<Result<()>>) + Send + Sync>;

/// How often the timeline is marked and the log synced.
const TICK: Duration = Duration::from_millis(250);
const SETTLE_INTERVAL: Duration = Duration::from_millis(100);
const SETTLE_FILES: usize = 256;
const SETTLE_FILES_WHEN_BEHIND: usize = 16;
const SETTLERS: usize = 3;

impl LiveView {
    /// Runs `feed` and the view's own upkeep until it fails. Dropping the future stops them.
    pub(super) async fn run(self: &Arc<Self>, feed: Feed, commit_interval: Duration, random: u64) -> Error {
        let mut tasks = JoinSet::new();
        feed(self.clone(), &mut tasks);
        tasks.spawn(self.clone().keep_settling());
        tasks.spawn(self.clone().keep_marking());
        tasks.spawn(self.clone().keep_committing(commit_interval, random));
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
    /// whose clients have had to go elsewhere gets level first, and meanwhile settles little but the busiest files.
    async fn keep_settling(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(SETTLE_INTERVAL).await;
            let mut batches = self.view.unsettled().div_ceil(SETTLE_FILES);
            while batches > 0 {
                if self.is_ready() && self.lag.has_backlog() {
                    let view = self.view.clone();
                    blocking(move || view.settle(SETTLE_FILES_WHEN_BEHIND)).await?;
                    break;
                }
                let at_once = batches.min(if self.is_ready() { 1 } else { SETTLERS });
                let views = std::iter::repeat_n(&self.view, at_once).cloned();
                try_join_all(views.map(|view| blocking(move || view.settle(SETTLE_FILES)))).await?;
                batches -= at_once;
            }
        }
    }

    async fn keep_marking(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(TICK).await;
            self.view.mark()?;
        }
    }

    /// Nodes that started together do not commit together.
    async fn keep_committing(self: Arc<Self>, interval: Duration, random: u64) -> Result<()> {
        let first = interval / 16 * (1 + random as u32 % 16);
        let (mut due, mut synced) = (Instant::now() + first, self.view.log_bytes());
        loop {
            sleep(TICK).await;
            if self.view.can_learn() {
                let view = self.view.clone();
                blocking(move || view.learn()).await;
            }
            if Instant::now() >= due {
                if self.view.is_changed() {
                    self.view.commit().await?;
                }
                due = Instant::now() + interval;
            } else if self.view.log_bytes() > synced + (1 << 20) {
                synced = self.view.log_bytes();
                self.view.sync().await?;
            }
        }
    }
}
