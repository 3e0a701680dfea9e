//! Files that the next start must find.
//!
//! An open file takes writes and syncs long after it has been removed, renamed, replaced or mounted over. So a sync
//! counts only if the file's path still leads to it.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

/// What a path led to when it was first opened.
pub struct Place {
    path: PathBuf,
    device_and_inode: (u64, u64),
    /// The most that the file has been seen to hold. One that is copied over keeps its inode, and shrinks.
    size: AtomicU64,
}

impl Place {
    fn of(path: PathBuf, file: &fs::File) -> io::Result<Self> {
        let found = file.metadata()?;
        Ok(Self { path, device_and_inode: (found.dev(), found.ino()), size: AtomicU64::new(0) })
    }

    pub fn check(&self) -> io::Result<()> {
        self.compare(|| fs::metadata(&self.path))
    }

    pub fn check_open(&self, file: &fs::File) -> io::Result<()> {
        self.compare(|| file.metadata())
    }

    fn compare(&self, look: impl FnOnce() -> io::Result<Metadata>) -> io::Result<()> {
        let least = self.size.load(SeqCst);
        match look() {
            Ok(found) if (found.dev(), found.ino()) == self.device_and_inode && found.len() >= least => {
                self.size.fetch_max(if found.is_file() { found.len() } else { 0 }, SeqCst);
                Ok(())
            }
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Err(error)
            }
            _ => Err(io::Error::other(format!(
                "{} has been removed, replaced or mounted over since this node started",
                self.path.display()
            ))),
        }
    }
}

/// All such files of one disk, open or not.
#[derive(Default)]
pub struct Places {
    all: Mutex<BTreeMap<PathBuf, Arc<Place>>>,
    /// One that was gone at the last [`Places::check`].
    gone: Mutex<Option<Arc<Place>>>,
}

impl Places {
    /// A file that has been here is never made again, as it would lack its start.
    pub fn open(
        &self,
        path: &Path,
        open: impl FnOnce() -> io::Result<fs::File>,
    ) -> io::Result<(fs::File, Arc<Place>)> {
        let known = self.all.lock().get(path).cloned();
        known.as_deref().map_or(Ok(()), Place::check)?;
        let file = open()?;
        let place = Arc::new(Place::of(path.into(), &file)?);
        let place = self.all.lock().entry(path.into()).or_insert(place).clone();
        place.check_open(&file).map(|()| (file, place))
    }

    pub fn check(&self) -> io::Result<()> {
        let all = Vec::from_iter(self.all.lock().values().cloned());
        *self.gone.lock() = all.into_iter().find(|place| place.check().is_err());
        self.check_none_is_gone()
    }

    /// What is written now may rest on any of them.
    pub fn check_none_is_gone(&self) -> io::Result<()> {
        let gone = self.gone.lock().clone();
        gone.map_or(Ok(()), |place| place.check())
    }
}
