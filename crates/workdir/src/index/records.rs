//! The index's file: a header, and records that are only ever appended.
//!
//! A record is reached through a [`Pointer`] that holds its checksum, and the header holds the first pointers. So
//! damage anywhere is found by whoever reads through it. A commit appends, flushes, and then rewrites the header,
//! which lies within one sector. Plain reads and writes are all that it asks of a disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use ogv_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::home::create_own;
use crate::sealed::{damaged, seal, unseal};
use crate::tree::failed;

const MAGIC: &[u8] = b"ogv index 2\n";
const HEADER_BYTES: usize = 128;
/// Replaced records that are not worth writing the file again for.
const SLACK: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    offset: u64,
    length: u64,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

/// Where reading starts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Roots {
    pub state: Pointer,
    /// `None` if no file is tracked.
    pub top: Option<Pointer>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    roots: Roots,
    end: u64,
    /// The bytes of records that others have replaced.
    dead: u64,
}

pub struct Records {
    path: PathBuf,
    file: File,
    header: Header,
}

/// Records that are about to be committed.
pub struct Batch {
    start: u64,
    bytes: Vec<u8>,
    dead: u64,
}

impl Batch {
    /// For a new file.
    pub fn first() -> Self {
        Self { start: 0, bytes: vec![0; HEADER_BYTES], dead: 0 }
    }

    /// Whether it starts a new file, which must get every record.
    pub fn is_first(&self) -> bool {
        self.start == 0
    }

    pub fn add(&mut self, record: &[u8]) -> Pointer {
        let offset = self.start + self.bytes.len() as u64;
        self.bytes.extend_from_slice(record);
        Pointer { offset, length: record.len() as u64, checksum: crc32fast::hash(record) }
    }

    pub fn retire(&mut self, old: Pointer) {
        self.dead += if self.is_first() { 0 } else { old.length };
    }

    fn header(&self, roots: Roots) -> Header {
        Header { roots, end: self.start + self.bytes.len() as u64, dead: self.dead }
    }
}

impl Header {
    fn encode(&self) -> Vec<u8> {
        let sealed = seal(self);
        [MAGIC, &[sealed.len() as u8], &sealed].concat()
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let sealed = bytes.strip_prefix(MAGIC).and_then(|rest| rest.get(1..=usize::from(rest[0])));
        unseal(sealed.ok_or_else(|| damaged("the index has no header"))?)
    }
}

impl Records {
    pub fn open(path: &Path, may_write: bool) -> Result<Self> {
        let file = File::options().read(true).write(may_write).open(path).map_err(unreadable)?;
        let mut start = [0; HEADER_BYTES];
        file.read_exact_at(&mut start, 0).map_err(unreadable)?;
        let header = Header::decode(&start)?;
        if file.metadata().map_err(unreadable)?.len() < header.end {
            return Err(unreadable(ErrorKind::UnexpectedEof.into()));
        }
        Ok(Self { path: path.into(), file, header })
    }

    /// Writes a whole file, which takes the place of any other once `ready` has succeeded.
    pub fn create(
        path: &Path,
        mut batch: Batch,
        roots: Roots,
        ready: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let (header, new) = (batch.header(roots), path.with_extension("new"));
        let start = header.encode();
        batch.bytes[..start.len()].copy_from_slice(&start);
        let file = create_own(&new).map_err(unwritable)?;
        file.write_all_at(&batch.bytes, 0).and_then(|()| file.sync_data()).map_err(unwritable)?;
        ready()?;
        fs::rename(new, path).map_err(unwritable)?;
        let directory = File::open(path.with_file_name("."));
        directory.and_then(|directory| directory.sync_all()).map_err(unwritable)?;
        Ok(Self { path: path.into(), file, header })
    }

    pub fn roots(&self) -> Roots {
        self.header.roots
    }

    fn bytes(&self) -> u64 {
        self.header.end - self.header.dead
    }

    pub fn read(&self, at: Pointer) -> Result<Vec<u8>> {
        let mut record = vec![0; at.length as usize];
        self.file.read_exact_at(&mut record, at.offset).map_err(unreadable)?;
        if crc32fast::hash(&record) != at.checksum {
            return Err(damaged("a record of the index fails its checksum"));
        }
        Ok(record)
    }

    /// It starts a new file once half of this one is dead, or if another link makes it another working copy's too.
    pub fn batch(&self) -> Batch {
        let Header { end, dead, .. } = self.header;
        if dead > self.bytes() + SLACK || !self.file.metadata().is_ok_and(|it| it.nlink() == 1) {
            Batch::first()
        } else {
            Batch { start: end, bytes: Vec::new(), dead }
        }
    }

    pub fn commit(&mut self, batch: Batch, roots: Roots) -> Result<()> {
        if batch.is_first() {
            *self = Self::create(&self.path, batch, roots, || Ok(()))?;
            return Ok(());
        }
        let header = batch.header(roots);
        for (bytes, offset) in [(batch.bytes, batch.start), (header.encode(), 0)] {
            self.file
                .write_all_at(&bytes, offset)
                .and_then(|()| self.file.sync_data())
                .map_err(unwritable)?;
        }
        self.header = header;
        Ok(())
    }
}

fn unreadable(cause: io::Error) -> Error {
    match cause.kind() {
        ErrorKind::UnexpectedEof => damaged("the index is cut short"),
        ErrorKind::NotFound => damaged("the index is missing"),
        _ => failed("read", ".ogv/index")(cause),
    }
}

fn unwritable(cause: io::Error) -> Error {
    failed("write", ".ogv/index")(cause)
}
