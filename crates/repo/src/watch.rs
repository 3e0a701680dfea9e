//! Follows a repository as it changes.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Changed, Conflicted};
use ogv_core::{RepoPath, Result, Token};

use crate::{Client, Stream};

/// The least time between two looks, so that a busy repository gives larger updates rather than more.
pub(crate) const PACE: Duration = Duration::from_millis(50);

/// What happened between two cuts.
#[derive(Clone, Debug)]
pub struct Update {
    pub since: Token,
    /// Watching from this goes on with no gap.
    pub token: Token,
    /// By ascending file.
    pub changed: Vec<Changed>,
    /// Those of the changed files that have open conflicts, in outline.
    pub conflicts: Vec<Conflicted>,
}

impl Client {
    /// Every change within `scope` after `since`. It waits out outages, and ends only at a final error.
    pub fn watch(&self, since: Token, scope: RepoPath) -> Stream<Update> {
        let client = self.with_timeout(Duration::MAX);
        let updates = stream::try_unfold(since, move |since| {
            let (client, scope) = (client.clone(), scope.clone());
            async move {
                let (update, ()) = futures::join!(client.next_update(since, scope), tokio::time::sleep(PACE));
                let token = update.as_ref().map_err(Clone::clone)?.token.clone();
                update.map(|update| Some((update, token)))
            }
        });
        updates.try_filter(|update| future::ready(!update.changed.is_empty())).boxed()
    }

    /// Waits a few seconds at most for anything after `since`.
    pub async fn next_update(&self, since: Token, scope: RepoPath) -> Result<Update> {
        let token = self.wait_past(since.clone()).await?;
        let exact = self.at(token.clone());
        let changed: Vec<Changed> = exact.changed(since.clone(), scope.clone()).try_collect().await?;
        let mut conflicts: Vec<Conflicted> = Vec::new();
        if !changed.is_empty() {
            conflicts = exact.conflicted(scope, None).try_collect().await?;
            conflicts
                .retain(|each| changed.binary_search_by_key(&each.view.file, |other| other.file).is_ok());
            self.observe(&token)?;
        }
        Ok(Update { since, token, changed, conflicts })
    }
}
