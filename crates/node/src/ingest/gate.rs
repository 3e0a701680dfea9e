//! The gate: a merge is published only if its parts are just its branches, and those have what the rules ask for.
//!
//! Two merges of the same work are rivals, so the gate of the second finds that work merged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::{BranchFacts, BranchReading, OpenBranch, Protection, Said};
use ogv_core::branch::{Act, Merge, Merging, Need, Protect, Settling, Test};
use ogv_core::{Basis, Claim, Cut, Hash, Listing, OpId, Position, RepoPath, Result, Signed, Token, fail};
use ogv_edit::branch::{Base, Branch, Laid, Needs};
use ogv_transport::Client;
use ogv_view::Snapshot;

use crate::ingest::OwnClients;
use crate::ingest::rights::{Context, fetch};
use crate::ingest::tuning::BYTES_PER_EDIT;
use crate::query::Query;
use crate::views::LiveView;
use crate::work::sized;

pub struct Gate {
    pub query: Arc<Query>,
    pub clients: Arc<OwnClients>,
}

/// A branch as it is to be merged, and where each of its works is stored.
type State = (OpenBranch, Branch, BTreeMap<OpId, Position>);

/// One merge at one cut.
struct Passage<'a> {
    query: &'a Query,
    live: &'a LiveView,
    at: Snapshot,
    main: Client,
    merging: &'a Merging,
    read: &'a Basis,
    lists: &'a [Listing],
}

impl Gate {
    /// Why `change` must not be published, if it is a merge. `token` has had a look, and no rival is pending there.
    pub async fn refusal(
        &self,
        live: &LiveView,
        change: &Signed,
        token: &Token,
    ) -> Result<Option<ogv_core::Error>> {
        let Some(Claim { driver, read: Some(read), lists, .. }) = change.op.claim() else { return Ok(None) };
        let Some(merging) = driver.merging() else {
            return Ok(None);
        };
        let (at, main) =
            (live.snapshot(token, true).await?, self.clients.under(live, OpId::default()).at(token.clone()));
        let passage = Passage { query: &self.query, live, at, main, merging, read, lists };
        match Box::pin(passage.check()).await {
            Err(error) if error.retryable() => Err(error),
            checked => Ok(checked.err()),
        }
    }
}

