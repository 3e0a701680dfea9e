//! Names that nobody has contested, which need no [`Track`](crate::Track).

use ogv_core::{Edit, EditId, Entry, FileId, Patch};

/// A name track is *straight* if each of its patches is one edit that spends the slot of the one before. All are then
/// applied, and the last, its *tip*, is the deepest. If `patch` keeps it so, this gives the new tip and what that claims.
pub fn straight_on(file: FileId, tip: EditId, patch: &Patch) -> Option<(EditId, Option<&Entry>)> {
    let [(index, Edit::Name { file: named, change: Some(change), settles, keeps, terms })] = &patch.edits[..]
    else {
        return None;
    };
    let follows = *named == file.0 && change.spends == tip && patch.parents.binary_search(&tip.op).is_ok();
    (follows
        && !patch.is_claimed()
        && terms.manner == ogv_core::Manner::Plain
        && settles.is_empty()
        && keeps.is_empty())
    .then_some((EditId { op: patch.op, index: *index }, change.entry.as_ref()))
}
