//! Groups more records than fit in memory by their keys, through one temporary file.

use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use ogv_core::{Code, Error, Result};
use parking_lot::Mutex;
use rayon::prelude::*;

/// A hash, so that its bytes spread records evenly.
pub type Key = [u8; 32];

const BLOCK_BYTES: usize = if cfg!(test) { 256 } else { 64 << 10 };
/// A bucket larger than this is split again before it is read.
const BUCKET_BYTES: usize = if cfg!(test) { 1024 } else { 32 << 20 };

/// Compressing is a seventh of a replay's work, so it starts only once the file is large enough to matter.
const PLAIN_BYTES: u64 = if cfg!(test) { 4096 } else { 512 << 20 };

pub struct Spill {
    file: File,
    end: AtomicU64,
    /// Which byte of a key picks its bucket.
    depth: usize,
    buckets: Vec<Mutex<Bucket>>,
}

#[derive(Default)]
struct Bucket {
    /// The offset and length of each run of records, and whether it is compressed.
    blocks: Vec<(u64, usize, bool)>,
    tail: Vec<u8>,
    bytes: usize,
    /// That of its first record, and whether it has had another.
    key: Option<Key>,
    has_several_keys: bool,
}

/// One key's values, in the order in which they were pushed.
pub type Values<'a> = &'a mut dyn Iterator<Item = Result<Bytes>>;

fn scratch_failed(cause: impl std::fmt::Display) -> Error {
    let place = std::env::temp_dir();
    let advice = "set TMPDIR to a directory with room for twice the history";
    Error::new(Code::Io, format!("cannot use a temporary file in {}: {cause}; {advice}", place.display()))
}

impl Spill {
    pub fn new() -> Result<Self> {
        let file = tempfile::tempfile().map_err(scratch_failed)?;
        Ok(Self { file, end: 0.into(), depth: 0, buckets: (0..256).map(|_| Mutex::default()).collect() })
    }

    pub fn push(&self, key: &Key, value: &[u8]) -> Result<()> {
        let mut bucket = self.buckets[usize::from(key[self.depth])].lock();
        bucket.has_several_keys |= bucket.key.get_or_insert(*key) != key;
        for part in [key, &(value.len() as u32).to_le_bytes()[..], value] {
            bucket.tail.extend_from_slice(part);
            bucket.bytes += part.len();
        }
        if bucket.tail.len() >= BLOCK_BYTES {
            let full = mem::replace(&mut bucket.tail, Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 4));
            let compressed = self.end.load(Ordering::Relaxed) > PLAIN_BYTES;
            let block = if compressed { lz4_flex::compress_prepend_size(&full) } else { full };
            let offset = self.end.fetch_add(block.len() as u64, Ordering::Relaxed);
            self.file.write_all_at(&block, offset).map_err(scratch_failed)?;
            bucket.blocks.push((offset, block.len(), compressed));
        }
        Ok(())
    }

    /// On all cores, calls `visit` once for each key with all its values. Returns what the calls built up.
    pub fn fold<T: Default + Send>(
        self,
        visit: impl Fn(&mut T, &Key, Values) -> Result<()> + Sync,
        merge: impl Fn(T, T) -> T + Sync + Send,
    ) -> Result<T> {
        let fold = |bucket| {
            let mut folded = T::default();
            self.drain(bucket, &mut |key, values| visit(&mut folded, key, values))?;
            Ok(folded)
        };
        self.buckets.par_iter().with_max_len(1).map(fold).try_reduce(T::default, |a, b| Ok(merge(a, b)))
    }

    fn drain(
        &self,
        bucket: &Mutex<Bucket>,
        visit: &mut impl FnMut(&Key, Values) -> Result<()>,
    ) -> Result<()> {
        let Bucket { blocks, tail, bytes, key, has_several_keys } = mem::take(&mut *bucket.lock());
        let runs = blocks.into_iter().map(|block| self.read(block)).chain([Ok(tail)]);
        let runs = runs.map(|run| run.map(Bytes::from));
        if let Some(key) = key.filter(|_| !has_several_keys) {
            let values_in = |run: Result<Bytes>| match run {
                Ok(run) => Vec::from_iter(records(&run).map(|(_, value)| Ok(run.slice_ref(value)))),
                Err(error) => vec![Err(error)],
            };
            return visit(&key, &mut runs.flat_map(values_in));
        }
        if bytes > BUCKET_BYTES {
            let finer = Self { depth: self.depth + 1, ..Self::new()? };
            for run in runs {
                records(&run?).try_for_each(|(key, value)| finer.push(key, value))?;
            }
            return finer.buckets.iter().try_for_each(|bucket| finer.drain(bucket, visit));
        }
        let runs = runs.collect::<Result<Vec<_>>>()?;
        let mut sorted = Vec::from_iter(
            runs.iter().flat_map(|run| records(run).map(move |(key, value)| (key, run, value))),
        );
        sorted.sort_by_key(|(key, ..)| *key);
        for group in sorted.chunk_by(|a, b| a.0 == b.0) {
            visit(group[0].0, &mut group.iter().map(|(_, run, value)| Ok(run.slice_ref(value))))?;
        }
        Ok(())
    }

    fn read(&self, (offset, length, compressed): (u64, usize, bool)) -> Result<Vec<u8>> {
        let mut block = vec![0; length];
        self.file.read_exact_at(&mut block, offset).map_err(scratch_failed)?;
        if compressed {
            lz4_flex::decompress_size_prepended(&block).map_err(scratch_failed)
        } else {
            Ok(block)
        }
    }
}

fn records(mut run: &[u8]) -> impl Iterator<Item = (&Key, &[u8])> {
    std::iter::from_fn(move || {
        let (key, rest) = run.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let value;
        (value, run) = rest.split_at(u32::from_le_bytes(*length) as usize);
        Some((key, value))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ogv_core::Hash;

    use super::*;

    #[test]
    fn each_key_is_visited_once_with_all_its_values_in_order_however_skewed() {
        let (spill, mut expected) = (Spill::new().unwrap(), BTreeMap::<Key, Vec<Vec<u8>>>::new());
        for number in 0..20_000u32 {
            let name = if number % 3 == 0 { 0 } else { number % 2_000 };
            let (key, value) = (Hash::of(&name.to_le_bytes()).0, number.to_be_bytes());
            spill.push(&key, &value).unwrap();
            expected.entry(key).or_default().push(value.to_vec());
        }
        let note = |found: &mut Vec<_>, key: &Key, values: Values| {
            let values: Vec<_> = values.map(|value| value.unwrap().to_vec()).collect();
            found.push((*key, values));
            Ok(())
        };
        let found = spill.fold(note, |a, b| [a, b].concat()).unwrap();
        assert_eq!(found, Vec::from_iter(expected));
    }
}
