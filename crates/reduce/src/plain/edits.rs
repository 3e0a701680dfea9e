//! The edits of one track, with a number for each gap and line: their depth, and whether they are well formed.
//!
//! All that the edits have lies end to end in a few lists, so that a file with millions of them fits in memory.
//! A few bytes can copy or spend a million lines, so those are kept as ranges.

use alloc::{boxed::Box, vec::Vec};
use core::ops::Range;

use hashbrown::HashTable;
use ogv_core::{
    Credit, Edit, EditId, Entry, FileId, Format, Hash, Manner, OpId, Patch, Piece, Receipt, Source, Span,
    TrackKind, split_lines,
};

use crate::copy_bytes;

/// An index into [`Edits::all`], where parents come first.
pub type Ix = u32;
/// Gaps are numbered through all the edits, and so are lines.
pub type GapIx = u64;
pub type LineIx = u64;

/// A line that is no copy.
#[derive(Clone, Copy)]
enum Line {
    /// Where it starts in `Edits::text`, and its length.
    Text(usize, u32),
    /// An index into `Edits::blobs`.
    Blob(usize),
}

/// Lines in a row, up to where the next run starts.
#[derive(Clone, Copy)]
struct Run {
    first: LineIx,
    /// The line that the first is a copy of, or else itself.
    original: LineIx,
    /// Where their bytes start in `Edits::written`.
    written: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Bytes<'a> {
    Text(&'a [u8]),
    /// Its size and hash.
    Blob(u64, Hash),
}

/// A hunk. It makes a gap before each of its lines, and one after the last. An entry's only has a number for that one.
struct Row {
    maker: Ix,
    spent: u64,
    first_gap: GapIx,
    lines: Range<LineIx>,
    /// The lines around it.
    before: Option<LineIx>,
    after: Option<LineIx>,
    /// The line after its first gap, which its lines hang on.
    hangs_on: Option<LineIx>,
}

impl Row {
    fn gaps(&self) -> Range<GapIx> {
        self.first_gap..self.first_gap + self.lines.end - self.lines.start + 1
    }
}

/// Some gaps in a row of one hunk, by the lines around and between them.
pub struct Stretch {
    pub maker: Ix,
    pub before: Option<LineIx>,
    pub lines: Range<LineIx>,
    pub after: Option<LineIx>,
}

pub struct Node {
    pub id: EditId,
    pub stamp: u64,
    pub depth: u32,
    pub turn: u64,
    /// It is an entry, or spends a gap of such an edit as this.
    is_on_entry: bool,
    pub format: Format,
    pub manner: Manner,
    /// It is in a part or a claim.
    pub in_claim: bool,
    pub well_formed: bool,
    /// Its stretches of the lists with these names. They are empty unless it is well formed.
    pub gaps: Range<GapIx>,
    pub lines: Range<LineIx>,
    hunks: Range<u32>,
    spends: Range<u32>,
    settles: Range<u32>,
    keeps: Range<u32>,
    /// Only of an edit on the name track, and of one that has credits.
    whole: Option<Box<(Source, Edit)>>,
}

impl Node {
    pub fn is_claimed(&self) -> bool {
        self.in_claim && self.manner != Manner::Loose
    }

    /// Of an edit on the name track.
    pub fn whole(&self) -> &(Source, Edit) {
        self.whole.as_ref().expect("name edits are kept whole")
    }

    /// The entry that a name edit sets. `None` for a delete.
    pub fn entry(&self) -> Option<&Entry> {
        self.whole.as_ref()?.1.entry()
    }

    fn credits(&self) -> &[Credit] {
        self.whole.as_ref().map_or(&[], |whole| &whole.1.terms().credits)
    }
}

pub struct Edits {
    pub file: FileId,
    pub track: TrackKind,
    /// If the file is a note, its entry and where it leads.
    pub note: Option<(Entry, ogv_core::RepoPath)>,
    /// Empty if the file was never created. Otherwise the first creates it.
    pub all: Vec<Node>,
    /// The first edit of each operation. The others follow it, by ascending index.
    firsts: HashTable<Ix>,
    lines: LineIx,
    runs: Vec<Run>,
    written: Vec<Line>,
    text: Vec<u8>,
    blobs: Vec<(u64, Hash)>,
    /// A rename is a hunk with no lines.
    hunks: Vec<Row>,
    /// None is empty, and each is within one hunk.
    spends: Vec<Range<GapIx>>,
    /// What edits settle and keep. What one settles ascends.
    named: Vec<Ix>,
    /// Some hunk has been an entry's, or has had gaps that do not lead from each to the next.
    pub is_woven: bool,
}

fn hash_of(op: OpId) -> u64 {
    u64::from_le_bytes(op.0.as_chunks().0[0])
}

fn part<'a, T>(list: &'a [T], range: &Range<u32>) -> &'a [T] {
    &list[range.start as usize..range.end as usize]
}

