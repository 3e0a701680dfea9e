//! Taking work back, on its branch or once it is merged, and taking a change of main back on a branch.

use std::collections::{BTreeMap, BTreeSet};

use futures::{TryStreamExt, stream};
use ogv_core::api::{BranchReading, By, Filter, LogFilter, Merged, Summary};
use ogv_core::{Code, Error, FileId, OpId, RepoPath, Result, Signed, fail};
use ogv_edit::branch::Base;
use ogv_edit::{Draft, Grain};

use super::BranchAt;
use super::at::if_found;
use super::conflicts::is_idle;
use super::pick::{Changes, paths_of};
use crate::whole::Whole;
use crate::{Client, Left, Plan, Snapshot};

impl Whole {
    /// If this is a merge and `op` is a part of it, only that branch's parts.
    pub(crate) fn share_of(mut self, op: OpId) -> Self {
        let mut merges = self.operations.iter().filter_map(|it| it.op.merging()).flat_map(|it| &it.merges);
        if let Some(parts) = merges.find(|it| it.parts.contains(&op)).map(|it| it.parts.clone()) {
            self.operations.retain(|it| parts.contains(&it.id));
        }
        self
    }
}

/// What an undo by author or label finds of merged branches.
#[derive(Default)]
pub(crate) struct MergedWork {
    /// The parts of those that have no other work, each with its merge.
    pub parts: Vec<(Signed, OpId)>,
    /// The others.
    pub left: Vec<Left>,
}

fn has_edits(work: &Signed) -> bool {
    work.op.body.written().iter().any(|edit| !is_idle(edit))
}

fn is_named(paths: &[RepoPath], path: &RepoPath) -> bool {
    paths.is_empty() || paths.iter().any(|scope| path.is_within(scope))
}

fn nothing_left() -> Error {
    ogv_core::error!(Invalid, "nothing is left to undo: it was undone or replaced already"; "blame shows who has the lines now")
}

impl Snapshot {
    /// Every merge of a name.
    async fn merges_of(&self, name: &str) -> Result<Vec<Merged>> {
        let reading = BranchReading { name: name.into(), all_merges: true, ..BranchReading::default() };
        Ok(self.on_main().facts_of(reading).await?.merges)
    }

    /// Each file that was created on a branch and merged, with the file of main that stands for it.
    #[doc(hidden)]
    pub async fn files_made_by(&self, name: &str) -> Result<BTreeMap<FileId, FileId>> {
        Ok(self.merges_of(name).await?.into_iter().flat_map(|it| it.merge.made).collect())
    }

    /// Takes the merges and their parts out of some operations.
    pub(crate) async fn leave_out_merges(&self, ops: &mut BTreeMap<OpId, Signed>) -> Result<()> {
        let listed = BTreeSet::from_iter(ops.values().flat_map(crate::whole::parts_of));
        let is_stray =
            |it: &&Signed| matches!(it.op.body, ogv_core::Body::Part(_)) && !listed.contains(&it.id);
        let mut heads = Vec::from_iter(ops.values().filter(|it| it.op.merging().is_some()).cloned());
        for part in Vec::from_iter(ops.values().filter(is_stray).map(|it| it.id)) {
            heads.push(self.operation(self.whole_of_edits(part).await?).await?);
        }
        for head in heads.iter().filter(|it| it.op.merging().is_some()) {
            crate::whole::parts_of(head).iter().chain([&head.id]).for_each(|op| _ = ops.remove(op));
        }
        Ok(())
    }

    /// Whether the branch of a merge had edits in other works than these.
    async fn has_other_work(&self, merged: &Merged, works: &BTreeSet<OpId>) -> Result<bool> {
        let others = merged.merge.works.iter().copied().filter(|it| !works.contains(it));
        Ok(self.by_id(others.collect()).await?.values().any(has_edits))
    }

