//! One stream's files: its records end to end, and an index of where each run starts.
//!
//! Nothing is ever cut off a log. A given offset can only ever hold one record, so whatever lies past a
//! torn or damaged one is either that stream's true bytes or fails its checksum.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ogv_core::{Result, StreamId};
use ogv_disk::{Disk, File, blocking};

use crate::record::{HEADER, Mark, Record, checksum};

const DIRECTORY: &str = "packs";
/// The packs and bytes before a run, and a checksum. The first run has no entry.
const ENTRY: usize = 20;
/// Work on less than this is cheaper than handing it to another thread.
pub const INLINE_BYTES: usize = 64 << 10;
/// How far past a bad record a sound one is looked for, in bytes and in packs.
const SEARCH: (u64, u64) = (2 * ogv_core::limits::FRAME_BYTES as u64, 256);
const SCAN_BYTES: usize = 1 << 20;
/// Zeros are written ahead of small appends, up to this many and a quarter of the log. Syncing blocks that
/// a file already has spares the file system's journal, which is most of the cost.
const AHEAD_BYTES: u64 = 512 << 10;
/// Linux caches a file in pieces as large as its writes, and each sync walks the whole of a changed piece.
static ZEROS: [u8; 8 << 10] = [0; _];
/// The end of a log that is left in the page cache, for views and peers that are a minute or two behind.
const CACHED_BYTES: u64 = 128 << 20;

pub struct Log {
    stream: StreamId,
    disk: Arc<dyn Disk>,
    records: Arc<dyn File>,
    /// Only a hint: a reader steps over a bad entry, and the scrub rewrites it.
    index: OnceLock<Arc<dyn File>>,
    index_unsynced: AtomicBool,
    /// See [`Log::note_saved`].
    saved: OnceLock<Arc<dyn File>>,
    /// Held from a write to its sync, as a failed sync is reported to one caller only.
    writing: tokio::sync::Mutex<()>,
    /// How far zeros have been written, or tried.
    padded: AtomicU64,
}

/// Runs work on so many bytes where it is cheapest.
pub async fn by_size<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < INLINE_BYTES { work() } else { blocking(work).await }
}

impl Log {
    pub fn open(disk: &Arc<dyn Disk>, stream: StreamId) -> Result<Arc<Self>> {
        let records = disk.open_lasting(&format!("{DIRECTORY}/{stream:?}.log"))?;
        let (index, saved, index_unsynced, writing, padded) = Default::default();
        Ok(Arc::new(Self {
            stream,
            disk: disk.clone(),
            records,
            index,
            saved,
            index_unsynced,
            writing,
            padded,
        }))
    }

    /// The streams that have a log on `disk`, or a note that they had one.
    pub fn list(disk: &dyn Disk) -> Result<Vec<StreamId>> {
        let stream = |name: &String| {
            let hex = name.strip_suffix(".log").or(name.strip_suffix(".saved"))?;
            u64::from_str_radix(hex, 16).ok().map(StreamId)
        };
        Ok(disk.list(DIRECTORY)?.iter().filter_map(stream).collect())
    }

    /// Puts `records` at `at`, durably. After an error, the same call may be made again.
    pub async fn write(self: &Arc<Self>, at: Mark, records: Vec<Record>) -> Result<()> {
        let (log, _turn) = (self.clone(), self.writing.lock().await);
        Ok(self.records.sync_after(Box::new(move || log.write_unsynced(at, &records))).await?)
    }

    /// The same over damaged records. After a failed sync the page cache has the sound bytes though the disk may not, so
    /// it is dropped, or the scrub would take the damage for repaired.
    pub async fn rewrite(self: &Arc<Self>, at: Mark, records: Vec<Record>) -> Result<()> {
        let (outcome, file) = (self.write(at, records).await, self.records.clone());
        if outcome.is_err() {
            blocking(move || file.size().map(|size| file.uncache_before(size))).await?;
        }
        outcome
    }

