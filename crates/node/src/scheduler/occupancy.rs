//! How much of their time the threads that answer requests have work, and the cores that they run on.

use std::time::Duration;

use ogv_disk::Cores;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::scheduler::tuning::{OCCUPANCY_SMOOTHING, TICK};

pub struct Occupancy {
    /// When the threads were last looked at, and for how long each had had work by then, on average.
    seen: (Instant, Duration),
    cores: Option<Cores>,
    busy: Busy,
}

/// Shares of the time.
#[derive(Clone, Copy, Debug)]
pub struct Busy {
    pub threads: f64,
    /// A node's calls also keep the kernel busy, its other threads, and any nodes and clients on the same machine.
    pub cores: f64,
}

impl Occupancy {
    pub fn new() -> Self {
        Self { seen: (Instant::now(), busy_time()), cores: None, busy: Busy { threads: 0.0, cores: 0.0 } }
    }

    /// The shares lately, if it is time to look again. A thread counts as busy also while it waits for a core or a lock in
    /// the middle of its work.
    pub fn look(&mut self) -> Option<Busy> {
        // Real time must not steer a run that is to be repeatable.
        if self.seen.0.elapsed() < TICK || ogv_disk::is_repeatable() {
            return None;
        }
        let (then, before) = std::mem::replace(&mut self.seen, (Instant::now(), busy_time()));
        let (span, busy) = ((self.seen.0 - then).as_secs_f64(), (self.seen.1 - before).as_secs_f64());
        let cores = self.cores.get_or_insert_with(Cores::of_this_process).look().unwrap_or(0.0);
        let smooth = |share, busy| (share * OCCUPANCY_SMOOTHING + busy) / (OCCUPANCY_SMOOTHING + span);
        self.busy =
            Busy { threads: smooth(self.busy.threads, busy), cores: smooth(self.busy.cores, cores * span) };
        Some(self.busy)
    }
}

fn busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    let threads = metrics.num_workers();
    (0..threads).map(|thread| metrics.worker_total_busy_duration(thread)).sum::<Duration>() / threads as u32
}
