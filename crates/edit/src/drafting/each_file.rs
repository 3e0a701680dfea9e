//! A change whose files each land alone, but for its moves and deletes. Those could split another change, and so go together
//! as one claim.

use std::collections::BTreeSet;

use ogv_core::{Edit, Level, Mode, Result};

use crate::drafting::hunks::FileDraft;
use crate::{About, Draft, Sealed, Signer};

impl FileDraft {
    /// Whether it moves or deletes the file, or sets its mode, and does not wait.
    pub(crate) fn renames(&self) -> bool {
        let renames = |edit: &Edit| matches!(edit, Edit::Name { change: Some(_), .. });
        self.edits.iter().any(|edit| renames(edit) && edit.terms().manner != ogv_core::Manner::Waits)
    }
}

/// A note lands with the move that leaves it.
fn is_note(create: &Edit) -> bool {
    create.entry().is_some_and(|entry| entry.mode == Mode::Note)
}

impl Draft {
    pub(crate) fn claims_renames(&self, level: Level) -> bool {
        level >= Level::FORMAT_3 && !self.claiming.is_import
    }

    /// Whether it moves or deletes each of its files.
    pub(crate) fn only_renames(&self) -> bool {
        self.changed.values().any(|file| file.renames())
            && self.changed.values().all(|file| file.edits.is_empty() || file.renames())
            && self.created.iter().all(is_note)
            && self.claiming.listed.is_empty()
    }

    /// Takes out the files that it moves or deletes, with all that it does to them.
    pub fn take_renames(&mut self) -> Draft {
        let notes = self.created.extract_if(.., |create| is_note(create)).collect();
        let mut names = self.reopening(notes);
        (names.changed, self.changed) =
            std::mem::take(&mut self.changed).into_iter().partition(|(_, file)| file.renames());
        let blobs = BTreeSet::from_iter(names.edits().flat_map(Edit::blobs).map(|blob| blob.hash));
        names.unchunked = self.unchunked.clone();
        names.unchunked.retain(|hash, _| blobs.contains(hash));
        names
    }

    /// Whether [`Draft::seal`] makes a claim of only some of its files.
    pub fn is_parted(&self, level: Level) -> bool {
        self.claims_renames(level)
            && self.changed.values().any(|file| file.renames())
            && !self.is_claimed(level)
    }

    /// The rest is staged before the claim, so nothing counts until the nodes have admitted every edit. What publishes
    /// the rest names the claim too, so that it stands for both.
    pub(crate) fn seal_parted(mut self, signer: &Signer, about: &About) -> Result<Sealed> {
        let names = self.take_renames();
        let (Sealed { op: claim, stages: claiming }, mut stages) = (names.seal(signer, about)?, Vec::new());
        let mut parts = Vec::from_iter(self.claiming.listed.iter().map(|edit| edit.op).chain([claim]));
        if !self.is_empty() {
            let rest = self.seal_staged(signer, about)?;
            parts.extend(rest.edits().map(|(id, _)| id.op));
            stages.extend(rest.stages);
        }
        stages.extend(claiming);
        let publish = signer.publish(parts, about)?;
        let op = publish.signed.id;
        stages.push(vec![publish]);
        Ok(Sealed { op, stages })
    }
}
