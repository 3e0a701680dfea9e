//! When each file may have had a conflict that it has no more, for the last few minutes of a busy view.
//!
//! A conflict's id does not tell its file. With this, the search for one at a past cut looks at the files that were
//! contested about then, and not at all that have changed since. Nor does it go through the spells since.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use ogv_core::ConflictId;

use crate::storage::FileIx;
use crate::timeline::Tick;

/// Of each of the two kinds. An end takes about 45 bytes, and any other 24.
const MOST: usize = 1 << 18;

/// The start of a conflict's id, a tick at which that is closed, and its file.
type End = (u32, Tick, FileIx);

/// A stretch in which a file may have had any conflict.
struct Unseen {
    after: Tick,
    until: Tick,
    ix: FileIx,
}

/// It has every spell that has ended after the tick `forgotten`.
#[derive(Default)]
pub struct Spells {
    /// Oldest first, and then the same by id.
    ends: VecDeque<End>,
    ends_by_id: BTreeSet<End>,
    /// By the bits of their length, and each list by its ends. So those that reach back to a tick are close together.
    unseen: Vec<VecDeque<Unseen>>,
    unseen_count: usize,
    /// No spell ends later, and none that comes from now on is taken to end earlier.
    latest: Tick,
    forgotten: Tick,
}

/// Tags are in the order of their ids.
pub fn tag_of(id: &ConflictId) -> u32 {
    u32::from_be_bytes(id.0.as_chunks().0[0])
}

impl Spells {
    /// Says that those which have ended by `tick` are not all known.
    pub fn forget(&mut self, tick: Tick) {
        self.forgotten = self.forgotten.max(tick);
    }

    /// Notes that a conflict is not open in a file at any cut that has all packs up to `until`.
    pub fn note_end(&mut self, id: ConflictId, ix: FileIx, until: Tick) {
        if self.ends.len() == MOST
            && let Some(oldest) = self.ends.pop_front()
        {
            self.ends_by_id.remove(&oldest);
            self.forget(oldest.1);
        }
        self.ends.push_back((tag_of(&id), until, ix));
        self.ends_by_id.insert((tag_of(&id), until, ix));
    }

    /// Notes that a file may have any conflict at a cut that has only some of the packs `after` a tick, up to `until`.
    pub fn note_unseen(&mut self, ix: FileIx, after: Tick, until: Tick) {
        if self.unseen_count == MOST
            && let Some(list) =
                self.unseen.iter_mut().min_by_key(|it| it.front().map_or(Tick::MAX, |it| it.until))
            && let Some(oldest) = list.pop_front()
        {
            self.unseen_count -= 1;
            self.forget(oldest.until);
        }
        self.latest = self.latest.max(until);
        let bits = self.latest.saturating_sub(after).checked_ilog2().unwrap_or(0) as usize;
        self.unseen.resize_with(self.unseen.len().max(bits + 1), VecDeque::new);
        self.unseen[bits].push_back(Unseen { after, until: self.latest, ix });
        self.unseen_count += 1;
    }

    /// The files that may have one of `ids` at a cut that has all packs up to `lower` and none beyond `upper`, with
    /// repeats. `None` if that is too long ago to tell.
    pub fn files(&self, ids: &RangeInclusive<ConflictId>, cut: [Tick; 2]) -> Option<Vec<FileIx>> {
        let found = self.near(ids, cut).filter_map(|(ix, counts)| counts.then_some(ix));
        (self.forgotten <= cut[0]).then(|| found.collect())
    }

    /// The file of each spell that a search goes through, and whether that spell counts.
    fn near(
        &self,
        ids: &RangeInclusive<ConflictId>,
        [lower, upper]: [Tick; 2],
    ) -> impl Iterator<Item = (FileIx, bool)> {
        let last = tag_of(ids.end());
        let ends =
            self.ends_by_id.range((tag_of(ids.start()), lower, 0)..).take_while(move |it| it.0 <= last);
        let unseen = self.unseen.iter().zip(0..).flat_map(move |(list, bits)| {
            let latest = upper.saturating_add(Tick::MAX >> (Tick::BITS - 1 - bits));
            list.range(list.partition_point(|it| it.until <= lower)..)
                .take_while(move |it| it.until <= latest)
        });
        ends.map(move |&(_, until, ix)| (ix, until > lower))
            .chain(unseen.map(move |it| (it.ix, it.after < upper)))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn sorted(spells: &Spells, id: ConflictId, cut: [Tick; 2]) -> Option<BTreeSet<FileIx>> {
        spells.files(&(id..=id), cut).map(BTreeSet::from_iter)
    }

    #[test]
    fn a_cut_from_before_the_oldest_spell_gets_no_answer() {
        let (mut spells, id) = (Spells::default(), ConflictId([1; 32]));
        spells.note_end(id, 7, 1);
        (1..=MOST as Tick).for_each(|tick| spells.note_unseen(tick as FileIx, tick, tick + 1));
        (1..MOST).for_each(|_| spells.note_end(ConflictId([2; 32]), 8, MOST as Tick));
        assert_eq!(sorted(&spells, id, [0, 3]), Some([1, 2, 7].into()));
        spells.note_end(ConflictId([2; 32]), 8, MOST as Tick);
        assert_eq!([0, 1].map(|lower| sorted(&spells, id, [lower, 3])), [None, Some([1, 2].into())]);
        spells.note_unseen(9, MOST as Tick, MOST as Tick + 1);
        assert_eq!([1, 2].map(|lower| sorted(&spells, id, [lower, 3])), [None, Some([2].into())]);
    }

    #[test]
    fn a_search_finds_the_spells_that_reach_its_cut() {
        let (mut spells, mut random, mut all) = (Spells::default(), StdRng::seed_from_u64(1), Vec::new());
        for until in 0..3000 as Tick {
            let after = until.saturating_sub(random.gen_range(0..2000) >> random.gen_range(0..12));
            spells.note_unseen(until as FileIx, after, until);
            all.push((after, until));
        }
        for lower in 0..3000 {
            let upper = lower + random.gen_range(0..4);
            let reach = all.iter().filter(|&&(after, until)| after < upper && until > lower);
            let expected = reach.map(|it| it.1 as FileIx).collect();
            assert_eq!(sorted(&spells, ConflictId([1; 32]), [lower, upper]), Some(expected));
        }
    }

    #[test]
    fn a_search_goes_through_as_many_spells_however_old_its_cut_is() {
        let passed = |age: Tick| {
            let (mut spells, mut random) = (Spells::default(), StdRng::seed_from_u64(1));
            for tick in 100..200 + age {
                spells.note_end(ConflictId(random.r#gen()), 1, tick);
                spells.note_unseen(2, tick - random.gen_range(1..100), tick);
            }
            let id = ConflictId([1; 32]);
            spells.near(&(id..=id), [200, 201]).count()
        };
        assert_eq!([10_000, 100_000].map(passed), [passed(1000); 2]);
    }
}
