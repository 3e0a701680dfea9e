//! What an index of open conflicts and the check before saving ask of a track, at a cost that follows the answer.

use alloc::vec::Vec;

use ogv_core::{Age, ConflictId, ConflictKind, Edit, EditId, Patch, Receipt, Result, Source, Span};

use super::ledger::{Entry, Place};
use super::record::{Ref, right_of};
use super::work::{Notes, Work};
use super::{Lookup, Track};
use crate::Archive;
use crate::file::reader::Reader;

/// An edit has begun or ceased to wait in a conflict of this track, or what is said of that conflict has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConflictChange {
    pub edit: Source,
    pub before: Option<ConflictId>,
    pub after: Option<ConflictId>,
}

/// An open conflict, as far as it is on one track. Only that of a change can be on both, and in other files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConflictOutline {
    pub kind: ConflictKind,
    pub change: Option<Age>,
    /// How many edits wait in it.
    pub waiting: u32,
    /// The applied edit that spends the slot which it is filed under. Its waiting edits may meet others too.
    pub holder: Option<Source>,
}

impl Track {
    /// As [`add_all`](Self::add_all), and gives the net changes to the conflicts of this track. Those that lie between
    /// tracks or files, a delete against an edit and a path that is taken, only [`FileState`](crate::FileState) sees.
    pub fn add_noting<'a>(
        &mut self,
        patches: impl IntoIterator<Item = (&'a Patch, Receipt, u64)>,
        archive: &dyn Archive,
    ) -> Result<Vec<ConflictChange>> {
        Ok(self.add_with_notes(patches, Notes::default(), archive)?.0)
    }

    pub(crate) fn add_with_notes<'a>(
        &mut self,
        patches: impl IntoIterator<Item = (&'a Patch, Receipt, u64)>,
        notes: Notes,
        archive: &dyn Archive,
    ) -> Result<(Vec<ConflictChange>, Notes)> {
        let mut work = Work::begin(self, archive)?;
        work.notes = Some(notes);
        patches.into_iter().try_for_each(|(patch, receipt, locator)| work.enter(patch, receipt, locator))?;
        work.finish()?;
        let (mut changes, mut notes) = (Vec::new(), work.notes.take().unwrap_or_default());
        for (edit, old) in core::mem::take(&mut notes.entries) {
            let open = |entry: Entry| Some((entry.open_in()?.0, entry.status));
            let [old, new] = [old, work.track.ledger.entry(edit).copied()].map(|entry| open(entry?));
            if old != new {
                let [before, after] = [old, new].map(|it| it.map(|(filing, _)| filing.id));
                changes.push(ConflictChange { edit: work.load(edit)?.header.source.clone(), before, after });
            }
        }
        Ok((changes, notes))
    }

    /// The conflicts that are open on this track, ascending.
    pub fn conflict_ids(&self) -> impl Iterator<Item = ConflictId> {
        self.ledger.conflicts.keys().copied()
    }

    /// Those of them in which `other`, a version of this track, may not have the same edits waiting.
    pub fn conflicts_unlike<'a>(&'a self, other: &'a Track) -> impl Iterator<Item = ConflictId> {
        let theirs = &other.ledger.conflicts;
        self.ledger.conflicts.unshared_with(theirs).filter_map(|(&id, own)| {
            let is_alike = theirs.get(&id).is_some_and(|it| {
                matches!(own.place, Place::Slot(..)) && own.waiting.keys().eq(it.waiting.keys())
            });
            (!is_alike).then_some(id)
        })
    }

    pub fn has_conflict(&self, id: ConflictId) -> bool {
        self.ledger.conflicts.contains_key(&id)
    }

    /// `None` unless it is open on this track.
    pub fn outline(&self, id: ConflictId, archive: &dyn Archive) -> Result<Option<ConflictOutline>> {
        let Some(open) = self.ledger.conflicts.get(&id) else { return Ok(None) };
        let (change, holder) = match open.place {
            Place::Slot(_, holder) => (None, holder),
            Place::Change(age) => (Some(age), None),
        };
        let holder = holder.map(|edit| self.records.header(edit, archive)).transpose()?;
        let (kind, waiting) = (open.kind(self.records.kind), open.waiting.len() as u32);
        Ok(Some(ConflictOutline { kind, change, waiting, holder: holder.map(|it| it.source.clone()) }))
    }

    /// Whether this operation has edits on the track.
    pub fn has(&self, op: ogv_core::OpId, archive: &dyn Archive) -> Result<bool> {
        Ok(!Reader::new(self, archive).edits_of(op)?.is_empty())
    }

    /// Whether this operation has edits on the track, and a later stamp than `stamp`.
    pub(crate) fn has_since(&self, op: ogv_core::OpId, stamp: u64, archive: &dyn Archive) -> Result<bool> {
        Ok(self.records.group(op, archive)?.is_some_and(|group| group.stamp > stamp))
    }

    /// Whether an edit of this track that has not come yet could enter the tree only by pushing others out: an applied
    /// edit has one of its slots, or it needs a held one. What the track has not heard of is taken to be applied.
    pub fn contests(&self, edit: &Edit, archive: &dyn Archive) -> Result<bool> {
        let mut reader = Reader::new(self, archive);
        let find = |id: EditId| self.records.find(id, archive);
        let name_slot = match edit {
            Edit::Name { change: Some(change), .. } => Some(Span { edit: change.spends, start: 0, count: 1 }),
            _ => None,
        };
        let gaps = edit.spends().copied().chain(name_slot);
        let file = edit.is_entry().then_some(&self.records.file.0);
        let kept = edit.keeps().iter().chain(file).map(|&edit| Span { edit, start: 0, count: 0 });
        for Span { edit, start, count } in gaps.chain(kept) {
            let Some(edit) = find(edit)? else { continue };
            let maker = reader.record(edit)?;
            if !maker.applied()
                || count > 0 && maker.spent_among(Span { edit, start, count }).next().is_some()
            {
                return Ok(true);
            }
        }
        let mut spenders = Vec::<Ref>::new();
        for &settled in edit.settles() {
            reader.spenders(find(settled)?.map(right_of), &mut spenders)?;
        }
        Ok(!spenders.is_empty() || self.would_cover(edit))
    }

    /// Whether an edit whose gaps are live would leave a blob beside other lines.
    fn would_cover(&self, edit: &Edit) -> bool {
        let spent = || edit.spends().map(|span| u64::from(span.count)).sum::<u64>();
        edit.is_entry() && self.blob().is_some()
            || self.is_woven() && edit.blobs().next().is_some() && spent() <= self.runs.line_count()
    }
}
