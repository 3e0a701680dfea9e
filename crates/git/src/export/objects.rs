//! Writes Git's objects into packs, and gets them onto the disk. A loss of power must not leave a branch that points
//! at torn objects.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use gix::ObjectId;
use gix::objs::{Kind, Write as _, WriteTo};
use ogv_core::{RepoPath, Result};
use parking_lot::Mutex;
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use super::pack::{self, Pack};
use super::sharing::Sharing;
use super::upkeep;
use crate::source::{self, Explain};

/// A pack ends once so much of it is in memory too.
const READABLE_BYTES: usize = 256 << 20;

pub struct Objects {
    directory: PathBuf,
    packs: PathBuf,
    lfs: PathBuf,
    hash: gix::hash::Kind,
    sharing: Sharing,
    /// The directory of packs. Exports that are writing share a lock on it.
    lock: File,
    written: Mutex<Written>,
}

/// A file's path, and the trees of the commits that its export descends from.
pub struct Place<'a> {
    pub trees: [ObjectId; 2],
    pub path: &'a RepoPath,
}

#[derive(Default)]
struct Written {
    open: Option<Pack>,
    readable_bytes: usize,
    /// Of the packs that have ended.
    keeps: Vec<PathBuf>,
    lfs_files: Vec<PathBuf>,
}

impl Objects {
    pub fn of(repo: &gix::Repository) -> Result<Self> {
        let directory = PathBuf::from(repo.objects.store_ref().path());
        let (packs, lfs) = (directory.join("pack"), repo.common_dir().join("lfs/objects"));
        let sharing = Sharing::of(repo);
        let lock = sharing.directory(&packs).and_then(|()| File::open(&packs));
        let lock = lock.explain(|| format!("cannot write to {}", packs.display()))?;
        // On a disk that cannot lock a directory, nobody tidies it either.
        lock.lock_shared().ok();
        Ok(Self { directory, packs, lfs, hash: repo.object_hash(), sharing, lock, written: Mutex::default() })
    }

    fn failed(&self) -> impl FnOnce() -> String {
        || format!("cannot write to {}", self.directory.display())
    }

