//! What tracks have put out of memory: compressed pages in the logs, and a short row to find each record.

use std::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::{OpId, Patch, Result, codec};
use ogv_reduce::Archive;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use super::{Chains, Reduced, TrackId, record};
use crate::storage::{Key, Space, decode, keys};

/// A look-up decompresses one page.
const RECORDS_PER_PAGE: usize = 64;
/// A longer record has a page to itself.
const LONG_RECORD: usize = 64 << 10;

/// Keys are hashes, so half of one tells it from all others.
type ShortKey = [u8; 16];

fn short(key: &OpId) -> ShortKey {
    key.0.as_chunks().0[0]
}

impl Chains {
    /// Logs records, and gives the rows that lead to them.
    pub(super) fn write_pages(&self, id: TrackId, records: &[(OpId, Vec<u8>)]) -> Vec<Key<'static>> {
        let mut rows = Vec::with_capacity(records.len());
        let pages = records.chunk_by(|a, b| a.1.len().max(b.1.len()) <= LONG_RECORD);
        for some in pages.flat_map(|short| short.chunks(RECORDS_PER_PAGE)) {
            let page = Vec::from_iter(some.iter().map(|(key, record)| (short(key), &record[..])));
            let offset = self
                .storage
                .logs
                .append(id.space(), &[&self.storage.compressor.compress(codec::encode(&page))]);
            rows.extend(some.iter().map(|(key, _)| Key::Spilled(id.ix, id.kind, *key, offset)));
        }
        rows
    }

    pub fn archive(&self, reduced: &Reduced) -> LogArchive<'_> {
        LogArchive { chains: self, id: reduced.progress.id, head: reduced.progress.head }
    }
}

/// What a track had put out of memory as of one checkpoint: the pages logged before it.
pub struct LogArchive<'a> {
    chains: &'a Chains,
    id: TrackId,
    head: u64,
}

/// Records that were looked up lately. Deciding a busy file's conflicts asks for the same few again and again.
pub type Recalled = Cache<(Space, u64, OpId), Option<Bytes>, BySize, FxBuildHasher>;

#[derive(Clone)]
pub struct BySize;

impl<K> Weighter<K, Option<Bytes>> for BySize {
    fn weight(&self, _: &K, record: &Option<Bytes>) -> u64 {
        128 + record.as_ref().map_or(0, Bytes::len) as u64
    }
}

pub fn new_recalled(bytes: u64) -> Recalled {
    Cache::with((bytes / 512).max(64) as usize, bytes, BySize, FxBuildHasher, DefaultLifecycle::default())
}

impl LogArchive<'_> {
    fn look_up(&self, key: OpId) -> Result<Option<Bytes>> {
        let (storage, newest) =
            (&self.chains.storage, Key::Spilled(self.id.ix, self.id.kind, key, self.head));
        // A row has only the start of a key, so its page may turn out to hold another.
        storage.rows.scan(&newest.family(), &newest.bytes(), |row, ()| {
            // The rows of a shard that the view has had before are still there.
            if storage.logs.is_discarded(self.id.space(), keys::page_of(row)) {
                return Ok(ControlFlow::Continue(()));
            }
            let page = storage.compressor.expand(&storage.logs.read(self.id.space(), keys::page_of(row))?)?;
            let records: Vec<(ShortKey, &[u8])> = decode(&page)?;
            let found = records.iter().rfind(|(other, _)| *other == short(&key));
            Ok(found
                .map_or(ControlFlow::Continue(()), |(_, it)| ControlFlow::Break(Bytes::copy_from_slice(it))))
        })
    }
}

impl Archive for LogArchive<'_> {
    fn spilled(&self, key: OpId) -> Result<Option<Vec<u8>>> {
        if self.head == 0 {
            return Ok(None);
        }
        let record = self
            .chains
            .recalled
            .get_or_insert_with(&(self.id.space(), self.head, key), || self.look_up(key))?;
        Ok(record.map(|record| record.to_vec()))
    }

    fn patch(&self, locator: u64) -> Result<Patch> {
        self.chains.decoder(self.id).patch(&record::read_link(&self.chains.storage, self.id, locator)?)
    }
}
