//! A table on redb, a B-tree.

use std::io::{Error, Result};
use std::path::Path;

use redb::{Database, ReadOnlyTable, ReadableDatabase, TableDefinition};

use crate::{KeyRange, Row, Table};

const CACHE_BYTES: usize = 256 << 20;
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

pub struct RealTable(Database);

impl RealTable {
    pub fn open(path: &Path) -> Result<RealTable> {
        let table =
            RealTable(Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(Error::other)?);
        table.commit(&mut std::iter::empty())?;
        Ok(table)
    }

    fn rows(&self) -> Result<ReadOnlyTable<&'static [u8], &'static [u8]>> {
        self.0.begin_read().map_err(Error::other)?.open_table(ROWS).map_err(Error::other)
    }
}

impl Table for RealTable {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.rows()?.get_owned(key).map_err(Error::other)?.map(|value| value.value().to_vec()))
    }

    fn range(&self, keys: KeyRange) -> Box<dyn DoubleEndedIterator<Item = Result<Row>> + '_> {
        let keys = (keys.0.as_ref().map(Vec::as_slice), keys.1.as_ref().map(Vec::as_slice));
        match self.rows().and_then(|rows| rows.range_owned(keys).map_err(Error::other)) {
            Ok(rows) => Box::new(rows.map(|row| {
                let (key, value) = row.map_err(Error::other)?;
                Ok((key.value().to_vec(), value.value().to_vec()))
            })),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    }

    fn commit(&self, rows: &mut dyn Iterator<Item = (&[u8], &[u8])>) -> Result<()> {
        let mut transaction = self.0.begin_write().map_err(Error::other)?;
        // Otherwise a start after a crash walks the whole file.
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(ROWS).map_err(Error::other)?;
        for (key, value) in rows {
            table.insert(key, value).map_err(Error::other)?;
        }
        drop(table);
        transaction.commit().map_err(Error::other)
    }
}
