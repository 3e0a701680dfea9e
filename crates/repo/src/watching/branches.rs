//! What becomes of branches. An event is a difference between two readings of one, so no node keeps anything for a watcher.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{BranchFacts, BranchFilter, BranchReading, LogFilter, Merged, OpenBranch};
use ogv_core::branch::{Act, check_name, hash_of_state};
use ogv_core::{Hash, OpId, Result, Token, fail};
use ogv_transport::PARALLEL;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::branch::{BranchAt, BranchStatus, MAIN};
use crate::{Snapshot, Update};

/// The time between two looks.
const PACE: Duration = Duration::from_secs(1);
/// Main alone can make a branch stuck. To see that takes a read of all its files, so only one in so many looks does.
const LOOKS_PER_LAYING: usize = 5;
/// Between two looks at a merge that is under way.
const MERGING_PAUSE: Duration = Duration::from_millis(200);
/// Operations that are in memory at once.
const BATCH: usize = 64;

/// Which branches to watch.
#[derive(Clone, Debug)]
pub enum WatchedBranches {
    /// One name, which need not be in use yet.
    Named(String),
    /// Each look lists all that are open, so this is for bots.
    All {
        /// Only those whose names start with this.
        prefix: String,
        /// Only those that have work of this grant's key.
        author: Option<OpId>,
    },
}

/// Something that has happened to a branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BranchEvent {
    /// The branch.
    pub name: String,
    /// What happened.
    pub event: BranchHappened,
    /// The state that it has come to, or that was reviewed, tested or merged. A close has none.
    pub state: Option<Hash>,
    /// Who signed `op`.
    pub author: Option<String>,
    /// The work, review, test, merge or close, if one operation did it.
    pub op: Option<OpId>,
    /// The name of the test that passed or failed.
    pub test: Option<String>,
}

/// What can happen to a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BranchHappened {
    /// It has been started, or started again.
    Opened,
    /// It has gained or lost work.
    Changed,
    /// A review approves a state.
    Approved,
    /// A review rejects one.
    Rejected,
    /// A test of its state has passed.
    Passed,
    /// Or failed.
    Failed,
    /// Main has a state of it.
    Merged,
    /// See [`BranchStatus::Held`].
    Held,
    /// Its work was given up.
    Closed,
    /// It has a conflict, and had none. Only the watcher of a named branch hears this.
    Stuck,
    /// And the reverse.
    Unstuck,
}

impl WatchedBranches {
    /// What a front end's arguments ask for, unless that is main. `mine` has the caller's grant.
    pub fn asked(
        branch: Option<&str>,
        all: bool,
        prefix: Option<&str>,
        mine: Option<OpId>,
    ) -> Result<Option<Self>> {
        match (branch, all) {
            (Some(_), true) => fail!(Invalid, "`branch` and `branches` do not go together"; "give one"),
            (None, true) => Ok(Some(Self::All { prefix: prefix.unwrap_or("").into(), author: mine })),
            _ if prefix.is_some() => fail!(Invalid, "`prefix` is only for `branches`"; "give that too"),
            (None | Some(MAIN), _) => Ok(None),
            _ if mine.is_some() => fail!(Invalid, "`mine` does not go with a named branch"; "leave it out"),
            (Some(name), _) => check_name(name).map(|()| Some(Self::Named(name.into()))),
        }
    }
}

/// A branch at one cut.
struct Reading {
    at: BranchAt,
    /// Every merge under its name.
    merges: Vec<Merged>,
    status: BranchStatus,
    merged_as: Option<OpId>,
    is_stuck: bool,
}

impl Reading {
    fn open(&self) -> Option<&OpenBranch> {
        self.at.facts().open.as_ref()
    }
}

/// What the log has under one name, between two cuts.
#[derive(Default)]
struct Acts {
    /// The grants that have signed work.
    workers: BTreeSet<OpId>,
    /// Newest first, each with its grant and the work that it takes off.
    closes: Vec<((OpId, OpId), Vec<OpId>)>,
}

