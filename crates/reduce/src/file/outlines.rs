//! Conflicts in outline, for lists. What is worked out stays with the conflict until a patch disturbs that, so a list of a
//! crowded file costs little more than copying it.

use alloc::{borrow::Cow, collections::BTreeSet, vec::Vec};
use core::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::api::{LISTED_CONTENDERS, Outline, Outlines};
use ogv_core::{Conflict, ConflictId, ConflictKind, OpId, Result, TrackKind, WantedConflicts};

use super::contenders::CONTENDERS;
use super::reader::{Reader, Sources};
use super::{FileState, Reading};
use crate::track::Lookup;
use crate::track::ledger::{Open, Outlined, Parties, Place};
use crate::track::parties::Sought;
use crate::track::record::Ref;
use crate::{Archive, Track};

/// One answer has no more bytes of outlines that each come with their own sources. Any others share theirs.
const ENCODED_BYTES: usize = 24 << 20;
/// About what the outline of two edits takes.
const USUAL_BYTES: usize = 384;

impl FileState<'_> {
    /// One conflict, if that is open: without sides, and with at most [`LISTED_CONTENDERS`] waiting edits. See
    /// [`Outline::encode_conflict`].
    pub fn outline(&self, id: ConflictId) -> Result<Option<Bytes>> {
        let mut content = Reader::new(self.content, self.content_archive);
        if let Some(known) = content.at_a_slot(id).map(|open| content.outlined(open)).transpose()?.flatten() {
            return Ok(Some(known.bytes.clone()));
        }
        let Some(mut reading) = self.reading()? else { return Ok(None) };
        Ok(reading.outline_alone(id)?.map(|made| made.bytes))
    }
}

impl Reading<'_> {
    /// Makes that outline, and keeps it with the conflict if it can.
    fn outline_alone(&mut self, id: ConflictId) -> Result<Option<Outlined>> {
        let open = self.content.at_a_slot(id).filter(|it| it.memo.outline.get().is_none());
        let (mut sources, mut outline, mut footings) = (Sources::default(), None, open.map(|_| Vec::new()));
        let wanted = WantedConflicts::Page { id, after: None, limit: LISTED_CONTENDERS };
        self.each_conflict(&wanted, |reading, mut found| {
            found.waiting.truncate(LISTED_CONTENDERS as usize);
            for &(_, edit) in &found.waiting {
                footings =
                    footings.take().map(|it| reading.content.add_footings(edit, it)).transpose()?.flatten();
            }
            outline = Some(reading.outline(&found, &[], &mut sources)?);
            Ok(ControlFlow::Break(()))
        })?;
        let Some(outline) = outline else { return Ok(None) };
        let open = open.filter(|_| footings.is_some());
        let made = Outlined {
            bytes: Outline::encode_conflict(&outline, &sources.list),
            contenders: outline.contenders.len() as u32,
            edits: sources.edits().into_iter().flatten().collect(),
            footings: footings.unwrap_or_default().into(),
        };
        if let Some(open) = open.filter(|_| self.content.track.ledger.shares_receipts(&made.edits)) {
            open.memo.outline.get_or_init(|| made.clone());
        }
        Ok(Some(made))
    }

    /// The first conflicts, as far as one answer has room for their contenders. Those that are small enough to be kept
    /// come apart, as they are kept.
    pub(super) fn all_outlines(&mut self, sources: &mut Sources) -> Result<(Vec<Conflict>, Outlines)> {
        let mut encoded = Vec::with_capacity(ENCODED_BYTES.min(USUAL_BYTES * self.open_conflicts() as usize));
        let (mut conflicts, mut count) = (Vec::new(), 0);
        for (id, open) in self.all() {
            let is_small = |open: &&Open| {
                matches!(open.place, Place::Slot(..)) && open.waiting.len() <= LISTED_CONTENDERS as usize
            };
            let alone = match open.filter(is_small).map(|it| self.content.outlined(it)).transpose()? {
                Some(None) => self.outline_alone(id)?.map(Cow::Owned),
                kept => kept.flatten().map(Cow::Borrowed),
            };
            match alone.filter(|it| encoded.len() + it.bytes.len() <= ENCODED_BYTES) {
                Some(alone) => {
                    encoded.extend_from_slice(&alone.bytes);
                    count += alone.contenders as usize;
                }
                None => self.each_conflict(&WantedConflicts::Only(id), |reading, found| {
                    let conflict = reading.outline(&found, &[], sources)?;
                    count += conflict.contenders.len();
                    conflicts.push(conflict);
                    Ok(ControlFlow::Break(()))
                })?,
            }
            if count > CONTENDERS {
                break;
            }
        }
        Ok((conflicts, Outlines(encoded.into())))
    }
}

