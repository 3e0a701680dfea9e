//! Waits that end at a time. Each takes a last look, so that a short wait misses nothing that was there
//! already, and an outage does not pass for silence.

use std::time::Duration;

use ogv_core::{OpId, Result};
use tokio::time::{sleep, timeout};

use crate::watching::hearing::Hearing;
use crate::watching::watch::PACE;
use crate::{Bookmark, Landed, Snapshot, Update, WatchedBranches, Watching, wrong_reply};

/// The last look tries to reach a node for the client's own timeout, but within these bounds.
const LAST_LOOK: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];

impl Snapshot {
    pub(super) fn for_last_look(&self) -> Snapshot {
        self.live().with_timeout(self.timeout().clamp(LAST_LOOK[0], LAST_LOOK[1]))
    }

    /// The first update after `since`, or `None` if there is still none after `wait`.
    pub async fn update_within(
        &self,
        since: impl Into<Bookmark>,
        watching: &Watching,
        wait: Duration,
    ) -> Result<Option<Update>> {
        Ok(Some(self.news_within(since, watching, wait).await?).filter(|update| !update.is_empty()))
    }

    /// The same, but with no news it gives an empty update, whose token is of the last look. Every interface watches by this.
    pub async fn news_within(
        &self,
        since: impl Into<Bookmark>,
        watching: &Watching,
        wait: Duration,
    ) -> Result<Update> {
        self.require_main("watching")?;
        match watching.author {
            Some(author) => self.notices_within(since.into(), author, watching, wait).await,
            None => self.changes_within(since.into(), watching, wait).await,
        }
    }

    #[ogv_core::boxed]
    pub(super) async fn notices_within(
        &self,
        since: Bookmark,
        author: OpId,
        watching: &Watching,
        wait: Duration,
    ) -> Result<Update> {
        self.observe(&since.cut)?;
        let mut hearing = Hearing::new(self, author, &watching.scope, since);
        if !wait.is_zero()
            && let Ok(update) = timeout(wait, hearing.next()).await
        {
            return update;
        }
        Box::pin(hearing.look(&self.for_last_look())).await
    }

    #[ogv_core::boxed]
    async fn changes_within(&self, since: Bookmark, watching: &Watching, wait: Duration) -> Result<Update> {
        let (patient, mut quiet_until) = (self.live().with_timeout(Duration::MAX), since.cut.clone());
        let first = async {
            loop {
                let look = patient.next_update(quiet_until.clone(), watching.clone());
                let update = futures::join!(look, sleep(PACE)).0?;
                if !update.is_empty() {
                    return Ok(update);
                }
                quiet_until = update.token;
            }
        };
        let heard = async move { if wait.is_zero() { None } else { timeout(wait, first).await.ok() } }.await;
        let update = match heard {
            Some(update) => update,
            None => {
                patient.observe(&quiet_until)?;
                self.for_last_look().update_since(quiet_until, watching).await
            }
        };
        Ok(Update { since: since.cut, ..update? })
    }

    /// As [`Snapshot::news_within`], but the events of `branches` also end the wait. Both kinds go up to one cut.
    #[ogv_core::boxed]
    pub async fn all_news_within(
        &self,
        since: Bookmark,
        watching: &Watching,
        branches: &WatchedBranches,
        wait: Duration,
    ) -> Result<Update> {
        let (of_files, of_branches) = tokio::select! {
            biased;
            news = self.news_within(since.clone(), watching, wait) => (Some(news?), None),
            news = self.branch_news_within(since.cut.clone(), branches, wait) => (None, Some(news?)),
        };
        let exact =
            self.at(of_files.as_ref().or(of_branches.as_ref()).ok_or_else(wrong_reply)?.bookmark.cut.clone());
        let branches = match of_branches {
            Some(update) => update.branches,
            None => exact.branch_update_since(since.cut.clone(), branches).await?.branches,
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
