//! When each file may have had a conflict that it has no more, for the last few minutes of a busy view.
//!
//! A conflict's id does not tell its file. With this, the search for one at a past cut looks at the files that were
//! contested about then, and not at all that have changed since.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use ogv_core::ConflictId;

use crate::storage::FileIx;
use crate::timeline::Tick;

/// They take 24 bytes each.
const MOST: usize = 1 << 19;
/// The tag of a spell in which any conflict may have been open.
const ANY: u32 = 0;

struct Spell {
    after: Tick,
    /// No less than that of the one before.
    until: Tick,
    ix: FileIx,
    tag: u32,
}

#[derive(Default)]
pub struct Spells {
    /// Oldest first, with every one that has ended after the tick `forgotten`.
    all: VecDeque<Spell>,
    forgotten: Tick,
}

/// Tags are in the order of their ids.
fn tag_of(id: &ConflictId) -> u32 {
    u32::from_be_bytes(id.0.as_chunks().0[0])
}

impl Spells {
    /// Says that those which have ended by `tick` are not all known.
    pub fn forget(&mut self, tick: Tick) {
        self.forgotten = self.forgotten.max(tick);
    }

    /// Notes that a conflict is not open in a file at any cut that has all packs up to `until`.
    pub fn note_end(&mut self, id: ConflictId, ix: FileIx, until: Tick) {
        self.push(Spell { after: 0, until, ix, tag: tag_of(&id) });
    }

    /// Notes that a file may have any conflict at a cut that has only some of the packs `after` a tick, up to `until`.
    pub fn note_unseen(&mut self, ix: FileIx, after: Tick, until: Tick) {
        self.push(Spell { after, until, ix, tag: ANY });
    }

    fn push(&mut self, spell: Spell) {
        if self.all.len() == MOST
            && let Some(oldest) = self.all.pop_front()
        {
            self.forget(oldest.until);
        }
        let until = self.all.back().map_or(0, |last| last.until).max(spell.until);
        self.all.push_back(Spell { until, ..spell });
    }

    /// The files that may have one of `ids` at a cut that has all packs up to `lower` and none beyond `upper`, with
    /// repeats. `None` if that is too long ago to tell.
    pub fn files(&self, ids: &RangeInclusive<ConflictId>, [lower, upper]: [Tick; 2]) -> Option<Vec<FileIx>> {
        let tags = tag_of(ids.start())..=tag_of(ids.end());
        let since = self.all.iter().rev().take_while(|spell| spell.until > lower);
        let then = since.filter(|it| if it.tag == ANY { it.after < upper } else { tags.contains(&it.tag) });
        (self.forgotten <= lower).then(|| then.map(|spell| spell.ix).collect())
    }
}

#[test]
fn a_cut_from_before_the_oldest_spell_gets_no_answer() {
    let (mut spells, id) = (Spells::default(), ConflictId([1; 32]));
    spells.note_end(id, 7, 1);
    (1..MOST as Tick).for_each(|tick| spells.note_unseen(tick as FileIx, tick, tick + 1));
    assert_eq!(spells.files(&(id..=id), [0, 3]), Some(vec![2, 1, 7]));
    spells.note_end(ConflictId([2; 32]), 8, MOST as Tick);
    assert_eq!([0, 1].map(|lower| spells.files(&(id..=id), [lower, 3])), [None, Some(vec![2, 1])]);
}
