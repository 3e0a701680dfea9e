//! Finds the notes that later moves of one path have deleted to make room, for an author who has missed those too.

use std::collections::BTreeSet;

use ogv_core::api::Target;
use ogv_core::{EditId, Note, NoteSet, RepoPath, Result, Wanted};

use super::NOTES_PER_PATH;
use crate::Snapshot;
use crate::log::no_lines;
use crate::undone_paths::deletes;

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
            missed.extend(missed_among(more).await?.iter().cloned());
            more = Box::pin(self.pruned_for(&notes, &missed)).await?;
        }
        Ok((notes, missed))
    }

    /// The notes that made room for the `missed` ones, with all that stand where those lead. It reads nothing unless a
    /// path has no room for more, and its oldest note is missed.
    async fn pruned_for(&self, notes: &NoteSet, missed: &NoteSet) -> Result<NoteSet> {
        let (live, mut found) = (self.live(), NoteSet::default());
        for from in BTreeSet::from_iter(missed.iter().map(|note| &note.from)) {
            let oldest = notes.at(from).get(..NOTES_PER_PATH).filter(|it| missed.contains(&it[0]));
            for note in oldest.unwrap_or_default() {
                let change = live.change_of(note.file.0.op).await?.operations;
                let deleted = change.iter().flat_map(|it| it.op.edits()).filter(|edit| deletes(edit));
                let reads =
                    Vec::from_iter(deleted.map(|it| (Target::File(it.file(EditId::default())), no_lines())));
                for view in live.read_all(reads).await? {
                    if view.entry.is_none() && view.last_entry.is_note() && view.last_entry.path == *from {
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
        }
        Ok(found.iter().filter(|note| !notes.contains(note)).cloned().collect())
    }
}
