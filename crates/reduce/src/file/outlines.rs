//! Conflicts in outline, for lists. What is worked out stays with the conflict until a patch disturbs that, so a list of a
//! crowded file costs little more than copying it.

use alloc::{collections::BTreeSet, vec::Vec};
use core::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::api::{LISTED_CONTENDERS, Outline};
use ogv_core::{ConflictId, ConflictKind, OpId, Result, WantedConflicts};

use super::FileState;
use super::reader::{Reader, Sources};
use crate::track::Lookup;
use crate::track::ledger::{Open, Parties, Place};
use crate::track::record::Ref;
use crate::{Archive, Track};

impl FileState<'_> {
    /// One conflict, if that is open: without sides, and with at most [`LISTED_CONTENDERS`] waiting edits. See
    /// [`Outline::encode_conflict`].
    pub fn outline(&self, id: ConflictId) -> Result<Option<Bytes>> {
        let ledger = &self.content.ledger;
        let open = ledger
            .conflicts
            .get(&id)
            .filter(|it| matches!(it.place, Place::Slot(..)) && !ledger.has_own_receipts);
        if let Some(known) = open.and_then(|open| open.memo.outline.get()) {
            return Ok(Some(known.clone()));
        }
        let Some(mut reading) = self.reading()? else { return Ok(None) };
        let (mut sources, mut outline, mut lasts) = (Sources::default(), None, open.is_some());
        let wanted = WantedConflicts::Page { id, after: None, limit: LISTED_CONTENDERS };
        reading.each_conflict(&wanted, |reading, mut found| {
            found.waiting.truncate(LISTED_CONTENDERS as usize);
            for &(_, edit) in &found.waiting {
                lasts = lasts && !reading.content.rests_on_a_settled_edit(edit)?;
            }
            outline = Some(reading.outline(&found, &[], &mut sources)?);
            Ok(ControlFlow::Break(()))
        })?;
        let Some(outline) = outline else { return Ok(None) };
        let encoded = Outline::encode_conflict(&outline, &sources.list);
        if let Some(open) = open.filter(|_| lasts) {
            open.memo.outline.get_or_init(|| encoded.clone());
        }
        Ok(Some(encoded))
    }
}

impl Reader<'_> {
    /// What it is built on is then sought beneath that edit, where a change would not disturb it.
    fn rests_on_a_settled_edit(&mut self, edit: Ref) -> Result<bool> {
        for span in &self.record(edit)?.shape.spends {
            let maker = self.record(span.edit)?;
            if !maker.applied() && maker.settled_by.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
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

    /// The conflicts from `first` on that are of a change or with one, or that have this grant among their [authors](Self::authors_in)
    /// or the [credited](Self::credited_in).
    pub fn conflicts_of_changes_or<'a>(
        &'a self,
        author: OpId,
        first: ConflictId,
        archive: &'a dyn Archive,
    ) -> impl Iterator<Item = Result<ConflictId>> {
        self.ledger.conflicts.range(first..).filter_map(move |(&id, open)| match open.place {
            Place::Change(_) => Some(Ok(id)),
            Place::Slot(..) => self
                .parties_of(open, archive)
                .map(|it| {
                    (it.authors.contains(&author)
                        || !it.firm.is_empty()
                        || it.credited.iter().any(|it| it.0 == author))
                    .then_some(id)
                })
                .transpose(),
        })
    }

    fn parties_of<'a>(&self, open: &'a Open, archive: &dyn Archive) -> Result<&'a Parties> {
        if let Some(known) = open.memo.authors.get() {
            return Ok(known);
        }
        let (mut reader, mut edits) = (Reader::new(self, archive), Vec::new());
        if let Place::Slot(_, holder) = open.place {
            edits.extend(holder);
        }
        for &edit in open.waiting.values() {
            edits.push(edit);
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
        Ok(open.memo.authors.get_or_init(|| Parties { authors, credited, firm: firm.into_iter().collect() }))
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
