//! The rule for one track: which edits apply, what the file then holds, and which conflicts are open.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::cmp::Reverse;
use core::ops::Range;

use ogv_core::{Age, EditId, Format, Manner, TrackKind};

use super::edits::{Bytes, Edits, GapIx, Ix, LineIx, Stretch};
use super::marks::Marks;
use super::order::in_order;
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
    /// By their first: the gaps in a row that an applied edit spends, with where they end.
    gap_spenders: BTreeMap<GapIx, (GapIx, Ix)>,
    /// For each edit's right, the applied edit that spends it.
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
        ranking.retain(|&edit| edit == 0 || !marks.is_on_hold(edits.node(edit)));
        ranking.sort_unstable_by_key(|&edit| {
            let (node, decides) = (edits.node(edit), !edits.settles(edit).is_empty());
            let goes_first = decides && (node.format == Format::One || edits.track == TrackKind::Name);
            let second = if node.format >= Format::Three { node.stamp / 1000 } else { 0 };
            (Reverse((edit == 0, node.is_claimed(), node.depth, goes_first, second)), node.stamp, &node.id)
        });
        let (gap_spenders, right_spenders) = (BTreeMap::new(), vec![None; edits.all.len()]);
        let mut shut_out = Vec::from_iter(edits.all.iter().map(|node| marks.is_barred(node)));
        let mut outcome = Self { edits, marks, gap_spenders, right_spenders };
        for edit in ranking {
            let Some(missing) = outcome.missing(edit, &mut shut_out) else { continue };
            // No slot of theirs was spent before, so one that is now has been spent by another of them.
            let mut applied = Vec::new();
            for &each in &missing {
                if outcome.spent_slots(each).next().is_some() {
                    applied.into_iter().for_each(|edit| outcome.set_applied(edit, false));
                    break;
                }
                outcome.set_applied(each, true);
                applied.push(each);
            }
        }
        outcome.hold_covered();
        outcome
    }

    /// Takes out each edit whose gaps a blob covers, unless one that stays needs it.
    fn hold_covered(&mut self) {
        if !self.edits.is_woven || self.live_gaps().count() == self.unspent_gaps().count() {
            return;
        }
        let mut staying = Set::from_iter(self.makers_of_live_gaps());
        for edit in (0..self.edits.all.len() as Ix).rev() {
            if !self.is_applied(edit) {
                continue;
            } else if staying.contains(&edit) || self.edits.hunks(edit).len() == 0 {
                staying.extend(self.edits.needs(edit));
            } else {
                self.set_applied(edit, false);
            }
        }
    }

    /// `edit` and all that it needs, less what is applied. `None` if any of them is shut out, as barred edits are from
    /// the start, or spends a spent slot. A spent slot stays spent, so the edits for which that was found are shut out too.
    fn missing(&self, edit: Ix, shut_out: &mut [bool]) -> Option<Vec<Ix>> {
        // Each with the place here of an edit that needs it.
        let (mut found, mut seen) = (vec![(edit, None::<u32>)], Set::default());
        found.retain(|&(edit, _)| !self.is_applied(edit));
        let mut next = 0;
        while let Some(&(each, _)) = found.get(next as usize) {
            if shut_out[each as usize] || self.spent_slots(each).next().is_some() {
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
            Slot::Gap(gap) => self.spent_among(gap..gap + 1).next().map(|(_, spender)| spender),
            Slot::Right(edit) => self.right_spenders[edit as usize],
        }
    }

    /// The spent parts of `gaps`, in order, each with its spender.
    fn spent_among(&self, gaps: Range<GapIx>) -> impl Iterator<Item = (Range<GapIx>, Ix)> {
        let near = self.gap_spenders.range(..gaps.start).next_back().into_iter();
        let near = near.chain(self.gap_spenders.range(gaps.clone()));
        near.map(move |(&first, &(end, spender))| (first.max(gaps.start)..end.min(gaps.end), spender))
            .filter(|(part, _)| !part.is_empty())
    }

    /// Spends all the edit's slots, or frees them.
    fn set_applied(&mut self, edit: Ix, is_applied: bool) {
        for gaps in self.edits.spends(edit) {
            match is_applied {
                true => self.gap_spenders.insert(gaps.start, (gaps.end, edit)),
                false => self.gap_spenders.remove(&gaps.start),
            };
        }
        for &right in self.edits.settles(edit).iter().chain([&edit]) {
            self.right_spenders[right as usize] = is_applied.then_some(edit);
        }
    }

    fn is_applied(&self, edit: Ix) -> bool {
        self.spender(Slot::Right(edit)) == Some(edit)
    }

    /// The edit's slots that are spent, with their spenders. Of gaps in a row that one edit spends, only the first.
    fn spent_slots(&self, edit: Ix) -> impl Iterator<Item = (Slot, Ix)> {
        let gaps = self.edits.spends(edit).iter().flat_map(|gaps| self.spent_among(gaps.clone()));
        let rights = self.edits.settles(edit).iter().copied().chain([edit]).map(Slot::Right);
        gaps.map(|(gaps, spender)| (Slot::Gap(gaps.start), spender))
            .chain(rights.filter_map(|slot| Some((slot, self.spender(slot)?))))
    }

    /// A slot's edit, and its number there.
    fn name_of(&self, slot: Slot) -> (EditId, u32) {
        match slot {
            Slot::Gap(gap) => {
                let maker = self.edits.node(self.edits.maker(gap));
                (maker.id, (gap - maker.gaps.start) as u32)
            }
            Slot::Right(edit) => (self.edits.node(edit).id, u32::MAX),
        }
    }

    /// The unspent gaps. If a blob is after one, that is the file's only line, so only the two around it.
    fn live_gaps(&self) -> impl Iterator<Item = Stretch> {
        let is_blob = |line: &LineIx| matches!(self.edits.bytes(*line), Bytes::Blob(..));
        let has_blob =
            move |gaps: &Stretch| gaps.lines.clone().next_back().iter().chain(&gaps.after).any(is_blob);
        let is_covered = self.edits.is_woven && self.unspent_gaps().any(|gaps| has_blob(&gaps));
        self.unspent_gaps().filter(move |gaps| !is_covered || has_blob(gaps) || gaps.after.is_none())
    }

    /// The gaps that an applied edit made and none spends.
    fn unspent_gaps(&self) -> impl Iterator<Item = Stretch> {
        let applied = (0..self.edits.all.len() as Ix).filter(|&edit| self.is_applied(edit));
        let unspent = applied.flat_map(|edit| {
            let Range { start: mut next, end } = self.edits.node(edit).gaps.clone();
            let spent = self.spent_among(next..end).map(|(gaps, _)| gaps).chain(core::iter::once(end..end));
            spent.map(move |gaps| core::mem::replace(&mut next, gaps.end)..gaps.start)
        });
        let made = unspent.flat_map(|gaps| self.edits.by_hunk(gaps)).map(|gaps| self.edits.made_among(gaps));
        made.filter(|gaps| !gaps.is_empty()).map(|gaps| self.edits.stretch(&gaps))
    }

    /// With repeats.
    pub fn makers_of_live_gaps(&self) -> impl Iterator<Item = Ix> {
        self.live_gaps().map(|gap| gap.maker)
    }

    /// The file: the lines after the live gaps. Without entries, each of those leads from one line to the next.
    pub fn lines(&self) -> Vec<Range<LineIx>> {
        let lines_after =
            |gaps: &Stretch| [gaps.lines.clone(), gaps.after.map_or(0..0, |line| line..line + 1)];
        if self.edits.is_woven {
            return in_order(&self.edits, self.live_gaps().flat_map(|gaps| lines_after(&gaps)));
        }
        let from = Map::from_iter(self.live_gaps().map(|gaps| (gaps.before, gaps)));
        let chain = core::iter::successors(from.get(&None), |gaps| gaps.after.map(|line| &from[&Some(line)]));
        chain.flat_map(lines_after).collect()
    }

    /// Whether this applied edit is firm, or a firm one that is applied keeps it.
    pub fn is_kept_firm(&self, edit: Ix) -> bool {
        let mut firm = (0..self.edits.all.len() as Ix)
            .filter(|&it| self.edits.node(it).is_claimed() && self.is_applied(it));
        firm.any(|firm| firm == edit || self.edits.keeps(firm).contains(&edit))
    }

    /// Whether this applied edit defers or is a `Create` on hold, and no applied edit keeps it.
    pub fn waits(&self, edit: Ix) -> bool {
        let mut applied = (0..self.edits.all.len() as Ix).filter(|&it| self.is_applied(it));
        let node = self.edits.node(edit);
        (node.manner == Manner::Defers || edit == 0 && self.marks.is_on_hold(node))
            && !applied.any(|it| self.edits.keeps(it).contains(&edit))
    }

    /// For each edit, whether it is one of `chosen`, or one of those needs it, directly or not.
    pub fn with_needs(&self, mut chosen: Vec<bool>) -> Vec<bool> {
        for edit in (0..chosen.len()).rev() {
            if chosen[edit] {
                self.edits.needs(edit as Ix).for_each(|need| chosen[need as usize] = true);
            }
        }
        chosen
    }

    /// The open conflicts, by the place under which each is filed.
    pub fn conflicts(&self) -> BTreeMap<Place<(EditId, u32)>, Contenders> {
        let id = |edit| self.edits.node(edit).id;
        let (mut filed, mut conflicts) =
            (Map::<Ix, Place<Slot>>::default(), BTreeMap::<_, Contenders>::new());
        for edit in (0..self.edits.all.len() as Ix).filter(|&edit| !self.is_applied(edit)) {
            let node = self.edits.node(edit);
            let spent = self.spent_slots(edit).map(|(slot, _)| slot);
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
                let spenders = self.spent_slots(edit).map(|(_, spender)| spender);
                conflict.in_tree.extend(spenders.chain(slot.and_then(|slot| self.spender(slot))).map(id));
                conflict.waiting.insert(id(edit));
            }
        }
        conflicts
    }

    fn is_quiet(&self, held: Ix) -> bool {
        let (edits, node) = (&self.edits, self.edits.node(held));
        let (is_new, settles) = (node.format >= Format::Two, edits.settles(held));
        if edits.hunks(held).len() == 0 {
            let is_taken =
                |&edit: &Ix| self.spender(Slot::Right(edit)).is_some_and(|by| edits.hunks(by).len() > 0);
            let could_stand = edits.keeps(held).iter().all(|&kept| self.is_applied(kept));
            let is_overruled = settles.iter().any(|&dropped| self.is_applied(dropped))
                || is_new && could_stand && settles.iter().any(is_taken);
            return node.well_formed && !is_overruled;
        }
        if node.manner == Manner::Yields {
            return true;
        }
        // An applied edit with the same hunks can only be the one that has the first gap.
        let rival = edits.spends(held).first().and_then(|gaps| self.spender(Slot::Gap(gaps.start)));
        rival.filter(|&twin| self.same_change(held, twin)).is_some_and(|twin| {
            let is_untouched = self.spent_among(edits.node(twin).gaps.clone()).next().is_none();
            match (is_new, settles.is_empty()) {
                (true, is_ordinary) => !is_ordinary,
                (false, true) => is_untouched && edits.node(twin).format == Format::One,
                (false, false) => is_untouched,
            }
        })
    }

    fn same_change(&self, a: Ix, b: Ix) -> bool {
        let edits = &self.edits;
        let [x, y] = [a, b].map(|it| (edits.settles(it), edits.node(it).entry()));
        let [gaps, other_gaps] = [a, b].map(|it| edits.spends(it).iter().cloned().flatten());
        let [lines, other_lines] =
            [a, b].map(|it| edits.node(it).lines.clone().map(|line| edits.bytes(line)));
        x == y && edits.hunks(a).eq(edits.hunks(b)) && gaps.eq(other_gaps) && lines.eq(other_lines)
    }
}
