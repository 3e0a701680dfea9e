//! What a view keeps on disk: logs, a table and a stash, which are committed together. It knows nothing of files or cuts.

mod ahead;
mod compress;
pub mod keys;
mod log;
mod numbers;
mod rows;
mod stash;
mod table;
pub mod varint;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ahead::Ahead;
pub use compress::{Compressor, expanded_size, noted, with_note};
pub use keys::{BranchKey, FileIx, Key};
pub use log::Space;
use log::{Ends, Logs};
use numbers::Numbers;
use ogv_core::{OpId, Position, Result, StreamId, codec, fail};
use ogv_disk::{Disk, File, blocking};
pub use rows::Rows;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stash::Stash;
pub use stash::{Owner, Slot};
pub use table::Batch;
use table::Table;

/// Whoever appends writes the logs out past this. Upkeep does so long before.
const BUFFER_BYTES: usize = 16 << 20;
/// A view that cannot write goes on in memory, until its logs take half as much as its caches may, or this.
const MOST_UNWRITTEN: usize = 256 << 20;
/// What about 400,000 rows of the usual size take. Those that are not committed may take half as much as the caches, or this.
const COMMIT_BYTES: usize = 64 << 20;
/// Checkpoints that have been replaced may take this part of that much disk. At the peak that is those of several minutes.
const RETIRED_SHARE: u64 = 16;

pub struct Storage {
    pub logs: Logs,
    pub rows: Rows,
    pub stash: Stash,
    pub ahead: Ahead,
    pub compressor: Compressor,
    pub authors: Numbers<OpId>,
    pub streams: Numbers<StreamId>,
    most_unwritten: usize,
    /// In bytes.
    most_rows: usize,
    /// Set once what is in memory may differ from what a commit would save.
    is_broken: AtomicBool,
}

/// A [`Position`] as records have it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ShortPosition(u32, u64);

/// Decodes what the view itself wrote, so a failure means damage rather than a bad request.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    codec::decode(bytes).or_else(|cause| fail!(Corrupt, "the view is damaged: {cause}"))
}

/// The same for the start of `bytes`. It gives the rest too.
pub fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    codec::take(bytes).or_else(|cause| fail!(Corrupt, "the view is damaged: {cause}"))
}

/// What the disk cannot give back is as lost as what fails its checksum.
fn read_at(file: &dyn File, offset: u64, buffer: &mut [u8]) -> Result<()> {
    file.read_at(offset, buffer).or_else(|cause| fail!(Corrupt, "the view cannot be read: {cause}"))
}

impl Storage {
    /// Opens what is in `directory` at its last commit, and gives the manifest of that, if there has been one.
    pub fn open<M: DeserializeOwned>(
        disk: Arc<dyn Disk>,
        directory: &str,
        cache_bytes: u64,
    ) -> Result<(Storage, Option<M>)> {
        let file = disk.open(&format!("{directory}/log"))?;
        let stash = disk.open(&format!("{directory}/stash"))?;
        let rows = Rows(Arc::new(Table::open(disk, format!("{directory}/table"), keys::filtered)?));
        let (ends, manifest) = rows.get::<((Ends, u64), M)>(Key::Manifest)?.unzip();
        let (ends, sectors) = ends.unwrap_or_default();
        let storage = Storage {
            logs: Logs::open(file.clone(), &ends, rows.all(Key::Extent(Space::NAMES, 0))?)?,
            compressor: Compressor::load(&rows)?,
            authors: Numbers::load(&rows, Key::Author)?,
            streams: Numbers::load(&rows, Key::Stream)?,
            most_unwritten: (cache_bytes as usize / 2).clamp(BUFFER_BYTES, MOST_UNWRITTEN),
            most_rows: (cache_bytes as usize / 2).max(COMMIT_BYTES),
            is_broken: AtomicBool::new(false),
            stash: Stash::open(stash.clone(), &rows, sectors, cache_bytes / RETIRED_SHARE)?,
            // The caches are empty, so the kernel has their memory.
            ahead: Ahead::new([&stash, &file], cache_bytes)?,
            rows,
        };
        Ok((storage, manifest))
    }

