//! How many connections a process needs to one node.
//!
//! At each end one task reads and writes a connection, so one carries only so many calls. More connections than that would
//! only make for emptier packets.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{CALLS_PER_LINE, LINES, SPREAD_SAMPLE};

#[derive(Default)]
pub(crate) struct Spread {
    /// How many are in use beside the first.
    more: AtomicUsize,
    answers: AtomicUsize,
    /// When the present sample began.
    began: Mutex<Option<Instant>>,
}

impl Spread {
    pub(crate) fn lines(&self) -> usize {
        1 + self.more.load(Relaxed)
    }

    /// It goes by answers, so that a node which has stopped is not sent more connections. A further one is used once it
    /// `is_ready`, so that no call waits for a handshake.
    pub(crate) fn note_answer(&self, is_ready: impl FnOnce(usize) -> bool) {
        if !self.answers.fetch_add(1, Relaxed).is_multiple_of(SPREAD_SAMPLE) {
            return;
        }
        let (mut began, now) = (self.began.lock(), Instant::now());
        let Some(span) = began.replace(now).map(|began| now - began) else { return };
        let (needed, lines) = (SPREAD_SAMPLE as f64 / span.as_secs_f64() / CALLS_PER_LINE, self.lines());
        if needed > lines as f64 && lines < LINES && is_ready(lines) {
            self.more.store(lines, Relaxed);
        } else if 2.0 * needed < (lines - 1) as f64 {
            self.more.store(lines - 2, Relaxed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn connections_follow_the_rate_of_answers() {
    let spread = Spread::default();
    let after = async |per_millisecond, is_ready| {
        for _ in 0..20_000 {
            (0..per_millisecond).for_each(|_| spread.note_answer(|_| is_ready));
            tokio::time::advance(std::time::Duration::from_millis(1)).await;
        }
        spread.lines()
    };
    assert_eq!([after(4, true).await, after(18, false).await, after(18, true).await], [1, 1, 4]);
    assert_eq!([after(100, true).await, after(1, true).await], [LINES, 1]);
}
