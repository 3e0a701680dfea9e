//! What a decision or an undo does to others' work, so that its result can name it.

use ogv_core::{RepoPath, Source};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Lines that leave the tree, by their writer.
    pub removed: Vec<Loss>,
    /// Held edits that are settled without all of their lines.
    pub dropped: Vec<Loss>,
    pub left: Vec<Left>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub path: RepoPath,
    pub source: Source,
    pub lines: u32,
}

/// Something that was asked for and could not be done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    pub path: RepoPath,
    /// Where in the file, counted from 0, as it was before the change.
    pub line: Option<u32>,
    pub reason: String,
}
