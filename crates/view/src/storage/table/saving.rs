//! Commits, which add a run, and compactions, which merge some. Each takes effect by replacing the list of runs.
//! One that fails changes nothing, and can be tried again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ogv_core::{Hash, Result, codec, fail};
use ogv_disk::{Disk, File, background, blocking};
use parking_lot::Mutex;

use super::layer::in_order;
use super::merge::{Merge, Source};
use super::run::{Cursor, Listing, Run, Writer};
use super::{Frozen, Layers, Table, kind_of};
use crate::storage::decode;

const LIST: &str = "runs";
/// A run is merged with all that are newer once they are this many times its size.
const GROWTH: u64 = 3;
/// Smaller runs count as this large, so that few of them pile up.
const LEAST_RUN_BYTES: u64 = 256 << 10;
/// A merge needs as much disk again while it lasts. So it takes at most this part of the table, or else so many bytes.
const MERGED_SHARE: u64 = 4;
const MERGED_BYTES: u64 = 1 << 30;
/// A commit hands its run to the file in pieces of this size, so as to use the same memory for each.
const PIECE_BYTES: usize = 256 << 10;
/// A compaction syncs after so much, so that no other sync of the disk waits long behind it.
const STEP_BYTES: usize = 8 << 20;

pub struct Directory {
    disk: Arc<dyn Disk>,
    name: String,
    next_number: AtomicU64,
    /// Held while the list is replaced.
    listing: Mutex<()>,
}

impl Directory {
    /// Gives the runs of the last commit, and removes any other file.
    pub fn open(disk: Arc<dyn Disk>, name: String) -> Result<(Self, Arc<[Arc<Run>]>)> {
        let list = disk.read(&format!("{name}/{LIST}"));
        let listings: Vec<Listing> =
            match list.map_err(|cause| ogv_core::error!(Corrupt, "the view cannot be read: {cause}"))? {
                None => Vec::new(),
                Some(bytes) => match bytes.split_first_chunk() {
                    Some((sum, list)) if Hash(*sum) == Hash::of(list) => decode(list)?,
                    _ => fail!(Corrupt, "the list of the view's files is damaged"),
                },
            };
        let is_used =
            |file: &String| file == LIST || listings.iter().any(|it| it.number.to_string() == *file);
        let mut unused = disk.list(&name)?.into_iter().filter(|file| !is_used(file));
        unused.try_for_each(|file| disk.remove(&format!("{name}/{file}")))?;
        let next_number = listings.iter().map(|it| it.number + 1).max().unwrap_or(0).into();
        let directory = Self { disk, name, next_number, listing: Mutex::default() };
        let open =
            |it: Listing| Ok(Arc::new(Run::open(directory.disk.open(&directory.path(it.number))?, it)?));
        let runs = listings.into_iter().map(open).collect::<Result<_>>()?;
        Ok((directory, runs))
    }

    fn path(&self, number: u64) -> String {
        format!("{}/{number}", self.name)
    }

    fn write_list(&self, runs: &[Arc<Run>]) -> Result<()> {
        let list = codec::encode(&Vec::from_iter(runs.iter().map(|run| &run.listing)));
        Ok(self.disk.replace(&format!("{}/{LIST}", self.name), &[&Hash::of(&list).0[..], &list].concat())?)
    }
}

/// The file of a run that is being written. It is removed unless the run is listed.
struct Draft {
    table: Arc<Table>,
    number: u64,
    file: Arc<dyn File>,
    may_be_listed: bool,
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.may_be_listed {
            self.table.directory.disk.remove(&self.table.directory.path(self.number)).ok();
        }
    }
}

impl Draft {
    fn begin(table: &Arc<Table>, filtered_keys: u64) -> Result<(Draft, Writer)> {
        let number = table.directory.next_number.fetch_add(1, Ordering::Relaxed);
        let file = table.directory.disk.open(&table.directory.path(number))?;
        let writer = Writer::new(number, file.clone(), table.filtered, filtered_keys);
        Ok((Draft { table: table.clone(), number, file, may_be_listed: false }, writer))
    }

    /// Puts `run` in place of some runs and of the oldest frozen layers.
    async fn install(mut self, run: Run, merged: Vec<Arc<Run>>, frozen: usize) -> Result<()> {
        self.file.sync().await?;
        // Not at a low priority, since every read needs the lock on the layers.
        blocking(move || {
            let table = self.table.clone();
            let _one_at_a_time = table.directory.listing.lock();
            let mut runs = table.layers.read().runs.to_vec();
            let first = runs.iter().position(|run| merged.iter().any(|it| Arc::ptr_eq(it, run))).unwrap_or(0);
            runs.splice(first..first + merged.len(), [Arc::new(run)]);
            self.may_be_listed = true;
            table.directory.write_list(&runs)?;
            let mut layers = table.layers.write();
            let left = layers.frozen.len() - frozen;
            let old = (layers.frozen.split_off(left), std::mem::replace(&mut layers.runs, runs.into()));
            drop((layers, old, self));
            let mut paths = merged.iter().map(|run| table.directory.path(run.listing.number));
            Ok(paths.try_for_each(|path| table.directory.disk.remove(&path))?)
        })
        .await
    }
}

