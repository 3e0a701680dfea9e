//! A file's gaps and lines in order, as runs in blocks, so that finding or replacing a gap costs the same in any file.

use alloc::{sync::Arc, vec::Vec};

use ogv_core::Span;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::record::Ref;
use super::shared::SharedMap;
use super::warm::warm_end;

pub const NONE: u32 = u32::MAX;
/// A block with more runs is cut into blocks of half as many.
const BLOCK_RUNS: usize = 192;

/// Consecutive gaps of one maker, each with the line after it. The file's last gap has origin `NONE`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub maker: Ref,
    pub gap: u32,
    pub count: u32,
    pub origin: Ref,
    pub line: u32,
    /// A number that goes with the first line and counts on through the others, or `NONE`.
    /// In a track, it is the line's place in the pool.
    pub at: u32,
}

impl Run {
    pub fn gaps(&self) -> Span<Ref> {
        Span { edit: self.maker, start: self.gap, count: self.count }
    }

    pub fn lines(&self) -> Span<Ref> {
        Span { edit: self.origin, start: self.line, count: self.count }
    }

    pub fn has_lines(&self) -> bool {
        self.origin != NONE
    }

    pub fn slice(self, skip: u32, count: u32) -> Run {
        let at = self.at.saturating_add(skip);
        Run { gap: self.gap + skip, line: self.line + skip, at, count, ..self }
    }

    fn holds(&self, maker: Ref, gap: u32) -> bool {
        self.maker == maker && gap.wrapping_sub(self.gap) < self.count
    }

    fn goes_on_as(&self, next: &Run) -> bool {
        let after = self.slice(self.count, next.count);
        after.gaps() == next.gaps() && after.lines() == next.lines() && after.at == next.at
    }
}

#[derive(Clone, Debug, Default)]
pub struct Runs {
    /// In the order of the file. None is empty.
    blocks: Vec<Block>,
    /// Each block's place in `blocks`, by its id.
    places: Vec<u32>,
    /// The id of each run's block, by its maker and first gap. It is empty until there has been a second block.
    index: SharedMap<(Ref, u32), u32>,
    gaps: u64,
}

#[derive(Clone, Debug)]
struct Block {
    id: u32,
    gaps: u64,
    runs: Arc<Vec<Run>>,
}

fn gaps_in(runs: &[Run]) -> u64 {
    runs.iter().map(|run| u64::from(run.count)).sum()
}

fn push(runs: &mut Vec<Run>, run: Run) {
    match runs.last_mut() {
        _ if run.count == 0 => {}
        Some(last) if last.goes_on_as(&run) => last.count += run.count,
        _ => runs.push(run),
    }
}

impl Runs {
    pub fn new(runs: Vec<Run>) -> Self {
        let gaps = gaps_in(&runs);
        let blocks = Vec::from_iter((gaps > 0).then_some(Block { id: 0, gaps, runs: runs.into() }));
        let mut runs = Self { blocks, gaps, ..Self::default() };
        runs.split(0);
        runs
    }

    pub fn iter(&self) -> impl Iterator<Item = &Run> {
        self.blocks.iter().flat_map(|block| block.runs.iter())
    }

    /// The runs from the one that holds this gap of the file, and how far into it that gap is.
    pub fn iter_from(&self, gap: u64) -> (impl Iterator<Item = &Run>, u32) {
        let mut rest = gap;
        let mut passes = |gaps: u64| rest.checked_sub(gaps).inspect(|&less| rest = less).is_some();
        let blocks = &self.blocks[self.blocks.iter().take_while(|block| passes(block.gaps)).count()..];
        let first = blocks.first().map_or(&[][..], |block| &block.runs[..]);
        let first = &first[first.iter().take_while(|run| passes(run.count.into())).count()..];
        (first.iter().chain(blocks.iter().skip(1).flat_map(|block| block.runs.iter())), rest as u32)
    }

    /// The run that holds this gap of the file, from that gap on.
    pub fn rest_from(&self, gap: u64) -> Run {
        let (mut runs, skip) = self.iter_from(gap);
        let run = runs.next().expect("the file has that gap");
        run.slice(skip, run.count - skip)
    }

