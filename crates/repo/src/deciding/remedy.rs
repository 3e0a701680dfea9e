//! A rule says how conflicts are decided in some paths.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use globset::{GlobBuilder, GlobSet};
use ogv_core::{Code, Error, RepoPath, Result, fail};
use ogv_edit::{Grain, Versions};

const GLOB_BYTES: usize = 1024;

/// Merges one file three ways, or gives `None` to leave the conflict open.
pub type Tool = Arc<dyn Fn(RepoPath, Versions) -> BoxFuture<'static, Result<Option<Bytes>>> + Send + Sync>;

/// How a bot decides a conflict.
#[derive(Clone)]
pub enum Remedy {
    /// Keeps every block.
    All,
    /// Combines changes to different lines or words, and leaves the conflict open if they overlap.
    Merge(Grain),
    /// Has a tool merge in each held edit.
    Tool(Tool),
    /// Where several made the very same change, keeps it once.
    Once,
}

/// A remedy for the paths that match a glob.
#[derive(Clone)]
pub struct Rule {
    paths: GlobSet,
    pub(crate) remedy: Remedy,
}

impl Rule {
    /// A glob with no `/` matches a file's name in any directory; any other, its path from the root.
    pub fn new(glob: &str, remedy: Remedy) -> Result<Self> {
        if glob.len() > GLOB_BYTES {
            fail!(Invalid, "its glob has {} bytes, and the limit is {GLOB_BYTES}", glob.len());
        }
        let rooted =
            if glob.contains('/') { glob.trim_start_matches('/').into() } else { format!("**/{glob}") };
        // A glob's own matcher panics on one that is too intricate, where a set gives an error.
        match GlobBuilder::new(&rooted).literal_separator(true).build().and_then(|it| GlobSet::new([it])) {
            Ok(paths) => Ok(Self { paths, remedy }),
            Err(cause) => Err(Error::new(Code::Invalid, format!("{glob:?} is not a glob: {}", cause.kind()))),
        }
    }

    pub(crate) fn matches(&self, path: &RepoPath) -> bool {
        self.paths.is_match(path.to_string())
    }
}
