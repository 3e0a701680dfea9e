//! Lines that keep their writer although another edit carries their bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Edit, EditId, Format, Hash, OpId, Operation, Patch, Piece, Receipt, Result, Signed, Source, Span, fail,
    split_lines,
};

/// Says that some of the lines which an edit writes were first written by another, in any file.
///
/// Reduction sees one file at a time, so it believes this. Admission and the full replay check it, with [`Credited`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit<R = EditId> {
    /// The number of the first of those lines, in the edit that has the credit.
    pub first: u32,
    /// The same lines in the edit that first wrote them.
    pub lines: Span<R>,
    /// These three repeat that edit's operation.
    pub author: OpId,
    pub vouched: Option<String>,
    pub stamp: u64,
}

impl Credit {
    /// Gives `count` lines from `first` on to `writer`, whose lines from `start` on they are.
    pub fn new(first: u32, writer: &Source, start: u32, count: u32) -> Self {
        let Source { edit, author, stamp, .. } = *writer;
        Self { first, lines: Span { edit, start, count }, author, vouched: writer.vouched.clone(), stamp }
    }

    /// The writer. Where its operation is stored is not known.
    pub fn source(&self) -> Source {
        let Self { author, stamp, .. } = *self;
        Source {
            edit: self.lines.edit,
            author,
            vouched: self.vouched.clone(),
            stamp,
            receipt: Receipt::default(),
        }
    }
}

/// One of an edit's new lines.
#[derive(Clone, Serialize, Deserialize)]
enum Line {
    Text(Bytes),
    /// Its size and hash.
    Blob(u64, Hash),
}

/// An edit's lines that have their bytes in it, each with its number.
fn written(edit: &Edit) -> Vec<(u32, Line)> {
    let (mut lines, mut number) = (Vec::new(), 0u32);
    for piece in edit.pieces() {
        match piece {
            Piece::Text(text) => lines.extend(
                (number..u32::MAX).zip(split_lines(text).map(|line| Line::Text(text.slice_ref(line)))),
            ),
            Piece::Blob(blob) => lines.push((number, Line::Blob(blob.size, blob.hash))),
            Piece::Copy(_) => {}
        }
        number = number.saturating_add(piece.line_count());
    }
    lines
}

/// `None` unless all of these lines are among them.
fn stretch(lines: &[(u32, Line)], start: u32, count: u32) -> Option<&[(u32, Line)]> {
    let from = &lines[lines.partition_point(|(number, _)| *number < start)..];
    from.get(..count as usize).filter(|all| all.last().is_none_or(|(last, _)| last - start == count - 1))
}

/// A line that has lost its ending, or half of it, may be given another, by an author who cannot know which it had.
fn is_same(a: &Line, b: &Line) -> bool {
    fn bare(line: &[u8]) -> &[u8] {
        &line[..line.iter().rposition(|byte| !b"\r\n".contains(byte)).map_or(0, |last| last + 1)]
    }
    match (a, b) {
        (Line::Text(a), Line::Text(b)) => bare(a) == bare(b),
        (Line::Blob(size, hash), Line::Blob(other_size, other_hash)) => {
            (size, hash) == (other_size, other_hash)
        }
        _ => false,
    }
}

/// From format 3 on, a credited line may also gain or lose a byte-order mark, which stays at the start of its file.
fn unmarked(line: &Line, format: Format) -> Line {
    match line {
        Line::Text(text) if format >= Format::Three => {
            Line::Text(text.slice_ref(text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)))
        }
        line => line.clone(),
    }
}

impl Edit {
    /// If its own lines are just those that edit number `index` of `first` wrote, they go to that edit.
    pub fn credit_repeat(&mut self, first: &Signed, index: u32) {
        let own_lines = |edit: &Edit| {
            Vec::from_iter(written(edit).into_iter().filter(|(number, _)| !edit.credits_any(*number, 1)))
        };
        let (new, old) = (own_lines(self), own_lines(&first.op.body.written()[index as usize]));
        if new.len() != old.len() || !new.iter().zip(&old).all(|((_, a), (_, b))| is_same(a, b)) {
            return;
        }
        let (edit, op) = (EditId { op: first.id, index }, &first.op);
        let pairs = Vec::from_iter(new.iter().zip(&old).map(|(new, old)| (new.0, old.0)));
        let credit = |run: &[(u32, u32)]| Credit {
            first: run[0].0,
            lines: Span { edit, start: run[0].1, count: run.len() as u32 },
            author: op.author,
            vouched: op.vouched.clone(),
            stamp: op.stamp,
        };
        let credits = &mut self.terms_mut().credits;
        credits.extend(pairs.chunk_by(|a, b| (a.0 + 1, a.1 + 1) == *b).map(credit));
        credits.sort_by_key(|it| it.first);
    }

    /// If this is a new file that an undo holds again: the credit of its lines to the first such file, which it names
    /// first in `after`.
    pub fn held_again(&self) -> Option<&Credit> {
        let Self::Create { terms, .. } = self else { return None };
        let ([credit], Some(&edit)) = (&terms.credits[..], terms.after.first()) else { return None };
        ((credit.first, credit.lines.edit, credit.lines.start) == (0, edit, 0)).then_some(credit)
    }

