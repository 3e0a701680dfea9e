//! Working copies: files on a disk, and what they were when last seen.
//!
//! A working copy holds no history. It knows each file's bytes and the cut at which it last saw them, and
//! reads the file's gaps there when it lands a change. Only `sync` and `mv` touch the files.

mod access;
mod apply;
mod bases;
mod changes;
mod checkout;
mod discard;
mod dropped;
mod flush;
mod former;
mod going_back;
mod guesses;
mod home;
mod ignores;
mod import;
mod index;
mod land;
mod linux;
mod loose_ends;
mod masks;
mod merging;
mod missed;
mod mounted;
mod moves;
mod obstacles;
mod open;
mod outdated;
mod overlap;
mod own_git;
mod pending;
mod recall;
mod rename;
mod replaced;
mod restored;
mod resume;
mod returned;
mod saves;
mod scan;
mod scratch;
mod sealed;
mod stage;
mod stamp;
mod state;
mod step;
mod strays;
mod stuck;
mod switch;
mod sync;
mod sync_to;
mod together;
mod tool;
mod tracked;
mod tree;
mod uncleaned;
mod upload;
mod v1;
mod volumes;
mod withheld;

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use ogv_core::{FileId, RepoPath, Result, Token};

pub use crate::apply::Synced;
use crate::bases::Bases;
pub use crate::changes::{Change, Changes, Now, Survey, Was};
pub use crate::checkout::{Checkout, Cloned, clone};
pub use crate::home::{Home, Settings, from_root};
pub use crate::ignores::InGit;
pub use crate::import::{Imported, import};
use crate::index::{Index, Updates};
pub use crate::land::{Land, Landing};
pub use crate::merging::own_markers;
pub use crate::scratch::Scratch;
use crate::state::State;
pub use crate::sync_to::{MergeTool, Merging, SyncTo};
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

const LOCK: &str = "lock";

/// An open working copy. No other can be opened on the same files until it is dropped.
pub struct WorkingCopy {
    home: Home,
    tree: Tree,
    index: Index,
    state: State,
    bases: Bases,
    seen: masks::Seen,
    git_rules: GitRules,
    lock: File,
    /// Whether `.ogv` cannot be written, so that what a scan learns lasts only for this command.
    is_read_only: bool,
}

impl WorkingCopy {
    fn of(home: Home, index: Index, lock: File, git_rules: GitRules) -> Result<Self> {
        let (tree, state, bases) = (Tree::open(&home.root)?, index.state()?, Bases::of(&home));
        let seen = masks::Seen::read(&home)?;
        Ok(Self { home, tree, index, state, bases, seen, git_rules, lock, is_read_only: false })
    }

    /// Whether anything was ever landed from here.
    pub fn has_landed(&self) -> bool {
        self.state.previous.is_some()
    }

    /// The cut of the last sync, or of the clone.
    pub fn synced_to(&self) -> &Token {
        &self.state.token
    }

    /// The cut of the last clone, sync or land. After a land, it may have others' work that the files lack.
    pub fn cut(&self) -> &Token {
        if self.state.is_pinned { &self.state.token } else { &self.state.frontier }
    }

    /// The last cut at which the copy had a file as the tree did, unless the copy made it.
    pub fn version_of(&self, file: FileId) -> Option<&Token> {
        self.state.seen(file)
    }

    /// Whether the user chose that cut, so that nothing lands from here.
    pub fn is_pinned(&self) -> bool {
        self.state.is_pinned
    }

    fn commit(&mut self, updates: &Updates, mut state: State) -> Result<()> {
        state.drop_unused();
        state.deleted.retain(|path, _| updates.get(path).is_none_or(Option::is_none));
        if self.is_read_only && updates.is_empty() {
            self.state = state;
            return Ok(());
        }
        self.note_volumes(updates)?;
        self.index.commit(updates, &state)?;
        self.state = state;
        self.show_cut();
        self.home.mark_for_tools(updates.iter().filter_map(|(path, tracked)| tracked.and(Some(path))));
        Ok(())
    }

    /// The index has the cut for good, so a disk that cannot be written need not stop the command.
    fn show_cut(&self) {
        self.home.show_cut(self.cut()).ok();
    }

    /// Call it once the index has the files whose contents were kept.
    fn tidy_bases(&self) {
        let tracked = || {
            let mut hashes = [self.former_hashes()?, outdated::Outdated::of(&self.home).needed()?].concat();
            self.index
                .for_each(&RepoPath::default(), |_, _, tracked| hashes.push(tracked.hash))
                .map(|()| hashes)
        };
        self.bases.tidy(tracked).ok();
    }

    fn staging(&self) -> Result<OwnedFd> {
        match self.tree.directory(&STAGING.into(), true)? {
            Some(handle) => {
                access::make_private(&handle);
                Ok(handle)
            }
            None => Err(sealed::damaged("`staged` is not a directory")),
        }
    }

    fn clear_staging(&self) -> Result<()> {
        self.clear_stagings_on_mounts()?;
        crate::flush::remove_files(&self.staging()?);
        fs::remove_dir_all(self.home.file("staged")).map_err(failed("remove", STAGING))
    }
}

/// The cut that the user has chosen for a working copy, if any. It waits for no other command. A copy that is
/// unfinished, damaged or not yet converted has none, so that the repository can be read from there.
pub fn pin_of(home: &Home) -> Option<Token> {
    Index::peek(&home.file("index")).ok().filter(|state| state.is_pinned).map(|state| state.token)
}

/// The branch that a working copy is on, unless that is main. Like [`pin_of`], it waits for no other command.
pub fn branch_of(home: &Home) -> Option<String> {
    Index::peek(&home.file("index")).ok()?.branching.name
}

/// Fails if the copy's branch has ended and others have taken its name. It waits for no lock.
#[ogv_core::boxed(?Send)]
pub async fn require_same_branch(home: &Home, client: &ogv_client::Client) -> Result<()> {
    let state = Index::peek(&home.file("index"))?;
    let name = state.branching.name.as_deref().unwrap_or(ogv_client::MAIN);
    switch::refuse_namesake(&state, &client.following(name)?).await
}

/// Runs work that blocks or computes, off the threads that serve the network.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let finished = tokio::task::spawn_blocking(work).await;
    finished.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic()))
}

/// Finds the files of rules, besides `.gitignore`, that Git would obey in a working tree with this top directory:
/// the user's own and the repository's, weakest first. It is asked only when needed.
pub type GitRules = fn(&Path) -> Result<Vec<PathBuf>>;
