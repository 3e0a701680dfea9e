//! What an operation says of its change, and of its files.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Body, Edit, EditId, FileId, FileView, OpId, Signed};

/// Some edits that may have the two ends of a move.
pub type Work<'a> = BTreeMap<EditId, &'a Edit>;

/// The operations whose edits this one lists or publishes. A decision lists the new files that it adopts, too.
pub fn parts_of(signed: &Signed) -> Vec<OpId> {
    match &signed.op.body {
        Body::Publish(parts) => parts.clone(),
        Body::Claim(claim) => {
            claim.lists.iter().map(|it| it.op).chain(claim.first.map(|age| age.first)).collect()
        }
        _ => Vec::new(),
    }
}

pub fn id_of(signed: &Signed) -> OpId {
    signed.op.claim().and_then(|claim| claim.first).map_or(signed.id, |age| age.first)
}

/// The file of each of an operation's edits.
pub fn files_of(signed: &Signed) -> impl Iterator<Item = FileId> {
    (0..).zip(signed.op.edits()).map(|(index, edit)| edit.file(EditId { op: signed.id, index }))
}

pub fn deletes(edit: &Edit) -> bool {
    matches!(edit, Edit::Name { change: Some(_), .. }) && edit.entry().is_none()
}

/// The edit that one of a change held again stands for. It is named last, after any deepest edit of the file.
pub(crate) fn copied_by(copy: &Edit) -> Option<EditId> {
    let after = &copy.terms().after;
    after.last().copied().filter(|_| after.len() > 1 || matches!(copy, Edit::Create { .. }))
}

fn numbered(signed: &Signed) -> impl Iterator<Item = (EditId, &Edit)> {
    (0..).zip(signed.op.edits()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
}

/// The edits by which lines may have left or come.
pub fn work_of<'a>(operations: impl IntoIterator<Item = &'a Signed>) -> Work<'a> {
    let has_lines = |edit: &Edit| {
        !edit.hunks().is_empty() || deletes(edit) || matches!(edit, Edit::Create { content: Some(_), .. })
    };
    operations.into_iter().flat_map(numbered).filter(|(_, edit)| has_lines(edit)).collect()
}

/// The change that has deleted a file, if one has.
pub fn deleter(view: &FileView) -> Option<OpId> {
    (view.entry.is_none() && !view.gaps.is_empty()).then(|| view.source(view.named_by).edit.op)
}

/// The other files into which that change has carried lines.
pub fn carriers<'a>(view: &FileView, deleting: impl IntoIterator<Item = &'a Signed>) -> BTreeSet<FileId> {
    let edits = deleting.into_iter().flat_map(|signed| files_of(signed).zip(signed.op.edits()));
    let carrying = edits.filter(|(file, edit)| *file != view.file && !edit.terms().credits.is_empty());
    carrying.map(|(file, _)| file).collect()
}
