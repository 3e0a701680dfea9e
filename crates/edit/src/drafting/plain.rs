//! The commonest draft: one edit of one file's lines. It is signed as it stands, so its author can keep it without a copy.

use ogv_core::{Body, Edit, Level, Result};

use crate::drafting::hunks::FileDraft;
use crate::{About, Draft, Sealed, Signer};

impl Draft {
    /// What [`Draft::seal`] would give, if that is one operation with one edit, which it takes as it is.
    pub fn seal_plain(&self, signer: &Signer, about: &About) -> Option<Result<Sealed>> {
        let file = self.plain_file(about.level)?;
        let signing = signer.sign_with(Body::Edits(file.edits.clone()), about, &about.after, &file.receipts);
        Some(signing.map(|only| Sealed { op: only.signed.id, stages: vec![vec![only]] }))
    }

    fn plain_file(&self, level: Level) -> Option<&FileDraft> {
        let file = self.changed.values().next().filter(|_| self.changed.len() == 1)?;
        let has_no_other_edit = self.created.is_empty()
            && self.reopened.is_empty()
            && self.unchunked.is_empty()
            && self.receipts.is_empty()
            && self.claiming.listed.is_empty()
            && file.ending.is_none();
        let has_no_label = self.undoing.is_absent() && self.deciding.is_absent();
        // From this level on, an edit that is too large for one operation is claimed.
        let is_plain = level >= Level::CLAIMS
            && matches!(file.edits[..], [Edit::Content { .. }])
            && has_no_other_edit
            && has_no_label
            && !self.is_claimed(level);
        is_plain.then_some(file)
    }
}
