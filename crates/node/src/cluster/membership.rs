//! Takes a newer layout, from an admin or from another node, and passes it on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Group, NodeId, Result, SignedLayout, fail};
use ogv_disk::{Disk, blocking};
use ogv_store::Store;

use crate::cluster::message::PeerCall;
use crate::cluster::peers::Peers;

/// How long a seat is waited for. It is more than the longest round trip between regions.
const PATIENCE: Duration = Duration::from_millis(600);

pub struct Membership {
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    disk: Arc<dyn Disk>,
    /// Held while the layout is replaced.
    adopting: tokio::sync::Mutex<()>,
}

impl Membership {
    pub fn new(peers: Arc<Peers>, store: Arc<Store>, disk: Arc<dyn Disk>) -> Self {
        Self { peers, store, disk, adopting: Default::default() }
    }

    pub fn layout(&self) -> Arc<SignedLayout> {
        self.peers.topology().signed.clone()
    }

    /// Takes an admin's new layout, and tells the other nodes. Gossip reaches followers, and those that miss it.
    pub async fn set_layout(&self, layout: SignedLayout) -> Result<()> {
        let own = self.layout();
        // A later version is fine: the admin has seen one that has not reached this node.
        if layout != *own && layout.layout.version <= own.layout.version {
            fail!(
                Invalid,
                "the cluster's layout is at version {}; make the change again from that",
                own.layout.version
            );
        }
        self.adopt(layout.clone()).await?;
        let call = PeerCall::PutLayout(Box::new(layout));
        let topology = self.peers.topology();
        let told =
            join_all(topology.principals().map(|id| self.peers.call_within::<()>(PATIENCE, id, &call))).await;
        // On a majority of one group's seats, as an operation would be. Any other disks may all be lost at once.
        let has_it =
            |seat: &&NodeId| topology.principals().zip(&told).any(|(id, it)| id == **seat && it.is_ok());
        let is_saved = |group: &Group| group.seats.iter().filter(has_it).count() >= group.majority();
        if !topology.layout().groups.iter().any(is_saved) {
            fail!(
                NotConfirmed,
                "too few nodes have the new layout, though it may still spread; make the change again"
            );
        }
        Ok(())
    }

    /// Stores and feeds name their layout's version in every message, and this acts on any difference.
    pub async fn keep_levelling(self: Arc<Self>) {
        loop {
            let others = self.peers.other_layouts().await;
            join_all(others.into_iter().map(|(node, version)| self.level_layouts(node, version))).await;
        }
    }

    /// Gives the newer layout to this node or to `other`, which has `version`. `None` if this node stays behind.
    pub async fn level_layouts(&self, other: NodeId, version: u64) -> Option<()> {
        let own = self.layout();
        if version > own.layout.version {
            self.adopt(self.peers.call_within(PATIENCE, other, &PeerCall::GetLayout).await.ok()?)
                .await
                .ok()?;
        } else if version < own.layout.version {
            self.peers
                .call_within::<()>(PATIENCE, other, &PeerCall::PutLayout(Box::new((*own).clone())))
                .await
                .ok();
        }
        Some(())
    }

    /// Moves on to `next`, unless this node has it or a later one.
    pub async fn adopt(&self, next: SignedLayout) -> Result<()> {
        let _one_at_a_time = self.adopting.lock().await;
        let own = self.peers.topology();
        if next == *own.signed || next.layout.version < own.layout().version {
            return Ok(());
        }
        if next.layout.version == own.layout().version {
            fail!(
                Invalid,
                "another change made layout version {} first; make this one again",
                next.layout.version
            );
        }
        if !next.signature_holds() {
            fail!(BadSignature, "the layout's signature is not its key's");
        }
        next.layout.check_follows(own.layout())?;
        let (topology, disk) = (Arc::new(own.followed_by(next)), self.disk.clone());
        let topology = blocking(move || topology.save(&*disk).map(|()| topology)).await?;
        tracing::info!(version = topology.layout().version, "adopted a new layout");
        self.peers.set_topology(topology.clone());
        self.store.set_layout(Arc::new(topology.layout().clone()));
        Ok(())
    }
}
