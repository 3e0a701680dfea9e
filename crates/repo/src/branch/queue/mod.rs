//! The merge queue: it tests approved branches in batches, merges those that pass, and finds the one at fault.
//!
//! All that it remembers only saves time. So it can be killed at any point, and the nodes' gate keeps two queues from
//! merging anything twice.

mod batch;
mod blame;
mod gather;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use ogv_core::branch::{Act, Branch, Protect, Test};
use ogv_core::{Basis, Body, Code, Hash, OpId, RepoPath, Result};
use ogv_edit::Outgoing;

pub use self::batch::TreeToTest;
use self::batch::{Aside, Batch, Member};
use super::acts::number_of;
use crate::{Client, Snapshot};

/// The most branches in one batch.
const BATCH: usize = 1024;
/// A branch is set aside once so many merges of it alone have not landed.
const MISSES: u32 = 3;

/// What one round of a [`Queue`] has done.
#[derive(Clone, Debug, Default)]
pub struct QueueRound {
    /// No branch was ready, so nothing was tested.
    pub is_idle: bool,
    /// The change that has merged some branches, and their names.
    pub merged: Option<(OpId, Vec<String>)>,
    /// The branch that was found at fault, and why. It waits until it changes, or is approved again.
    pub failed: Option<(String, String)>,
    /// The test that it has failed.
    pub failed_test: Option<String>,
}

/// One run of a test, in a round of a [`Queue`].
#[derive(Clone, Debug, Default)]
pub struct QueueJob {
    /// Counted from 0. No two runs have the same number at the same time.
    pub number: usize,
    /// The name of the test.
    pub test: String,
    /// The branches that its tree has. With none, main is tested by itself.
    pub branches: Vec<String>,
}

/// The first test that a tree has failed.
struct Failure {
    test: String,
    why: String,
}

/// Merges the approved branches that change some paths, once they pass its tests together.
pub struct Queue {
    client: Client,
    scopes: Vec<RepoPath>,
    /// The names by which rules know its tests, in the order in which they run.
    pub tests: Vec<String>,
    /// How many trees it tests at once.
    pub jobs: usize,
    /// It takes only the branches whose names start with this.
    pub prefix: String,
    /// The states among which the last failure lies.
    suspects: BTreeSet<Hash>,
    /// Halved whenever a merge does not land, so as to find a branch that the nodes refuse. A void test lowers it too.
    most: usize,
    /// How often the merge of each state alone has not landed.
    missed: BTreeMap<Hash, u32>,
    aside: BTreeMap<String, Aside>,
    /// The rules under which those were set aside.
    rules: Vec<Protect>,
    /// By test, unless main has passed that since.
    main_failed: BTreeMap<String, blame::MainFailed>,
    /// The failed tests that no longer hold their branches back.
    forgiven: BTreeSet<OpId>,
}

impl Queue {
    /// For the branches that change anything within `scopes`. `test` is the first of its [tests](Self::tests).
    pub fn new(client: &Client, scopes: Vec<RepoPath>, test: &str) -> Self {
        let (prefix, suspects, missed, aside, rules) = Default::default();
        Self {
            client: client.live().on_main(),
            scopes,
            tests: vec![test.into()],
            jobs: 1,
            prefix,
            suspects,
            most: BATCH,
            missed,
            aside,
            rules,
            main_failed: BTreeMap::new(),
            forgiven: BTreeSet::new(),
        }
    }

    /// The approved branches that it has passed over, each with why.
    pub fn waiting(&self) -> impl Iterator<Item = (&str, &str)> {
        self.aside.iter().filter_map(|(name, aside)| Some((name.as_str(), aside.why.as_deref()?)))
    }

