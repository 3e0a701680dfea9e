//! One file's part in a sync, as it is recorded before the file is touched.

use ogv_core::{FileId, Hash, Mode, RepoPath};
use ogv_edit::Versions;
use serde::{Deserialize, Serialize};

use crate::tracked::Tracked;

#[derive(Clone, Serialize, Deserialize)]
pub struct Step {
    pub file: FileId,
    pub old: Option<Old>,
    /// Its bytes are staged under [`staged_name`]. They may have local edits, which the record has not.
    pub new: Option<(RepoPath, Tracked)>,
    /// The hash of those staged bytes.
    pub staged: Option<Hash>,
    /// An `ogv mv` that still stands afterwards.
    pub moved_from: Option<RepoPath>,
}

impl Step {
    pub fn paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.new.iter().map(|new| &new.0).chain(self.old.iter().map(|old| &old.path))
    }

    /// The path that it fills, unless the file is there already.
    pub fn arriving(&self) -> Option<&RepoPath> {
        self.new
            .as_ref()
            .map(|new| &new.0)
            .filter(|path| self.old.as_ref().is_none_or(|old| old.path != **path))
    }

    /// Makes it the step that puts a merge of `versions` in place. It must check for the very bytes that went into that.
    pub fn put_merge(&mut self, versions: &Versions, merged: &[u8]) {
        // A file that has no local edits may be merged from the version of a stuck edit.
        self.old.iter_mut().filter(|old| old.edited).for_each(|old| old.hash = Hash::of(&versions.ours));
        self.staged = Some(Hash::of(merged));
    }

    /// The old file, if it has to leave its path.
    pub fn leaving(&self) -> Option<&Old> {
        self.old.as_ref().filter(|old| self.new.as_ref().is_none_or(|new| new.0 != old.path))
    }
}

/// The file on the disk that a step replaces. If it is any different by then, the step is not taken.
#[derive(Clone, Serialize, Deserialize)]
pub struct Old {
    pub path: RepoPath,
    pub mode: Mode,
    pub hash: Hash,
    /// Whether it holds bytes that are nowhere else.
    pub edited: bool,
}

pub fn staged_name(file: FileId) -> Vec<u8> {
    file.to_string().into_bytes()
}