    pub fn shorten(&self, position: Position) -> ShortPosition {
        ShortPosition(self.streams.number(position.stream), position.number)
    }

    pub fn position(&self, ShortPosition(stream, number): ShortPosition) -> Result<Position> {
        Ok(Position { stream: self.streams.id(stream)?, number })
    }

    pub fn break_off(&self) {
        self.is_broken.store(true, Relaxed);
    }

    /// Whether it must be opened again before it can be changed or committed.
    pub fn is_broken(&self) -> bool {
        self.is_broken.load(Relaxed)
    }

    pub fn check(&self) -> Result<()> {
        if self.is_broken() {
            fail!(Unavailable, "this node's view failed and is being reopened"; "ask another node");
        }
        self.authors.check().and(self.streams.check())
    }

    /// Bounds the logs' buffers. Call it with no lock held.
    pub fn make_room(&self) -> Result<()> {
        let buffered = self.logs.buffered();
        let most = if self.logs.is_flushing() { 4 * BUFFER_BYTES } else { BUFFER_BYTES };
        match (buffered >= most.min(self.most_unwritten)).then(|| self.logs.flush()) {
            Some(Err(error)) if buffered >= self.most_unwritten => Err(error),
            _ => Ok(()),
        }
    }

    /// Sets all that has been written so far aside for [`Storage::commit`], with a manifest that describes it.
    pub fn freeze(&self, manifest: &impl Serialize) {
        let (ends, extents) = self.logs.report();
        extents.iter().for_each(|extent| self.rows.put(Key::Extent(extent.space, extent.index), extent));
        self.rows.put(Key::Manifest, &((ends, self.stash.report()), manifest));
        self.rows.0.freeze();
    }

    /// Adds rows to what was set aside. They must be ones that are only read when the view is opened.
    pub fn freeze_also<'a, T: Serialize>(&self, rows: impl Iterator<Item = (Key<'a>, T)>) {
        self.rows.0.freeze_also(|put| {
            rows.for_each(|(key, row)| rows::with_value(&row, |value| put(&key.bytes(), value)))
        });
    }

    /// Makes the logs durable. Nothing is known of a file whose sync has failed, so that breaks the storage.
    pub async fn sync(self: &Arc<Self>) -> Result<()> {
        let storage = self.clone();
        Ok(blocking(move || storage.logs.flush()).await?.sync().await.inspect_err(|_| self.break_off())?)
    }

    /// Makes what was set aside durable. Unless a failure breaks the storage, the next commit makes up for it.
    pub async fn commit(self: &Arc<Self>) -> Result<()> {
        self.sync().await?;
        self.stash.sync().await.inspect_err(|_| self.break_off())?;
        self.check()?;
        self.rows.0.commit().await?;
        self.stash.free();
        let storage = self.clone();
        blocking(move || storage.logs.free()).await;
        Ok(())
    }

    /// Merges the table's files until few are left. One call at a time.
    pub async fn compact(&self) -> Result<()> {
        while let count @ 1.. = self.rows.0.runs_to_compact() {
            self.rows.0.compact(count, |_| true).await?;
        }
        Ok(())
    }

    pub fn watch_use(&self) -> impl Fn() -> bool + use<> {
        let table = Arc::downgrade(&self.rows.0);
        move || table.strong_count() > 0
    }

    pub fn row_bytes(&self) -> usize {
        self.rows.0.bytes_in_memory()
    }

    /// Whether its rows should be committed before their time.
    pub fn has_many_rows(&self) -> bool {
        self.row_bytes() > COMMIT_BYTES.min(self.most_rows / 2)
    }

    /// Whether it should get no more until they have been.
    pub fn is_full(&self) -> bool {
        self.row_bytes() > self.most_rows
    }

    pub fn table_bytes(&self) -> u64 {
        self.rows.0.stored_bytes()
    }
}
