//! A node's view: everything that it derives from packs, readable at any cut that it has reached.
//!
//! Applying a pack only appends each patch to its file's chain in a log. A file is reduced when it is
//! read, or soon after in the background, under its own lock. So no file can hold up another, and a read
//! at an old cut is the same walk with some links left out. A view can always be thrown away.

mod ahead;
mod apply;
mod archive;
mod authors;
mod bases;
mod cache;
mod catalog;
mod chain;
mod digest;
mod feed;
mod files;
mod history;
mod index;
mod log;
mod names;
mod naming;
mod pieces;
mod prepare;
mod read;
mod recent;
mod rows;
mod settle;
mod squeeze;
mod staged;
mod sweep;
#[cfg(test)]
mod tests;
mod timeline;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use catalog::Catalog;
pub use digest::{PartSums, Unhashed};
pub use feed::Slice;
pub use index::{Located, Standing};
use ogv_core::{ClusterId, Cut, ReceiptKey, Result, ShardSet, Signed, codec, fail};
use ogv_disk::{Disk, background, blocking};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
pub use pieces::{Piece, pieces};
pub use read::Effort;
use serde::{Deserialize, Serialize};
pub use sweep::Sought;
pub use timeline::Moment;

use crate::cache::Cache;
use crate::digest::Hashed;
use crate::files::Files;
use crate::index::Index;
use crate::log::Log;
use crate::rows::{Key, Rows};
use crate::timeline::Timeline;

/// A view in another format is rebuilt from the stores.
pub const FORMAT: (u32, u32) = (5, ogv_reduce::CHECKPOINT_FORMAT);

/// A commit collects this many rows before it lets packs be applied.
const ROWS_PER_LOCK: usize = 256;

#[derive(Clone)]
pub struct Config {
    pub cluster: ClusterId,
    pub genesis: Arc<Signed>,
    pub shards: ShardSet,
    pub receipts: ReceiptKey,
    /// For reduced files in memory.
    pub cache_bytes: u64,
    /// The fewest patches between two checkpoints of a track.
    pub checkpoint_patches: u32,
}

pub struct View {
    config: Config,
    log: Log,
    recent: recent::RecentLinks,
    rows: Rows,
    authors: authors::Authors,
    bases: bases::Bases,
    squeezer: squeeze::Squeezer,
    state: RwLock<State>,
    catalog: RwLock<Catalog>,
    cache: Cache,
    recalled: archive::Recalled,
    renamed: Mutex<naming::Renamed>,
    /// The cuts that recent tokens stand for, as a checkout asks many times at one.
    closures: quick_cache::sync::Cache<Cut, Arc<Cut>>,
    best_claims: names::BestClaims,
    /// Of the checkpoints written since the view was opened.
    head_bytes: AtomicU64,
    /// A digest moves the running sums to its cut, and has this to itself. Those who hash ahead share it.
    digesting: RwLock<()>,
}

/// What moves as one from cut to cut.
struct State {
    timeline: Timeline,
    files: Files,
    index: Index,
    hashed: Hashed,
    /// Where the log has those that have been learnt.
    dictionaries: Vec<u64>,
    /// Set while packs are applied. If it is seen set, that failed half way.
    torn: bool,
    committed_log_end: u64,
}

/// Committed with the rows that it describes, after the log is synced up to `log_end`.
#[derive(Serialize, Deserialize)]
struct Manifest {
    log_end: u64,
    timeline: Timeline,
    index: Index,
    hashed: Hashed,
    dictionaries: Vec<u64>,
}

