//! The lines that an edit removed. It names only the gaps between them, so they are looked up in its
//! ancestors. That needs no cut, and so works for a held edit too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::branch::Anchor;
use ogv_core::{Edit, EditId, OpId, Piece, Result, Span, split_lines};
use ogv_edit::is_binary;

use crate::Snapshot;

/// How many edits are followed back for one line, and the most lines shown of one hunk.
const DEEPEST: usize = 500;
const LONGEST: usize = 100_000;
const UNKNOWN: Bytes = Bytes::from_static(b"(a line that could not be traced)\n");

/// A gap or a line: the edit that made it, and its number there.
type Slot = (EditId, u32);

#[derive(Clone)]
enum Line {
    Text(Bytes),
    Copy(Slot),
}

/// What lies on one side of a gap: a line, or whatever lay on that side of an earlier gap.
#[derive(Clone)]
enum Side {
    Line(Line),
    AsBefore(Option<Slot>),
}

#[derive(Default)]
struct Made {
    lines: Vec<Line>,
    /// Above and below each gap.
    gaps: Vec<[Side; 2]>,
}

/// A hunk as in a diff.
#[derive(Clone, Debug, Default)]
pub struct TracedHunk {
    /// Where its first added line stood, counted from 0, if [`Snapshot::tell`] found it in the file.
    pub line: Option<u32>,
    /// The lines above it there, apart from those of other hunks.
    pub above: Vec<Bytes>,
    /// Likewise below it.
    pub below: Vec<Bytes>,
    /// The lines that it took out, each with its ending.
    pub removed: Vec<Bytes>,
    /// The lines that it put there.
    pub added: Vec<Bytes>,
    /// Whether some of its lines are left out.
    pub is_cut_short: bool,
}

impl TracedHunk {
    /// Whether its lines are not text to show.
    pub fn is_binary(&self) -> bool {
        self.removed.iter().chain(&self.added).any(|line| is_binary(line))
    }
}

/// Keeps the operations that it has fetched, for the next edit.
pub struct Tracer<'a> {
    client: &'a Snapshot,
    operations: BTreeMap<OpId, Vec<Edit>>,
    made: BTreeMap<EditId, Arc<Made>>,
    /// The operations for want of which a line has just been left unknown.
    missing: BTreeSet<OpId>,
}

impl<'a> Tracer<'a> {
    /// With nothing fetched yet.
    pub fn new(client: &'a Snapshot) -> Self {
        Self { client, operations: BTreeMap::new(), made: BTreeMap::new(), missing: BTreeSet::new() }
    }

    /// The lines that an edit removes and adds.
    #[ogv_core::boxed]
    pub async fn hunks(&mut self, edit: &Edit) -> Result<Vec<TracedHunk>> {
        Ok(self.hunks_of_each(&[edit]).await?.remove(0))
    }

    /// The same for many edits. Their ancestors are fetched together, a generation at a time.
    pub(crate) async fn hunks_of_each(&mut self, edits: &[&Edit]) -> Result<Vec<Vec<TracedHunk>>> {
        let (mut traced, mut todo) = (vec![Vec::new(); edits.len()], Vec::from_iter(0..edits.len()));
        while !todo.is_empty() {
            let mut wanted = BTreeSet::new();
            todo.retain(|&at| {
                traced[at] = self.trace(edits[at]);
                let is_unfinished = !self.missing.is_empty();
                wanted.extend(std::mem::take(&mut self.missing));
                is_unfinished
            });
            self.fetch(wanted).await?;
        }
        Ok(traced)
    }

    async fn fetch(&mut self, mut ops: BTreeSet<OpId>) -> Result<()> {
        ops.retain(|op| !self.operations.contains_key(op));
        let found = self.client.by_id(ops).await?;
        self.operations.extend(found.into_iter().map(|(id, signed)| (id, signed.op.body.written().to_vec())));
        Ok(())
    }

    /// As far as the operations at hand tell.
    fn trace(&mut self, edit: &Edit) -> Vec<TracedHunk> {
        let mut hunks = Vec::new();
        for (spends, pieces) in hunks_of(edit) {
            let (mut removed, mut added) = (Vec::new(), Vec::new());
            for pair in Vec::from_iter(spends.iter().flat_map(slots).take(LONGEST)).windows(2) {
                removed.push(self.between(pair[0], pair[1]));
            }
            for line in Vec::from_iter(lines_of(pieces).take(LONGEST)) {
                added.push(self.text(line));
            }
            let is_cut_short = removed.len() + 1 >= LONGEST || added.len() == LONGEST;
            let line = matches!(edit, Edit::Create { .. }).then_some(0);
            hunks.push(TracedHunk { line, removed, added, is_cut_short, ..TracedHunk::default() });
        }
        hunks
    }

