//! An ordered map on disk: the rows since the last commit in memory, laid over a few sorted runs.
//!
//! It has no journal, as a view pulls again whatever it had not committed. No read ever waits for the disk's syncs.

mod filter;
mod merge;
mod run;
mod saving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::Arc;

use merge::{Merge, Source};
use ogv_core::Result;
use ogv_disk::Disk;
use parking_lot::RwLock;
use run::{Cursor, Run};
use saving::Directory;
use smallvec::SmallVec;

/// Inline, so that a search among the rows in memory follows few pointers.
pub type KeyBytes = SmallVec<[u8; 40]>;
pub type Value = SmallVec<[u8; 16]>;
/// The start of a key by which rows are looked up, if they are. No such start may be the start of another.
pub type Filtered = fn(&[u8]) -> Option<&[u8]>;
/// `None` deletes a row.
type Layer = BTreeMap<KeyBytes, Option<Value>>;

/// A scan first copies this many rows of each layer out of memory, and then ever more.
const ROWS_PER_LOCK: std::ops::Range<usize> = 64..4096;

pub struct Table {
    directory: Directory,
    filtered: Filtered,
    layers: RwLock<Layers>,
}

#[derive(Default)]
struct Layers {
    fresh: Layer,
    /// Being committed, or left by commits that failed. Newest first, as are the runs.
    frozen: Vec<Arc<Layer>>,
    runs: Arc<[Arc<Run>]>,
}

impl Layers {
    fn in_memory(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.fresh).chain(self.frozen.iter().map(|layer| &**layer))
    }
}

impl Table {
    pub fn open(disk: Arc<dyn Disk>, directory: String, filtered: Filtered) -> Result<Table> {
        let (directory, runs) = Directory::open(disk, directory)?;
        Ok(Table { directory, filtered, layers: RwLock::new(Layers { runs, ..Layers::default() }) })
    }

    pub fn put(&self, key: KeyBytes, value: Option<Value>) {
        self.layers.write().fresh.insert(key, value);
    }

    pub fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> Result<T>) -> Result<Option<T>> {
        let layers = self.layers.read();
        if let Some(value) = layers.in_memory().find_map(|layer| layer.get(key)) {
            return value.as_deref().map(read).transpose();
        }
        let runs = layers.runs.clone();
        drop(layers);
        for run in self.may_hold(&runs, key) {
            if let Some(cursor) = Cursor::seek(run, key)?.filter(|cursor| cursor.key() == key) {
                return cursor.value().map(read).transpose();
            }
        }
        Ok(None)
    }

    /// The runs that may have a key which starts with `prefix`.
    fn may_hold<'a>(
        &self,
        runs: &'a [Arc<Run>],
        prefix: &[u8],
    ) -> impl Iterator<Item = &'a Arc<Run>> + use<'a> {
        let hash = (self.filtered)(prefix).map(filter::hash);
        runs.iter().filter(move |run| hash.is_none_or(|hash| run.may_hold(hash)))
    }

    /// Visits the rows that start with `prefix`, from `first` on. It sees every row that was put before it began.
    pub fn scan<T>(
        &self,
        prefix: &[u8],
        first: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<T>>,
    ) -> Result<Option<T>> {
        let (mut first, mut most) = (KeyBytes::from_slice(first.max(prefix)), ROWS_PER_LOCK.start);
        loop {
            let (mut merge, end) = self.merge_from(prefix, &first, most)?;
            while let Some((key, value)) = merge.peek()
                && key.starts_with(prefix)
                && end.as_deref().is_none_or(|end| key < end)
            {
                if let Some(ControlFlow::Break(found)) = value.map(|value| visit(key, value)).transpose()? {
                    return Ok(Some(found));
                }
                merge.advance()?;
            }
            let Some(end) = end else { return Ok(None) };
            (first, most) = (end, ROWS_PER_LOCK.end.min(4 * most));
        }
    }

    /// The rows from `first` on. They are complete up to the key that comes with them, if one does.
    fn merge_from(&self, prefix: &[u8], first: &[u8], most: usize) -> Result<(Merge, Option<KeyBytes>)> {
        let (layers, mut sources, mut end) = (self.layers.read(), Vec::new(), None::<KeyBytes>);
        for layer in layers.in_memory() {
            let rows = layer.range::<[u8], _>((Included(first), Unbounded));
            let mut rows = rows.take_while(|(key, _)| key.starts_with(prefix));
            let copied = VecDeque::from_iter(
                rows.by_ref().take(most).map(|(key, value)| (key.clone(), value.clone())),
            );
            let left = if copied.len() == most { rows.next().map(|(key, _)| key.clone()) } else { None };
            end = end.into_iter().chain(left).min();
            sources.extend((!copied.is_empty()).then_some(Source::Memory(copied)));
        }
        let runs = layers.runs.clone();
        drop(layers);
        for run in self.may_hold(&runs, prefix) {
            sources.extend(Cursor::seek(run, first)?.map(Source::Run));
        }
        Ok((Merge::new(sources), end))
    }

    /// How many rows are not committed.
    pub fn rows_in_memory(&self) -> usize {
        self.layers.read().in_memory().map(Layer::len).sum()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.layers.read().runs.iter().map(|run| run.listing.footer.end).sum()
    }
}
