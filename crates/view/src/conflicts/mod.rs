//! Open conflicts across the view's files. Each changed file is reduced soon after, which keeps an index of them.

mod index;

use std::sync::Arc;

pub use index::Index;
use ogv_core::api::{Conflicted, Page};
use ogv_core::{FileId, OpId, RepoPath, Result, Wanted, WantedConflicts, codec, limits};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::content::{Contents, Effort, Seen};
use crate::files::Files;
use crate::namespace::Namespace;
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// Which files with open conflicts to list.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub scope: RepoPath,
    pub author: Option<OpId>,
    pub after: Option<FileId>,
    pub limit: u32,
    pub exact: bool,
}

pub struct Conflicts {
    pub files: Arc<Files>,
    pub namespace: Arc<Namespace>,
    pub contents: Arc<Contents>,
    pub index: Mutex<Index>,
}

impl Conflicts {
    /// Reduces up to `most` of the files that have waited longest. No answer depends on it: it only keeps reads and
    /// lists of conflicts short.
    pub fn materialise(&self, most: usize) -> Result<()> {
        for _ in 0..most {
            let Some((ix, only_names)) = self.index.lock().take() else { break };
            self.materialise_file(ix, only_names)?;
        }
        Ok(())
    }

    fn materialise_file(&self, ix: FileIx, only_names: bool) -> Result<()> {
        if only_names && !self.contents.is_loaded(ix) {
            let (_, now) = self.contents.now(ix);
            let named = self.namespace.named(ix, &now)?;
            // Only a file that has a path and no rival can have no conflict between its tracks.
            if named.claim.is_some() && !named.has_open_conflicts && self.namespace.rival(ix, &now)?.is_none()
            {
                self.index.lock().finish(ix, Some(now.lower), false);
                return Ok(());
            }
        }
        let look = |Seen { state, snapshot }: Seen| {
            Ok((snapshot.lower, state.open_conflicts()? > 0, state.names.claim().is_none()))
        };
        let (tick, is_open, is_deleted) =
            self.contents.read(ix, None, Effort::Full, look)?.expect("it does not give up");
        self.index.lock().finish(ix, Some(tick), is_open);
        self.contents.checkpoint(ix)?;
        // Few ever read a deleted file again, though it has just been as busy as any.
        if is_deleted && !is_open {
            self.contents.forget(ix);
        }
        Ok(())
    }

    pub fn list(&self, sought: &Sought, snapshot: &Snapshot) -> Result<Page<Conflicted>> {
        let &Sought { ref scope, author, after, limit, .. } = sought;
        let candidates = self.index.lock().candidates(snapshot.lower);
        let outline = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, fates: Vec::new() };
        let (limit, mut items, mut bytes) = (limit as usize, Vec::new(), 0);
        for (_, ix) in self.files.by_id(candidates, after) {
            let path = self.namespace.named(ix, snapshot)?.last_path.clone();
            let look = |Seen { state, .. }: Seen| {
                (state.open_conflicts()? > 0).then(|| state.view(&outline)).transpose()
            };
            let Some(view) =
                path.is_within(scope).then(|| self.contents.visit(ix, snapshot, look)).transpose()?.flatten()
            else {
                continue;
            };
            let mut contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
            if author.is_none_or(|author| contenders.any(|it| view.source(it.source).author == author)) {
                bytes += items.last().map_or(0, codec::size);
                items.push(Conflicted { path, view });
            }
            if items.len() > limit || bytes >= limits::PAGE_BYTES {
                break;
            }
        }
        Ok(Page::of(items, limit))
    }
}