impl<'a> Reader<'a> {
    fn at_a_slot(&self, id: ConflictId) -> Option<&'a Open> {
        self.track.ledger.conflicts.get(&id).map(|it| &**it).filter(|it| matches!(it.place, Place::Slot(..)))
    }

    /// The outline that is kept with a conflict, if it is still true.
    fn outlined(&mut self, open: &'a Open) -> Result<Option<&'a Outlined>> {
        let Some(known) = open.memo.outline.get() else { return Ok(None) };
        for &edit in &known.footings {
            if !self.record(edit)?.applied() {
                return Ok(None);
            }
        }
        Ok(Some(known).filter(|it| self.track.ledger.shares_receipts(&it.edits)))
    }

    /// Adds the [footings](Outlined::footings) of a waiting edit. `None` if some of those are not applied.
    fn add_footings(&mut self, edit: Ref, mut footings: Vec<Ref>) -> Result<Option<Vec<Ref>>> {
        for span in &self.record(edit)?.shape.spends {
            let maker = self.record(span.edit)?;
            if maker.applied() || maker.settled_by.is_none() {
                continue;
            }
            for under in maker.shape.spends_of(&maker.shape.hunks[maker.shape.hunk_of(span.start)]) {
                if !self.record(under.edit)?.applied() {
                    return Ok(None);
                }
                footings.push(under.edit);
            }
        }
        Ok(Some(footings))
    }
}

impl Track {
    /// The grants of the edits that wait in a conflict of this track, and of the applied ones in their way, ascending.
    /// Those whom a claim would meet are not sought out while it is pending.
    pub fn authors_in(&self, id: ConflictId, archive: &dyn Archive) -> Result<&[OpId]> {
        self.ledger.conflicts.get(&id).map_or(Ok(&[]), |open| Ok(&self.parties_of(open, archive)?.authors))
    }

    /// The grants that those edits credit with lines, each with the edit's operation.
    pub fn credited_in(&self, id: ConflictId, archive: &dyn Archive) -> Result<&[(OpId, OpId)]> {
        self.ledger.conflicts.get(&id).map_or(Ok(&[]), |open| Ok(&self.parties_of(open, archive)?.credited))
    }

    /// The claimed edits that are in its way.
    pub fn firm_in(&self, id: ConflictId, archive: &dyn Archive) -> Result<&[ogv_core::EditId]> {
        self.ledger.conflicts.get(&id).map_or(Ok(&[]), |open| Ok(&self.parties_of(open, archive)?.firm))
    }

    /// The conflicts from `first` on that are of a change of names or with any change, or that have this grant among their
    /// [authors](Self::authors_in) or the [credited](Self::credited_in). Ascending, and seldom with any other.
    pub fn conflicts_that_may_name(
        &self,
        author: OpId,
        first: ConflictId,
        archive: &dyn Archive,
    ) -> Result<impl Iterator<Item = ConflictId>> {
        self.conflicts_sought(Sought::Naming(author), first, archive)
    }

    pub(super) fn conflicts_sought(
        &self,
        sought: Sought,
        first: ConflictId,
        archive: &dyn Archive,
    ) -> Result<impl Iterator<Item = ConflictId>> {
        let index = self.ledger.by_party.clone().unwrap_or_default();
        index.find((sought, first), &self.ledger.conflicts, move |open| self.parties_of(open, archive))
    }

    fn parties_of<'a>(&self, open: &'a Open, archive: &dyn Archive) -> Result<&'a Parties> {
        if let Some(known) = open.memo.authors.get() {
            return Ok(known);
        }
        let (mut reader, mut edits, mut may_borrow) = (Reader::new(self, archive), Vec::new(), false);
        if let Place::Slot(_, holder) = open.place {
            edits.extend(holder);
        }
        for &edit in open.waiting.values() {
            edits.push(edit);
            may_borrow = may_borrow || reader.may_borrow(edit)?;
            if open.kind(self.records.kind) != ConflictKind::PendingChange {
                let record = reader.record(edit)?;
                reader.spenders(record.shape.others_slots(), &mut edits)?;
            }
        }
        let (mut authors, mut credited, mut firm) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for edit in edits {
            let record = reader.record(edit)?;
            firm.extend((record.is_claimed() && record.applied()).then(|| record.id()));
            let header = reader.header(edit)?;
            authors.insert(header.source.author);
            credited.extend(header.credits.iter().map(|it| (it.author, header.source.edit.op)));
        }
        let (authors, credited) = (authors.into_iter().collect(), credited.into_iter().collect());
        let is_of_names = self.records.kind == TrackKind::Name && matches!(open.place, Place::Change(_));
        let (may_name_others, firm) = (is_of_names || !firm.is_empty(), firm.into_iter().collect());
        Ok(open.memo.authors.get_or_init(|| Parties { authors, credited, firm, may_name_others, may_borrow }))
    }

    /// The stamp of the first attempt, if this is the conflict of a change that is still landing.
    pub fn pending_since(&self, id: ConflictId) -> Option<u64> {
        let open = self.ledger.conflicts.get(&id)?;
        match (open.place, open.kind(self.records.kind)) {
            (Place::Change(age), ConflictKind::PendingChange) => Some(age.stamp),
            _ => None,
        }
    }

    /// Whether this is the conflict of a change, which may be open in other files too.
    pub fn has_change(&self, id: ConflictId) -> bool {
        self.ledger.conflicts.get(&id).is_some_and(|open| matches!(open.place, Place::Change(_)))
    }
}
