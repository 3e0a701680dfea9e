//! Which files may have an open conflict at a cut, and which have yet to be looked at.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ogv_core::Result;
use rustc_hash::FxHashMap;

use crate::storage::keys::path_and_file;
use crate::storage::{FileIx, Key, Rows};
use crate::timeline::Tick;

/// A file that has links or rivals which the index does not reflect yet.
#[derive(Clone, Copy, Default)]
struct Waiting {
    is_queued: bool,
    /// Someone is looking at it.
    is_taken: bool,
    /// More than its name has changed.
    has_content: bool,
}

pub struct Index {
    rows: Rows,
    waiting: FxHashMap<FileIx, Waiting>,
    /// Oldest first. One that is taken comes back only once it is done.
    queue: VecDeque<FileIx>,
    open: BTreeSet<FileIx>,
    /// For each file that has ever been contested, a tick after which it has had no conflict at any cut, unless it is
    /// open. Then the same pairs by tick.
    contested: BTreeMap<FileIx, Tick>,
    by_tick: BTreeSet<(Tick, FileIx)>,
}

impl Index {
    /// `waiting` is what the last commit saved of [`Index::waiting`].
    pub fn load(rows: Rows, waiting: Vec<FileIx>) -> Result<Index> {
        let (queue, open, contested, by_tick) = Default::default();
        let mut index =
            Index { rows: rows.clone(), waiting: FxHashMap::default(), queue, open, contested, by_tick };
        rows.each(&Key::Contested(0).kind(), |key, (tick, is_open)| {
            index.set(path_and_file(key).1, tick, is_open)
        })?;
        waiting.into_iter().for_each(|ix| index.enqueue(ix, true));
        Ok(index)
    }

    pub fn enqueue(&mut self, ix: FileIx, has_content: bool) {
        let waiting = self.waiting.entry(ix).or_default();
        waiting.has_content |= has_content;
        if !std::mem::replace(&mut waiting.is_queued, true) && !waiting.is_taken {
            self.queue.push_back(ix);
        }
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    pub fn waiting(&self) -> Vec<FileIx> {
        self.waiting.keys().copied().collect()
    }

    pub fn open_files(&self) -> usize {
        self.open.len()
    }

    /// The file that has waited longest, and whether only its name can have opened a conflict. Follow with
    /// [`Index::finish`].
    pub fn take(&mut self) -> Option<(FileIx, bool)> {
        let ix = self.queue.pop_front()?;
        let before = self.waiting.insert(ix, Waiting { is_taken: true, ..Waiting::default() });
        Some((ix, !before.unwrap_or_default().has_content && !self.open.contains(&ix)))
    }

    /// `contested` is the tick of the file as it was seen, unless its new links are known to have met no rival.
    pub fn finish(&mut self, ix: FileIx, contested: Option<Tick>, is_open: bool) {
        if let Some(tick) = contested {
            self.rows.put(Key::Contested(ix), &(tick, is_open));
            self.set(ix, tick, is_open);
        }
        if let Some(again) = self.waiting.remove(&ix).filter(|waiting| waiting.is_queued) {
            self.enqueue(ix, again.has_content);
        }
    }

    fn set(&mut self, ix: FileIx, tick: Tick, is_open: bool) {
        self.contested.insert(ix, tick).inspect(|&before| _ = self.by_tick.remove(&(before, ix)));
        self.by_tick.insert((tick, ix));
        _ = if is_open { self.open.insert(ix) } else { self.open.remove(&ix) };
    }

    /// The files that may have a conflict at a cut which has every pack up to `tick`, with repeats.
    pub fn candidates(&self, tick: Tick) -> Vec<FileIx> {
        let lately = self.by_tick.range((tick + 1, 0)..).map(|(_, ix)| ix);
        self.open.iter().chain(self.waiting.keys()).chain(lately).copied().collect()
    }
}
