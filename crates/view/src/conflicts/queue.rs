//! The files that have links or rivals which the index does not reflect yet.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use crate::storage::FileIx;
use crate::timeline::Tick;

/// So many files may wait at a busy node that keeps up.
const USUAL: usize = 512;

/// What has happened to a file.
#[derive(Clone, Copy, Default)]
pub struct Stir {
    /// Its content has a new link.
    pub has_content: bool,
    /// Its path or its rivals may have changed.
    pub is_renamed: bool,
}

#[derive(Clone, Copy, Default)]
struct Waiting {
    /// The index reflects the file as of this tick. `None` unless it waits to be looked at.
    queued: Option<Tick>,
    /// The same, while someone is looking at it.
    taken: Option<Tick>,
    stir: Stir,
}

impl Waiting {
    /// The index reflects the file as of this tick, until the look in hand is done.
    fn since(&self) -> Option<Tick> {
        self.taken.or(self.queued)
    }
}

#[derive(Default)]
pub struct Queue {
    waiting: FxHashMap<FileIx, Waiting>,
    /// Oldest first. One that is taken comes back only once it is done.
    order: VecDeque<FileIx>,
    /// How many files wait since each tick.
    counts: BTreeMap<Tick, usize>,
}

impl Queue {
    /// Notes that something has happened to a file after the tick `since`.
    pub fn push(&mut self, ix: FileIx, stir: Stir, since: Tick) {
        let waiting = self.waiting.entry(ix).or_default();
        let before = waiting.since();
        if before.is_none() {
            self.order.push_back(ix);
        }
        waiting.queued = Some(waiting.queued.map_or(since, |earlier| earlier.min(since)));
        waiting.stir.has_content |= stir.has_content;
        waiting.stir.is_renamed |= stir.is_renamed;
        let after = waiting.since();
        self.recount(before, after);
    }

    fn recount(&mut self, before: Option<Tick>, after: Option<Tick>) {
        after.inspect(|&tick| *self.counts.entry(tick).or_default() += 1);
        if let Some(Entry::Occupied(mut count)) = before.map(|tick| self.counts.entry(tick)) {
            if *count.get() == 1 { _ = count.remove() } else { *count.get_mut() -= 1 }
        }
    }

    /// The file that has waited longest, and the tick as of which the index has it. Follow with [`Queue::finish`].
    pub fn take(&mut self) -> Option<(FileIx, Stir, Tick)> {
        let ix = self.order.pop_front()?;
        let waiting = self.waiting.get_mut(&ix)?;
        let before = std::mem::replace(waiting, Waiting { taken: waiting.queued, ..Waiting::default() });
        Some((ix, before.stir, before.queued?))
    }

    /// `told` is a tick up to which the look has left nothing to tell.
    pub fn finish(&mut self, ix: FileIx, told: Tick) {
        let done = self.waiting.remove(&ix).unwrap_or_default();
        self.recount(done.since(), None);
        done.queued.inspect(|&since| self.push(ix, done.stir, since.max(told)));
        // A walk costs as much as the room that a backlog has left.
        if self.waiting.capacity() > 8 * self.waiting.len().max(USUAL) {
            self.waiting.shrink_to(2 * self.waiting.len().max(USUAL));
        }
    }

    /// How many could be taken.
    pub fn len(&self) -> usize {
        self.order.len()
    }

    /// Taken or not.
    pub fn files(&self) -> impl Iterator<Item = FileIx> {
        self.waiting.keys().copied()
    }

    /// The same, each with the tick as of which the index has it.
    pub fn ticks(&self) -> impl Iterator<Item = (FileIx, Tick)> {
        self.waiting.iter().filter_map(|(&ix, it)| Some((ix, it.since()?)))
    }

    /// The index reflects every file as of this tick.
    pub fn oldest(&self) -> Option<Tick> {
        self.counts.keys().next().copied()
    }

    /// How many files are [behind](Self::behind).
    pub fn count_behind(&self, tick: Tick) -> usize {
        self.counts.range(..tick).map(|(_, count)| count).sum()
    }

    /// The files that the index does not reflect as of `tick`.
    pub fn behind(&self, tick: Tick) -> impl Iterator<Item = FileIx> {
        let is_behind = move |it: &Waiting| it.since().is_some_and(|since| since < tick);
        self.waiting
            .iter()
            .filter(move |(_, it)| is_behind(it))
            .map(|(&ix, _)| ix)
            .take(self.count_behind(tick))
    }
}
