//! A set of lines. Most of a large file is long runs by one writer, which take a bit for each line here.

use ogv_core::{EditId, FileView, SourceIx, Span};
use rustc_hash::FxHashMap;

use crate::text::line::LineId;

/// By writer and block of numbers. No block is empty.
#[derive(Default)]
pub(crate) struct LineSet(FxHashMap<(EditId, u32), u64>);

fn place((writer, number): LineId) -> ((EditId, u32), u64) {
    ((writer, number / u64::BITS), 1 << (number % u64::BITS))
}

impl LineSet {
    /// The lines of some runs of a view's origins.
    pub fn of<'a>(view: &FileView, runs: impl IntoIterator<Item = &'a Span<SourceIx>>) -> Self {
        let mut set = Self::default();
        set.add_runs(view, runs.into_iter());
        set
    }

    pub fn add_runs<'a>(&mut self, view: &FileView, runs: impl Iterator<Item = &'a Span<SourceIx>>) {
        self.0.reserve(runs.size_hint().0);
        runs.for_each(|run| self.add_run(view.source(run.edit).edit, run.start..run.start + run.count));
    }

    fn add_run(&mut self, writer: EditId, mut numbers: std::ops::Range<u32>) {
        while !numbers.is_empty() {
            let first = numbers.start % u64::BITS;
            let count = (u64::BITS - first).min(numbers.end - numbers.start);
            *self.0.entry(place((writer, numbers.start)).0).or_default() |=
                u64::MAX >> (u64::BITS - count) << first;
            numbers.start += count;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, id: &LineId) -> bool {
        let (block, bit) = place(*id);
        self.0.get(&block).is_some_and(|bits| bits & bit != 0)
    }

    /// Says whether it is new.
    pub fn insert(&mut self, id: LineId) -> bool {
        let (block, bit) = place(id);
        let bits = self.0.entry(block).or_default();
        std::mem::replace(bits, *bits | bit) & bit == 0
    }

    pub fn remove(&mut self, id: &LineId) {
        let (block, bit) = place(*id);
        match self.0.get_mut(&block) {
            Some(bits) if *bits == bit => _ = self.0.remove(&block),
            Some(bits) => *bits &= !bit,
            None => {}
        }
    }
}

impl Extend<LineId> for LineSet {
    fn extend<I: IntoIterator<Item = LineId>>(&mut self, ids: I) {
        let mut blocks = Vec::<((EditId, u32), u64)>::new();
        for (block, bit) in ids.into_iter().map(place) {
            match blocks.last_mut() {
                Some((last, bits)) if *last == block => *bits |= bit,
                _ => blocks.push((block, bit)),
            }
        }
        self.0.reserve(blocks.len());
        blocks.into_iter().for_each(|(block, bits)| *self.0.entry(block).or_default() |= bits);
    }
}

impl FromIterator<LineId> for LineSet {
    fn from_iter<I: IntoIterator<Item = LineId>>(ids: I) -> Self {
        let mut set = Self::default();
        set.extend(ids);
        set
    }
}

#[test]
fn a_run_is_the_same_as_its_lines() {
    let writer = EditId::default();
    for (start, end) in (0..140).flat_map(|start| (start..200).map(move |end| (start, end))) {
        let mut set = LineSet::default();
        set.add_run(writer, start..end);
        assert_eq!(set.0, LineSet::from_iter((start..end).map(|number| (writer, number))).0);
    }
}