    /// The reverse of some changes, within `paths`. This is exact.
    async fn plan_reverse(&self, mut changes: Changes, paths: &[RepoPath], what: &str) -> Result<Plan> {
        changes.retain(|_, sides| paths_of(sides).any(|path| is_named(paths, path)));
        let reverse = changes.into_iter().map(|(file, sides)| (file, sides.reversed())).collect();
        let plan =
            self.plan_changes(reverse, Grain::Lines, None).await.map_err(|error| match error.code {
                Code::Ambiguous => {
                    let message = format!(
                        "{what} cannot be taken back here, as later work builds on it: {}",
                        error.message
                    );
                    Error { message, ..error }.with_hint("undo that first, or name other paths")
                }
                _ => error,
            })?;
        if plan.is_empty() {
            Err(nothing_left())
        } else {
            Ok(Plan { summary: format!("Undo {what}"), ..plan })
        }
    }
}

impl Client {
    /// The grants that a filter's author stands for.
    async fn grants_in(&self, filter: &Filter) -> Result<Option<Vec<OpId>>> {
        let Some(who) = &filter.author else { return Ok(None) };
        Ok(Some(if_found(self.who(who).await)?.into_iter().flatten().map(|it| it.id).collect()))
    }

    /// On main, which is exact: the merged work that passes a filter.
    pub(crate) async fn merged_work(&self, filter: &Filter) -> Result<MergedWork> {
        let by = self.grants_in(filter).await?.map(|grants| By { grants, vouched: None });
        let (labels, stamps) = (filter.labels.clone(), filter.stamps.clone());
        let pages =
            self.log_pages(LogFilter { by, labels, stamps, on_branches: true, ..LogFilter::default() }, None);
        let acts = pages
            .map_ok(|page| stream::iter(page.items.into_iter().map(Result::<Summary>::Ok)))
            .try_flatten();
        let chosen: BTreeSet<OpId> = acts.map_ok(|it| it.id).try_collect().await?;
        let (mut names, mut found) = (BTreeSet::new(), MergedWork::default());
        let mut works = BTreeSet::new();
        for batch in Vec::from_iter(chosen).chunks(256) {
            for work in self.by_id(batch.iter().copied().collect()).await?.into_values().filter(has_edits) {
                names.extend(work.op.branch().map(|it| it.name.clone()));
                works.insert(work.id);
            }
        }
        for name in names {
            for merged in self.merges_of(&name).await? {
                let Some(part) = merged
                    .merge
                    .parts
                    .first()
                    .filter(|_| merged.merge.works.iter().any(|it| works.contains(it)))
                else {
                    continue;
                };
                let parts = self.by_id(merged.merge.parts.iter().copied().collect()).await?;
                if !self.has_other_work(&merged, &works).await? {
                    found.parts.extend(parts.into_values().map(|it| (it, merged.change)));
                } else if let Some(&file) = parts[part].op.files(*part).first() {
                    let path = self
                        .read(ogv_core::api::Target::File(file), crate::log::no_lines())
                        .await?
                        .last_entry
                        .path;
                    let reason = format!(
                        "the branch {name} was merged with other work too; `ogv undo {}` takes back all of it",
                        part.short()
                    );
                    found.left.push(Left { path, line: None, reason });
                }
            }
        }
        Ok(found)
    }

    /// On main: the part that has merged just this work, or else the plan that takes it out of the rest of its branch.
    pub(crate) async fn undoing_merged(
        &self,
        work: &Signed,
        paths: &[RepoPath],
    ) -> Result<Result<OpId, Plan>> {
        let (exact, name, id) =
            (self.snapshot().await?, work.op.branch().map_or("", |it| &it.name), work.id.short());
        let Some(merged) =
            exact.merges_of(name).await?.into_iter().find(|it| it.merge.works.contains(&work.id))
        else {
            fail!(Invalid, "{id} is work on the branch {name}, and has not been merged"; "undo it there, with `--branch {name}`");
        };
        let works = exact.works_of_change(work).await?.iter().map(|it| it.id).collect();
        match merged.merge.parts.first() {
            Some(&part) if has_edits(work) && !exact.has_other_work(&merged, &works).await? => Ok(Ok(part)),
            _ => exact.plan_reverse(exact.changes_of(work.id).await?, paths, &id).await.map(Err),
        }
    }

