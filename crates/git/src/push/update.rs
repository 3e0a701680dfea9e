//! One push of a tip: what it rests on, the work that it saves, and then what it closes.
//!
//! The new work is always saved first, so whatever stops a push leaves the last one on its branch. Until the rest is done,
//! no merge takes the two.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::{BranchAt, Client, MAIN};
use ogv_core::branch::{AFTER_LABEL, Act, Branch, KEPT_LABEL, REPLACING_LABEL, check_name};
use ogv_core::{Body, Code, OpId, RepoPath, Result, Signed, error};
use ogv_edit::Sealed;
use ogv_lay::push_before;

use super::changes::Trees;
use super::history::{Base, History, short};
use super::pulls::{Landing, refuse_wrong_merges};
use super::repeats::{self, Entries};
use super::to_main::clashes;
use super::works::{Saved, changes_on, ids, part};
use super::{BRANCH, FOR_MAIN, Push, Pushed, Pusher, Refusal, Step, branch, unfinished};

/// What a push makes of the changes that its branch has.
struct Plan {
    /// Those that its base has.
    kept: Vec<Saved>,
    /// This key's pushes that it goes on from, and those that it takes the place of.
    line: Vec<Saved>,
    replaced: Vec<Saved>,
}

impl Plan {
    /// Those that the nodes and later pushes go by.
    fn labels(&self) -> impl Iterator<Item = (String, String)> {
        let number = |work: &Signed| work.op.branch().map(|it| it.number);
        let kept = self.kept.iter().chain(&self.line).filter_map(|it| number(it.last())).max();
        let replaced = self.replaced.iter().filter_map(|it| number(it.first())).min();
        let labels = [
            (KEPT_LABEL, kept.map(|it| it.to_string())),
            (AFTER_LABEL, self.line.last().map(|it| it.last().id.to_string())),
            (REPLACING_LABEL, replaced.map(|it| it.to_string())),
        ];
        labels.into_iter().filter_map(|(name, value)| Some((name.into(), value?)))
    }
}

