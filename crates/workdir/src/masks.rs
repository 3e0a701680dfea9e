//! What a sandbox has mounted over parts of a working copy.

use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

use ogv_core::RepoPath;
use rustix::fs::{self, Access, AtFlags, CWD, FileType, Stat, StatxAttributes, StatxFlags};

use crate::tree::Tree;

pub const DEVICE: &str = "a device is in its place, as when a sandbox hides a file";
pub const HIDDEN: &str =
    "a mount hides it, as in a sandbox; if you have emptied it yourself, name it in `ogv land`";
pub const SHUT: &str = "a mount that you may not read is in its place, as in a sandbox";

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

impl Tree {
    /// Whether such a mount is at `path`, or above it. What it covers looks deleted, as under any other.
    pub fn is_shut(&self, path: &RepoPath) -> bool {
        let mut places = path.directories().chain([path.clone()]);
        places.any(|it| is_shut(CWD, self.locate(&it).as_os_str().as_bytes()))
    }

    /// The mount that a file at `path` is on, or would be on.
    pub fn mount_of(&self, path: &RepoPath) -> Option<u64> {
        let look = |path| fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MNT_ID).ok();
        Some(self.locate(path).ancestors().find_map(|it| look(it.to_owned()))?.stx_mnt_id)
    }

    /// Whether `path` is on another mount than `own`. Where a link leads does not count.
    pub fn is_elsewhere(&self, path: &RepoPath, own: Option<u64>) -> bool {
        self.mount_of(path) != own && path.directories().all(|above| self.look(&above) == Ok(None))
    }
}
