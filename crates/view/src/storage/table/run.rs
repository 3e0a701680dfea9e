//! A run: a file of sorted rows that never changes.
//!
//! It is a row of blocks and then a footer, each of which ends in its CRC-32. In a block, a row is the length that
//! its key shares with the one before, the length of the rest, one more than the length of its value or 0 for a
//! deleted row, and then those bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Result, codec, fail};
use ogv_disk::File;
use serde::{Deserialize, Serialize};

use super::Filtered;
use super::filter::{Filter, FilterBuilder, hash};
use crate::storage::{decode, read_at, varint};

/// A look-up reads one block of about this size, and goes through half of it.
const BLOCK_BYTES: usize = 2048;
/// A block's separator stays in memory, and among long paths is as long. So the block goes on until it has so many bytes
/// for each of that, or else a row for each so many.
const BYTES_PER_SEPARATOR_BYTE: usize = 32;
const SEPARATOR_BYTES_PER_ROW: usize = 32;
/// A long scan reads ever more blocks at once, up to about so many bytes.
const MOST_BYTES_READ: u64 = 256 << 10;
const CHECKSUM: usize = 4;

/// What the table's list says of a run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    pub number: u64,
    pub footer: Range<u64>,
}

#[derive(Serialize, Deserialize)]
struct Footer {
    /// For each block, end to end: a short key that is after all of the block before, and not after its own first.
    separators: Bytes,
    /// For each block, where its separator ends and where the block does.
    ends: Vec<(u32, u64)>,
    filter: Filter,
    filtered_keys: u64,
}

pub struct Run {
    pub listing: Listing,
    file: Arc<dyn File>,
    footer: Footer,
}

fn checked(bytes: &[u8]) -> Result<&[u8]> {
    match bytes.split_last_chunk::<CHECKSUM>() {
        Some((body, sum)) if crc32fast::hash(body).to_le_bytes() == *sum => Ok(body),
        _ => fail!(Corrupt, "the view's table is damaged"),
    }
}

fn shared_length(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

impl Run {
    pub fn open(file: Arc<dyn File>, listing: Listing) -> Result<Run> {
        if file.size()? < listing.footer.end {
            fail!(Corrupt, "a file of the view's table is missing, or too short");
        }
        let mut bytes = vec![0; (listing.footer.end - listing.footer.start) as usize];
        read_at(&*file, listing.footer.start, &mut bytes)?;
        file.expect_random_reads();
        Ok(Run { footer: decode(checked(&bytes)?)?, listing, file })
    }

    pub fn filtered_keys(&self) -> u64 {
        self.footer.filtered_keys
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        self.footer.filter.may_hold(hash)
    }

    /// Where a block starts: its separator, and in the file.
    fn start(&self, block: usize) -> (u32, u64) {
        block.checked_sub(1).map_or((0, 0), |before| self.footer.ends[before])
    }

    fn block_for(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.footer.ends.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let separator = self.start(middle).0 as usize..self.footer.ends[middle].0 as usize;
            *(if self.footer.separators[separator] <= *key { &mut low } else { &mut high }) = middle;
        }
        low
    }
}

