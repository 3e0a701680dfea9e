//! Tells a branch that is at fault from one that fails only because main does.

use futures::TryStreamExt;
use ogv_core::{RepoPath, Result};

use super::{Queue, TreeToTest};
use crate::Snapshot;

/// How the message of such a failure starts. Any queue knows by this that the branch is to be tested again.
pub(super) const MAIN_FAILS: &str = "main fails too, so it is tested again once main passes: ";

impl Queue {
    /// Tests main by itself, unless it has failed and not changed since.
    pub(super) async fn main_passes<F>(
        &mut self,
        main: &Snapshot,
        test: impl Fn(usize, TreeToTest) -> F,
    ) -> Result<bool>
    where
        F: Future<Output = Result<Option<String>>>,
    {
        if let Some(since) = self.main_failed.clone()
            && Box::pin(main.changed(since, RepoPath::default())).try_next().await?.is_none()
        {
            return Ok(false);
        }
        let passes = test(0, TreeToTest { base: main.clone(), changes: Default::default() }).await?.is_none();
        if passes {
            self.forgive();
        } else {
            self.main_failed = Some(main.token());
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
