//! A merged file, which says nothing of the version that it was made from.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::{Cut, EditId, Error, FileId, FileView, RepoPath, Result, Token, Wanted, error};
use ogv_edit::{Decision, changes_beside, first_disturbed, held_name};

use crate::deciding::reading::{Reading, open};
use crate::{Seen, Snapshot};

impl Snapshot {
    /// For merges that were made in a working copy's own files, at `paths`. `version` gives the last cut at which the
    /// copy had a file as the tree did.
    pub async fn merged_in_copy(
        &self,
        seen: &Seen,
        paths: &BTreeSet<RepoPath>,
        version: impl Fn(FileId) -> Option<Token>,
    ) -> Result<Seen> {
        if self.branch_name().is_some() {
            return Box::pin(self.merged_on_branch(seen, paths, version)).await;
        }
        let reading = self.as_seen(seen).await?;
        let own = reading.case().files().filter(|(view, _)| paths.contains(&view.last_entry.path));
        let starts = own.map(|(view, _)| (view.file, version(view.file).unwrap_or_default().packs)).collect();
        Ok(Seen { starts, reading: Some(reading), ..seen.clone() })
    }

    /// A whole file could undo work that its author never saw. Away from the conflict, it may change only what has
    /// stood still since the version that it started from, which is in `starts` if it is known.
    pub(crate) async fn refuse_stale_merge(
        &self,
        reading: &Reading,
        decision: &Decision,
        starts: &BTreeMap<FileId, Cut>,
    ) -> Result<()> {
        for (view, _) in reading.case().files() {
            let (path, merged) = match decision {
                Decision::File(merged) if view.file == reading.view.file => {
                    (&view.last_entry.path, Some(merged))
                }
                Decision::Files(files) => (&view.last_entry.path, files.get(&view.last_entry.path)),
                _ => continue,
            };
            let beside = merged.map_or(Ok(Vec::new()), |merged| changes_beside(view, reading.id, merged))?;
            if beside.is_empty() {
                continue;
            }
            let start = match starts.get(&view.file) {
                Some(start) => start.clone(),
                // A held delete shows the whole file, and has no version of its own to start from.
                None if matches!(held_name(view, reading.id), Some((_, None))) => continue,
                None => self.oldest_start(reading, view).await?,
            };
            let then = self.version_at(view, start).await?;
            if let Some(line) = first_disturbed(view, &beside, &then) {
                return Err(may_undo_work(path, line));
            }
        }
        Ok(())
    }

    /// A merge may have started from the file as any held contender's author had it. This is what they had all seen.
    async fn oldest_start(&self, reading: &Reading, view: &FileView) -> Result<Cut> {
        let conflict = open(view, reading.id)?;
        let held = conflict.contenders.iter().chain(&conflict.behind);
        let first = held.filter(|each| !each.in_tree && each.builds_on.is_empty());
        self.common_start(&Vec::from_iter(first.map(|each| view.source(each.source).edit))).await
    }

    /// A file at a cut, or as it was created if that is later.
    pub(crate) async fn version_at(&self, view: &FileView, mut packs: Cut) -> Result<FileView> {
        packs.add(view.source(0).receipt.position);
        let start = Token { cluster: self.token().cluster, packs };
        self.at(start).read(Target::File(view.file), Wanted::default()).await
    }

    /// What the authors of some edits of one file had all seen of it.
    pub(crate) async fn common_start(&self, first: &[EditId]) -> Result<Cut> {
        let operations = self.by_id(first.iter().map(|edit| edit.op).collect()).await?;
        // An edit of format 1 does not say how far its author had read, but for the gaps that it spends.
        let had_read = |id: &EditId| {
            let edit =
                operations[&id.op].op.edits().get(id.index as usize).filter(|it| !it.hunks().is_empty())?;
            let makers = edit.hunks().iter().flat_map(|hunk| &hunk.spends).map(|span| span.edit);
            let after = &edit.terms().after;
            Some(if after.is_empty() { BTreeSet::from_iter(makers) } else { after.iter().copied().collect() })
        };
        let read = BTreeSet::from_iter(first.iter().filter_map(had_read));
        let ops = Vec::from_iter(BTreeSet::from_iter(read.iter().flatten().map(|edit| edit.op)));
        let places = BTreeMap::from_iter(ops.iter().copied().zip(self.positions(&ops).await?));
        let cuts = read.iter().map(|edits| Cut::from_iter(edits.iter().map(|edit| places[&edit.op])));
        Ok(cuts.reduce(|all, next| all.meet(&next)).unwrap_or_default())
    }
}

pub(crate) fn may_undo_work(path: &RepoPath, line: usize) -> Error {
    error!(
        Invalid, "{path:?} also differs from the tree at line {}, outside the conflict, and may undo work there", line + 1;
        "merge again from the file as it is, and give the token of the version that you started from"
    )
}
