//! How far behind a view is. Its feed reports that, and requests decide by it whether to wait or go elsewhere.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A view has a backlog for so long after a feed brought part of one.
const MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Lag {
    /// Since when it has been applying one batch, or a backlog.
    pub busy_since: Mutex<Option<Instant>>,
    /// When the feed last brought part of a backlog.
    pub backlog_at: Mutex<Option<Instant>>,
    /// Whether much has come that is not applied yet.
    pub has_much_waiting: AtomicBool,
}

impl Lag {
    /// A view that is never idle, and has little waiting, is keeping up. To send its readers to other regions would only
    /// make those do the same.
    pub fn begin_batch(&self) {
        if !self.has_backlog() {
            self.busy_since.lock().iter_mut().for_each(|since| *since = Instant::now());
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_at.lock().is_some_and(|at| at.elapsed() < MEMORY) || self.has_much_waiting.load(Relaxed)
    }
}
