//! A disk in memory that fails in the ways real ones do, by a seed.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Disk, File, Writes};

/// Unsynced writes survive a power loss in pieces of this size: far below a sector, to tear small writes too.
const PIECE: usize = 48;

/// What is wrong with a [`MemoryDisk`] for now.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    /// Nothing can grow.
    pub full: bool,
    /// Syncs fail, and what they were to write stays readable but may never reach the disk.
    pub failing: bool,
    /// A sync takes up to this long.
    pub slowest_sync: Duration,
}

/// Clones share one disk.
#[derive(Clone)]
pub struct MemoryDisk {
    weather: Arc<Mutex<Weather>>,
    entries: Arc<Mutex<BTreeMap<String, Entry>>>,
}

struct Weather {
    rng: StdRng,
    faults: DiskFaults,
}

type Entry = Arc<Mutex<Content>>;

#[derive(Default)]
struct Content {
    cached: Vec<u8>,
    /// `None` until the first sync.
    durable: Option<Vec<u8>>,
    /// Changes that no sync has covered, oldest first, after `flushed` that one has.
    dirty: Vec<Range<usize>>,
    flushed: usize,
}

impl Content {
    fn synced(bytes: Vec<u8>) -> Entry {
        Arc::new(Mutex::new(Self { durable: Some(bytes.clone()), cached: bytes, ..Self::default() }))
    }

    /// Copies to `image` those pieces of `changes` that `keep` picks.
    fn write_out(&self, image: &mut [u8], changes: &[Range<usize>], mut keep: impl FnMut() -> bool) {
        for change in changes {
            let end = change.end.min(image.len()).min(self.cached.len());
            for start in (change.start..end).step_by(PIECE).filter(|_| keep()) {
                let piece = start..end.min(start + PIECE);
                image[piece.clone()].copy_from_slice(&self.cached[piece]);
            }
        }
    }
}

impl Weather {
    fn check(&self, grows: bool, syncs: bool) -> io::Result<()> {
        match self.faults {
            DiskFaults { full: true, .. } if grows => Err(ErrorKind::StorageFull.into()),
            DiskFaults { failing: true, .. } if syncs => Err(io::Error::other("input/output error")),
            _ => Ok(()),
        }
    }
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        let weather = Weather { rng: StdRng::seed_from_u64(seed), faults: DiskFaults::default() };
        Self { weather: Arc::new(Mutex::new(weather)), entries: Arc::default() }
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.weather.lock().faults = faults;
    }

    /// A separate, sound disk with what this one could hold if the power went now.
    pub fn after_power_loss(&self) -> Self {
        let mut rng = StdRng::seed_from_u64(self.weather.lock().rng.r#gen());
        let disk = Self::new(rng.r#gen());
        for (name, content) in self.entries.lock().iter() {
            let content = content.lock();
            let chance = [0.0, 0.0, 0.7, 1.0][rng.gen_range(0..4)];
            if content.durable.is_none() && chance == 0.0 {
                continue;
            }
            let mut image = content.durable.clone().unwrap_or_default();
            if rng.gen_bool(chance) {
                image.resize(content.cached.len(), 0);
            }
            content.write_out(&mut image, &content.dirty, || rng.gen_bool(chance));
            disk.entries.lock().insert(name.clone(), Content::synced(image));
        }
        disk
    }

    /// Changes one byte of one file whose name starts with `prefix`, and says which file.
    pub fn corrupt(&self, prefix: &str) -> Option<String> {
        let entries = self.entries.lock();
        let files =
            entries.iter().filter(|(name, file)| name.starts_with(prefix) && !file.lock().cached.is_empty());
        let files: Vec<_> = files.collect();
        let rng = &mut self.weather.lock().rng;
        let (name, content) = files.get(rng.gen_range(0..files.len().max(1)))?;
        let Content { cached, durable, .. } = &mut *content.lock();
        let (at, flip) = (rng.gen_range(0..cached.len()), rng.gen_range(1..=u8::MAX));
        cached[at] ^= flip;
        if let Some(byte) = durable.as_mut().and_then(|durable| durable.get_mut(at)) {
            *byte ^= flip;
        }
        Some(name.to_string())
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let content = self.entries.lock().entry(name.into()).or_default().clone();
        Ok(Arc::new(MemoryFile { content, weather: self.weather.clone() }))
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.entries.lock().get(name).map(|content| content.lock().cached.clone()))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.weather.lock().check(true, true)?;
        self.entries.lock().insert(name.into(), Content::synced(bytes.to_vec()));
        Ok(())
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let entries = self.entries.lock();
        let inside = entries.keys().filter_map(|name| beneath(directory, name)?.split('/').next());
        let mut names: Vec<String> = inside.map(str::to_owned).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.entries.lock().retain(|other, _| other != name && beneath(name, other).is_none());
        Ok(())
    }
}

fn beneath<'a>(directory: &str, name: &'a str) -> Option<&'a str> {
    match directory.trim_end_matches('/') {
        "" => Some(name),
        directory => name.strip_prefix(directory)?.strip_prefix('/'),
    }
}

struct MemoryFile {
    content: Arc<Mutex<Content>>,
    weather: Arc<Mutex<Weather>>,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.content.lock().cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let content = self.content.lock();
        let bytes = content.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut content = self.content.lock();
        let (range, size) = (offset as usize..offset as usize + bytes.len(), content.cached.len());
        self.weather.lock().check(range.end > size, false)?;
        content.cached.resize(size.max(range.end), 0);
        content.cached[range.clone()].copy_from_slice(bytes);
        content.dirty.push(range);
        Ok(())
    }

    /// What a failed sync has left in the cache alone is lost.
    fn uncache_before(&self, offset: u64) {
        let Content { cached, durable, dirty, .. } = &mut *self.content.lock();
        let bytes = cached.iter_mut().zip(durable.iter().flatten()).take(offset as usize).enumerate();
        for (_, (byte, on_disk)) in bytes.filter(|(at, _)| !dirty.iter().any(|it| it.contains(at))) {
            *byte = *on_disk;
        }
    }

    fn free(&self, offset: u64, length: u64) {
        self.write_at(offset, &vec![0; length as usize]).ok();
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut content = self.content.lock();
        let cut = size as usize..content.cached.len();
        content.cached.resize(size as usize, 0);
        content.dirty.push(cut);
        Ok(())
    }

    fn sync_after(&self, writes: Writes) -> BoxFuture<'static, io::Result<()>> {
        let (content, weather) = (self.content.clone(), self.weather.clone());
        Box::pin(async move {
            writes()?;
            let (covered, size, delay) = {
                let (content, mut weather) = (content.lock(), weather.lock());
                let delay = weather.faults.slowest_sync.mul_f64(weather.rng.r#gen());
                (content.flushed + content.dirty.len(), content.cached.len(), delay)
            };
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let (mut content, mut weather) = (content.lock(), weather.lock());
            let outcome = weather.check(false, true);
            let count = covered.saturating_sub(content.flushed);
            let changes: Vec<_> = content.dirty.drain(..count).collect();
            content.flushed += count;
            let mut image = content.durable.take().unwrap_or_default();
            if count > 0 {
                image.resize(size, 0);
            }
            content.write_out(&mut image, &changes, || outcome.is_ok() || weather.rng.r#gen());
            content.durable = Some(image);
            outcome
        })
    }
}