impl Passage<'_> {
    async fn check(&self) -> Result<()> {
        let merges = &self.merging.merges;
        let parts = Vec::from_iter(merges.iter().flat_map(|merge| &merge.parts).copied());
        let ((branches, mut base), mut parts, mut tests) =
            futures::try_join!(self.branches(), self.operations(&parts), self.tests())?;
        if self.lists.iter().any(|it| parts[&it.op].op.edits().len() != it.count as usize) {
            fail!(Invalid, "the merge does not list all the edits of its parts"; "submit the branch again");
        }
        // A merge names only passes. They are numbered along with the failures of its last branch, but not of the others.
        let failures =
            |open: &OpenBranch| Vec::from_iter(open.tests.iter().filter(|it| !it.what.passed).cloned());
        let mut failures = branches.iter().map(|(open, ..)| failures(open));
        tests.extend(failures.next_back().unwrap_or_default());
        let failures = Vec::from_iter(failures.flatten());
        let (rules, states) =
            (self.live.view.catalog().rules(&self.at), Vec::from_iter(merges.iter().map(Merge::state)));
        let mut passed = BTreeMap::<(OpId, Vec<RepoPath>), BTreeSet<&str>>::new();
        for (merge, (open, branch, places)) in merges.iter().zip(branches) {
            let laid = ogv_lay::lay(&self.main, &branch, &mut base).await?;
            if !laid.is_clean() {
                let name = &merge.name;
                fail!(Invalid, "the branch {name} cannot be merged: it has a conflict"; "see `ogv conflicts --branch {name}`");
            }
            let changed = laid.paths(&base);
            let met = Vec::from_iter(rules.iter().filter(|it| it.rule.met_by(&changed).is_some()));
            let mut counted = Vec::new();
            for Protection { op, rule, .. } in &met {
                let key = (*op, laid.inlets(&base, rule));
                if !passed.contains_key(&key) {
                    passed.insert(key.clone(), self.passed(rule, &key.1, &states, &tests, &failures).await?);
                }
                counted.extend(passed[&key].iter().map(|&name| (rule, name)));
            }
            let has_passed = |rule: &Protect, name: &str| counted.contains(&(rule, name));
            let brings = |rule: &Protect, writer| laid.brings(&branch, &base, rule, writer);
            let mut needs = open.needs(met.iter().map(|it| &it.rule), &changed, has_passed, brings);
            needs.extend(
                open.rights_needed(&laid.paths_by_author(&branch, &base, |it| places.get(&it).copied())),
            );
            needs.extend(laid.move_refused(&base, met.iter().map(|it| &it.rule)));
            needs.extend(self.room_made(&laid, &base)?);
            needs.extend(ogv_lay::pushed_twice(&self.main, &merge.name, &branch).await?);
            Need::refusal(&needs, &merge.name).map_or(Ok(()), Err)?;

            let (own, made) =
                (Vec::from_iter(merge.parts.iter().filter_map(|op| parts.remove(op))), merge.made.clone());
            let size = laid.views().map(|view| BYTES_PER_EDIT + view.lines.text.len()).sum();
            let met = Vec::from_iter(met.into_iter().map(|it| it.rule.clone()));
            let reviewed = open.verdicts().map(|it| it.stamp.saturating_add(1)).max().unwrap_or(0);
            let check = move || {
                let seen = |rule: &Protect| if rule.tests.is_empty() { reviewed } else { u64::MAX };
                let until = |path: &_| met.iter().filter(|it| it.guards(path)).map(seen).max().unwrap_or(0);
                base.check_part(&laid, &Vec::from_iter(&own), &made, until).map(|()| base)
            };
            base = sized(size, check).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Each in the state that is to be merged, and most of what laying them needs.
    async fn branches(&self) -> Result<(Vec<State>, Base)> {
        let (merges, mut branches, mut needs) = (&self.merging.merges, Vec::new(), Needs::default());
        while let rest @ [_, ..] = &merges[branches.len()..] {
            let asked = rest.iter().map(|merge| asking(merge, Vec::new())).collect();
            for (merge, facts) in rest.iter().zip(self.query.some_branches(asked, &self.at.token).await?) {
                branches.push(self.branch(merge, facts).await?);
            }
        }
        let mut base = Base::for_checking(branches.iter().map(|it| &it.1));
        branches.iter().for_each(|it| needs.join(it.1.lay(&base).err().unwrap_or_default()));
        ogv_lay::supply(&self.main, needs, &mut base).await.map(|()| (branches, base))
    }

    async fn branch(&self, merge: &Merge, facts: BranchFacts) -> Result<State> {
        let (BranchFacts { open, works: mut page, merges, applied, .. }, name) = (facts, &merge.name);
        let Some(open) = open.filter(|open| open.works.len() == merge.works.len()) else {
            fail!(Invalid, "that work is not open on the branch {name}: it may be merged or closed"; "see `ogv branch {name}`");
        };
        let (mut works, mut places) = (Vec::<Arc<Signed>>::new(), Vec::new());
        loop {
            places.extend(page.items.iter().map(|it| it.receipt.position));
            let size = page.items.iter().map(|it| it.op.len()).sum();
            let ops: Vec<_> =
                page.items.into_iter().map(|it| self.main.counted_operation(it.op)).collect::<Result<_>>()?;
            let decode = || ops.into_iter().map(|op| Signed::decode(op).map(Arc::new)).collect();
            works.extend::<Vec<_>>(sized::<Result<_>>(size, decode).await?);
            if !page.more {
                self.require_whole(merge, &works).await?;
                let places = works.iter().map(|it| it.id).zip(places).collect();
                return Ok((open, Branch::new(works, &merges, &applied), places));
            }
            let known = BTreeSet::from_iter(works.iter().map(|work| work.id)).into_iter().collect();
            page =
                self.query.some_branches(vec![asking(merge, known)], &self.at.token).await?.remove(0).works;
        }
    }

    /// An edit that is given up would come back if it stayed on the branch, and the work that gives it up did not.
    async fn require_whole(
        &self,
        Merge { name, works: state, .. }: &Merge,
        works: &[Arc<Signed>],
    ) -> Result<()> {
        let settled = works.iter().flat_map(|work| Settling::of(work)).map(|it| it.edit.op);
        let others =
            Vec::from_iter(BTreeSet::from_iter(settled.filter(|op| state.binary_search(op).is_err())));
        if others.is_empty() {
            return Ok(());
        }
        let reading = BranchReading { name: name.clone(), known: others.clone(), all_merges: false };
        if self.query.some_branches(vec![(reading, Some(others))], &self.at.token).await?[0].open.is_some() {
            fail!(Invalid, "the merge leaves out work of the branch {name} that its other work gives up"; "submit the branch again");
        }
        Ok(())
    }

    async fn operations(&self, ops: &[OpId]) -> Result<BTreeMap<OpId, Signed>> {
        let context =
            Context { live: self.live, beside: &BTreeMap::new(), token: &self.at.token, is_import: false };
        let mut all = Vec::new();
        while all.len() < ops.len() {
            all.extend(fetch(self.query, &ops[all.len()..], context).await?);
        }
        Ok(all.into_iter().map(|signed| (signed.id, signed)).collect())
    }

    async fn tests(&self) -> Result<Vec<Said<Test>>> {
        let said = |Signed { id, op, .. }: Signed| {
            let branch = op.branch()?;
            let Act::Test(test) = &branch.act else { return None };
            let by = self.live.view.catalog().signatory(op.author, self.query.clock.now())?;
            Some(Said {
                op: id,
                by,
                number: branch.number,
                stamp: op.stamp,
                message: String::new(),
                what: test.clone(),
            })
        };
        let tests = self.operations(&self.merging.tests).await?.into_values().filter_map(said).collect();
        self.live.ask_catalog(|_| Ok(tests))
    }

    /// The tests of a rule that have passed on just these states, with its paths as they are. The merge's condition
    /// must keep them so until it is published. A pass also ends with a change in the `inlets`, and with any of the `failures`
    /// that its cut lacks.
    async fn passed<'r>(
        &self,
        rule: &'r Protect,
        inlets: &[RepoPath],
        states: &[Hash],
        tests: &[Said<Test>],
        failures: &[Said<Test>],
    ) -> Result<BTreeSet<&'r str>> {
        let mut passed = BTreeSet::new();
        if !rule.paths.iter().all(|path| self.read.paths.iter().any(|read| path.is_within(read))) {
            return Ok(passed);
        }
        for name in &rule.tests {
            let cuts = rule.passes(name, states, tests).map(|test| &test.what.cut);
            let failures = failures.iter().filter(|it| it.what.name == *name && rule.takes_test(it));
            let failures = Vec::from_iter(failures.map(|it| it.op));
            for cut in Vec::from_iter(cuts.filter(|cut| self.at.cut.covers(cut))) {
                let then = self.main.at(Token { packs: cut.clone(), ..self.main.token() });
                if (*cut == self.read.cut || self.is_unchanged(cut, &rule.paths).await?)
                    && self.is_unchanged(cut, inlets).await?
                    && (failures.is_empty() || !then.counts(&failures).await?.contains(&false))
                {
                    passed.insert(name.as_str());
                    break;
                }
            }
        }
        Ok(passed)
    }

    async fn is_unchanged(&self, since: &Cut, paths: &[RepoPath]) -> Result<bool> {
        let since = Basis { cut: since.clone(), paths: paths.to_vec() };
        Ok(paths.is_empty() || self.query.changed_within(&since, &self.at.token).await?.is_empty())
    }

    fn room_made(&self, laid: &Laid, base: &Base) -> Result<Option<Need>> {
        for file in laid.vacated(base).into_keys() {
            let waiting = self.live.watch(self.live.view.waiting_behind(file, &self.at))?;
            if let Some((_, entry)) = waiting.into_iter().find(|(file, entry)| laid.leaves(*file, entry)) {
                return Ok(Some(Need::MakesRoom { path: entry.path }));
            }
        }
        Ok(None)
    }
}

fn asking(merge: &Merge, known: Vec<OpId>) -> (BranchReading, Option<Vec<OpId>>) {
    (BranchReading { name: merge.name.clone(), known, all_merges: false }, Some(merge.works.clone()))
}
