//! The files under a root. Every path is walked from the root's handle without following a link, so
//! nothing outside it is ever read or written.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use ogv_core::{Code, Error, Hash, Mode, RepoPath, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{self, AtFlags, FileType, OFlags, RenameFlags, Stat};
use rustix::io::Errno;

use crate::linux;
use crate::stamp::Stamp;

/// A regular file or a link, as it is on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Local {
    pub mode: Mode,
    pub stamp: Stamp,
}

impl Local {
    pub fn of(stat: &Stat) -> Option<Self> {
        let mode = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Symlink => Mode::Symlink,
            FileType::RegularFile if stat.st_mode & 0o100 != 0 => Mode::Executable,
            FileType::RegularFile => Mode::File,
            _ => return None,
        };
        Some(Self { mode, stamp: Stamp::of(stat) })
    }
}

pub type Reader = Box<dyn Read + Send>;

pub struct Tree {
    root: OwnedFd,
    path: PathBuf,
    /// Whether the disk calls every file executable, as those made for Windows do.
    loses_modes: bool,
    /// The root's device, and what [`linux::hides_writes`] says of it.
    disk: (u64, bool),
    /// On a disk that folds case, the paths known to be there in exactly that spelling.
    spellings: Option<Mutex<FxHashSet<RepoPath>>>,
}

const DIRECTORY: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);
/// Not blocking, in case a pipe has taken the file's place.
const READ: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::CLOEXEC);

impl Tree {
    pub fn open(path: &Path) -> Result<Self> {
        let root = fs::open(path, DIRECTORY, fs::Mode::empty()).map_err(failed("open", path.display()))?;
        let folds = fs::statat(&root, ".OGV", AtFlags::SYMLINK_NOFOLLOW).is_ok();
        let probe = stat(&root, b".ogv/lock").ok().flatten().as_ref().and_then(Local::of);
        let loses_modes = probe.is_some_and(|lock| lock.mode == Mode::Executable) && !keeps_modes(&root);
        let device = fs::fstat(&root).map_err(failed("open", path.display()))?.st_dev;
        let disk = (device, linux::hides_writes(&root, Some(&path.join(".ogv"))));
        Ok(Self { root, disk, path: path.into(), loses_modes, spellings: folds.then(Mutex::default) })
    }

    /// The tree in one of its directories, which is made if it is missing.
    pub fn beneath(&self, path: &RepoPath) -> Result<Self> {
        let root = self.directory(path, true)?.ok_or_else(|| failed("open", path)(Errno::NOTDIR))?;
        let spellings = self.folds_case().then(Mutex::default);
        Ok(Self { root, disk: self.disk, path: self.locate(path), loses_modes: self.loses_modes, spellings })
    }

    /// For calls that take no handle. They must only look.
    pub fn locate(&self, path: &RepoPath) -> PathBuf {
        self.path.join(std::ffi::OsStr::from_bytes(&path.0))
    }

    pub fn folds_case(&self) -> bool {
        self.spellings.is_some()
    }

    /// As [`linux::hides_writes`], with no call unless the directory is on another disk than the root.
    pub fn hides_writes(&self, directory: &OwnedFd, stat: &Stat) -> bool {
        if stat.st_dev == self.disk.0 { self.disk.1 } else { linux::hides_writes(directory, None) }
    }

    pub fn loses_modes(&self) -> bool {
        self.loses_modes
    }

    /// A file's mode, given the one on record, which stands where the disk cannot tell.
    pub fn mode(&self, found: Mode, recorded: Mode) -> Mode {
        match (found, recorded) {
            _ if !self.loses_modes || found == Mode::Symlink => found,
            (_, Mode::Symlink) => Mode::File,
            _ => recorded,
        }
    }

    /// The directory at `path`, or `None` if there is none or something else is in its way.
    pub fn directory(&self, path: &RepoPath, create: bool) -> Result<Option<OwnedFd>> {
        if !self.folds_case()
            && let Ok(handle) = linux::open_beneath(&self.root, &path.0, DIRECTORY)
        {
            return Ok(Some(handle));
        }
        let open = || -> rustix::io::Result<_> {
            let mut handle = fs::openat(&self.root, ".", DIRECTORY, fs::Mode::empty())?;
            for part in path.directories().chain([path.clone()]).filter(|part| !part.0.is_empty()) {
                let name = split(&part).1;
                let mut next = open_directory(&handle, name)?;
                if next.is_none() && create {
                    match fs::mkdirat(&handle, name, fs::Mode::from_raw_mode(0o777)) {
                        Ok(()) | Err(Errno::EXIST) => next = open_directory(&handle, name)?,
                        Err(cause) => return Err(cause),
                    }
                }
                match next {
                    Some(next) if self.is_spelled(&handle, &part)? => handle = next,
                    _ => return Ok(None),
                }
            }
            Ok(Some(handle))
        };
        match open() {
            Err(_) if !create && self.is_shut(path) => Ok(None),
            opened => opened.map_err(failed("open", path)),
        }
    }

