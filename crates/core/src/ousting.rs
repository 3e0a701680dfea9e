//! The label by which a decision names the files that it deletes or restores without settling an edit there, as for
//! their paths.
//!
//! Nothing else tells that from a plain delete or an undo, and those whom it overrules must hear of it.

use std::collections::BTreeSet;

use crate::{FileId, Operation, limits};

pub const OUSTS_LABEL: &str = "ogv.ousts";
/// Stands for all the files that it deletes, if they are too many to name.
const ALL: &str = "*";

fn short(FileId(edit): &FileId) -> String {
    format!("{}:{}", edit.op.short(), edit.index)
}

/// The label's value.
pub fn list_ousted(files: &BTreeSet<FileId>) -> String {
    let list = Vec::from_iter(files.iter().map(short)).join(" ");
    if list.len() <= limits::NAME_BYTES { list } else { ALL.into() }
}

impl Operation {
    /// Whether it says that its delete or restoring of this file is a decision's.
    pub fn ousts(&self, file: FileId) -> bool {
        self.labels
            .get(OUSTS_LABEL)
            .is_some_and(|list| list.split(' ').any(|it| it == ALL || it == short(&file)))
    }
}