impl Edits {
    pub fn new(file: FileId, track: TrackKind) -> Self {
        let (all, firsts, lines, runs, written, text, blobs, hunks, spends, named) = Default::default();
        Self {
            file,
            track,
            all,
            firsts,
            lines,
            runs,
            written,
            text,
            blobs,
            hunks,
            spends,
            named,
            is_woven: false,
            note: None,
        }
    }

    pub fn node(&self, edit: Ix) -> &Node {
        &self.all[edit as usize]
    }

    /// How many gaps each spends, and how many lines it has.
    pub fn hunks(&self, edit: Ix) -> impl ExactSizeIterator<Item = (u64, u64)> {
        part(&self.hunks, &self.node(edit).hunks)
            .iter()
            .map(|row| (row.spent, row.lines.end - row.lines.start))
    }

    /// Hunk by hunk.
    pub fn spends(&self, edit: Ix) -> &[Range<GapIx>] {
        part(&self.spends, &self.node(edit).spends)
    }

    fn gap_count(&self) -> GapIx {
        self.hunks.last().map_or(0, |row| row.gaps().end)
    }

    fn row_of(&self, gap: GapIx) -> usize {
        self.hunks.partition_point(|row| row.first_gap <= gap) - 1
    }

    pub fn maker(&self, gap: GapIx) -> Ix {
        self.hunks[self.row_of(gap)].maker
    }

    /// Each hunk's maker and lines, the line that those hang on, and whether they hang after it.
    pub fn hangings(&self) -> impl Iterator<Item = (Ix, Range<LineIx>, Option<LineIx>, bool)> {
        self.hunks.iter().map(|row| (row.maker, row.lines.clone(), row.hangs_on, row.spent > 1))
    }

    /// Of some gaps of one hunk, those that it makes.
    pub fn made_among(&self, gaps: Range<GapIx>) -> Range<GapIx> {
        let row = &self.hunks[self.row_of(gaps.start)];
        gaps.start..gaps.end.min(row.gaps().end - u64::from(self.node(row.maker).manner == Manner::Entry))
    }

    /// `gaps`, cut where hunks end.
    pub fn by_hunk(&self, gaps: Range<GapIx>) -> impl Iterator<Item = Range<GapIx>> {
        let rows = if gaps.is_empty() { &[] } else { &self.hunks[self.row_of(gaps.start)..] };
        let within = move |own: Range<GapIx>| own.start.max(gaps.start)..own.end.min(gaps.end);
        rows.iter().map(Row::gaps).map(within).take_while(|gaps| !gaps.is_empty())
    }

    /// Of some gaps of one hunk.
    pub fn stretch(&self, gaps: &Range<GapIx>) -> Stretch {
        let row = &self.hunks[self.row_of(gaps.start)];
        let [first, last] = [gaps.start, gaps.end - 1].map(|gap| row.lines.start + (gap - row.first_gap));
        Stretch {
            maker: row.maker,
            before: if first == row.lines.start { row.before } else { Some(first - 1) },
            lines: first..last,
            after: if last == row.lines.end { row.after } else { Some(last) },
        }
    }

    pub fn settles(&self, edit: Ix) -> &[Ix] {
        part(&self.named, &self.node(edit).settles)
    }

    pub fn keeps(&self, edit: Ix) -> &[Ix] {
        part(&self.named, &self.node(edit).keeps)
    }

    /// With repeats.
    pub fn needs(&self, edit: Ix) -> impl Iterator<Item = Ix> {
        let node = self.node(edit);
        let file = (node.well_formed && node.manner == Manner::Entry).then_some(0);
        let makers = self.spends(edit).iter().map(|gaps| self.maker(gaps.start));
        makers.chain(self.keeps(edit).iter().copied()).chain(file)
    }

