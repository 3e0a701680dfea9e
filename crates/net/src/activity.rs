//! Whether the other end of a connection is alive.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Signs of life from the other end. Part of a message counts.
#[derive(Default)]
pub(crate) struct Activity {
    count: AtomicU64,
    pub(crate) noted: Notify,
    /// When a large message last made progress.
    transferred: Mutex<Option<Instant>>,
    pub(crate) transferring: Notify,
    /// Whether more of that message is to come.
    pub(crate) is_midway: AtomicBool,
}

impl Activity {
    pub(crate) fn note(&self) {
        self.count.fetch_add(1, Relaxed);
        self.noted.notify_one();
    }

    pub(crate) fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    pub(crate) fn note_transfer(&self) {
        *self.transferred.lock() = Some(Instant::now());
        self.transferring.notify_one();
    }

    pub(crate) fn transferred(&self) -> Option<Instant> {
        *self.transferred.lock()
    }
}
