//! Tells which reads follow on one that has just got into an overloaded node.
//!
//! A program reads one file, then another, and then edits both. If each read had to queue, the first answer would be
//! seconds old by the time of the edit. And a sync or a checkout has many steps, which would each wait for a turn.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{FOLLOWING, FOLLOWING_READS, QUEUE_PATIENCE};

#[derive(Default)]
pub(crate) struct Visit {
    /// When the last read was answered, and how many more may follow.
    reads: Mutex<Option<(Instant, u32)>>,
    /// Until when the later steps of a long job go on without queueing.
    steps: Mutex<Option<Instant>>,
}

impl Visit {
    /// For new work that is about to be sent. If it follows on an answer, this says how many more may follow on it.
    pub(crate) fn follow(&self) -> Option<u32> {
        let (answered, left) = self.reads.lock().take()?;
        left.checked_sub(1).filter(|_| answered.elapsed() < FOLLOWING)
    }

    /// An overloaded node has answered such work.
    pub(crate) fn note_answer(&self, followed: Option<u32>) {
        *self.reads.lock() = Some((Instant::now(), followed.unwrap_or(FOLLOWING_READS)));
    }

    /// Whether a sweep exactly at a cut belongs with one that has got in.
    pub(crate) fn has_time_for_step(&self) -> bool {
        self.steps.lock().is_some_and(|until| Instant::now() < until)
    }

    /// An overloaded node has answered a sweep that had to queue. Its job goes on for as long as that `took`, so one that never
    /// ends still spends half of its time in the line.
    pub(crate) fn note_step(&self, took: Duration) {
        *self.steps.lock() = Some(Instant::now() + took.min(QUEUE_PATIENCE));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_few_reads_follow_on_an_answer_and_only_at_once() {
    let visit = Visit::default();
    visit.note_answer(None);
    let following = std::iter::from_fn(|| visit.follow().inspect(|&left| visit.note_answer(Some(left))));
    assert_eq!(following.count(), FOLLOWING_READS as usize);
    visit.note_answer(None);
    tokio::time::sleep(FOLLOWING).await;
    assert_eq!(visit.follow(), None);
}

#[tokio::test(start_paused = true)]
async fn a_job_goes_on_for_as_long_as_it_has_waited_but_not_for_long() {
    let (visit, second) = (Visit::default(), Duration::from_secs(1));
    assert!(!visit.has_time_for_step());
    for (took, stay) in [(2 * second, 2 * second), (60 * second, QUEUE_PATIENCE)] {
        visit.note_step(took);
        tokio::time::sleep(stay - second).await;
        assert!(visit.has_time_for_step());
        tokio::time::sleep(second).await;
        assert!(!visit.has_time_for_step());
    }
}
