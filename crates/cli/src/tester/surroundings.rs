//! What a test gets of its machine: the system's programs, the user's toolchains, what is named, and a new home.

use std::collections::BTreeSet;
use std::env;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ogv_client::secrets::OwnKey;
use ogv_core::{Result, error};
use tokio::process::Command;

use super::builds::{self, Slot};
use super::reach::{Grant, Reach};
use super::variables::{CACHES, TOOLCHAINS, Variables};

/// Every test may read these. The last is often a link that leads out of `/etc`.
const SYSTEM: &str =
    "/usr /bin /sbin /lib /lib32 /lib64 /opt /nix/store /gnu/store /snap /etc /proc /sys /etc/resolv.conf";
/// And write these.
const DEVICES: &str =
    "/dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty /dev/ptmx /dev/pts /dev/shm";
/// Toolchains that their programs seek in the home directory.
const AT_HOME: &str = ".rustup .local/lib .asdf .tool-versions";
/// Where the system answers for the names of users and hosts.
const SOCKETS: &str = "/run/nscd/socket /run/systemd/resolve/io.systemd.Resolve /var/lib/sss/pipes/nss";
/// In the home directory, these have a `bin`, and beside it credentials that none of its programs needs.
const NO_INSTALLATIONS: [&str; 2] = [".cargo", ".local"];

#[derive(clap::Args)]
pub struct AllowArgs {
    /// Let the test read this too, such as a toolchain or a file of settings. It can be repeated.
    #[arg(long, value_name = "PATH")]
    allow_read: Vec<PathBuf>,
    /// Let the test read and write this, such as a build cache or a daemon's socket. It can be repeated.
    #[arg(long, value_name = "PATH")]
    allow_write: Vec<PathBuf>,
    /// Pass this variable on to the test. It can be repeated.
    #[arg(long, value_name = "NAME")]
    allow_env: Vec<String>,
}

pub struct Surroundings {
    reach: Reach,
    /// What of the user's home has a link in the test's: the place there, and where it leads.
    links: BTreeSet<(PathBuf, PathBuf)>,
    /// Those that the user has named, each with whether it is a directory to write in.
    named: Vec<(PathBuf, bool)>,
    /// Each variable that names a directory for Cargo's builds, and that directory.
    builds: Vec<(&'static str, PathBuf)>,
    pub variables: Variables,
    pub signer: OwnKey,
}

fn grant(path: impl AsRef<Path>, may_write: bool, is_needed: bool) -> io::Result<Grant> {
    Ok(Grant { path: path.as_ref().canonicalize()?.into(), may_write, is_needed })
}

fn listed_in(variable: &str) -> Vec<PathBuf> {
    env::split_paths(&env::var_os(variable).unwrap_or_default()).filter(|path| path.is_absolute()).collect()
}

/// Where the links in these directories lead.
fn linked_in(directories: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    let entries = directories.iter().flat_map(fs::read_dir).flatten().flatten();
    entries
        .filter(|it| it.file_type().is_ok_and(|kind| kind.is_symlink()))
        .flat_map(|it| it.path().canonicalize())
}

/// What the programs on `PATH` and the commands need: themselves, and the installations that they belong to.
fn programs(commands: &[PathBuf], home: &Path) -> BTreeSet<PathBuf> {
    let directories = listed_in("PATH");
    let is_foreign = |path: &Path| !SYSTEM.split(' ').any(|system| path.starts_with(system));
    let mut files = Vec::from_iter(commands.iter().filter(|it| it.is_absolute()).cloned());
    files.extend(linked_in(&directories).chain(files.clone().into_iter().flat_map(fs::canonicalize)));
    // A script in a virtual environment is run by a link beside it.
    let beside = files.iter().filter_map(|it| it.parent()).filter(|it| it.ends_with("bin") && is_foreign(it));
    let beside = Vec::from_iter(BTreeSet::from_iter(beside.map(Path::to_owned)));
    files.extend(linked_in(&beside));
    files.retain(|path| path.is_file());
    let installation = |directory: &Path| {
        let is_part = ["bin", "sbin", "shims"].iter().any(|name| directory.ends_with(name));
        let is_private =
            |top: &Path| home.starts_with(top) || NO_INSTALLATIONS.iter().any(|it| top.ends_with(it));
        directory.parent().filter(|top| is_part && !is_private(top)).map(Path::to_owned)
    };
    let holders = directories.iter().map(PathBuf::as_path).chain(files.iter().filter_map(|it| it.parent()));
    let installations = Vec::from_iter(holders.filter_map(installation));
    let all = [directories, files, installations].into_iter().flatten();
    all.filter(|path| is_foreign(path)).collect()
}

impl Surroundings {
    /// Fails if one of the files `keys` is among what a test needs.
    pub fn new(args: &AllowArgs, commands: &[PathBuf], keys: Vec<PathBuf>, signer: OwnKey) -> Result<Self> {
        let home = env::home_dir().unwrap_or_else(|| "/".into());
        let mut grants = BTreeSet::from_iter(SYSTEM.split(' ').flat_map(|path| grant(path, false, true)));
        // A new user namespace is set up in `/proc`. Root could change the kernel's settings there.
        let own = (!rustix::process::geteuid().is_root()).then_some("/proc");
        grants.extend(
            DEVICES.split(' ').chain(SOCKETS.split(' ')).chain(own).flat_map(|path| grant(path, true, false)),
        );
        let mut at_home = Vec::from_iter(AT_HOME.split(' ').map(|name| home.join(name)));
        let toolchains = TOOLCHAINS.split(' ').flat_map(listed_in).chain(at_home.clone());
        let tools = toolchains.chain(programs(commands, &home)).filter(|it| !home.starts_with(it));
        grants.extend(tools.flat_map(|path| grant(path, false, false)));
        let mut named = Vec::new();
        for (paths, may_write) in [(&args.allow_read, false), (&args.allow_write, true)] {
            for path in paths {
                let made = if may_write && !path.exists() { fs::create_dir_all(path) } else { Ok(()) };
                let found = made.and_then(|()| grant(path, may_write, true)).map_err(
                    |cause| error!(Io, "cannot allow tests {path:?}: {cause}"; "name a file or directory of this machine"),
                )?;
                named.push((PathBuf::from(&found.path), may_write && path.is_dir()));
                grants.insert(found);
                at_home.push(std::path::absolute(path)?);
            }
        }
        let link =
            |path: PathBuf| Some((path.strip_prefix(&home).ok()?.to_owned(), path.canonicalize().ok()?));
        let mut links = BTreeSet::from_iter(at_home.into_iter().filter_map(link));
        links.retain(|(place, _)| place.file_name().is_some() && !place.iter().any(|part| part == ".."));
        let reach =
            Reach { grants: Vec::from_iter(grants), keys: keys.into_iter().map(OsString::from).collect() };
        reach.check()?;
        let variables = Variables::new(&args.allow_env, reach.is_everything(), signer)?;
        let builds = builds::VARIABLES.into_iter().filter_map(|name| Some((name, listed_in(name).pop()?)));
        let builds = builds
            .filter(|(_, path)| is_writable(&reach, path))
            .map(|(name, path)| (name, path.canonicalize().unwrap_or(path)))
            .collect();
        Ok(Self { reach, links, named, builds, variables, signer })
    }

