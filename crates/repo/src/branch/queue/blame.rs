//! Tells a branch that is at fault from one that fails only because main does.

use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::{RepoPath, Result, Token};
use tokio::time::Instant;

use super::{Queue, TreeToTest};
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
    /// Tests main by itself, unless it has just failed and not changed since.
    pub(super) async fn main_passes<F>(
        &mut self,
        main: &Snapshot,
        test: impl Fn(usize, TreeToTest) -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        if let Some(failed) = &self.main_failed
            && failed.when.elapsed() < failed.pause
            && Box::pin(main.changed(failed.at.clone(), RepoPath::default())).try_next().await?.is_none()
        {
            return Ok(false);
        }
        let passes = test(0, TreeToTest { base: main.clone(), changes: Default::default() }).await?.is_none();
        if passes {
            self.forgive();
        } else {
            let pause =
                self.main_failed.as_ref().map_or(SHORTEST_PAUSE, |it| LONGEST_PAUSE.min(2 * it.pause));
            self.main_failed = Some(MainFailed { at: main.token(), when: Instant::now(), pause });
        }
        Ok(passes)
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
