//! When each file last had an undo, for [`Query::LastUndo`](ogv_core::api::Query::LastUndo). Most files never have one.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use ogv_core::{Body, Edit, EditId, FileId, Manner, Result, Signed, UNDO_KIND};

use super::{History, Term, hashed, put_descending, take_descending};

/// The files in which an operation may be an undo's. One with no room for the label shows that only by its edits, and a part
/// has no labels.
pub(crate) fn undone_in(Signed { id, op, .. }: &Signed) -> BTreeSet<FileId> {
    let is_undo = op.labels.get(UNDO_KIND.0).is_some_and(|it| it == UNDO_KIND.1);
    let is_part = matches!(op.body, Body::Part(_) | Body::Staged(_));
    let holds_again = |edit: &Edit| {
        let terms = edit.terms();
        let is_plain = terms.after.len() < 2 && edit.held_again().is_none();
        terms.manner == Manner::Waits
            || !is_plain
            || !edit.keeps().is_empty() && edit.settles().is_empty()
            || is_part && edit.pieces().all(|it| matches!(it, ogv_core::Piece::Copy(_)))
    };
    let edits = (0..).zip(op.edits()).filter(|(_, edit)| is_undo || holds_again(edit));
    edits.map(|(index, edit)| edit.file(EditId { op: *id, index })).collect()
}

fn undos_in(file: FileId) -> Term {
    hashed(b'u', &file)
}

impl History {
    pub(crate) fn add_undo(&self, file: FileId, stamp: u64) {
        let mut key = undos_in(file);
        put_descending(&mut key, stamp);
        self.storage.rows.put_raw(key, &());
    }

    pub fn last_undo(&self, file: FileId) -> Result<Option<u64>> {
        let term = undos_in(file);
        let stamp = |key: &[u8], ()| Ok(ControlFlow::Break(take_descending(&mut &key[term.len()..])));
        Ok(self.storage.rows.scan(&term, &term, stamp)?.flatten())
    }
}
