//! The edits of one track, spelled out gap by gap and line by line: their depth, and whether they are well formed.

use alloc::{vec, vec::Vec};
use core::ops::Range;

use ogv_core::{Blob, Edit, EditId, Entry, FileId, Format, OpId, Patch, Piece, Span, TrackKind, split_lines};

use super::marks::{Class, Marks};
use crate::{Map, Set, copy_bytes};

/// An index into [`Edits::all`], where parents come first.
pub type Ix = u32;
/// The edit that made a line or a gap, and its number there.
pub type Made = (Ix, u32);

#[derive(Clone, Copy, PartialEq)]
pub enum Line<'a> {
    Text(&'a [u8]),
    Blob(&'a Blob),
    Copy(Made),
}

#[derive(Clone, Copy)]
pub struct Gap {
    pub before: Option<Made>,
    pub after: Option<Made>,
}

pub struct Node<'a> {
    pub id: EditId,
    pub patch: &'a Patch,
    pub edit: &'a Edit,
    pub depth: u32,
    pub class: Class,
    pub well_formed: bool,
    /// Empty unless it is well formed.
    pub parts: Parts<'a>,
}

#[derive(Default)]
pub struct Parts<'a> {
    /// The gaps that each hunk spends, and the numbers of its new lines. A rename is a hunk with no lines.
    pub hunks: Vec<(Vec<Made>, Range<u32>)>,
    pub lines: Vec<Line<'a>>,
    pub gaps: Vec<Gap>,
    /// Ascending.
    pub settles: Vec<Ix>,
    /// Ascending, without repeats.
    pub needs: Vec<Ix>,
}

pub struct Edits<'a> {
    /// Empty if the file was never created. Otherwise the first creates it.
    pub all: Vec<Node<'a>>,
    by_id: Map<EditId, Ix>,
}

/// Each operation once, with its depth, parents first.
fn with_depths<'a>(track: TrackKind, patches: impl Iterator<Item = &'a Patch>) -> Vec<(u32, &'a Patch)> {
    let (mut depths, mut sorted) = (Map::<OpId, (&Patch, Option<u32>)>::default(), Vec::new());
    let mut todo: Vec<&Patch> =
        patches.filter(|patch| depths.insert(patch.op, (patch, None)).is_none()).collect();
    todo.reverse();
    while let Some(patch) = todo.pop() {
        if depths[&patch.op].1.is_some() {
            continue;
        }
        let parents: Vec<_> = patch.parents.iter().filter_map(|parent| depths.get(parent).copied()).collect();
        if parents.iter().all(|(_, depth)| depth.is_some()) {
            let by_seconds = patch.format == Format::Two && track == TrackKind::Content;
            let lent = |&(parent, depth): &(&Patch, Option<u32>)| {
                Some(depth? + u32::from(!by_seconds || parent.stamp / 1000 != patch.stamp / 1000))
            };
            let depth = parents.iter().filter_map(lent).max().unwrap_or(0);
            depths.insert(patch.op, (patch, Some(depth)));
            sorted.push((depth, patch));
        } else {
            todo.push(patch);
            todo.extend(parents.iter().filter(|(_, depth)| depth.is_none()).map(|(parent, _)| parent));
        }
    }
    sorted
}

impl<'a> Edits<'a> {
    pub fn new(file: FileId, track: TrackKind, patches: &'a [Patch]) -> Self {
        let mut edits = Self { all: Vec::new(), by_id: Map::default() };
        let creates = |patch: &Patch| {
            let is_create =
                |(index, edit): &(u32, Edit)| *index == file.0.index && matches!(edit, Edit::Create { .. });
            patch.op == file.0.op && patch.edits.iter().any(is_create)
        };
        if !patches.iter().any(creates) {
            return edits;
        }
        let marks = Marks::new(track, patches);
        let has_edits = |patch: &&Patch| patch.edits.iter().any(|(_, edit)| edit.is_on(track));
        // The `Create` is a parent of all the others, so it comes first.
        for (depth, patch) in with_depths(track, patches.iter().filter(has_edits)) {
            let with_hunks = patch.edits.iter().filter(|(_, edit)| !edit.hunks().is_empty()).count();
            for (index, edit) in patch.edits.iter().filter(|(_, edit)| edit.is_on(track)) {
                let id = EditId { op: patch.op, index: *index };
                let class = marks.class(id, patch, edit);
                let may_settle = |&settled: &Ix| {
                    (settled != 0 || patch.format == Format::Two)
                        && (class.claimed || !edits.node(settled).class.claimed)
                };
                let parts = edits.spell_out(edit, track, copy_bytes(patch.format) / with_hunks.max(1) as u64);
                let parts = parts.filter(|parts| parts.settles.iter().all(may_settle));
                edits.by_id.insert(id, edits.all.len() as Ix);
                edits.all.push(Node {
                    id,
                    patch,
                    edit,
                    depth,
                    class,
                    well_formed: parts.is_some(),
                    parts: parts.unwrap_or_default(),
                });
            }
        }
        edits
    }

