//! Tells a branch that is at fault from one that fails only because main does.

use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::{RepoPath, Result, Token};
use tokio::time::Instant;

use super::{Failure, Queue, QueueJob, TreeToTest, first_failure};
use crate::Snapshot;

/// How the message of such a failure starts. Any queue knows by this that the branch is to be tested again.
pub(super) const MAIN_FAILS: &str = "main fails too, so it is tested again once main passes: ";

/// Main may fail for a cause outside the tree, so it is tested again after a pause. That doubles between these.
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The last failure of main by itself.
pub(super) struct MainFailed {
    test: String,
    at: Token,
    when: Instant,
    pause: Duration,
}

impl Queue {
    /// Tests main by itself, unless it has just failed one of these tests and not changed since.
    pub(super) async fn main_passes<F>(
        &mut self,
        main: &Snapshot,
        tests: Vec<String>,
        run: &impl Fn(QueueJob, TreeToTest) -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        if let Some(failed) = &self.main_failed
            && tests.contains(&failed.test)
            && failed.when.elapsed() < failed.pause
            && Box::pin(main.changed(failed.at.clone(), RepoPath::default())).try_next().await?.is_none()
        {
            return Ok(false);
        }
        let tree = TreeToTest { base: main.clone(), changes: Default::default() };
        let Some(Failure { test, .. }) = first_failure(QueueJob::default(), tests, tree, run).await? else {
            self.forgive();
            return Ok(true);
        };
        let pause = self.main_failed.as_ref().map_or(SHORTEST_PAUSE, |it| LONGEST_PAUSE.min(2 * it.pause));
        self.main_failed = Some(MainFailed { test, at: main.token(), when: Instant::now(), pause });
        Ok(false)
    }

    pub(super) fn awaits_main(&self) -> bool {
        self.aside.values().any(|it| it.failed_with_main.is_some())
    }

    /// Main passes, so the branches that have failed with it get another test.
    pub(super) fn forgive(&mut self) {
        self.main_failed = None;
        self.forgiven.extend(self.aside.values().filter_map(|it| it.failed_with_main));
        self.aside.retain(|_, it| it.failed_with_main.is_none());
    }
}
