//! Decisions that would leave a change to several files half in the tree.
//!
//! With `regional` placement, a published change can lose a file to a rival from the other side of a cut. A node then
//! voids it, so that it is held whole. A decision on that one file would leave it split.

use std::collections::BTreeSet;
use std::time::Duration;

use ogv_core::api::Target;
use ogv_core::{Conflict, Contender, FileId, Placement, Result, Wanted, fail};
use ogv_edit::Sealed;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::plan::Notes;
use crate::reading::{Reading, open};

/// If no node has voided it by then, none has noticed, and the conflict must not stay open for good.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

/// The claimed edits that wait in a conflict of one file, and not with the rest of their change.
pub fn splitting(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    let contenders = conflict.contenders.iter().filter(|_| conflict.kind.track().is_some());
    contenders.filter(|each| each.claimed && !each.in_tree)
}

impl Client {
    pub(crate) fn is_about_to_be_voided(&self, conflict: &Conflict) -> bool {
        splitting(conflict).next().is_some()
            && self.cluster().layout().layout.placement == Placement::Regional
    }

    /// The deleted files that a decision brings back with the rest of a change. None of them may wait for its path.
    pub(crate) async fn restored_with_others(
        &self,
        sealed: &Sealed,
        notes: &Notes,
    ) -> Result<BTreeSet<FileId>> {
        let settling = sealed.edits().filter(|(_, edit)| notes.is_decision && !edit.settles().is_empty());
        if notes.tolerant.is_empty()
            || BTreeSet::from_iter(settling.map(|(id, edit)| edit.file(id))).len() < 2
        {
            return Ok(BTreeSet::new());
        }
        let outline = |&file| (Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() });
        let views = self.read_all(notes.tolerant.iter().map(outline).collect()).await?;
        Ok(views.iter().filter(|view| view.entry.is_none()).map(|view| view.file).collect())
    }

    pub(crate) async fn refuse_half_a_change(&self, reading: &Reading) -> Result<()> {
        let (id, deadline) = (reading.id, Instant::now() + PATIENCE);
        if !self.is_about_to_be_voided(open(&reading.view, id)?) {
            return Ok(());
        }
        while Instant::now() < deadline {
            let now = self.live().read_conflict(reading.view.file, id, Vec::new()).await?.0;
            if !self.is_about_to_be_voided(open(&now.view, id)?) {
                fail!(NotFound, "a contender in conflict {} is now held with its whole change", id.short(); "list the conflicts again");
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }
}
