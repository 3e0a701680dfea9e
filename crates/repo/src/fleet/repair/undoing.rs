//! Takes a rogue's work out of main: at once where it may, and through a branch in protected paths.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{LogCursor, Merged, Target};
use ogv_core::branch::{Act, Protect, Review, Test};
use ogv_core::{Code, EditId, Entry, Error, FileId, OpId, RepoPath, Result, Signed};
use ogv_edit::Chosen;

use super::{Earlier, Mending, refusal_of};
use crate::branch::is_nothing_left;
use crate::fleet::LeftoverKind;
use crate::history::log::no_lines;
use crate::report::Conflict;
use crate::{Client, Conclusion, Listing, Plan, Undo};

/// With more, one list of all conflicts costs less than a list for each.
const FEW_GRANTS: usize = 64;

/// An operation that is undone by itself. The greatest is the newest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    landed: LogCursor,
    /// For work that was merged, its number on its branch.
    number: u64,
    op: OpId,
}

/// What only a branch can undo, each with the paths to undo it in. With none, that is all of it.
type Protected = BTreeMap<Step, Vec<RepoPath>>;

/// What main has from the rogue's branches.
#[derive(Default)]
struct Merges {
    /// The parts that have only its work, each with its merge.
    parts: Vec<(Signed, OpId)>,
    /// The works that were merged along with others', with the names of their branches.
    mixed: BTreeMap<Step, String>,
    /// The first parts of the branches that have only others' work, and that it has approved or passed.
    endorsed: BTreeMap<OpId, String>,
    /// Those of the branches that have some of its work.
    own: BTreeSet<OpId>,
}

