//! What a driver does next, given a trial. It reads no clock and calls nobody.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Driving, Hindrance};
use ogv_core::{Age, FileId, OpId};

type Obstacles = Vec<(FileId, Hindrance)>;

#[derive(Debug, PartialEq)]
pub enum Next {
    Publish,
    /// Wait for these attempts to end, and try it again.
    Await(Vec<OpId>),
    /// Let these go first. They may be waiting for it, so it must defer to them, or end.
    GiveWay(Vec<OpId>),
    /// Stay pending while the client makes these files again.
    Linger(Obstacles),
    /// End the change.
    Fail(Obstacles),
}

/// One attempt among its rivals.
pub struct Contest {
    own: (Age, OpId),
    driving: Driving,
    /// The rivals that were pending at its first look, and have not ended. Any other has seen this attempt.
    awaited: Option<BTreeSet<OpId>>,
    /// Those that it has deferred to, and that were not over before the trial. They need not be its rivals any more.
    pub promised: BTreeSet<OpId>,
}

impl Contest {
    pub fn new(age: Age, attempt: OpId, driving: Driving) -> Self {
        Self { own: (age, attempt), driving, awaited: None, promised: BTreeSet::new() }
    }

    /// `obstacles` ascend, and lack those that the author has allowed.
    pub fn next(&mut self, rivals: &[(Age, OpId)], obstacles: Obstacles) -> Next {
        let (pending, is_first) = (BTreeSet::from_iter(rivals.iter().map(|it| it.1)), self.awaited.is_none());
        let awaited = self.awaited.get_or_insert_with(|| pending.clone());
        awaited.retain(|rival| pending.contains(rival));
        // Each file's last is its gravest.
        let obstacles = Vec::from_iter(BTreeMap::from_iter(obstacles));
        let stale = obstacles.iter().filter(|(_, it)| it.needs_new_edits()).count();
        let Driving { remakes, only_follows, .. } = self.driving;
        let can_be_met = |it: &Hindrance| {
            if only_follows { matches!(it, Hindrance::LeftBehind(_)) } else { it.needs_new_edits() }
        };
        // To stay would only make others wait or give way, and on a busy file those would do the same to yet more.
        if stale > 0 && !(remakes && obstacles.iter().all(|(_, it)| can_be_met(it))) {
            return Next::Fail(obstacles);
        }
        // One of the same age is as a rule the attempt that this replaces, and about to end.
        let is_older = |it: &&(Age, OpId)| it.0 < self.own.0 || **it < self.own && !is_first;
        let older = &BTreeSet::from_iter(rivals.iter().filter(is_older).map(|it| it.1)) | &self.promised;
        match () {
            () if !older.is_empty() => Next::GiveWay(older.into_iter().collect()),
            () if !awaited.is_empty() => Next::Await(awaited.iter().copied().collect()),
            () if obstacles.is_empty() => Next::Publish,
            () if stale == 0 => Next::Fail(obstacles),
            () => Next::Linger(obstacles),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rival(stamp: u64, id: u8) -> (Age, OpId) {
        (Age { stamp, first: OpId::default() }, OpId([id; 32]))
    }

    fn contest((age, attempt): (Age, OpId), remakes: bool) -> Contest {
        Contest::new(age, attempt, Driving { remakes, ..Driving::default() })
    }

    #[test]
    fn the_older_waits_only_for_those_that_may_not_have_seen_it() {
        let [old, young, late] = [rival(1, 1), rival(2, 2), rival(3, 3)];
        assert_eq!(contest(young, false).next(&[old], Vec::new()), Next::GiveWay(vec![old.1]));
        let mut older = contest(old, false);
        assert_eq!(older.next(&[young], Vec::new()), Next::Await(vec![young.1]));
        assert_eq!(older.next(&[late], Vec::new()), Next::Publish);
    }

    #[test]
    fn a_promise_to_wait_holds_until_the_other_is_over() {
        let (old, mut younger) = (rival(1, 1), contest(rival(2, 2), false));
        younger.promised.insert(old.1);
        assert_eq!(younger.next(&[], Vec::new()), Next::GiveWay(vec![old.1]));
    }

    #[test]
    fn two_of_one_age_do_not_wait_for_each_other_for_good() {
        let [low, high] = [rival(1, 1), rival(1, 2)];
        let mut higher = contest(high, false);
        assert_eq!(higher.next(&[low], Vec::new()), Next::Await(vec![low.1]));
        assert_eq!(higher.next(&[low], Vec::new()), Next::GiveWay(vec![low.1]));
    }

    #[test]
    fn a_stale_change_ends_at_once_unless_it_will_be_made_again() {
        let stale = || vec![(FileId::default(), Hindrance::Stale)];
        assert_eq!(contest(rival(2, 2), false).next(&[rival(1, 1)], stale()), Next::Fail(stale()));
        assert_eq!(contest(rival(2, 2), true).next(&[], stale()), Next::Linger(stale()));
    }
}
