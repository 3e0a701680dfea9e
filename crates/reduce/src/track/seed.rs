//! What a track that [started from an image](crate::Image::track) cannot know.

use ogv_core::{Code, EditId, Error, OpId, Patch, Result};
use serde::{Deserialize, Serialize};

use super::Track;
use super::record::Ref;
use crate::Archive;

/// What is known of the edits before the image.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seed {
    /// How many of the track's first records are stubs.
    pub stubs: Ref,
    /// The greatest depth, and the greatest stamp.
    pub depth: u32,
    pub latest: u64,
    /// The same of those that had been outside the tree.
    pub held: Option<(u32, u64)>,
}

/// Whether a track failed only because it started from an image, and one that starts earlier would not.
pub fn needs_history(error: &Error) -> bool {
    error.code == Code::MissingParents
}

pub fn require_known(is_known: bool) -> Result<()> {
    let error =
        || Error::new(Code::MissingParents, "this takes more of the file's history than is in memory");
    is_known.then_some(()).ok_or_else(error)
}

impl Track {
    /// `None` if the edit is not on this track.
    pub(crate) fn find(&self, edit: EditId, archive: &dyn Archive) -> Result<Option<Ref>> {
        let found = self.records.find(edit, archive)?;
        require_known(found.is_some() || self.is_after_seed(edit.op, archive)?).map(|()| found)
    }

    /// Whether all that this operation has on the track is known in full.
    pub(crate) fn is_after_seed(&self, op: OpId, archive: &dyn Archive) -> Result<bool> {
        let Some(seed) = self.seed else { return Ok(true) };
        Ok(self.records.group(op, archive)?.is_some_and(|group| group.edits.start >= seed.stubs))
    }

    /// Whether a patch has or marks an edit of this track that is not known to be from after the image.
    pub(crate) fn may_be_before_seed(&self, patch: &Patch, archive: &dyn Archive) -> Result<bool> {
        let own = patch.edits_on_tracks().filter(|(on, _)| *on == self.records.kind).map(|(_, edit)| edit);
        for edit in own.chain(patch.marked(self.records.kind)) {
            if !self.is_after_seed(edit.op, archive)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails unless a patch that the track has no record of is sure to have this depth, and not to be one from before
    /// the image that has come again. An applied one gives itself away by the slots that it spends, if it spends any.
    pub(crate) fn require_new(&self, patch: &Patch, depth: u32, archive: &dyn Archive) -> Result<()> {
        let Some(seed) = self.seed else { return Ok(()) };
        for &parent in patch.parents.iter().filter(|_| depth <= seed.depth) {
            require_known(self.records.group(parent, archive)?.is_some())?;
        }
        let mut edits = patch.edits.iter().map(|(_, edit)| edit).filter(|edit| edit.is_on(self.records.kind));
        let spends = edits.any(|edit| !edit.hunks().is_empty() || !edit.settles().is_empty());
        let earlier = if spends { seed.held } else { Some((seed.depth, seed.latest)) };
        require_known(earlier.is_none_or(|earlier| depth > earlier.0 || patch.stamp > earlier.1))
    }
}