impl Mending<'_> {
    pub(super) async fn undo(&mut self) -> Result<()> {
        let (mut merges, earlier) = (self.merges().await?, self.earlier(false).await?);
        merges.mixed.retain(|step, _| earlier.iter().all(|it| it.step != Some(step.op)));
        let on_branch = BTreeSet::from_iter(self.earlier(true).await?.into_iter().filter_map(|it| it.step));
        let reverted = merges.mixed.extract_if(.., |step, _| on_branch.contains(&step.op));
        let mut protected = Protected::from_iter(reverted.map(|(step, _)| (step, Vec::new())));
        // Mixed work may lie over the rest, or under it. So what does not go now has another try afterwards.
        if !self.is_dry_run {
            Box::pin(self.undo_mixed(&mut merges.mixed, None)).await?;
        }
        let is_waiting = self.is_waiting(&earlier).await?;
        protected.extend(Box::pin(self.undo_the_rest(&merges, is_waiting)).await?);
        Box::pin(self.undo_mixed(&mut merges.mixed, Some(&mut protected))).await?;
        Box::pin(self.revert(protected)).await?;
        let reason = "an undo has left a conflict open here; decide it, and run this again";
        for undo in self.earlier(false).await? {
            let held = self.client.outcome(undo.op).await?.files.into_iter().filter(|it| it.is_held());
            self.done.left.extend(held.map(|it| LeftoverKind::File.left(it.path, undo.op, reason)));
        }
        Ok(())
    }

    /// Others' edits that its work has kept out. An undo does not let them in.
    pub(super) async fn list_held_edits(&mut self) -> Result<()> {
        let reason = "someone's edit is still held for having met its work; decide that conflict";
        let mut seen =
            BTreeSet::from_iter(self.done.left.iter().filter_map(|it| Some((it.name.clone(), it.op?))));
        let authors = match self.survey.grants.len() {
            ..=FEW_GRANTS => Vec::from_iter(self.survey.grants.iter().copied().map(Some)),
            _ => vec![None],
        };
        for author in authors {
            let mut open = self.client.list_conflicts(Listing { author, ..Listing::default() });
            while let Some(Conflict { path, contenders, .. }) = open.try_next().await? {
                let (own, others): (Vec<_>, Vec<_>) =
                    contenders.iter().partition(|it| self.survey.grants.contains(&it.credit.grant));
                let held = others.iter().filter(|it| !it.in_tree && own.iter().any(|it| it.in_tree));
                let unlisted = held.map(|it| it.credit.op).filter(|&op| seen.insert((path.to_string(), op)));
                self.done.left.extend(unlisted.map(|op| LeftoverKind::File.left(&path, op, reason)));
            }
        }
        Ok(())
    }

    /// Whether an earlier undo of all the rest is held. It may have more operations, which hold again what was decided.
    async fn is_waiting(&self, earlier: &[Earlier]) -> Result<bool> {
        let mut are_held = BTreeMap::new();
        for undo in earlier.iter().filter(|it| it.step.is_none()) {
            let landed = self.client.outcome(undo.op).await?;
            if !landed.files.is_empty() || landed.held {
                *are_held.entry(undo.stamp).or_insert(true) &= landed.conclusion() == Conclusion::Held;
            }
        }
        Ok(are_held.into_values().any(|it| it))
    }

    async fn merges(&mut self) -> Result<Merges> {
        let (mut works, mut endorsed) = (BTreeMap::new(), BTreeSet::new());
        for (op, act) in &self.survey.acts {
            match &act.act {
                Act::Work(work) if !work.edits.is_empty() => _ = works.insert(*op, act.number),
                Act::Review(Review { state, approves: true }) => _ = endorsed.insert(*state),
                Act::Test(Test { states, passed: true, .. }) => endorsed.extend(states),
                _ => {}
            }
        }
        let exact = self.client.snapshot().await?;
        let found = Box::pin(exact.merged_among(works.keys().copied().collect())).await?;
        let (mut merges, mut mixed) = (Merges { parts: found.parts, ..Merges::default() }, BTreeSet::new());
        for name in BTreeSet::from_iter(self.survey.acts.iter().map(|it| &it.1.name)) {
            for Merged { change, merge, .. } in exact.merges_of(name).await? {
                let Some(&part) = merge.parts.first() else { continue };
                let own = Vec::from_iter(merge.works.iter().filter_map(|op| works.get_key_value(op)));
                if own.is_empty() {
                    merges.endorsed.extend(endorsed.contains(&merge.state()).then(|| (part, name.clone())));
                    continue;
                }
                merges.own.insert(part);
                if merges.parts.iter().all(|it| it.0.id != part) {
                    let landed = exact.saved(change).await?;
                    merges.mixed.extend(
                        own.into_iter().map(|(&op, &number)| (Step { landed, number, op }, name.clone())),
                    );
                    mixed.insert(part);
                }
            }
        }
        let picked = found.left.into_iter().filter(|it| !mixed.contains(&it.0));
        self.done.left.extend(picked.map(|(op, it)| LeftoverKind::File.left(it.path, op, it.reason)));
        Ok(merges)
    }

    /// Newest first. It takes out of `mixed` what it has seen to. Only the last try is given `protected`, and lists what it leaves.
    async fn undo_mixed(
        &mut self,
        mixed: &mut BTreeMap<Step, String>,
        mut protected: Option<&mut Protected>,
    ) -> Result<()> {
        for (step, name) in mixed.clone().into_iter().rev() {
            let planning = async {
                let exact = self.client.snapshot().await?;
                let plan =
                    exact.plan_undo(&Undo { op: Some(step.op.to_string()), ..Undo::default() }).await?;
                self.client.refuse_the_forbidden(&plan).await.map(|()| plan)
            };
            // Newer work that is still on main may be in its way, and the branch will not have that.
            let is_for_branch = |error: &Error, all: &Protected| {
                error.code == Code::Forbidden
                    || error.code == Code::Ambiguous && all.range(step..).next().is_some()
            };
            match (planning.await, &mut protected) {
                (Ok(plan), _) => self.land_undo(plan, Some(step.op)).await?,
                (Err(error), _) if is_nothing_left(&error) => {}
                (Err(error), None) if !error.retryable() => continue,
                (Err(error), Some(all)) if is_for_branch(&error, all) => _ = all.insert(step, Vec::new()),
                (failed, _) => {
                    let reason = format!(
                        "its work was merged with others': {}",
                        refusal_of(failed)?.err().unwrap_or_default()
                    );
                    self.done.left.push(LeftoverKind::Branch.left(name, step.op, reason));
                }
            }
            mixed.remove(&step);
        }
        Ok(())
    }

    /// Lands one undo of the changes and the whole merges, unless an earlier one `is_waiting` in a conflict. Gives those
    /// that have changed protected files, each with the protected paths.
    async fn undo_the_rest(&mut self, merges: &Merges, is_waiting: bool) -> Result<Protected> {
        let exact = self.client.snapshot().await?;
        let mut chosen = exact.choose_logged(self.survey.changes.clone(), false).await?;
        merges.parts.iter().for_each(|(part, merge)| chosen.add(part, *merge));
        let mut others = chosen.submitted.clone();
        others.extend(merges.endorsed.clone());
        for (part, name) in others.into_iter().filter(|it| !merges.own.contains(&it.0)) {
            let reason = format!(
                "it has approved, passed or submitted this work of others; `ogv undo {}` takes that back",
                part.short()
            );
            self.done.left.push(LeftoverKind::Branch.left(name, part, reason));
        }
        if chosen.files.is_empty() {
            return Ok(BTreeMap::new());
        }
        let rules = Vec::from_iter(exact.protections().await?.into_iter().map(|it| it.rule));
        let (plan, guarded) = Box::pin(self.plan_unprotected(&exact, &chosen, &rules)).await?;
        if !is_waiting {
            let landing = async { self.land_undo(plan?, None).await };
            if let Err(why) = refusal_of(landing.await)? {
                let reason = format!("its changes to main are not undone: {why}");
                self.done.left.push(LeftoverKind::File.left(".", None, reason));
            }
        }
        let paths = Vec::from_iter(BTreeSet::from_iter(rules.iter().flat_map(|it| it.paths.clone())));
        let mut protected = BTreeMap::new();
        for op in BTreeSet::from_iter(guarded.iter().flat_map(|file| &chosen.files[file])) {
            // A merge stands for all its branches, and a part of it for one.
            let (whole, place) = (chosen.ops[op], merges.parts.iter().position(|it| it.0.id == *op));
            let (landed, number) = (exact.saved(whole).await?, place.unwrap_or(0) as u64);
            protected.insert(
                Step { landed, number, op: if place.is_some() { *op } else { whole } },
                paths.clone(),
            );
        }
        Ok(protected)
    }

    /// The undo of all that no rule guards, and the files that it leaves out.
    async fn plan_unprotected(
        &self,
        exact: &Client,
        chosen: &Chosen,
        rules: &[Protect],
    ) -> Result<(Result<Plan>, BTreeSet<FileId>)> {
        let what = format!("the work of the key {}", self.survey.rogue.short());
        let is_guarded = |entry: &Entry| rules.iter().any(|it| it.guards(&entry.path));
        let mut free = self.entries_of(chosen.files.keys().copied().filter(|_| !rules.is_empty())).await?;
        let mut guarded = BTreeSet::from_iter(free.extract_if(.., |_, it| is_guarded(it)).map(|it| it.0));
        while guarded.is_empty() || !free.is_empty() {
            let paths =
                Vec::from_iter(free.values().filter(|_| !guarded.is_empty()).map(|it| it.path.clone()));
            let plan = match exact.plan_undoing(chosen.clone(), &paths, &what).await {
                Ok(plan) => plan,
                failed => return Ok((failed, guarded)),
            };
            let Err(refusal) = self.client.refuse_the_forbidden(&plan).await else {
                return Ok((Ok(plan), guarded));
            };
            // A file that was moved out before the rule was made would return into it.
            let returning = plan.draft.all_edits().filter(|it| it.entry().is_some_and(is_guarded));
            let mut returning = BTreeSet::from_iter(returning.map(|it| it.file(EditId::default())));
            returning.retain(|file| free.remove(file).is_some());
            // And the note of a directory's move stands for all that was in that, of which some may be guarded now.
            if returning.is_empty() {
                returning.extend(free.extract_if(.., |_, it| it.is_note()).map(|it| it.0));
            }
            if returning.is_empty() || refusal.code != Code::Forbidden {
                return Ok((Err(refusal), guarded));
            }
            guarded.append(&mut returning);
        }
        Ok((Ok(Plan::default()), guarded))
    }

    /// The entry that each has or last had.
    async fn entries_of(&self, files: impl Iterator<Item = FileId>) -> Result<BTreeMap<FileId, Entry>> {
        let mut entries = BTreeMap::new();
        for view in self.client.read_each(files.map(|it| (Target::File(it), no_lines())).collect()).await? {
            entries.extend(ogv_lay::if_found(view)?.map(|it| (it.file, it.last_entry)));
        }
        Ok(entries)
    }

    async fn land_undo(&mut self, plan: Plan, step: Option<OpId>) -> Result<()> {
        let files = self.entries_of(plan.draft.files()).await?.into_values().filter(|it| !it.is_note());
        let left = self.client.accounted(&plan.draft.account).await?.left;
        if !plan.is_empty() && !self.is_dry_run {
            let landed = self.labelled(step).land(plan, "").await?;
            let landed = if landed.read_back { landed } else { self.client.outcome(landed.op).await? };
            self.done.undos.push(landed.op);
            if landed.held {
                return Ok(());
            }
        }
        self.done.undone.extend(files.map(|it| it.path.to_string()));
        self.done.left.extend(left.into_iter().map(|it| LeftoverKind::File.left(it.path, step, it.reason)));
        Ok(())
    }

    /// Undoes each step on a branch, newest first, within its paths if it has any.
    async fn revert(&mut self, mut steps: Protected) -> Result<()> {
        if steps.is_empty() {
            return Ok(());
        }
        let name = format!("repair/{}", self.survey.rogue.short());
        let open = self.client.branch_over_main(&name).await?.facts().open.clone();
        let merged = self.client.merges_of(&name).await?.into_iter().flat_map(|it| it.merge.works);
        let standing = BTreeSet::from_iter(merged.chain(open.iter().flat_map(|it| it.works.clone())));
        let earlier = self.earlier(true).await?;
        let is_done =
            |step: &Step| earlier.iter().any(|it| it.step == Some(step.op) && standing.contains(&it.op));
        let mut is_open = open.is_some();
        steps.retain(|step, _| !is_done(step));
        for (step, paths) in steps.into_iter().rev() {
            let undoing = async {
                let (client, undo) = (
                    self.labelled(Some(step.op)),
                    Undo { op: Some(step.op.to_string()), paths, ..Undo::default() },
                );
                let mut plan = client.following(&name)?.snapshot().await?.plan_undo(&undo).await?;
                if !is_open && !self.is_dry_run {
                    let title = format!("Undo the work of the key {}", self.survey.rogue.short());
                    self.client.start_branch(&name, None, &title).await?;
                    plan = client.on_branch(&name)?.snapshot().await?.plan_undo(&undo).await?;
                }
                is_open = true;
                match self.is_dry_run {
                    true => Ok(self.client.accounted(&plan.draft.account).await?.left),
                    false => Ok(client.on_branch(&name)?.land(plan, "").await?.left),
                }
            };
            let undone = undoing.await;
            if undone.as_ref().is_err_and(is_nothing_left) {
                continue;
            }
            match refusal_of(undone)? {
                Ok(left) => self
                    .done
                    .left
                    .extend(left.into_iter().map(|it| LeftoverKind::File.left(it.path, step.op, it.reason))),
                Err(why) => self.done.left.push(LeftoverKind::Branch.left(
                    &name,
                    step.op,
                    format!("its change to a protected path is not undone: {why}"),
                )),
            }
        }
        self.done.revert_branch = is_open.then_some(name);
        Ok(())
    }
}
