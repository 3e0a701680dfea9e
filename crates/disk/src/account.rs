//! Adds up the processor time of a piece of work, on whichever threads it runs.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

thread_local! {
    static CURRENT: RefCell<Option<Account>> = const { RefCell::new(None) };
}

/// Clones share one sum.
#[derive(Clone, Default)]
pub struct Account(Arc<AtomicU64>);

impl Account {
    /// The one that this thread's work is charged to.
    pub(crate) fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Runs `work`, and adds its time and that of the [slow work](crate::blocking) which it starts.
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let (outer, began) = (CURRENT.replace(Some(self.clone())), thread_nanos());
        let done = work();
        self.0.fetch_add(thread_nanos() - began, Relaxed);
        CURRENT.set(outer);
        done
    }

    pub fn sum(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

fn thread_nanos() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
