//! Gives a held edit a base that no view of its file need ever have had, as for a change that was made in Git.
//!
//! A *scaffold* is an edit that puts that base in place of the tree's lines, and the held edit is built on it. It is in
//! a part that no claim lists, so it is in no tree and in no conflict, and no undo can bring it back. It also settles an
//! applied edit, and so is a decision that needs no other. Reduction puts the hunks of such an edit in a side's base,
//! and sets whatever is built on it against the edit that it settles.

use ogv_core::{Contender, Edit, EditId, FileView, Result, split_lines};

use crate::text::line::{Line, join};
use crate::text::merge::overlay;
use crate::{About, Draft, Sealed, Signer};

/// Marks a scaffold, so that a log can leave it out.
pub const SCAFFOLD_LABEL: &str = "ogv.scaffold";

/// An import builds on no other edit that is out of the tree.
pub(crate) fn is_on_scaffold(view: &FileView, held: &Contender) -> bool {
    view.source(held.source).vouched.is_some() && !held.builds_on.is_empty()
}

impl Draft {
    /// Signs its change to one file's lines as a scaffold, whose conflict will have `rival` in the tree. `None` if the
    /// change is too large for one edit.
    pub fn seal_scaffold(mut self, rival: EditId, signer: &Signer, about: &About) -> Result<Option<Sealed>> {
        for file in self.changed.values_mut() {
            file.keeps_name = None;
            file.edits.retain(|edit| !edit.hunks().is_empty());
            if let [Edit::Content { settles, .. }] = &mut file.edits[..] {
                *settles = vec![rival];
            }
        }
        let mut about = about.clone();
        about.labels.insert(SCAFFOLD_LABEL.into(), "true".into());
        Ok(Some(self.seal_parts(signer, &about)?).filter(|sealed| sealed.edits().count() == 1))
    }
}

/// `text` without the change from `base` to `changed`. Where it has changed those lines further, it gets the base's.
pub fn without_change(text: &[u8], base: &[u8], changed: &[u8]) -> Vec<u8> {
    let [changed, text, base] =
        [changed, text, base].map(|it| Vec::from_iter(split_lines(it).map(Line::new)));
    join(&overlay(&changed, &text, &base))
}
