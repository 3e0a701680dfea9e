//! Takes a rogue's work off the open branches, and brings back the work that it has closed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_core::api::{BranchFilter, OpenBranch};
use ogv_core::branch::{Act, Work};
use ogv_core::{OpId, Result, Signed};

use super::{Mending, refusal_of};
use crate::fleet::{LeftoverKind, goes_back_to};

impl Mending<'_> {
    pub(super) async fn remove_works(&mut self) -> Result<()> {
        let mut works = BTreeMap::<&str, BTreeSet<OpId>>::new();
        for (op, act) in self.survey.acts.iter().filter(|it| it.1.work().is_some()) {
            works.entry(&act.name).or_default().insert(*op);
        }
        for (name, mut own) in works {
            let at = self.client.branch_over_main(name).await?;
            own.retain(|op| at.facts().open.as_ref().is_some_and(|it| it.works.contains(op)));
            if own.is_empty() {
                continue;
            }
            if !self.is_dry_run {
                let close = Act::Close(own.into_iter().collect());
                self.client.act(name, at.facts().next_number, close, "Take off a rogue key's work").await?;
            }
            self.done.removed_from.insert(name.into());
        }
        Ok(())
    }

    /// What keeps the open branches from being merged, now that the rogue has stopped.
    pub(super) async fn list_stuck_branches(&mut self) -> Result<()> {
        let (survey, mut all) = (self.survey, self.client.open_branches(BranchFilter::default()));
        let acts = BTreeSet::from_iter(survey.acts.iter().map(|it| it.0));
        let changed = survey.acts.iter().filter(|it| matches!(it.1.act, Act::Work(_) | Act::Close(_)));
        let mut changed = BTreeSet::from_iter(changed.map(|it| it.1.name.clone()));
        changed.extend(self.done.revert_branch.clone());
        while let Some(open) = all.try_next().await? {
            let mut left =
                |op, reason: &str| self.done.left.push(LeftoverKind::Branch.left(&open.name, op, reason));
            // Taking work off changes the state, which ends all that was said of it.
            if open.works.iter().any(|it| acts.contains(it)) {
                continue;
            }
            for said in open.verdicts().filter(|it| !it.what.approves && acts.contains(&it.op)) {
                left(Some(said.op), "it has rejected this branch, which stands until the branch changes");
            }
            for said in open.tests.iter().filter(|it| !it.what.passed && acts.contains(&it.op)) {
                left(Some(said.op), "it has failed this branch in a test; run that again");
            }
            let stops = |it: &_| survey.keys.keys().any(|key| goes_back_to(it, *key)) && !open.is_adopted(it);
            if let Some(author) =
                open.authors.iter().find(|it| stops(it) && (it.is_revoked || self.is_dry_run))
            {
                left(
                    None,
                    &format!(
                        "it has earlier work of {:?}, which stops too; pick what you trust onto another branch",
                        author.name
                    ),
                );
            } else if changed.contains(&open.name) {
                let is_clean =
                    async { Ok(self.client.branch_named(&open.name).await?.laid().await?.1.is_clean()) };
                if refusal_of(is_clean.await)? != Ok(true) {
                    left(
                        None,
                        &format!(
                            "others' work does not fit it now; see `ogv conflicts --branch {}`",
                            open.name
                        ),
                    );
                }
            }
        }
        Ok(())
    }

    pub(super) async fn reopen(&mut self) -> Result<()> {
        let own = BTreeSet::from_iter(self.survey.acts.iter().map(|it| it.0));
        let earlier = self.earlier(true).await?;
        let earlier = BTreeMap::from_iter(earlier.iter().filter_map(|it| Some((it.step?, it.op))));
        for (close, act) in &self.survey.acts {
            let Act::Close(closed) = &act.act else { continue };
            let is_lost = |op: &OpId| closed.binary_search(op).is_ok() && !own.contains(op);
            if !closed.iter().any(is_lost) {
                continue;
            }
            // A close can name work that had ended long before.
            let [before, _] = self.client.cuts_around(*close).await?;
            let before = before.branch_over_main(&act.name).await?;
            let Some(open) = &before.facts().open else { continue };
            let merges = self.client.merges_of(&act.name).await?;
            let mut works = Vec::<Arc<Signed>>::new();
            for work in before
                .branch()
                .works()
                .iter()
                .filter(|it| is_lost(&it.id) && !it.op.body.written().is_empty())
            {
                let is_merged = merges.iter().any(|it| it.merge.works.contains(&work.id));
                // A pick would sign it anew, with a key that is in force.
                let author = open.authors.iter().find(|it| it.grant == work.op.author);
                if author.is_none_or(|it| it.is_revoked || self.survey.keys.contains_key(&it.key)) {
                    let reason = "it has closed this work, whose key is revoked too; pick it if you trust it";
                    self.done.left.push(LeftoverKind::Branch.left(&act.name, work.id, reason));
                } else if !is_merged && !works.iter().any(|it| it.op.is_fellow_of(&work.op)) {
                    works.push(work.clone());
                }
            }
            if !works.is_empty() {
                Box::pin(self.pick_again(*close, open, &works, &earlier)).await?;
            }
        }
        Ok(())
    }

    /// `earlier` has what an earlier run has signed for the close, and for each work.
    async fn pick_again(
        &mut self,
        close: OpId,
        before: &OpenBranch,
        works: &[Arc<Signed>],
        earlier: &BTreeMap<OpId, OpId>,
    ) -> Result<()> {
        // A work that is picked after those that followed it could bring back lines that they replaced.
        let resumed = works.iter().rposition(|it| earlier.contains_key(&it.id)).map_or(0, |last| last + 1);
        let begun = works.iter().map(|it| &it.id).chain([&close]).find_map(|it| earlier.get(it));
        let name = match begun {
            Some(&op) => {
                self.client.operation(op).await?.op.branch().map_or(before.name.clone(), |it| it.name.clone())
            }
            None => self.start_again(close, before).await?,
        };
        let is_open = self.client.branch_over_main(&name).await?.facts().open.is_some();
        for (place, work) in works.iter().enumerate().filter(|it| !earlier.contains_key(&it.1.id)) {
            let picking = async || {
                let client = self.labelled(Some(work.id)).on_branch(&name)?;
                client.land(client.plan_pick(&work.id.to_string(), None).await?, "").await.map(drop)
            };
            let picked = match () {
                () if place < resumed || begun.is_some() && !is_open => {
                    Err("an earlier run could not".into())
                }
                () if self.is_dry_run => Ok(()),
                () => refusal_of(picking().await)?,
            };
            match picked {
                Ok(()) => _ = self.done.reopened.insert(name.clone()),
                Err(why) => {
                    let reason = format!("it has closed this work, which is not picked again: {why}");
                    self.done.left.push(LeftoverKind::Branch.left(&name, work.id, reason));
                }
            }
        }
        Ok(())
    }

    /// The branch for the work of a close: the rest of its own, or a new one. That has another name if the old is taken.
    async fn start_again(&self, close: OpId, before: &OpenBranch) -> Result<String> {
        let mut at = self.client.branch_over_main(&before.name).await?;
        match &at.facts().open {
            Some(now) if now.works.iter().any(|it| before.works.contains(it)) => return Ok(now.name.clone()),
            Some(_) => at = self.client.branch_over_main(&format!("reopened/{}", close.short())).await?,
            None => {}
        }
        if !self.is_dry_run {
            let start = Act::Work(Work { tag: before.tag, edits: Vec::new(), anchors: Vec::new() });
            self.labelled(Some(close)).act(at.name(), at.facts().next_number, start, &before.title).await?;
        }
        Ok(at.name().into())
    }
}
