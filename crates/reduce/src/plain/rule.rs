//! The rule for one track: which edits apply, what the file then holds, and which conflicts are open.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;

use ogv_core::{Age, EditId, Format, TrackKind};

use super::edits::{Edits, Ix, Line, Made};
use crate::{Map, Set};

/// The number of an edit's right to apply, among its slots.
const RIGHT: u32 = u32::MAX;

pub struct Outcome<'a> {
    pub edits: Edits<'a>,
    applied: Vec<bool>,
    /// For each spent slot, the applied edit that spends it.
    spender: Map<Made, Ix>,
}

/// Where a held edit is filed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place<E> {
    /// The maker of a slot, and its number.
    Slot(E, u32),
    Change(Age),
}

/// The edits that an open conflict names.
#[derive(Clone, Default)]
pub struct Contenders {
    pub in_tree: BTreeSet<EditId>,
    pub waiting: BTreeSet<EditId>,
}

impl<'a> Outcome<'a> {
    /// Goes down the ranking, and applies each edit with all that it needs unless a slot would be spent twice.
    pub fn new(track: TrackKind, edits: Edits<'a>) -> Self {
        let mut ranking: Vec<Ix> =
            (0..edits.all.len() as Ix).filter(|&edit| edits.node(edit).well_formed).collect();
        ranking.sort_by_cached_key(|&edit| {
            let node = edits.node(edit);
            let decides = !node.parts.settles.is_empty();
            let goes_first = decides && (node.patch.format == Format::One || track == TrackKind::Name);
            (Reverse((edit == 0, node.class.claimed, node.depth, goes_first)), node.patch.stamp, node.id)
        });
        let mut outcome = Self { applied: vec![false; edits.all.len()], spender: Map::default(), edits };
        let mut shut_out = Set::default();
        for edit in ranking {
            let Some(missing) = outcome.missing(edit, &mut shut_out) else { continue };
            let spends = missing.iter().flat_map(|&each| outcome.slots(each).map(move |slot| (slot, each)));
            let spends: Vec<(Made, Ix)> = spends.collect();
            if spends.iter().map(|(slot, _)| slot).collect::<Set<_>>().len() == spends.len() {
                outcome.spender.extend(spends);
                missing.into_iter().for_each(|each| outcome.applied[each as usize] = true);
            }
        }
        outcome
    }

    /// `edit` and all that it needs, less what is applied. `None` if any of them is barred, or spends a spent slot.
    /// A spent slot stays spent, so `shut_out` remembers the edits for which that was found.
    fn missing(&self, edit: Ix, shut_out: &mut Set<Ix>) -> Option<Vec<Ix>> {
        // Each with the place here of an edit that needs it.
        let (mut found, mut seen) = (vec![(edit, None)], Set::default());
        found.retain(|&(edit, _)| !self.is_applied(edit));
        let mut next = 0;
        while let Some(&(each, _)) = found.get(next) {
            if shut_out.contains(&each)
                || self.edits.node(each).class.barred
                || self.slots(each).any(|slot| self.spender.contains_key(&slot))
            {
                shut_out.extend(core::iter::successors(Some(next), |&at| found[at].1).map(|at| found[at].0));
                return None;
            }
            let needs = self.edits.node(each).parts.needs.iter().copied();
            found.extend(
                needs
                    .filter(|&need| !self.is_applied(need) && seen.insert(need))
                    .map(|need| (need, Some(next))),
            );
            next += 1;
        }
        Some(found.into_iter().map(|(each, _)| each).collect())
    }

    fn is_applied(&self, edit: Ix) -> bool {
        self.applied[edit as usize]
    }

    fn slots(&self, edit: Ix) -> impl Iterator<Item = Made> {
        let parts = &self.edits.node(edit).parts;
        let rights = parts.settles.iter().copied().chain([edit]).map(|edit| (edit, RIGHT));
        parts.hunks.iter().flat_map(|(gaps, _)| gaps).copied().chain(rights)
    }

    fn gaps(&self, edit: Ix) -> impl Iterator<Item = Made> + use<> {
        (0..self.edits.node(edit).parts.gaps.len() as u32).map(move |number| (edit, number))
    }

    /// The gaps that an applied edit made and none spends.
    pub fn live_gaps(&self) -> impl Iterator<Item = Made> {
        let applied = (0..self.applied.len() as Ix).filter(|&edit| self.is_applied(edit));
        applied.flat_map(|edit| self.gaps(edit)).filter(|gap| !self.spender.contains_key(gap))
    }

