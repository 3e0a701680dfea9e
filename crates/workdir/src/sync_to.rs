//! What a sync is asked to do.

use bytes::Bytes;
use ogv_core::{RepoPath, Result, Token};
use ogv_edit::Versions;

#[derive(Default)]
pub struct SyncTo {
    /// `None` is the newest. From any other, nothing lands until the next sync.
    pub cut: Option<Token>,
    pub merging: Merging,
    /// Goes to the branch that the client is on, or to main. Otherwise the copy stays on its own.
    pub switches: bool,
}

#[derive(Default)]
pub enum Merging {
    /// The file stays as it is.
    #[default]
    Never,
    Markers,
    /// With markers where it gives up.
    Tool(MergeTool),
}

/// Gives the merged file, or `None` if it gives up.
pub type MergeTool = Box<dyn Fn(&RepoPath, &Versions) -> Result<Option<Bytes>> + Sync>;
