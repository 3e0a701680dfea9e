//! Who may read and write a file that a sync puts in place.
//!
//! It is made under `.ogv`, so the system gives it the wrong group and access list. It must get those of the file that it
//! replaces, or else what it would have got in its own directory.

use std::os::fd::{AsFd, OwnedFd};

use ogv_core::{Mode, RepoPath, Result};
use rustix::fs::{self, Gid, Stat, Uid, XattrFlags};

use crate::tree::{self, Local, Tree, failed, split};

const ACCESS_LIST: &str = "system.posix_acl_access";
const DEFAULT_LIST: &str = "system.posix_acl_default";

pub const OTHER_GROUP: &str = "its group may read it, and you cannot give the new version that group; sync as a member, or change its group";

/// What is `None` stays as the file was made.
#[derive(Default, PartialEq)]
pub struct Access {
    owner: Option<Uid>,
    group: Option<Gid>,
    bits: Option<fs::RawMode>,
    list: Option<Vec<u8>>,
}

impl Tree {
    /// That of the regular file at `path`, with the right to execute as `mode` has it.
    pub fn access(&self, path: &RepoPath, mode: Mode) -> Result<Option<Access>> {
        let (directory, name) = split(path);
        let parent = self.directory(&directory, false)?.filter(|_| !self.loses_modes());
        parent.map_or(Ok(None), |parent| Access::of(&parent, name, mode)).map_err(failed("read", path))
    }

    /// What a new file at `path` inherits from the nearest directory that is there.
    pub fn inherited_access(&self, path: &RepoPath) -> Access {
        let above = Vec::from_iter([RepoPath::default()].into_iter().chain(path.directories()));
        let nearest = above.iter().rev().find_map(|directory| self.directory(directory, false).ok()?);
        let Some(directory) = nearest else { return Access::default() };
        let passes_on = |stat: &Stat| fs::Mode::from_raw_mode(stat.st_mode).contains(fs::Mode::SGID);
        let group = fs::fstat(&directory).ok().filter(passes_on).map(|stat| Gid::from_raw(stat.st_gid));
        // Otherwise it would keep the group that the top passes on to `.ogv`.
        let top = || fs::fstat(self.directory(&RepoPath::default(), false).ok()??).ok().filter(passes_on);
        let group = group.or_else(|| top().map(|_| rustix::process::getegid()));
        Access { group, list: list(&directory, DEFAULT_LIST), ..Access::default() }
    }
}

impl Access {
    pub fn of(parent: &OwnedFd, name: &[u8], mode: Mode) -> std::io::Result<Option<Self>> {
        let Some(file) = tree::open_file(parent, name)? else { return Ok(None) };
        let stat = fs::fstat(&file)?;
        let bits = match (Local::of(&stat).map(|local| local.mode), mode, stat.st_mode & 0o777) {
            (None, ..) => return Ok(None),
            (Some(Mode::File), Mode::Executable, bits) => bits | (bits & 0o044) >> 2 | 0o100,
            (Some(Mode::Executable), Mode::File, bits) => bits & 0o666,
            (.., bits) => bits,
        };
        let (owner, group) = (Some(Uid::from_raw(stat.st_uid)), Some(Gid::from_raw(stat.st_gid)));
        Ok(Some(Self { owner, group, bits: Some(bits), list: list(&file, ACCESS_LIST) }))
    }

    /// Gives it to a staged file, as far as the user and the disk can. No right ever passes to another group.
    /// Returns false if the old file's group could read that, and cannot read this.
    pub fn give(&self, staging: &OwnedFd, name: &[u8]) -> std::io::Result<bool> {
        let file = if *self == Self::default() { None } else { tree::open_file(staging, name)? };
        let Some(file) = file else { return Ok(true) };
        let made = fs::fstat(&file)?;
        let has_group = self.group.is_none_or(|group| {
            group.as_raw() == made.st_gid || fs::fchown(&file, None, Some(group)).is_ok()
        });
        // A disk that refuses any of the rest has no such thing to keep.
        match (&self.list, self.bits) {
            (Some(list), _) => drop(fs::fsetxattr(&file, ACCESS_LIST, list, XattrFlags::empty())),
            (None, Some(_)) => drop(fs::fremovexattr(&file, ACCESS_LIST)),
            (None, None) => {}
        }
        // A directory's list lets everyone in it execute, which a plain file must not inherit.
        let most = if made.st_mode & 0o100 == 0 { 0o666 } else { 0o777 };
        let wanted = self.bits.unwrap_or(fs::fstat(&file)?.st_mode & most);
        let bits = if has_group { wanted } else { wanted & (0o707 | (wanted & 0o007) << 3) };
        fs::fchmod(&file, fs::Mode::from_raw_mode(bits)).ok();
        if self.owner.is_some_and(|owner| owner.as_raw() != made.st_uid) {
            // Only root can.
            fs::fchown(&file, self.owner, None).ok();
        }
        Ok(self.bits.is_none() || bits & 0o040 == wanted & 0o040)
    }
}

/// For a staging directory, which holds local edits of files that may be private. Not every disk has permissions.
/// A staged file then has no list but the one that it is given, and the umask applies to it.
pub fn make_private(staging: &OwnedFd) {
    fs::fchmod(staging, fs::Mode::RWXU | fs::Mode::SGID).ok();
    fs::fremovexattr(staging, DEFAULT_LIST).ok();
}

fn list(file: impl AsFd, name: &str) -> Option<Vec<u8>> {
    // Rustix does not pass on the size that an empty buffer asks for. No attribute is larger than the last of these.
    for size in [256, 1 << 16] {
        let mut list = vec![0; size];
        match fs::fgetxattr(&file, name, &mut list[..]) {
            Err(rustix::io::Errno::RANGE) => {}
            length => return Some(list[..length.ok()?].to_vec()),
        }
    }
    None
}
