//! The budget for sending a call again.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{CALLS_PER_COPY, FREE_COPY, SAVED_COPIES};

/// Keeps a process's second copies to a small share of its calls, as more would turn an overload into a collapse. It is
/// charged when a node that lives is slow or refuses. To leave one that is found dead is free.
#[derive(Default)]
pub struct CopyBudget {
    /// The calls that it takes to fill it again.
    owed: AtomicU32,
    /// When the last copy went that it had no room for.
    overdrawn: Mutex<Option<Instant>>,
}

impl CopyBudget {
    /// For each first copy.
    pub fn earn(&self) {
        self.owed.fetch_update(Relaxed, Relaxed, |owed| owed.checked_sub(1)).ok();
    }

    /// Whether a copy may go now. A process whose calls are all stuck earns nothing, so one may go now and then anyway.
    pub fn spend(&self, now: Instant) -> bool {
        self.spend_within(SAVED_COPIES) || {
            let mut overdrawn = self.overdrawn.lock();
            overdrawn.take_if(|last| now - *last >= FREE_COPY);
            overdrawn.is_none() && overdrawn.replace(now).is_none()
        }
    }

    /// The same for a copy that would only be quicker. It leaves half to those that are needed.
    pub fn spend_spare(&self) -> bool {
        self.spend_within(SAVED_COPIES / 2)
    }

    fn spend_within(&self, copies: u32) -> bool {
        let charge = |owed| Some(owed + CALLS_PER_COPY).filter(|&owed| owed <= copies * CALLS_PER_COPY);
        self.owed.fetch_update(Relaxed, Relaxed, charge).is_ok()
    }
}

#[test]
fn copies_are_a_twentieth_of_the_calls_and_a_process_that_is_stuck_still_gets_a_few() {
    let (budget, now) = (CopyBudget::default(), Instant::now());
    let needed = |at| (0..1000).filter(|_| budget.spend(at)).count();
    assert_eq!(((0..1000).filter(|_| budget.spend_spare()).count(), needed(now)), (100, 101));
    (0..1000).for_each(|_| budget.earn());
    assert!(!budget.spend_spare());
    assert_eq!([now, now + FREE_COPY / 2, now + FREE_COPY].map(needed), [50, 0, 1]);
}
