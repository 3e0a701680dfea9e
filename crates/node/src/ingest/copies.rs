//! A few bytes can copy a million lines, and a replay spells each copy out. So a new operation may not multiply lines.

use ogv_core::{Edit, Operation, Piece, Result, fail, limits};

pub fn check_copies(op: &Operation) -> Result<()> {
    let pieces = op.edits().iter().flat_map(Edit::pieces);
    let mut copies =
        Vec::from_iter(pieces.filter_map(|it| if let Piece::Copy(span) = it { Some(span) } else { None }));
    copies.sort_unstable();
    let mut repeats = 0;
    for of_one_edit in copies.chunk_by(|a, b| a.edit == b.edit) {
        let mut reached = 0;
        for span in of_one_edit {
            let end = span.start + span.count;
            repeats += u64::from(end.min(reached).saturating_sub(span.start));
            reached = reached.max(end);
        }
    }
    if repeats > limits::REPEATED_COPIES {
        fail!(TooLarge, "the operation copies {repeats} lines again, and the limit is {}", limits::REPEATED_COPIES; "write them as text");
    }
    Ok(())
}