    fn is_spelled(&self, parent: &OwnedFd, path: &RepoPath) -> rustix::io::Result<bool> {
        let Some(mut known) = self.spellings.as_ref().map(Mutex::lock) else { return Ok(true) };
        if !known.contains(path) {
            known.extend(list(parent)?.iter().map(|it| join(&split(path).0, &it.name)));
        }
        Ok(known.contains(path))
    }

    fn find(&self, path: &RepoPath) -> Result<Option<(OwnedFd, Local)>> {
        let (parent, name) = split(path);
        let Some(parent) = self.directory(&parent, false)? else { return Ok(None) };
        let local = stat(&parent, name).map_err(failed("read", path))?.as_ref().and_then(Local::of);
        let found = local.is_some() && self.is_spelled(&parent, path).map_err(failed("read", path))?;
        Ok(local.filter(|_| found).map(|local| (parent, local)))
    }

    pub fn look(&self, path: &RepoPath) -> Result<Option<Local>> {
        Ok(self.find(path)?.map(|(_, local)| local))
    }

    /// Whether a file, a link or a directory is at `path`.
    pub fn has(&self, path: &RepoPath) -> Result<bool> {
        Ok(self.look(path)?.is_some() || self.directory(path, false)?.is_some())
    }

    /// The file's bytes or the link's target, and its stamp from before they are read.
    pub fn reader(&self, path: &RepoPath) -> Result<Option<(Local, Reader)>> {
        let Some((parent, local)) = self.find(path)? else { return Ok(None) };
        match reader(&parent, split(path).1, local.mode) {
            Err(_) if self.is_shut(path) => Ok(None),
            opened => Ok(Some((local, opened.map_err(failed("read", path))?))),
        }
    }

    pub fn read(&self, path: &RepoPath) -> Result<Option<Vec<u8>>> {
        let Some((local, mut reader)) = self.reader(path)? else { return Ok(None) };
        let mut bytes = Vec::with_capacity(local.stamp.size as usize);
        reader.read_to_end(&mut bytes).map_err(failed("read", path))?;
        Ok(Some(bytes))
    }

    /// The file and its hash. Its stamp is from before the reading.
    pub fn hash(&self, path: &RepoPath) -> Result<Option<(Local, Hash)>> {
        let Some((local, reader)) = self.reader(path)? else { return Ok(None) };
        Ok(Some((local, hash(reader).map_err(failed("read", path))?)))
    }

    /// Whether a program has the file open for writing, and would go on writing to it once it is replaced.
    pub fn has_writer(&self, path: &RepoPath) -> Result<bool> {
        Ok(self.find(path)?.is_some_and(|(parent, _)| has_writer(&parent, split(path).1)))
    }

    /// Everything but directories that is beneath `path`.
    pub fn files_beneath(&self, path: &RepoPath) -> Result<Vec<RepoPath>> {
        let (mut files, mut open) = (Vec::new(), vec![path.clone()]);
        while let Some(path) = open.pop() {
            let Some(handle) = self.directory(&path, false)? else { continue };
            for each in list(&handle).map_err(failed("list", &path))? {
                if each.is_directory { &mut open } else { &mut files }.push(join(&path, &each.name));
            }
        }
        Ok(files)
    }

    /// Moves `name` in `from` to `path`, unless something is there already. A directory with no file gives way.
    pub fn add(&self, from: &OwnedFd, name: &[u8], path: &RepoPath) -> Result<bool> {
        let (parent, to) = split(path);
        let Some(parent) = self.directory(&parent, true)? else { return Ok(false) };
        let free =
            stat(&parent, to).map_err(failed("write", path))?.is_none() || remove_hollow(&parent, to).is_ok();
        Ok(free && rename_to_free(from, name, &parent, to).map_err(failed("write", path))?)
    }

