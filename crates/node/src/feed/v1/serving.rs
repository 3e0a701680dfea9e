//! Answers the polls of nodes of the first release.

use std::time::Duration;

use ogv_core::{Cut, Result};
use tokio::time::timeout;

use super::slice::Slice;
use super::{Fed, Frontier, Packs};
use crate::cluster::FeedRequest;
use crate::feed::tuning::FETCH_BYTES;
use crate::feed::{Feeds, bytes_of};
use crate::work::sized;

/// A poll with nothing to bring is answered after this long, so that silence means trouble.
const WAIT: Duration = Duration::from_millis(100);

impl Feeds {
    pub fn v1_frontier(&self) -> Frontier {
        let layout_version = self.peers.topology().layout().version;
        Frontier { health: self.store.health(), saved: self.store.frontier(), layout_version }
    }

    pub async fn v1_packs(&self, request: &FeedRequest) -> Result<Packs> {
        let news = async {
            loop {
                let changed = self.store.changed().notified();
                if !self.on_offer(request).is_ok_and(|packs| packs.is_empty()) {
                    return;
                }
                changed.await;
            }
        };
        timeout(WAIT, news).await.ok();
        let offered = Cut::from_iter(self.on_offer(request)?);
        let packs = self.read_packs(request).await?;
        Ok(Packs { more: !Cut::from_iter(packs.iter().map(|pack| pack.position)).covers(&offered), packs })
    }

    pub async fn v1_feed(&self, request: &FeedRequest) -> Result<Fed> {
        let (Packs { packs, more }, shards) = (self.v1_packs(request).await?, request.shards);
        let bytes = packs.iter().map(|pack| bytes_of(pack)).sum();
        let slices =
            sized(bytes, move || packs.iter().map(|pack| Slice::cut(pack, shards)).collect::<Result<_>>());
        Ok(Fed { slices: slices.await?, more, is_backlog: more && bytes >= FETCH_BYTES / 8, lags: false })
    }
}
