//! A directory on this machine.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::lasting::{Place, Places};
use crate::{Disk, File, Writes, blocking};

pub struct RealDisk {
    root: PathBuf,
    /// Shows that `root` is still the same directory. It stays open, so that no other file gets its inode.
    anchor: (fs::File, Arc<Place>),
    lasting: Arc<Places>,
    syncs: Arc<Syncs>,
}

/// How long the last few took. Some write much, so only the least says how quick the disk is.
#[derive(Default)]
struct Syncs(Mutex<[Duration; 6]>);

impl Syncs {
    fn note(&self, time: Duration) {
        let times = &mut *self.0.lock();
        times.rotate_right(1);
        times[0] = time;
    }
}

impl RealDisk {
    pub fn new(root: &Path) -> io::Result<Self> {
        make_directories(root, 0o777)?;
        Self::anchored(root, ".")
    }

    /// A directory that has the file `anchor`. Nothing is made or replaced in it while that is gone.
    pub fn anchored(root: &Path, anchor: &str) -> io::Result<Self> {
        let (anchor, root) = (std::path::absolute(root.join(anchor))?, root.canonicalize()?);
        sync_name(&root)?;
        let lasting = Arc::<Places>::default();
        Ok(Self {
            root,
            anchor: lasting.open(&anchor, || fs::File::open(&anchor))?,
            lasting,
            syncs: Arc::default(),
        })
    }

    fn check_anchor(&self) -> io::Result<()> {
        self.anchor.1.check()
    }

    fn open_or_create(&self, name: &str) -> io::Result<fs::File> {
        fs::File::options().read(true).write(true).create(true).truncate(false).open(self.prepare(name)?)
    }

    fn wrap(&self, name: &str, file: fs::File, lasting: Option<(Arc<Place>, Arc<Places>)>) -> Arc<dyn File> {
        let directories = self.directories(&self.root.join(name));
        Arc::new(RealFile(Arc::new(OpenFile {
            file,
            lasting,
            directories,
            named: AtomicBool::new(false),
            syncs: self.syncs.clone(),
        })))
    }

    fn prepare(&self, name: &str) -> io::Result<PathBuf> {
        self.check_anchor()?;
        let path = self.root.join(name);
        fs::create_dir_all(path.parent().unwrap_or(&self.root))?;
        Ok(path)
    }

    /// The directories whose entries lead to `path`, up to the root.
    fn directories(&self, path: &Path) -> Vec<PathBuf> {
        path.ancestors()
            .skip(1)
            .take_while(|above| above.starts_with(&self.root))
            .map(Path::to_owned)
            .collect()
    }
}

/// Makes a directory and those above it that are missing, with this `mode`, and makes their names durable.
pub fn make_directories(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|above| !above.exists()));
    fs::DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    missing.into_iter().try_for_each(sync_name)
}

/// Makes the name of `directory` durable. A parent that may be entered and not read cannot be synced by itself.
pub fn sync_name(directory: &Path) -> io::Result<()> {
    match fs::File::open(directory.parent().unwrap_or(directory)) {
        #[cfg(target_os = "linux")]
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Ok(rustix::fs::syncfs(fs::File::open(directory)?)?)
        }
        #[cfg(not(target_os = "linux"))]
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(rustix::fs::sync()),
        parent => parent?.sync_all(),
    }
}

fn sync_directories(directories: &[PathBuf]) -> io::Result<()> {
    directories.iter().try_for_each(|directory| fs::File::open(directory)?.sync_all())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Disk for RealDisk {
    fn sync_time(&self) -> Duration {
        self.syncs.0.lock().into_iter().min().unwrap_or_default()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.open_or_create(name)?, None))
    }

    fn open_lasting(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (file, place) = self.lasting.open(&self.root.join(name), || self.open_or_create(name))?;
        Ok(self.wrap(name, file, Some((place, self.lasting.clone()))))
    }

    fn check_lasting(&self) -> io::Result<()> {
        self.lasting.check()
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        unless_missing(fs::read(self.root.join(name)))
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.prepare(name)?;
        let draft = path.with_added_extension("draft");
        let mut file = fs::File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        sync_directories(&self.directories(&path))?;
        self.check_anchor()
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let entries = unless_missing(fs::read_dir(self.root.join(directory)))?.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.check_anchor()?;
        let path = self.root.join(name);
        unless_missing(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }).map(drop)
    }
}

struct OpenFile {
    file: fs::File,
    /// If it was opened as lasting, its own place and the others.
    lasting: Option<(Arc<Place>, Arc<Places>)>,
    directories: Vec<PathBuf>,
    /// Whether the directories that lead to it have been synced.
    named: AtomicBool,
    syncs: Arc<Syncs>,
}

struct RealFile(Arc<OpenFile>);

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.file.set_len(size)
    }

    #[cfg(target_os = "linux")]
    fn uncache_before(&self, offset: u64) {
        if let Some(length) = std::num::NonZeroU64::new(offset) {
            rustix::fs::fadvise(&self.0.file, 0, Some(length), rustix::fs::Advice::DontNeed).ok();
        }
    }

    #[cfg(target_os = "linux")]
    fn free(&self, offset: u64, length: u64) {
        use rustix::fs::FallocateFlags as Flags;
        rustix::fs::fallocate(&self.0.file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, offset, length).ok();
    }

    #[cfg(target_os = "linux")]
    fn expect_random_reads(&self) {
        rustix::fs::fadvise(&self.0.file, 0, None, rustix::fs::Advice::Random).ok();
    }

    fn sync_after(&self, writes: Writes) -> BoxFuture<'static, io::Result<()>> {
        let open = self.0.clone();
        Box::pin(blocking(move || {
            // Writes past the end of a file that was cut short would hide that.
            if let Some((place, others)) = &open.lasting {
                place.check_open(&open.file).and_then(|()| others.check_none_is_gone())?;
            }
            writes()?;
            let began = Instant::now();
            open.file.sync_data()?;
            open.syncs.note(began.elapsed());
            // A file whose directory is gone has no name to keep.
            if !open.named.load(Ordering::Acquire)
                && unless_missing(sync_directories(&open.directories))?.is_some()
            {
                open.named.store(true, Ordering::Release);
            }
            open.lasting.as_ref().map_or(Ok(()), |(place, _)| place.check())
        }))
    }
}