impl Table {
    /// Sets the rows so far aside for [`Table::commit`].
    pub fn freeze(&self) {
        // All are locked at once, so that a commit which has a row has every row that was put before it.
        let mut fresh = Vec::from_iter(self.fresh.iter().map(|layer| layer.write()));
        let used = (0..=u8::MAX).zip(&mut fresh).filter(|(_, layer)| layer.len() > 0);
        let frozen = Frozen::from_iter(used.map(|(kind, layer)| (kind, std::mem::take(&mut **layer))));
        let mut layers = self.layers.write();
        layers.frozen.insert(0, Arc::new(frozen));
        layers.batches = 0;
    }

    /// Adds the rows that `give` puts to those that were last set aside.
    pub fn freeze_also(&self, give: impl FnOnce(&mut dyn FnMut(&[u8], &[u8]))) {
        let mut frozen = Frozen::new();
        give(&mut |key, value| frozen.entry(kind_of(key)).or_default().put(key, Some(value)));
        let Layers { frozen: all, batches, .. } = &mut *self.layers.write();
        all.insert(*batches, Arc::new(frozen));
    }

    fn set_aside(&self) -> Vec<Arc<Frozen>> {
        let layers = self.layers.read();
        layers.frozen[layers.batches..].to_vec()
    }

    /// Makes the rows that were set aside durable, all or none. One call at a time.
    pub async fn commit(self: &Arc<Self>) -> Result<()> {
        let (table, frozen) = (self.clone(), self.set_aside());
        let layers = frozen.len();
        let write = move || -> Result<_> {
            let layers = frozen.iter().flat_map(|kinds| kinds.values());
            let filtered_keys = layers.map(|layer| layer.count_keys(|key| (table.filtered)(key).is_some()));
            let (draft, mut writer) = Draft::begin(&table, filtered_keys.sum::<usize>() as u64)?;
            for kind in 0..=u8::MAX {
                let layers = Vec::from_iter(frozen.iter().filter_map(|kinds| Some(&**kinds.get(&kind)?)));
                in_order(&layers, |key, value| {
                    writer.add(key, value);
                    if writer.buffered() < PIECE_BYTES { Ok(()) } else { writer.flush() }
                })?;
            }
            Ok((draft, writer.finish()?))
        };
        let (draft, run) = background(write).await?;
        draft.install(run, Vec::new(), layers).await
    }

    /// How many of the newest runs are worth merging.
    pub fn runs_to_compact(&self) -> usize {
        let (most, mut newer, mut count) = (MERGED_BYTES.max(self.stored_bytes() / MERGED_SHARE), 0, 0);
        for (before, run) in self.layers.read().runs.iter().enumerate() {
            let size = run.listing.footer.end.max(LEAST_RUN_BYTES);
            count = if newer >= GROWTH * size && newer + size <= most { before + 1 } else { count };
            newer += size;
        }
        count
    }

    /// Merges the newest `count` runs, and leaves out the rows that `keep` refuses. One call at a time.
    pub async fn compact(
        self: &Arc<Self>,
        count: usize,
        keep: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Result<()> {
        let mut runs = self.layers.read().runs.to_vec();
        let (table, is_all) = (self.clone(), count >= runs.len());
        runs.truncate(count);
        let merged = runs.clone();
        let begin = move || -> Result<_> {
            let cursors = runs.iter().filter_map(|run| Cursor::seek(run, &[]).transpose());
            let merge = Merge::new(cursors.map(|cursor| cursor.map(Source::Run)).collect::<Result<_>>()?);
            Ok((merge, Draft::begin(&table, runs.iter().map(|run| run.filtered_keys()).sum())?))
        };
        let (merge, (draft, writer)) = background(begin).await?;
        let mut work = (merge, writer, keep);
        while work.0.peek().is_some() {
            let step = move || -> Result<_> {
                let (merge, writer, keep) = &mut work;
                while let Some((key, value)) = merge.peek().filter(|_| writer.buffered() < STEP_BYTES) {
                    if keep(key) && (value.is_some() || !is_all) {
                        writer.add(key, value);
                    }
                    merge.advance()?;
                }
                writer.flush().map(|()| work)
            };
            work = background(step).await?;
            if work.0.peek().is_some() {
                draft.file.sync().await?;
            }
        }
        let writer = work.1;
        draft.install(background(|| writer.finish()).await?, merged, 0).await
    }
}
