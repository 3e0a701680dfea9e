//! Takes a newer layout, from an admin or from another node, and passes it on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Group, Layout, NodeId, Result, SignedLayout, fail};
use ogv_disk::Disk;
use ogv_store::Store;

use crate::cluster::pact::Pact;
use crate::cluster::peers::Peers;

/// How long a seat is waited for. It is more than the longest round trip between regions.
const PATIENCE: Duration = Duration::from_millis(600);

pub struct Membership {
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub disk: Arc<dyn Disk>,
    /// Held while the layout is replaced. It says whether the disk has refused the present one.
    is_unsaved: tokio::sync::Mutex<bool>,
}

impl Membership {
    pub fn new(peers: Arc<Peers>, store: Arc<Store>, disk: Arc<dyn Disk>) -> Self {
        Self { peers, store, disk, is_unsaved: Default::default() }
    }

    pub fn layout(&self) -> Arc<SignedLayout> {
        self.peers.topology().signed.clone()
    }

    /// Takes a layout that has been chosen, and tells the seats. Stores and feeds carry it to all the others.
    pub async fn spread(&self, layout: SignedLayout) -> Result<()> {
        let is_forced = layout.layout.is_forced_on(self.peers.topology().layout());
        self.follow(layout.clone()).await?;
        let (call, topology) = (Pact::PutLayout(Box::new(layout)).into(), self.peers.topology());
        let groups = &topology.layout().groups;
        let tell = async |&seat: &NodeId| self.peers.call_within::<()>(PATIENCE, seat, &call).await.is_ok();
        let told = join_all(groups.iter().map(|group| join_all(group.seats.iter().map(tell)))).await;
        // On a majority of one group's seats, as an operation would be. Any other disks may all be lost at once.
        let is_saved =
            |(group, told): (&Group, Vec<bool>)| told.iter().filter(|&&it| it).count() >= group.majority();
        if !groups.iter().zip(told).any(is_saved) && !is_forced {
            fail!(NotConfirmed, "too few nodes have the new layout, though it may still spread"; "make the change again");
        }
        Ok(())
    }

    pub fn check(next: &SignedLayout, present: &Layout) -> Result<()> {
        if !next.signature_holds() {
            fail!(BadSignature, "the layout's signature is not its key's");
        }
        next.layout.check_follows(present)
    }

    /// Stores and feeds name their layout's version in every message, and this acts on any difference.
    pub async fn keep_levelling(self: Arc<Self>) {
        self.peers.topology().make_room(&self.disk).await.ok();
        loop {
            let others = self.peers.other_layouts().await;
            join_all(others.into_iter().map(|(node, version)| self.level_layouts(node, version))).await;
        }
    }

    /// Gives the newer layout to this node or to `other`, which has `version`. `None` if this node stays behind.
    pub async fn level_layouts(&self, other: NodeId, version: u64) -> Option<()> {
        let own = self.layout();
        if version > own.layout.version {
            self.follow(self.peers.call_within(PATIENCE, other, &Pact::GetLayout.into()).await.ok()?)
                .await
                .ok()?;
        } else if version < own.layout.version {
            self.peers
                .call_within::<()>(PATIENCE, other, &Pact::PutLayout(Box::new((*own).clone())).into())
                .await
                .ok();
        }
        Some(())
    }

    /// Moves on to `next`, unless this node has it or a later one, and fails unless that is on its disk.
    pub async fn adopt(&self, next: SignedLayout) -> Result<()> {
        self.follow(next).await?;
        let mut is_unsaved = self.is_unsaved.lock().await;
        if *is_unsaved {
            self.peers.topology().save(&self.disk).await?;
            *is_unsaved = false;
        }
        Ok(())
    }

    /// A disk that cannot keep the layout does not hold the node back: it would miss the work of new groups.
    async fn follow(&self, next: SignedLayout) -> Result<()> {
        let mut is_unsaved = self.is_unsaved.lock().await;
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
        Self::check(&next, own.layout())?;
        let topology = Arc::new(own.followed_by(next));
        let saved = topology.save(&self.disk).await;
        *is_unsaved =
            saved.inspect_err(|error| tracing::warn!("the layout cannot be saved: {error}")).is_err();
        tracing::info!(version = topology.layout().version, "adopted a new layout");
        self.peers.set_topology(topology.clone());
        self.store.set_layout(Arc::new(topology.layout().clone()));
        Ok(())
    }
}