    /// Tests some prefixes of the ready branches at once, and merges the longest that passes.
    ///
    /// `test` is given a job and a tree, and says why that fails, if it does. Its own errors blame no branch.
    pub async fn round<F>(&mut self, test: impl Fn(QueueJob, TreeToTest) -> F) -> Result<QueueRound>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        let mut batch = Box::pin(self.gather()).await?;
        let (is_idle, is_suspect) = (batch.members.is_empty() && !batch.is_suspect, batch.is_suspect);
        for name in if is_idle { self.awaited_of_main() } else { BTreeSet::new() } {
            if Box::pin(self.main_passes(&batch.main, &name, &test)).await? {
                return Ok(QueueRound::default());
            }
        }
        let ends = ends(batch.members.len(), self.jobs.max(1), is_suspect);
        let tests = Vec::from_iter(ends.iter().enumerate().map(|(number, &end)| {
            let branches = batch.members[..end].iter().map(|it| it.name().into()).collect();
            let job = QueueJob { number, branches, ..QueueJob::default() };
            first_failure(job, self.tests_of(&batch, end), batch.tree(end), &test)
        }));
        let mut outcomes = Vec::from_iter(ends.into_iter().zip(try_join_all(tests).await?));
        if outcomes.iter().all(|(_, why)| why.is_some())
            && let Some((1, Some(failure))) = outcomes.first_mut()
            && !Box::pin(self.main_passes(&batch.main, &failure.test, &test)).await?
        {
            failure.why.insert_str(0, blame::MAIN_FAILS);
        }
        if !outcomes.is_empty() {
            let now = Snapshot::at(&self.client, self.client.latest().await?);
            Box::pin(batch.look_again(&now, |open| self.failure(open, &self.rules).is_some())).await?;
            // No test counts. Those before the cut are next tested alone, or one that keeps changing would starve them.
            if (1..outcomes[0].0).contains(&batch.members.len()) {
                self.most = batch.members.len();
            }
        }
        let members = &batch.members;
        outcomes.retain(|(end, _)| *end <= members.len());
        let passed = outcomes.iter().rfind(|(_, why)| why.is_none()).map_or(0, |(end, _)| *end);
        let failure = outcomes.into_iter().find(|(end, _)| *end > passed);
        let bound = failure.as_ref().map_or(if is_suspect { members.len() } else { passed }, |(end, _)| *end);
        self.suspects = members[passed..bound].iter().map(|it| it.state).collect();

