//! Building on a change that is signed and not yet sent.

use ogv_core::{FileView, Piece, Result, fail};
use rustc_hash::FxHashMap;

use crate::Sealed;
use crate::hunks::require_whole;
use crate::line::{join, lines_of};
use crate::predict::{apply, places};

/// The view of a whole file once the edits of `sealed`, which were drafted on it, have applied.
pub fn view_after(view: &FileView, sealed: &Sealed) -> Result<FileView> {
    require_whole(view)?;
    let mut next = FileView { conflicts: Vec::new(), fates: Vec::new(), ..view.clone() };
    for (id, edit) in sealed.edits().filter(|(id, edit)| edit.file(*id) == view.file) {
        let Some(places) = places(&next, edit.hunks()) else {
            fail!(Invalid, "the change was made against another version of {:?}", view.last_entry.path);
        };
        let (old, mut text, mut done) = (lines_of(&next, &next.lines), Vec::new(), 0);
        let copies = old.iter().filter(|_| edit.pieces().any(|it| matches!(it, Piece::Copy(_))));
        let by_origin = FxHashMap::from_iter(
            copies.filter_map(|line| Some(((next.source(line.copy?.0).edit, line.copy?.1), line))),
        );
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
        apply(&mut next, id, edit, &text.into());
    }
    Ok(next)
}
