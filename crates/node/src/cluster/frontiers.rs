//! How far the stores are, as nodes tell each other. Each answer also gives the version of its layout.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::Health;
use ogv_core::{Cut, Group, NodeId, Result, fail};
use ogv_store::Store;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::membership::{Membership, PATIENCE};
use crate::cluster::message::PeerCall;
use crate::cluster::peers::Peers;
use crate::vitals::Vitals;

/// A starved node sends not even heartbeats for seconds. Only one that is silent for this long is taken as cut off.
const SILENCE: Duration = Duration::from_secs(5);
/// The most that a seat which shows life is waited for.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// A seat that is not silent is taken as down once this many calls have failed promptly.
const FAILURES: usize = 3;

/// How long seats are waited for.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    /// For [`PATIENCE`], by a caller that asks again or does without.
    Briefly,
    /// Until each has answered, or is known to be down or cut off.
    WhileAlive,
}

#[derive(Serialize, Deserialize)]
pub struct Frontier {
    saved: Cut,
    health: Health,
    layout_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Latest {
    pub cut: Cut,
    pub heard_every_group: bool,
    /// Enough seats of every group answered, so nothing acknowledged is missing from `cut`.
    pub is_complete: bool,
    /// The first group of which too few did.
    unheard: Option<usize>,
}

impl Latest {
    pub fn require_complete(&self) -> Result<()> {
        match self.unheard {
            Some(group) => fail!(Unavailable, "too few seats of replica group {group} answered"),
            None if !self.is_complete => fail!(Unavailable, "the cluster's layout has just changed"),
            None => Ok(()),
        }
    }
}

pub struct Frontiers {
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub membership: Arc<Membership>,
    pub vitals: Arc<Vitals>,
}

impl Frontiers {
    pub fn own(&self) -> Frontier {
        Frontier {
            health: self.store.health(),
            saved: self.store.frontier(),
            layout_version: self.peers.topology().layout().version,
        }
    }

    /// The saved packs that `holder` has, and its store's health, unless it is starting. Whichever of the two
    /// has the older layout is given the newer.
    pub async fn frontier_of(&self, holder: NodeId, patience: Duration) -> Option<(Cut, Health)> {
        self.ask_frontier(holder, patience).await.filter(|(_, health)| *health != Health::Starting)
    }

    async fn ask_frontier(&self, holder: NodeId, patience: Duration) -> Option<(Cut, Health)> {
        let asked = Instant::now();
        let Frontier { saved, health, layout_version } =
            self.peers.call_within(patience, holder, &PeerCall::Frontier).await.ok()?;
        self.peers.note_round_trip(holder, asked.elapsed());
        self.membership.level_layouts(holder, layout_version).await?;
        self.vitals.hear_of(&saved);
        Some((saved, health))
    }

    /// As [`Self::frontier_of`], but a seat that is only slow is waited for, and asked again.
    async fn frontier_of_living(&self, seat: NodeId) -> Option<(Cut, Health)> {
        let is_cut_off = || self.peers.silence(seat).is_some_and(|time| time >= SILENCE);
        let asking = async {
            let mut failures = 0;
            while failures < FAILURES {
                let asked = Instant::now();
                match self.ask_frontier(seat, LONGEST_WAIT).await {
                    Some(answer) => return Some(answer).filter(|(_, health)| *health != Health::Starting),
                    None if is_cut_off() => break,
                    None if self.peers.silence(seat).is_some() => sleep(PATIENCE / 8).await,
                    None => failures += usize::from(asked.elapsed() < PATIENCE),
                }
            }
            None
        };
        let (mut asking, began) = (std::pin::pin!(asking), Instant::now());
        loop {
            match timeout(PATIENCE, &mut asking).await {
                Ok(answer) => return answer,
                Err(_) if is_cut_off() || began.elapsed() >= LONGEST_WAIT => return None,
                Err(_) => {}
            }
        }
    }

    /// Every acknowledged pack is on a majority of its group's seats, so any majority has heard of it, unless
    /// one of them is recovering.
    pub async fn latest_of_groups(&self, wait: Wait) -> Latest {
        let topology = self.peers.topology();
        let heard = join_all(topology.layout().groups.iter().map(|group| self.latest_of(group, wait))).await;
        let is_same_layout = topology.layout().version == self.peers.topology().layout().version;
        let cut = heard.iter().flatten().flat_map(|(cut, _)| cut.iter()).collect();
        let heard_every_group = is_same_layout && heard.iter().all(Option::is_some);
        let unheard = heard.iter().position(|group| !matches!(group, Some((_, true))));
        Latest { cut, heard_every_group, is_complete: is_same_layout && unheard.is_none(), unheard }
    }

    async fn latest_of(&self, group: &Group, wait: Wait) -> Option<(Cut, bool)> {
        let ask = async |id| match group.seats.contains(&id) {
            true if wait == Wait::WhileAlive => (true, self.frontier_of_living(id).await),
            is_seat => (is_seat, self.frontier_of(id, PATIENCE).await),
        };
        let mut answers: FuturesUnordered<_> = group.holders().map(ask).collect();
        let (mut known, mut seats, mut ready) = (None::<Cut>, 0, 0);
        while let Some((is_seat, answer)) = answers.next().await {
            let Some((saved, health)) = answer else { continue };
            known.get_or_insert_default().join(&saved);
            seats += usize::from(is_seat);
            ready += usize::from(is_seat && health == Health::Ready);
            if ready >= group.majority() || seats == group.seats.len() {
                return known.map(|cut| (cut, true));
            }
        }
        known.map(|cut| (cut, false))
    }
}