    /// The rest of the run that has `line`, and where it ends.
    fn run_from(&self, line: LineIx) -> (Run, LineIx) {
        let next = self.runs.partition_point(|run| run.first <= line);
        let (Run { first, original, written }, end) =
            (self.runs[next - 1], self.runs.get(next).map_or(self.lines, |run| run.first));
        (
            Run {
                first: line,
                original: original + (line - first),
                written: written + (line - first) as usize,
            },
            end,
        )
    }

    pub fn bytes(&self, line: LineIx) -> Bytes<'_> {
        match self.written[self.run_from(line).0.written] {
            Line::Text(start, length) => Bytes::Text(&self.text[start..][..length as usize]),
            Line::Blob(blob) => Bytes::Blob(self.blobs[blob].0, self.blobs[blob].1),
        }
    }

    /// The operation that gets the credit for a line.
    pub fn writer(&self, line: LineIx) -> OpId {
        let line = self.run_from(line).0.original;
        let node = &self.all[self.all.partition_point(|node| node.lines.end <= line)];
        let (number, credits) = ((line - node.lines.start) as u32, node.credits());
        let credit = credits[..credits.partition_point(|credit| credit.first <= number)].last();
        credit.filter(|it| number - it.first < it.lines.count).map_or(node.id.op, |it| it.lines.edit.op)
    }

    fn first_of(&self, op: OpId) -> Option<Ix> {
        self.firsts.find(hash_of(op), |&edit| self.node(edit).id.op == op).copied()
    }

    /// An edit of one of the patch's parents.
    fn find(&self, id: EditId) -> Option<Ix> {
        let first = self.first_of(id.op)?;
        let later = &self.all[first as usize..];
        let later = &later[..later.len().min(id.index as usize + 1)];
        let at = later.partition_point(|node| node.id.op == id.op && node.id.index < id.index);
        (later.get(at)?.id == id).then_some(first + at as Ix)
    }

    /// Patches come parents first. A repeat changes nothing, nor does a patch of a file that was never created.
    pub fn add(&mut self, patch: &Patch) {
        let (track, first) = (self.track, self.all.len() as Ix);
        let edits = patch.edits.iter().filter(|(_, edit)| edit.is_on(track));
        let creates = |(index, edit): &(u32, Edit)| {
            EditId { op: patch.op, index: *index } == self.file.0 && matches!(edit, Edit::Create { .. })
        };
        if edits.clone().next().is_none()
            || self.first_of(patch.op).is_some()
            || first == 0 && !patch.edits.iter().any(creates)
        {
            return;
        }
        let by_seconds = patch.format >= Format::Two && track == TrackKind::Content;
        let parents = patch.parents.iter().filter_map(|&parent| Some(self.node(self.first_of(parent)?)));
        let lent = |parent: &Node| {
            parent.depth + u32::from(!by_seconds || parent.stamp / 1000 != patch.stamp / 1000)
        };
        let depth = parents.map(lent).max().unwrap_or(0);
        let with_hunks = edits.clone().filter(|(_, edit)| !edit.hunks().is_empty()).count();
        for (index, edit) in edits {
            let id = EditId { op: patch.op, index: *index };
            self.add_edit(patch, (id, edit), depth, copy_bytes(patch.format) / with_hunks.max(1) as u64);
        }
        let all = &self.all;
        self.firsts.insert_unique(hash_of(patch.op), first, |&edit| hash_of(all[edit as usize].id.op));
    }

    /// A claim may delete a note or bring it back, and nothing else changes one. No other file becomes one.
    fn suits_notes(&mut self, patch: &Patch, edit: &Edit) -> bool {
        if let Edit::Create { entry, .. } = edit {
            self.note = edit.leads_to().map(|to| (entry.clone(), to));
        }
        match &self.note {
            Some((own, _)) => {
                patch.is_claimed() && edit.is_on(TrackKind::Name) && edit.entry().is_none_or(|it| it == own)
            }
            None => !edit.entry().is_some_and(Entry::is_note),
        }
    }

    fn add_edit(&mut self, patch: &Patch, (id, edit): (EditId, &Edit), depth: u32, may_copy: u64) {
        let lengths = |it: &Self| [it.hunks.len(), it.spends.len(), it.runs.len(), it.written.len()];
        let (starts, manner) = (lengths(self), edit.terms().manner);
        let (first_gap, first_line) = (self.gap_count(), self.lines);
        let may_settle = |it: &Self, settled: Ix| {
            let is_claimed = patch.is_claimed() && manner != Manner::Loose;
            (settled != 0 || patch.format >= Format::Two) && (is_claimed || !it.node(settled).is_claimed())
        };
        let suits_notes = self.suits_notes(patch, edit);
        let named = self
            .spell_out(edit, patch.format, may_copy)
            .filter(|_| suits_notes)
            .filter(|[settles, _]| settles.iter().all(|&it| may_settle(self, it)));
        if named.is_none() {
            self.hunks.truncate(starts[0]);
            self.spends.truncate(starts[1]);
            self.runs.truncate(starts[2]);
            self.written.truncate(starts[3]);
            self.lines = first_line;
        }
        let (ends, well_formed) = (lengths(self), named.is_some());
        let [hunks, spends] = [0, 1].map(|list| starts[list] as u32..ends[list] as u32);
        let (gaps, lines) = (first_gap..self.gap_count(), first_line..self.lines);
        let [settles, keeps] = named.unwrap_or_default().map(|edits| {
            self.named.extend(&edits);
            (self.named.len() - edits.len()) as u32..self.named.len() as u32
        });
        let (stamp, format, in_claim) = (patch.stamp, patch.format, patch.is_claimed());
        let whole = (self.track == TrackKind::Name || !edit.terms().credits.is_empty()).then(|| {
            let (author, vouched) = (patch.author, patch.vouched.clone());
            Box::new((Source { edit: id, author, vouched, stamp, receipt: Receipt::default() }, edit.clone()))
        });
        let named = |id| self.find(id).filter(|_| well_formed).map(|it| self.node(it));
        let makers = || edit.hunks().iter().flat_map(|hunk| &hunk.spends).filter_map(|span| named(span.edit));
        let inserts = format >= Format::Three && edit.hunks().iter().any(ogv_core::Hunk::has_one_gap);
        let after = edit.terms().after.iter().filter(|_| inserts).filter_map(|&id| named(id));
        let turn = makers().chain(after).map(|node| node.turn + 1).fold(stamp.min(1 << 63), u64::max);
        let is_on_entry = manner == Manner::Entry || makers().any(|node| node.is_on_entry);
        self.all.push(Node {
            id,
            stamp,
            depth,
            turn,
            is_on_entry,
            format,
            manner,
            in_claim,
            well_formed,
            gaps,
            lines,
            hunks,
            spends,
            settles,
            keeps,
            whole,
        });
    }

    /// Adds the next edit's hunks to the lists, and gives what it settles and keeps. `None` if it is malformed.
    fn spell_out(&mut self, edit: &Edit, format: Format, mut may_copy: u64) -> Option<[Vec<Ix>; 2]> {
        let first_spent = self.spends.len();
        match edit {
            Edit::Create { content, .. } => {
                let pieces = if self.track == TrackKind::Content { content.as_slice() } else { &[] };
                self.add_hunk(Vec::new(), pieces, false, format, &mut may_copy)?;
            }
            Edit::Content { hunks, .. } => {
                for hunk in hunks {
                    self.add_hunk(
                        self.run_of_gaps(&hunk.spends, format)?,
                        &hunk.lines,
                        edit.is_entry(),
                        format,
                        &mut may_copy,
                    )?;
                }
            }
            Edit::Name { change: Some(change), .. } => {
                let slot = self.run_of_gaps(&[Span { edit: change.spends, start: 0, count: 1 }], format)?;
                self.add_hunk(slot, &[], false, format, &mut may_copy)?;
            }
            Edit::Name { change: None, .. } => {}
        }
        let find = |ids: &[EditId]| ids.iter().map(|&id| self.find(id)).collect::<Option<Vec<Ix>>>();
        let (mut settles, keeps, mut spent) =
            (find(edit.settles())?, find(edit.keeps())?, self.spends[first_spent..].to_vec());
        settles.sort_unstable();
        spent.sort_unstable_by_key(|gaps| gaps.start);
        let sound = spent.is_sorted_by(|a, b| a.end <= b.start)
            && settles.is_sorted_by(|a, b| a < b)
            && keeps.iter().all(|&kept| self.node(kept).well_formed);
        sound.then_some([settles, keeps])
    }

    /// The gaps of these spans, if there are any, they all exist, and each may be followed by the next.
    fn run_of_gaps(&self, spans: &[Span], format: Format) -> Option<Vec<Range<GapIx>>> {
        let mut run: Vec<Range<GapIx>> = Vec::new();
        for span in spans {
            for gaps in self.by_hunk(among(&self.node(self.find(span.edit)?).gaps, span)?) {
                let follows = |last| self.may_follow(&self.stretch(last), &self.stretch(&gaps), format);
                if self.made_among(gaps.clone()) != gaps || !run.last().is_none_or(follows) {
                    return None;
                }
                run.push(gaps);
            }
        }
        (!run.is_empty()).then_some(run)
    }

    fn is_text(&self, line: LineIx) -> bool {
        matches!(self.bytes(line), Bytes::Text(_))
    }

    fn is_whole(&self, line: LineIx) -> bool {
        matches!(self.bytes(line), Bytes::Text([.., b'\n']))
    }

    fn may_follow(&self, first: &Stretch, second: &Stretch, format: Format) -> bool {
        let may_be_apart =
            format >= Format::Three || [first, second].iter().any(|it| self.node(it.maker).is_on_entry);
        let are_text = || first.after.into_iter().chain(second.before).all(|line| self.is_text(line));
        first.after.is_some() && (first.after == second.before || may_be_apart && are_text())
    }

    fn add_hunk(
        &mut self,
        mut spends: Vec<Range<GapIx>>,
        pieces: &[Piece],
        is_entry: bool,
        format: Format,
        may_copy: &mut u64,
    ) -> Option<()> {
        let first = self.lines;
        for piece in pieces {
            match piece {
                Piece::Text(text) => split_lines(text).for_each(|line| {
                    self.write(Line::Text(self.text.len(), line.len() as u32));
                    self.text.extend_from_slice(line);
                }),
                Piece::Blob(blob) => {
                    self.write(Line::Blob(self.blobs.len()));
                    self.blobs.push((blob.size, blob.hash));
                }
                Piece::Copy(span) => {
                    self.copy(among(&self.node(self.find(span.edit)?).lines, span)?, may_copy)?
                }
            }
        }
        let (maker, lines) = (self.all.len() as Ix, first..self.lines);
        let before = spends.first().and_then(|gaps| self.stretch(gaps).before).filter(|_| !is_entry);
        let after = spends.last().and_then(|gaps| self.stretch(gaps).after);
        let hangs_on = spends.first().and_then(|gaps| self.stretch(&(gaps.start..gaps.start + 1)).after);
        if is_entry {
            spends.clear();
            lines.clone().next_back().filter(|&last| self.is_whole(last))?;
        }
        let (spent, first_gap) = (spends.iter().map(|gaps| gaps.end - gaps.start).sum(), self.gap_count());
        let row = || before.into_iter().chain(lines.clone()).chain(after);
        let fits =
            |(a, b)| self.is_text(b) && if lines.contains(&a) { self.is_whole(a) } else { self.is_text(a) };
        let lends = !lines.is_empty() && before.is_some_and(|line| !self.is_whole(line));
        if !row().zip(row().skip(1)).all(fits) || lends && spent == 1 && format < Format::Three {
            return None;
        }
        self.is_woven |=
            is_entry || lends || !spends.is_sorted_by(|a, b| self.stretch(a).after == self.stretch(b).before);
        self.hunks.push(Row { maker, spent, first_gap, lines, before, after, hangs_on });
        self.spends.extend(spends);
        Some(())
    }

    fn write(&mut self, line: Line) {
        // Each line that is written goes on the end of a run that is no copy.
        if self.runs.last().is_none_or(|run| run.original != run.first) {
            self.runs.push(Run { first: self.lines, original: self.lines, written: self.written.len() });
        }
        self.written.push(line);
        self.lines += 1;
    }

    /// `None` if any of the lines is a copy itself, or they have too many bytes.
    fn copy(&mut self, lines: Range<LineIx>, may_copy: &mut u64) -> Option<()> {
        if lines.is_empty() {
            return Some(());
        }
        let ((run, end), count) = (self.run_from(lines.start), lines.end - lines.start);
        if run.original != run.first || end < lines.end {
            return None;
        }
        for line in &self.written[run.written..][..count as usize] {
            if let Line::Text(_, length) = *line {
                *may_copy = may_copy.checked_sub(length.into())?;
            }
        }
        self.runs.push(Run { first: self.lines, ..run });
        self.lines += count;
        Some(())
    }
}

/// The span's part of an edit's gaps or lines, if the edit has them all.
fn among(own: &Range<u64>, span: &Span) -> Option<Range<u64>> {
    let end = own.start + u64::from(span.start.checked_add(span.count)?);
    (end <= own.end).then_some(own.start + u64::from(span.start)..end)
}
