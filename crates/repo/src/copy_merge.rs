//! A merge that was made in a working copy.

use ogv_core::{RepoPath, Result, fail};
use ogv_edit::changes_beside;

use crate::{Client, Seen};

impl Client {
    /// A working copy's file may be of any age. So if `path` is the conflict's, `merged` may differ from the
    /// tree only within the conflict.
    pub async fn refuse_copy_of_any_age(&self, seen: &Seen, path: &RepoPath, merged: &[u8]) -> Result<()> {
        let view = &self.as_seen(seen).await?.view;
        match changes_beside(view, seen.conflict, merged)?.first().filter(|_| view.last_entry.path == *path) {
            Some(beside) => fail!(
                Invalid,
                "the file also differs from the tree at line {}, outside the conflict, and may undo work there",
                beside.start + 1;
                "merge again from the file as it is, or give the token of the version that you started from"
            ),
            None => Ok(()),
        }
    }
}
