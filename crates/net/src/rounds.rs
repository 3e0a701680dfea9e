//! Has a runtime's threads work in rounds. See `journal/the-nodes-plain-path.md`.
//!
//! A thread that has run out of work sleeps until its round is over, and nobody wakes it. So one wake-up, one look at the
//! sockets and one pass over each piece of code serve all that has come meanwhile.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

thread_local! {
    /// When this thread last began to work.
    static BEGAN: Cell<Instant> = Cell::new(Instant::now());
    /// Tasks were waiting after its rest. It then runs those with no look at sockets or timers, which is still owed.
    static OWES_LOOK: Cell<bool> = const { Cell::new(false) };
}

/// The length of a round. While it is zero, as at first, no thread rests.
#[derive(Default)]
pub struct Rounds {
    nanos: AtomicU64,
}

impl Rounds {
    pub const fn new() -> Self {
        Self { nanos: AtomicU64::new(0) }
    }

    pub fn set(&self, round: Duration) {
        self.nanos.store(round.as_nanos() as u64, Relaxed);
    }

    /// Tokio takes a thread that rests here for one that is looking for work, and wakes another only while none does. So
    /// about as many threads take part as the work needs.
    pub fn govern(&'static self, runtime: &mut Builder) {
        runtime.on_thread_unpark(|| BEGAN.set(Instant::now()));
        runtime.on_thread_park(|| {
            let rest = Duration::from_nanos(self.nanos.load(Relaxed)).saturating_sub(BEGAN.get().elapsed());
            if !OWES_LOOK.take() && !rest.is_zero() {
                std::thread::sleep(rest);
                OWES_LOOK.set(Handle::current().metrics().global_queue_depth() > 0);
            }
        });
    }
}
