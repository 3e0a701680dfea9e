//! Tells which reads follow on one that has just got into an overloaded node.
//!
//! A program reads one file, then another, and then edits both. If each read had to queue, the first answer would be
//! seconds old by the time of the edit.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{FOLLOWING, FOLLOWING_READS};

/// When the last read was answered, and how many more may follow.
#[derive(Default)]
pub(crate) struct Visit(Mutex<Option<(Instant, u32)>>);

impl Visit {
    /// For new work that is about to be sent. If it follows on an answer, this says how many more may follow on it.
    pub(crate) fn follow(&self) -> Option<u32> {
        let (answered, left) = self.0.lock().take()?;
        left.checked_sub(1).filter(|_| answered.elapsed() < FOLLOWING)
    }

    /// An overloaded node has answered such work.
    pub(crate) fn note_answer(&self, followed: Option<u32>) {
        *self.0.lock() = Some((Instant::now(), followed.unwrap_or(FOLLOWING_READS)));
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