    /// Swaps `name` in `from` with `path`, if that is still `expected`. False if the disk cannot do so in one step.
    pub fn exchange(&self, from: &OwnedFd, name: &[u8], path: &RepoPath, expected: Local) -> Result<bool> {
        let Some((parent, _)) = self.find(path)?.filter(|found| found.1 == expected) else {
            return Ok(true);
        };
        match fs::renameat_with(from, name, &parent, split(path).1, RenameFlags::EXCHANGE) {
            Err(Errno::NOENT) => Ok(true),
            Err(cause) if is_unsupported(cause) => Ok(false),
            moved => moved.map(|()| true).map_err(failed("write", path)),
        }
    }

    /// Moves `path` to `name` in `to`, if it is still `expected`.
    pub fn take(&self, path: &RepoPath, expected: Local, to: &OwnedFd, name: &[u8]) -> Result<bool> {
        let Some((parent, _)) = self.find(path)?.filter(|found| found.1 == expected) else {
            return Ok(false);
        };
        fs::renameat(parent, split(path).1, to, name).map(|()| true).map_err(failed("remove", path))
    }

    /// Removes the directories that a file has left empty.
    pub fn prune(&self, path: &RepoPath) -> Result<()> {
        let mut gone = path.clone();
        loop {
            self.spellings.as_ref().map(|known| known.lock().remove(&gone));
            gone = split(&gone).0;
            let (parent, name) = split(&gone);
            let Some(parent) = self.directory(&parent, false)? else { return Ok(()) };
            if is_current(&parent, name) || fs::unlinkat(parent, name, AtFlags::REMOVEDIR).is_err() {
                return Ok(());
            }
        }
    }
}

/// Whether the command was run in this directory. Its shell could neither read nor write there once that was removed.
fn is_current(parent: impl std::os::fd::AsFd, name: &[u8]) -> bool {
    let found = fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW).ok().zip(fs::stat(".").ok());
    found.is_some_and(|(it, current)| (it.st_dev, it.st_ino) == (current.st_dev, current.st_ino))
}

/// Whether a new plain file in `.ogv` is not executable. The lock alone may be so because of a `chmod -R`.
fn keeps_modes(root: &OwnedFd) -> bool {
    let name = format!(".ogv/probe-{}", std::process::id());
    let probe = fs::openat(root, &name, OFlags::CREATE | OFlags::CLOEXEC, fs::Mode::from_raw_mode(0o600));
    let found = probe.and_then(fs::fstat).ok();
    fs::unlinkat(root, &name, AtFlags::empty()).ok();
    found.as_ref().and_then(Local::of).is_some_and(|probe| probe.mode == Mode::File)
}

/// What a disk such as NFS says to a rename with flags.
fn is_unsupported(cause: Errno) -> bool {
    matches!(cause, Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)
}

/// Moves to a name that was just seen to be free. False if someone has taken it since.
pub fn rename_to_free(from: &OwnedFd, old: &[u8], to: &OwnedFd, new: &[u8]) -> rustix::io::Result<bool> {
    let moved = match fs::renameat_with(from, old, to, new, RenameFlags::NOREPLACE) {
        // A link replaces nothing either. A directory can have none, but replaces only an empty one.
        Err(cause) if is_unsupported(cause) => match fs::linkat(from, old, to, new, AtFlags::empty()) {
            Err(cause) if cause == Errno::PERM || is_unsupported(cause) => fs::renameat(from, old, to, new),
            linked => linked.and_then(|()| fs::unlinkat(from, old, AtFlags::empty())),
        },
        moved => moved,
    };
    match moved {
        Err(Errno::EXIST | Errno::NOTEMPTY) => Ok(false),
        moved => moved.map(|()| true),
    }
}

/// Removes a directory that has only directories beneath it, which no command shows.
fn remove_hollow(parent: &OwnedFd, name: &[u8]) -> rustix::io::Result<()> {
    let directory = open_directory(parent, name)?.ok_or(Errno::NOTDIR)?;
    let inside = list(&directory)?;
    if inside.iter().all(|it| it.is_directory) {
        inside.iter().try_for_each(|it| remove_hollow(&directory, &it.name))?;
    }
    fs::unlinkat(parent, name, AtFlags::REMOVEDIR)
}

