//! How much of their time the threads that answer requests have work.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::scheduler::tuning::{OCCUPANCY_SMOOTHING, TICK};

pub struct Occupancy {
    /// When the threads were last looked at, and for how long each had had work by then, on average.
    seen: (Instant, Duration),
    share: f64,
}

impl Occupancy {
    pub fn new() -> Self {
        Self { seen: (Instant::now(), busy_time()), share: 0.0 }
    }

    /// The share lately, if it is time to look again. A thread counts as busy also while it waits for a core or a lock in
    /// the middle of its work.
    pub fn look(&mut self) -> Option<f64> {
        // Real time must not steer a run that is to be repeatable.
        if self.seen.0.elapsed() < TICK || ogv_disk::is_repeatable() {
            return None;
        }
        let (then, before) = std::mem::replace(&mut self.seen, (Instant::now(), busy_time()));
        let (span, busy) = ((self.seen.0 - then).as_secs_f64(), (self.seen.1 - before).as_secs_f64());
        self.share = (self.share * OCCUPANCY_SMOOTHING + busy) / (OCCUPANCY_SMOOTHING + span);
        Some(self.share)
    }
}

fn busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    let threads = metrics.num_workers();
    (0..threads).map(|thread| metrics.worker_total_busy_duration(thread)).sum::<Duration>() / threads as u32
}
