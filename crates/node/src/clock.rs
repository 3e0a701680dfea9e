//! The time of day, for stamps and for keys that expire. Nothing that replicas must agree on reads it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// The machine's clock, in milliseconds since 1970.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// The machine's clock, corrected if most other nodes disagree with it.
pub struct Clock {
    wall: WallClock,
    correction: AtomicI64,
}

impl Clock {
    pub fn new(wall: WallClock) -> Self {
        Self { wall, correction: AtomicI64::new(0) }
    }

    pub fn now(&self) -> u64 {
        self.uncorrected().saturating_add_signed(self.correction())
    }

    pub fn uncorrected(&self) -> u64 {
        (self.wall)()
    }

    /// In milliseconds.
    pub fn correction(&self) -> i64 {
        self.correction.load(Relaxed)
    }

    pub fn correct_by(&self, millis: i64) {
        self.correction.store(millis, Relaxed);
    }
}
