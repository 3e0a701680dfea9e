//! The rule for one track: which edits apply, what the file then holds, and which conflicts are open.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;

use ogv_core::{Age, EditId, Format, TrackKind};

use super::edits::{Edits, GapIx, Ix, LineIx};
use super::marks::Marks;
use crate::{Map, Set};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Slot {
    Gap(GapIx),
    /// An edit's right to apply.
    Right(Ix),
}

pub struct Outcome {
    pub edits: Edits,
    marks: Marks,
    /// For each gap, and for each edit's right, the applied edit that spends it.
    gap_spenders: Vec<Option<Ix>>,
    right_spenders: Vec<Option<Ix>>,
}

/// Where a held edit is filed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place<S> {
    Slot(S),
    Change(Age),
}

/// The edits that an open conflict names.
#[derive(Clone, Default)]
pub struct Contenders {
    pub in_tree: BTreeSet<EditId>,
    pub waiting: BTreeSet<EditId>,
}

impl Outcome {
    /// Goes down the ranking, and applies each edit with all that it needs unless a slot would be spent twice.
    pub fn new(edits: Edits, marks: Marks) -> Self {
        let mut ranking =
            Vec::from_iter((0..edits.all.len() as Ix).filter(|&edit| edits.node(edit).well_formed));
        ranking.sort_unstable_by_key(|&edit| {
            let (node, decides) = (edits.node(edit), !edits.settles(edit).is_empty());
            let goes_first = decides && (node.format == Format::One || edits.track == TrackKind::Name);
            (Reverse((edit == 0, node.is_claimed(), node.depth, goes_first)), node.stamp, &node.id)
        });
        let (gap_spenders, right_spenders) = (vec![None; edits.gaps.len()], vec![None; edits.all.len()]);
        let mut shut_out = Vec::from_iter(edits.all.iter().map(|node| marks.is_barred(node)));
        let mut outcome = Self { edits, marks, gap_spenders, right_spenders };
        for edit in ranking {
            let Some(missing) = outcome.missing(edit, &mut shut_out) else { continue };
            // No slot of theirs was spent before, so one that is now has been spent by another of them.
            let mut spent = Vec::new();
            let all_fit = missing.into_iter().all(|each| {
                Vec::from_iter(outcome.slots(each)).into_iter().all(|slot| {
                    spent.push(slot);
                    outcome.spender_mut(slot).replace(each).is_none()
                })
            });
            spent.into_iter().filter(|_| !all_fit).for_each(|slot| *outcome.spender_mut(slot) = None);
        }
        outcome
    }

    /// `edit` and all that it needs, less what is applied. `None` if any of them is shut out, as barred edits are from
    /// the start, or spends a spent slot. A spent slot stays spent, so the edits for which that was found are shut out too.
    fn missing(&self, edit: Ix, shut_out: &mut [bool]) -> Option<Vec<Ix>> {
        // Each with the place here of an edit that needs it.
        let (mut found, mut seen) = (vec![(edit, None::<u32>)], Set::default());
        found.retain(|&(edit, _)| !self.is_applied(edit));
        let mut next = 0;
        while let Some(&(each, _)) = found.get(next as usize) {
            if shut_out[each as usize] || self.slots(each).any(|slot| self.spender(slot).is_some()) {
                let needing = core::iter::successors(Some(next), |&at| found[at as usize].1);
                needing.for_each(|at| shut_out[found[at as usize].0 as usize] = true);
                return None;
            }
            let needs = self.edits.needs(each).filter(|&need| !self.is_applied(need) && seen.insert(need));
            found.extend(needs.map(|need| (need, Some(next))));
            next += 1;
        }
        Some(found.into_iter().map(|(each, _)| each).collect())
    }

    fn spender(&self, slot: Slot) -> Option<Ix> {
        match slot {
            Slot::Gap(gap) => self.gap_spenders[gap as usize],
            Slot::Right(edit) => self.right_spenders[edit as usize],
        }
    }

    fn spender_mut(&mut self, slot: Slot) -> &mut Option<Ix> {
        match slot {
            Slot::Gap(gap) => &mut self.gap_spenders[gap as usize],
            Slot::Right(edit) => &mut self.right_spenders[edit as usize],
        }
    }

    fn is_applied(&self, edit: Ix) -> bool {
        self.spender(Slot::Right(edit)) == Some(edit)
    }

    fn slots(&self, edit: Ix) -> impl Iterator<Item = Slot> {
        let rights = self.edits.settles(edit).iter().copied().chain([edit]).map(Slot::Right);
        self.edits.spends(edit).iter().copied().map(Slot::Gap).chain(rights)
    }

    /// A slot's edit, and its number there.
    fn name_of(&self, slot: Slot) -> (EditId, u32) {
        match slot {
            Slot::Gap(gap) => {
                let maker = self.edits.node(self.edits.gaps[gap as usize].maker);
                (maker.id, gap - maker.gaps.start)
            }
            Slot::Right(edit) => (self.edits.node(edit).id, u32::MAX),
        }
    }

