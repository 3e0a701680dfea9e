//! The paths that a test may use, and how Linux's Landlock holds it to them. See `journal/hiding-keys-from-tests.md`.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::Path;

use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, PathBeneath, Ruleset, RulesetAttr, RulesetCreated,
    RulesetCreatedAttr, RulesetError, Scope,
};
use ogv_core::{Error, Result, error, fail};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::thread::CapabilitySet;
use serde::{Deserialize, Serialize};

use super::key_files::KeyFile;

/// The powers of root with which a test could read a file by other means than its path, or the memory of the kernel.
const PRYING: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::SYS_PTRACE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::MKNOD)
    .union(CapabilitySet::SYS_RAWIO)
    .union(CapabilitySet::SYS_MODULE)
    .union(CapabilitySet::SYS_BOOT)
    .union(CapabilitySet::BPF)
    .union(CapabilitySet::PERFMON);

/// A file or directory that a test may use, with all that is below it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    /// It leads through no link.
    pub path: OsString,
    pub may_write: bool,
    /// If a key is there, no test runs. Other grants are then only left out.
    pub is_needed: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Reach {
    pub grants: Vec<Grant>,
    /// The files that must lie outside them.
    pub keys: Vec<OsString>,
}

impl Reach {
    /// Fails if a test could not be kept from the keys.
    pub fn check(&self) -> Result<()> {
        self.rules().map(drop)
    }

    /// Holds this process to it, and all that it starts. It must have one thread.
    pub fn enter(&self) -> Result<()> {
        let Some(rules) = self.rules()? else { return Ok(()) };
        // This also sets `no_new_privs`, so no program gains the powers again.
        rules.restrict_self().map_err(unconfinable)?;
        let mut powers = rustix::thread::capabilities(None).map_err(io::Error::from)?;
        for set in [&mut powers.effective, &mut powers.permitted, &mut powers.inheritable] {
            *set -= PRYING;
        }
        Ok(rustix::thread::set_capabilities(None, powers).map_err(io::Error::from)?)
    }

    /// Whether there is nothing to hold a test to.
    pub fn is_everything(&self) -> bool {
        self.grants.iter().any(|grant| grant.path == "/" && grant.may_write)
    }

    /// The rules name the very files that were found to hold no key, whatever is renamed meanwhile.
    fn rules(&self) -> Result<Option<RulesetCreated>> {
        let keys = self.keys.iter().filter_map(|path| KeyFile::find(path.as_ref()).transpose());
        let (keys, mut opened) = (keys.collect::<Result<Vec<_>>>()?, Vec::new());
        if self.is_everything() {
            let Some(key) = keys.first() else { return Ok(None) };
            fail!(
                Forbidden, "no test is run, as it may use every path, and could read the key file {:?}", key.path;
                "allow it less, or run this as a user who has no key file, and pipe the key to `--key /dev/stdin`"
            );
        }
        let missing = self.keys.iter().map(Path::new).filter(|path| !path.exists());
        let awaited = Vec::from_iter(missing.filter_map(KeyFile::awaited));
        for grant in &self.grants {
            let file = match open(grant.path.as_ref()) {
                Ok(file) => file,
                Err(cause) if !grant.is_needed || cause.kind() == io::ErrorKind::NotFound => continue,
                Err(cause) => fail!(Io, "no test is run, as it cannot be allowed {:?}: {cause}", grant.path),
            };
            let found = file.metadata()?;
            match keys.iter().find(|key| key.is_within(&found)) {
                None if !grant.is_needed && awaited.iter().any(|key| key.is_within(&found)) => {}
                None => opened.push((file, found.is_dir(), grant.may_write)),
                Some(key) if grant.is_needed => fail!(
                    Forbidden, "no test is run, as it may use {:?}, and could read the key file {:?} there", grant.path, key.path;
                    "move the key to a directory that tests do not use, such as `~/.config/ogv`, or allow them less"
                ),
                Some(_) => {}
            }
        }
        allow_only(opened).map(Some).map_err(unconfinable)
    }
}

fn open(path: &Path) -> io::Result<File> {
    let (flags, way) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::NO_SYMLINKS);
    Ok(rustix::fs::openat2(CWD, path, flags, Mode::empty(), way)?.into())
}

/// Each file comes with whether it is a directory, and whether it may be written.
fn allow_only(files: Vec<(File, bool, bool)>) -> Result<RulesetCreated, RulesetError> {
    // Many tools list the directories above their own, and names are no secret.
    let handled = |abi| AccessFs::from_all(abi) & !AccessFs::ReadDir;
    // Version 1 forbids every move between directories. Version 3 adds only truncation.
    let rules = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let rules = rules.handle_access(handled(ABI::V2))?.set_compatibility(CompatLevel::BestEffort);
    // Versions 6 and 9 keep a test from the sockets of daemons that could act for it.
    let all = handled(ABI::V3) | AccessFs::ResolveUnix;
    let mut rules = rules.handle_access(all)?.scope(Scope::AbstractUnixSocket)?.create()?;
    for (file, is_directory, may_write) in files {
        let access = if may_write { all } else { AccessFs::ReadFile | AccessFs::Execute };
        let access = if is_directory { access } else { access & AccessFs::from_file(ABI::V9) };
        rules = rules.add_rule(PathBeneath::new(file, access))?;
    }
    Ok(rules)
}

fn unconfinable(cause: RulesetError) -> Error {
    error!(
        Forbidden, "no test is run, as it takes the Landlock of Linux 5.19 to keep one from the keys: {cause}";
        "run this as a user who has no key file, with `--allow-write /`, and pipe the key to `--key /dev/stdin`"
    )
}
