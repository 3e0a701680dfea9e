//! The stretches of a file around some gaps, as they were before other edits spent those gaps.
//!
//! Each stretch starts as the gaps themselves, and grows at either end until it meets a line that is still in the
//! file. Where the line at an end is gone, the hunk that removed it says which lines stood beyond it. So the cost
//! follows the size of the stretch, however often its lines have been rewritten since.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use ogv_core::{Result, Span};

use super::budget::Budget;
use super::reader::Reader;
use crate::Map;
use crate::track::Lookup;
use crate::track::record::{Line, Ref};
use crate::track::runs::{NONE, Run, Runs};

/// The one gap of a file whose `Create` is not applied.
pub const NO_FILE: Span<Ref> = Span { edit: NONE, start: 0, count: 1 };

/// A line's maker and its number there. `None` is the start or the end of the file.
type LineId = Option<(Ref, u32)>;

/// A gap's maker and its number there.
type Gap = (Ref, u32);

fn id_of(line: Option<Line>) -> LineId {
    line.map(|line| (line.maker, line.number))
}

/// Gaps of one hunk, which make up part of a stretch.
struct Segment {
    gaps: Span<Ref>,
    before: LineId,
    after: LineId,
}

#[derive(Default)]
struct Base {
    segments: Vec<Segment>,
    /// The segments by the line before them, and by the line after.
    below: Map<LineId, usize>,
    above: Map<LineId, usize>,
    /// The number in the file of each line at an end of a segment that is still there.
    live: Map<LineId, u32>,
    /// The others, by the hunk that removed them, each with the gap before it that this hunk spent.
    gone: BTreeMap<(Ref, u32), BTreeMap<Gap, LineId>>,
}

/// The whole file, with the stretches around `roots` as they were and fillers for the rest. A line that is still in
/// the file has its number there as its `at`. `None` if the roots were never in one file, or the budget is spent.
pub fn base_of(reader: &mut Reader, roots: &[Span<Ref>], budget: &mut Budget) -> Result<Option<Runs>> {
    let mut base = Base::default();
    for &root in roots {
        if !base.add(reader, root)? {
            return Ok(None);
        }
    }
    // In the order of their removal, so that two stretches which one hunk joins have both reached it by then.
    while let Some((remover, lines)) = base.gone.pop_first() {
        let Some(spans) = base.beyond(reader, remover, &lines, budget)? else { return Ok(None) };
        for span in spans {
            if !base.add(reader, span)? {
                return Ok(None);
            }
        }
    }
    base.lay_out(reader, budget)
}

impl Base {
    /// `false` if another segment stands there already.
    fn add(&mut self, reader: &mut Reader, gaps: Span<Ref>) -> Result<bool> {
        let shape = &reader.record(gaps.edit)?.shape;
        let before = id_of(shape.line_before(gaps.edit, gaps.start));
        let after = id_of(shape.line_after(gaps.edit, gaps.start + gaps.count - 1));
        let index = self.segments.len();
        self.segments.push(Segment { gaps, before, after });
        for (maker, number) in [before, after].into_iter().flatten() {
            let (front, line) = (reader.record(maker)?.front_of(maker, number), Some((maker, number)));
            let spender = reader
                .record(front.0)?
                .spent_among(Span { edit: front.0, start: front.1, count: 1 })
                .next()
                .copied();
            match spender {
                Some(spent) => self.gone.entry((spent.by, spent.hunk)).or_default().extend([(front, line)]),
                None => {
                    self.live.extend(reader.track.runs.position(front.0, front.1).map(|at| (line, at as u32)))
                }
            }
        }
        Ok(self.below.insert(before, index).is_none() && self.above.insert(after, index).is_none())
    }

    /// The gaps that a hunk spent outside the stretches, given the lines of theirs that it removed.
    fn beyond(
        &self,
        reader: &mut Reader,
        (remover, hunk): (Ref, u32),
        lines: &BTreeMap<Gap, LineId>,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Span<Ref>>>> {
        // The lines at which a stretch ends, by the gap before each, and whether the stretch lies below it.
        let ends = lines
            .iter()
            .map(|(front, line)| (*front, self.below.contains_key(line), self.above.contains_key(line)));
        let ends = BTreeMap::from_iter(
            ends.filter(|(_, below, above)| below != above).map(|(front, below, _)| (front, below)),
        );
        let (shape, mut outside) = (&reader.record(remover)?.shape, Vec::new());
        if ends.is_empty() {
            return Ok(Some(outside));
        }
        let (spends, mut since_last, mut is_outside) =
            (shape.spends_of(&shape.hunks[hunk as usize]), Vec::new(), None);
        for &(mut span) in spends {
            for (&(_, gap), &starts) in
                ends.range((span.edit, span.start)..(span.edit, span.start + span.count))
            {
                if is_outside.replace(!starts) == Some(!starts) {
                    return Ok(None);
                }
                let count = gap + 1 - span.start;
                since_last.push(Span { count, ..span });
                outside.extend(since_last.drain(..).filter(|_| starts));
                span = Span { start: gap + 1, count: span.count - count, ..span };
            }
            since_last.extend((span.count > 0).then_some(span));
        }
        outside.extend(since_last.into_iter().filter(|_| is_outside == Some(true)));
        Ok(budget.spend(spends.len(), 0).then_some(outside))
    }

    fn lay_out(&self, reader: &mut Reader, budget: &mut Budget) -> Result<Option<Runs>> {
        let total = reader.track.runs.line_count() as u32;
        let number = |line: LineId| if line.is_some() { self.live.get(&line).copied() } else { Some(total) };
        let firsts =
            self.segments.iter().filter(|it| it.before.is_none() || !self.above.contains_key(&it.before));
        let starts = firsts
            .map(|first| Some((first.before.map_or(Some(0), |_| Some(number(first.before)? + 1))?, first)));
        let Some(mut starts) = starts.collect::<Option<Vec<_>>>() else { return Ok(None) };
        starts.sort_by_key(|(line, _)| *line);

        let filler = |from: u32, to: u32| Run {
            maker: NONE,
            gap: from,
            count: to - from,
            origin: NONE,
            line: 0,
            at: from,
        };
        let (mut runs, mut next, mut laid) = (Vec::new(), 0, 0);
        for (start, first) in starts {
            if start < next {
                return Ok(None);
            }
            runs.extend((start > next).then(|| filler(next, start)));
            next = start;
            let below = |segment: &&Segment| Some(&self.segments[*self.below.get(&Some(segment.after?))?]);
            for segment in core::iter::successors(Some(first), below) {
                reader.record(segment.gaps.edit)?.shape.lay_out(segment.gaps, &mut runs);
                match number(segment.after) {
                    Some(at) if at < next => return Ok(None),
                    Some(at) => {
                        let last = runs.pop().expect("a segment has a gap");
                        runs.extend((last.count > 1).then(|| last.slice(0, last.count - 1)));
                        runs.push(Run { at, ..last.slice(last.count - 1, 1) });
                        next = at + 1;
                    }
                    None if below(&segment).is_none() => return Ok(None),
                    None => {}
                }
                laid += 1;
            }
        }
        runs.extend((next <= total).then(|| filler(next, total + 1)));
        Ok((laid == self.segments.len() && budget.spend(runs.len(), 0)).then(|| Runs::new(runs)))
    }
}
