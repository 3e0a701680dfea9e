//! The edits of one track, spelled out gap by gap and line by line: their depth, and whether they are well formed.
//!
//! All that the edits have lies end to end in a few lists, so that a file with millions of them fits in memory.

use alloc::{boxed::Box, vec::Vec};
use core::ops::Range;

use hashbrown::HashTable;
use ogv_core::{
    Credit, Edit, EditId, Entry, FileId, Format, Hash, Manner, OpId, Patch, Piece, Receipt, Source, Span,
    TrackKind, split_lines,
};

use crate::{Set, copy_bytes};

/// An index into [`Edits::all`], where parents come first.
pub type Ix = u32;
/// An index into [`Edits::gaps`].
pub type GapIx = u32;
/// An index into [`Edits::lines`].
pub type LineIx = u32;

#[derive(Clone, Copy)]
enum Line {
    /// Where it starts in `Edits::text`, and its length.
    Text(usize, u32),
    /// An index into `Edits::blobs`.
    Blob(usize),
    Copy(LineIx),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Bytes<'a> {
    Text(&'a [u8]),
    /// Its size and hash.
    Blob(u64, Hash),
}

#[derive(Clone, Copy)]
pub struct Gap {
    pub maker: Ix,
    pub before: Option<LineIx>,
    pub after: Option<LineIx>,
}

pub struct Node {
    pub id: EditId,
    pub stamp: u64,
    pub depth: u32,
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
    /// Empty if the file was never created. Otherwise the first creates it.
    pub all: Vec<Node>,
    /// The first edit of each operation. The others follow it, by ascending index.
    firsts: HashTable<Ix>,
    pub gaps: Vec<Gap>,
    lines: Vec<Line>,
    text: Vec<u8>,
    blobs: Vec<(u64, Hash)>,
    /// How many gaps each hunk spends, and how many lines it has. A rename is a hunk with no lines.
    hunks: Vec<(u32, u32)>,
    spends: Vec<GapIx>,
    /// What edits settle and keep. What one settles ascends.
    named: Vec<Ix>,
}

fn hash_of(op: OpId) -> u64 {
    u64::from_le_bytes(op.0.as_chunks().0[0])
}

fn part<'a, T>(list: &'a [T], range: &Range<u32>) -> &'a [T] {
    &list[range.start as usize..range.end as usize]
}

impl Edits {
    pub fn new(file: FileId, track: TrackKind) -> Self {
        let (all, firsts, gaps, lines, text, blobs, hunks, spends, named) = Default::default();
        Self { file, track, all, firsts, gaps, lines, text, blobs, hunks, spends, named }
    }

    pub fn node(&self, edit: Ix) -> &Node {
        &self.all[edit as usize]
    }

    pub fn hunks(&self, edit: Ix) -> &[(u32, u32)] {
        part(&self.hunks, &self.node(edit).hunks)
    }

    /// Hunk by hunk.
    pub fn spends(&self, edit: Ix) -> &[GapIx] {
        part(&self.spends, &self.node(edit).spends)
    }

    pub fn settles(&self, edit: Ix) -> &[Ix] {
        part(&self.named, &self.node(edit).settles)
    }

    pub fn keeps(&self, edit: Ix) -> &[Ix] {
        part(&self.named, &self.node(edit).keeps)
    }

    /// With repeats.
    pub fn needs(&self, edit: Ix) -> impl Iterator<Item = Ix> {
        self.spends(edit)
            .iter()
            .map(|&gap| self.gaps[gap as usize].maker)
            .chain(self.keeps(edit).iter().copied())
    }

    /// The line that has this one's bytes.
    fn original(&self, line: LineIx) -> LineIx {
        if let Line::Copy(original) = self.lines[line as usize] { original } else { line }
    }

