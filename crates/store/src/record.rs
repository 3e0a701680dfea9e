//! A pack as it is stored and shipped. Only its writer ever makes one, so a stream's log has the same
//! bytes at the same offsets on every node.

use std::ops::Range;

use bytes::Bytes;
use ogv_core::{Position, Result, StreamId, fail};
use serde::{Deserialize, Serialize};

/// A checksum (4 bytes), the length of the payload (4), and the format times two, plus one if it starts a run.
pub const HEADER: usize = 9;
const FORMAT: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub number: u64,
    pub bytes: Bytes,
}

impl Record {
    /// Fills in the header, for which `bytes` starts with room.
    pub fn seal(position: Position, starts_run: bool, mut bytes: Vec<u8>) -> Self {
        let length = (bytes.len() - HEADER) as u32;
        bytes[4..8].copy_from_slice(&length.to_le_bytes());
        bytes[8] = FORMAT << 1 | u8::from(starts_run);
        let sum = checksum(position.stream, position.number, &bytes[4..]);
        bytes[..4].copy_from_slice(&sum);
        Self { number: position.number, bytes: bytes.into() }
    }

    /// The size that the record at the start of `bytes` claims to have.
    pub fn size_of(bytes: &[u8]) -> Option<usize> {
        let [_, _, _, _, length @ .., _] = *bytes.first_chunk::<HEADER>()?;
        Some(HEADER + u32::from_le_bytes(length) as usize)
    }

    /// Whether these are the bytes of this pack of `stream`. A sound record of an unknown format is an error.
    pub fn is_sound(&self, stream: StreamId) -> Result<bool> {
        let bytes = &self.bytes;
        if Self::size_of(bytes) != Some(bytes.len())
            || bytes[..4] != checksum(stream, self.number, &bytes[4..])
            || bytes[8] == 0
        {
            return Ok(false);
        }
        match bytes[8] >> 1 {
            FORMAT => Ok(true),
            other => {
                fail!(
                    UnsupportedVersion,
                    "pack format {other} is not supported: this release has {FORMAT}; upgrade ogv"
                )
            }
        }
    }

    /// Which of `numbers`, if any, the record at the start of `bytes` is the sound pack of.
    pub fn number_among(bytes: &[u8], stream: StreamId, mut numbers: Range<u64>) -> Option<u64> {
        let size = Self::size_of(bytes).filter(|_| bytes[8] >> 1 == FORMAT)?;
        let (sum, checked) = bytes.get(..size)?.split_at(4);
        let mut content = crc32fast::Hasher::new();
        content.update(checked);
        numbers.find(|&number| {
            let mut whole = hasher_at(stream, number);
            whole.combine(&content);
            whole.finalize().to_le_bytes() == sum
        })
    }

    /// Whether it can be decompressed without the records before it.
    pub fn starts_run(&self) -> bool {
        self.bytes[8] & 1 == 1
    }

    pub fn payload(&self) -> &[u8] {
        &self.bytes[HEADER..]
    }
}

/// Covers where the bytes belong too, so that sound bytes in the wrong place fail.
pub fn checksum(stream: StreamId, place: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = hasher_at(stream, place);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

fn hasher_at(stream: StreamId, place: u64) -> crc32fast::Hasher {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update([stream.0.to_le_bytes(), place.to_le_bytes()].as_flattened());
    hasher
}

pub fn total_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.bytes.len()).sum()
}

/// A place between two records of a log, as counts of what comes before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub packs: u64,
    pub bytes: u64,
    pub runs: u64,
}

impl Mark {
    pub fn past(self, record: &Record) -> Self {
        Self {
            packs: self.packs + 1,
            bytes: self.bytes + record.bytes.len() as u64,
            runs: self.runs + u64::from(record.starts_run()),
        }
    }

    pub fn past_all(self, records: &[Record]) -> Self {
        records.iter().fold(self, Self::past)
    }
}
