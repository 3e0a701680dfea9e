//! What a driver does next, given a trial. It reads no clock and calls nobody.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Driving, Hindrance, Verdict};
use ogv_core::{Age, FileId, OpId};
use ogv_view::ENOUGH_RIVALS;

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
    /// The rivals that were pending when it first knew them all, and have not ended. Any other has seen this attempt.
    awaited: Option<BTreeSet<OpId>>,
    /// Those that it has deferred to, and that were not over before the trial. They need not be its rivals any more.
    pub promised: BTreeSet<OpId>,
}

impl Contest {
    pub fn new(age: Age, attempt: OpId, driving: Driving) -> Self {
        Self { own: (age, attempt), driving, awaited: None, promised: BTreeSet::new() }
    }

    /// The obstacles lack those that the author has allowed.
    pub fn next(&mut self, Verdict { rivals, may_have_more, obstacles, .. }: Verdict) -> Next {
        // Each file's last is its gravest.
        let obstacles = Vec::from_iter(BTreeMap::from_iter(obstacles));
        let Driving { remakes, only_follows, .. } = self.driving;
        let can_be_met = |it: &Hindrance| {
            remakes
                && if only_follows { matches!(it, Hindrance::LeftBehind(_)) } else { it.needs_new_edits() }
        };
        // To stay would only make others wait or give way, and a crowd would then end one at a time.
        if !obstacles.iter().all(|(_, it)| can_be_met(it)) {
            return Next::Fail(obstacles);
        }
        // One of the same age is as a rule the attempt that this replaces, and about to end.
        let is_older = |it: &&(Age, OpId)| it.0 < self.own.0 || **it < self.own && self.awaited.is_some();
        // It meets the others again once these are over, unless they have made it stale.
        let oldest = rivals.iter().filter(is_older).take(ENOUGH_RIVALS).map(|it| it.1);
        let older = Vec::from_iter(&BTreeSet::from_iter(oldest) | &self.promised);
        if may_have_more {
            return Next::GiveWay(older);
        }
        let pending = BTreeSet::from_iter(rivals.iter().map(|it| it.1));
        let awaited = self.awaited.get_or_insert_with(|| pending.clone());
        awaited.retain(|rival| pending.contains(rival));
        match () {
            () if !older.is_empty() => Next::GiveWay(older),
            () if !awaited.is_empty() => Next::Await(awaited.iter().copied().collect()),
            () if obstacles.is_empty() => Next::Publish,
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

    fn met(rivals: &[(Age, OpId)], obstacles: Obstacles) -> Verdict {
        Verdict { rivals: rivals.to_vec(), obstacles, ..Verdict::default() }
    }

    #[test]
    fn a_change_that_cannot_land_waits_for_nobody() {
        for hindrance in [Hindrance::Changed, Hindrance::PathTaken, Hindrance::Deleted] {
            let obstacles = vec![(FileId::default(), hindrance)];
            let next = contest(rival(2, 2), true).next(met(&[rival(1, 1)], obstacles.clone()));
            assert_eq!(next, Next::Fail(obstacles));
        }
    }

    #[test]
    fn in_a_crowd_it_defers_to_the_oldest_few() {
        let crowd = Vec::from_iter((1..100).map(|it| rival(it.into(), it)));
        let oldest = Vec::from_iter(crowd[..ENOUGH_RIVALS].iter().map(|it| it.1));
        assert_eq!(contest(rival(100, 100), false).next(met(&crowd, Vec::new())), Next::GiveWay(oldest));
    }

    #[test]
    fn a_part_of_its_rivals_neither_lets_it_land_nor_hides_the_rest() {
        let (mut own, young) = (contest(rival(2, 2), false), rival(3, 3));
        assert_eq!(
            own.next(Verdict { may_have_more: true, ..Verdict::default() }),
            Next::GiveWay(Vec::new())
        );
        assert_eq!(own.next(met(&[young], Vec::new())), Next::Await(vec![young.1]));
    }

    #[test]
    fn the_older_waits_only_for_those_that_may_not_have_seen_it() {
        let [old, young, late] = [rival(1, 1), rival(2, 2), rival(3, 3)];
        assert_eq!(contest(young, false).next(met(&[old], Vec::new())), Next::GiveWay(vec![old.1]));
        let mut older = contest(old, false);
        assert_eq!(older.next(met(&[young], Vec::new())), Next::Await(vec![young.1]));
        assert_eq!(older.next(met(&[late], Vec::new())), Next::Publish);
    }

    #[test]
    fn a_promise_to_wait_holds_until_the_other_is_over() {
        let (old, mut younger) = (rival(1, 1), contest(rival(2, 2), false));
        younger.promised.insert(old.1);
        assert_eq!(younger.next(met(&[], Vec::new())), Next::GiveWay(vec![old.1]));
    }

    #[test]
    fn two_of_one_age_do_not_wait_for_each_other_for_good() {
        let [low, high] = [rival(1, 1), rival(1, 2)];
        let mut higher = contest(high, false);
        assert_eq!(higher.next(met(&[low], Vec::new())), Next::Await(vec![low.1]));
        assert_eq!(higher.next(met(&[low], Vec::new())), Next::GiveWay(vec![low.1]));
    }

    #[test]
    fn a_stale_change_ends_at_once_unless_it_will_be_made_again() {
        let stale = || vec![(FileId::default(), Hindrance::Stale)];
        assert_eq!(contest(rival(2, 2), false).next(met(&[rival(1, 1)], stale())), Next::Fail(stale()));
        assert_eq!(contest(rival(2, 2), true).next(met(&[], stale())), Next::Linger(stale()));
    }
}