impl View {
    /// Opens the view in `directory` at its last commit, or starts an empty one.
    pub fn open(disk: &dyn Disk, directory: &str, config: Config) -> Result<View> {
        let rows = Rows::new(disk.table(&format!("{directory}/table"))?);
        let manifest = rows.get::<Manifest>(Key::Manifest)?.unwrap_or_else(|| Manifest {
            log_end: 0,
            timeline: Timeline::new(config.cluster),
            index: Index::new(&config),
            hashed: Hashed::default(),
            dictionaries: Vec::new(),
        });
        let Manifest { log_end, timeline, index, hashed, dictionaries } = manifest;
        let log = Log::open(disk.open(&format!("{directory}/log"))?, log_end)?;
        let squeezer = squeeze::Squeezer::default();
        for (index, &offset) in dictionaries.iter().enumerate() {
            squeezer.add_dictionary(index, &log.read::<bytes::Bytes>(offset)?);
        }
        Ok(View {
            log,
            squeezer,
            authors: authors::Authors::load(&rows)?,
            recent: recent::RecentLinks::new(config.cache_bytes),
            bases: Default::default(),
            renamed: Mutex::default(),
            state: RwLock::new(State {
                timeline,
                files: Files::load(&rows, config.shards)?,
                index,
                hashed,
                dictionaries,
                torn: false,
                committed_log_end: log_end,
            }),
            catalog: RwLock::new(Catalog::load(&config.genesis, &rows)?),
            cache: cache::new_cache(config.cache_bytes),
            closures: quick_cache::sync::Cache::new(256),
            recalled: archive::new_recalled(config.cache_bytes / 64),
            best_claims: quick_cache::sync::Cache::new(4096),
            digesting: RwLock::new(()),
            head_bytes: AtomicU64::new(0),
            rows,
            config,
        })
    }

    /// Makes everything so far survive a restart. One at a time.
    pub async fn commit(self: &Arc<Self>) -> Result<()> {
        let view = self.clone();
        let changed = blocking(move || -> Result<_> {
            let mut state = view.state.write();
            state.check()?;
            view.mark_locked(&mut state)?;
            let State { timeline, index, hashed, dictionaries, .. } = &*state;
            let manifest = codec::encode(&(view.log.end(), timeline, index, hashed, dictionaries));
            view.bases.close(&view.rows);
            view.rows.put_bytes(Key::Manifest, manifest);
            view.rows.freeze();
            state.committed_log_end = view.log.end();
            let mut changed = state.files.begin_commit();
            drop(state);
            changed.sort_unstable();
            let mut rows = Vec::with_capacity(changed.len());
            for some in changed.chunks(ROWS_PER_LOCK) {
                let files = &view.state.read().files;
                rows.extend(some.iter().map(|&ix| (Key::File(ix), files.row_to_commit(ix))));
            }
            view.state.write().files.end_commit();
            Ok(rows)
        });
        let changed = changed.await?;
        self.sync().await?;
        let view = self.clone();
        background(move || view.rows.commit(changed.into_iter())).await
    }

    /// Writes out the log. Doing so often keeps each sync short, so that packs do not wait behind it.
    pub async fn sync(self: &Arc<Self>) -> Result<()> {
        let view = self.clone();
        Ok(blocking(move || view.log.flush()).await?.sync().await?)
    }

    /// Whether a commit would save anything.
    pub fn is_changed(&self) -> bool {
        let state = self.state.read();
        state.committed_log_end != self.log.end() || !state.timeline.is_marked() || state.files.are_changed()
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.end()
    }

    pub fn shards(&self) -> ShardSet {
        self.config.shards
    }

    /// The packs that have been applied.
    pub fn cut(&self) -> Arc<Cut> {
        self.state.read().timeline.cut.clone()
    }

    pub fn catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read()
    }

    pub fn metrics(&self) -> [(&'static str, f64); 7] {
        let state = self.state.read();
        [
            ("view_files", state.files.len() as f64),
            ("view_operations", state.index.count() as f64),
            ("view_unsettled_files", state.files.unsettled() as f64),
            ("view_log_bytes", self.log.end() as f64),
            ("view_checkpoint_bytes_total", self.head_bytes.load(Ordering::Relaxed) as f64),
            ("view_cache_bytes", self.cache.weight() as f64),
            ("view_cached_files", self.cache.len() as f64),
        ]
    }

    fn state(&self) -> Result<RwLockReadGuard<'_, State>> {
        let state = self.state.read();
        state.check()?;
        Ok(state)
    }
}

impl State {
    fn check(&self) -> Result<()> {
        if self.torn {
            fail!(Unavailable, "this node's view failed and is being reopened; ask another node");
        }
        Ok(())
    }
}

/// Decodes what the view itself wrote, so a failure means damage rather than a bad request.
fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    codec::decode(bytes).or_else(|cause| fail!(Corrupt, "the view is damaged: {cause}"))
}
