//! How many calls a process has in flight, and so how long each may wait to share a packet with others.
//!
//! A packet costs both ends more than the read in it. Many calls in flight means that they come thick, or that they
//! take long, and either way a millisecond or two is well spent. A few calls never wait.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const CALLS_PER_MILLISECOND: u32 = 100;
const MOST_MILLISECONDS: u32 = 3;

#[derive(Default)]
pub(crate) struct Crowd(AtomicU32);

/// One call, until it is dropped.
pub(crate) struct Member<'a>(&'a Crowd);

impl Crowd {
    pub(crate) fn join(&self) -> Member<'_> {
        self.0.fetch_add(1, Relaxed);
        Member(self)
    }
}

impl Member<'_> {
    /// The least time between two writes to one node.
    pub(crate) fn spacing(&self) -> Duration {
        Duration::from_millis((self.0.0.load(Relaxed) / CALLS_PER_MILLISECOND).min(MOST_MILLISECONDS).into())
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

#[test]
fn only_a_crowd_waits_and_not_for_long() {
    let crowd = Crowd::default();
    let mut members = Vec::from_iter((0..10_000).map(|_| crowd.join()));
    assert_eq!(members[0].spacing(), Duration::from_millis(MOST_MILLISECONDS.into()));
    members.truncate(64);
    assert_eq!(members[0].spacing(), Duration::ZERO);
}
