//! What some operations are for, which their edits do not show, and which decides who hears of them.

use std::collections::BTreeSet;

use ogv_core::branch::{Merge, Uncredited};
use ogv_core::{EditId, OpId, Result, TrackKind};

use crate::content::Seen;
use crate::storage::{FileIx, Key, Rows};

pub struct Purposes(pub Rows);

impl Purposes {
    pub fn add_ousting(&self, ix: FileIx, op: OpId) {
        self.0.put(Key::Ousted(ix, op), &true);
    }

    /// Whether `op` is a decision that deletes or restores the file and settles nothing there.
    pub fn ousts(&self, ix: FileIx, op: OpId) -> Result<bool> {
        self.0.has(&Key::Ousted(ix, op).bytes())
    }

    pub fn add_uncredited(&self, work: &Uncredited) {
        self.0.put(Key::Uncredited(work.work), work);
    }

    pub fn uncredited(&self, merge: &Merge) -> Result<Vec<Uncredited>> {
        merge.works.iter().filter_map(|&work| self.0.get(Key::Uncredited(work)).transpose()).collect()
    }

    /// Notes the grants whose uncredited work an edit has merged.
    pub fn add_authors(&self, edit: EditId, authors: &BTreeSet<OpId>) {
        self.0.put(Key::MergedFor(edit), authors);
    }

    pub fn authors(&self, edit: EditId) -> Result<BTreeSet<OpId>> {
        Ok(self.0.get(Key::MergedFor(edit))?.unwrap_or_default())
    }

    pub fn add_merge(&self, merge: &Merge) {
        for &part in &merge.parts {
            self.0.put(Key::MergedPart(part), &true);
        }
    }

    /// Whether the edits of `op` are the work of those whom they credit. An undo or a move only carries others' lines.
    pub fn merges(&self, op: OpId) -> Result<bool> {
        self.0.has(&Key::MergedPart(op).bytes())
    }

    /// The grants whose work an edit has merged, with repeats.
    pub fn merged_authors(&self, seen: &Seen, edit: EditId) -> Result<Vec<OpId>> {
        let (track, archive) = seen.track(TrackKind::Content);
        let credited = track.credited_by(edit, archive)?;
        if !credited.is_empty() && !self.merges(edit.op)? {
            return Ok(Vec::new());
        }
        Ok(credited.into_iter().chain(self.authors(edit)?).collect())
    }
}