    /// On a branch: one of its works, or any change that it has from its base.
    pub(crate) async fn undoing_on_branch(&self, op: OpId, paths: &[RepoPath]) -> Result<Plan> {
        let (at, what) = (self.branch_at().await?, op.short());
        let exact = self.at(at.token().clone());
        let Some((work, _)) = at.state.works.signed.get(&op) else {
            return exact.plan_reverse(exact.changes_of(op).await?, paths, &what).await;
        };
        let works = self.works_of_change(work).await?;
        let ids = BTreeSet::from_iter(works.iter().map(|it| it.id));
        let settles =
            works.iter().any(|it| it.op.body.written().iter().any(|edit| !edit.settles().is_empty()));
        // What an undo or a decision has given up stays so, and must be written again.
        if !settles && let Some(draft) = at.giving_up(&ids, paths).await? {
            return Ok(Plan { summary: format!("Undo {what}"), ..draft.into() });
        }
        let mut changes = Changes::new();
        for work in &works {
            let own = at.base.changes_by(at.branch(), work).await?;
            changes.extend(own.into_iter().map(|(file, (sides, _))| (file, sides)));
        }
        changes.retain(|_, it| it.base.iter().chain(&it.ours).all(|view| !view.last_entry.is_note()));
        exact.plan_reverse(changes, paths, &what).await
    }

    /// On a branch: its works that pass a filter.
    pub(crate) async fn undoing_works(
        &self,
        filter: &Filter,
        paths: &[RepoPath],
        what: &str,
    ) -> Result<Plan> {
        let (at, grants) = (self.branch_at().await?, self.grants_in(filter).await?);
        let passes = |Signed { op, .. }: &Signed| {
            grants.as_ref().is_none_or(|grants| grants.contains(&op.author))
                && filter.labels.iter().all(|(key, value)| op.labels.get(key) == Some(value))
                && filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&op.stamp))
        };
        let works = BTreeSet::from_iter(
            at.branch().works().iter().filter(|it| has_edits(it) && passes(it)).map(|it| it.id),
        );
        if works.is_empty() {
            fail!(NotFound, "no work on the branch {} was chosen", at.name(); "its log lists them, and `--branch main` looks on main");
        }
        match at.giving_up(&works, paths).await? {
            Some(draft) => Ok(Plan { summary: format!("Undo {what}"), ..draft.into() }),
            None => {
                fail!(Ambiguous, "other work on the branch builds on {what}"; "undo them one at a time, newest first")
            }
        }
    }
}

impl BranchAt {
    /// A draft that gives up the edits of some works within `paths`, unless another edit would then fit otherwise.
    async fn giving_up(&self, works: &BTreeSet<OpId>, paths: &[RepoPath]) -> Result<Option<Draft>> {
        let ((base, laid), branch) = (self.laid().await?, self.branch());
        let (mut draft, mut given_up) = (Draft::new(), BTreeSet::new());
        for file in branch.files() {
            let mut views = laid.view(file).into_iter().chain(base.file(file));
            if paths.is_empty() || views.any(|view| is_named(paths, &view.last_entry.path)) {
                let own = branch.edits(file).filter(|it| works.contains(&it.id.op) && !is_idle(it.edit));
                let own = Vec::from_iter(own.map(|it| it.id));
                draft.settle_work(file, own.clone());
                given_up.extend(own);
            }
        }
        if draft.is_empty() {
            return Err(nothing_left());
        }
        let mut base = Base::clone(base);
        let without = loop {
            match branch.lay_without(&base, |_| true, &given_up) {
                Ok(laid) => break laid,
                Err(needs) => self.base.supply(needs, &mut base).await?,
            }
        };
        let is_as_before = without.files.iter().all(|(id, file)| {
            let old = laid.files.get(id);
            let stuck = old.into_iter().flat_map(|it| &it.stuck).filter(|it| !given_up.contains(it));
            stuck.eq(&file.stuck) && (!file.is_pathless || old.is_some_and(|it| it.is_pathless))
        });
        Ok(is_as_before.then_some(draft))
    }
}
