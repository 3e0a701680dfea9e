//! What the driver of a claim must know.

use serde::{Deserialize, Serialize};

use crate::{Age, Claimant, FileId, OpId, RepoPath, Step};

/// A staged part, a part or a claim, at one cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetFacts {
    pub claimant: Claimant,
    /// Of a claim, its change's age.
    pub age: Option<Age>,
    /// The steps that end a claim, or what publishes a staged part. Ascending. A client is given those of a change's
    /// attempts, as far as they say how it stands.
    pub steps: Vec<(Step, OpId)>,
    /// The claims that list its edits, or whose change's first attempt it is. Ascending.
    pub claims: Vec<OpId>,
    /// Those of them that are nodes' attempts at this very claim.
    pub attempts: Vec<OpId>,
}

/// A claim at one cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The operations that end it, ascending. While there is none it is pending, and only then is the rest filled in.
    pub steps: Vec<(Step, OpId)>,
    /// The pending claims that are its rivals, oldest first.
    pub rivals: Vec<(Age, OpId)>,
    /// It has so many older ones that the rest were not sought. The oldest are there.
    pub may_have_more: bool,
    /// What would go wrong if it were published, ascending. A file may have several, since a driver puts up with
    /// some that are graver than others.
    pub obstacles: Vec<(FileId, Hindrance)>,
}

/// Why a claim cannot be published as it is. The greater is the graver.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hindrance {
    /// It would push an ordinary edit out of the tree, which only a claim with a fresh check may do.
    Displaces,
    /// The claim moves the directory that the file is in, and leaves it there. It belongs at this path.
    LeftBehind(RepoPath),
    /// It puts the file beneath a note that it does not pass, which leads to this path.
    Moved(RepoPath),
    /// The file is among those that the claim has read, and has changed since.
    Changed,
    /// The file would lose its path, or another file would lose its own.
    PathTaken,
    /// It deletes lines that its author has not seen.
    Unseen,
    /// It changes a file that is deleted.
    Deleted,
    /// One of its edits would not apply, or would push out a firm edit.
    Stale,
}

impl Hindrance {
    /// Whether the file has changed under the claim, so that it can land with new edits there, and only so.
    pub fn needs_new_edits(&self) -> bool {
        matches!(self, Self::Stale | Self::Displaces | Self::Unseen | Self::LeftBehind(_))
    }
}
