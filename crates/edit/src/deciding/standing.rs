//! The lines that stand in a view. A decision seldom looks beyond its conflict's stretches, so the rest of a file is
//! spelt out only if something asks for it.

use std::cell::OnceCell;
use std::ops::{Deref, Range};

use ogv_core::{EditId, FileView, Source, SourceIx, Span};
use rustc_hash::FxHashSet;

use crate::LineStarts;
use crate::deciding::contest::{contenders, sides};
use crate::text::line::{Line, LineId, lines_in, lines_of};
use crate::text::line_set::LineSet;

/// After so many searches for one writer's lines, it is cheaper to take in everybody's.
const SEARCHES: usize = 64;

/// The stretches of all sides, as places among the view's lines, in order. Those that meet are joined.
fn stretches(view: &FileView) -> Vec<Range<u32>> {
    let place = |line: u32| line.saturating_sub(view.first_line);
    let mut all =
        Vec::from_iter(contenders(view).flat_map(sides).map(|it| place(it.at.start)..place(it.at.end)));
    all.sort_unstable_by_key(|at| at.start);
    all.dedup_by(|next, last| {
        let meets = next.start <= last.end;
        last.end = if meets { last.end.max(next.end) } else { last.end };
        meets
    });
    all
}

/// The part of `runs` at each of some places, which are in order.
fn parts(
    mut runs: &[Span<SourceIx>],
    places: impl Iterator<Item = Range<u32>>,
) -> impl Iterator<Item = Vec<Span<SourceIx>>> {
    let mut passed = 0;
    places.map(move |mut wanted| {
        let mut found = Vec::new();
        while let Some(run) = runs.first().filter(|_| !wanted.is_empty()) {
            let skip = wanted.start - passed;
            if skip >= run.count {
                (runs, passed) = (&runs[1..], passed + run.count);
                continue;
            }
            let count = (run.count - skip).min(wanted.end - wanted.start);
            found.push(Span { start: run.start + skip, count, ..*run });
            wanted.start += count;
        }
        found
    })
}

/// The edits that have a part in a view's conflicts, with repeats: the contenders, the writers of their sides, and all
/// who have left a line or a gap in the stretches of those.
pub fn involved(view: &FileView) -> impl Iterator<Item = &Source> {
    let stretches = stretches(view);
    let mut runs = Vec::from_iter(parts(&view.lines.origins, stretches.iter().cloned()).flatten());
    runs.extend(parts(&view.gaps, stretches.iter().map(|at| at.start..at.end + 1)).flatten());
    runs.extend(
        contenders(view).flat_map(sides).flat_map(|it| it.base.origins.iter().chain(&it.lines.origins)),
    );
    let writers = runs.into_iter().map(|run| run.edit);
    writers.chain(contenders(view).map(|each| each.source)).map(|source| view.source(source))
}

/// As a list, it has every line. Its own methods cost only the lines that they give, within the conflicts' stretches.
pub(crate) struct Standing<'a> {
    view: &'a FileView,
    len: usize,
    /// Each stretch, with the place of its first line.
    contested: Vec<(usize, Vec<Line<'a>>)>,
    all: OnceCell<Vec<Line<'a>>>,
}

