//! Refuses a decision on a branch that would cover more than its author has seen.

use std::collections::BTreeSet;

use ogv_core::{FileId, FileView, RepoPath, Result, Token, fail};
use ogv_edit::{Draft, diff_lines, first_disturbed, is_binary};

use super::conflicts::{Contest, opaque};
use crate::deciding::copy_merge::may_undo_work;
use crate::{Choice, Seen, Sight, Snapshot};

impl Contest {
    /// Whether another version of its file has the same in the contested places.
    pub fn looks_alike_in(&self, other: &Option<FileView>) -> bool {
        let shown = |view: &Option<FileView>| {
            let sides = self.stuck.iter().flat_map(|it| &it.sides);
            let lines = Vec::from_iter(view.iter().flat_map(|it| ogv_core::split_lines(&it.lines.text)));
            let stretches = sides.flat_map(|it| it.stretches(view.as_ref()));
            let texts = stretches.map(|[.., at]| lines.get(at).map(<[_]>::concat));
            (Vec::from_iter(texts), view.as_ref().map(|it| (it.entry.clone(), it.lines.blob.clone())))
        };
        shown(other) == shown(&self.file.view)
    }

    /// Away from the conflict, a merged file may change only what has stood still since each held author read it.
    pub fn refuse_stale_merge(&self, choice: &Choice) -> Result<()> {
        let merged = match choice {
            Choice::File(merged) => Some(merged),
            Choice::Files(files) => files.get(&self.path()),
            _ => None,
        };
        let now = self.file.view.as_ref().filter(|it| opaque(Some(it)).is_none());
        let Some((merged, now)) = merged.filter(|it| !is_binary(it)).zip(now) else { return Ok(()) };
        let sides = || self.stuck.iter().flat_map(|it| &it.sides).filter(|it| it.changes_lines());
        let mut is_contested = vec![false; now.total_lines as usize + 1];
        sides()
            .flat_map(|it| it.stretches(Some(now)))
            .for_each(|[.., at]| is_contested[at.start..=at.end].fill(true));
        let changed =
            diff_lines(&now.lines.text, merged).into_iter().flat_map(|it| it.before.start..=it.before.end);
        let beside = Vec::from_iter(changed.filter(|&gap| !is_contested[gap]));
        let line = sides().flat_map(|it| &it.base).find_map(|then| first_disturbed(now, &beside, then));
        line.map_or(Ok(()), |line| Err(may_undo_work(&self.path(), line)))
    }

    /// Whoever knows only the contenders knows of just one author in the tree.
    pub fn refuse_unseen_lines(&self, seen: &Seen, draft: &Draft) -> Result<()> {
        let authors = BTreeSet::from_iter(draft.account.removed.iter().map(|it| it.source.author));
        if authors.len() > 1 && !self.stuck.is_empty() && draft.edits().any(|it| !it.hunks().is_empty()) {
            fail!(
                Invalid, "nothing was decided: conflict {} has lines of others than its contenders, which would go", seen.conflict.short();
                "look at it, then decide again"
            );
        }
        Ok(())
    }
}

impl Snapshot {
    /// [`Snapshot::unchanged`], on a branch.
    pub(crate) async fn unchanged_on_branch(
        &self,
        now: Seen,
        last: Option<Seen>,
        choice: &Choice,
    ) -> Result<Seen> {
        let (contest, id) = (self.contest_as_seen(&now).await?, now.conflict.short());
        let trouble = match (last, choice) {
            (_, Choice::Tool(_)) => return Ok(now.with_sight(Sight::File)),
            (Some(last), _) => {
                let then = self.at(last.token.clone()).branch_at().await?.file(contest.id).await?;
                if then.stuck == contest.file.stuck && contest.looks_alike_in(&then.view) {
                    return Ok(if matches!(choice, Choice::File(_) | Choice::Files(_)) {
                        last
                    } else {
                        now.with_sight(last.sight)
                    });
                }
                "has changed since you saw it"
            }
            (None, Choice::File(_) | Choice::Files(_)) => "was not shown to you here",
            (None, _)
                if contest.stuck.len() > 1
                    || matches!(choice, Choice::Keep(_)) && self.has_new_rival(&contest).await? =>
            {
                "has more than two contenders, and was not shown to you here"
            }
            (None, _) => return Ok(now),
        };
        fail!(Invalid, "nothing was decided: conflict {id} {trouble}"; "look at it, then decide again")
    }

    /// Whether the side in the tree is another author's than the one that the held edit met as it landed.
    async fn has_new_rival(&self, contest: &Contest) -> Result<bool> {
        let Some(pack) = contest.file.stuck.last().and_then(|it| contest.at.saved_at(it.op)) else {
            return Ok(false);
        };
        let landed = self.at(self.on_main().at_packs(&[pack]).token());
        let then = landed.contest(&landed.branch_at().await?, contest.id).await?;
        let [old, new] = [&then, contest].map(|it| it.rival().map(|(source, _)| source.author));
        Ok(old.zip(new).is_some_and(|(old, new)| old != new))
    }

    /// [`Snapshot::merged_in_copy`], on a branch. A merge that lacks what others have done would take that out.
    pub(crate) async fn merged_on_branch(
        &self,
        seen: &Seen,
        paths: &BTreeSet<RepoPath>,
        version: impl Fn(FileId) -> Option<Token>,
    ) -> Result<Seen> {
        let contest = self.contest_as_seen(seen).await?;
        let text = |view: &Option<FileView>| view.as_ref().map(|it| it.lines.text.clone());
        let Some(cut) = version(contest.id).filter(|_| paths.contains(&contest.path())) else {
            return Ok(seen.clone());
        };
        if text(&self.at(cut).branch_at().await?.file(contest.id).await?.view) != text(&contest.file.view) {
            fail!(
                Invalid, "nothing was decided, as your copy of {:?} lacks what others have done to it", contest.path();
                "run `ogv sync --merge`, merge it, and land"
            );
        }
        Ok(seen.with_sight(Sight::File))
    }
}
