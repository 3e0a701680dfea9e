//! The feature level that a node tells its clients, which decides what they sign.
//!
//! A view that is being built has not come to the operation that raised the level. A client that believed it would
//! sign in an older format, and land changes to several files with no claim. So such a node asks its peers.

use std::time::Duration;

use futures::future::select_ok;
use ogv_core::api::Health;
use ogv_core::{Level, NodeId, Result, fail};

use crate::cluster::{Condition, Pact};
use crate::rpc::Service;

const ASKED_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(1);

impl Service {
    pub(super) fn level(&self) -> Level {
        let own = self.views.newest().map(|live| live.view.catalog().features().level());
        own.max(self.level_of_peers.get().copied()).unwrap_or_default()
    }

    /// Once is enough, since a level is raised only while every node is there to hear of it.
    pub(super) async fn learn_level(&self) -> Result<()> {
        if self.views.any().is_err() {
            self.level_of_peers.get_or_try_init(|| self.ask_for_level()).await?;
        }
        Ok(())
    }

    async fn ask_for_level(&self) -> Result<Level> {
        for nodes in self.peers.topology().nearest.chunks(ASKED_AT_ONCE) {
            if let Ok((level, _)) = select_ok(nodes.iter().map(|&node| Box::pin(self.level_at(node)))).await {
                return Ok(level);
            }
        }
        fail!(Unavailable, "this node is catching up, and no other says what the feature level is"; "try again")
    }

    async fn level_at(&self, node: NodeId) -> Result<Level> {
        let status: Condition = self.peers.call_within(PATIENCE, node, &Pact::Condition.into()).await?;
        if status.health == Health::Starting {
            fail!(Unavailable, "that node is catching up too");
        }
        Ok(Level(status.metrics.get("feature_level").map_or(0, |&level| level as u8)))
    }
}
