//! The ids of conflicts, which follow from what their edits are filed under.

use crate::{Age, ConflictId, EditId, FileId};

/// What the id of a conflict within one file says of its kind.
#[derive(Clone, Copy)]
pub enum Tag {
    Content = 0,
    Name = 1,
    DeletedAndEdited = 2,
    PathTaken = 3,
    WaitingFile = 5,
}

/// The slot is a gap's number, or `u32::MAX` for the edit's right to apply.
pub fn conflict_id(file: FileId, tag: Tag, edit: EditId, slot: u32) -> ConflictId {
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"ogv1 id:").update(&[tag as u8]);
    for id in [file.0, edit] {
        hasher.update(&id.op.0).update(&id.index.to_le_bytes());
    }
    ConflictId(hasher.update(&slot.to_le_bytes()).finalize().into())
}

/// The id of the conflict in which a pending or held change waits, in every file that it has.
pub fn change_id(age: Age) -> ConflictId {
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"ogv1 id:").update(&[4]).update(&age.stamp.to_le_bytes()).update(&age.first.0);
    ConflictId(hasher.finalize().into())
}

/// The id by which the conflict of a new file that waits is reported. Each file of its operation waits alone, and
/// so must be decided alone. The digests know them all by [`change_id`].
pub fn waiting_file_id(age: Age, file: FileId) -> ConflictId {
    match file.0.index {
        0 => change_id(age),
        _ => conflict_id(file, Tag::WaitingFile, file.0, 0),
    }
}
