//! Polls for a group that no feed link brings, as long as one of its holders runs the first release.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::Health;
use ogv_core::{Cut, NodeId, Result, ShardSet};
use ogv_net::{HEDGE_DELAY, hedged, pause_until};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Frontier, Packs};
use crate::cluster::{FeedRequest, Lane, PeerCall};
use crate::feed::Feeds;
use crate::feed::machine::{Input, Stored};
use crate::feed::message::Batch;
use crate::feed::parcel::Parcel;
use crate::feed::tuning::{BRIEFLY, FAR_BEHIND, RETRY};

/// A node that is asked for a link again and again is believed for this long after its last refusal.
const MEMORY: Duration = Duration::from_secs(3);

/// The nodes that have lately refused a feed link, and when.
#[derive(Default)]
pub struct Released(Mutex<BTreeMap<NodeId, Instant>>, Notify);

impl Released {
    pub fn note(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
        self.1.notify_one();
    }

    fn includes(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|at| at.elapsed() < MEMORY)
    }
}

impl Feeds {
    pub(in crate::feed) async fn keep_polling_released_nodes(self: Arc<Self>) {
        let mut polling = BTreeMap::<usize, tokio::task::JoinHandle<()>>::new();
        loop {
            self.released.1.notified().await;
            sleep(RETRY / 5).await;
            polling.retain(|_, task| !task.is_finished());
            for group in (0..self.peers.topology().layout().groups.len()).filter(|&it| self.must_poll(it)) {
                polling.entry(group).or_insert_with(|| tokio::spawn(self.clone().poll(group)));
            }
        }
    }

    fn must_poll(&self, group: usize) -> bool {
        self.peers.topology().holding(group).iter().any(|&holder| self.released.includes(holder))
            && self.machine.lock().is_starved(group)
    }

    async fn poll(self: Arc<Self>, group: usize) {
        let listening = async {
            while self.must_poll(group) {
                let began = Instant::now();
                self.ask_holders(group).await;
                sleep((RETRY / 2).saturating_sub(began.elapsed())).await;
            }
        };
        let pulling = async {
            let mut passed_on = Cut::default();
            loop {
                let began = Instant::now();
                match self.pull(group, &mut passed_on).await {
                    Ok(()) => pause_until(began + self.pace.get()).await,
                    Err(_) => sleep(RETRY).await,
                }
            }
        };
        tokio::select! {
            biased;
            () = listening => {}
            () = pulling => {}
        }
    }

    /// Every acknowledged pack is on a majority of its group's seats, so any majority has heard of it, unless one of
    /// them is recovering.
    async fn ask_holders(&self, index: usize) {
        let (topology, began) = (self.peers.topology(), Instant::now());
        let group = &topology.layout().groups[index];
        let ask = async |holder: NodeId| {
            let answer: Frontier = self.peers.call_within(BRIEFLY, holder, &PeerCall::Frontier).await.ok()?;
            self.membership.level_layouts(holder, answer.layout_version).await?;
            (answer.health != Health::Starting).then_some((group.seats.contains(&holder), answer))
        };
        let mut answers: FuturesUnordered<_> = group.holders().map(ask).collect();
        let (mut known, mut seats, mut ready) = (None::<Cut>, 0, 0);
        while ready < group.majority() && seats < group.seats.len() {
            let Some(answer) = answers.next().await else { break };
            let Some((is_seat, Frontier { saved, health, .. })) = answer else { continue };
            known.get_or_insert_default().join(&saved);
            seats += usize::from(is_seat);
            ready += usize::from(is_seat && health == Health::Ready);
        }
        let as_of = (ready >= group.majority() || seats == group.seats.len()).then_some(began);
        let named = known
            .iter()
            .flat_map(Cut::iter)
            .filter(|it| topology.layout().group_of(it.stream) == Some(index));
        let end = self.machine.lock().end(index);
        let (skipped, coming) = named.partition(|last| last.number > end.get(last.stream) + FAR_BEHIND);
        let batch = Batch { skipped, parcels: Vec::new(), coming };
        let stored =
            Stored { group: index as u16, batch, is_started: known.is_some(), as_of, is_polled: true };
        self.tell(Input::Stored(stored));
    }

    async fn pull(&self, group: usize, passed_on: &mut Cut) -> Result<()> {
        passed_on.join(&self.machine.lock().end(group));
        let (after, shards) = (passed_on.clone(), ShardSet::ALL);
        let call = PeerCall::Packs(FeedRequest { group, shards, after, full: Vec::new(), is_idle: false });
        let route = self.peers.by_distance(self.peers.topology().holding(group));
        let Packs { packs, .. } = hedged(route, HEDGE_DELAY, |to| self.peers.call(to, &call)).await?;
        let parcels = self.cut_all(packs, shards).await?;
        passed_on.extend(parcels.iter().map(|parcel| parcel.position));
        let batch = Batch { parcels, ..Batch::default() };
        self.tell(Input::Stored(Stored {
            group: group as u16,
            batch,
            is_started: true,
            as_of: None,
            is_polled: true,
        }));
        Ok(())
    }

    /// Such a node cannot cut parcels, so it sends whole packs.
    pub(in crate::feed) async fn fetch_from_released(
        &self,
        lane: Lane,
        node: NodeId,
        request: &FeedRequest,
    ) -> Result<Vec<Parcel>> {
        let Packs { packs, .. } = self.peers.call_in(lane, node, &PeerCall::Packs(request.clone())).await?;
        self.cut_all(packs, request.shards).await
    }
}
