//! Undoing a decision between two files that claimed one path, when neither was held.
//!
//! Such a decision settles no edit. It deletes one file, and names the other again at the path that it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{EditId, FileId, FileView, Format, Named, OpId, RepoPath, Result};
use ogv_edit::{Draft, Undone};

use crate::Snapshot;

/// What the undone operations did last to the names of some files.
#[derive(Default)]
pub(crate) struct PathDecisions {
    /// Each file that one of them named again in place, with that operation and the name before.
    kept: BTreeMap<FileId, (OpId, FileView, Named)>,
    /// The files that each deleted, with their paths and the edits that had given them those.
    lost: BTreeMap<OpId, BTreeMap<FileId, (RepoPath, EditId)>>,
}

impl PathDecisions {
    /// `deleters` are those of the `undone` operations that delete any file.
    pub fn note(&mut self, view: &FileView, undone: &Undone, deleters: &BTreeSet<OpId>) {
        let names = view.trace.as_ref().map_or(&[][..], |trace| &trace.names);
        let op = |named: &Named| view.source(named.source).edit.op;
        for pair in names.windows(2).filter(|pair| !pair[0].deletes && deleters.contains(&op(&pair[1]))) {
            let (before, path, change) = (&pair[0], &pair[0].entry.path, undone[&op(&pair[1])]);
            if pair[1].deletes {
                let named = (path.clone(), view.source(before.source).edit);
                self.lost.entry(change).or_default().insert(view.file, named);
            } else if view.entry.as_ref() == Some(&pair[1].entry) && pair[1].entry == before.entry {
                self.kept.insert(view.file, (change, view.clone(), before.clone()));
            }
        }
    }
}

impl Snapshot {
    /// Sets the two files against each other again. The one that had the path before the decision gets it.
    pub(crate) async fn contest_paths(&self, draft: &mut Draft, decisions: &PathDecisions) -> Result<()> {
        let restored = draft.edits().filter(|edit| edit.entry().is_some());
        let restored = BTreeSet::from_iter(restored.map(|edit| edit.file(Default::default())));
        for (change, kept, before) in decisions.kept.values().filter(|it| !restored.contains(&it.1.file)) {
            for (file, (path, named)) in decisions.lost.get(change).into_iter().flatten() {
                // One that had waited for the path does so again by itself.
                if !path.clashes_with(&before.entry.path)
                    || !restored.contains(file)
                    || !draft.tolerant.insert(*file)
                {
                    continue;
                }
                let kept_rank = self.rank(kept.source(before.source).edit, &before.entry.path).await?;
                if self.rank(*named, path).await? < kept_rank {
                    draft.wait_again(kept, before)?;
                } else {
                    draft.reopens.insert(conflict_id(*file, Tag::PathTaken, *named, 0));
                }
            }
        }
        Ok(())
    }

    /// Of two names that clash, the lower has its path: see "Path taken" in `docs/reduction.md`.
    async fn rank(&self, name: EditId, path: &RepoPath) -> Result<impl Ord + use<>> {
        let op = self.operation(name.op).await?.op;
        let second = (!op.is_claimed() && op.format >= Format::Three).then_some(Reverse(op.stamp / 1000));
        Ok((!op.is_claimed(), Reverse(path.directories().count()), second, op.stamp, name))
    }
}
