//! Tells a branch that is at fault from one that fails only because main does.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::{RepoPath, Result, Token};
use tokio::time::Instant;

use super::{Queue, QueueJob, TreeToTest};
use crate::Snapshot;

/// How the message of such a failure starts. Any queue knows by this that the branch is to be tested again.
pub(super) const MAIN_FAILS: &str = "main fails too, so it is tested again once main passes: ";

/// Main may fail for a cause outside the tree, so it is tested again after a pause. That doubles between these.
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The last failure of main by itself.
pub(super) struct MainFailed {
    at: Token,
    when: Instant,
    pause: Duration,
}

impl Queue {
    /// Tests main by itself, unless it has just failed this test and not changed since.
    pub(super) async fn main_passes<F>(
        &mut self,
        main: &Snapshot,
        test: &str,
        run: &impl Fn(QueueJob, TreeToTest) -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        if let Some(failed) = self.main_failed.get(test)
            && failed.when.elapsed() < failed.pause
            && Box::pin(main.changed(failed.at.clone(), RepoPath::default())).try_next().await?.is_none()
        {
            return Ok(false);
        }
        let tree = TreeToTest { base: main.clone(), changes: Default::default() };
        if run(QueueJob { test: test.into(), ..QueueJob::default() }, tree).await?.is_none() {
            self.forgive(test);
            return Ok(true);
        }
        let pause = self.main_failed.get(test).map_or(SHORTEST_PAUSE, |it| LONGEST_PAUSE.min(2 * it.pause));
        self.main_failed.insert(test.into(), MainFailed { at: main.token(), when: Instant::now(), pause });
        Ok(false)
    }

    /// The tests that some branch has failed along with main.
    pub(super) fn awaited_of_main(&self) -> BTreeSet<String> {
        self.aside.values().filter_map(|it| Some(it.failed_with_main.as_ref()?.0.clone())).collect()
    }

    /// Main passes this test, so the branches that have failed it with main get another.
    pub(super) fn forgive(&mut self, test: &str) {
        self.main_failed.remove(test);
        self.aside.retain(|_, aside| {
            let failure = aside.failed_with_main.as_ref().filter(|it| it.0 == test);
            self.forgiven.extend(failure.map(|it| it.1));
            failure.is_none()
        });
    }
}
