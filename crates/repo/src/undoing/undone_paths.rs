//! Undoing a decision between two files that claimed one path, when neither was held.
//!
//! Such a decision settles no edit. It deletes one file, and names the other again at the path that it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{Edit, EditId, FileId, FileView, Format, Named, OpId, Result};
use ogv_edit::{Draft, Undone};

use crate::Snapshot;

/// What the undone operations did last to the names of some files.
#[derive(Default)]
pub(crate) struct PathDecisions {
    /// Each file that one of them named again in place, with that operation and the name before.
    kept: BTreeMap<FileId, (OpId, FileView, Named)>,
    /// The files that each deleted, with their names and the edits that had given them those.
    lost: BTreeMap<OpId, BTreeMap<FileId, (Named, EditId)>>,
}

impl PathDecisions {
    /// `deleters` are those of the `undone` operations that delete any file.
    pub fn note(&mut self, view: &FileView, undone: &Undone, deleters: &BTreeSet<OpId>) {
        let names = view.trace.as_ref().map_or(&[][..], |trace| &trace.names);
        let op = |named: &Named| view.source(named.source).edit.op;
        for pair in names.windows(2).filter(|pair| !pair[0].deletes && deleters.contains(&op(&pair[1]))) {
            let (before, change) = (&pair[0], undone[&op(&pair[1])]);
            if pair[1].deletes {
                let named = (before.clone(), view.source(before.source).edit);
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
            for (file, (lost, named)) in decisions.lost.get(change).into_iter().flatten() {
                // One that had waited for the path does so again by itself.
                if !lost.entry.path.clashes_with(&before.entry.path)
                    || !restored.contains(file)
                    || !draft.tolerant.insert(*file)
                {
                    continue;
                }
                let kept_rank = self.rank(kept.source(before.source).edit, before).await?;
                if self.rank(*named, lost).await? < kept_rank {
                    draft.wait_again(kept, before)?;
                } else {
                    draft.undoing.reopens.insert(conflict_id(*file, Tag::PathTaken, *named, 0));
                }
            }
        }
        Ok(())
    }

    /// The decisions that gave a file the path for which it had waited, or which it had lost to another.
    pub(crate) async fn placers(&self, view: &FileView) -> Result<Vec<OpId>> {
        let pairs = view.trace.iter().flat_map(|trace| trace.names.array_windows());
        let restated =
            Vec::from_iter(pairs.filter(|[before, after]| !after.deletes && before.entry == after.entry));
        let mut found = Vec::new();
        for [before, after] in restated {
            let op = view.source(after.source).edit.op;
            if before.waits || !before.deletes && self.deletes_its_winner(op, view, before).await? {
                found.push(op);
            }
        }
        Ok(found)
    }

    /// Whether an operation deletes a file to which this `name` of another had lost its path.
    async fn deletes_its_winner(&self, op: OpId, view: &FileView, name: &Named) -> Result<bool> {
        let signed = self.operation(op).await?;
        let deleted = signed.op.edits().iter().filter(|edit| deletes(edit));
        let reads = deleted.map(|edit| (edit.file(EditId::default()), vec![op], false)).collect();
        for other in self.traces(reads).await? {
            if let Some(theirs) = other.trace.as_ref().and_then(|trace| trace.names.first())
                && !theirs.deletes
                && theirs.entry.path.clashes_with(&name.entry.path)
                && self.rank(other.source(theirs.source).edit, theirs).await?
                    < self.rank(view.source(name.source).edit, name).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Of two names that clash, the lower has its path: see "Path taken" in `docs/reduction.md`.
    async fn rank(&self, edit: EditId, name: &Named) -> Result<impl Ord + use<>> {
        let op = self.operation(edit.op).await?.op;
        let second = (!name.firm && op.format >= Format::Three).then_some(Reverse(op.stamp / 1000));
        Ok((name.waits, !name.firm, Reverse(name.entry.path.directories().count()), second, op.stamp, edit))
    }
}

pub(crate) fn deletes(edit: &Edit) -> bool {
    matches!(edit, Edit::Name { change: Some(_), .. }) && edit.entry().is_none()
}