/// A place in a run.
pub struct Cursor {
    run: Arc<Run>,
    /// Some blocks in a row, as they are stored.
    bytes: Vec<u8>,
    read: Range<usize>,
    next_block: usize,
    /// What is left of the current block, in `bytes`.
    rest: Range<usize>,
    key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl Cursor {
    /// At the first row from `key` on, if there is one.
    pub fn seek(run: &Arc<Run>, key: &[u8]) -> Result<Option<Cursor>> {
        let (next_block, run, bytes, own) =
            (run.block_for(key), run.clone(), Vec::new(), Vec::with_capacity(48));
        let mut cursor = Cursor { run, bytes, read: 0..0, next_block, rest: 0..0, key: own, value: None };
        while cursor.advance()? {
            if cursor.key() >= key {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// `None` if the row is deleted.
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|range| &self.bytes[range])
    }

    /// Says whether there was another row.
    pub fn advance(&mut self) -> Result<bool> {
        if self.rest.is_empty() && !self.enter_next_block()? {
            return Ok(false);
        }
        let mut rest = &self.bytes[self.rest.clone()];
        let [shared, own, tag] = [(); 3].map(|()| varint::take(&mut rest).unwrap_or_default() as usize);
        self.key.truncate(shared);
        self.key.extend_from_slice(&rest[..own]);
        let start = self.rest.end - rest.len() + own;
        self.rest.start = start + tag.saturating_sub(1);
        self.value = (tag > 0).then_some(start..self.rest.start);
        Ok(true)
    }

    fn enter_next_block(&mut self) -> Result<bool> {
        let (run, block) = (&self.run, self.next_block);
        if block == run.footer.ends.len() {
            return Ok(false);
        }
        if !self.read.contains(&block) {
            let wanted = run.footer.ends[block + 1..].iter().take((2 * self.read.len()).saturating_sub(1));
            let more = wanted.take_while(|(_, end)| end - run.start(block).1 <= MOST_BYTES_READ).count();
            self.read = block..block + 1 + more;
            self.bytes.resize((run.start(self.read.end).1 - run.start(block).1) as usize, 0);
            read_at(&*run.file, run.start(block).1, &mut self.bytes)?;
        }
        let [start, end] =
            [block, block + 1].map(|it| (run.start(it).1 - run.start(self.read.start).1) as usize);
        self.rest = start..start + checked(&self.bytes[start..end])?.len();
        self.next_block += 1;
        Ok(true)
    }
}

/// Makes a run of rows that come ascending and without repeats.
pub struct Writer {
    number: u64,
    file: Arc<dyn File>,
    filtered: Filtered,
    filter: FilterBuilder,
    filtered_keys: u64,
    separators: Vec<u8>,
    ends: Vec<(u32, u64)>,
    last_key: Vec<u8>,
    /// What the file does not have yet. It ends in the open block, which starts at `block`.
    buffer: Vec<u8>,
    block: usize,
    /// How many rows that has, and how long its separator is.
    rows: usize,
    separator: usize,
    written: u64,
}

impl Writer {
    pub fn new(number: u64, file: Arc<dyn File>, filtered: Filtered, most_filtered_keys: u64) -> Self {
        let (separators, ends, last_key, buffer) = Default::default();
        let filter = FilterBuilder::new(most_filtered_keys);
        Self {
            number,
            file,
            filtered,
            filter,
            filtered_keys: 0,
            separators,
            ends,
            last_key,
            buffer,
            block: 0,
            rows: 0,
            separator: 0,
            written: 0,
        }
    }

    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) {
        let mut shared = shared_length(key, &self.last_key);
        if let Some(part) = (self.filtered)(key).filter(|part| part.len() > shared) {
            self.filter.add(hash(part));
            self.filtered_keys += 1;
        }
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
        if self.buffer.len() == self.block {
            self.separators.extend_from_slice(&key[..=shared]);
            (self.rows, self.separator, shared) = (0, shared + 1, 0);
        }
        self.rows += 1;
        for number in [shared, key.len() - shared, value.map_or(0, |value| value.len() + 1)] {
            varint::put(&mut self.buffer, number as u64);
        }
        self.buffer.extend_from_slice(&key[shared..]);
        self.buffer.extend_from_slice(value.unwrap_or_default());
        let bytes = self.buffer.len() - self.block;
        if bytes >= BLOCK_BYTES
            && self.separator <= (bytes / BYTES_PER_SEPARATOR_BYTE).max(self.rows * SEPARATOR_BYTES_PER_ROW)
        {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        if self.buffer.len() > self.block {
            self.buffer.extend(crc32fast::hash(&self.buffer[self.block..]).to_le_bytes());
            self.block = self.buffer.len();
            self.ends.push((self.separators.len() as u32, self.written + self.block as u64));
        }
    }

    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    /// Hands the whole blocks to the file.
    pub fn flush(&mut self) -> Result<()> {
        self.file.write_at(self.written, &self.buffer[..self.block])?;
        self.buffer.drain(..self.block);
        self.written += std::mem::take(&mut self.block) as u64;
        Ok(())
    }

    /// The run, which is not synced yet.
    pub fn finish(mut self) -> Result<Run> {
        self.end_block();
        self.flush()?;
        let Self { number, file, filter, filtered_keys, separators, ends, written, .. } = self;
        let footer = Footer { separators: separators.into(), ends, filter: filter.finish(), filtered_keys };
        let mut bytes = codec::encode(&footer);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        file.write_at(written, &bytes)?;
        file.expect_random_reads();
        Ok(Run { listing: Listing { number, footer: written..written + bytes.len() as u64 }, file, footer })
    }
}