    /// The file: each live gap leads from the line before it to the line after it.
    pub fn lines(&self) -> Vec<(Line<'a>, Made)> {
        let gaps = self.live_gaps().map(|(maker, number)| self.edits.node(maker).parts.gaps[number as usize]);
        let next: Map<Option<Made>, Option<Made>> = gaps.map(|gap| (gap.before, gap.after)).collect();
        let first = next.get(&None).copied().flatten();
        core::iter::successors(first, |&line| next[&Some(line)])
            .map(|line| self.edits.written(line))
            .collect()
    }

    /// Whether this applied edit is firm, or a firm one that is applied keeps it.
    pub fn is_kept_firm(&self, edit: Ix) -> bool {
        let mut firm =
            (0..).zip(&self.edits.all).filter(|(ix, node)| node.class.claimed && self.is_applied(*ix));
        firm.any(|(ix, node)| ix == edit || node.edit.keeps().contains(&self.edits.node(edit).id))
    }

    /// The open conflicts, by the place under which each is filed.
    pub fn conflicts(&self) -> BTreeMap<Place<EditId>, Contenders> {
        let id = |edit| self.edits.node(edit).id;
        let (mut filed, mut conflicts) = (Map::<Ix, Place<Ix>>::default(), BTreeMap::<_, Contenders>::new());
        for edit in (0..self.applied.len() as Ix).filter(|&edit| !self.is_applied(edit)) {
            let node = self.edits.node(edit);
            let spent = self.slots(edit).filter(|slot| self.spender.contains_key(slot));
            let lowest = spent.min_by_key(|&(maker, number)| (number == RIGHT, id(maker), number));
            let held_needs = node.parts.needs.iter().filter(|&&need| !self.is_applied(need));
            let place = (node.class.change.map(Place::Change))
                .or(lowest.map(|(maker, number)| Place::Slot(maker, number)))
                .or(held_needs.min_by_key(|&&need| id(need)).map(|need| filed[need]))
                .unwrap_or(Place::Slot(edit, RIGHT));
            filed.insert(edit, place);
            if !self.spender.contains_key(&(edit, RIGHT)) && !node.class.withdrawn && !self.is_quiet(edit) {
                let (key, slot) = match place {
                    Place::Slot(maker, number) => (Place::Slot(id(maker), number), Some((maker, number))),
                    Place::Change(age) => (Place::Change(age), None),
                };
                let conflict = conflicts.entry(key).or_default();
                let rivals = self.slots(edit).chain(slot).filter_map(|slot| self.spender.get(&slot));
                conflict.in_tree.extend(rivals.map(|&rival| id(rival)));
                conflict.waiting.insert(id(edit));
            }
        }
        conflicts
    }

    fn is_quiet(&self, held: Ix) -> bool {
        let node = self.edits.node(held);
        let (is_new, settles) = (node.patch.format == Format::Two, &node.parts.settles);
        let Some((gaps, _)) = node.parts.hunks.first() else {
            let is_taken = |&edit: &Ix| {
                self.spender
                    .get(&(edit, RIGHT))
                    .is_some_and(|&by| !self.edits.node(by).parts.hunks.is_empty())
            };
            let could_stand = node.parts.needs.iter().all(|&kept| self.is_applied(kept));
            let is_overruled = settles.iter().any(|&dropped| self.is_applied(dropped))
                || is_new && could_stand && settles.iter().any(is_taken);
            return node.well_formed && !is_overruled;
        };
        // An applied edit with the same hunks can only be the one that has the first gap.
        let twin =
            gaps.first().and_then(|gap| self.spender.get(gap)).filter(|&&twin| self.same_change(held, twin));
        twin.is_some_and(|&twin| {
            let is_untouched = self.gaps(twin).all(|gap| !self.spender.contains_key(&gap));
            match (is_new, settles.is_empty()) {
                (true, is_ordinary) => !is_ordinary,
                (false, true) => is_untouched && self.edits.node(twin).patch.format == Format::One,
                (false, false) => is_untouched,
            }
        })
    }

    fn same_change(&self, a: Ix, b: Ix) -> bool {
        let (x, y) = (&self.edits.node(a).parts, &self.edits.node(b).parts);
        let same_line = |number| match [a, b].map(|edit| self.edits.written((edit, number)).0) {
            [Line::Blob(x), Line::Blob(y)] => (x.size, x.hash) == (y.size, y.hash),
            [x, y] => x == y,
        };
        x.hunks == y.hunks
            && x.settles == y.settles
            && self.edits.entry(a) == self.edits.entry(b)
            && (0..x.lines.len() as u32).all(same_line)
    }
}
