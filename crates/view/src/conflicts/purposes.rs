//! What some operations are for, which their edits do not show, and which decides who hears of them.

use ogv_core::branch::Merging;
use ogv_core::{EditId, OpId, Result, TrackKind};

use crate::content::Seen;
use crate::storage::{FileIx, Key, Rows};

pub struct Purposes(pub Rows);

impl Purposes {
    pub fn add_ousting(&self, ix: FileIx, op: OpId) {
        self.0.put(Key::Ousted(ix, op), &true);
    }

    /// Whether `op` is a decision that deletes the file and settles nothing there.
    pub fn ousts(&self, ix: FileIx, op: OpId) -> Result<bool> {
        self.0.has(&Key::Ousted(ix, op).bytes())
    }

    pub fn add_merge(&self, merging: &Merging) {
        for &part in merging.merges.iter().flat_map(|it| &it.parts) {
            self.0.put(Key::MergedPart(part), &true);
        }
    }

    /// Whether the edits of `op` are the work of those whom they credit. An undo or a move only carries others' lines.
    pub fn merges(&self, op: OpId) -> Result<bool> {
        self.0.has(&Key::MergedPart(op).bytes())
    }

    /// The grants whose lines an edit has merged, with repeats.
    pub fn merged_authors(&self, seen: &Seen, edit: EditId) -> Result<Vec<OpId>> {
        let (track, archive) = seen.track(TrackKind::Content);
        let credited = track.credited_by(edit, archive)?;
        Ok(if credited.is_empty() || self.merges(edit.op)? { credited } else { Vec::new() })
    }
}