        let mut round = QueueRound { is_idle, ..QueueRound::default() };
        let tested = if passed > 0 { self.tests_of(&batch, passed) } else { Vec::new() };
        if passed > 0 {
            let suspects = std::mem::take(&mut self.suspects);
            let Some(op) = Box::pin(self.merge(&batch, passed)).await? else { return Ok(round) };
            round.merged = Some((op, members[..passed].iter().map(|it| it.name().into()).collect()));
            self.suspects = suspects;
            tested.iter().for_each(|it| self.forgive(it));
        }
        // A test that those before it did not get may fail without it. It is then a suspect, and is tested alone.
        if let Some((end, Some(mut failure))) = failure.filter(|(end, _)| *end == passed + 1)
            && (passed == 0 || tested.contains(&failure.test))
        {
            // Their run may have left out what they do not change, so it says nothing of main.
            if passed > 0 {
                match Box::pin(self.main_passes(&batch.main, &failure.test, &test)).await {
                    Ok(true) => {}
                    Ok(false) => failure.why.insert_str(0, blame::MAIN_FAILS),
                    Err(_) => return Ok(round),
                }
            }
            // If this is not saved, the branch is only tested again.
            match Box::pin(self.save_failure(&batch, end, &failure)).await {
                Err(error) if round.merged.is_none() => return Err(error),
                Err(_) => {}
                Ok(()) => {
                    round.failed = Some((members[passed].name().into(), failure.why));
                    round.failed_test = Some(failure.test);
                }
            }
            self.suspects.clear();
        }
        Ok(round)
    }

    /// Those that rules ask of the first `count` branches, and those that no rule names. A branch of which none is
    /// asked gets them all.
    fn tests_of(&self, batch: &Batch, count: usize) -> Vec<String> {
        let asks =
            |member: &Member, test: &String| member.asked.iter().any(|it| it.rule.tests.contains(test));
        let is_for = |member: &Member, test: &String| {
            asks(member, test) || !self.tests.iter().any(|it| asks(member, it))
        };
        let is_run = |test: &&String| {
            batch.members[..count].iter().any(|member| is_for(member, test))
                || self.rules.iter().all(|rule| !rule.tests.contains(test))
        };
        self.tests.iter().filter(is_run).cloned().collect()
    }

    async fn save_failure(&self, batch: &Batch, count: usize, failure: &Failure) -> Result<()> {
        loop {
            let word = self.sign_test(batch, count, &failure.test, Some(&failure.why))?;
            match self.client.submit(vec![word.submission()]).await {
                Err(refusal) if self.client.is_renewed(word.signed.op.author, &refusal).await => {}
                saved => return saved.map(drop),
            }
        }
    }

    /// Says how the first `count` branches have fared together.
    fn sign_test(&self, batch: &Batch, count: usize, name: &str, failure: Option<&str>) -> Result<Outgoing> {
        let (states, last) =
            (batch.members[..count].iter().map(|it| it.state).collect(), &batch.members[count - 1]);
        let test =
            Test { name: name.into(), states, cut: batch.main.token().packs, passed: failure.is_none() };
        let (act, about) = (Act::Test(test), self.client.about(failure.unwrap_or_default()));
        let branch =
            Branch { name: last.name().into(), number: number_of(&act, last.number, about.stamp), act };
        self.client.signer().sign(Body::Branch(Box::new(branch)), &about)
    }

    /// Gives the change, if that has landed.
    async fn merge(&mut self, batch: &Batch, count: usize) -> Result<Option<OpId>> {
        let (members, names) = (&batch.members[..count], self.tests_of(batch, count));
        let tests =
            names.iter().map(|it| self.sign_test(batch, count, it, None)).collect::<Result<Vec<_>>>()?;
        let read = Basis { cut: batch.main.token().packs, paths: batch.tested.iter().cloned().collect() };
        let message = match members {
            [only] => only.share.title.clone(),
            _ => format!(
                "Merge {count} branches\n\n{}",
                Vec::from_iter(members.iter().map(|it| &it.share.title[..])).join("\n")
            ),
        };
        let shares = members.iter().map(|it| it.share.clone()).collect();
        let merging = async {
            let ids = tests.iter().map(|it| it.signed.id).collect();
            let mut sealed = self.client.seal_merge(shares, ids, read, &message)?;
            match &mut sealed.stages[..] {
                [first, _, ..] => first.extend(tests),
                _ => sealed.stages.insert(0, tests),
            }
            self.client.deliver_first(&sealed.into()).await
        };
        let aside = match merging.await {
            Ok(landed) if landed.saved && !landed.held => {
                self.most = BATCH.min(4 * self.most);
                return Ok(Some(landed.op));
            }
            Ok(_) => Aside::new(members[0].version, Some("its files keep changing on main".into())),
            Err(refusal) if matches!(refusal.code, Code::Forbidden | Code::Invalid | Code::TooLarge) => {
                Aside::refused(members[0].version, refusal.to_string())
            }
            Err(error) => return Err(error),
        };
        self.most = count.div_ceil(2);
        if let [only] = members {
            let missed = self.missed.entry(only.state).or_default();
            *missed += 1;
            if *missed >= MISSES {
                self.aside.insert(only.name().into(), aside);
            }
        }
        Ok(None)
    }
}

/// Runs these tests in turn.
async fn first_failure<F>(
    job: QueueJob,
    tests: Vec<String>,
    tree: TreeToTest,
    run: &impl Fn(QueueJob, TreeToTest) -> F,
) -> Result<Option<Failure>>
where
    F: Future<Output = Result<Option<String>>>,
{
    for test in tests {
        if let Some(why) = run(QueueJob { test: test.clone(), ..job.clone() }, tree.clone()).await? {
            return Ok(Some(Failure { test, why }));
        }
    }
    Ok(None)
}

/// The lengths of the prefixes to test, ascending. All of a suspect batch is known to fail, which saves a test.
fn ends(count: usize, jobs: usize, is_suspect: bool) -> Vec<usize> {
    let slices = jobs + usize::from(is_suspect && count > jobs);
    let ends = (1..=jobs).map(|job| (count * job).div_ceil(slices)).filter(|&end| end > 0);
    BTreeSet::from_iter(ends).into_iter().collect()
}