    pub fn node(&self, edit: Ix) -> &Node<'a> {
        &self.all[edit as usize]
    }

    /// The line with its bytes, and the edit that has those with its number there.
    pub fn written(&self, (edit, number): Made) -> (Line<'a>, Made) {
        match self.node(edit).parts.lines[number as usize] {
            Line::Copy(original) => self.written(original),
            line => (line, (edit, number)),
        }
    }

    /// The operation that gets the credit for a line whose bytes this edit has.
    pub fn writer(&self, (edit, number): Made) -> OpId {
        let (node, credits) = (self.node(edit), &self.node(edit).edit.terms().credits);
        let credit = credits[..credits.partition_point(|credit| credit.first <= number)].last();
        credit.filter(|it| number - it.first < it.lines.count).map_or(node.id.op, |it| it.lines.edit.op)
    }

    /// The entry that a name edit sets. `None` for a delete.
    pub fn entry(&self, edit: Ix) -> Option<&'a Entry> {
        self.node(edit).edit.entry()
    }

    /// `None` if the edit is malformed.
    fn spell_out(&self, edit: &'a Edit, track: TrackKind, mut may_copy: u64) -> Option<Parts<'a>> {
        let mut parts = Parts::default();
        let (settles, keeps): (&[EditId], &[EditId]) = match edit {
            Edit::Create { content, .. } => {
                let pieces = if track == TrackKind::Content { content.as_slice() } else { &[] };
                self.add_hunk(&mut parts, Vec::new(), pieces, &mut may_copy)?;
                (&[], &[])
            }
            Edit::Content { hunks, settles, keeps, .. } => {
                for hunk in hunks {
                    self.add_hunk(&mut parts, self.run_of_gaps(&hunk.spends)?, &hunk.lines, &mut may_copy)?;
                }
                (settles, keeps)
            }
            Edit::Name { change, settles, keeps, .. } => {
                if let Some(change) = change {
                    let slot = self.run_of_gaps(&[Span { edit: change.spends, start: 0, count: 1 }])?;
                    self.add_hunk(&mut parts, slot, &[], &mut may_copy)?;
                }
                (settles, keeps)
            }
        };
        let find =
            |ids: &[EditId]| ids.iter().map(|id| self.by_id.get(id).copied()).collect::<Option<Vec<Ix>>>();
        (parts.settles, parts.needs) = (find(settles)?, find(keeps)?);
        let spent = || parts.hunks.iter().flat_map(|(gaps, _)| gaps);
        parts.needs.extend(spent().map(|&(maker, _)| maker));
        parts.needs.sort_unstable();
        parts.needs.dedup();
        parts.settles.sort_unstable();
        let sound = spent().collect::<Set<_>>().len() == spent().count()
            && parts.settles.is_sorted_by(|a, b| a < b)
            && parts.needs.iter().all(|&need| self.node(need).well_formed);
        sound.then_some(parts)
    }

    fn gap(&self, (maker, number): Made) -> Option<Gap> {
        self.node(maker).parts.gaps.get(number as usize).copied()
    }

    /// The gaps of these spans, if there are any, they all exist, and each shares a line with the next.
    fn run_of_gaps(&self, spans: &[Span]) -> Option<Vec<Made>> {
        let mut gaps: Vec<Made> = vec![];
        for span in spans {
            let maker = *self.by_id.get(&span.edit)?;
            for number in span.start..span.start.checked_add(span.count)? {
                let before = self.gap((maker, number))?.before;
                if gaps
                    .last()
                    .is_some_and(|&last| before.is_none() || self.gap(last).unwrap().after != before)
                {
                    return None;
                }
                gaps.push((maker, number));
            }
        }
        (!gaps.is_empty()).then_some(gaps)
    }

    fn add_hunk(
        &self,
        parts: &mut Parts<'a>,
        spends: Vec<Made>,
        pieces: &'a [Piece],
        may_copy: &mut u64,
    ) -> Option<()> {
        let first = parts.lines.len() as u32;
        for piece in pieces {
            match piece {
                Piece::Text(text) => parts.lines.extend(split_lines(text).map(Line::Text)),
                Piece::Blob(blob) => parts.lines.push(Line::Blob(blob)),
                Piece::Copy(span) => {
                    let origin = *self.by_id.get(&span.edit)?;
                    for number in span.start..span.start.checked_add(span.count)? {
                        match self.node(origin).parts.lines.get(number as usize)? {
                            Line::Text(text) => *may_copy = may_copy.checked_sub(text.len() as u64)?,
                            Line::Blob(_) => {}
                            Line::Copy(_) => return None,
                        }
                        parts.lines.push(Line::Copy((origin, number)));
                    }
                }
            }
        }
        let (own, numbers) = (self.all.len() as Ix, first..parts.lines.len() as u32);
        let before = spends.first().and_then(|&gap| self.gap(gap)?.before);
        let after = spends.last().and_then(|&gap| self.gap(gap)?.after);
        let row: Vec<_> =
            [before].into_iter().chain(numbers.clone().map(|n| Some((own, n)))).chain([after]).collect();

        let line = |(edit, number): Made| match if edit == own {
            parts.lines[number as usize]
        } else {
            Line::Copy((edit, number))
        } {
            Line::Copy(other) => self.written(other).0,
            line => line,
        };
        for pair in row.windows(2) {
            if let [Some(upper), Some(lower)] = *pair
                && (!matches!(line(upper), Line::Text([.., b'\n'])) || matches!(line(lower), Line::Blob(_)))
            {
                return None;
            }
        }
        parts.gaps.extend(row.windows(2).map(|pair| Gap { before: pair[0], after: pair[1] }));
        parts.hunks.push((spends, numbers));
        Some(())
    }
}
