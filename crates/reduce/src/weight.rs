//! What an edit will take of a track's memory. Its bytes do not tell: a line may have one, and a hunk a dozen.

use ogv_core::{Edit, Patch, Piece};

/// Each with its share of the runs, and of what the records that it spends gaps of must note.
pub(crate) const HUNK_BYTES: usize = 96;
pub(crate) const SPAN_BYTES: usize = 80;
const LINE_BYTES: usize = size_of::<u32>();
/// An edit that weighs no more is light, and is counted by its bytes alone.
pub(crate) const LIGHT: usize = 64 << 10;

/// About the bytes that a track gains by `edit`, until its next checkpoint.
pub fn weight_of(edit: &Edit) -> usize {
    let pieces = edit.pieces().map(|piece| match piece {
        Piece::Text(text) => SPAN_BYTES + text.len() + LINE_BYTES * piece.line_count() as usize,
        Piece::Copy(_) => SPAN_BYTES,
        Piece::Blob(blob) => SPAN_BYTES + size_of_val(&blob.chunks[..]),
    });
    let hunks = edit.hunks().iter().map(|hunk| HUNK_BYTES + SPAN_BYTES * hunk.spends.len());
    pieces.chain(hunks).sum::<usize>() + size_of_val(&edit.terms().credits[..])
}

/// The same for all edits of `patch`, or 0 if together they are light.
pub fn bulk_of(patch: &Patch) -> usize {
    Some(patch.edits.iter().map(|(_, edit)| weight_of(edit)).sum()).filter(|&it| it > LIGHT).unwrap_or(0)
}
