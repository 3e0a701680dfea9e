//! The text of the lines that an edit removes or stands between, worked out from the edits that made its gaps.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::{Edit, EditId, Hunk, Piece, Result, Span, split_lines};

use crate::Snapshot;

/// A line, or where to look for it.
#[derive(Clone)]
enum Clue {
    Text(Bytes),
    Line(EditId, u32),
    AfterGap(EditId, u32),
    BeforeGap(EditId, u32),
}

/// What follows an edit's gaps: each new line, run of copies and end of a hunk, with the numbers of its gap and line.
type Rows = Vec<(u32, u32, Clue)>;

/// What is above the first gap of each of an edit's hunks.
type Starts = BTreeMap<u32, Clue>;

fn after(gaps: &Span) -> Clue {
    Clue::AfterGap(gaps.edit, gaps.start.saturating_add(gaps.count).saturating_sub(1))
}

fn rows_of(edit: &Edit) -> (Rows, Starts) {
    let hunks = match edit {
        Edit::Create { .. } => vec![(Vec::from_iter(edit.pieces()), &[][..])],
        _ => edit.hunks().iter().map(|it| (Vec::from_iter(&it.lines), &it.spends[..])).collect(),
    };
    let (mut rows, mut starts, mut line) = (Vec::new(), Starts::new(), 0u32);
    for (before, (pieces, spends)) in (0..).zip(hunks) {
        starts.extend(
            spends.first().map(|it: &Span| (line.saturating_add(before), Clue::BeforeGap(it.edit, it.start))),
        );
        let mut add = |clue, count| {
            rows.push((line.saturating_add(before), line, clue));
            line = line.saturating_add(count);
        };
        for piece in pieces {
            match piece {
                Piece::Text(text) => split_lines(text).for_each(|it| add(Clue::Text(text.slice_ref(it)), 1)),
                Piece::Copy(span) => add(Clue::Line(span.edit, span.start), span.count),
                Piece::Blob(_) => return Default::default(),
            }
        }
        if let Some(span) = spends.last() {
            add(after(span), 0);
        }
    }
    (rows, starts)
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
    /// The lines above and below each of these hunks, where those have a letter or a digit between them.
    pub(crate) async fn neighbours(&self, hunks: Vec<&Hunk>) -> Result<BTreeSet<(Bytes, Bytes)>> {
        let (mut known, mut found) = (BTreeMap::new(), BTreeSet::new());
        for (first, last) in hunks.iter().filter_map(|it| it.spends.first().zip(it.spends.last())) {
            let above = self.text_of(Clue::BeforeGap(first.edit, first.start), &mut known).await?;
            found.extend(above.zip(self.text_of(after(last), &mut known).await?));
        }
        found.retain(|(above, below)| above.iter().chain(below).any(u8::is_ascii_alphanumeric));
        Ok(found)
    }

    async fn text_of(
        &self,
        mut clue: Clue,
        known: &mut BTreeMap<EditId, (Rows, Starts)>,
    ) -> Result<Option<Bytes>> {
        loop {
            let (edit, number) = match clue {
                Clue::Text(text) => return Ok(Some(text.slice_ref(text.trim_ascii()))),
                Clue::Line(edit, number) | Clue::AfterGap(edit, number) | Clue::BeforeGap(edit, number) => {
                    (edit, number)
                }
            };
            if let Entry::Vacant(unknown) = known.entry(edit) {
                let found = self.by_id([edit.op].into()).await?;
                let made = found.get(&edit.op).and_then(|it| it.op.edits().get(edit.index as usize));
                unknown.insert(made.map(rows_of).unwrap_or_default());
            }
            let (rows, starts) = &known[&edit];
            let next = match clue {
                Clue::BeforeGap(..) => starts
                    .get(&number)
                    .cloned()
                    .or(number.checked_sub(1).map(|gap| Clue::AfterGap(edit, gap))),
                _ => follow(rows, &clue, number),
            };
            let Some(next) = next else { return Ok(None) };
            clue = next;
        }
    }

    /// How often these hunks remove each line, without its outer white space. `None` unless all are lines of text.
    pub(crate) async fn spent_lines(&self, hunks: Vec<&Hunk>) -> Result<Option<BTreeMap<Bytes, usize>>> {
        let (mut known, mut counts) = (BTreeMap::new(), BTreeMap::new());
        for hunk in hunks {
            for (index, span) in hunk.spends.iter().enumerate() {
                let count = span.count.saturating_sub((index + 1 == hunk.spends.len()).into());
                for gap in span.start..span.start.saturating_add(count) {
                    let Some(text) = self.text_of(Clue::AfterGap(span.edit, gap), &mut known).await? else {
                        return Ok(None);
                    };
                    *counts.entry(text).or_default() += 1;
                }
            }
        }
        Ok(Some(counts))
    }
}