impl Snapshot {
    /// The first events after `since`. If there are still none after `wait`, the update is empty, and has the token of a
    /// last look. It waits out outages until then.
    #[ogv_core::boxed]
    pub async fn branch_news_within(
        &self,
        since: Token,
        watched: &WatchedBranches,
        wait: Duration,
    ) -> Result<Update> {
        let (live, mut quiet_until) = (self.live().on_main(), since.clone());
        live.observe(&since)?;
        let patient = live.with_timeout(Duration::MAX);
        let first = async {
            loop {
                let update = patient.branch_update_since(quiet_until.clone(), watched).await?;
                if !update.is_empty() {
                    return Ok(update);
                }
                quiet_until = update.token;
                patient.pause_while_quiet(&quiet_until, watched).await?;
            }
        };
        let heard = async move { if wait.is_zero() { None } else { timeout(wait, first).await.ok() } }.await;
        let update = match heard {
            Some(update) => update,
            None => live.for_last_look().branch_update_since(quiet_until, watched).await,
        };
        Ok(Update { since, ..update? })
    }

    /// Until another look is worth its reads. Meanwhile it asks only the one shard of a named branch.
    async fn pause_while_quiet(&self, since: &Token, watched: &WatchedBranches) -> Result<()> {
        let WatchedBranches::Named(name) = watched else {
            let (moved, ()) = futures::join!(self.wait_past(since.clone()), sleep(PACE));
            return moved.map(drop);
        };
        let mut reading = BranchReading { name: name.clone(), known: Vec::new(), all_merges: false };
        let then = self.at(since.clone()).facts_of(reading.clone()).await?;
        reading.known.extend(then.open.iter().flat_map(|open| &open.works));
        reading.known.sort_unstable();
        let gist = |facts: &BranchFacts| (facts.next_number, facts.open.clone());
        for _ in 0..LOOKS_PER_LAYING {
            sleep(PACE).await;
            if gist(&self.facts_of(reading.clone()).await?) != gist(&then) {
                break;
            }
        }
        Ok(())
    }

    /// What has happened to branches after `since`, up to this client's cut. It does not wait.
    #[ogv_core::boxed]
    pub async fn branch_update_since(&self, since: Token, watched: &WatchedBranches) -> Result<Update> {
        let began = Instant::now();
        loop {
            let now = self.on_main().snapshot().await?;
            let update = Box::pin(now.branch_update_at(since.clone(), watched)).await?;
            // A merge that had passed the gate before a close may still land, and no later look would tell of it.
            let Some(name) = now.closed_while_merging(&update).await?.filter(|_| !self.is_exact()) else {
                self.observe(&update.token)?;
                return Ok(update);
            };
            if began.elapsed() > self.timeout() {
                fail!(Unavailable, "the branch {name} was closed during a merge, which has not ended"; "ask again");
            }
            sleep(MERGING_PAUSE).await;
        }
    }

