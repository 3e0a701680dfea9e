//! Which volume a path of the working copy is on. A volume is what a mount shows: a disk, a directory from elsewhere, or
//! a sandbox's mask.
//!
//! A mount's number means nothing to the next process, so a volume is known by the inode and the birth of its top.

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use gix::bstr::ByteSlice;
use ogv_core::RepoPath;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{self, Access, AtFlags, CWD, FileType, Stat, Statx, StatxAttributes, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::tree::{self, Tree, split};

pub const DEVICE: &str = "a device is in its place, as when a sandbox hides a file";
pub const SHUT: &str = "a mount that you may not read is in its place, as in a sandbox";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volume {
    /// The one that has `.ogv`.
    #[default]
    Own,
    /// Where a disk records no birth, its device stands for that.
    Mounted { inode: u64, birth: (i64, u32) },
}

impl Volume {
    /// Long ago, unless its disk says otherwise.
    pub fn born_ms(self) -> u64 {
        let Self::Mounted { birth: (seconds, nanos), .. } = self else { return 0 };
        seconds.max(0) as u64 * 1000 + u64::from(nanos / 1_000_000)
    }
}

/// A volume, and the path at which it starts.
#[derive(Clone, Default)]
pub struct Place {
    pub top: RepoPath,
    pub volume: Volume,
}

/// Asks the disk, and remembers its answer for each mount.
pub struct Volumes<'a> {
    tree: &'a Tree,
    /// Of the working copy's top directory.
    root: (Option<u64>, Place),
    mounts: Mutex<FxHashMap<Option<u64>, Place>>,
}

impl<'a> Volumes<'a> {
    pub fn of(tree: &'a Tree) -> Self {
        let (top, data) = (RepoPath::default(), RepoPath::new(".ogv"));
        let mount = tree.mount_of(&top);
        let is_apart = mount != tree.mount_of(&data) && !tree.is_mounted_on_itself(&data);
        let volume = if is_apart { tree.volume_at(&top) } else { Volume::Own };
        Self { tree, root: (mount, Place { top, volume }), mounts: Mutex::default() }
    }

    /// Where a file at `path` is, or would be.
    pub fn place(&self, path: &RepoPath) -> Place {
        if !self.tree.is_elsewhere(path, self.root.0) {
            return self.root.1.clone();
        }
        let mount = self.tree.mount_of(path);
        if let Some(known) = self.mounts.lock().get(&mount) {
            return known.clone();
        }
        let top =
            path.directories().find(|it| self.tree.mount_of(it) == mount).unwrap_or_else(|| path.clone());
        let place = match self.tree.is_shut(&top) {
            false if self.tree.is_mounted_on_itself(&top) => self.place(&split(&top).0),
            false if self.tree.is_bound_back(&top) => Place::default(),
            _ => Place { volume: self.tree.volume_at(&top), top },
        };
        self.mounts.lock().insert(mount, place.clone());
        place
    }
}

pub fn is_device(stat: &Stat) -> bool {
    matches!(FileType::from_raw_mode(stat.st_mode), FileType::CharacterDevice | FileType::BlockDevice)
}

/// With no name, it asks about `parent` itself.
pub fn is_mount(parent: impl AsFd, name: &[u8]) -> bool {
    let found = fs::statx(parent, name, AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH, StatxFlags::empty());
    found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Whether it is a mount that this user may not read.
pub fn is_shut(parent: impl AsFd, name: &[u8]) -> bool {
    is_mount(&parent, name) && fs::accessat(parent, name, Access::READ_OK, AtFlags::EACCESS).is_err()
}

/// A path as the table of mounts writes it.
fn unescaped(field: &[u8]) -> PathBuf {
    let signs = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    OsStr::from_bytes(&signs.iter().fold(field.to_vec(), |text, (code, sign)| text.replace(code, sign)))
        .into()
}

fn look(path: &Path) -> Option<Statx> {
    let wanted = StatxFlags::MNT_ID | StatxFlags::INO | StatxFlags::BTIME;
    fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, wanted).ok()
}

impl Tree {
    /// Whether such a mount is at `path`, or above it. What it covers looks deleted, as under any other.
    pub fn is_shut(&self, path: &RepoPath) -> bool {
        let mut places = path.directories().chain([path.clone()]);
        places.any(|it| is_shut(CWD, self.locate(&it).as_os_str().as_bytes()))
    }

    /// The mount that a file at `path` is on, or would be on.
    pub fn mount_of(&self, path: &RepoPath) -> Option<u64> {
        Some(self.locate(path).ancestors().find_map(look)?.stx_mnt_id)
    }

    /// Whether `path` is on another mount than `own`. Where a link leads does not count.
    pub fn is_elsewhere(&self, path: &RepoPath, own: Option<u64>) -> bool {
        self.mount_of(path) != own && path.directories().all(|above| self.look(&above) == Ok(None))
    }

    /// Whether the mount at `top` shows just what it covers, as when a sandbox makes that writable or read-only. A
    /// directory's listing has the inode of what is covered.
    fn is_mounted_on_itself(&self, top: &RepoPath) -> bool {
        let (parent, name) = split(top);
        let is_same = || {
            let parent = self.directory(&parent, false).ok()??;
            let shown = tree::stat(&parent, name).ok()??;
            let covered = tree::list(&parent).ok()?.into_iter().find(|it| it.name == name)?;
            Some((shown.st_dev, shown.st_ino) == (fs::fstat(parent).ok()?.st_dev, covered.inode))
        };
        is_same() == Some(true)
    }

    /// Whether the mount at `top` shows the copy's own directory of that path, within a mask over one above it. The
    /// system's table has each mount's device, where it starts on that, and where it is mounted.
    fn is_bound_back(&self, top: &RepoPath) -> bool {
        let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
        let source = |path: &RepoPath| {
            let number = self.mount_of(path)?.to_string();
            let mut mounts = table.lines().map(|line| Vec::from_iter(line.split_str(" ")));
            let &[_, _, device, start, point, ..] = &mounts.find(|it| it[0] == number.as_bytes())?[..] else {
                return None;
            };
            let located = self.locate(path).canonicalize().ok()?;
            Some((device, unescaped(start).join(located.strip_prefix(unescaped(point)).ok()?)))
        };
        let own = source(&".ogv".into())
            .map(|(device, data)| (device, data.with_file_name(OsStr::from_bytes(&top.0))));
        own.is_some() && own == source(top)
    }

    fn volume_at(&self, top: &RepoPath) -> Volume {
        let identity = |it: Statx| match StatxFlags::from_bits_retain(it.stx_mask).contains(StatxFlags::BTIME)
        {
            true => (it.stx_ino, (it.stx_btime.tv_sec, it.stx_btime.tv_nsec)),
            false => (it.stx_ino, (it.stx_dev_major.into(), it.stx_dev_minor)),
        };
        let (inode, birth) = look(&self.locate(top)).map(identity).unwrap_or_default();
        Volume::Mounted { inode, birth }
    }
}
