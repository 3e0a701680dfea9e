//! A claim that says held edits again. Either it or a decision may put their lines in the tree, and never both.
//!
//! So it withdraws them once it is saved, when a conflict has its own edits, and before it is published. That
//! withdrawal contends with any decision.

use std::collections::BTreeSet;

use ogv_core::api::{Driving, Saving, Target};
use ogv_core::{Edit, Fate, FileId, FileView, OpId, Result, Wanted};

use super::unconfirmed;
use crate::copies::recall::WITHDRAWAL;
use crate::copies::unsynced::is_kept_out;
use crate::{Client, HeldEdits, Parcel, Withdrawal};

impl Parcel {
    /// If it is a claim, it is not published once somebody has kept some of `held`.
    pub fn say_again(&mut self, held: HeldEdits) {
        self.notes.says_again = held;
    }
}

impl Client {
    /// Whether some of these edits, which were held, have been decided otherwise than by a mere drop.
    pub(crate) async fn was_kept(&self, held: &HeldEdits) -> Result<bool> {
        let reads = held.iter().map(|(file, edits)| {
            let fates = Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|edit| edit.op)));
            (Target::File(*file), Wanted { lines: Some(0..0), fates, ..Wanted::default() })
        });
        let mut settlers = BTreeSet::new();
        for view in self.read_all(reads.collect()).await? {
            for (edit, fate) in view.fates.iter().filter(|(edit, _)| held[&view.file].contains(edit)) {
                match fate {
                    Fate::Applied if *edit == view.file.0 && !self.was_placed(&view).await? => {}
                    Fate::Applied => return Ok(true),
                    Fate::Settled(by) => drop(settlers.insert(by.op)),
                    _ => {}
                }
            }
        }
        let is_drop = |edit: &Edit| match edit {
            Edit::Create { .. } => false,
            Edit::Content { hunks, .. } => hunks.is_empty(),
            Edit::Name { change, .. } => change.is_none(),
        };
        for settler in self.by_id(settlers).await?.into_values() {
            let only_drops = settler.op.edits().iter().all(is_drop);
            // A withdrawal also deletes each new file that waited for its path.
            if !only_drops && self.head_with(settler).await?.op.message != WITHDRAWAL {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a new file that waited for its path has got one, or has been deleted by a decision. That may have put
    /// its lines in the file which has the path.
    async fn was_placed(&self, view: &FileView) -> Result<bool> {
        if view.entry.is_some() {
            return Ok(!is_kept_out(view));
        }
        let delete = self.operation(view.source(view.named_by).edit.op).await?;
        Ok(self.head_with(delete).await?.op.message != WITHDRAWAL)
    }

    /// Saves the change in `saving` without landing it, and withdraws `held`. If that has been kept, it withdraws the change.
    /// Or else it names the files for which the change is not saved.
    pub(super) async fn withdraw_earlier(
        &self,
        change: OpId,
        saving: &Saving,
        is_new: bool,
        held: &HeldEdits,
    ) -> Result<Option<Vec<FileId>>> {
        let driving = Driving { is_new, pauses: true, publishes: true, ..Driving::default() };
        match self.send_claim(saving, driving, None).await? {
            Ok(saved) if saved.ending.step.is_none() => {}
            ended => return Ok(ended.err()),
        }
        match self.withdraw(held, held, None).await {
            Ok(Withdrawal::Kept) => self.withdraw_claim(change).await.map(|()| None),
            Err(error) if error.retryable() => Err(unconfirmed(error)),
            // A withdrawal that is refused does not stop the change. Its sender tries that again, and reports it.
            _ => Ok(None),
        }
    }
}
