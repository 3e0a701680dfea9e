//! A branch holds a change only in its contested files. To drop it there must not leave the rest of it.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{EditId, FileId, Result, Signed, Token};
use ogv_edit::branch::{LaidFile, WorkEdit};
use ogv_edit::{Draft, Loss};

use super::BranchAt;
use crate::{Left, Plan, Snapshot, wrong_reply};

/// The edits of a file that wait in its conflict.
fn held(file: &LaidFile) -> impl Iterator<Item = EditId> {
    let pathless = file.view.iter().filter(|_| file.is_pathless);
    file.stuck.iter().copied().chain(pathless.map(|view| view.source(view.named_by).edit))
}

impl BranchAt {
    /// All the edits of the change that `work` is of, each with its file.
    fn edits_of_change(&self, work: &Signed) -> Vec<(FileId, WorkEdit<'_>)> {
        let works = self.branch().works().iter().filter(|it| it.op.is_fellow_of(&work.op));
        let edits = works.flat_map(|work| (0..).map_while(|index| WorkEdit::of(work, index)));
        edits.map(|it| (self.branch().on_main(it.edit.file(it.id)), it)).collect()
    }
}

impl Snapshot {
    /// Adds the rest of each change that a plan's last decision has `dropped` an edit of, if it was meant to land whole and
    /// never did. This is on the branch of `now`.
    pub(super) async fn drop_the_rest(
        &self,
        plan: &mut Plan,
        now: &BranchAt,
        dropped: &[EditId],
    ) -> Result<()> {
        for edit in
            dropped.iter().rev().filter_map(|&id| now.edit(id)).filter(|it| it.work.op.is_meant_whole())
        {
            let rest = rest_of(edit, now, &plan.draft).await?;
            if !rest.is_empty() && self.was_held_at_once(edit, now).await? {
                give_up(rest, edit, now, &mut plan.draft).await?;
            }
        }
        Ok(())
    }

    /// If not, its change has stood whole, and has met later work as in any merge.
    async fn was_held_at_once(&self, edit: WorkEdit<'_>, now: &BranchAt) -> Result<bool> {
        let last = now.edits_of_change(edit.work).pop().and_then(|(_, it)| now.saved_at(it.id.op));
        let packs = self.live().packs_up_to(vec![last.ok_or_else(wrong_reply)?]).await?.into_iter().collect();
        let then = self.at(Token { packs, ..now.token().clone() }).branch_named(now.name()).await?;
        let file = then.file(then.branch().on_main(edit.edit.file(edit.id))).await?;
        Ok(held(&file).any(|it| it == edit.id))
    }
}

type Rest<'a> = BTreeMap<FileId, Vec<WorkEdit<'a>>>;

/// What stands of a dropped edit's change. There is none while some of that is undecided, or if some has been kept.
async fn rest_of<'a>(edit: WorkEdit<'_>, now: &'a BranchAt, draft: &Draft) -> Result<Rest<'a>> {
    let (branch, (_, laid), mut rest) = (now.branch(), now.laid().await?, Rest::new());
    let dropped = BTreeSet::from_iter(draft.account.dropped.iter().map(|it| it.source.edit).chain([edit.id]));
    for (file, each) in now.edits_of_change(edit.work).into_iter().filter(|it| !dropped.contains(&it.1.id)) {
        let is_held = laid.files.get(&file).into_iter().flat_map(held).any(|it| it == each.id);
        // The drop of a new file deletes it.
        let is_deleted = each.id == file.0 && laid.view(file).is_some_and(|it| it.entry.is_none());
        match branch.is_settled(each.id) {
            true if branch.given_up(file).contains(&each.id) => {}
            false if is_deleted => {}
            false if !is_held => rest.entry(file).or_default().push(each),
            _ => return Ok(Rest::new()),
        }
    }
    Ok(rest)
}

/// It stays if later work needs it, or may have made up for the dropped `edit`.
async fn give_up(rest: Rest<'_>, edit: WorkEdit<'_>, now: &BranchAt, draft: &mut Draft) -> Result<()> {
    let (branch, (_, before)) = (now.branch(), now.laid().await?);
    let mut gone = BTreeSet::from_iter(draft.edits().flat_map(|it| it.settles()).copied());
    gone.extend(rest.values().flatten().map(|it| it.id));
    let after = now.base.supplied(|base| branch.lay_without(base, |_| true, &gone)).await?;
    let later = branch.edits(branch.on_main(edit.edit.file(edit.id))).skip_while(|it| it.id != edit.id);
    let is_rewritten = |it: &ogv_core::Edit| {
        !super::conflicts::is_idle(it) && rest.contains_key(&it.file(EditId::default()))
    };
    let stays = !before.displaced(&after).is_empty()
        || later.skip(1).any(|it| it.changes() && !gone.contains(&it.id))
        || draft.edits().any(is_rewritten);
    for (file, edits) in rest {
        if let Some(view) = before.view(file).filter(|it| !it.last_entry.is_note()) {
            let (path, op) = (view.last_entry.path.clone(), edit.id.op.short());
            if stays {
                let reason = format!(
                    "this part of {op} stays, as later work may need it; undo that on the branch to take it back"
                );
                draft.account.left.push((Left { path, line: None, reason }, None));
            } else {
                let loss =
                    |it: &WorkEdit| Loss { path: path.clone(), source: it.source(), lines: it.own_lines() };
                draft.account.dropped.extend(edits.iter().map(loss));
            }
        }
        draft.settle_work(file, edits.iter().map(|it| it.id).filter(|_| !stays));
    }
    Ok(())
}
