//! What a track knows of one edit: its fixed shape, and where it stands now.
//!
//! A name edit has the shape of a content edit with one hunk and no lines, so one rule serves both tracks.

use alloc::{boxed::Box, vec::Vec};
use core::cmp::Reverse;
use core::ops::Range;

use ogv_core::{Blob, EditId, Entry, Source, Span};
use serde::{Deserialize, Serialize};

use super::runs::{NONE, Run};
use super::spending::{Spending, Spent};

/// An edit, by its order of arrival. All that an edit refers to has a lower number. No answer depends on it.
pub type Ref = u32;
pub const CREATE: Ref = 0;
/// The index, among an edit's slots, of its right to apply.
pub const RIGHT: u32 = u32::MAX - 1;

pub fn right_of(edit: Ref) -> Span<Ref> {
    Span { edit, start: RIGHT, count: 1 }
}

/// The greater is the stronger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(u32, bool, Reverse<(u64, EditId)>);

/// The start of a record, which can be decoded alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub source: Source,
    pub depth: u32,
    pub decides: bool,
    /// The edits that its operation has on this track.
    pub siblings: Range<Ref>,
    pub locator: u64,
}

impl Header {
    pub fn rank(&self) -> Rank {
        Rank(self.depth, self.decides, Reverse((self.source.stamp, self.source.edit)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub header: Header,
    pub shape: Shape,
    pub standing: Standing,
    pub spent: Spending,
    /// The applied edit, other than itself, that spends its right to apply.
    pub settled_by: Option<Ref>,
    /// The applied edits that keep it.
    pub kept_by: Vec<Ref>,
    /// The edits that have it as their witness, and some that once did.
    pub holds: Vec<Ref>,
    /// Every drop that settles it, applied or not. They are open while it is applied.
    pub dropped_by: Vec<Ref>,
    /// How many edits earlier the one came that was strongest until this arrived.
    pub past_deepest: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Applied,
    /// Held, for as long as this stronger edit, which cannot stand with it, is applied.
    Behind(Ref),
    /// Only while a patch is being added.
    Unplaced,
    /// With all that it needs, it spends a slot twice. Not every such edit is found out.
    Contradictory,
    Malformed,
    /// As if it had never come. Only in a track that has been rewound.
    Withdrawn,
}

/// Empty for a malformed edit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shape {
    pub hunks: Vec<Hunk>,
    /// The gaps that the hunks spend. Each span is as long as it can be within one hunk of its maker.
    pub spends: Vec<Span<Ref>>,
    /// Its new lines, in order: the number of the first in each piece, and who first wrote them.
    pub pieces: Vec<(u32, Span<Ref>)>,
    /// Ascending.
    pub settles: Vec<Ref>,
    /// Ascending.
    pub keeps: Vec<Ref>,
    pub blob: Option<Box<Blob>>,
    pub name: Option<Box<Name>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Name {
    /// The entry that it sets, or for a delete the last one before it.
    pub entry: Entry,
    pub deletes: bool,
    /// Ascending.
    pub seen: Vec<EditId>,
}

impl Name {
    pub fn live_entry(&self) -> Option<&Entry> {
        (!self.deletes).then_some(&self.entry)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hunk {
    /// Its part of [`Shape::spends`].
    pub spends: Range<u32>,
    pub first_gap: u32,
    pub lines: u32,
    /// How its last line ends. The others are whole.
    pub ending: Ending,
    /// The lines on either side. `None` is the start or the end of the file.
    pub before: Option<Line>,
    pub after: Option<Line>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub maker: Ref,
    pub number: u32,
    /// The edit that first wrote it, and its number there.
    pub origin: (Ref, u32),
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Whole,
    /// It lacks `\n`, so nothing may follow it.
    Unfinished,
    /// Nothing may follow it or come before it.
    Blob,
}

impl Hunk {
    pub fn last_gap(&self) -> u32 {
        self.first_gap + self.lines
    }

    pub fn gaps(&self, maker: Ref) -> Span<Ref> {
        Span { edit: maker, start: self.first_gap, count: self.lines + 1 }
    }
}

impl Record {
    pub fn new(header: Header, shape: Option<Shape>, past_deepest: u32) -> Self {
        let standing = if shape.is_some() { Standing::Unplaced } else { Standing::Malformed };
        let (spent, kept_by, holds, dropped_by) = Default::default();
        let shape = shape.unwrap_or_default();
        Self { header, shape, standing, spent, settled_by: None, kept_by, holds, dropped_by, past_deepest }
    }

    pub fn id(&self) -> EditId {
        self.header.source.edit
    }

    pub fn applied(&self) -> bool {
        self.standing == Standing::Applied
    }

    /// Whether decoding it would cost more than adding an edit does.
    pub fn is_large(&self) -> bool {
        let lists = [&self.kept_by, &self.holds, &self.dropped_by, &self.shape.settles, &self.shape.keeps];
        let seen = self.shape.name.as_ref().map_or(0, |name| name.seen.len());
        let items = self.spent.len() + self.shape.spends.len() + self.shape.pieces.len() + seen;
        items + lists.map(Vec::len).iter().sum::<usize>() > 256
    }

    pub fn malformed(&self) -> bool {
        self.standing == Standing::Malformed
    }

    /// Which applied hunks spend any of these gaps of its own.
    pub fn spent_among(&self, gaps: Span<Ref>) -> impl Iterator<Item = &Spent> {
        self.spent.from(gaps.start).take_while(move |spent| spent.start < gaps.start + gaps.count)
    }

    /// The applied edits that spend any of these slots of its own, each with the lowest slot that it has.
    pub fn spenders(&self, slots: Span<Ref>) -> impl Iterator<Item = (u32, Ref)> {
        let of_right = if self.applied() { Some(slots.edit) } else { self.settled_by };
        let of_right = of_right.filter(|_| slots.start == RIGHT).map(|by| (RIGHT, by));
        self.spent_among(slots).map(move |spent| (spent.start.max(slots.start), spent.by)).chain(of_right)
    }

    /// The applied edits that need it, with repeats.
    pub fn dependents(&self) -> impl Iterator<Item = Ref> {
        self.spent.from(0).map(|spent| spent.by).chain(self.kept_by.iter().copied())
    }
}

impl Shape {
    /// With repeats.
    pub fn needs(&self) -> impl Iterator<Item = Ref> {
        self.spends.iter().map(|span| span.edit).chain(self.keeps.iter().copied())
    }

    /// Every slot that it spends but its own right to apply.
    pub fn others_slots(&self) -> impl Iterator<Item = Span<Ref>> {
        self.spends.iter().copied().chain(self.settles.iter().copied().map(right_of))
    }

    pub fn slots(&self, own: Ref) -> impl Iterator<Item = Span<Ref>> {
        self.others_slots().chain([right_of(own)])
    }

    pub fn spends_of(&self, hunk: &Hunk) -> &[Span<Ref>] {
        &self.spends[hunk.spends.start as usize..hunk.spends.end as usize]
    }

    pub fn gap_count(&self) -> u32 {
        self.hunks.last().map_or(0, |hunk| hunk.last_gap() + 1)
    }

    /// The index of the hunk that made this gap, or the next one if there is none.
    pub fn hunk_of(&self, gap: u32) -> usize {
        self.hunks.partition_point(|hunk| hunk.last_gap() < gap)
    }

    /// Who first wrote these of its lines, as far as it has them.
    pub fn origins(&self, lines: Range<u32>) -> impl Iterator<Item = Span<Ref>> {
        let first = self.pieces.partition_point(|(first, piece)| first + piece.count <= lines.start);
        self.pieces[first..].iter().map_while(move |&(first, piece)| {
            let (from, to) = (lines.start.max(first), lines.end.min(first + piece.count));
            (from < to).then(|| Span { start: piece.start + (from - first), count: to - from, ..piece })
        })
    }

    pub fn line_before(&self, own: Ref, gap: u32) -> Option<Line> {
        let hunk = &self.hunks[self.hunk_of(gap)];
        if gap == hunk.first_gap { hunk.before } else { self.line_after(own, gap - 1) }
    }

    pub fn line_after(&self, own: Ref, gap: u32) -> Option<Line> {
        let index = self.hunk_of(gap);
        let hunk = &self.hunks[index];
        if gap == hunk.last_gap() {
            return hunk.after;
        }
        let number = gap - index as u32;
        let origin = self.origins(number..number + 1).next().expect("a hunk has its lines");
        let ending = if gap + 1 == hunk.last_gap() { hunk.ending } else { Ending::Whole };
        Some(Line { maker: own, number, origin: (origin.edit, origin.start), ending })
    }

    /// Appends these gaps of one of its hunks, each with the line after it.
    pub fn lay_out(&self, gaps: Span<Ref>, out: &mut Vec<Run>) {
        let index = self.hunk_of(gaps.start);
        let (hunk, end) = (&self.hunks[index], gaps.start + gaps.count);
        let mut gap = gaps.start;
        let mut push = |(origin, line), count| {
            out.push(Run { maker: gaps.edit, gap, count, origin, line, at: NONE });
            gap += count;
        };
        for lines in self.origins(gaps.start - index as u32..end.min(hunk.last_gap()) - index as u32) {
            push((lines.edit, lines.start), lines.count);
        }
        if end > hunk.last_gap() {
            push(hunk.after.map_or((NONE, 0), |line| line.origin), 1);
        }
    }
}

/// Whether any slot is in two of these spans.
pub fn overlap(mut slots: Vec<Span<Ref>>) -> bool {
    slots.sort_unstable();
    slots.windows(2).any(|pair| pair[0].edit == pair[1].edit && pair[0].start + pair[0].count > pair[1].start)
}

/// Appends `span`, as part of the last one if it continues it.
pub fn extend_spans<R: PartialEq>(spans: &mut Vec<Span<R>>, span: Span<R>) {
    match spans.last_mut() {
        Some(last) if last.edit == span.edit && last.start + last.count == span.start => {
            last.count += span.count
        }
        _ => spans.push(span),
    }
}
