//! How far behind a view is. Its feed reports that, and requests decide by it whether to wait or go elsewhere.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::vitals::{Counter, Open};

/// A view has a backlog for so long after a feed brought part of one.
const MEMORY: Duration = Duration::from_millis(500);
/// A follower that has been behind its leader for this long passes its reads on.
const LAG: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lag {
    /// Since when there has always been more to apply.
    pub busy_since: Mutex<Option<Instant>>,
    /// Since when the leader has always had more.
    pub behind_since: Mutex<Option<Instant>>,
    /// When the feed last brought part of a backlog.
    pub backlog_at: Mutex<Option<Instant>>,
    /// Whether much has come that is not applied yet.
    pub has_much_waiting: AtomicBool,
    pub waiting_readers: Counter,
    /// A reader has begun to wait.
    pub hurried: Notify,
}

impl Lag {
    pub fn has_backlog(&self) -> bool {
        self.backlog_at.lock().is_some_and(|at| at.elapsed() < MEMORY) || self.has_much_waiting.load(Relaxed)
    }

    /// Whether the leader is known to be well ahead, so that a reader is better off there.
    pub fn is_behind_leader(&self) -> bool {
        self.behind_since.lock().is_some_and(|since| since.elapsed() > LAG)
    }

    /// Has the feed hurry, until the result is dropped.
    pub(super) fn hurry(&self) -> Open<'_> {
        let waiting = self.waiting_readers.open();
        self.hurried.notify_waiters();
        waiting
    }
}
