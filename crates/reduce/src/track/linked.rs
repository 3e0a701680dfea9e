//! Runs in a list that is indexed by gap, for a large file whose edits jump too far for a cursor.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::record::Ref;
use super::runs::{NONE, Run};

/// The first run is in cell 0. A cell that has left the list has a run of no gaps.
#[derive(Clone, Debug)]
pub struct Linked {
    /// Each with the cell of the next run, or `NONE`.
    cells: Vec<(Run, u32)>,
    /// By maker and first gap.
    index: BTreeMap<(Ref, u32), u32>,
}

/// Where some runs were taken out: the cell of the first, and that of the run after them.
pub struct Hole(u32, u32);

impl Linked {
    pub fn new(runs: impl Iterator<Item = Run>) -> Self {
        let mut cells = Vec::from_iter(runs.zip(1..));
        cells.last_mut().expect("a file has a gap").1 = NONE;
        let index = cells.iter().zip(0..).map(|((run, _), cell)| ((run.maker, run.gap), cell)).collect();
        Self { cells, index }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Run> {
        let cells = core::iter::successors(self.cells.first(), |(_, next)| self.cells.get(*next as usize));
        cells.map(|(run, _)| run)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Run> {
        self.cells.iter_mut().map(|(run, _)| run).filter(|run| run.count > 0)
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn weight(&self) -> usize {
        self.cells.capacity() * size_of::<(Run, u32)>() + self.index.len() * 24
    }

    /// Takes out the runs that hold `count` gaps in a row, from this one on.
    pub fn take(&mut self, maker: Ref, gap: u32, count: u64) -> Option<(Vec<Run>, Hole)> {
        let (&(_, start), &first) = self.index.range((maker, 0)..=(maker, gap)).next_back()?;
        let (mut runs, mut next, mut wanted) = (Vec::new(), first, u64::from(gap - start) + count);
        while wanted > 0 {
            let (run, after) = self.cells.get_mut(next as usize)?;
            self.index.remove(&(run.maker, run.gap));
            runs.push(*run);
            (wanted, next, run.count) = (wanted.saturating_sub(run.count.into()), *after, 0);
        }
        Some((runs, Hole(first, next)))
    }

    /// There is at least one.
    pub fn put<'a>(&mut self, Hole(mut cell, after): Hole, runs: impl Iterator<Item = &'a Run>) {
        for (number, &run) in runs.enumerate() {
            if number == 0 {
                self.cells[cell as usize] = (run, after);
            } else {
                self.cells[cell as usize].1 = self.cells.len() as u32;
                cell = self.cells.len() as u32;
                self.cells.push((run, after));
            }
            self.index.insert((run.maker, run.gap), cell);
        }
    }
}
