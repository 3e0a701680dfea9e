//! Where the notes of a cut lead.

use std::collections::BTreeSet;

use ogv_core::{NoteSet, RepoPath, Result, ShortId};
use ogv_reduce::{PathClaim, Paths as _};

use super::Namespace;
use super::paths::prefix_of;
use crate::timeline::Snapshot;

impl Namespace {
    /// The path that a held edit is offered: its own, unless that is beneath a note which it does not pass.
    pub fn offered(&self, path: RepoPath, passes: &[ShortId], snapshot: &Snapshot) -> Result<RepoPath> {
        let notes = self.notes(Vec::from_iter(path.directories().last()), snapshot)?;
        Ok(notes.follow(&path, |note| !passes.contains(&note.file.0.short_id())).unwrap_or(path))
    }

    /// See [`Query::Notes`](ogv_core::api::Query::Notes).
    pub fn notes(&self, directories: Vec<RepoPath>, snapshot: &Snapshot) -> Result<NoteSet> {
        let (tree, mut found) = (self.tree(snapshot), NoteSet::default());
        if directories.contains(&RepoPath::default()) {
            let all = Vec::from_iter(self.paths.sites().notes());
            for ix in all {
                found.extend(tree.claim(ix)?.as_ref().and_then(PathClaim::as_note));
            }
            return Ok(found);
        }
        let mut over = |directory: &RepoPath| {
            let claims = tree.notes_above(&RepoPath::new(prefix_of(directory)))?;
            let notes = Vec::from_iter(claims.iter().filter_map(PathClaim::as_note));
            found.extend(notes.iter().cloned());
            Result::<_>::Ok(notes)
        };
        let (mut todo, mut followed) = (Vec::new(), BTreeSet::new());
        for directory in directories {
            todo.extend(over(&directory)?.into_iter().map(|note| (directory.clone(), note)));
        }
        while let Some((directory, note)) = todo.pop() {
            let next = directory.moved(&note.from, &note.to);
            if next.check().is_ok() && followed.insert((directory, note.file)) {
                let later = over(&next)?.into_iter().filter(|later| later.stamp > note.stamp).min();
                todo.extend(later.map(|later| (next, later)));
            }
        }
        Ok(found)
    }
}
