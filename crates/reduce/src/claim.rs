//! Which file gets a path that several claim.

use ogv_core::{EditId, Entry, FileId, Patch, Receipt, Source};
use serde::{Deserialize, Serialize};

/// What a file's name track came to, unless the file is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub file: FileId,
    pub entry: Entry,
    /// The maker of the live name slot.
    pub source: Source,
}

pub(crate) fn source_of(patch: &Patch, index: u32, receipt: Receipt) -> Source {
    let (edit, vouched) = (EditId { op: patch.op, index }, patch.vouched.clone());
    Source { edit, author: patch.author, vouched, stamp: patch.stamp, receipt }
}

/// The best of the claims on one path.
pub fn best(same_path: &[Claim]) -> Option<&Claim> {
    same_path.iter().min_by_key(|claim| (claim.source.stamp, claim.source.edit))
}

/// The better claim that keeps `own` out of the tree. `same_path` is every claim on its path, `own` included,
/// and `first_beneath` is the best claim on the first claimed path, in byte order, under `path/`.
pub fn rival(own: &Claim, same_path: &[Claim], first_beneath: Option<&Claim>) -> Option<Claim> {
    first_beneath.or(best(same_path)).filter(|winner| winner.file != own.file).cloned()
}