impl<'a> Standing<'a> {
    pub fn of(view: &'a FileView) -> Self {
        let (lines, stretches) = (&view.lines, stretches(view));
        let starts = LineStarts::of(if stretches.is_empty() { &[] } else { &lines.text });
        let spell = |(at, runs): (&Range<u32>, Vec<_>)| {
            let text = &lines.text[starts.get(at.start as usize)..];
            (at.start as usize, lines_in(view, text, lines.blob.as_ref(), runs).collect())
        };
        let contested = stretches.iter().zip(parts(&lines.origins, stretches.iter().cloned())).map(spell);
        let len = lines.origins.iter().map(|run| run.count as usize).sum();
        Self { view, len, contested: contested.collect(), all: OnceCell::new() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn within(&self, places: Range<usize>) -> &[Line<'a>] {
        let stretch =
            self.contested[..self.contested.partition_point(|(first, _)| *first <= places.start)].last();
        let known = stretch.and_then(|(first, lines)| lines.get(places.start - first..places.end - first));
        known.unwrap_or_else(|| &self[places])
    }

    pub fn at(&self, place: usize) -> &Line<'a> {
        &self.within(place..place + 1)[0]
    }

    /// The places of those of `lines` that stand, ascending.
    pub fn places_of(&self, lines: &FxHashSet<LineId>) -> Vec<usize> {
        let (writers, mut places, mut first) =
            (FxHashSet::from_iter(lines.iter().map(|id| mark(&id.0))), Vec::new(), 0);
        for run in &self.view.lines.origins {
            let writer = &self.view.source(run.edit).edit;
            if writers.contains(&mark(writer)) {
                let numbered = (first..).zip(run.start..run.start + run.count);
                places.extend(numbered.filter(|it| lines.contains(&(*writer, it.1))).map(|(place, _)| place));
            }
            first += run.count as usize;
        }
        places
    }
}

impl<'a> Deref for Standing<'a> {
    type Target = Vec<Line<'a>>;

    fn deref(&self) -> &Self::Target {
        self.all.get_or_init(|| lines_of(self.view, &self.view.lines))
    }
}

/// Few writers share it.
fn mark(writer: &EditId) -> u32 {
    u32::from_le_bytes(writer.op.0.as_chunks().0[0])
}

/// A set that starts as the lines of a view. It takes in each writer's when it is first asked about one of them.
pub(crate) struct Present<'a> {
    view: &'a FileView,
    /// That of each run's writer. Empty once all are taken in.
    marks: Vec<u32>,
    taken_in: Vec<u32>,
    lines: LineSet,
}

impl<'a> Present<'a> {
    pub fn of(view: &'a FileView) -> Self {
        let marks = view.lines.origins.iter().map(|run| mark(&view.source(run.edit).edit)).collect();
        Self { view, marks, taken_in: Vec::new(), lines: LineSet::default() }
    }

    fn take_in(&mut self, writer: &EditId) {
        let own = mark(writer);
        if self.marks.is_empty() || self.taken_in.contains(&own) {
            return;
        } else if self.taken_in.len() == SEARCHES {
            return self.take_in_the_rest();
        }
        self.taken_in.push(own);
        // `contains` compares many at once.
        let chunks = self.marks.chunks(64).zip(self.view.lines.origins.chunks(64));
        for (marks, runs) in chunks.filter(|(marks, _)| marks.contains(&own)) {
            self.lines.add_runs(self.view, marks.iter().zip(runs).filter(|it| *it.0 == own).map(|it| it.1));
        }
    }

    fn take_in_the_rest(&mut self) {
        let runs = std::mem::take(&mut self.marks).into_iter().zip(&self.view.lines.origins);
        self.lines.add_runs(self.view, runs.filter(|it| !self.taken_in.contains(&it.0)).map(|it| it.1));
    }

    /// Says whether it is new.
    pub fn insert(&mut self, id: LineId) -> bool {
        self.take_in(&id.0);
        self.lines.insert(id)
    }

    pub fn remove(&mut self, id: &LineId) {
        self.take_in(&id.0);
        self.lines.remove(id);
    }

    pub fn extend(&mut self, ids: impl IntoIterator<Item = LineId>) {
        ids.into_iter().for_each(|id| _ = self.insert(id));
    }

    /// A part of it that has each of `ids` which it has, and that is empty only if it is.
    pub fn enough_for(mut self, ids: impl IntoIterator<Item = LineId>) -> LineSet {
        ids.into_iter().for_each(|id| self.take_in(&id.0));
        if self.lines.is_empty() {
            self.take_in_the_rest();
        }
        self.lines
    }
}