    /// Makes again a cache that has been cleared, and gives a copy the `slots` that it lacks. Returns whether there were
    /// any: their builds may be newer than its files.
    pub fn renew(&self, slots: &mut Vec<Slot>) -> Result<bool> {
        for (path, is_cache) in &self.named {
            let found = if *is_cache { fs::create_dir_all(path) } else { path.metadata().map(drop) };
            found.map_err(|cause| error!(Unavailable, "cannot allow tests {path:?}: {cause}"))?;
        }
        slots.retain(Slot::is_held);
        let held = slots.len();
        for (_, shared) in &self.builds {
            if slots.iter().all(|it| it.shared != *shared) {
                slots.push(
                    Slot::take(shared).map_err(|cause| error!(Io, "cannot build in {shared:?}: {cause}"))?,
                );
            }
        }
        Ok(slots.len() > held)
    }

    /// Fails if jobs that run at once would mix their builds.
    pub fn check_apart(&self) -> Result<()> {
        let caches = self
            .named
            .iter()
            .filter(|(path, is_cache)| *is_cache && self.builds.iter().all(|it| !it.1.starts_with(path)));
        caches.into_iter().try_for_each(|(path, _)| builds::refuse_shared(path))
    }

    /// Furnishes the empty directory `own` for one run in the copy `root`, and points the run's variables at it.
    pub fn prepare(&self, own: &Path, root: &Path, slots: &[Slot], run: &mut Command) -> io::Result<Reach> {
        let mut reach = self.reach.clone();
        for (name, shared) in &self.builds {
            let slot = slots.iter().find(|it| it.shared == *shared).expect("they have been renewed");
            fs::create_dir_all(&slot.own)?;
            run.env(name, &slot.own);
        }
        if reach.is_everything() {
            return Ok(reach);
        }
        reach.grants.extend([grant(own, true, true)?, grant(root, true, true)?]);
        let (home, temporary) = (own.join("home"), own.join("tmp"));
        fs::create_dir(&home).and_then(|()| fs::create_dir(&temporary))?;
        // Root's test may run a part of itself as another user, as a database's does.
        if rustix::process::geteuid().is_root() {
            fs::set_permissions(&temporary, fs::Permissions::from_mode(0o1777))?;
        }
        for (place, target) in &self.links {
            let link = home.join(place);
            // What is below another link is there already.
            if !link.ancestors().take_while(|&above| above != home).any(Path::is_symlink) {
                link.parent().map_or(Ok(()), fs::create_dir_all)?;
                std::os::unix::fs::symlink(target, link)?;
            }
        }
        run.env("HOME", home).env("TMPDIR", temporary);
        let is_usable = |name: &&str| listed_in(name).iter().all(|path| is_writable(&reach, path));
        CACHES.split(' ').filter(|name| !is_usable(name)).for_each(|name| _ = run.env_remove(name));
        Ok(reach)
    }
}

fn is_writable(reach: &Reach, path: &Path) -> bool {
    let path = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    reach.grants.iter().any(|grant| grant.may_write && path.starts_with(&grant.path))
}
