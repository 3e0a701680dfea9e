//! Finds out how far the whole cluster is.

use crate::cluster::{Latest, PATIENCE, PeerCall, Wait};
use crate::feed::Feeds;
use crate::feed::trail::Source;

impl Feeds {
    /// All that has been acknowledged, as far as the nodes within reach know.
    pub async fn latest(&self, wait: Wait) -> Latest {
        let is_enough = |latest: &Latest| latest.is_complete || wait == Wait::Briefly;
        if let Some(latest) = self.latest_from_leader().await.filter(is_enough) {
            return latest;
        }
        loop {
            let version = self.peers.topology().layout().version;
            let latest = self.frontiers.latest_of_groups(wait).await;
            if is_enough(&latest) || version == self.peers.topology().layout().version {
                return latest;
            }
        }
    }

    /// A follower leaves the asking to a sound leader, which has links to every store already.
    async fn latest_from_leader(&self) -> Option<Latest> {
        let leader = self.peers.topology().leader()?;
        if !matches!(self.newest()?.trail.source(), Source::Leader { late, .. } if late.is_empty()) {
            return None;
        }
        let (version, latest) = self.peers.call_within(2 * PATIENCE, leader, &PeerCall::Latest).await.ok()?;
        self.frontiers.membership.level_layouts(leader, version).await?;
        (version == self.peers.topology().layout().version).then_some(latest)
    }

    /// With the version of the layout whose groups were asked.
    pub async fn latest_for_follower(&self) -> (u64, Latest) {
        (self.peers.topology().layout().version, self.frontiers.latest_of_groups(Wait::Briefly).await)
    }
}
