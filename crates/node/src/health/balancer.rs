//! Moves shards unasked: those that have no node, those of one that has long been gone, and back to it when it returns.
//! It also retires a group whose disks are filling.
//!
//! One of the first seats watches all nodes, and proposes a layout like an admin. If two ever do, the vote refuses one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ogv_core::api::Health;
use ogv_core::{NodeId, Result, SecretKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{Agreement, Mover, Pact, PeerCall, Vote, other_release};
use crate::health::Status;
use crate::health::balance::Load;
use crate::health::watch::{Answer, PERIOD, Watch};

const PATIENCE: Duration = Duration::from_secs(2);
const WATCHERS: usize = 3;
const ASKED_AT_ONCE: usize = 128;

pub struct Balancer {
    status: Arc<Status>,
    cores: usize,
    /// The seconds that it had used or been robbed of, for each core, when it was last asked; and when that was.
    spent: Mutex<Option<(f64, Instant)>>,
}

impl Balancer {
    pub fn new(status: Arc<Status>, cores: usize) -> Self {
        Self { status, cores, spent: Mutex::default() }
    }

    /// Since the last call. A node that is catching up, or has another layout, has no load to go by.
    pub fn load(&self, layout_version: u64) -> Option<Load> {
        let (status, now) = (self.status.own(), Instant::now());
        let metric = |name: &str| status.metrics.get(name).copied().unwrap_or_default();
        let seconds = metric("cpu_seconds_total") / self.cores as f64 + metric("stolen_seconds_total");
        let before = self.spent.lock().replace((seconds, now)).filter(|(_, at)| now > *at);
        let contested = self.status.views.any().ok().and_then(|live| live.view.most_contested());
        let [stored, used, free] =
            ["store_bytes", "disk_bytes", "disk_free_bytes"].map(|it| metric(it) as u64);
        let load = Load {
            taken: before.map_or(0.0, |(spent, at)| (seconds - spent) / (now - at).as_secs_f64()),
            is_late: self.status.scheduler.is_strained(),
            contested,
            stored,
            used,
            free,
            may_be_seated: self.status.store.may_be_seated(),
        };
        Some(load).filter(|_| status.health == Health::Ready && status.layout_version == layout_version)
    }

    /// The shards of a node that has not answered for `absence` go to others.
    pub async fn run(self: Arc<Self>, agreement: Arc<Agreement>, key: SecretKey, absence: Duration) {
        let mut watch = Watch::default();
        loop {
            sleep(PERIOD).await;
            if !self.is_my_turn().await {
                watch = Watch::default();
            } else if let Err(error) = self.look(&mut watch, &agreement, &key, absence).await {
                tracing::debug!("no shards are moved: {error}");
            }
        }
    }

    async fn is_my_turn(&self) -> bool {
        let (peers, topology) = (&self.status.peers, self.status.peers.topology());
        let seats = topology.layout().groups.iter().flat_map(|group| group.seats.iter().copied());
        // Of different regions, with either placement.
        let mut regions = BTreeSet::new();
        let watchers = Vec::from_iter(
            seats.filter(|&id| regions.insert(&topology.layout().node(id).region)).take(WATCHERS),
        );
        let Some(rank) = watchers.iter().position(|&id| id == peers.me) else { return false };
        for &earlier in &watchers[..rank] {
            if peers.call_within::<Vote>(PATIENCE, earlier, &Pact::Pledge.into()).await.is_ok() {
                return false;
            }
        }
        topology.layout().members().count() > topology.layout().regions().len()
    }

    async fn ask(&self, node: NodeId, layout_version: u64) -> Answer {
        let peers = &self.status.peers;
        match peers.call_within(PATIENCE, node, &PeerCall::Load(layout_version)).await {
            Ok(Some(load)) => Answer::Ready(load),
            Ok(None) => Answer::Unsettled,
            // It is up, and gets no shards until the upgrade is over.
            Err(error) if error == other_release() => Answer::OfOtherRelease,
            // Its load waits for its view's locks, and this for none.
            Err(_) => match peers.call_within::<Vote>(PATIENCE, node, &Pact::Pledge.into()).await {
                Ok(_) => Answer::Slow,
                Err(_) => Answer::Silent,
            },
        }
    }

    async fn look(
        &self,
        watch: &mut Watch,
        agreement: &Agreement,
        key: &SecretKey,
        absence: Duration,
    ) -> Result<()> {
        let topology = self.status.peers.topology();
        let present = topology.layout();
        let ask = async |node| (node, self.ask(node, present.version).await);
        let answers =
            stream::iter(Vec::from_iter(present.members().map(ask))).buffer_unordered(ASKED_AT_ONCE);
        let answers = answers.collect::<BTreeMap<_, _>>().await;
        // A leaf with an old layout may know no address that still works, and so never hear of this one.
        let unsettled = answers.iter().filter(|(_, answer)| matches!(answer, Answer::Unsettled));
        join_all(Vec::from_iter(unsettled.map(|(node, _)| agreement.membership.level_layouts(*node, 0))))
            .await;
        if let Some(mut layout) = watch.look(present, answers, absence, Instant::now()) {
            let moved = Vec::from_iter(
                layout.nodes.iter().zip(&present.nodes).filter(|(a, b)| a != b).map(|it| &it.0.name),
            );
            let retired = layout.groups.iter().zip(&present.groups).position(|(a, b)| a.retired != b.retired);
            tracing::info!(nodes = ?moved, retired, "moving shards, or retiring a group");
            layout.version += 1;
            agreement.set_layout(layout.sign(key), Mover::Node).await?;
        }
        Ok(())
    }
}