    /// The gaps that an applied edit made and none spends.
    fn live_gaps(&self) -> impl Iterator<Item = &super::edits::Gap> {
        let gaps = self.edits.gaps.iter().zip(&self.gap_spenders);
        gaps.filter(|(gap, spender)| self.is_applied(gap.maker) && spender.is_none()).map(|(gap, _)| gap)
    }

    /// With repeats.
    pub fn makers_of_live_gaps(&self) -> impl Iterator<Item = Ix> {
        self.live_gaps().map(|gap| gap.maker)
    }

    /// The file: each live gap leads from the line before it to the line after it.
    pub fn lines(&self) -> Vec<LineIx> {
        let next = Map::from_iter(self.live_gaps().map(|gap| (gap.before, gap.after)));
        core::iter::successors(next.get(&None).copied().flatten(), |&line| next[&Some(line)]).collect()
    }

    /// Whether this applied edit is firm, or a firm one that is applied keeps it.
    pub fn is_kept_firm(&self, edit: Ix) -> bool {
        let mut firm = (0..self.edits.all.len() as Ix)
            .filter(|&it| self.edits.node(it).is_claimed() && self.is_applied(it));
        firm.any(|firm| firm == edit || self.edits.keeps(firm).contains(&edit))
    }

    /// The open conflicts, by the place under which each is filed.
    pub fn conflicts(&self) -> BTreeMap<Place<(EditId, u32)>, Contenders> {
        let id = |edit| self.edits.node(edit).id;
        let (mut filed, mut conflicts) =
            (Map::<Ix, Place<Slot>>::default(), BTreeMap::<_, Contenders>::new());
        for edit in (0..self.edits.all.len() as Ix).filter(|&edit| !self.is_applied(edit)) {
            let node = self.edits.node(edit);
            let spent = self.slots(edit).filter(|&slot| self.spender(slot).is_some());
            let lowest = spent.min_by_key(|&slot| (matches!(slot, Slot::Right(_)), self.name_of(slot)));
            let held_needs = self.edits.needs(edit).filter(|&need| !self.is_applied(need));
            let place = (self.marks.change(node, edit == 0).map(Place::Change))
                .or(lowest.map(Place::Slot))
                .or(held_needs.min_by_key(|&need| id(need)).map(|need| filed[&need]))
                .unwrap_or(Place::Slot(Slot::Right(edit)));
            filed.insert(edit, place);
            if self.spender(Slot::Right(edit)).is_none()
                && !self.marks.is_withdrawn(node)
                && !self.is_quiet(edit)
            {
                let (key, slot) = match place {
                    Place::Slot(slot) => (Place::Slot(self.name_of(slot)), Some(slot)),
                    Place::Change(age) => (Place::Change(age), None),
                };
                let conflict = conflicts.entry(key).or_default();
                conflict
                    .in_tree
                    .extend(self.slots(edit).chain(slot).filter_map(|slot| self.spender(slot)).map(id));
                conflict.waiting.insert(id(edit));
            }
        }
        conflicts
    }

    fn is_quiet(&self, held: Ix) -> bool {
        let (edits, node) = (&self.edits, self.edits.node(held));
        let (is_new, settles) = (node.format == Format::Two, edits.settles(held));
        if edits.hunks(held).is_empty() {
            let is_taken =
                |&edit: &Ix| self.spender(Slot::Right(edit)).is_some_and(|by| !edits.hunks(by).is_empty());
            let could_stand = edits.keeps(held).iter().all(|&kept| self.is_applied(kept));
            let is_overruled = settles.iter().any(|&dropped| self.is_applied(dropped))
                || is_new && could_stand && settles.iter().any(is_taken);
            return node.well_formed && !is_overruled;
        }
        // An applied edit with the same hunks can only be the one that has the first gap.
        let rival = edits.spends(held).first().and_then(|&gap| self.spender(Slot::Gap(gap)));
        rival.filter(|&twin| self.same_change(held, twin)).is_some_and(|twin| {
            let is_untouched =
                edits.node(twin).gaps.clone().all(|gap| self.spender(Slot::Gap(gap)).is_none());
            match (is_new, settles.is_empty()) {
                (true, is_ordinary) => !is_ordinary,
                (false, true) => is_untouched && edits.node(twin).format == Format::One,
                (false, false) => is_untouched,
            }
        })
    }

    fn same_change(&self, a: Ix, b: Ix) -> bool {
        let edits = &self.edits;
        let [x, y] =
            [a, b].map(|it| (edits.hunks(it), edits.spends(it), edits.settles(it), edits.node(it).entry()));
        let [lines, other_lines] =
            [a, b].map(|it| edits.node(it).lines.clone().map(|line| edits.bytes(line)));
        x == y && lines.eq(other_lines)
    }
}
