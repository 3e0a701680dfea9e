//! Working copies: files on a disk, and what they were when last seen.
//!
//! A working copy holds no history. It knows each file's hash and the cut at which it last saw it, and
//! reads the file's gaps there when it lands a change. Only `sync` and `mv` touch the files.

mod apply;
mod changes;
mod checkout;
mod flush;
mod home;
mod ignores;
mod import;
mod index;
mod land;
mod moves;
mod own;
mod pending;
mod renames;
mod restored;
mod resume;
mod rules;
mod scan;
mod stage;
mod stamp;
mod state;
mod sync;
mod tree;
mod upload;
mod withheld;

use std::fs::{self, File, TryLockError};
use std::os::fd::OwnedFd;
use std::time::Duration;

use ogv_core::{RepoPath, Result, fail};

pub use crate::apply::Synced;
pub use crate::changes::{Change, Changes, Now, Was};
pub use crate::checkout::{Cloned, clone};
pub use crate::home::{Home, Settings, from_root};
pub use crate::ignores::{InGit, UsersIgnoreFile};
pub use crate::import::{Imported, import};
use crate::index::{Index, Updates};
pub use crate::land::Landing;
use crate::state::State;
use crate::tree::{Tree, failed};

/// A file that a command did not handle, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Skipped {
    pub path: RepoPath,
    pub reason: String,
}

/// Told how many files are done, and how many there are, as far as is known.
pub type Progress<'a> = &'a (dyn Fn(usize, usize) + Sync);

/// Requests in flight for one command.
const IN_FLIGHT: usize = 64;

/// Where a sync writes files before it moves them into the tree.
const STAGING: &str = ".ogv/staged";

/// An open working copy. No other can be opened on the same files until it is dropped.
pub struct WorkingCopy {
    home: Home,
    tree: Tree,
    index: Index,
    state: State,
    users_ignore_file: UsersIgnoreFile,
    /// Last, so that it outlives the index.
    lock: File,
}

impl WorkingCopy {
    /// Waits up to `patience` for any other command here, and finishes a sync that was killed.
    pub async fn open(home: Home, patience: Duration, users_ignore_file: UsersIgnoreFile) -> Result<Self> {
        let lock = lock(&home, patience).await?;
        let index = Index::open(&home.file("index"))?;
        let Some(state) = index.state()? else {
            fail!(
                Invalid,
                "the clone into {:?} did not finish; run the same `ogv clone` again to finish it",
                home.root
            );
        };
        let mut copy = Self { tree: Tree::open(&home.root)?, home, index, state, users_ignore_file, lock };
        if !copy.state.steps.is_empty() {
            copy.take_steps()?;
        }
        Ok(copy)
    }

    /// Whether anything was ever landed from here.
    pub fn has_landed(&self) -> bool {
        self.state.previous.is_some()
    }

    fn commit(&mut self, updates: &Updates, mut state: State) -> Result<()> {
        state.drop_unused_tokens();
        self.index.commit(updates, &state)?;
        self.state = state;
        Ok(())
    }

    fn staging(&self) -> Result<OwnedFd> {
        match self.tree.directory(&STAGING.into(), true)? {
            Some(handle) => {
                // It holds local edits of files that may be private. Not every disk has permissions.
                rustix::fs::fchmod(&handle, rustix::fs::Mode::RWXU | rustix::fs::Mode::SGID).ok();
                Ok(handle)
            }
            None => Err(index::damaged("`staged` is not a directory")),
        }
    }

    fn clear_staging(&self) -> Result<()> {
        self.staging()?;
        fs::remove_dir_all(self.home.file("staged")).map_err(failed("remove", STAGING))
    }
}

async fn lock(home: &Home, patience: Duration) -> Result<File> {
    let file = File::options().create(true).append(true).open(home.file("lock"));
    let file = file.map_err(failed("open", ".ogv/lock"))?;
    let began = tokio::time::Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(cause)) => return Err(failed("lock", ".ogv/lock")(cause)),
            Err(TryLockError::WouldBlock) if began.elapsed() >= patience => {
                fail!(Unavailable, "another command is using this working copy; try again when it ends")
            }
            Err(TryLockError::WouldBlock) => tokio::time::sleep(Duration::from_millis(5)).await,
        }
    }
}

/// Runs work that blocks or computes, off the threads that serve the network.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let finished = tokio::task::spawn_blocking(work).await;
    finished.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic()))
}
