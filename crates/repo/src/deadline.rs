//! Waits that end at a time. Each takes a last look, so that a short wait misses nothing that was there
//! already, and an outage does not pass for silence.

use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::{OpId, Result, Token};
use tokio::time::{sleep, timeout};

use crate::watch::PACE;
use crate::{Client, Landed, Update, Watching};

/// How long the last look tries to reach a node.
const LAST_LOOK: Duration = Duration::from_secs(5);

impl Client {
    /// The first update after `since`, or `None` if there is still none after `wait`.
    pub async fn update_within(
        &self,
        since: Token,
        watching: &Watching,
        wait: Duration,
    ) -> Result<Option<Update>> {
        let live = self.live();
        let first = async {
            let (patient, mut from) = (live.with_timeout(Duration::MAX), since.clone());
            loop {
                let update = match watching.author {
                    Some(_) => patient.next_update(from, watching.clone()).await?,
                    None => return patient.watch_for(from, watching.clone()).try_next().await,
                };
                if !update.is_empty() {
                    return Ok(Some(Update { since: since.clone(), ..update }));
                }
                from = update.token;
                sleep(PACE).await;
            }
        };
        if let Ok(update) = timeout(wait, first).await {
            return update;
        }
        live.observe(&since)?;
        let update = live.with_timeout(LAST_LOOK).update_since(since, watching).await?;
        Ok((!update.is_empty()).then_some(update))
    }

    /// A change's outcome once no open conflict names it, or `None` if that is not known after `wait`.
    pub async fn decided_within(&self, op: OpId, wait: Duration) -> Result<Option<Landed>> {
        if let Ok(landed) = timeout(wait, self.with_timeout(Duration::MAX).wait_for(op)).await {
            return landed.map(Some);
        }
        match self.with_timeout(LAST_LOOK).outcome(op).await {
            Err(error) if error.retryable() => Ok(None),
            landed => Ok(Some(landed?).filter(|landed| landed.conflicts.is_empty())),
        }
    }
}