impl Pusher<'_> {
    pub(super) async fn update(&self, target: &str, tip: ObjectId, push: &Push<'_>) -> Step<Pushed> {
        let (client, is_main) = (&self.client, target == MAIN);
        let name = &if is_main { format!("{FOR_MAIN}{}", short(tip)) } else { target.to_owned() };
        check_name(name)?;
        if target.starts_with(FOR_MAIN) {
            fail_with!(None, "names that start with `{FOR_MAIN}` are for pushes to main"; "choose another name");
        }
        if is_main && push.from.is_some() {
            fail_with!(None, "main starts from no tag"; "give `-o from=TAG` with the name of a new release line");
        }
        let begin = || unfinished::begin(&self.local.directory, name);
        let _running = (is_main && !push.is_dry_run).then(begin).transpose()?;
        let at = branch(client, name).await?;
        let now = client.at(at.token().clone());
        let given = push.base.map(|it| self.local.resolve(it)).transpose()?;
        let history = History::of(&now, self.local, tip, given).await?;
        let is_line = push.from.is_some() || at.branch().tag().is_some();
        if !is_main && !is_line {
            self.refuse_mirrors_main(&now, &at).await?;
        }
        let mut pushed = Pushed { is_mirrored: is_main || is_line, ..Pushed::default() };
        let mut earlier =
            if is_line { Default::default() } else { repeats::earlier(&now, &history, &at).await? };
        let mut saved = changes_on(client, &at).await?;
        if earlier.merged_as.is_some() {
            // Another clone may have pushed the same at the same time, or this one more since.
            saved.retain(|it| it.tip.is_some() && !is_main);
            self.require_leave(name, &saved, &history, push)?;
            if !push.is_dry_run {
                self.withdraw(name, &ids(&saved)).await?;
            }
            client.confirm_seen().await?;
            return Ok(Pushed { merged_as: earlier.merged_as, ..pushed });
        }
        let (then, kept) = self.tree_of(&history.base, &at, push.from).await?;
        for own in &history.own {
            let work = own.pushes.iter().find(|it| kept.contains(&it.id));
            earlier.landed.extend(work.map(|it| (own.commit.id, Landing::Work(it.id))));
        }
        refuse_wrong_merges(&now, self.local, &history, &earlier.landed).await?;
        let mut plan = self.plan(&at, saved, &kept, &history, push)?;

        let landed = BTreeSet::from_iter(earlier.landed.into_keys());
        let work = self.sign(&at, &then, &history, &mut plan, &landed, push.from).await?;
        let new =
            Vec::from_iter(work.iter().flat_map(Sealed::operations).filter(|it| it.op.work().is_some()));
        // A push to main may be the repeat of one that was cut short before its last check.
        let unchecked = plan.line.iter().filter(|_| is_main).flat_map(|it| &it.works).map(|it| &**it);
        let checked = Vec::from_iter(new.iter().copied().chain(unchecked).filter(|_| !is_line));
        let entries = Entries::of(&now, &then, &checked).await?;
        earlier.left.extend(entries.refuse_twice(&now, &then, &history, name).await?);
        if is_main && new.is_empty() && plan.line.is_empty() {
            return Ok(pushed);
        } else if push.is_dry_run {
            if is_main {
                self.try_merge(&at.with_just(&now, &ids(&plan.line), &new).branch_at().await?).await?;
            }
            return Ok(pushed);
        }

        self.close_left(&earlier.left).await?;
        let message = history.message(&landed);
        // Work opens a name that has never been used. A start keeps the branch open when its work is taken back.
        if at.facts().open.is_none() && !(is_main && at.facts().next_number == 0) {
            client.start_branch(name, push.from, message.lines().next().unwrap_or_default()).await?;
        }
        let new = BTreeSet::from_iter(new.iter().map(|it| it.id));
        match &work {
            Some(work) => drop(client.once_signed(&work.op, async { Ok(work.clone()) }).await?),
            None => client.confirm_seen().await?,
        }

        if !entries.is_empty() {
            client.latest_to_act_on().await?;
        }
        let mut at = branch(client, name).await?;
        let own = &ids(&plan.line) | &new;
        if has_all(&at, &own) {
            let closed = &self.overtaken(&at, &plan, &new, &history).await? | &ids(&plan.replaced);
            if !entries.is_empty()
                && let Err(refusal) = self.refuse_entries_again(&at, &then, &entries, (tip, given)).await
            {
                if !refusal.cause.retryable() {
                    self.take_back(&at, &new).await;
                }
                return Err(refusal);
            }
            if let Err(refusal) = self.withdraw(name, &closed).await {
                // Otherwise this may be all that is left of them.
                if refusal.reason.is_some() && closed.is_subset(&self.merged_works(name).await?) {
                    self.take_back(&at, &new).await;
                }
                return Err(refusal);
            } else if !closed.is_empty() {
                at = branch(client, name).await?;
            }
        } else if !plan.replaced.is_empty() {
            return changed_meanwhile(name);
        }
        pushed.clashes = clashes(&at).await?;
        if is_main {
            pushed.merged_as = self.merge(&at, &own, &pushed.clashes, &message).await?;
        } else if !has_all(&at, &own) && !has_all(&at, &(&own - &self.merged_works(name).await?)) {
            return changed_meanwhile(name);
        }
        Ok(pushed)
    }

    /// Git would move that tracking reference, and the next pull would take the push out of the clone.
    async fn refuse_mirrors_main(&self, now: &Client, at: &BranchAt) -> Step<()> {
        let (name, known) = (at.name(), &self.references);
        if let Some(&fetched) = known.tracking.get(name)
            && (known.head.as_deref() == Some(name) || at.facts().next_number == 0)
            && History::is_of_main(now, self.local, fetched).await?
        {
            fail_with!(None, "the mirror has main under the name {name}"; "run `git push origin HEAD:main`, or push to a branch of another name");
        }
        Ok(())
    }

    /// A client for the tree that the base names, and the works of the branch that are in that.
    async fn tree_of(
        &self,
        base: &Base,
        at: &BranchAt,
        from: Option<&str>,
    ) -> Step<(Client, BTreeSet<OpId>)> {
        let (then, name, id) = (self.client.at(base.token.clone()), at.name(), short(base.commit.id));
        let start = match from {
            Some(tag)
                if at.facts().open.is_some()
                    && at.branch().tag() != Some(self.client.tag_of_main(tag).await?) =>
            {
                fail_with!(None, "the branch {name} is open, and does not start from {tag}"; "choose another name")
            }
            Some(tag) => Some(self.client.at_own_tree_of(tag).await?.token()),
            None => at.branch().tag().map(|_| at.base.token()),
        };
        let Some(of) = &base.branch else {
            let Some(start) = start.map(|it| self.client.at(it)) else { return Ok((then, BTreeSet::new())) };
            if !start.differences_from(&then, RepoPath::default()).await?.is_empty() {
                fail_with!(None, "it rests on {id}, which is of main, and not of the release line {name}"; "rebase it onto origin/{name}, or onto the tag of a new line");
            }
            return Ok((start, BTreeSet::new()));
        };
        if of != name {
            fail_with!(None, "it rests on {id}, which is of the branch {of}"; "push to that branch, or run `git rebase --onto origin/main {id}`");
        }
        let kept = BTreeSet::from_iter(branch(&then, name).await?.branch().works().iter().map(|it| it.id));
        let has = BTreeSet::from_iter(at.branch().works().iter().map(|it| it.id));
        if has.is_empty() {
            fail_with!(None, "it rests on {id}, which is of a branch that has ended"; "run `git rebase --onto origin/main {id}`");
        } else if !kept.is_subset(&has) {
            fail_with!(
                Some(Refusal::Behind), "it rests on {id}, which has work that the branch {name} has given up";
                "run `git fetch origin {}`, and then `git rebase --onto FETCH_HEAD {id}`", fetched_as(at)
            );
        }
        Ok((then.following(name)?, kept))
    }

    /// It refuses any work that is neither in the base nor this key's push.
    fn plan(
        &self,
        at: &BranchAt,
        saved: Vec<Saved>,
        kept: &BTreeSet<OpId>,
        history: &History,
        push: &Push<'_>,
    ) -> Step<Plan> {
        if let Some(other) = saved.iter().position(|it| it.tip.is_none() && !kept.contains(&it.last().id)) {
            let last = saved[..other].iter().rev().find_map(|it| it.tip).filter(|it| history.has(*it));
            fail_with!(
                Some(Refusal::Behind), "the branch {} has work that is neither in your base nor your own push", at.name();
                "run `git fetch origin {}`, and then `git rebase --onto FETCH_HEAD {}`",
                fetched_as(at), short(last.unwrap_or(history.base.commit.id))
            );
        }
        let (kept, pushes): (Vec<_>, Vec<_>) = saved.into_iter().partition(|it| kept.contains(&it.last().id));
        self.require_leave(at.name(), &pushes, history, push)?;
        let [line, replaced] = part(pushes, &kept, |tip| history.has(tip));
        Ok(Plan { kept, line, replaced })
    }

    /// A push takes the place of those that are not its ancestors only by force, or by a lease that has them.
    fn require_leave(&self, name: &str, pushes: &[Saved], history: &History, push: &Push<'_>) -> Step<()> {
        let mut lost =
            pushes.iter().filter_map(|it| it.tip).filter(|it| !push.is_forced && !history.has(*it));
        match self.lease(name, push) {
            Some(lease) if let Some(last) = lost.clone().rfind(|it| !self.local.descends(lease, *it)) => {
                fail_with!(Some(Refusal::StaleLease), "your last push to {name} was {}", short(last); "to replace it, give `--force`")
            }
            None if let Some(last) = lost.next_back() => fail_with!(
                Some(Refusal::NotFastForward), "your last push to {name}, {}, is no ancestor of this one", short(last);
                "to replace it, give `--force`"
            ),
            _ => Ok(()),
        }
    }

    /// The work, unless the branch has all of it. If the plan's line does not fit the base, the push replaces that too.
    async fn sign(
        &self,
        at: &BranchAt,
        then: &Client,
        history: &History,
        plan: &mut Plan,
        landed: &BTreeSet<ObjectId>,
        from: Option<&str>,
    ) -> Result<Option<Sealed>> {
        if plan.line.last().is_some_and(|it| it.tip == Some(history.tip)) {
            return Ok(None);
        }
        let trees =
            Trees { local: self.local, base: &history.base, then, tip: self.local.commit(history.tip)?.tree };
        let mut further = None;
        if !plan.line.is_empty() {
            let pushed = at.with_just(then, &(&ids(&plan.kept) | &ids(&plan.line)), &[]);
            if pushed.branch_at().await?.contested().await?.is_empty() {
                further = match trees.changes(Some(&pushed)).await {
                    Err(cause) if cause.code == Code::Invalid => None,
                    changes => Some(changes?),
                };
            }
        }
        let mut changes = match further {
            // Even with no edit, it says which commit the branch has now.
            Some(changes) => ogv_client::FromBase { is_needed: true, ..changes },
            None => {
                plan.replaced.append(&mut plan.line);
                trees.changes(None).await?
            }
        };
        changes.replaced = plan.replaced.iter().flat_map(|it| it.works.clone()).collect();
        let sent = landed.iter().copied().chain(plan.line.iter().filter_map(|it| it.tip)).collect();
        let mut labels = BTreeMap::from_iter(plan.labels());
        labels.extend(history.labels(&sent).into_iter().chain(repeats::picked(history)));
        labels.insert(BRANCH.into(), at.name().into());
        let signer = self.client.with_labels(self.labels.clone().into_iter().chain(labels).collect());
        signer.sign_from_base(at, from, then, changes, &history.message(&sent)).await
    }

    /// The works of the pushes that have crossed this one, and that it has all of. It fails for any other, and takes its
    /// `new` work back only if that has all of this one. So no two close each other.
    async fn overtaken(
        &self,
        at: &BranchAt,
        plan: &Plan,
        new: &BTreeSet<OpId>,
        history: &History,
    ) -> Step<BTreeSet<OpId>> {
        let (name, known) = (at.name(), ids(plan.kept.iter().chain(&plan.line).chain(&plan.replaced)));
        let mut own = if new.is_empty() { ids(plan.line.last()) } else { new.clone() };
        let (fork, mut closed, mut is_first) =
            (plan.line.last().map(|it| it.last().id), BTreeSet::new(), false);
        for other in changes_on(&self.client, at).await? {
            let (works, before) = (ids([&other]), push_before(other.first()));
            if !works.is_disjoint(&own) || before.is_some_and(|it| own.contains(&it)) {
                own.extend(works);
                is_first = true;
                continue;
            } else if !works.is_disjoint(&known) || other.tip.is_none() && !name.starts_with(FOR_MAIN) {
                continue;
            }
            let is_lesser = other.tip.is_some_and(|tip| history.has(tip) && (tip != history.tip || is_first));
            let may_close_own = is_first && other.first().op.labels.contains_key(REPLACING_LABEL);
            let is_beside = fork.is_none() || before == fork || before.is_some_and(|it| closed.contains(&it));
            if is_lesser && is_beside && !may_close_own {
                closed.extend(works);
                continue;
            }
            let has_own = |tip| self.local.descends(tip, history.tip) && (tip != history.tip || !is_first);
            if other.tip.is_none_or(has_own) {
                self.take_back(at, new).await;
            }
            fail_with!(Some(Refusal::Behind), "another push has reached the branch {name} at the same time"; "push again");
        }
        Ok(closed)
    }

    /// Closes the work of a push that is refused, unless another goes on from it.
    async fn take_back(&self, at: &BranchAt, new: &BTreeSet<OpId>) {
        let mut before = at.branch().works().iter().filter_map(|it| push_before(it));
        if has_all(at, new) && !before.any(|it| new.contains(&it)) {
            // The refusal says more than a failure of this.
            self.withdraw(at.name(), new).await.ok();
        }
    }

    /// Of two pushes that are saved at once under different names, one at least sees the other here.
    async fn refuse_entries_again(
        &self,
        at: &BranchAt,
        then: &Client,
        entries: &Entries<'_>,
        (tip, given): (ObjectId, Option<ObjectId>),
    ) -> Step<()> {
        let now = self.client.at(at.token().clone());
        if at.name().starts_with(FOR_MAIN) && !self.client.is_complete() {
            let cause = error!(Unavailable, "a region is out of reach, and may have got the same entries"; "push again once the cluster is whole");
            return Err(cause.into());
        }
        let history = History::of(&now, self.local, tip, given).await?;
        let mut left = repeats::earlier(&now, &history, at).await?.left;
        left.extend(entries.refuse_twice(&now, then, &history, at.name()).await?);
        self.close_left(&left).await
    }

    /// Closes the branches of this key's pushes to main that have the same commits or entries.
    async fn close_left(&self, names: &BTreeSet<String>) -> Step<()> {
        for at in self.client.branches_at(&Vec::from_iter(names.iter().cloned())).await? {
            match &at.facts().open {
                Some(open) => self.withdraw(at.name(), &open.works.iter().copied().collect()).await?,
                None if at.merged_as().await?.is_some() => return merged_first(at.name()),
                None => {}
            }
        }
        Ok(())
    }

    /// Takes some works off a branch, or fails if a merge has taken them first.
    async fn withdraw(&self, name: &str, works: &BTreeSet<OpId>) -> Step<()> {
        if works.is_empty() {
            return Ok(());
        }
        let (client, act) = (&self.client, Act::Close(works.iter().copied().collect()));
        let close =
            Branch { name: name.into(), number: branch(client, name).await?.facts().next_number, act };
        let outgoing = client
            .signer()
            .sign(Body::Branch(close.clone().into()), &client.about("Give way to a later push"))?;
        let op = outgoing.signed.id;
        client.once_signed(&op, async { Ok(Sealed { op, stages: vec![vec![outgoing]] }) }).await?;
        match client.require_in_time(op, &close).await {
            Err(_) if !works.is_disjoint(&self.merged_works(name).await?) => merged_first(name),
            done => Ok(done?),
        }
    }

    async fn merged_works(&self, name: &str) -> Result<BTreeSet<OpId>> {
        Ok(self.client.merges_of(name).await?.into_iter().flat_map(|it| it.merge.works).collect())
    }
}

fn changed_meanwhile<T>(name: &str) -> Step<T> {
    fail_with!(Some(Refusal::Behind), "the branch {name} has been merged, closed or pushed to at the same time"; "look at it, and push again")
}

fn merged_first(name: &str) -> Step<()> {
    fail_with!(
        Some(Refusal::Behind), "the branch {name} was merged a moment ago, with your last push";
        "once the mirror has that, run `git pull --rebase origin main`"
    )
}

fn has_all(at: &BranchAt, works: &BTreeSet<OpId>) -> bool {
    at.branch().works().iter().filter(|it| works.contains(&it.id)).count() == works.len()
}

/// What `git fetch` calls a branch in the mirror.
fn fetched_as(at: &BranchAt) -> String {
    format!("{}{}", if at.branch().tag().is_some() { "" } else { "branches/" }, at.name())
}
