//! How long work gives way to requests: it rests between its steps while they queue.
//!
//! A low priority would stop it in the middle of a step instead, with a file's lock or the table's in hand, and for as long
//! as anything else on the machine wanted the core. See `journal/busy-nodes.md`.

use std::time::Duration;

use ogv_disk::{Account, blocking, is_repeatable};

use crate::scheduler::Scheduler;
use crate::scheduler::tuning::{CALM_QUEUE, LONGEST_REST, MOST_REST, TARGET};

impl Scheduler {
    /// Runs one step off the threads that answer requests, and then rests.
    pub async fn gently<T: Send + 'static>(&self, step: impl FnOnce() -> T + Send + 'static) -> T {
        // Its time would differ from run to run.
        if is_repeatable() {
            return step();
        }
        let account = Account::default();
        let (done, used) = blocking(move || (account.charge(step), account.sum())).await;
        ogv_net::pause_until(tokio::time::Instant::now() + rest(used, self.door.queue_delay())).await;
        done
    }
}

/// After a step that `used` so much processor time. Time that it only waited for a core does not count.
fn rest(used: Duration, queue: Duration) -> Duration {
    let pressure = (queue.as_secs_f64() - CALM_QUEUE) / (TARGET - CALM_QUEUE);
    used.mul_f64(MOST_REST * pressure.clamp(0.0, 1.0)).min(LONGEST_REST)
}

#[test]
fn work_rests_only_while_requests_queue_and_never_for_long() {
    let ms = Duration::from_millis;
    assert_eq!([0, 3, 30, 5000].map(|queue| rest(ms(10), ms(queue))), [0, 0, 90, 90].map(ms));
    assert_eq!(rest(ms(60_000), ms(20)), LONGEST_REST);
}