/// `None` if `name` is missing, a file or a link.
pub fn open_directory(parent: impl AsFd, name: &[u8]) -> rustix::io::Result<Option<OwnedFd>> {
    match fs::openat(parent, name, DIRECTORY | OFlags::NOFOLLOW, fs::Mode::empty()) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        opened => opened.map(Some),
    }
}

pub fn stat(parent: impl AsFd, name: &[u8]) -> rustix::io::Result<Option<Stat>> {
    match fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW) {
        Err(Errno::NOENT) => Ok(None),
        found => found.map(Some),
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    pub name: Vec<u8>,
    pub is_directory: bool,
    pub inode: u64,
}

/// What is in a directory, by name.
pub fn list(directory: &OwnedFd) -> rustix::io::Result<Vec<Listed>> {
    let mut names = Vec::new();
    for entry in fs::Dir::read_from(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_bytes();
        let kind = match entry.file_type() {
            FileType::Unknown => stat(directory, name)?.map(|stat| FileType::from_raw_mode(stat.st_mode)),
            known => Some(known),
        };
        if !matches!(name, b"." | b"..") {
            names.push(Listed {
                name: name.to_vec(),
                is_directory: kind == Some(FileType::Directory),
                inode: entry.ino(),
            });
        }
    }
    names.sort_unstable();
    Ok(names)
}

/// `None` if `name` is missing or a link.
pub fn open_file(parent: impl AsFd, name: &[u8]) -> io::Result<Option<File>> {
    match fs::openat(parent, name, READ, fs::Mode::empty()) {
        Err(Errno::NOENT | Errno::LOOP) => Ok(None),
        opened => Ok(Some(opened?.into())),
    }
}

pub fn has_writer(parent: impl AsFd, name: &[u8]) -> bool {
    open_file(parent, name).ok().flatten().and_then(linux::has_writer) == Some(true)
}

/// Whether this is a file of which the system will not say if it has a writer, as it is another user's.
pub fn hides_writers(parent: impl AsFd, name: &[u8]) -> bool {
    open_file(parent, name).ok().flatten().is_some_and(|file| linux::has_writer(file).is_none())
}

pub fn reader(parent: impl AsFd, name: &[u8], mode: Mode) -> io::Result<Reader> {
    if mode == Mode::Symlink {
        return Ok(Box::new(io::Cursor::new(fs::readlinkat(parent, name, Vec::new())?.into_bytes())));
    }
    Ok(Box::new(File::from(fs::openat(parent, name, READ, fs::Mode::empty())?)))
}

pub fn hash(reader: impl Read) -> io::Result<Hash> {
    Ok(Hash(blake3::Hasher::new().update_reader(reader)?.finalize().into()))
}

/// Makes an empty file where there is nothing.
pub fn create(parent: impl AsFd, name: &[u8], mode: Mode) -> io::Result<File> {
    let permissions = fs::Mode::from_raw_mode(if mode == Mode::Executable { 0o777 } else { 0o666 });
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(fs::openat(parent, name, flags, permissions)?.into())
}

/// Makes a file or a link where there is nothing.
pub fn write(parent: impl AsFd, name: &[u8], mode: Mode, bytes: &[u8]) -> io::Result<Stamp> {
    if mode == Mode::Symlink {
        fs::symlinkat(bytes, &parent, name)?;
        return Ok(Stamp::of(&fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW)?));
    }
    let mut file = create(parent, name, mode)?;
    io::Write::write_all(&mut file, bytes)?;
    linux::prepare_flush(&file);
    Ok(Stamp::of(&fs::fstat(file)?))
}

/// A path's directory and its last part.
pub fn split(path: &RepoPath) -> (RepoPath, &[u8]) {
    match path.0.iter().rposition(|&byte| byte == b'/') {
        Some(slash) => (RepoPath(path.0.slice(..slash)), &path.0[slash + 1..]),
        None => (RepoPath::default(), &path.0),
    }
}

pub fn join(directory: &RepoPath, name: &[u8]) -> RepoPath {
    let slash: &[u8] = if directory.0.is_empty() { b"" } else { b"/" };
    RepoPath([&directory.0, slash, name].concat().into())
}

/// Names the file in an error, which the system does not.
pub fn failed<E: Into<io::Error>>(verb: &str, path: impl std::fmt::Display) -> impl FnOnce(E) -> Error {
    move |cause| Error::new(Code::Io, format!("cannot {verb} {:?}: {}", path.to_string(), cause.into()))
}

pub const GITIGNORE: &[u8] = b".gitignore";
