//! One timer for all the times that a call waits for.
//!
//! A call has a deadline, a time to ping and a time to try the next node, and nearly always ends before any of them.
//! Setting and clearing a timer of the runtime each take a lock that all its threads share.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Poll, ready};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The earliest time that was waited for in the present poll.
#[derive(Default)]
pub(crate) struct Alarm(Mutex<Option<Instant>>);

impl Alarm {
    /// Only the waits within `work` are woken.
    pub(crate) async fn waking<T>(&self, mut work: Pin<&mut impl Future<Output = T>>) -> T {
        let mut timer = pin!(sleep_until(Instant::now()));
        poll_fn(|cx| {
            loop {
                let (outcome, next) = (work.as_mut().poll(cx), self.0.lock().take());
                let Some(next) = next.filter(|_| outcome.is_pending()) else { return outcome };
                if timer.deadline() != next {
                    timer.as_mut().reset(next);
                }
                ready!(timer.as_mut().poll(cx));
            }
        })
        .await
    }

    pub(crate) fn until(&self, time: Instant) -> impl Future<Output = ()> {
        poll_fn(move |_| self.poll(time))
    }

    /// `None` if `work` has not ended by then.
    pub(crate) fn before<T>(
        &self,
        time: Instant,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        poll_fn(move |cx| match work.as_mut().poll(cx) {
            Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
            Poll::Pending => self.poll(time).map(|()| None),
        })
    }

    fn poll(&self, time: Instant) -> Poll<()> {
        if Instant::now() >= time {
            return Poll::Ready(());
        }
        let mut next = self.0.lock();
        *next = Some(next.map_or(time, |other| other.min(time)));
        Poll::Pending
    }
}

#[tokio::test(start_paused = true)]
async fn each_wait_ends_at_its_own_time() {
    let (alarm, start) = (Alarm::default(), Instant::now());
    let at = |seconds| start + std::time::Duration::from_secs(seconds);
    let ended = Mutex::new(Vec::new());
    let wait = async |all: [u64; 2]| {
        for seconds in all {
            alarm.until(at(seconds)).await;
            ended.lock().push(start.elapsed().as_secs());
        }
    };
    let both = pin!(futures::future::join(wait([2, 9]), wait([1, 3])));
    assert_eq!(alarm.waking(pin!(alarm.before(at(5), both))).await, None);
    assert_eq!((&ended.lock()[..], start.elapsed().as_secs()), (&[1, 2, 3][..], 5));
}
