//! Chooses the branches of the next batch.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_core::api::{BranchFilter, Content, OpenBranch};
use ogv_core::branch::{Need, Protect, scope_in_words};
use ogv_core::{FileView, Mode, RepoPath, Result, fail};
use ogv_edit::branch::{Base, Laid, Needs};
use tokio::time::Instant;

use super::batch::{ASIDE, Aside, Asked, Batch, Member, READ_AT_ONCE, Version};
use super::blame::MAIN_FAILS;
use super::{BATCH, MISSES, Queue};
use crate::Snapshot;
use crate::branch::BranchAt;

impl Queue {
    /// The oldest branches that are ready, or just the suspects.
    pub(super) async fn gather(&mut self) -> Result<Batch> {
        let main = Snapshot::at(&self.client, self.client.acknowledged().await?);
        let filter = BranchFilter { prefix: self.prefix.clone(), approved: true, author: None };
        let (mut listed, rules): (Vec<OpenBranch>, _) =
            futures::try_join!(main.open_branches(filter).try_collect(), main.protections())?;
        let rules = Vec::from_iter(rules.into_iter().map(|it| it.rule));
        if rules != self.rules {
            self.aside.clear();
            self.rules.clone_from(&rules);
        }
        let (is_suspect, tested) = (!self.suspects.is_empty(), self.paths_tested(&rules).await?);
        let names = self.names_to_try(&mut listed, &rules);
        let rules = Vec::from_iter(rules.into_iter().map(Arc::new));

        let (mut batch, mut base) =
            (Batch { main, members: Vec::new(), is_suspect, tested }, Base::default());
        for names in names.chunks(self.most.clamp(READ_AT_ONCE, BATCH)) {
            let (branches, mut needs) = (batch.main.branches_at(names).await?, Needs::default());
            branches.iter().for_each(|at| needs.join(at.branch().lay(&base).err().unwrap_or_default()));
            batch.main.supply(needs, &mut base).await?;
            for at in branches {
                if let Err(why) = self.take(&at, &rules, &mut batch, &mut base).await? {
                    self.aside.insert(at.name().into(), why);
                }
                if batch.members.len() == self.most {
                    return Ok(batch);
                }
            }
        }
        Ok(batch)
    }

    /// Those of the rules that ask for its tests within its scopes. It fails if one would not take this key's word.
    async fn paths_tested(&self, rules: &[Protect]) -> Result<BTreeSet<RepoPath>> {
        let own = self.client.signer().author;
        let (authors, mut paths) = (self.client.authors([own]).await?, BTreeSet::new());
        let grant = &authors.get(own).grant;
        for rule in rules.iter().filter(|rule| self.tests.iter().any(|test| rule.tests.contains(test))) {
            let Some(path) = rule.met_by(&self.scopes).map(scope_in_words) else { continue };
            if !grant.admin && !rule.testers.contains(&grant.key) {
                fail!(
                    Forbidden, "the rule for {path} takes no tests from {:?}", grant.name;
                    "ask an admin to make that rule again with `ogv protect`, and `--tester {}`", grant.name
                );
            }
            paths.extend(rule.paths.iter().cloned());
        }
        Ok(paths)
    }

    /// Oldest first, but last those whose merges have not landed, and without those that the list alone rules out.
    fn names_to_try(&mut self, listed: &mut [OpenBranch], rules: &[Protect]) -> Vec<String> {
        let states = BTreeSet::from_iter(listed.iter().map(|open| open.state));
        self.missed.retain(|state, _| states.contains(state));
        let tests = BTreeSet::from_iter(listed.iter().flat_map(|open| &open.tests).map(|test| test.op));
        self.forgiven.retain(|test| tests.contains(test));
        listed.sort_by_key(|open| {
            (self.missed.get(&open.state).map_or(0, |count| count / MISSES), open.changed)
        });
        let (mut before, now, mut names) = (std::mem::take(&mut self.aside), Instant::now(), Vec::new());
        for open in listed {
            let earlier =
                before.remove(&open.name).filter(|it| it.version == version_of(open) && now < it.until);
            match earlier.or_else(|| self.failure(open, rules)) {
                Some(aside) => _ = self.aside.insert(open.name.clone(), aside),
                None if self.suspects.is_empty() || self.suspects.contains(&open.state) => {
                    names.push(open.name.clone())
                }
                None => {}
            }
        }
        names
    }

    /// Sets it aside if the last word on one of its tests is a failure that is not forgiven, and nobody has approved it since.
    pub(super) fn failure(&self, open: &OpenBranch, rules: &[Protect]) -> Option<Aside> {
        self.tests.iter().find_map(|test| self.failure_of(test, open, rules))
    }

