//! The files that have links or rivals which the index does not reflect yet.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::storage::FileIx;
use crate::timeline::Tick;

#[derive(Clone, Copy, Default)]
struct Waiting {
    /// The index reflects the file as of this tick. `None` unless it waits to be looked at.
    queued: Option<Tick>,
    /// The same, while someone is looking at it.
    taken: Option<Tick>,
    /// More than its name has changed.
    has_content: bool,
}

#[derive(Default)]
pub struct Queue {
    waiting: FxHashMap<FileIx, Waiting>,
    /// Oldest first. One that is taken comes back only once it is done.
    order: VecDeque<FileIx>,
}

impl Queue {
    /// Notes that something has happened to a file after the tick `since`.
    pub fn push(&mut self, ix: FileIx, has_content: bool, since: Tick) {
        let waiting = self.waiting.entry(ix).or_default();
        if waiting.queued.is_none() && waiting.taken.is_none() {
            self.order.push_back(ix);
        }
        waiting.queued.get_or_insert(since);
        waiting.has_content |= has_content;
    }

    /// The file that has waited longest, and whether more than its name has changed. Follow with [`Queue::finish`].
    pub fn take(&mut self) -> Option<(FileIx, bool)> {
        let ix = self.order.pop_front()?;
        let waiting = self.waiting.get_mut(&ix)?;
        let before = std::mem::replace(waiting, Waiting { taken: waiting.queued, ..Waiting::default() });
        Some((ix, before.has_content))
    }

    pub fn finish(&mut self, ix: FileIx) {
        if let Some(Waiting { queued: Some(since), has_content, .. }) = self.waiting.remove(&ix) {
            self.push(ix, has_content, since);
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

    /// Whether the index reflects every file as of `tick`.
    pub fn is_done_by(&self, tick: Tick) -> bool {
        self.waiting.values().all(|it| it.taken.or(it.queued).is_none_or(|since| since >= tick))
    }
}
