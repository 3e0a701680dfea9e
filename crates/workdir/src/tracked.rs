//! What the working copy knows of one file.

use ogv_core::api::Content;
use ogv_core::{FileId, Hash, Mode};
use serde::{Deserialize, Serialize};

use crate::stamp::Stamp;

/// A file as it was last seen or landed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracked {
    pub file: FileId,
    pub mode: Mode,
    pub hash: Hash,
    /// While the file on the disk has this stamp, it has that hash.
    pub stamp: Option<Stamp>,
}

pub fn hash_of(content: &Content) -> Hash {
    match content {
        Content::Text(text) => Hash::of(text),
        Content::Blob(blob) => blob.hash,
    }
}
