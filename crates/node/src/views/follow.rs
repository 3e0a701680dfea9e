//! The tasks that keep a view current.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::api::Health;
use ogv_core::{Error, Result};
use ogv_disk::blocking;
use ogv_view::Slice;
use tokio::time::{Instant, sleep};

use crate::cluster::gossip::Wait;
use crate::feed::trail::Source;
use crate::views::intake::WORKERS;
use crate::views::live::LiveView;
use crate::{Node, sized};

/// How often the timeline is marked and the log synced, and how often other holders of a group are asked
/// how far they are.
pub const TICK: Duration = Duration::from_millis(250);
pub const RETRY: Duration = Duration::from_millis(50);
/// Readers wait while a batch is applied. A view with a backlog has few.
const BATCH_BYTES: usize = 256 << 10;
const BACKLOG_BATCH_BYTES: usize = 1 << 20;
const SETTLE_INTERVAL: Duration = Duration::from_millis(100);
const SETTLE_FILES: usize = 256;
const SETTLE_FILES_WHEN_BEHIND: usize = 16;
const SETTLERS: usize = 3;

impl Node {
    /// Keeps a view current until it fails. Dropping the future stops that.
    pub(crate) async fn follow(self: &Arc<Self>, live: &Arc<LiveView>) -> Error {
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(live.clone().keep_applying(self.clone()));
        for _ in 0..WORKERS {
            tasks.spawn(live.clone().keep_working_ahead());
        }
        tasks.spawn(live.clone().keep_settling());
        tasks.spawn(live.clone().keep_marking());
        tasks.spawn(live.clone().keep_committing(self.tuning.commit_interval, self.random()));
        tasks.spawn(self.clone().keep_trailing(live.clone()));
        tasks.spawn(self.clone().keep_feeding(live.clone()));
        tasks.spawn(self.clone().catch_up(live.clone()));
        loop {
            tokio::select! {
                biased;
                () = live.failed.notified() => return live.failure.lock().clone().expect("it has failed"),
                Some(ended) = tasks.join_next() => match ended {
                    Ok(outcome) => outcome.unwrap_or_else(|error| live.fail(error)),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_shutting_down) => std::future::pending().await,
                },
            }
        }
    }

    /// The view answers once it has what every group had a moment ago, or what a leader has that is current.
    async fn catch_up(self: Arc<Self>, live: Arc<LiveView>) -> Result<()> {
        loop {
            let is_started = self.store.health() != Health::Starting;
            let has_caught_up = match live.trail.source() {
                Source::Awaited => false,
                Source::Leader { late, is_level } if late.is_empty() => is_level,
                _ => {
                    let latest = self.latest(Wait::Briefly).await;
                    is_started && latest.heard_every_group && live.reach(&latest.cut).await.is_ok()
                }
            };
            if is_started && has_caught_up {
                let failure = live.failure.lock();
                live.is_ready.store(failure.is_none(), Ordering::Release);
                return Ok(());
            }
            sleep(if self.topology().is_follower(self.id) { TICK } else { RETRY }).await;
        }
    }
}

impl LiveView {
    async fn keep_applying(self: Arc<Self>, node: Arc<Node>) -> Result<()> {
        loop {
            let enough = if self.has_backlog() { BACKLOG_BATCH_BYTES } else { BATCH_BYTES };
            let (slices, weight) = self.inbox.lock().take_ready(enough);
            let room = node.topology().leads.then_some(node.tuning.relay_bytes);
            self.relay.record(&self.view.cut(), &slices, room);
            if slices.is_empty() {
                // It may only be waiting for the threads that work ahead.
                if !self.has_much_waiting() {
                    *self.busy_since.lock() = None;
                }
                self.received.notified().await;
                continue;
            }
            self.busy_since.lock().get_or_insert_with(Instant::now);
            let view = self.view.clone();
            let weight = if slices.iter().any(Slice::publishes) { usize::MAX } else { weight };
            sized(weight, move || view.apply(slices)).await?;
            self.waiters.wake(&self.view.cut());
            self.applied.notify_waiters();
            tokio::task::coop::consume_budget().await;
        }
    }

    /// A view that has not served yet has its cores to itself, and so comes to serve with its files reduced. One
    /// whose clients have had to go elsewhere gets level first, and meanwhile settles little but the busiest files.
    async fn keep_settling(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(SETTLE_INTERVAL).await;
            let mut batches = self.view.unsettled().div_ceil(SETTLE_FILES);
            while batches > 0 {
                if self.is_ready() && self.has_backlog() {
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
