//! The held edits that still matter, indexed so that a change finds those it affects and no others.

use alloc::collections::{BTreeMap, BTreeSet};

use ogv_core::{ConflictId, Span};
use serde::{Deserialize, Serialize};

use super::record::{RIGHT, Ref, Shape};

/// Stands in the index for keeping an edit, as if that were one more of its slots.
const KEPT: u32 = RIGHT - 1;

/// One slot, and the id of the conflict under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filing {
    pub id: ConflictId,
    pub slot: Span<Ref>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Open,
    /// Quiet, as a copy of this applied edit.
    CopyOf(Ref),
    /// Settled or quiet. It has an entry only while another edit is filed with it.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub status: Status,
    /// The held edit that it is filed with, if it has no slot of its own to be filed under.
    pub with: Option<Ref>,
    /// Unknown only until `with` has been filed.
    pub filing: Option<Filing>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    entries: BTreeMap<Ref, Entry>,
    /// The slots that they spend: (maker, size class, start, end, edit). Spans of one class differ in length by
    /// less than twice, so those that overlap a given one are close together.
    slots: BTreeSet<(Ref, u32, u32, u32, Ref)>,
    /// (`with`, edit).
    followers: BTreeSet<(Ref, Ref)>,
    /// (applied edit, quiet copy).
    copies: BTreeSet<(Ref, Ref)>,
    /// Each open conflict's slot and open edits.
    pub conflicts: BTreeMap<ConflictId, (Span<Ref>, BTreeSet<Ref>)>,
}

fn paired_with(pairs: &BTreeSet<(Ref, Ref)>, first: Ref) -> impl Iterator<Item = Ref> {
    pairs.range((first, 0)..=(first, Ref::MAX)).map(|&(_, second)| second)
}

fn toggle<T: Ord>(set: &mut BTreeSet<T>, item: T, present: bool) {
    _ = if present { set.insert(item) } else { set.remove(&item) };
}

impl Ledger {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn entry(&self, edit: Ref) -> Option<&Entry> {
        self.entries.get(&edit)
    }

    /// The conflict in which this edit is open.
    pub fn conflict_of(&self, edit: Ref) -> Option<ConflictId> {
        Some(self.entry(edit).filter(|entry| entry.status == Status::Open)?.filing?.id)
    }

    pub fn followers(&self, edit: Ref) -> impl Iterator<Item = Ref> {
        paired_with(&self.followers, edit)
    }

    pub fn copies(&self, edit: Ref) -> impl Iterator<Item = Ref> {
        paired_with(&self.copies, edit)
    }

    pub fn has_copies(&self) -> bool {
        !self.copies.is_empty()
    }

    /// Those that need or settle this edit.
    pub fn referring_to(&self, edit: Ref) -> impl Iterator<Item = Ref> {
        self.slots.range((edit, 0, 0, 0, 0)..(edit, u32::MAX, 0, 0, 0)).map(|entry| entry.4)
    }

    /// Reports those that spend any of these slots, apart from their own right to apply.
    pub fn spending(&self, slots: Span<Ref>, mut found: impl FnMut(Ref)) {
        let (maker, mut next_class) = (slots.edit, 0);
        while let Some(&(_, class, ..)) =
            self.slots.range((maker, next_class, 0, 0, 0)..(maker, u32::MAX, 0, 0, 0)).next()
        {
            let earliest = slots.start.saturating_sub(u32::MAX >> (31 - class));
            let near = self
                .slots
                .range((maker, class, earliest, 0, 0)..(maker, class, slots.start + slots.count, 0, 0));
            near.filter(|entry| entry.3 > slots.start).for_each(|entry| found(entry.4));
            next_class = class + 1;
        }
    }

    /// Replaces an edit's entry, and returns the old one.
    pub fn set(&mut self, edit: Ref, shape: &Shape, new: Option<Entry>) -> Option<Entry> {
        let old = match new {
            Some(entry) => self.entries.insert(edit, entry),
            None => self.entries.remove(&edit),
        };
        if old.is_some() != new.is_some() {
            let kept = shape.keeps.iter().map(|&edit| Span { edit, start: KEPT, count: 1 });
            for span in shape.others_slots().chain(kept) {
                let key = (span.edit, span.count.ilog2(), span.start, span.start + span.count, edit);
                toggle(&mut self.slots, key, new.is_some());
            }
        }
        if old != new {
            old.inspect(|entry| self.list(edit, entry, false));
            new.inspect(|entry| self.list(edit, entry, true));
        }
        old
    }

    fn list(&mut self, edit: Ref, entry: &Entry, present: bool) {
        if let Some(with) = entry.with {
            toggle(&mut self.followers, (with, edit), present);
        }
        match (entry.status, entry.filing) {
            (Status::CopyOf(applied), _) => toggle(&mut self.copies, (applied, edit), present),
            (Status::Open, Some(Filing { id, slot })) => {
                let (_, open) = self.conflicts.entry(id).or_insert((slot, BTreeSet::new()));
                toggle(open, edit, present);
                if open.is_empty() {
                    self.conflicts.remove(&id);
                }
            }
            _ => {}
        }
    }

    pub fn weight(&self) -> usize {
        self.entries.len() * 128 + self.slots.len() * 32 + self.conflicts.len() * 192
    }
}
