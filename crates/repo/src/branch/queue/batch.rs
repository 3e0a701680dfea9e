//! Which branches a round of the queue takes: those that lack only its tests, and that fit main in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Content, OpenBranch};
use ogv_core::branch::{Need, Protect};
use ogv_core::{Hash, Mode, OpId, RepoPath, Result};
use tokio::time::Instant;

use crate::Snapshot;
use crate::branch::merge::Share;

/// A branch that was passed over is looked at again after this long, as main or the rules may have changed.
pub(super) const ASIDE: Duration = Duration::from_secs(20);
/// One that the nodes have refused costs a test each time.
const REFUSED: Duration = Duration::from_secs(3600);
/// The fewest branches that are read together.
pub(super) const READ_AT_ONCE: usize = 64;

/// A branch's state, and how many reviews it has.
pub(super) type Version = (Hash, usize);

/// A branch that was passed over.
pub(super) struct Aside {
    pub version: Version,
    pub until: Instant,
    /// `None` if it is not for this queue.
    pub why: Option<String>,
    /// The test that it has failed while main failed too.
    pub failed_with_main: Option<(String, OpId)>,
}

pub(super) struct Batch {
    pub main: Snapshot,
    pub members: Vec<Member>,
    /// They have failed together before.
    pub is_suspect: bool,
    /// The paths that must not change between the test and the merge.
    pub tested: BTreeSet<RepoPath>,
}

pub(super) struct Member {
    pub state: Hash,
    pub version: Version,
    pub asked: Vec<Asked>,
    /// For the next act.
    pub number: u64,
    pub share: Share,
    /// What it does to the tree that those before it leave. Removals come first.
    pub changes: Vec<(RepoPath, Option<(Mode, Content)>)>,
}

/// A rule that a branch was judged by.
pub(super) struct Asked {
    pub rule: Arc<Protect>,
    /// The changed paths that it is asked about.
    pub paths: Arc<BTreeSet<RepoPath>>,
    /// The credited grants whose lines the branch brings into its paths.
    pub brought: BTreeSet<OpId>,
}

impl Aside {
    pub fn new(version: Version, why: Option<String>) -> Self {
        Self { version, until: Instant::now() + ASIDE, why, failed_with_main: None }
    }

    pub fn refused(version: Version, why: String) -> Self {
        Self { version, until: Instant::now() + REFUSED, why: Some(why), failed_with_main: None }
    }
}

impl Member {
    pub fn name(&self) -> &str {
        &self.share.merge.name
    }

    fn is_still_ready(&self, now: &OpenBranch) -> bool {
        now.state == self.state && self.asked.iter().all(|it| it.needs(now, |_| true).is_empty())
    }
}

impl Asked {
    pub fn needs(&self, open: &OpenBranch, has_passed: impl Fn(&str) -> bool) -> Vec<Need> {
        open.needs(
            [&*self.rule],
            &self.paths,
            |_, name| has_passed(name),
            |_, grant| self.brought.contains(&grant),
        )
    }
}

impl Batch {
    /// Cuts it short before the first branch that has changed, ended, failed or lost consent by the cut of `now`.
    pub async fn look_again(
        &mut self,
        now: &Snapshot,
        has_failed: impl Fn(&OpenBranch) -> bool,
    ) -> Result<()> {
        let names = Vec::from_iter(self.members.iter().map(|it| it.name().to_owned()));
        let mut count = 0;
        for (member, at) in self.members.iter_mut().zip(now.branches_at(&names).await?) {
            let facts = at.facts();
            if !facts.open.as_ref().is_some_and(|it| member.is_still_ready(it) && !has_failed(it)) {
                break;
            }
            member.number = facts.next_number;
            count += 1;
        }
        self.members.truncate(count);
        Ok(())
    }

    /// Main with the first `count` branches.
    pub fn tree(&self, count: usize) -> TreeToTest {
        let mut tree = TreeToTest { base: self.main.clone(), changes: Default::default() };
        tree.changes.extend(self.members[..count].iter().flat_map(|it| it.changes.iter().cloned()));
        tree
    }
}

/// A tree to test: main at one cut, but for some paths.
#[derive(Clone)]
pub struct TreeToTest {
    /// It is exact.
    pub base: Snapshot,
    /// What stands at each of these paths instead, if anything does.
    pub changes: BTreeMap<RepoPath, Option<(Mode, Content)>>,
}
