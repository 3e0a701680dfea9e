//! A moved directory leaves a note at its old path. A file that is put there waits, unless its edit passes the note.
//!
//! So a new path either *follows* a note or *passes* it. It follows if its author can have seen the old directory.

mod following;
mod former;
mod held;
mod leaving;
mod pruned;

use std::collections::BTreeSet;

use ogv_core::{Note, NoteSet, RepoPath, Result, Token};

use crate::Snapshot;
use crate::deciding::reading::Reading;
pub(crate) use crate::session::notes_of;

/// Every file in a directory passes each of its notes. So where one name is moved away again and again, the oldest go.
const NOTES_PER_PATH: usize = 8;

impl Snapshot {
    /// The notes above some paths at this client's cut, and all that those lead on to. It asks nothing for the root's files.
    #[doc(hidden)]
    pub fn notes_over<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a RepoPath>,
    ) -> futures::future::BoxFuture<'static, Result<NoteSet>> {
        let directories = BTreeSet::from_iter(paths.into_iter().filter_map(|path| path.directories().last()));
        let (client, directories) =
            (self.clone(), Vec::from_iter(directories.into_iter().filter(|it| !it.0.is_empty())));
        Box::pin(async move { client.notes(&directories).await })
    }

    /// The same at the cut of `reading`, perhaps with notes above other paths.
    pub(crate) async fn notes_for(&self, reading: &Reading, paths: Vec<&RepoPath>) -> Result<NoteSet> {
        match &reading.enclosed.sites {
            sites if sites.covers(paths.iter().copied()) => Ok(sites.notes.clone()),
            _ => self.at(reading.cut.clone()).notes_over(paths).await,
        }
    }

    /// Every note at this client's cut, for an import, which passes them all.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn all_notes(&self) -> Result<NoteSet> {
        self.notes(&[RepoPath::default()]).await
    }

    /// Those of `notes` that did not stand at `cut`, and still lead somewhere. A cut that can no longer be read counts as having none.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn notes_after(&self, cut: &Token, notes: &NoteSet) -> Result<NoteSet> {
        self.notes_not_in(&self.at(cut.clone()), notes).await
    }

    /// The same for a tree that may be another branch's. Whether they lead somewhere is asked of this one.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn notes_not_in(&self, tree: &crate::Snapshot, notes: &NoteSet) -> Result<NoteSet> {
        let directories = Vec::from_iter(notes.iter().map(|note| note.from.clone()));
        let then = match tree.notes(&directories).await {
            Err(error) if !error.retryable() => NoteSet::default(),
            then => then?,
        };
        let mut later = NoteSet::default();
        for note in Vec::from_iter(notes.iter().filter(|note| !then.contains(note))) {
            later.extend((!self.is_taken_back(note).await?).then(|| note.clone()));
        }
        Ok(later)
    }

    /// Whether a note leads from a directory that has files to one that has none, as when those were moved back one by one.
    async fn is_taken_back(&self, note: &Note) -> Result<bool> {
        let live = self.live();
        Ok(live.has(&note.from).await?
            && !live.has(&live.notes(std::slice::from_ref(&note.from)).await?.end_of(note)).await?)
    }
}
