//! Gives each copy of the tree a directory of its own for Cargo's builds.
//!
//! Cargo judges a build by relative paths and by times. So of two copies that share one directory, the second runs the
//! first one's program. Each copy takes a numbered directory within the named one, and locks it against other queues.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ogv_core::{Result, fail};

/// The variables that name such a directory.
pub const VARIABLES: [&str; 3] = ["CARGO_TARGET_DIR", "CARGO_BUILD_TARGET_DIR", "CARGO_BUILD_BUILD_DIR"];
/// Cargo keeps this at the top of one.
const CARGOS_MARK: &str = ".rustc_info.json";

pub struct Slot {
    pub shared: PathBuf,
    pub own: PathBuf,
    /// It lies beside the directory, which `cargo clean` removes.
    lock: File,
}

impl Slot {
    pub fn take(shared: &Path) -> io::Result<Self> {
        fs::create_dir_all(shared)?;
        for own in (0..).map(|number: u32| shared.join(format!("ogv-{number}"))) {
            let lock = File::options().create(true).append(true).open(own.with_extension("lock"))?;
            match lock.try_lock() {
                Ok(()) => return Ok(Self { shared: shared.into(), own, lock }),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(cause)) => return Err(cause),
            }
        }
        unreachable!("the numbers never end")
    }

    /// False once the cache has been cleared, as another copy may then have had the directory.
    pub fn is_held(&self) -> bool {
        let found = self.own.with_extension("lock").metadata().ok().zip(self.lock.metadata().ok());
        found.is_some_and(|(named, held)| (named.dev(), named.ino()) == (held.dev(), held.ino()))
    }
}

/// Fails if Cargo builds in `cache`, or in a `target` there, since an option or a file of settings sends it there.
pub fn refuse_shared(cache: &Path) -> Result<()> {
    if let Some(shared) = [cache.into(), cache.join("target")].iter().find(|it| it.join(CARGOS_MARK).exists())
    {
        fail!(
            Invalid, "no test counts, as Cargo builds in {shared:?} for every job, so one could run another's program";
            "name that directory only in CARGO_TARGET_DIR, and each job gets a part of it; or if no job builds there any more, remove its {CARGOS_MARK}"
        );
    }
    Ok(())
}