    /// Adds zeros if few are left after `end`. Call it between two packs, so that neither waits for them.
    pub async fn pad(&self, end: Mark) {
        let ahead = AHEAD_BYTES.min(end.bytes / 4);
        if end.runs < 2 || end.bytes + ahead / 4 <= self.padded.load(Ordering::Relaxed) {
            return;
        }
        let (file, _turn) = (self.records.clone(), self.writing.lock().await);
        let wanted = end.bytes + ahead;
        self.padded.store(wanted, Ordering::Relaxed);
        let write = move || {
            let mut at = file.size()?;
            while at < wanted {
                let piece = (ZEROS.len() as u64 - at % ZEROS.len() as u64).min(wanted - at);
                file.write_at(at, &ZEROS[..piece as usize])?;
                at += piece;
            }
            Ok(())
        };
        // A disk with no room for the zeros may still take records.
        self.records.sync_after(Box::new(write)).await.ok();
    }

    /// Old records are seldom read twice, and would push the views' files out of memory.
    pub fn uncache(&self, end: Mark) {
        self.records.uncache_before(end.bytes.saturating_sub(CACHED_BYTES));
    }

    pub fn write_unsynced(&self, at: Mark, records: &[Record]) -> io::Result<()> {
        match records {
            [record] => self.records.write_at(at.bytes, &record.bytes)?,
            _ => {
                let parts: Vec<&[u8]> = records.iter().map(|record| &record.bytes[..]).collect();
                self.records.write_at(at.bytes, &parts.concat())?
            }
        }
        self.index_runs(at, records)
    }

    pub async fn sync(&self) -> Result<()> {
        self.records.sync().await?;
        self.sync_index().await
    }

    pub async fn sync_index(&self) -> Result<()> {
        if self.index_unsynced.swap(false, Ordering::Relaxed) {
            self.index()?.sync().await?;
        }
        Ok(())
    }

    /// Finds the end of the log, given a place up to which it was once synced, and makes it durable.
    /// What follows that place is written again: after a failed sync it may be readable and yet not on disk.
    pub async fn recover(self: &Arc<Self>, known: Mark) -> Result<Mark> {
        let size = self.records.size()?;
        let start = if size < known.bytes { Mark::default() } else { known };
        if self.read(start, size, HEADER)?.is_empty() {
            return Ok(start);
        }
        let log = self.clone();
        let scan = move || -> Result<Mark> {
            let mut end = start;
            loop {
                let records = log.read(end, size, SCAN_BYTES)?;
                if records.is_empty() {
                    return Ok(end);
                }
                log.write_unsynced(end, &records)?;
                end = end.past_all(&records);
            }
        };
        let end = blocking(scan).await?;
        self.sync().await?;
        Ok(end)
    }

    /// For a group's only seat, which has no peer to say what it acknowledged. The note is not synced: it
    /// outlives the process, and whatever of it outlives the power is true.
    pub fn note_saved(&self, packs: u64) -> io::Result<()> {
        let file = match self.saved.get() {
            Some(file) => file,
            None => {
                let file = self.disk.open(&self.saved_name())?;
                self.saved.get_or_init(|| file)
            }
        };
        file.write_at(0, &[&packs.to_le_bytes()[..], &checksum(self.stream, packs, b"saved")].concat())
    }

    fn saved_name(&self) -> String {
        format!("{DIRECTORY}/{:?}.saved", self.stream)
    }

    /// In a group of one seat, the last pack that is known to have been saved. If that is past `end`, the log ends in
    /// damage, and not in a torn write.
    pub fn once_saved(&self, end: Mark) -> Result<u64> {
        let note = self.disk.read(&self.saved_name())?.unwrap_or_default();
        let noted = note.split_first_chunk().map(|(packs, sum)| (u64::from_le_bytes(*packs), sum));
        let noted = noted.filter(|(packs, sum)| checksum(self.stream, *packs, b"saved") == **sum);
        // A writer seals a pack only once the one before is synced.
        Ok(noted.map_or(0, |(packs, _)| packs).max(self.sound_pack_past(end)?.map_or(0, |number| number - 1)))
    }

