//! The text of the lines that an edit removes, worked out from the edits that made its gaps.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use ogv_core::{Edit, EditId, Hunk, Piece, Result, split_lines};

use crate::Snapshot;

/// A line, or where to look for it.
#[derive(Clone)]
enum Clue {
    Text(Bytes),
    Line(EditId, u32),
    AfterGap(EditId, u32),
}

/// What follows an edit's gaps: each new line, run of copies and end of a hunk, with the numbers of its gap and line.
type Rows = Vec<(u32, u32, Clue)>;

fn rows_of(edit: &Edit) -> Rows {
    let hunks = match edit {
        Edit::Create { .. } => vec![(Vec::from_iter(edit.pieces()), None)],
        _ => edit.hunks().iter().map(|it| (Vec::from_iter(&it.lines), it.spends.last())).collect(),
    };
    let (mut rows, mut line) = (Vec::new(), 0u32);
    for (before, (pieces, last)) in (0..).zip(hunks) {
        let mut add = |clue, count| {
            rows.push((line.saturating_add(before), line, clue));
            line = line.saturating_add(count);
        };
        for piece in pieces {
            match piece {
                Piece::Text(text) => split_lines(text).for_each(|it| add(Clue::Text(text.slice_ref(it)), 1)),
                Piece::Copy(span) => add(Clue::Line(span.edit, span.start), span.count),
                Piece::Blob(_) => return Vec::new(),
            }
        }
        if let Some(span) = last {
            add(Clue::AfterGap(span.edit, span.start.saturating_add(span.count).saturating_sub(1)), 0);
        }
    }
    rows
}

/// The next clue, from the rows of the edit that `clue` names.
fn follow(rows: &Rows, clue: &Clue, number: u32) -> Option<Clue> {
    let start = |row: &(u32, u32, Clue)| if let Clue::Line(..) = clue { row.1 } else { row.0 };
    let row = rows[..rows.partition_point(|row| start(row) <= number)].last()?;
    match (&row.2, number - start(row)) {
        (Clue::Line(edit, first), offset) => Some(Clue::Line(*edit, first.checked_add(offset)?)),
        (clue, offset) => (offset == 0).then(|| clue.clone()),
    }
}

impl Snapshot {
    /// How often these hunks remove each line, without its outer white space. `None` unless all are lines of text.
    pub(crate) async fn spent_lines(&self, hunks: Vec<&Hunk>) -> Result<Option<BTreeMap<Bytes, usize>>> {
        let (mut known, mut counts) = (BTreeMap::new(), BTreeMap::new());
        for hunk in hunks {
            for (index, span) in hunk.spends.iter().enumerate() {
                let count = span.count.saturating_sub((index + 1 == hunk.spends.len()).into());
                for gap in span.start..span.start.saturating_add(count) {
                    let mut clue = Clue::AfterGap(span.edit, gap);
                    let text = loop {
                        let (edit, number) = match clue {
                            Clue::Text(text) => break text,
                            Clue::Line(edit, number) | Clue::AfterGap(edit, number) => (edit, number),
                        };
                        if let Entry::Vacant(unknown) = known.entry(edit) {
                            let found = self.by_id([edit.op].into()).await?;
                            let made =
                                found.get(&edit.op).and_then(|it| it.op.edits().get(edit.index as usize));
                            unknown.insert(made.map(rows_of).unwrap_or_default());
                        }
                        let Some(next) = follow(&known[&edit], &clue, number) else { return Ok(None) };
                        clue = next;
                    };
                    *counts.entry(text.slice_ref(text.trim_ascii())).or_default() += 1;
                }
            }
        }
        Ok(Some(counts))
    }
}
