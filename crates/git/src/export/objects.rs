//! Writes Git's objects, and gets them onto the disk. `gix` syncs nothing, and a loss of power must not leave a
//! branch that points at torn objects.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};

use gix::ObjectId;
use gix::objs::{Kind, Write as _};
use ogv_core::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use crate::source::Explain;

pub struct Objects {
    directory: PathBuf,
    lfs: PathBuf,
    /// The files of this export's objects. One that a killed export wrote may not be on the disk either.
    files: Mutex<BTreeSet<PathBuf>>,
}

impl Objects {
    pub fn of(repo: &gix::Repository) -> Self {
        let (directory, lfs) =
            (repo.objects.store_ref().path().into(), repo.common_dir().join("lfs/objects"));
        Self { directory, lfs, files: Mutex::default() }
    }

    fn failed(&self) -> impl FnOnce() -> String {
        || format!("cannot write to {}", self.directory.display())
    }

    fn loose(&self, id: ObjectId) -> PathBuf {
        let hex = id.to_string();
        self.directory.join(&hex[..2]).join(&hex[2..])
    }

    /// For an object that something else has written.
    pub fn note(&self, id: ObjectId) {
        self.files.lock().insert(self.loose(id));
    }

    pub fn write_blob(&self, repo: &gix::Repository, bytes: &[u8]) -> Result<ObjectId> {
        let id = gix::objs::compute_hash(repo.object_hash(), Kind::Blob, bytes).explain(self.failed())?;
        // An export that lost its power may have left a torn object, which would pass for this one.
        if self.loose(id).exists() && !repo.find_blob(id).is_ok_and(|found| found.data == bytes) {
            fs::remove_file(self.loose(id)).explain(self.failed())?;
        }
        self.note(id);
        Ok(repo.write_blob(bytes).explain(self.failed())?.detach())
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

    /// Takes the place of any loose copy, torn or not.
    pub fn write_file(&self, repo: &gix::Repository, mut file: &File, size: u64, id: ObjectId) -> Result<()> {
        if self.loose(id).exists() || !repo.has_object(id).unwrap_or(false) {
            repo.objects.write_stream(Kind::Blob, size, &mut file).explain(self.failed())?;
            self.note(id);
        }
        Ok(())
    }

    /// Puts content where Git LFS keeps it, and gives the pointer that stands for it in a tree.
    pub fn write_to_lfs(&self, mut content: impl Read) -> Result<String> {
        let mut write = || {
            fs::create_dir_all(&self.lfs)?;
            let (mut file, mut hasher, mut size) = (scratch_in(&self.lfs)?, Sha256::new(), 0);
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = content.read(&mut buffer)? {
                io::Write::write_all(&mut file, &buffer[..length])?;
                hasher.update(&buffer[..length]);
                size += length;
            }
            let hex = hex::encode(hasher.finalize());
            let directory = self.lfs.join(&hex[..2]).join(&hex[2..4]);
            fs::create_dir_all(&directory)?;
            file.persist(directory.join(&hex))?;
            self.files.lock().insert(directory.join(&hex));
            io::Result::Ok(crate::lfs::pointer(&hex, size))
        };
        write().explain(|| format!("cannot write to {}", self.lfs.display()))
    }

    pub fn flush(&self) -> Result<()> {
        let files = self.files.lock();
        let is_ours = |above: &&Path| above.starts_with(&self.directory) || above.starts_with(&self.lfs);
        let directories =
            BTreeSet::from_iter(files.iter().flat_map(|file| file.ancestors().skip(1).take_while(is_ours)));
        // An object that is packed already has no file of its own.
        files
            .par_iter()
            .filter(|file| file.exists())
            .try_for_each(|file| flush(file))
            .explain(self.failed())?;
        directories.into_par_iter().filter(|it| it.exists()).try_for_each(flush).explain(self.failed())
    }
}

/// As readable as the user's other files.
fn scratch_in(directory: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new()
        .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666))
        .tempfile_in(directory)
}

pub fn flush(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
