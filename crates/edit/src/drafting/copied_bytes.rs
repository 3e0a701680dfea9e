//! How many bytes a draft's edits copy. A copy is a few bytes on the wire, but reduction limits what it stands for.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, EditId, Level, OpId, Piece, Signed, Span, limits, split_lines};

use crate::Draft;
use crate::drafting::split::COPY_BYTES;

/// An edit that has all of that to itself is weighed only if it copies more lines than this. Fewer would be of over
/// 16 KiB each, in a file past the limit for text.
const FEW_LINES: u32 = 4096;

fn copies(edit: &Edit) -> impl Iterator<Item = &Span> {
    edit.pieces().filter_map(|piece| if let Piece::Copy(span) = piece { Some(span) } else { None })
}

impl Draft {
    /// Its own, and those that it holds again.
    pub fn all_edits(&self) -> impl Iterator<Item = &Edit> {
        self.edits().chain(self.reopened.values().flatten())
    }

    /// An undo copies lines whose text it has not read. These are the operations that [`Draft::weigh`] needs, if the
    /// copies could be too large for one operation.
    pub fn to_weigh(&self, level: Level) -> BTreeSet<OpId> {
        let mut files = BTreeMap::<_, Vec<&Edit>>::new();
        for edit in self.all_edits().filter(|edit| !edit.hunks().is_empty()) {
            files.entry(edit.file(EditId::default())).or_default().push(edit);
        }
        let room = if level >= Level::FORMAT_2 { COPY_BYTES } else { COPY_BYTES / 8 };
        // No edit has written more than one operation holds.
        let most = |edit: &&Edit| {
            BTreeSet::from_iter(copies(edit).map(|span| span.edit)).len() * limits::OPERATION_BYTES
        };
        files.retain(|_, edits| edits.iter().map(most).any(|bytes| bytes > room / edits.len()));
        let is_short = |edit: &Edit| copies(edit).map(|span| span.count).sum::<u32>() <= FEW_LINES;
        files.retain(|_, edits| room < COPY_BYTES || !matches!(edits[..], [only] if is_short(only)));
        files.into_values().flatten().flat_map(copies).map(|span| span.edit.op).collect()
    }

    /// Notes the size of what it copies from these operations.
    pub fn weigh(&mut self, operations: &BTreeMap<OpId, Signed>) {
        let mut wanted = BTreeMap::<EditId, Vec<Span>>::new();
        self.all_edits().flat_map(copies).for_each(|span| wanted.entry(span.edit).or_default().push(*span));
        for (id, spans) in wanted {
            let Some(edit) = operations.get(&id.op).and_then(|it| it.op.edits().get(id.index as usize))
            else {
                continue;
            };
            // The bytes that it has written before each of its lines.
            let (mut before, mut sum) = (vec![0], 0);
            for piece in edit.pieces() {
                if let Piece::Text(text) = piece {
                    before.extend(split_lines(text).map(|line| {
                        sum += line.len();
                        sum
                    }));
                } else {
                    before.resize(before.len() + piece.line_count() as usize, sum);
                }
            }
            let at = |line: u32| before.get(line as usize).copied().unwrap_or(sum);
            spans
                .into_iter()
                .for_each(|span| self.copied.note(span, at(span.start + span.count) - at(span.start)));
        }
    }
}
