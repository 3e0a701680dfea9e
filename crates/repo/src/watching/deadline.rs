//! Waits that end at a time. Each takes a last look, so that a short wait misses nothing that was there
//! already, and an outage does not pass for silence.

use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::{OpId, Result, Token};
use tokio::time::{sleep, timeout};

use crate::watching::watch::PACE;
use crate::{Landed, Snapshot, Update, WatchedBranches, Watching, wrong_reply};

/// The last look tries to reach a node for the client's own timeout, but within these bounds.
const LAST_LOOK: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

impl Snapshot {
    pub(super) fn for_last_look(&self) -> Snapshot {
        self.live().with_timeout(self.timeout().clamp(LAST_LOOK[0], LAST_LOOK[1]))
    }

    /// The first update after `since`, or `None` if there is still none after `wait`.
    #[ogv_core::boxed]
    pub async fn update_within(
        &self,
        since: Token,
        watching: &Watching,
        wait: Duration,
    ) -> Result<Option<Update>> {
        Ok(Some(self.news_within(since, watching, wait).await?).filter(|update| !update.is_empty()))
    }

    /// The same, but with no news it gives an empty update, whose token is of the last look.
    #[ogv_core::boxed]
    pub async fn news_within(&self, since: Token, watching: &Watching, wait: Duration) -> Result<Update> {
        self.require_main("watching")?;
        let live = self.live();
        let first = async {
            let (patient, mut from) = (live.with_timeout(Duration::MAX), since.clone());
            loop {
                let update = match watching.author {
                    Some(_) => patient.next_update(from, watching.clone()).await?,
                    None => {
                        return patient
                            .watch_for(from, watching.clone())
                            .try_next()
                            .await?
                            .ok_or_else(wrong_reply);
                    }
                };
                if !update.is_empty() {
                    return Ok(Update { since: since.clone(), ..update });
                }
                from = update.token;
                sleep(PACE).await;
            }
        };
        if !wait.is_zero()
            && let Ok(update) = timeout(wait, first).await
        {
            return update;
        }
        live.observe(&since)?;
        self.for_last_look().update_since(since.clone(), watching).await
    }

    /// As [`Snapshot::news_within`], but the events of `branches` also end the wait. Both kinds go up to one cut.
    #[ogv_core::boxed]
    pub async fn all_news_within(
        &self,
        since: Token,
        watching: &Watching,
        branches: &WatchedBranches,
        wait: Duration,
    ) -> Result<Update> {
        let (of_files, of_branches) = tokio::select! {
            biased;
            news = self.news_within(since.clone(), watching, wait) => (Some(news?), None),
            news = self.branch_news_within(since.clone(), branches, wait) => (None, Some(news?)),
        };
        let exact =
            self.at(of_files.as_ref().or(of_branches.as_ref()).ok_or_else(wrong_reply)?.token.clone());
        let branches = match of_branches {
            Some(update) => update.branches,
            None => exact.branch_update_since(since.clone(), branches).await?.branches,
        };
        let update = match of_files {
            Some(update) => update,
            None => exact.update_since(since, watching).await?,
        };
        Ok(Update { branches, ..update })
    }

    /// A change's outcome once no open conflict names it, or `None` if that is not known after `wait`.
    #[ogv_core::boxed]
    pub async fn decided_within(&self, op: OpId, wait: Duration) -> Result<Option<Landed>> {
        if let Ok(landed) = timeout(wait, self.with_timeout(Duration::MAX).wait_for(op)).await {
            return landed.map(Some);
        }
        match self.for_last_look().outcome(op).await {
            Err(error) if error.retryable() => Ok(None),
            landed => Ok(Some(landed?).filter(|landed| landed.conflicts.is_empty())),
        }
    }
}
