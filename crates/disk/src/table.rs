//! A table on Fjall, an LSM tree.

use std::io::{Error, Result};
use std::path::Path;

use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions};
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{SeqNo, Tree};
use parking_lot::RwLock;

use crate::{KeyRange, Row, Table};

const CACHE_BYTES: u64 = 256 << 20;

type Get = dyn Fn(&[u8]) -> Result<Option<Vec<u8>>> + Send + Sync;
type Rows = Box<dyn DoubleEndedIterator<Item = Result<Row>>>;

pub struct RealTable {
    committed: RwLock<Committed>,
    rows: Keyspace,
    database: Database,
}

/// The tree's files after the last commit. Reading through Fjall would take the lock on its list of files, under
/// which each commit and compaction syncs and deletes some: look-ups, and so the applying of packs, would wait.
/// The types of such lists have no public names.
struct Committed {
    get: Box<Get>,
    range: Box<dyn Fn(KeyRange) -> Rows + Send + Sync>,
}

impl Committed {
    /// No row is ever in the tree's memory, and none is ever deleted. So the newest file that has a key decides.
    fn of(rows: &Keyspace) -> Committed {
        let files = rows.tree.current_version();
        let get = move |key: &[u8]| {
            let hash = standard_bloom::Builder::get_hash(key);
            let mut runs = files.iter_levels().flat_map(|level| level.iter());
            let newest = runs.find_map(|run| run.get_for_key(key)?.get(key, SeqNo::MAX, hash).transpose());
            Ok(newest.transpose().map_err(Error::other)?.map(|row| row.value.to_vec()))
        };
        let files = rows.tree.get_version_history_lock().latest_version();
        let range = move |keys: KeyRange| -> Rows {
            Box::new(Tree::create_internal_range(files.clone(), &keys, SeqNo::MAX, None).map(|row| {
                row.map(|row| (row.key.user_key.to_vec(), row.value.to_vec())).map_err(Error::other)
            }))
        };
        Committed { get: Box::new(get), range: Box::new(range) }
    }
}

impl RealTable {
    pub fn open(path: &Path) -> Result<RealTable> {
        let builder = Database::builder(path).cache_size(CACHE_BYTES).worker_threads(1);
        let database = builder.open().map_err(Error::other)?;
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).map_err(Error::other)?;
        Ok(RealTable { committed: RwLock::new(Committed::of(&rows)), rows, database })
    }
}

impl Table for RealTable {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        (self.committed.read().get)(key)
    }

    fn range(&self, keys: KeyRange) -> Box<dyn DoubleEndedIterator<Item = Result<Row>> + '_> {
        (self.committed.read().range)(keys)
    }

    /// Sorted rows go straight into a new file of the tree, past its journal and its table in memory.
    fn commit(&self, rows: &mut dyn Iterator<Item = (&[u8], &[u8])>) -> Result<()> {
        let mut ingestion = self.rows.start_ingestion().map_err(Error::other)?;
        for (key, value) in rows {
            ingestion.write(key, value).map_err(Error::other)?;
        }
        ingestion.finish().map_err(Error::other)?;
        let newer = Committed::of(&self.rows);
        let older = std::mem::replace(&mut *self.committed.write(), newer);
        drop(older);
        // Fjall would keep the files that a compaction has replaced until the next one ends.
        let mut versions = self.rows.tree.get_version_history_lock();
        versions.maintenance(self.rows.path(), self.database.visible_seqno()).map_err(Error::other)
    }
}
