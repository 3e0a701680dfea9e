//! Gives a file its authors back if a land took it for deleted, and it is at its path again.
//!
//! A tool that removes a file and writes it much later makes the very calls of `rm`, so no land in between can spare it.
//! The next land restores that file, and makes no new one, if the two are as alike as those of a move.

use ogv_core::api::Content;
use ogv_core::{Entry, Result};
use ogv_edit::{Sketch, pair_moves};

use crate::WorkingCopy;
use crate::changes::{Change, Was};

impl WorkingCopy {
    /// Makes each such new file a change of the deleted one.
    pub(crate) fn restore_returned(&self, changes: &mut [Change]) -> Result<()> {
        let deleted =
            |change: &Change| self.state.deleted.get(change.path()).filter(|_| change.was.is_none()).copied();
        let kept = self.bases.find(changes.iter().filter_map(deleted).map(|it| it.hash));
        for change in changes {
            if let Some(tracked) = deleted(change)
                && let Some(now) = change.now.as_mut().filter(|now| now.entry.mode == tracked.mode)
                && let Some(Content::Text(old)) = kept.get(&tracked.hash)
                && let Some(text) = self.text(now)?
            {
                let path = now.entry.path.clone();
                if !pair_moves(&[Sketch::new(&path, old)], &[Sketch::new(&path, &text)], &[]).is_empty() {
                    change.was = Some(Was {
                        entry: Entry { path: path.clone(), mode: tracked.mode },
                        place: path,
                        tracked,
                    });
                }
            }
        }
        Ok(())
    }

    /// The change as `status` has it, where such a file is new.
    pub(crate) fn as_listed(&self, change: &Change) -> Change {
        let is_tracked = |was: &Was| self.state.deleted.get(&was.place) != Some(&was.tracked);
        Change { was: change.was.clone().filter(is_tracked), now: change.now.clone() }
    }
}
