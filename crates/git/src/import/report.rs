//! What an import tells its caller.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Error, RepoPath, Token};

use crate::source::Changes;

/// What one import did.
#[derive(Debug, Default)]
pub struct Imported {
    /// Without the exports, whose changes were here already.
    pub commits: u64,
    /// Those of `commits` that have a token of their own.
    pub exact: u64,
    pub authors: BTreeSet<String>,
    pub token: Token,
    /// Files that were changed both in Git and in ogv, in ways that clash.
    pub clashes: BTreeSet<RepoPath>,
    /// Files that Git deleted, and that were kept because people have other content there.
    pub not_deleted: BTreeSet<RepoPath>,
    /// The new paths of files that one side had added to a directory which the other has moved.
    pub followed: BTreeSet<RepoPath>,
    /// Such files that are still in the old directory, as when the new path is taken.
    pub not_followed: BTreeSet<RepoPath>,
    /// Files in which a commit had an export's change, as after a squash. Only the rest came in.
    pub squashed: BTreeSet<RepoPath>,
    pub submodules: BTreeSet<RepoPath>,
    /// Paths that no ogv tree may hold.
    pub refused: BTreeMap<RepoPath, Error>,
    /// The Git repository lacks the start of its history.
    pub shallow: bool,
    /// Some files are in Git LFS, and only their pointers came in.
    pub lfs: bool,
    pub tags: Vec<String>,
    /// Tags that could not be made, and why.
    pub not_tagged: BTreeMap<String, String>,
}

impl Imported {
    pub(super) fn note(&mut self, changes: &Changes) {
        self.submodules.extend(changes.submodules.iter().map(|(path, _)| path.clone()));
        self.refused.extend(changes.refused.iter().map(|it| (it.path.clone(), it.cause.clone())));
    }

    pub(super) fn note_content(&mut self, bytes: &[u8]) {
        self.lfs |= crate::lfs::is_pointer(bytes);
    }
}