    /// Whether a blob need not be written. That Git has it is not enough: a running `git gc` drops what no commit led to
    /// as it began, and a loss of power may have torn a loose object.
    fn is_safe(&self, repo: &gix::Repository, place: Place, id: ObjectId) -> Result<bool> {
        let hex = id.to_string();
        if repo.objects.contains_for_write(&id) && !self.directory.join(&hex[..2]).join(&hex[2..]).exists() {
            for tree in place.trees {
                if source::find(repo, tree, place.path)?.is_some_and(|file| file.blob == id) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn add(&self, id: ObjectId, entry: impl BufRead) -> io::Result<()> {
        match &mut self.written.lock().open {
            Some(pack) => pack.add(id, entry),
            none => none.insert(Pack::begin(&self.packs, self.sharing)?).add(id, entry),
        }
    }

    fn write_bytes(&self, id: ObjectId, kind: Kind, bytes: &[u8]) -> Result<()> {
        let mut entry = Vec::with_capacity(bytes.len() / 2);
        pack::encode(kind, bytes.len() as u64, bytes, &mut entry)?;
        self.add(id, &entry[..]).explain(self.failed())
    }

    /// It cannot be read until its pack has ended.
    pub fn write_blob(&self, repo: &gix::Repository, place: Place, bytes: &[u8]) -> Result<ObjectId> {
        let id = gix::objs::compute_hash(self.hash, Kind::Blob, bytes).explain(self.failed())?;
        if !self.is_safe(repo, place, id)? {
            self.write_bytes(id, Kind::Blob, bytes)?;
        }
        Ok(id)
    }

    /// It can be read at once through `repo`, which must keep objects in memory.
    pub fn write(&self, repo: &gix::Repository, object: &impl WriteTo) -> Result<ObjectId> {
        let mut bytes = Vec::new();
        object.write_to(&mut bytes)?;
        let id = gix::objs::compute_hash(self.hash, object.kind(), &bytes).explain(self.failed())?;
        self.write_bytes(id, object.kind(), &bytes)?;
        repo.objects.write_buf_with_known_id(object.kind(), &bytes, id).explain(self.failed())?;
        self.written.lock().readable_bytes += bytes.len();
        if self.written.lock().readable_bytes > READABLE_BYTES {
            self.end_pack(repo)?;
        }
        Ok(id)
    }

    fn end_pack(&self, repo: &gix::Repository) -> Result<()> {
        let written = &mut *self.written.lock();
        if let Some(pack) = written.open.take() {
            written.keeps.push(pack.finish(&self.packs, self.hash).explain(self.failed())?);
        }
        repo.objects.reset_object_memory();
        written.readable_bytes = 0;
        Ok(())
    }

    /// For content that is too large to hold.
    pub fn scratch(&self) -> Result<File> {
        tempfile::tempfile_in(&self.directory).explain(self.failed())
    }

    /// Its id as a blob. `file` is read from its start.
    pub fn hash_file(&self, repo: &gix::Repository, mut file: &File, size: u64) -> Result<ObjectId> {
        file.rewind()?;
        let (mut hasher, mut buffer) = (gix::hash::hasher(repo.object_hash()), vec![0; 1 << 20]);
        hasher.update(&gix::objs::encode::loose_header(Kind::Blob, size));
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        file.rewind()?;
        hasher.try_finalize().explain(self.failed())
    }

    pub fn write_file(
        &self,
        repo: &gix::Repository,
        place: Place,
        file: &File,
        size: u64,
        id: ObjectId,
    ) -> Result<()> {
        if !self.is_safe(repo, place, id)? {
            let mut entry = self.scratch()?;
            pack::encode(Kind::Blob, size, file, &entry)
                .and_then(|()| entry.rewind())
                .explain(self.failed())?;
            self.add(id, BufReader::new(entry)).explain(self.failed())?;
        }
        Ok(())
    }

    /// Puts content where Git LFS keeps it, and gives the pointer that stands for it in a tree.
    pub fn write_to_lfs(&self, mut content: impl Read) -> Result<String> {
        let mut write = || {
            self.sharing.directory(&self.lfs)?;
            let (mut file, mut hasher, mut size) = (self.sharing.scratch_in(&self.lfs)?, Sha256::new(), 0);
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = content.read(&mut buffer)? {
                io::Write::write_all(&mut file, &buffer[..length])?;
                hasher.update(&buffer[..length]);
                size += length;
            }
            let hex = hex::encode(hasher.finalize());
            let directory = self.lfs.join(&hex[..2]).join(&hex[2..4]);
            self.sharing.directory(&directory)?;
            file.persist(directory.join(&hex))?;
            self.written.lock().lfs_files.push(directory.join(&hex));
            io::Result::Ok(crate::lfs::pointer(&hex, size))
        };
        write().explain(|| format!("cannot write to {}", self.lfs.display()))
    }

    /// Runs `refer`, which makes references lead to these objects, once they are all on the disk.
    pub fn publish(&self, repo: &gix::Repository, refer: impl FnOnce() -> Result<()>) -> Result<()> {
        self.end_pack(repo)?;
        let Written { keeps, lfs_files, .. } = std::mem::take(&mut *self.written.lock());
        let paths =
            lfs_files.iter().flat_map(|file| file.ancestors().take_while(|it| it.starts_with(&self.lfs)));
        BTreeSet::from_iter(paths).into_par_iter().try_for_each(flush).explain(self.failed())?;
        let referred = refer();
        // The rest may fail beside `git gc`, and the next export makes up for it.
        keeps.iter().for_each(|keep| _ = fs::remove_file(keep));
        if self.lock.unlock().is_ok() && self.lock.try_lock().is_ok() {
            upkeep::tidy(&self.packs, self.hash, self.sharing).ok();
        }
        referred
    }
}

pub fn flush(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