    /// The number of a sound record beyond the bad one at `end`, whose length cannot be trusted.
    fn sound_pack_past(&self, end: Mark) -> Result<Option<u64>> {
        let mut rest = vec![0; self.records.size()?.saturating_sub(end.bytes).min(SEARCH.0) as usize];
        self.records.read_at(end.bytes, &mut rest)?;
        let numbers = end.packs + 2..end.packs + 2 + SEARCH.1;
        Ok((HEADER..rest.len())
            .find_map(|at| Record::number_among(&rest[at..], self.stream, numbers.clone())))
    }

    /// The sound records from `at`, within about `max_bytes` and before offset `limit`. None at all means
    /// that the next one is damaged or missing.
    pub fn read(&self, at: Mark, limit: u64, max_bytes: usize) -> Result<Vec<Record>> {
        let available = limit.min(self.records.size()?).saturating_sub(at.bytes) as usize;
        let mut buffer = vec![0; available.min(max_bytes.max(HEADER))];
        self.records.read_at(at.bytes, &mut buffer)?;
        if let Some(size) = Record::size_of(&buffer)
            && (buffer.len() + 1..=available.min(ogv_core::limits::FRAME_BYTES)).contains(&size)
        {
            let have = buffer.len();
            buffer.resize(size, 0);
            self.records.read_at(at.bytes + have as u64, &mut buffer[have..])?;
        }
        let (mut rest, mut records) = (Bytes::from(buffer), Vec::new());
        while let Some(size) = Record::size_of(&rest).filter(|size| *size <= rest.len()) {
            let record = Record { number: at.packs + 1 + records.len() as u64, bytes: rest.split_to(size) };
            if !record.is_sound(self.stream)? {
                break;
            }
            records.push(record);
        }
        Ok(records)
    }

    /// The start of the run that holds pack `number`, or of an earlier one if the index is damaged.
    pub fn locate(&self, number: u64, end: Mark) -> Mark {
        let (mut best, mut low, mut high) = (Mark::default(), 1, end.runs);
        while low < high {
            let middle = low + (high - low) / 2;
            match (low..=middle).rev().find_map(|run| self.entry(run)) {
                Some(start) if start.packs >= number => high = start.runs,
                found => (best, low) = (found.unwrap_or(best), middle + 1),
            }
        }
        best
    }

    /// Gives each run that starts among `records` its entry, unless it has it.
    pub fn index_runs(&self, mut at: Mark, records: &[Record]) -> io::Result<()> {
        for record in records {
            if record.starts_run() && at.runs > 0 && self.entry(at.runs) != Some(at) {
                let counts = [at.packs.to_le_bytes(), at.bytes.to_le_bytes()];
                let entry = [counts.as_flattened(), &checksum(self.stream, at.runs, counts.as_flattened())];
                self.index()?.write_at((at.runs - 1) * ENTRY as u64, &entry.concat())?;
                self.index_unsynced.store(true, Ordering::Relaxed);
            }
            at = at.past(record);
        }
        Ok(())
    }

    fn entry(&self, runs: u64) -> Option<Mark> {
        let mut entry = [0; ENTRY];
        self.index().ok()?.read_at((runs - 1) * ENTRY as u64, &mut entry).ok()?;
        let (counts @ &[packs, bytes], sum) = entry.as_chunks() else { return None };
        let start = Mark { packs: u64::from_le_bytes(packs), bytes: u64::from_le_bytes(bytes), runs };
        (start.packs > 0 && checksum(self.stream, runs, counts.as_flattened()) == sum).then_some(start)
    }

    fn index(&self) -> io::Result<&Arc<dyn File>> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let index = self.disk.open(&format!("{DIRECTORY}/{:?}.index", self.stream))?;
        Ok(self.index.get_or_init(|| index))
    }
}
