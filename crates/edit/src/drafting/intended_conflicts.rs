//! The conflicts that a change opens on purpose. A node lands it in spite of these, and of no others.

use ogv_core::{Allowance, Edit, FileId, Manner, RepoPath};

use crate::Draft;
use crate::drafting::hunks::FileDraft;

impl FileDraft {
    /// Whether the draft gives it a name that waits behind all others.
    pub fn defers(&self) -> bool {
        self.edits.iter().any(|edit| edit.terms().manner == Manner::Defers)
    }

    /// The path that the draft leaves it with, unless that leaves it deleted.
    fn path_after(&self) -> Option<&RepoPath> {
        self.entry().map_or(self.path_before.as_ref(), |entry| entry.as_ref().map(|it| &it.path))
    }
}

impl Draft {
    /// Whether it may open a conflict on purpose, and so must not be refused for that.
    pub fn is_tolerant(&self) -> bool {
        !self.tolerant.is_empty() || self.changed.values().any(|file| !file.known.is_empty())
    }

    /// The tolerant files that it brings to a path with a name which can win that.
    pub fn contending(&self) -> impl Iterator<Item = (FileId, &RepoPath)> {
        self.tolerant.iter().filter_map(|id| {
            let file = self.changed.get(id).filter(|it| it.stays_since.is_none() && !it.defers())?;
            Some((*id, &file.entry()?.as_ref()?.path))
        })
    }

    pub(crate) fn allowance(&self) -> Allowance {
        let knowing =
            self.changed.iter().filter(|(_, file)| !file.known.is_empty() && file.entry() == Some(&None));
        let deletes = knowing.map(|(&id, file)| (id, file.known.iter().map(|it| it.short_id()).collect()));
        Allowance {
            merging: None,
            withdraws: self.claiming.withdraws || self.claiming.read.is_some() && !self.claiming.holds,
            pathless: self.pathless(),
            deletes: deletes.collect(),
        }
    }

    /// The tolerant files, and those of its others that contend with one. Either of two may be the one that waits.
    /// But a directory always wins over a file, so one that the draft does not name may not be in a directory's way.
    fn pathless(&self) -> Vec<FileId> {
        let settles = |file: &FileDraft| file.edits.iter().any(|edit: &Edit| !edit.settles().is_empty());
        // A file that comes back with the rest of a change must be in the tree with that.
        let keeps_a_change =
            self.claiming.withdraws && self.changed.values().filter(|file| settles(file)).nth(1).is_some();
        let is_restored = |id: &FileId| self.changed.get(id).is_some_and(|it| it.path_before.is_none());
        let mut files =
            Vec::from_iter(self.tolerant.iter().copied().filter(|id| !(keeps_a_change && is_restored(id))));
        let paths = Vec::from_iter(files.iter().filter_map(|id| self.changed.get(id)?.path_after()));
        let contends = |file: &FileDraft| {
            file.path_after().is_some_and(|own| {
                let is_above = || paths.iter().any(|it| it.is_within(own) && *it != own);
                paths.iter().any(|it| it.clashes_with(own)) && (file.entry().is_some() || !is_above())
            })
        };
        files.extend(
            self.changed
                .iter()
                .filter(|(id, file)| !self.tolerant.contains(id) && contends(file))
                .map(|it| *it.0),
        );
        files
    }
}
