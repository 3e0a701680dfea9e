//! Conflicts in outline, for lists. What is worked out stays with the conflict until a patch disturbs that, so a list of a
//! crowded file costs little more than copying it.

use alloc::{collections::BTreeSet, vec::Vec};
use core::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::api::{LISTED_CONTENDERS, Outline};
use ogv_core::{Conflict, ConflictId, ConflictKind, OpId, Result, Source, WantedConflicts, codec};

use super::reader::{Reader, Sources};
use super::{FileState, Reading};
use crate::track::Lookup;
use crate::track::ledger::{Open, Outlined, Parties, Place};
use crate::track::record::Ref;
use crate::{Archive, Track};

impl FileState<'_> {
    /// One conflict, if that is open: without sides, and with at most [`LISTED_CONTENDERS`] waiting edits. See
    /// [`Outline::encode_conflict`].
    pub fn outline(&self, id: ConflictId) -> Result<Option<Bytes>> {
        if let Some(known) = Reader::new(self.content, self.content_archive).outlined(id)? {
            return Ok(Some(known.bytes.clone()));
        }
        let Some(mut reading) = self.reading()? else { return Ok(None) };
        let made = reading.outline_alone(id)?;
        Ok(made.map(|(outline, sources)| Outline::encode_conflict(&outline, &sources.list)))
    }
}

impl Reading<'_> {
    /// Makes that outline, and keeps it with the conflict if it can.
    fn outline_alone(&mut self, id: ConflictId) -> Result<Option<(Conflict, Sources)>> {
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
        if let Some((open, footings)) = open.zip(footings)
            && let edits = sources.content_edits()
            && self.content.track.ledger.shares_receipts(&edits)
        {
            let bytes = Outline::encode_conflict(&outline, &sources.list);
            open.memo.outline.get_or_init(|| Outlined { bytes, edits, footings: footings.into() });
        }
        Ok(Some((outline, sources)))
    }

    /// The whole outline of a conflict, if that is small enough to be kept with it.
    pub(super) fn kept_outline(&mut self, id: ConflictId, sources: &mut Sources) -> Result<Option<Conflict>> {
        if self.content.at_a_slot(id).is_none_or(|it| it.waiting.len() > LISTED_CONTENDERS as usize) {
            return Ok(None);
        }
        let (mut outline, numbers) = match self.content.outlined(id)? {
            Some(Outlined { bytes, edits, .. }) => {
                let (outline, own): (Conflict, Vec<Source>) = codec::decode(bytes)?;
                (outline, sources.take_in(edits, own))
            }
            None => {
                let Some((outline, own)) = self.outline_alone(id)? else { return Ok(None) };
                (outline, sources.take_in(&own.content_edits(), own.list))
            }
        };
        for each in &mut outline.contenders {
            let settled = each.settles.iter_mut().map(|(source, _)| source);
            let all = settled.chain(&mut each.keeps).chain(&mut each.builds_on).chain([&mut each.source]);
            all.for_each(|source| *source = numbers[*source as usize]);
        }
        Ok(Some(outline))
    }
}

impl<'a> Reader<'a> {
    fn at_a_slot(&self, id: ConflictId) -> Option<&'a Open> {
        self.track.ledger.conflicts.get(&id).map(|it| &**it).filter(|it| matches!(it.place, Place::Slot(..)))
    }

    /// The outline that is kept with a conflict, if it is still true.
    fn outlined(&mut self, id: ConflictId) -> Result<Option<&'a Outlined>> {
        let Some(known) = self.at_a_slot(id).and_then(|it| it.memo.outline.get()) else { return Ok(None) };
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
