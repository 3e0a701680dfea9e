//! A table in memory. Its file is a checkpoint and the commits since, each as one frame.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Result, Write};
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};

use crate::{KeyRange, Row, Table};

const ROWS_PER_LOCK: usize = 256;

pub struct RealTable {
    rows: RwLock<BTreeMap<Box<[u8]>, Box<[u8]>>>,
    path: PathBuf,
    /// The file, and its size after the last checkpoint.
    file: Mutex<(File, u64)>,
}

fn frame<'a>(rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<u8> {
    let mut bytes = vec![0; 4];
    for part in rows.flat_map(|(key, value)| [key, value]) {
        bytes.extend((part.len() as u32).to_le_bytes());
        bytes.extend_from_slice(part);
    }
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (part, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest;
    Some(part)
}

impl RealTable {
    pub fn open(path: &Path) -> Result<RealTable> {
        let file = File::options().append(true).create(true).open(path)?;
        let (bytes, mut rows) = (std::fs::read(path)?, Vec::new());
        let mut rest = &bytes[..];
        while let Some(mut frame) = take(&mut rest) {
            rows.extend(std::iter::from_fn(|| Some((take(&mut frame)?.into(), take(&mut frame)?.into()))));
        }
        let size = (bytes.len() - rest.len()) as u64;
        file.set_len(size)?;
        Ok(RealTable {
            rows: RwLock::new(rows.into_iter().collect()),
            path: path.into(),
            file: Mutex::new((file, size)),
        })
    }
}

impl Table for RealTable {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.rows.read().get(key).map(|value| value.to_vec()))
    }

    fn range(&self, keys: KeyRange) -> Box<dyn DoubleEndedIterator<Item = Result<Row>> + '_> {
        let (keys, rows) =
            ((keys.0.as_ref().map(Vec::as_slice), keys.1.as_ref().map(Vec::as_slice)), self.rows.read());
        let found = rows.range::<[u8], _>(keys).map(|(key, value)| Ok((key.to_vec(), value.to_vec())));
        Box::new(Vec::from_iter(found).into_iter())
    }

    fn commit(&self, rows: &mut dyn Iterator<Item = (&[u8], &[u8])>) -> Result<()> {
        let (rows, (file, checkpointed)) = (Vec::from_iter(rows), &mut *self.file.lock());
        file.write_all(&frame(rows.iter().copied()))?;
        file.sync_data()?;
        for some in rows.chunks(ROWS_PER_LOCK) {
            let mut all = self.rows.write();
            all.extend(some.iter().map(|&(key, value)| (key.into(), value.into())));
            parking_lot::RwLockWriteGuard::unlock_fair(all);
        }
        if file.metadata()?.len() > 2 * *checkpointed {
            let bytes = frame(self.rows.read().iter().map(|(key, value)| (&key[..], &value[..])));
            let draft = self.path.with_added_extension("draft");
            (*file, *checkpointed) = (File::create(&draft)?, bytes.len() as u64);
            file.write_all(&bytes)?;
            file.sync_all()?;
            std::fs::rename(draft, &self.path)?;
            File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()?;
        }
        Ok(())
    }
}
