//! All that bears on one conflict, and what stands at some paths.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::FileAnswer;
use crate::{FileId, ImageVersion, NoteSet, RepoPath, Result, WantedConflicts, codec};

/// The most files of a change, and the most operations, that a [`Dossier`] has.
pub const DOSSIER_ITEMS: usize = 64;

/// Asks for a conflict at one of its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub file: FileId,
    /// Names the one conflict.
    pub conflict: WantedConflicts,
    /// Also the operation of each contender, for its message and labels.
    pub with_messages: bool,
    /// The images that the caller has, of whatever files.
    #[serde(deserialize_with = "codec::cut_short::<{ DOSSIER_ITEMS }, _, _, _>")]
    pub known: Vec<(FileId, ImageVersion)>,
    /// The operations that it has, which are left out.
    #[serde(deserialize_with = "codec::cut_short::<{ DOSSIER_ITEMS }, _, _, _>")]
    pub has: Vec<crate::OpId>,
}

/// A whole file with one conflict, and what its reader would ask for next, all at one cut. Of that, whatever is too
/// large or out of reach is left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dossier {
    /// It has no lines if the conflict is not open.
    pub file: Result<FileAnswer>,
    /// The other files of a held change, each whole and with the conflict.
    pub others: Vec<FileAnswer>,
    /// A held change's attempts and parts, and the contenders if they are wanted. Each is an id with its
    /// [`Signed::bytes`](crate::Signed::bytes).
    pub operations: Vec<(crate::OpId, Bytes)>,
    /// Of the paths that a held change gives. None of them has files beneath it.
    pub sites: Sites,
}

/// What a file would meet at each of some paths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sites {
    /// Ascending.
    pub paths: Vec<RepoPath>,
    /// As [`Query::Notes`](crate::api::Query::Notes) gives them for the paths' directories.
    pub notes: NoteSet,
    /// The files that stand where a path needs a directory, and then the first files at or beneath each path.
    pub occupants: Vec<(FileId, RepoPath)>,
}

impl Sites {
    pub fn covers<'a>(&self, paths: impl IntoIterator<Item = &'a RepoPath>) -> bool {
        paths.into_iter().all(|path| self.paths.binary_search(path).is_ok())
    }
}