    /// The same for an edit on a branch, whose rows name the lines that it removes.
    pub(crate) async fn anchored_hunks(&mut self, edit: &Edit, anchor: &Anchor) -> Result<Vec<TracedHunk>> {
        let mut hunks = self.hunks(edit).await?;
        hunks.truncate(hunks.len().saturating_sub(anchor.rows_and_marks(edit).1.len()));
        for (hunk, row) in hunks.iter_mut().zip(&anchor.rows) {
            for line in Vec::from_iter(row.removes.iter().flat_map(slots).take(LONGEST)) {
                hunk.removed.push(match self.fetch([line.0.op].into()).await {
                    // A row may name any operation, saved or not.
                    Err(error) if error.code == ogv_core::Code::NotFound => UNKNOWN,
                    fetched => fetched.map(|()| self.text(Line::Copy(line)))?,
                });
            }
            hunk.is_cut_short |= hunk.removed.len() == LONGEST;
        }
        Ok(hunks)
    }

    /// Follows a gap back until it has the line beside it. An entry comes above a gap without spending it, so the lower gap
    /// may name an earlier line. It is asked only if the upper one leads too far.
    fn between(&mut self, above: Slot, below: Slot) -> Bytes {
        for (side, mut gap) in [(1, Some(above)), (0, Some(below))] {
            for _ in 0..DEEPEST {
                let Some((edit, number)) = gap else { break };
                match self.made(edit).gaps.get(number as usize).map(|gap| gap[side].clone()) {
                    Some(Side::Line(line)) => return self.text(line),
                    Some(Side::AsBefore(earlier)) => gap = earlier,
                    None => return UNKNOWN,
                }
            }
        }
        UNKNOWN
    }

    fn text(&mut self, line: Line) -> Bytes {
        let line = match line {
            Line::Copy((edit, number)) => self.made(edit).lines.get(number as usize).cloned(),
            written => Some(written),
        };
        if let Some(Line::Text(text)) = line { text } else { UNKNOWN }
    }

    fn made(&mut self, id: EditId) -> Arc<Made> {
        let Some(edits) = self.operations.get(&id.op) else {
            self.missing.insert(id.op);
            return Arc::default();
        };
        let edit = edits.get(id.index as usize);
        self.made.entry(id).or_insert_with(|| Arc::new(edit.map(Made::by).unwrap_or_default())).clone()
    }
}

impl Made {
    fn by(edit: &Edit) -> Self {
        let mut made = Self::default();
        for (spends, pieces) in hunks_of(edit) {
            let mut above = Side::AsBefore(spends.first().and_then(|span| slots(span).next()));
            for line in lines_of(pieces) {
                made.gaps.push([above, Side::Line(line.clone())]);
                above = Side::Line(line.clone());
                made.lines.push(line);
            }
            made.gaps.push([above, Side::AsBefore(spends.last().and_then(|span| slots(span).next_back()))]);
        }
        made
    }
}

fn hunks_of(edit: &Edit) -> impl Iterator<Item = (&[Span], &[Piece])> {
    let created =
        if let Edit::Create { content, .. } = edit { Some((&[][..], content.as_slice())) } else { None };
    created.into_iter().chain(edit.hunks().iter().map(|hunk| (&hunk.spends[..], &hunk.lines[..])))
}

fn slots(span: &Span) -> impl DoubleEndedIterator<Item = Slot> {
    (span.start..span.start + span.count).map(|number| (span.edit, number))
}

fn lines_of(pieces: &[Piece]) -> impl Iterator<Item = Line> {
    pieces.iter().flat_map(|piece| match piece {
        Piece::Text(text) => Vec::from_iter(split_lines(text).map(|line| Line::Text(text.slice_ref(line)))),
        Piece::Copy(span) => slots(span).map(Line::Copy).collect(),
        Piece::Blob(blob) => {
            vec![Line::Text(format!("(a large or binary file of {} bytes)\n", blob.size).into())]
        }
    })
}