    async fn closed_while_merging<'a>(&self, update: &'a Update) -> Result<Option<&'a str>> {
        for BranchEvent { name, .. } in update.branches.iter().filter(|it| it.event == BranchHappened::Closed)
        {
            let reading = BranchReading { name: name.clone(), known: Vec::new(), all_merges: true };
            let facts = self.facts_of(reading).await?;
            if facts.is_merging && facts.open.is_none() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The same on a client that is at a cut.
    async fn branch_update_at(&self, since: Token, watched: &WatchedBranches) -> Result<Update> {
        let (then, token) = (self.at(since.clone()), self.token());
        let branches = match watched {
            _ if token == since => Vec::new(),
            WatchedBranches::Named(name) => {
                let (old, new) = futures::try_join!(then.reading(name, true), self.reading(name, true))?;
                self.events(&old, &new, None).await?
            }
            WatchedBranches::All { prefix, author } => self.all_events(&then, prefix, *author).await?,
        };
        Ok(Update { branches, ..Update::between(since, token) })
    }

    async fn reading(&self, name: &str, lays: bool) -> Result<Reading> {
        let at =
            async { if lays { self.branch_named(name).await } else { self.branch_over_main(name).await } };
        let (at, merges) = futures::try_join!(at, self.merges_of(name))?;
        let is_open = at.facts().open.is_some();
        let (status, merged_as) = if is_open { (BranchStatus::Open, None) } else { at.ending().await? };
        let is_stuck = lays && is_open && at.laid().await?.1.conflicts().next().is_some();
        Ok(Reading { at, merges, status, merged_as, is_stuck })
    }

    /// A merge is in no branch's log, so the lists of open branches show those.
    async fn all_events(
        &self,
        then: &Snapshot,
        prefix: &str,
        author: Option<OpId>,
    ) -> Result<Vec<BranchEvent>> {
        let states = |cut: &Snapshot| {
            let open = cut.branches(BranchFilter { prefix: prefix.into(), ..BranchFilter::default() }, None);
            open.map_ok(|it| (it.name, it.state)).try_collect::<BTreeMap<_, _>>()
        };
        let (mut named, old, new) =
            futures::try_join!(self.acts_since(then.token(), prefix), states(then), states(self))?;
        for (name, _) in old.iter().filter(|(name, state)| new.get(*name) != Some(state)) {
            named.entry(name.clone()).or_default();
        }
        let each = named.into_iter().map(|(name, acts)| async move {
            let (old, new) = futures::try_join!(then.reading(&name, false), self.reading(&name, false))?;
            if let Some(author) = author {
                let listed = [&old, &new].into_iter().filter_map(Reading::open).flat_map(|it| &it.authors);
                let mut workers = acts.workers.clone();
                workers.extend(listed.map(|it| it.grant));
                if self.of_same_key(author, Vec::from_iter(workers.clone())).await?.is_disjoint(&workers) {
                    return Ok(Vec::new());
                }
            }
            self.events(&old, &new, Some(acts)).await
        });
        stream::iter(Vec::from_iter(each)).buffered(PARALLEL).try_concat().await
    }

    async fn acts_since(&self, since: Token, prefix: &str) -> Result<BTreeMap<String, Acts>> {
        let log = self.indexed(LogFilter { on_branches: true, since: Some(since), ..LogFilter::default() });
        let (ops, mut named) = (log.map_ok(|it| it.id).try_collect::<Vec<_>>().await?, BTreeMap::new());
        for batch in ops.chunks(BATCH) {
            for (signed, _) in self.operations(batch).await? {
                let Some(branch) = signed.op.branch().filter(|it| it.name.starts_with(prefix)) else {
                    continue;
                };
                let acts: &mut Acts = named.entry(branch.name.clone()).or_default();
                match &branch.act {
                    Act::Work(_) => _ = acts.workers.insert(signed.op.author),
                    Act::Close(works) => acts.closes.push(((signed.id, signed.op.author), works.clone())),
                    Act::Review(_) | Act::Test(_) => {}
                }
            }
        }
        Ok(named)
    }

    /// What leads from one reading to the other. The log is read for a close, unless `acts` has it.
    async fn events(&self, old: &Reading, new: &Reading, acts: Option<Acts>) -> Result<Vec<BranchEvent>> {
        use BranchHappened::*;
        let (name, mut found) = (new.at.name(), Vec::new());
        let merges = new.merges.iter().filter(|it| old.merges.iter().all(|had| had.change != it.change));
        let merges = Vec::from_iter(merges);
        let has_ended_anew = new.status != BranchStatus::Open
            && (old.status, old.at.facts().last_work) != (new.status, new.at.facts().last_work);
        let last = new.merges.iter().find(|it| has_ended_anew && Some(it.change) == new.merged_as);
        for merged in merges.iter().copied().filter(|it| Some(*it) != last).chain(last) {
            let status =
                if Some(merged) == last { new.status } else { self.status_of_merge(merged.change).await? };
            let event = match status {
                BranchStatus::Closed => continue,
                BranchStatus::Held => Held,
                _ => Merged,
            };
            let state = hash_of_state(merged.merge.works.iter().copied());
            found.push((event, Some(state), Some((merged.change, merged.author)), None));
        }
        let [had, has] = [old, new].map(|it| it.open().map_or(&[][..], |open| &open.works));
        let had_all = BTreeSet::from_iter(had);
        let merged = BTreeSet::from_iter(merges.iter().flat_map(|it| &it.merge.works));
        // The branch as it was, unless the name has been started again since.
        let earlier = old.open().filter(|_| has.iter().any(|work| had_all.contains(work)));
        let is_unmerged = !had.is_empty() && had_all.is_disjoint(&merged);
        let was_given_up = match new.status {
            BranchStatus::Open => earlier.is_none() && !had_all.is_subset(&merged),
            _ => is_unmerged,
        };
        let ends_closed = has_ended_anew && new.status == BranchStatus::Closed;
        if was_given_up || ends_closed {
            let acts = match acts {
                None => self.acts_since(old.at.token().clone(), name).await?.remove(name),
                known => known,
            };
            let closes = acts.unwrap_or_default().closes;
            let own = closes.iter().rfind(|(_, works)| works.iter().any(|work| had_all.contains(work)));
            let (own, last) = (own.map(|it| it.0), closes.first().map(|it| it.0));
            // With no close of its own, it has lost its work in some other way before the end that is told.
            let is_apart = own.is_some() && !(ends_closed && own == last);
            if was_given_up && (is_apart || new.status == BranchStatus::Open) {
                found.insert(if is_unmerged { 0 } else { found.len() }, (Closed, None, own.or(last), None));
            }
            found.extend(ends_closed.then_some((Closed, None, last, None)));
        }
        if let Some(open) = new.open() {
            let signed = |work: &OpId| {
                new.at.branch().works().iter().find(|it| it.id == *work).map(|it| (it.id, it.op.author))
            };
            let state = Some(open.state);
            match earlier {
                None => found.push((Opened, state, has.first().and_then(signed), None)),
                Some(earlier) if earlier.state != open.state => {
                    let work = has.iter().rfind(|work| !had_all.contains(work));
                    found.push((Changed, state, work.and_then(signed), None));
                }
                Some(_) => {}
            }
            let reviews = open.reviews.iter().map(|it| {
                let event = if it.what.approves { Approved } else { Rejected };
                (it.number, (event, Some(it.what.state), Some((it.op, it.by.grant)), None))
            });
            let tests = open.tests.iter().map(|it| {
                let event = if it.what.passed { Passed } else { Failed };
                (it.number, (event, state, Some((it.op, it.by.grant)), Some(it.what.name.clone())))
            });
            let told = earlier
                .iter()
                .flat_map(|it| it.reviews.iter().map(|it| it.op).chain(it.tests.iter().map(|it| it.op)));
            let (told, mut said) = (BTreeSet::from_iter(told), Vec::from_iter(reviews.chain(tests)));
            said.retain(|(_, (_, _, by, _))| by.is_some_and(|(op, _)| !told.contains(&op)));
            // Work that has raced a merge opens the branch again, with the reviews that it had.
            if earlier.is_none() {
                let ops = Vec::from_iter(said.iter().filter_map(|(_, (_, _, by, _))| Some(by.as_ref()?.0)));
                let mut are_old = self.at(old.at.token().clone()).counts(&ops).await?.into_iter();
                said.retain(|_| are_old.next() != Some(true));
            }
            said.sort_by_key(|(number, _)| *number);
            found.extend(said.into_iter().map(|(_, said)| said));
            if new.is_stuck != (earlier.is_some() && old.is_stuck) {
                found.push((if new.is_stuck { Stuck } else { Unstuck }, state, None, None));
            }
        }
        let authors = self.authors(Vec::from_iter(found.iter().filter_map(|it| Some(it.2?.1)))).await?;
        let event = |(event, state, by, test): (_, _, Option<(OpId, OpId)>, _)| {
            let author = by.map(|(_, grant)| authors.get(grant).grant.name.clone());
            BranchEvent { name: name.into(), event, state, author, op: by.map(|(op, _)| op), test }
        };
        Ok(found.into_iter().map(event).collect())
    }
}

impl std::fmt::Display for BranchEvent {
    /// Such as `fix: passed unit at 1a2b3c4d, by 5e6f7a8b of ci`.
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(to, "{}: {}", self.name, format!("{:?}", self.event).to_lowercase())?;
        self.test.iter().try_for_each(|test| write!(to, " {test}"))?;
        self.state.iter().try_for_each(|state| write!(to, " at {}", state.short()))?;
        self.op.iter().zip(&self.author).try_for_each(|(op, by)| write!(to, ", by {} of {by}", op.short()))
    }
}
