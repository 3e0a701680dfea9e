//! Keeps key files from a test, which runs as the user who owns them. See `journal/hiding-keys-from-tests.md`.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use landlock::{AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr, RulesetCreatedAttr};
use rustix::fs::{Mode, OFlags};
use rustix::process::{getegid, geteuid};
use rustix::thread::{CapabilitySet, UnshareFlags, remove_capability_from_bounding_set};
use serde::{Deserialize, Serialize};

/// The files to hide. They are held open, so that a test which renames their directory uncovers none for the next.
pub struct KeyFiles {
    paths: Vec<PathBuf>,
    held: Vec<File>,
}

/// Where a key file is now.
#[derive(Serialize, Deserialize)]
pub struct Secret {
    pub path: OsString,
    identity: (u64, u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Means {
    /// An empty file is mounted over each, in namespaces of the test's own.
    Mounts,
    /// For where those are forbidden, as in most containers. It also hides what a test makes in the directories above a key.
    Landlock,
}

impl KeyFiles {
    pub fn new(paths: Vec<PathBuf>) -> Self {
        Self {
            held: paths.iter().filter_map(|path| handle(&path.canonicalize().ok()?).ok()).collect(),
            paths,
        }
    }

    /// A pipe is none, and nor is a file that has been removed.
    pub fn locate(&self) -> Vec<Secret> {
        let paths = self.paths.iter().cloned().chain(self.held.iter().map(link_to));
        let paths = std::collections::BTreeSet::from_iter(paths.filter_map(|path| path.canonicalize().ok()));
        let secret = |path: PathBuf| {
            let found = path.metadata().ok().filter(Metadata::is_file)?;
            Some(Secret { path: path.into(), identity: identity(&found) })
        };
        paths.into_iter().filter_map(secret).collect()
    }
}

fn handle(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn link_to(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

impl Secret {
    fn open(&self) -> Result<File> {
        let file = handle(self.path.as_ref())?;
        ensure!(identity(&file.metadata()?) == self.identity, "{:?} has just been moved", self.path);
        Ok(file)
    }
}

/// Hides them from this process, which must have one thread, and from all that it starts.
pub fn hide(secrets: &[Secret], means: Means, map_users: impl FnOnce() -> io::Result<()>) -> Result<()> {
    match means {
        _ if secrets.is_empty() => Ok(()),
        Means::Mounts => cover(secrets, map_users),
        Means::Landlock => allow_all_else(secrets),
    }
}

fn cover(secrets: &[Secret], map_users: impl FnOnce() -> io::Result<()>) -> Result<()> {
    // SAFETY: only unsharing the table of open files is unsafe.
    #[allow(unsafe_code)]
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
    map_users()?;
    for secret in secrets {
        rustix::mount::mount_bind("/dev/null", link_to(&secret.open()?))?;
    }
    // With these, a test that runs as root could undo the mounts, or make its keeper do so.
    let powers = [CapabilitySet::SYS_ADMIN, CapabilitySet::SYS_PTRACE];
    Ok(powers.into_iter().try_for_each(remove_capability_from_bounding_set)?)
}

/// Gives users and groups their usual numbers in a keeper's namespace: all of them for root, and otherwise its own.
pub fn map_users(keeper: u32) {
    let write = |name: &str, text: String| fs::write(format!("/proc/{keeper}/{name}"), text);
    let same = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [first, _, count] => format!("{first} {first} {count}\n"),
        _ => String::new(),
    };
    for (map, own) in [("uid_map", geteuid().as_raw()), ("gid_map", getegid().as_raw())] {
        let all = fs::read_to_string(format!("/proc/self/{map}"));
        if all.and_then(|all| write(map, all.lines().map(same).collect())).is_err() {
            write("setgroups", "deny".into()).ok();
            // Root without its powers may not even do this. Its test is then called `nobody`, with the same rights.
            write(map, format!("{own} {own} 1\n")).ok();
        }
    }
}

/// Landlock can only allow. So this allows reading all that stands beside the way to each secret.
fn allow_all_else(secrets: &[Secret]) -> Result<()> {
    let (mut barred, mut above) = (Vec::new(), Vec::new());
    for secret in secrets {
        for directory in Path::new(&secret.path).ancestors().skip(1) {
            barred.push(identity(&directory.metadata()?));
            above.push(directory);
        }
        barred.push(identity(&secret.open()?.metadata()?));
    }
    let rules = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let rules = rules.handle_access(AccessFs::ReadFile | AccessFs::Refer)?.create()?;
    // A file may move anywhere, unless that would make it readable.
    let mut rules = rules.add_rule(PathBeneath::new(handle("/".as_ref())?, AccessFs::Refer))?;
    let entries = above.into_iter().flat_map(fs::read_dir).flatten().flatten();
    for file in entries.flat_map(|entry| handle(&entry.path())) {
        if file.metadata().is_ok_and(|it| !it.is_symlink() && !barred.contains(&identity(&it))) {
            rules = rules.add_rule(PathBeneath::new(file, AccessFs::ReadFile))?;
        }
    }
    Ok(rules.restrict_self().map(drop)?)
}
