//! What a list of open conflicts asks of a file, at a cost that follows the answer.

use alloc::{sync::Arc, vec::Vec};

use ogv_core::{ConflictId, EditId, RepoPath, Result, Source};

use super::reader::Reader;
use super::{FileState, Reading};
use crate::track::Lookup;
use crate::track::ledger::{Place, Status};
use crate::track::record::Record;
use crate::{Archive, Set, Track};

/// The conflict of a file that lies between its tracks, or between it and another file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clash {
    pub id: ConflictId,
    pub waiting: Vec<Source>,
    /// The delete, or the winner of the path.
    pub holder: Source,
}

/// What is in the way of a conflict's waiting edits, although they spend no slot twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hindering {
    /// The delete of the file that they edit, or the edits that a held delete has not seen.
    pub edits: Vec<Source>,
    /// The path that a held change would give the file, which others may have.
    pub path: Option<RepoPath>,
    /// The notes that it passes there.
    pub passes: Vec<ogv_core::ShortId>,
}

impl FileState<'_> {
    pub fn hindering(&self, id: ConflictId) -> Result<Hindering> {
        let mut found = Hindering::default();
        let is_only_of_lines = !self.names.has_change(id) && self.names.has_path();
        let reading = if is_only_of_lines { None } else { self.reading()? };
        let Some(mut reading) = reading else { return Ok(found) };
        match reading.held_name(id)?.as_ref().and_then(|record| record.shape.name.as_deref()) {
            Some(name) if name.deletes => {
                for maker in Set::from_iter(self.content.runs.iter().map(|run| run.maker)) {
                    let source = reading.content.header(maker)?.source.clone();
                    found.edits.extend((!name.has_seen(source.edit)).then_some(source));
                }
                found.edits.sort_by_key(|source| source.edit);
            }
            Some(name) => (found.path, found.passes) = (Some(name.entry.path.clone()), name.passes.clone()),
            None => {
                let is_deleted = reading.naming.shape.name.as_deref().is_some_and(|name| name.deletes);
                if is_deleted && self.content.ledger.conflicts.contains_key(&id) {
                    found.edits.push(reading.naming.header.source.clone());
                }
            }
        }
        Ok(found)
    }

    pub fn clash(&self) -> Result<Option<Clash>> {
        let Some(mut reading) = self.reading()? else { return Ok(None) };
        let Some(found) = reading.clash.clone() else { return Ok(None) };
        let waiting =
            found.waiting.iter().map(|&(track, edit)| Ok(reading.reader(track).header(edit)?.source.clone()));
        let waiting = waiting.collect::<Result<_>>()?;
        let holder = self.rival.map_or(&reading.naming.header.source, |winner| &winner.source).clone();
        Ok(Some(Clash { id: found.id, waiting, holder }))
    }

    /// An edit on either track, and whether its operation has hunks in the content.
    pub fn decision(&self, id: EditId) -> Result<Option<(Source, bool)>> {
        let (mut content, mut names) =
            (Reader::new(self.content, self.content_archive), Reader::new(self.names, self.names_archive));
        let mut has_hunks = false;
        for edit in content.edits_of(id.op)? {
            has_hunks |= !content.record(edit)?.shape.hunks.is_empty();
        }
        for reader in [&mut content, &mut names] {
            if let Some(edit) = reader.track.records.find(id, reader.archive)? {
                return Ok(Some((reader.header(edit)?.source.clone(), has_hunks)));
            }
        }
        Ok(None)
    }
}

impl Reading<'_> {
    /// The last edit by which a held change, or what waits with it, moves, makes or deletes the file.
    fn held_name(&mut self, id: ConflictId) -> Result<Option<Arc<Record>>> {
        let open =
            self.names.track.ledger.conflicts.get(&id).filter(|it| matches!(it.place, Place::Change(_)));
        let (mut names, mut replaced) = (Vec::new(), Set::default());
        for &edit in open.into_iter().flat_map(|open| open.waiting.values()) {
            let record = self.names.record(edit)?;
            replaced.extend(record.shape.settles.iter().copied());
            if record.shape.name.is_some() {
                replaced.extend(record.shape.spends.iter().map(|slot| slot.edit));
                names.push((edit, record));
            }
        }
        Ok(names.into_iter().find(|(edit, _)| !replaced.contains(edit)).map(|(_, record)| record))
    }
}