    /// Whether its credits ascend, are apart, and each covers only lines whose bytes it has.
    pub(crate) fn has_sound_credits(&self) -> bool {
        let credits = &self.terms().credits;
        if credits.is_empty() {
            return true;
        }
        let own = written(self);
        credits.iter().all(|it| stretch(&own, it.first, it.lines.count).is_some())
            && credits.is_sorted_by(|a, b| a.first + a.lines.count <= b.first)
    }

    fn credits_any(&self, start: u32, count: u32) -> bool {
        let credits = &self.terms().credits;
        let next = credits.get(credits.partition_point(|it| it.first + it.lines.count <= start));
        next.is_some_and(|it| it.first < start + count)
    }
}

/// A new file that is [held again](Edit::held_again) is listed under its first author's name, so it must be that file.
pub fn check_held_again(edits: &[Edit], writer: &Signed) -> Result<()> {
    for (copy, credit) in edits.iter().filter_map(|edit| Some((edit, edit.held_again()?))) {
        let first = credit.lines.edit;
        let has_no_more = copy.pieces().map(Piece::line_count).sum::<u32>() == credit.lines.count;
        let is_it = |it: &Edit| {
            matches!(it, Edit::Create { content, .. } if content.is_none() == (credit.lines.count == 0))
                && it.entry() == copy.entry()
                && has_no_more
        };
        if first.op == writer.id && !writer.op.edits().get(first.index as usize).is_some_and(is_it) {
            fail!(Forbidden, "a new file stands for the edit {first}, which did not create it"; "do not name that edit in `after`");
        }
    }
    Ok(())
}

/// The credits of one operation, ready to be compared with the operations that they name.
#[derive(Serialize, Deserialize)]
pub struct Credited {
    /// By the edit that is credited.
    credits: Vec<(Credit, (Vec<Line>, Format))>,
}

impl Credited {
    pub fn new(op: &Operation) -> Self {
        let mut credits = Vec::new();
        for edit in op.body.written().iter().filter(|edit| !edit.terms().credits.is_empty()) {
            let own = written(edit);
            for credit in &edit.terms().credits {
                let lines = stretch(&own, credit.first, credit.lines.count).unwrap_or_default();
                credits.push((
                    credit.clone(),
                    (lines.iter().map(|(_, line)| unmarked(line, op.format)).collect(), op.format),
                ));
            }
        }
        credits.sort_by_key(|(credit, _)| credit.lines.edit);
        Self { credits }
    }

    /// The operations to [`check`](Self::check) against, ascending. Each is a parent.
    pub fn writers(&self) -> Vec<OpId> {
        let mut ops = Vec::from_iter(self.credits.iter().map(|(credit, _)| credit.lines.edit.op));
        ops.dedup();
        ops
    }

    /// The credits to each edit, apart.
    pub fn by_edit(&self) -> impl Iterator<Item = (EditId, Credited)> {
        let same_edit = self.credits.chunk_by(|a, b| a.0.lines.edit == b.0.lines.edit);
        same_edit.map(|credits| (credits[0].0.lines.edit, Self { credits: credits.to_vec() }))
    }

    /// The credits of several operations together.
    pub fn merge(others: impl IntoIterator<Item = Credited>) -> Self {
        let mut credits = Vec::from_iter(others.into_iter().flat_map(|other| other.credits));
        credits.sort_by_key(|(credit, _)| credit.lines.edit);
        Self { credits }
    }

    /// Refuses a credit to `writer` for lines that it did not write, or in another name than its own.
    pub fn check(&self, writer: &Signed) -> Result<()> {
        let op = &writer.op;
        self.check_with(writer.id, (op.author, &op.vouched, op.stamp), |index| {
            op.body.written().get(index as usize)
        })
    }

    /// The same, given a patch that has every edit of that operation which is credited.
    pub fn check_patch(&self, writer: &Patch) -> Result<()> {
        let edit = |index| Some(&writer.edits[writer.edits.binary_search_by_key(&index, |it| it.0).ok()?].1);
        self.check_with(writer.op, (writer.author, &writer.vouched, writer.stamp), edit)
    }

    fn check_with<'a>(
        &self,
        writer: OpId,
        signer: (OpId, &Option<String>, u64),
        edit: impl Fn(u32) -> Option<&'a Edit>,
    ) -> Result<()> {
        let from = self.credits.partition_point(|(credit, _)| credit.lines.edit.op < writer);
        let past = self.credits.partition_point(|(credit, _)| credit.lines.edit.op <= writer);
        for same_edit in self.credits[from..past].chunk_by(|a, b| a.0.lines.edit == b.0.lines.edit) {
            let id = same_edit[0].0.lines.edit;
            let edit = edit(id.index);
            let theirs = edit.map(written).unwrap_or_default();
            for (Credit { lines: Span { start, count, .. }, author, vouched, stamp, .. }, (own, format)) in
                same_edit
            {
                let equal = stretch(&theirs, *start, *count).is_some_and(|theirs| {
                    own.len() == theirs.len()
                        && own.iter().zip(theirs).all(|(a, (_, b))| is_same(a, &unmarked(b, *format)))
                });
                let is_first = edit.is_some_and(|edit| !edit.credits_any(*start, *count));
                if !equal || !is_first || (*author, vouched, *stamp) != signer {
                    fail!(
                        Forbidden,
                        "lines are credited to the edit {id}, which did not write them";
                        "credit the edit that first wrote each line, with its own author and stamp"
                    );
                }
            }
        }
        Ok(())
    }
}
