//! Which file gets a path that several claim.

use alloc::vec::Vec;
use core::cmp::Reverse;

use ogv_core::{Entry, FileId, Format, Note, RepoPath, Result, ShortId, Source};
use serde::{Deserialize, Serialize};

/// What a file's name track came to, unless the file is deleted or its `Create` is not applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathClaim {
    pub file: FileId,
    pub entry: Entry,
    /// The maker of the live name slot.
    pub source: Source,
    pub format: Format,
    /// That edit is firm, or an applied firm edit keeps it.
    pub firm: bool,
    /// That edit defers or is a `Create` on hold, and no applied edit keeps it. Such a claim is not firm, and wins no path.
    pub waits: bool,
    /// The grant that signed that edit. An undo's copy has another author in `source`.
    pub signer: ogv_core::OpId,
    /// The notes that the edit passes. Ascending.
    pub passes: Vec<ShortId>,
    /// Of a note, where its directory has moved to.
    pub leads_to: Option<RepoPath>,
}

impl PathClaim {
    /// Whether its author knew of a note. The operations of one change share their author and stamp.
    pub fn passes(&self, note: &PathClaim) -> bool {
        self.passes.binary_search(&note.file.0.short_id()).is_ok()
            || (self.signer, self.source.stamp) == (note.signer, note.source.stamp)
    }

    pub fn as_note(&self) -> Option<Note> {
        let (from, to) = (self.entry.path.clone(), self.leads_to.clone()?);
        Some(Note { stamp: self.source.stamp, file: self.file, from, to })
    }
}

/// The best of the claims on one path. It is firm if any of them is, and never waits.
pub fn best(same_path: &[PathClaim]) -> Option<&PathClaim> {
    same_path.iter().filter(|claim| !claim.waits).min_by_key(|PathClaim { source, format, firm, .. }| {
        let second = (!firm && *format >= Format::Three).then_some(Reverse(source.stamp / 1000));
        (!firm, second, source.stamp, source.edit)
    })
}

/// Every file's claim, by path. Notes, and the files that wait behind them, contend for no path.
pub trait Paths {
    /// The notes on the directories above this path, in any order.
    fn notes_above(&self, path: &RepoPath) -> Result<Vec<PathClaim>>;

    /// The note that a file waits behind: the oldest above it that it does not pass.
    fn note_before(&self, own: &PathClaim) -> Result<Option<PathClaim>> {
        let notes = if own.entry.is_note() { Vec::new() } else { self.notes_above(&own.entry.path)? };
        Ok(notes
            .into_iter()
            .filter(|note| !own.passes(note))
            .min_by_key(|note| (note.source.stamp, note.file)))
    }

    /// The [`best`] claim on this path.
    fn best_on(&self, path: &RepoPath) -> Result<Option<PathClaim>>;

    /// The best claim on the first path under `directory/`, in byte order, that has a claim, or a firm one.
    fn first_beneath(&self, directory: &RepoPath, must_be_firm: bool) -> Result<Option<PathClaim>>;

    /// The better claim that keeps `own` out of the tree. `own` must be among the claims.
    /// One that waits for a path which is free is its own rival.
    fn rival(&self, own: &PathClaim) -> Result<Option<PathClaim>> {
        let (path, note) = (&own.entry.path, self.note_before(own)?);
        if note.is_some() || own.entry.is_note() {
            return Ok(note);
        }
        for above in path.directories().filter(|_| !own.firm) {
            if let Some(winner) = self.best_on(&above)?.filter(|claim| claim.firm) {
                return Ok(Some(winner));
            }
        }
        for above in path.directories().filter(|_| own.waits) {
            if let Some(winner) = self.best_on(&above)? {
                return Ok(Some(winner));
            }
        }
        let same_path = self.best_on(path)?;
        let winner = match self.first_beneath(path, false)? {
            None => same_path,
            Some(beneath) if beneath.firm => Some(beneath),
            beneath => self.first_beneath(path, true)?.or(same_path.filter(|claim| claim.firm)).or(beneath),
        };
        Ok(winner.filter(|winner| winner.file != own.file).or_else(|| own.waits.then(|| own.clone())))
    }
}
