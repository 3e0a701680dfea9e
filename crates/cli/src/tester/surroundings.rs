//! What a test gets of its machine: the system's programs, the user's toolchains, what is named, and a new home.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ogv_core::{Result, SecretKey, error};
use tokio::process::Command;

use super::reach::{Grant, Reach};

/// Every test may read these. The last is often a link that leads out of `/etc`.
const SYSTEM: &str =
    "/usr /bin /sbin /lib /lib32 /lib64 /opt /nix/store /gnu/store /snap /etc /proc /sys /etc/resolv.conf";
/// And write these.
const DEVICES: &str =
    "/dev/null /dev/zero /dev/full /dev/random /dev/urandom /dev/tty /dev/ptmx /dev/pts /dev/shm";
/// Toolchains that their programs seek in the home directory.
const AT_HOME: &str = ".rustup .local/lib .asdf .tool-versions";
/// Variables that name what a toolchain reads.
const TOOLCHAINS: &str = "RUSTUP_HOME JAVA_HOME GOROOT PYTHONPATH NODE_PATH LD_LIBRARY_PATH SSL_CERT_FILE SSL_CERT_DIR \
    REQUESTS_CA_BUNDLE NODE_EXTRA_CA_CERTS";
/// Variables that name where tools write. One that a test could not follow is unset, so its tool uses the test's home.
const CACHES: &str = "XDG_CACHE_HOME XDG_CONFIG_HOME XDG_DATA_HOME XDG_STATE_HOME XDG_RUNTIME_DIR TMP TEMP CARGO_HOME \
    CARGO_TARGET_DIR GOPATH GOCACHE GOMODCACHE GRADLE_USER_HOME PIP_CACHE_DIR UV_CACHE_DIR npm_config_cache \
    NPM_CONFIG_CACHE CCACHE_DIR SCCACHE_DIR";

#[derive(clap::Args)]
pub struct AllowArgs {
    /// Let the test read this too, such as a toolchain or a file of settings. It can be repeated.
    #[arg(long, value_name = "PATH")]
    allow_read: Vec<PathBuf>,
    /// Let the test read and write this, such as a build cache. It can be repeated.
    #[arg(long, value_name = "PATH")]
    allow_write: Vec<PathBuf>,
}

pub struct Surroundings {
    reach: Reach,
    /// What of the user's home has a link in the test's: the place there, and where it leads.
    links: BTreeSet<(PathBuf, PathBuf)>,
    /// The variables that have the signer's secret.
    secret: Vec<OsString>,
}

/// A CI service hands over a key in a variable, as it is or in Base64.
fn variables_with(key: &SecretKey) -> Vec<OsString> {
    let secret = hex::encode(key.seed());
    let has_it = |text: &[u8]| String::from_utf8_lossy(text).to_lowercase().contains(&secret);
    let holds_it = |value: &OsStr| {
        let text =
            Vec::from_iter(value.as_encoded_bytes().iter().copied().filter(|it| !it.is_ascii_whitespace()));
        has_it(&text) || BASE64_STANDARD.decode(text).is_ok_and(|text| has_it(&text))
    };
    env::vars_os().filter(|(_, value)| holds_it(value)).map(|(name, _)| name).collect()
}

fn grant(path: impl AsRef<Path>, may_write: bool, is_needed: bool) -> io::Result<Grant> {
    Ok(Grant { path: path.as_ref().canonicalize()?.into(), may_write, is_needed })
}

fn listed_in(variable: &str) -> Vec<PathBuf> {
    env::split_paths(&env::var_os(variable).unwrap_or_default()).filter(|path| path.is_absolute()).collect()
}

/// What the programs on `PATH` and the command need: themselves, and the installations that they belong to.
fn programs(command: &Path, home: &Path) -> BTreeSet<PathBuf> {
    let directories = listed_in("PATH");
    // A script in a virtual environment is run by a link beside it.
    let beside = command.parent().filter(|it| it.is_absolute() && it.ends_with("bin"));
    let entries =
        directories.iter().map(PathBuf::as_path).chain(beside).flat_map(fs::read_dir).flatten().flatten();
    let links = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_symlink())).map(|it| it.path());
    let command = Vec::from_iter(command.is_absolute().then(|| command.to_owned()));
    let files = links.chain(command.clone()).flat_map(fs::canonicalize).filter(|path| path.is_file());
    let files = Vec::from_iter(files.chain(command));
    let installation = |directory: &Path| {
        let is_part = ["bin", "sbin", "shims"].iter().any(|name| directory.ends_with(name));
        directory.parent().filter(|top| is_part && !home.starts_with(top)).map(Path::to_owned)
    };
    let holders = directories.iter().map(PathBuf::as_path).chain(files.iter().filter_map(|it| it.parent()));
    let installations = Vec::from_iter(holders.filter_map(installation));
    let all = [directories, files, installations].into_iter().flatten();
    all.filter(|path| !SYSTEM.split(' ').any(|system| path.starts_with(system))).collect()
}

impl Surroundings {
    /// Fails if one of the files `keys` is among what a test needs.
    pub fn new(args: &AllowArgs, command: &OsStr, keys: Vec<PathBuf>, signer: &SecretKey) -> Result<Self> {
        let home = env::home_dir().unwrap_or_else(|| "/".into());
        let mut grants = BTreeSet::from_iter(SYSTEM.split(' ').flat_map(|path| grant(path, false, true)));
        // A new user namespace is set up in `/proc`. Root could change the kernel's settings there.
        let own = (!rustix::process::geteuid().is_root()).then_some("/proc");
        grants.extend(DEVICES.split(' ').chain(own).flat_map(|path| grant(path, true, false)));
        let mut at_home = Vec::from_iter(AT_HOME.split(' ').map(|name| home.join(name)));
        let toolchains = TOOLCHAINS.split(' ').flat_map(listed_in).chain(at_home.clone());
        let tools = toolchains.chain(programs(command.as_ref(), &home)).filter(|it| !home.starts_with(it));
        grants.extend(tools.flat_map(|path| grant(path, false, false)));
        for (paths, may_write) in [(&args.allow_read, false), (&args.allow_write, true)] {
            for path in paths {
                let made = if may_write && !path.exists() { fs::create_dir_all(path) } else { Ok(()) };
                grants.insert(made.and_then(|()| grant(path, may_write, true)).map_err(
                    |cause| error!(Io, "cannot allow tests {path:?}: {cause}"; "name a file or directory of this machine"),
                )?);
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
        Ok(Self { reach, links, secret: variables_with(signer) })
    }

    /// Furnishes the empty directory `own` for one run in the copy `root`, and points the run's variables at it.
    pub fn prepare(&self, own: &Path, root: &Path, run: &mut Command) -> io::Result<Reach> {
        let mut reach = self.reach.clone();
        self.secret.iter().for_each(|name| _ = run.env_remove(name));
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
        let is_writable = |path: &PathBuf| {
            let path = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
            reach.grants.iter().any(|grant| grant.may_write && path.starts_with(&grant.path))
        };
        for variable in CACHES.split(' ').filter(|name| !listed_in(name).iter().all(is_writable)) {
            run.env_remove(variable);
        }
        Ok(reach)
    }
}
