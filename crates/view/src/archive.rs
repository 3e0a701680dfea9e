//! What tracks have put out of memory: compressed pages in the log, and a short row to find each record.

use bytes::Bytes;
use ogv_core::{OpId, Patch, Result, codec};
use ogv_reduce::Archive;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::chain::{Link, Reduced, TrackId};
use crate::rows::Key;
use crate::{View, decode};

/// A look-up decompresses one page.
const RECORDS_PER_PAGE: usize = 64;

/// Keys are hashes, so half of one tells it from all others.
type ShortKey = [u8; 16];

fn short(key: &OpId) -> ShortKey {
    key.0.as_chunks().0[0]
}

impl View {
    /// Logs records, and gives the rows that lead to them.
    pub(crate) fn write_pages(&self, id: TrackId, records: &[(OpId, Vec<u8>)]) -> Vec<Key> {
        let mut rows = Vec::with_capacity(records.len());
        for some in records.chunks(RECORDS_PER_PAGE) {
            let page: Vec<(ShortKey, &[u8])> =
                some.iter().map(|(key, record)| (short(key), &record[..])).collect();
            let offset = self.log.append(&Bytes::from(self.squeezer.squeeze(codec::encode(&page))));
            rows.extend(some.iter().map(|(key, _)| Key::Spilled(id.ix, id.kind, *key, offset)));
        }
        rows
    }

    pub(crate) fn archive(&self, reduced: &Reduced) -> LogArchive<'_> {
        LogArchive { view: self, id: reduced.id, head: reduced.head }
    }
}

/// What a track had put out of memory as of one checkpoint: the pages logged before it.
pub struct LogArchive<'a> {
    view: &'a View,
    id: TrackId,
    head: u64,
}

/// Records that were looked up lately. Deciding a busy file's conflicts asks for the same few again and again.
pub type Recalled = Cache<(u64, OpId), Option<Bytes>, BySize, FxBuildHasher>;

#[derive(Clone)]
pub struct BySize;

impl Weighter<(u64, OpId), Option<Bytes>> for BySize {
    fn weight(&self, _: &(u64, OpId), record: &Option<Bytes>) -> u64 {
        128 + record.as_ref().map_or(0, Bytes::len) as u64
    }
}

pub fn new_recalled(bytes: u64) -> Recalled {
    Cache::with((bytes / 512).max(64) as usize, bytes, BySize, FxBuildHasher, DefaultLifecycle::default())
}

impl LogArchive<'_> {
    fn look_up(&self, key: OpId) -> Result<Option<Bytes>> {
        let row = |page| Key::Spilled(self.id.ix, self.id.kind, key, page);
        let mut before = self.head;
        // A row has only the start of a key, so its page may turn out to hold another.
        while before > 0
            && let Some(offset) = self.view.rows.last_number(row(0), row(before - 1))?
        {
            let stored: Bytes = self.view.log.read(offset)?;
            let page = self.view.squeezer.expand(&stored)?;
            let records: Vec<(ShortKey, &[u8])> = decode(&page)?;
            if let Some((_, record)) = records.iter().rfind(|(other, _)| *other == short(&key)) {
                return Ok(Some(Bytes::copy_from_slice(record)));
            }
            before = offset;
        }
        Ok(None)
    }
}

impl Archive for LogArchive<'_> {
    fn spilled(&self, key: OpId) -> Result<Option<Vec<u8>>> {
        if self.head == 0 {
            return Ok(None);
        }
        let record = self.view.recalled.get_or_insert_with(&(self.head, key), || self.look_up(key))?;
        Ok(record.map(|record| record.to_vec()))
    }

    fn patch(&self, locator: u64) -> Result<Patch> {
        self.view.patch(&self.view.log.read::<Link>(locator)?.body)
    }
}