    /// For changing only their `at`.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Run> {
        self.blocks.iter_mut().flat_map(|block| Arc::make_mut(&mut block.runs))
    }

    pub fn line_count(&self) -> u64 {
        self.gaps.saturating_sub(1)
    }

    pub fn warm(&self) {
        self.blocks.iter().take(1).for_each(|block| warm_end(&block.runs, 1024, |run| run.gap));
    }

    pub fn copy_weight(&self) -> usize {
        size_of_val(&self.blocks[..]) + size_of_val(&self.places[..])
    }

    pub fn weight(&self) -> usize {
        self.blocks.iter().map(|block| block.runs.capacity() * size_of::<Run>()).sum::<usize>()
            + self.index.len() * 20
    }

    /// The block that has this gap, and the run there.
    fn find(&self, maker: Ref, gap: u32) -> Option<(usize, usize)> {
        let block = match self.index.is_empty() {
            true => 0,
            false => self.places[self.index.at_most(&(maker, gap))?.1 as usize] as usize,
        };
        Some((block, self.blocks.get(block)?.runs.iter().position(|run| run.holds(maker, gap))?))
    }

    /// How many lines stand before this gap, if it is here.
    pub fn position(&self, maker: Ref, gap: u32) -> Option<u64> {
        let (block, run) = self.find(maker, gap)?;
        let (earlier, runs) = (self.blocks[..block].iter().map(|block| block.gaps), &self.blocks[block].runs);
        Some(earlier.sum::<u64>() + gaps_in(&runs[..run]) + u64::from(gap - runs[run].gap))
    }

    /// Puts `new` in place of the gaps `old` and the lines between them. The line after the last gap stays.
    /// `None` if those gaps do not stand in a row, and then the runs are as they were.
    pub fn replace(&mut self, old: &[Span<Ref>], new: &[Run]) -> Option<()> {
        let (block, first) = self.find(old.first()?.edit, old[0].start)?;
        // A neighbour on either side is laid again too, so that taking a hunk out leaves no seam.
        let (from, runs) = (first.saturating_sub(1), &self.blocks[block].runs);
        let mut laid = Vec::with_capacity(new.len() + 4);
        laid.extend(&runs[from..first]);
        let skip = old[0].start - runs[first].gap;
        push(&mut laid, runs[first].slice(0, skip));

        let mut later =
            runs[first + 1..].iter().chain(self.blocks[block + 1..].iter().flat_map(|it| it.runs.iter()));
        let (mut rest, mut taken) = (runs[first].slice(skip, runs[first].count - skip), first + 1 - from);
        let mut staying = None;
        for &(mut span) in old {
            while span.count > 0 {
                if rest.count == 0 {
                    (rest, taken) = (*later.next()?, taken + 1);
                }
                let count = span.count.min(rest.count);
                staying = Some(rest.slice(count - 1, 1))
                    .filter(|_| (rest.maker, rest.gap) == (span.edit, span.start));
                staying?;
                (span.start, span.count, rest) =
                    (span.start + count, span.count - count, rest.slice(count, rest.count - count));
            }
        }
        let (last, others) = new.split_last()?;
        others.iter().for_each(|&run| push(&mut laid, run));
        push(&mut laid, last.slice(0, last.count - 1));
        push(&mut laid, Run { maker: last.maker, gap: last.gap + last.count - 1, ..staying? });
        push(&mut laid, rest);
        if let Some(&next) = later.next() {
            push(&mut laid, next);
            taken += 1;
        }
        self.splice(block, from, taken, laid);
        Some(())
    }

    /// Puts `laid` in place of `count` runs, which start at `from` in this block and may go on into the next ones.
    fn splice(&mut self, block: usize, mut from: usize, mut count: usize, laid: Vec<Run>) {
        let (is_indexed, start, mut past) = (!self.index.is_empty(), from, block);
        while count > 0 {
            let Block { gaps, runs, .. } = &mut self.blocks[past];
            let here = count.min(runs.len() - from);
            for run in Arc::make_mut(runs).drain(from..from + here) {
                (*gaps, self.gaps) = (*gaps - u64::from(run.count), self.gaps - u64::from(run.count));
                self.index.remove(&(run.maker, run.gap));
            }
            (from, count, past) = (0, count - here, past + 1);
        }
        let Block { id, gaps, runs } = &mut self.blocks[block];
        self.index.extend(laid.iter().filter(|_| is_indexed).map(|run| ((run.maker, run.gap), *id)));
        (*gaps, self.gaps) = (*gaps + gaps_in(&laid), self.gaps + gaps_in(&laid));
        Arc::make_mut(runs).splice(start..start, laid);
        if self.blocks[block..past].iter().any(|block| block.runs.is_empty()) {
            self.blocks.retain(|block| !block.runs.is_empty());
            self.renumber();
        }
        self.split(block);
    }

    /// Cuts a block up if it is too long.
    fn split(&mut self, block: usize) {
        let Some(long) = self.blocks.get_mut(block).filter(|block| block.runs.len() > BLOCK_RUNS) else {
            return;
        };
        let (runs, first_id, next_id) =
            (core::mem::take(&mut long.runs), long.id, self.places.len().max(1) as u32);
        let ids = [first_id].into_iter().chain(next_id..);
        let pieces = runs.chunks(BLOCK_RUNS / 2).zip(ids);
        let pieces = Vec::from_iter(pieces.map(|(runs, id)| Block {
            id,
            gaps: gaps_in(runs),
            runs: runs.to_vec().into(),
        }));
        let entries = pieces.iter().flat_map(|it| it.runs.iter().map(|run| ((run.maker, run.gap), it.id)));
        match self.index.is_empty() {
            true => self.index = entries.collect(),
            false => self.index.extend(entries.skip(BLOCK_RUNS / 2)),
        }
        self.places.resize(next_id as usize + pieces.len() - 1, NONE);
        self.blocks.splice(block..=block, pieces);
        self.renumber();
    }

    fn renumber(&mut self) {
        (0..).zip(&self.blocks).for_each(|(place, block)| self.places[block.id as usize] = place);
    }
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut runs = Vec::new();
        self.iter().for_each(|&run| push(&mut runs, run));
        runs.serialize(out)
    }
}

impl<'de> Deserialize<'de> for Runs {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Vec::deserialize(input).map(Self::new)
    }
}