impl Track {
    /// The edits of this track that wait in a conflict.
    pub fn waiting_in<'a>(
        &'a self,
        id: ConflictId,
        archive: &'a dyn Archive,
    ) -> impl Iterator<Item = Result<Source>> {
        let waiting = self.ledger.conflicts.get(&id).into_iter().flat_map(|open| open.waiting.values());
        waiting.map(|&edit| Ok(self.records.header(edit, archive)?.source.clone()))
    }

    /// Whether an edit is open only until a pending claim that lists it has ended.
    pub fn is_pending(&self, edit: EditId, archive: &dyn Archive) -> Result<bool> {
        let entry = self.records.find(edit, archive)?.and_then(|edit| self.ledger.entry(edit));
        Ok(entry.is_some_and(|entry| matches!(entry.status, Status::Open(_, true))))
    }

    /// Whether an edit is on hold or barred, so that no rival has pushed it out.
    pub fn is_stopped(&self, edit: EditId, archive: &dyn Archive) -> Result<bool> {
        let record =
            self.records.find(edit, archive)?.map(|it| self.records.read(it, archive)).transpose()?;
        Ok(record.is_some_and(|record| record.is_skipped() || record.is_barred()))
    }

    /// The applied edits that are in the way of one that waits.
    pub fn rivals_of(&self, edit: EditId, archive: &dyn Archive) -> Result<Vec<Source>> {
        let (mut reader, mut rivals) = (Reader::new(self, archive), Vec::new());
        if let Some(edit) = self.records.find(edit, archive)? {
            let record = reader.record(edit)?;
            reader.spenders(record.shape.others_slots(), &mut rivals)?;
        }
        rivals.into_iter().map(|rival| Ok(reader.header(rival)?.source.clone())).collect()
    }

    /// The grants that an edit credits with lines, with repeats.
    pub fn credited_by(&self, edit: EditId, archive: &dyn Archive) -> Result<Vec<ogv_core::OpId>> {
        let Some(edit) = self.records.find(edit, archive)? else { return Ok(Vec::new()) };
        Ok(Reader::new(self, archive).header(edit)?.credits.iter().map(|it| it.author).collect())
    }

    /// The applied edits that need this one, directly or not. `None` if any of them is firm.
    pub fn ordinary_dependents(&self, edit: EditId, archive: &dyn Archive) -> Result<Option<Vec<EditId>>> {
        let (mut reader, mut todo) =
            (Reader::new(self, archive), Vec::from_iter(self.records.find(edit, archive)?));
        let (mut found, mut seen) = (Vec::new(), Set::default());
        while let Some(each) = todo.pop() {
            let record = reader.record(each)?;
            if record.is_claimed() {
                return Ok(None);
            }
            found.extend(Some(record.id()).filter(|&id| id != edit));
            todo.extend(record.dependents().filter(|&dependent| seen.insert(dependent)));
        }
        Ok(Some(found))
    }

    /// Whether the track has this edit, and only a claim may settle it.
    pub fn is_claimed(&self, edit: EditId, archive: &dyn Archive) -> Result<bool> {
        let record =
            self.records.find(edit, archive)?.map(|edit| self.records.read(edit, archive)).transpose()?;
        Ok(record.is_some_and(|record| record.is_claimed()))
    }

    /// As [`Track::conflict_ids`], from `first` on.
    pub fn conflict_ids_from(&self, first: ConflictId) -> impl Iterator<Item = ConflictId> {
        self.ledger.conflicts.range(first..).map(|(id, _)| *id)
    }
}