    pub fn bytes(&self, line: LineIx) -> Bytes<'_> {
        match self.lines[line as usize] {
            Line::Text(start, length) => Bytes::Text(&self.text[start..][..length as usize]),
            Line::Blob(blob) => Bytes::Blob(self.blobs[blob].0, self.blobs[blob].1),
            Line::Copy(original) => self.bytes(original),
        }
    }

    /// The operation that gets the credit for a line.
    pub fn writer(&self, line: LineIx) -> OpId {
        let line = self.original(line);
        let node = &self.all[self.all.partition_point(|node| node.lines.end <= line)];
        let (number, credits) = (line - node.lines.start, node.credits());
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
        let by_seconds = patch.format == Format::Two && track == TrackKind::Content;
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

    fn add_edit(&mut self, patch: &Patch, (id, edit): (EditId, &Edit), depth: u32, may_copy: u64) {
        let lengths = |it: &Self| [it.gaps.len(), it.lines.len(), it.hunks.len(), it.spends.len()];
        let (starts, manner) = (lengths(self), edit.terms().manner);
        let may_settle = |it: &Self, settled: Ix| {
            let is_claimed = patch.is_claimed() && manner != Manner::Loose;
            (settled != 0 || patch.format == Format::Two) && (is_claimed || !it.node(settled).is_claimed())
        };
        let named = self
            .spell_out(edit, may_copy)
            .filter(|[settles, _]| settles.iter().all(|&it| may_settle(self, it)));
        if named.is_none() {
            self.gaps.truncate(starts[0]);
            self.lines.truncate(starts[1]);
            self.hunks.truncate(starts[2]);
            self.spends.truncate(starts[3]);
        }
        let (ends, well_formed) = (lengths(self), named.is_some());
        let [gaps, lines, hunks, spends] = [0, 1, 2, 3].map(|list| starts[list] as u32..ends[list] as u32);
        let [settles, keeps] = named.unwrap_or_default().map(|edits| {
            self.named.extend(&edits);
            (self.named.len() - edits.len()) as u32..self.named.len() as u32
        });
        let (stamp, format, in_claim) = (patch.stamp, patch.format, patch.is_claimed());
        let whole = (self.track == TrackKind::Name || !edit.terms().credits.is_empty()).then(|| {
            let (author, vouched) = (patch.author, patch.vouched.clone());
            Box::new((Source { edit: id, author, vouched, stamp, receipt: Receipt::default() }, edit.clone()))
        });
        self.all.push(Node {
            id,
            stamp,
            depth,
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
    fn spell_out(&mut self, edit: &Edit, mut may_copy: u64) -> Option<[Vec<Ix>; 2]> {
        let first_spent = self.spends.len();
        match edit {
            Edit::Create { content, .. } => {
                let pieces = if self.track == TrackKind::Content { content.as_slice() } else { &[] };
                self.add_hunk(Vec::new(), pieces, &mut may_copy)?;
            }
            Edit::Content { hunks, .. } => {
                for hunk in hunks {
                    self.add_hunk(self.run_of_gaps(&hunk.spends)?, &hunk.lines, &mut may_copy)?;
                }
            }
            Edit::Name { change: Some(change), .. } => {
                let slot = self.run_of_gaps(&[Span { edit: change.spends, start: 0, count: 1 }])?;
                self.add_hunk(slot, &[], &mut may_copy)?;
            }
            Edit::Name { change: None, .. } => {}
        }
        let find = |ids: &[EditId]| ids.iter().map(|&id| self.find(id)).collect::<Option<Vec<Ix>>>();
        let (mut settles, keeps, spent) =
            (find(edit.settles())?, find(edit.keeps())?, &self.spends[first_spent..]);
        settles.sort_unstable();
        let sound = spent.iter().collect::<Set<_>>().len() == spent.len()
            && settles.is_sorted_by(|a, b| a < b)
            && keeps.iter().all(|&kept| self.node(kept).well_formed);
        sound.then_some([settles, keeps])
    }

    /// The gaps of these spans, if there are any, they all exist, and each shares a line with the next.
    fn run_of_gaps(&self, spans: &[Span]) -> Option<Vec<GapIx>> {
        let mut gaps: Vec<GapIx> = Vec::new();
        for span in spans {
            for gap in among(&self.node(self.find(span.edit)?).gaps, span)? {
                let before = self.gaps[gap as usize].before;
                if gaps
                    .last()
                    .is_some_and(|&last| before.is_none() || self.gaps[last as usize].after != before)
                {
                    return None;
                }
                gaps.push(gap);
            }
        }
        (!gaps.is_empty()).then_some(gaps)
    }

    fn add_hunk(&mut self, spends: Vec<GapIx>, pieces: &[Piece], may_copy: &mut u64) -> Option<()> {
        let first = self.lines.len() as LineIx;
        for piece in pieces {
            match piece {
                Piece::Text(text) => split_lines(text).for_each(|line| {
                    self.lines.push(Line::Text(self.text.len(), line.len() as u32));
                    self.text.extend_from_slice(line);
                }),
                Piece::Blob(blob) => {
                    self.lines.push(Line::Blob(self.blobs.len()));
                    self.blobs.push((blob.size, blob.hash));
                }
                Piece::Copy(span) => {
                    for line in among(&self.node(self.find(span.edit)?).lines, span)? {
                        match self.lines[line as usize] {
                            Line::Text(_, length) => *may_copy = may_copy.checked_sub(length.into())?,
                            Line::Blob(_) => {}
                            Line::Copy(_) => return None,
                        }
                        self.lines.push(Line::Copy(line));
                    }
                }
            }
        }
        let (maker, lines) = (self.all.len() as Ix, first..self.lines.len() as LineIx);
        let before = spends.first().and_then(|&gap| self.gaps[gap as usize].before);
        let after = spends.last().and_then(|&gap| self.gaps[gap as usize].after);
        let row = Vec::from_iter([before].into_iter().chain(lines.clone().map(Some)).chain([after]));
        for pair in row.windows(2) {
            if let [Some(upper), Some(lower)] = *pair
                && (!matches!(self.bytes(upper), Bytes::Text([.., b'\n']))
                    || matches!(self.bytes(lower), Bytes::Blob(..)))
            {
                return None;
            }
        }
        self.gaps.extend(row.windows(2).map(|pair| Gap { maker, before: pair[0], after: pair[1] }));
        self.hunks.push((spends.len() as u32, lines.len() as u32));
        self.spends.extend(spends);
        Some(())
    }
}

/// The span's part of an edit's gaps or lines, if the edit has them all.
fn among(own: &Range<u32>, span: &Span) -> Option<Range<u32>> {
    let end = span.start.checked_add(span.count).filter(|&end| end as usize <= own.len())?;
    Some(own.start + span.start..own.start + end)
}
