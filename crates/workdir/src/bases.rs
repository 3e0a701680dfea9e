//! A compressed copy of each file as it was last seen or landed, so that comparing and discarding need no server.
//!
//! It is only a cache. Nothing here is flushed, all is checked as it is read, and what is missing is fetched.
//! A command appends blocks to one new file of `.ogv/bases`. A block is the short hashes of its contents, and then
//! those contents. Looking something up reads every block's hashes, which is rare enough to need no index.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ogv_core::api::Content;
use ogv_core::{Hash, Result, codec};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Home;
use crate::tracked::hash_of;

/// Contents are compressed together, up to about this size.
const BLOCK_BYTES: usize = 256 << 10;
/// With more files than this, what no tracked file needs is dropped.
const MOST_FILES: usize = 64;

type Short = [u8; 8];

fn short(hash: &Hash) -> Short {
    *hash.0.first_chunk().expect("a hash is longer")
}

pub struct Bases {
    directory: PathBuf,
    /// This command's file, once it has one.
    file: Mutex<Option<File>>,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    contents: Vec<(Short, Content)>,
    bytes: usize,
}

/// Where a block's contents are in its file.
struct Block {
    hashes: Vec<Short>,
    offset: u64,
    length: usize,
}

impl Bases {
    pub fn of(home: &Home) -> Self {
        Self { directory: home.file("bases"), file: Mutex::default(), waiting: Mutex::default() }
    }

    /// It can be found once [`Bases::finish`] has been called.
    pub fn keep(&self, hash: &Hash, content: Content) {
        let mut waiting = self.waiting.lock();
        waiting.bytes += codec::size(&content);
        waiting.contents.push((short(hash), content));
        if waiting.bytes >= BLOCK_BYTES {
            let full = std::mem::take(&mut *waiting);
            drop(waiting);
            self.append(full.contents).ok();
        }
    }

    pub fn finish(&self) {
        self.append(std::mem::take(&mut *self.waiting.lock()).contents).ok();
    }

    fn append(&self, contents: Vec<(Short, Content)>) -> io::Result<()> {
        if contents.is_empty() {
            return Ok(());
        }
        let (hashes, contents): (Vec<Short>, Vec<Content>) = contents.into_iter().unzip();
        let packed = lz4_flex::compress_prepend_size(&crate::sealed::seal(&contents));
        let sizes = [hashes.len(), packed.len()].map(|size| (size as u32).to_le_bytes());
        let block = [sizes.as_flattened(), hashes.as_flattened(), &packed].concat();
        let mut file = self.file.lock();
        if file.is_none() {
            fs::create_dir_all(&self.directory)?;
            let name = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
            *file = Some(File::create_new(self.directory.join(format!("{name:x}")))?);
        }
        file.as_ref().map_or(Ok(()), |mut file| file.write_all(&block))
    }

    /// Those of `wanted` that it has.
    pub fn find(&self, wanted: impl IntoIterator<Item = Hash>) -> FxHashMap<Hash, Content> {
        let wanted = FxHashSet::from_iter(wanted);
        let (mut missing, mut found) = (FxHashSet::from_iter(wanted.iter().map(short)), FxHashMap::default());
        for path in self.files() {
            let Some((file, mut blocks)) = (!missing.is_empty()).then(|| open(&path)).flatten() else {
                continue;
            };
            blocks.retain(|block| block.hashes.iter().any(|hash| missing.contains(hash)));
            let contents = blocks.par_iter().flat_map_iter(|block| block.read(&file, &missing));
            let contents: Vec<_> = contents.filter(|(hash, _)| wanted.contains(hash)).collect();
            contents.iter().for_each(|(hash, _)| _ = missing.remove(&short(hash)));
            found.extend(contents);
        }
        found
    }

    /// Once there are many files, merges those that are small or mostly unused. `tracked` is asked only then.
    pub fn tidy(&self, tracked: impl FnOnce() -> Result<Vec<Hash>>) -> Result<()> {
        let paths = self.files();
        if paths.len() <= MOST_FILES {
            return Ok(());
        }
        *self.file.lock() = None;
        let mut wanted = FxHashSet::from_iter(tracked()?.iter().map(short));
        let sizes = Vec::from_iter(paths.iter().map(|path| path.metadata().map_or(0, |found| found.len())));
        let large = sizes.iter().sum::<u64>() / 8;
        for (path, size) in paths.iter().zip(sizes) {
            let Some((file, blocks)) = open(path) else { continue };
            let hashes = Vec::from_iter(blocks.iter().flat_map(|block| &block.hashes));
            let stays =
                size > large && 2 * hashes.iter().filter(|&&it| wanted.contains(it)).count() > hashes.len();
            if !stays {
                let contents = blocks.iter().flat_map(|block| block.read(&file, &wanted));
                contents.for_each(|(hash, content)| self.keep(&hash, content));
                self.finish();
                fs::remove_file(path)?;
            }
            hashes.into_iter().for_each(|hash| _ = wanted.remove(hash));
        }
        Ok(())
    }

    /// Newest first.
    fn files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
        paths.sort_unstable_by(|a, b| b.cmp(a));
        paths
    }
}

/// A file and its blocks, as far as they are whole.
fn open(path: &Path) -> Option<(File, Vec<Block>)> {
    let file = File::open(path).ok()?;
    let (size, mut next) = (file.metadata().ok()?.len(), 0);
    let block = || {
        let mut sizes = [[0; 4]; 2];
        file.read_exact_at(sizes.as_flattened_mut(), next).ok()?;
        let [count, length] = sizes.map(|size| u32::from_le_bytes(size) as usize);
        let (hashes_at, offset) = (next + 8, next + 8 + 8 * count as u64);
        next = Some(offset + length as u64).filter(|&end| count > 0 && end <= size)?;
        let mut hashes = vec![Short::default(); count];
        file.read_exact_at(hashes.as_flattened_mut(), hashes_at).ok()?;
        Some(Block { hashes, offset, length })
    };
    let blocks = std::iter::from_fn(block).collect();
    Some((file, blocks))
}

impl Block {
    fn read(&self, file: &File, wanted: &FxHashSet<Short>) -> Vec<(Hash, Content)> {
        let unpack = || -> Option<Vec<Content>> {
            self.hashes.iter().find(|hash| wanted.contains(*hash))?;
            let mut packed = vec![0; self.length];
            file.read_exact_at(&mut packed, self.offset).ok()?;
            crate::sealed::unseal(&lz4_flex::decompress_size_prepended(&packed).ok()?).ok()
        };
        let contents = self.hashes.iter().zip(unpack().unwrap_or_default());
        contents.filter(|(hash, _)| wanted.contains(*hash)).map(|(_, it)| (hash_of(&it), it)).collect()
    }
}
