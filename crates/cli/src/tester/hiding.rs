//! Keeps key files from a test, which runs as the user who owns them. See `journal/hiding-keys-from-tests.md`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use landlock::{
    AccessFs, AccessNet, BitFlags, CompatLevel, Compatible, NetPort, PathBeneath, Ruleset, RulesetAttr,
    RulesetCreated, RulesetCreatedAttr,
};
use rustix::fs::{Mode, OFlags};
use rustix::mount::MountPropagationFlags;
use rustix::process::{getegid, geteuid};
use rustix::thread::{CapabilitySet, UnshareFlags, remove_capability_from_bounding_set};
use serde::{Deserialize, Serialize};

/// The powers of root with which a test could get behind a mount, or read the memory of the kernel or of its keeper.
const PRYING: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::SYS_PTRACE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::MKNOD)
    .union(CapabilitySet::SYS_RAWIO)
    .union(CapabilitySet::SYS_MODULE)
    .union(CapabilitySet::SYS_BOOT)
    .union(CapabilitySet::BPF)
    .union(CapabilitySet::PERFMON);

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

/// In the order in which they are tried.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Means {
    /// As `Mounts`, for root. With no user namespace, the test keeps its powers over the network and priorities.
    RootsMounts,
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
        let paths = BTreeSet::from_iter(paths.filter_map(|path| path.canonicalize().ok()));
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
        Means::RootsMounts => {
            unshare(UnshareFlags::NEWNS)?;
            cover(secrets)?;
            shut_off_other_processes()?;
            withhold_powers()
        }
        Means::Mounts => {
            unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)?;
            map_users()?;
            cover(secrets)?;
            withhold_powers()
        }
        Means::Landlock => allow_all_else(secrets),
    }
}

fn unshare(namespaces: UnshareFlags) -> Result<()> {
    // SAFETY: only unsharing the table of open files is unsafe.
    #[allow(unsafe_code)]
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces) }?)
}

fn cover(secrets: &[Secret]) -> Result<()> {
    // Otherwise root's mounts would spread to the whole machine.
    rustix::mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    for secret in secrets {
        rustix::mount::mount_bind("/dev/null", link_to(&secret.open()?))?;
    }
    Ok(())
}

fn withhold_powers() -> Result<()> {
    let mut powers = rustix::thread::capabilities(None)?;
    powers.inheritable -= PRYING;
    rustix::thread::set_capabilities(None, powers)?;
    PRYING.iter().try_for_each(|power| match remove_capability_from_bounding_set(power) {
        // An older kernel lacks it.
        Err(rustix::io::Errno::INVAL) => Ok(()),
        removed => Ok(removed?),
    })
}

/// Their `/proc/PID/root` has no covers. Any rules of Landlock bar that, so these are the mildest that the kernel has.
fn shut_off_other_processes() -> Result<()> {
    let rules = match strict_rules().handle_access(AccessNet::BindTcp) {
        // With every port allowed, they bar nothing else.
        Ok(rules) => (0..=u16::MAX).try_fold(rules.create()?, |rules, port| {
            rules.add_rule(NetPort::new(port, AccessNet::BindTcp))
        })?,
        Err(_) => rules_for(AccessFs::Refer.into())?,
    };
    Ok(rules.no_new_privs(false).restrict_self().map(drop)?)
}

fn strict_rules() -> Ruleset {
    Ruleset::default().set_compatibility(CompatLevel::HardRequirement)
}

/// A file may move anywhere, unless it would gain `access` by that.
fn rules_for(access: BitFlags<AccessFs>) -> Result<RulesetCreated> {
    let rules = strict_rules().handle_access(access | AccessFs::Refer)?.create()?;
    Ok(rules.add_rule(PathBeneath::new(handle("/".as_ref())?, AccessFs::Refer))?)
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

fn directories_above(secrets: &[Secret]) -> impl Iterator<Item = &Path> {
    secrets.iter().flat_map(|secret| Path::new(&secret.path).ancestors().skip(1))
}

/// All that stands in the directories above the secrets. Landlock hides what is added to these while a test runs.
pub fn neighbours(secrets: &[Secret]) -> BTreeSet<PathBuf> {
    directories_above(secrets).flat_map(fs::read_dir).flatten().flatten().map(|it| it.path()).collect()
}

/// Landlock can only allow. So this allows reading all that stands beside the way to each secret.
fn allow_all_else(secrets: &[Secret]) -> Result<()> {
    let mut barred = Vec::new();
    for directory in directories_above(secrets) {
        barred.push(identity(&directory.metadata()?));
    }
    for secret in secrets {
        barred.push(identity(&secret.open()?.metadata()?));
    }
    let mut rules = rules_for(AccessFs::ReadFile.into())?;
    for file in neighbours(secrets).iter().flat_map(|path| handle(path)) {
        if file.metadata().is_ok_and(|it| !it.is_symlink() && !barred.contains(&identity(&it))) {
            rules = rules.add_rule(PathBeneath::new(file, AccessFs::ReadFile))?;
        }
    }
    Ok(rules.restrict_self().map(drop)?)
}
