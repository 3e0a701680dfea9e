//! Moves shards unasked: away from a node that is much busier than its region, and from one that has long been gone.
//! It also retires a group whose disks are filling.
//!
//! One of the first seats watches all nodes, and proposes a layout like an admin. If two ever do, the vote refuses one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use ogv_core::api::Health;
use ogv_core::{NodeId, Result, SecretKey, ShardSet};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{Agreement, Mover, Pact, PeerCall, Vote, other_release};
use crate::health::Status;
use crate::health::balance::{Load, crowded, relieve, replace, replace_last, retire_filling};

const PERIOD: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(2);
/// Shards that have lost all their nodes wait only this long for one to come back.
const ORPHANED: Duration = Duration::from_secs(20);
const WATCHERS: usize = 3;
const ASKED_AT_ONCE: usize = 128;
/// A node must be crowded at so many looks in a row, and at one more for each so many bytes of a region's packs. A
/// move reads all of those, so the crowding should have cost about as much.
const LOOKS: u64 = 3;
const BYTES_PER_LOOK: u64 = 1 << 30;
/// After a move, none follows for this many times as long as it took. A move costs more as history grows.
const REST: u32 = 2;

pub struct Balancer {
    status: Arc<Status>,
    cores: usize,
    /// The process's seconds of CPU when it was last asked, and when that was.
    spent: Mutex<Option<(f64, Instant)>>,
}

/// What a watcher remembers between two looks.
#[derive(Default)]
struct Watch {
    crowded_for: BTreeMap<NodeId, u64>,
    silent_since: BTreeMap<NodeId, Instant>,
    moving_since: Option<Instant>,
    rests_until: Option<Instant>,
}

impl Balancer {
    pub fn new(status: Arc<Status>, cores: usize) -> Self {
        Self { status, cores, spent: Mutex::default() }
    }

    /// Since the last call. A node that is catching up, or has another layout, has no load to go by.
    pub fn load(&self, layout_version: u64) -> Option<Load> {
        let (status, now) = (self.status.own(), Instant::now());
        let metric = |name: &str| status.metrics.get(name).copied().unwrap_or_default();
        let seconds = metric("cpu_seconds_total");
        let before = self.spent.lock().replace((seconds, now)).filter(|(_, at)| now > *at);
        let busy = before
            .map_or(0.0, |(spent, at)| (seconds - spent) / (now - at).as_secs_f64() / self.cores as f64);
        let [stored, used, free] =
            ["store_bytes", "disk_bytes", "disk_free_bytes"].map(|it| metric(it) as u64);
        let load = Load { busy, pieces: self.status.feeds.take_piece_counts(), stored, used, free };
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
        let seats = topology.layout().groups.iter().flat_map(|group| &group.seats).copied();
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

    async fn look(
        &self,
        watch: &mut Watch,
        agreement: &Agreement,
        key: &SecretKey,
        absence: Duration,
    ) -> Result<()> {
        let (peers, topology) = (&self.status.peers, self.status.peers.topology());
        let (present, call) = (topology.layout(), PeerCall::Load(topology.layout().version));
        let ask = async |node| (node, peers.call_within::<Option<Load>>(PATIENCE, node, &call).await);
        let answers =
            stream::iter(Vec::from_iter(present.members().map(ask))).buffer_unordered(ASKED_AT_ONCE);
        let (answers, mut loads, mut is_settled) = (answers.collect::<Vec<_>>().await, BTreeMap::new(), true);
        // A leaf with an old layout may know no address that still works, and so never hear of this one.
        let unsettled = answers.iter().filter(|(_, answer)| matches!(answer, Ok(None)));
        join_all(Vec::from_iter(unsettled.map(|(node, _)| agreement.membership.level_layouts(*node, 0))))
            .await;
        for (node, answer) in answers {
            match answer {
                Ok(load) => {
                    watch.silent_since.remove(&node);
                    is_settled &= load.is_some();
                    loads.insert(node, load.unwrap_or_default());
                }
                // It is up, and nothing is moved for balance until the upgrade is over.
                Err(error) if error == other_release() => {
                    watch.silent_since.remove(&node);
                    is_settled = false;
                }
                Err(_) => _ = watch.silent_since.entry(node).or_insert_with(Instant::now),
            }
        }
        let mut layout = present.clone();
        let silent_for = |time| {
            watch
                .silent_since
                .iter()
                .filter(|(_, since)| since.elapsed() >= time)
                .map(|(node, _)| *node)
                .collect()
        };
        replace(&mut layout, &silent_for(absence), &loads);
        replace_last(&mut layout, &silent_for(ORPHANED), &loads);

        if let Some(since) = watch.moving_since.take_if(|_| is_settled) {
            watch.rests_until = Some(Instant::now() + REST * since.elapsed());
        }
        if is_settled {
            retire_filling(&mut layout, &loads);
        }
        // The neighbours of a node that is down are busy only until it is back.
        let are_all_up = watch.silent_since.keys().all(|&id| present.node(id).shards == ShardSet::default());
        let may_move = is_settled
            && are_all_up
            && layout == *present
            && watch.rests_until.is_none_or(|time| time <= Instant::now());
        let crowded = if may_move { crowded(present, &loads) } else { BTreeSet::new() };
        let looks = |node: NodeId| (node, 1 + watch.crowded_for.get(&node).unwrap_or(&0));
        watch.crowded_for = crowded.into_iter().map(looks).collect();
        let history = loads.values().map(|load| load.stored).sum::<u64>() / present.regions().len() as u64;
        if watch.crowded_for.values().any(|&looks| looks >= LOOKS + history / BYTES_PER_LOOK) {
            watch.crowded_for.keys().for_each(|&node| relieve(&mut layout, node, &loads));
        }
        if layout != *present {
            let moved = Vec::from_iter(
                layout.nodes.iter().zip(&present.nodes).filter(|(a, b)| a != b).map(|it| &it.0.name),
            );
            let retired = layout.groups.iter().zip(&present.groups).position(|(a, b)| a.retired != b.retired);
            tracing::info!(nodes = ?moved, retired, "moving shards, or retiring a group");
            layout.version += 1;
            agreement.set_layout(layout.sign(key), Mover::Node).await?;
            watch.moving_since = Some(Instant::now());
        }
        Ok(())
    }
}
