//! Finds the notes that later moves of one path have deleted to make room, for an author who has missed those too.

use std::collections::BTreeSet;

use ogv_core::api::Target;
use ogv_core::{EditId, FileView, Note, NoteSet, OpId, RepoPath, Result, Wanted};
use ogv_edit::deletes;

use super::NOTES_PER_PATH;
use crate::Snapshot;
use crate::history::log::no_lines;

impl Snapshot {
    /// The notes that a late path may have to follow, from those that are `standing` above it, and those of them that its
    /// author has missed.
    #[doc(hidden)]
    pub async fn notes_to_follow<F: Future<Output = Result<NoteSet>>>(
        &self,
        standing: NoteSet,
        missed_among: impl Fn(NoteSet) -> F,
    ) -> Result<(NoteSet, NoteSet)> {
        let (mut notes, mut missed, mut more) = (NoteSet::default(), NoteSet::default(), standing);
        while !more.is_empty() {
            notes.extend(more.iter().cloned());
            let unseen = missed_among(more).await?;
            let returned = Box::pin(self.returned_among(&notes, &unseen)).await?;
            missed
                .extend(unseen.iter().filter(|note| returned.iter().all(|it| it.file != note.file)).cloned());
            more = Box::pin(self.pruned_for(&notes, &missed)).await?;
            more.extend(returned.into_iter().filter(|it| missed.contains(&notes.at(&it.from)[0])));
        }
        Ok((notes, missed))
    }

    /// Those of `unseen` that had made room for a move which is undone. They have the undo's stamp, and are given with their own.
    async fn returned_among(&self, notes: &NoteSet, unseen: &NoteSet) -> Result<Vec<Note>> {
        let (live, mut returned) = (self.live(), Vec::new());
        for note in Vec::from_iter(unseen.iter().filter(|it| notes.at(&it.from).len() >= NOTES_PER_PATH)) {
            let view = live.read(Target::File(note.file), no_lines()).await?;
            let (stamp, undo) = (view.source(0).stamp, view.source(view.named_by).edit.op);
            if stamp != note.stamp && !live.notes_deleted_by(undo, &note.from).await?.is_empty() {
                returned.push(Note { stamp, ..note.clone() });
            }
        }
        Ok(returned)
    }

    /// The notes at `from` that a change has deleted, and that are still gone.
    async fn notes_deleted_by(&self, op: OpId, from: &RepoPath) -> Result<Vec<FileView>> {
        let change = self.change_of(op).await?.operations;
        let deleted = change.iter().flat_map(|it| it.op.edits()).filter(|edit| deletes(edit));
        let reads = Vec::from_iter(deleted.map(|it| (Target::File(it.file(EditId::default())), no_lines())));
        let mut views = self.read_all(reads).await?;
        views.retain(|it| it.entry.is_none() && it.last_entry.is_note() && it.last_entry.path == *from);
        Ok(views)
    }

    /// The notes that made room for the `missed` ones, with all that stand where those lead. It reads nothing unless a
    /// path has no room for more, and its oldest note is missed.
    async fn pruned_for(&self, notes: &NoteSet, missed: &NoteSet) -> Result<NoteSet> {
        let (live, mut found) = (self.live(), NoteSet::default());
        for from in BTreeSet::from_iter(missed.iter().map(|note| &note.from)) {
            let oldest = notes.at(from).get(..NOTES_PER_PATH).filter(|it| missed.contains(&it[0]));
            for note in oldest.unwrap_or_default() {
                for view in live.notes_deleted_by(note.file.0.op, from).await? {
                    let to =
                        RepoPath(live.read(Target::File(view.file), Wanted::default()).await?.lines.text);
                    found.extend(live.notes(std::slice::from_ref(&to)).await?.iter().cloned());
                    found.extend([Note {
                        stamp: view.source(0).stamp,
                        file: view.file,
                        from: from.clone(),
                        to,
                    }]);
                }
            }
        }
        Ok(found.iter().filter(|note| !notes.contains(note)).cloned().collect())
    }
}
