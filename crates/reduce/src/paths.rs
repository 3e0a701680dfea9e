//! Which file gets a path that several claim.

use ogv_core::{Entry, FileId, RepoPath, Result, Source};
use serde::{Deserialize, Serialize};

/// What a file's name track came to, unless the file is deleted or its `Create` is not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathClaim {
    pub file: FileId,
    pub entry: Entry,
    /// The maker of the live name slot.
    pub source: Source,
    /// That edit is firm, or an applied firm edit keeps it.
    pub firm: bool,
}

/// The best of the claims on one path. It is firm if any of them is.
pub fn best(same_path: &[PathClaim]) -> Option<&PathClaim> {
    same_path.iter().min_by_key(|claim| (!claim.firm, claim.source.stamp, claim.source.edit))
}

/// Every file's claim, by path.
pub trait Paths {
    /// The [`best`] claim on this path.
    fn best_on(&self, path: &RepoPath) -> Result<Option<PathClaim>>;

    /// The best claim on the first path under `directory/`, in byte order, that has a claim, or a firm one.
    fn first_beneath(&self, directory: &RepoPath, must_be_firm: bool) -> Result<Option<PathClaim>>;

    /// The better claim that keeps `own` out of the tree. `own` must be among the claims.
    fn rival(&self, own: &PathClaim) -> Result<Option<PathClaim>> {
        let path = &own.entry.path;
        for above in path.directories().filter(|_| !own.firm) {
            if let Some(winner) = self.best_on(&above)?.filter(|claim| claim.firm) {
                return Ok(Some(winner));
            }
        }
        let same_path = self.best_on(path)?;
        let winner = match self.first_beneath(path, false)? {
            None => same_path,
            Some(beneath) if beneath.firm => Some(beneath),
            beneath => self.first_beneath(path, true)?.or(same_path.filter(|claim| claim.firm)).or(beneath),
        };
        Ok(winner.filter(|winner| winner.file != own.file))
    }
}
