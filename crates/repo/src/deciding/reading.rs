//! Reads all that a report of one conflict, and a decision on it, are made from.

mod fetch;
mod unabridged;

use std::collections::BTreeMap;

use ogv_core::{
    ConflictId, ConflictKind, FileId, FileView, Mode, OpId, Proposal, RepoPath, Result, Signed, Token,
};
use ogv_core::{WantedConflicts, fail};
use ogv_edit::Case;
use ogv_transport::Enclosures;
use tokio::time::Instant;

/// Of a wider change, a file that is only moved is read without its lines.
pub(crate) const WHOLE_FILES: usize = 64;
/// The files under a path that a held change may take the place of.
pub(crate) const HOLDERS: u32 = 10_000;

/// One conflict, at one cut.
pub(crate) struct Reading {
    pub id: ConflictId,
    /// Its file, or the first contested one of a held change.
    pub view: FileView,
    /// The change's other files, and then those that have the paths in question.
    pub others: Vec<FileView>,
    /// All those of a held change, and if it is an undo, its list of targets. For any other conflict, none.
    pub operations: BTreeMap<OpId, Signed>,
    /// The contender's operation that turned a file into a link or out of one, and its mode before.
    pub retyped: BTreeMap<FileId, (OpId, Mode)>,
    pub heirs: BTreeMap<FileId, FileId>,
    /// A path that a held change wants, and under which there are more than [`HOLDERS`] files.
    pub crowded: Option<RepoPath>,
    /// The notes that a held change would delete or bring back.
    pub notes: Vec<FileView>,
    pub cut: Token,
    /// If it was read at the present: when that answer came.
    pub current: Option<Instant>,
    /// What the node sent along, and is not among the above.
    pub enclosed: Enclosures,
}

pub(crate) fn deciding(id: ConflictId) -> WantedConflicts {
    WantedConflicts::Deciding { id, first: Vec::new() }
}

impl Reading {
    pub fn case(&self) -> Case<'_> {
        Case {
            id: self.id,
            view: &self.view,
            others: &self.others,
            operations: &self.operations,
            heirs: &self.heirs,
            covered: None,
        }
    }

    /// The file that a merge starts from: where two claim a path, the one that has it.
    pub fn tree(&self) -> &FileView {
        let holder = self.case().implied(&self.view).into_iter().find_map(|it| match it {
            ogv_edit::Implied::Holder(holder) => Some(holder),
            _ => None,
        });
        let is_path = self.view.conflict(self.id).is_some_and(|it| it.kind == ConflictKind::PathTaken);
        holder.or(self.others.last().filter(|it| is_path && !it.last_entry.is_note())).unwrap_or(&self.view)
    }
}

pub(crate) fn open(view: &FileView, id: ConflictId) -> Result<&ogv_core::Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} is not open", id.short(); "it may be decided already"),
    }
}

/// Has the held names of some files propose other paths: for each file, in place of the first, the second.
pub(crate) fn offer(views: &mut [FileView], paths: &BTreeMap<FileId, [RepoPath; 2]>) {
    for view in views {
        let Some([from, to]) = paths.get(&view.file) else { continue };
        for held in view.conflicts.iter_mut().flat_map(|it| &mut it.contenders).filter(|each| !each.in_tree) {
            if let Proposal::Name(Some(entry)) = &mut held.proposal
                && entry.path == *from
            {
                entry.path.clone_from(to);
            }
        }
    }
}
