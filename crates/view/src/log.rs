//! An append-only file of checksummed records, each known by its offset.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ogv_core::{Result, codec, fail};
use ogv_disk::File;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// No record is at offset 0, so 0 can end a chain.
const MAGIC: &[u8] = b"ogv view";
/// The record's length, then the CRC-32 of its offset and bytes, both little-endian.
const HEADER: usize = 8;
/// Most records are shorter, and take one read.
const FIRST_READ: u64 = 1024;
const BUFFER_BYTES: usize = 1 << 20;

pub struct Log {
    file: Arc<dyn File>,
    /// The newest records, which start at `written`.
    buffer: RwLock<Vec<u8>>,
    /// Changed only with `buffer` locked.
    written: AtomicU64,
    flushing: Mutex<()>,
}

impl Log {
    /// Drops whatever lies past `end`, which was never committed.
    pub fn open(file: Arc<dyn File>, end: u64) -> Result<Log> {
        if file.size()? < end {
            fail!(Corrupt, "the view's log is shorter than its last commit");
        }
        file.truncate(end)?;
        file.expect_random_reads();
        let buffer = if end == 0 { MAGIC.to_vec() } else { Vec::new() };
        Ok(Log { file, buffer: RwLock::new(buffer), written: AtomicU64::new(end), flushing: Mutex::new(()) })
    }

    pub fn end(&self) -> u64 {
        let buffer = self.buffer.read();
        self.written.load(Ordering::Acquire) + buffer.len() as u64
    }

    /// Only copies to memory, so it is safe under other locks. Follow it with [`Log::flush_if_full`].
    pub fn append(&self, record: &impl Serialize) -> u64 {
        let mut buffer = self.buffer.write();
        let start = buffer.len();
        let offset = self.written.load(Ordering::Acquire) + start as u64;
        buffer.extend([0; HEADER]);
        *buffer = codec::append(record, std::mem::take(&mut buffer));
        let (header, bytes) = buffer[start..].split_at_mut(HEADER);
        header[..4].copy_from_slice(&(bytes.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&checksum(offset, bytes));
        offset
    }

    pub fn flush_if_full(&self) -> Result<()> {
        if self.buffer.read().len() >= BUFFER_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Hands the buffer to the file, which it returns for syncing. Readers and appends go on meanwhile.
    pub fn flush(&self) -> Result<Arc<dyn File>> {
        let _one_at_a_time = self.flushing.lock();
        let bytes = self.buffer.read().clone();
        self.file.write_at(self.written.load(Ordering::Acquire), &bytes)?;
        let mut buffer = self.buffer.write();
        buffer.drain(..bytes.len());
        buffer.shrink_to(2 * BUFFER_BYTES);
        self.written.fetch_add(bytes.len() as u64, Ordering::Release);
        Ok(self.file.clone())
    }

    pub fn read<T: DeserializeOwned>(&self, offset: u64) -> Result<T> {
        if offset >= self.written.load(Ordering::Acquire) {
            let buffer = self.buffer.read();
            if let Some(start) = offset.checked_sub(self.written.load(Ordering::Acquire)) {
                return parse(offset, buffer.get(start as usize..).unwrap_or_default());
            }
        }
        let available = self.written.load(Ordering::Acquire) - offset;
        let mut bytes = vec![0; FIRST_READ.min(available) as usize];
        self.file.read_at(offset, &mut bytes)?;
        let (have, whole) = (bytes.len(), length(&bytes).min(available as usize));
        if whole > have {
            bytes.resize(whole, 0);
            self.file.read_at(offset + have as u64, &mut bytes[have..])?;
        }
        parse(offset, &bytes)
    }
}

/// Of the record that `bytes` start with, header included.
fn length(bytes: &[u8]) -> usize {
    HEADER + bytes.first_chunk().map_or(0, |length| u32::from_le_bytes(*length)) as usize
}

fn parse<T: DeserializeOwned>(offset: u64, bytes: &[u8]) -> Result<T> {
    match bytes.get(HEADER..length(bytes)) {
        Some(record) if bytes[4..HEADER] == checksum(offset, record) => crate::decode(record),
        _ => fail!(Corrupt, "the view's log is damaged at offset {offset}"),
    }
}

fn checksum(offset: u64, record: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new_with_initial(offset as u32);
    crc.update(record);
    crc.finalize().to_le_bytes()
}
