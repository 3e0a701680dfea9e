//! Decisions on conflicts.
#![allow(unused)]

use std::ops::Range;

use bytes::Bytes;
use ogv_core::{ConflictId, EditId, FileId, FileView, OpId, Result};

use crate::{Draft, Grain};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Keeps this contender, and drops the others.
    Keep(EditId),
    /// Keeps every contender's lines, each block whole.
    All,
    /// Records these bytes as the merged file.
    File(Bytes),
    /// Merges every contender three ways. Fails with `Code::Ambiguous` if any two clash.
    Merge(Grain),
}

/// The whole file three ways, for a merge tool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versions {
    pub base: Bytes,
    pub ours: Bytes,
    pub theirs: Bytes,
}

/// The file before the contest, as it is, and with this held contender's change.
pub fn versions(view: &FileView, contender: EditId) -> Result<Versions> {
    todo!()
}

/// The files, besides the view's own, whose whole views a decision on this conflict needs.
pub fn other_files(view: &FileView, conflict: ConflictId) -> Vec<FileId> {
    let conflicts = view.conflicts.iter().filter(|each| each.id == conflict);
    conflicts
        .flat_map(|each| &each.contenders)
        .map(|each| each.file)
        .filter(|file| *file != view.file)
        .collect()
}

/// The lines that a view must hold for its conflicts to be decided, other than by [`Decision::File`].
pub fn lines_needed(view: &FileView) -> Range<u32> {
    0..view.total_lines
}

impl Draft {
    /// Closes a conflict. The view has `WantedConflicts::All`, and `others` has the [`other_files`].
    pub fn decide(
        &mut self,
        view: &FileView,
        others: &[FileView],
        conflict: ConflictId,
        decision: &Decision,
    ) -> Result<()> {
        todo!()
    }

    /// Puts one held edit in the tree, and leaves the other contenders open. The view has
    /// `WantedConflicts::Naming` its operation, or `All`. Does nothing unless the edit is open.
    pub fn take(&mut self, view: &FileView, held: EditId) -> Result<()> {
        todo!()
    }

    /// Drops one held edit and the held attempts at it. The view may be an outline with no lines.
    /// Does nothing unless the edit is open.
    pub fn give_up(&mut self, view: &FileView, held: EditId) -> Result<()> {
        todo!()
    }

    /// For an author who waits on a held insertion: with n held at its gap, keeps them all if
    /// `chance`, drawn evenly from 0 to 1, is under 2/n. Returns whether it did.
    pub fn absorb(&mut self, view: &FileView, mine: OpId, chance: f64) -> Result<bool> {
        todo!()
    }
}