    fn failure_of(&self, test: &str, open: &OpenBranch, rules: &[Protect]) -> Option<Aside> {
        let own = self.client.signer().key.public();
        let mut tests = open.tests.iter().filter(|it| it.what.name == test);
        let last =
            tests.rfind(|it| it.by.key == own || rules.iter().any(|rule| rule.takes_tests_of(&it.by)))?;
        let is_retried = open.verdicts().any(|it| it.what.approves && it.number > last.number);
        let why = Need::FailedTest { name: test.into(), why: last.message.clone() };
        (!last.what.passed && !is_retried && !self.forgiven.contains(&last.op)).then(|| Aside {
            failed_with_main: last.message.starts_with(MAIN_FAILS).then(|| (test.into(), last.op)),
            ..Aside::new(version_of(open), Some(why.to_string()))
        })
    }

    /// Adds a branch to the batch and to `base`, unless it must be passed over.
    async fn take(
        &self,
        at: &BranchAt,
        rules: &[Arc<Protect>],
        batch: &mut Batch,
        base: &mut Base,
    ) -> Result<Result<(), Aside>> {
        let open = at.open().await?;
        let aside = |why: Option<String>| Aside::new(version_of(open), why);
        if open.tag.is_some() {
            return Ok(Err(aside(None)));
        }
        let laid = batch.main.lay(at.branch(), base).await?;
        let changed = Arc::new(laid.paths(base));
        let mut own = Protect { paths: self.scopes.clone(), approvals: 1, ..Protect::default() };
        // One that cannot be merged is reported by the queues whose files it has touched.
        let touched = laid.views().filter(|_| !laid.is_clean() || changed.is_empty());
        if own.met_by(changed.iter().chain(touched.map(|view| &view.last_entry.path))).is_none() {
            return Ok(Err(aside(None)));
        }
        if !laid.is_clean() {
            // If it clashes with the batch, it may fit once that has failed.
            let until = if at.laid().await?.1.is_clean() { Instant::now() } else { Instant::now() + ASIDE };
            return Ok(Err(Aside { until, ..aside(Some("it has a conflict".into())) }));
        }
        let met = Vec::from_iter(rules.iter().filter(|rule| rule.met_by(&*changed).is_some()));
        // Where no rule asks for an approval, the queue does, also for what the branch changes beyond its scopes.
        own.paths.push(RepoPath::default());
        let is_unreviewed =
            |path: &&RepoPath| met.iter().all(|rule| rule.approvals == 0 || !rule.guards(path));
        let unreviewed = Arc::new(changed.iter().filter(is_unreviewed).cloned().collect());
        let asked =
            met.iter().map(|&rule| (rule.clone(), changed.clone())).chain([(Arc::new(own), unreviewed)]);
        let brings = |rule: &Protect, writer| laid.brings(at.branch(), base, rule, writer);
        let asked = Vec::from_iter(asked.map(|(rule, paths)| Asked {
            brought: open.credited.iter().map(|it| it.grant).filter(|&grant| brings(&rule, grant)).collect(),
            rule,
            paths,
        }));
        let mut needs = Vec::from_iter(
            asked.iter().flat_map(|it| it.needs(open, |name| self.tests.iter().any(|it| it == name))),
        );
        needs.extend(open.rights_needed(&laid.paths_by_author(at.branch(), base, |it| at.saved_at(it))));
        needs.extend(laid.move_refused(base, met.iter().map(|rule| rule.as_ref())));
        needs.extend(ogv_lay::pushed_twice(&batch.main, at.name(), at.branch()).await?);
        if let Some(why) =
            needs.first().map(Need::to_string).or(changed.is_empty().then(|| "it changes nothing".into()))
        {
            return Ok(Err(aside(Some(why))));
        }
        let changes = changes_of(&laid, base);
        let share = match self.client.sign_share(at, &laid, base) {
            Ok(share) => share,
            Err(refusal) => return Ok(Err(aside(Some(refusal.to_string())))),
        };
        let tested = met.iter().filter(|rule| !rule.tests.is_empty());
        batch.tested.extend(tested.flat_map(|rule| rule.paths.iter().cloned()));
        batch.members.push(Member {
            state: open.state,
            version: version_of(open),
            asked,
            number: at.facts().next_number,
            share,
            changes,
        });
        Ok(Ok(()))
    }
}

fn version_of(open: &OpenBranch) -> Version {
    (open.state, open.reviews.len())
}

fn changes_of(laid: &Laid, base: &Base) -> Vec<(RepoPath, Option<(Mode, Content)>)> {
    let place = |view: &FileView| view.entry.clone().filter(|entry| view.in_tree && !entry.is_note());
    let content = |view: &FileView| {
        view.lines.blob.clone().map_or(Content::Text(view.lines.text.clone()), Content::Blob)
    };
    let removed = laid.changes(base).filter_map(|(old, _)| Some((place(old?)?.path, None)));
    let put = laid
        .changes(base)
        .filter_map(|(_, new)| place(new).map(|it| (it.path, Some((it.mode, content(new))))));
    removed.chain(put).collect()
}
