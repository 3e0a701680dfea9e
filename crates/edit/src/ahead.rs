//! Building on a change that is signed and not yet sent.

use ogv_core::{Edit, EditId, FileView, Piece, Result, Signed, fail};
use rustc_hash::FxHashMap;

use crate::Sealed;
use crate::hunks::require_whole;
use crate::line::{join, lines_of};
use crate::predict::{apply, places};

/// The view of a whole file once the edits of `sealed`, which were drafted on it, have applied.
pub fn view_after(view: &FileView, sealed: &Sealed) -> Result<FileView> {
    require_whole(view)?;
    let mut next = FileView { conflicts: Vec::new(), fates: Vec::new(), ..view.clone() };
    for signed in sealed.operations() {
        let edits = (0..).zip(signed.op.edits());
        for (index, _) in
            edits.filter(|&(index, edit)| edit.file(EditId { op: signed.id, index }) == view.file)
        {
            apply_signed(&mut next, signed, index)?;
        }
    }
    Ok(next)
}

/// Applies one edit to the view of its whole file. If it does not fit, the view is unchanged.
pub fn apply_signed(view: &mut FileView, signed: &Signed, index: u32) -> Result<()> {
    let edit = &signed.op.edits()[index as usize];
    let is_renamed =
        matches!(edit, Edit::Name { change: Some(it), .. } if it.spends != view.source(view.named_by).edit);
    let Some(places) = places(view, edit.hunks()).filter(|_| !is_renamed) else {
        fail!(Invalid, "the change was made against another version of {:?}", view.last_entry.path);
    };
    let old = if places.is_empty() { Vec::new() } else { lines_of(view, &view.lines) };
    let copies = old.iter().filter(|_| edit.pieces().any(|it| matches!(it, Piece::Copy(_))));
    let by_origin = FxHashMap::from_iter(
        copies.filter_map(|line| Some(((view.source(line.copy?.0).edit, line.copy?.1), line))),
    );
    let (mut text, mut done) = (Vec::new(), 0);
    for (hunk, at) in edit.hunks().iter().zip(places) {
        text.extend(join(&old[done..at.start]));
        done = at.end;
        for piece in &hunk.lines {
            match piece {
                Piece::Text(new) => text.extend_from_slice(new),
                Piece::Blob(_) => {}
                Piece::Copy(span) => {
                    for number in span.start..span.start + span.count {
                        let Some(line) = by_origin.get(&(span.edit, number)) else {
                            fail!(Invalid, "the change brings back lines"; "land it, and read the file again");
                        };
                        text.extend_from_slice(&line.text);
                    }
                }
            }
        }
    }
    text.extend(join(&old[done..]));
    apply(view, signed, index, &text.into());
    Ok(())
}
