//! Finds the grant of a key, also of one that was granted a moment ago in another region.

use std::sync::Arc;

use ogv_core::{Code, OpId, PublicKey, Result, fail};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::feed::{Feeds, Wait};
use crate::views::LiveView;

pub struct Keys {
    feeds: Arc<Feeds>,
    /// When the node last set out to learn of new grants, and whether it heard of all.
    asked: Mutex<Option<(Instant, bool)>>,
}

impl Keys {
    pub fn new(feeds: Arc<Feeds>) -> Self {
        Self { feeds, asked: Mutex::default() }
    }

    /// The grant that `key` acts under.
    pub async fn authenticate(&self, live: &LiveView, key: PublicKey) -> Result<OpId> {
        let caller = live.view.catalog().caller(key);
        if caller.as_ref().is_err_and(|error| error.code == Code::UnknownKey) {
            Box::pin(self.learn(live, || live.view.catalog().caller(key).is_ok())).await?;
            return live.view.catalog().caller(key);
        }
        caller
    }

    /// A key may have been granted a moment ago in another region. All who wait share one round of asking.
    /// Fails, retryably, if the wanted grant is still unknown and could be where this node cannot see.
    pub async fn learn(&self, live: &LiveView, is_known: impl Fn() -> bool) -> Result<()> {
        let arrived = Instant::now();
        let mut asked = self.asked.lock().await;
        if asked.is_none_or(|(began, _)| began <= arrived) {
            let (began, latest) = (Instant::now(), self.feeds.latest(Wait::Briefly).await);
            *asked = Some((began, live.reach(&latest.cut).await.is_ok() && latest.is_complete));
        }
        if !asked.is_some_and(|(_, heard_all)| heard_all) && !is_known() {
            fail!(
                Unavailable,
                "this node knows no grant of the key, and cannot reach every replica group to be sure; try again"
            );
        }
        Ok(())
    }
}
