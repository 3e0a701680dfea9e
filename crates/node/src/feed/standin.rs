//! Stands in for a region's copy of another region's group, while that is down or behind.
//!
//! With regional placement a region goes on writing when it is cut off, and its packs rest on whatever its views
//! have. Each view takes only its own part of a pack. So if one took a pack from afar that no node here has whole,
//! the others could not apply what rests on it before the heal. Views therefore go through one node, which keeps
//! the newest packs that it has passed on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Cut, NodeId, Pack, Placement, Position, Result, StreamId};
use ogv_net::hedged;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::cluster::{FeedRequest, Lane, PeerCall, SLOW_HEDGE_DELAY, Topology};
use crate::feed::decoded::bytes_of;
use crate::feed::source::{FEED_BYTES, FEED_WAIT, Fed, Packs, Supply};

const KEPT_BYTES: usize = 128 << 20;
/// A view that waits here for a region that has been cut off does not notice that the copy is back.
const FAR_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StandIn {
    kept: Mutex<Kept>,
    /// By group.
    asking: Mutex<BTreeMap<usize, Arc<Asking>>>,
}

/// One request at a time waits afar for news, and the others share its answer.
#[derive(Default)]
struct Asking {
    turn: tokio::sync::Mutex<()>,
    answered: Notify,
}

#[derive(Default)]
struct Kept {
    packs: BTreeMap<Position, Arc<Pack>>,
    bytes: BTreeMap<StreamId, usize>,
    /// All that has been passed on, or that a view has said it has.
    known: Cut,
}

impl Kept {
    /// Makes room by dropping the oldest of the largest stream, so a view that rebuilds displaces nothing new.
    fn add(&mut self, packs: &[Arc<Pack>]) {
        for pack in packs {
            self.known.add(pack.position);
            if self.packs.insert(pack.position, pack.clone()).is_none() {
                *self.bytes.entry(pack.position.stream).or_default() += bytes_of(pack);
            }
        }
        while self.bytes.values().sum::<usize>() > KEPT_BYTES {
            let (&stream, bytes) =
                self.bytes.iter_mut().max_by_key(|(_, bytes)| **bytes).expect("some are kept");
            let oldest = self.packs.extract_if(Position { stream, number: 0 }.., |_, _| true).next();
            *bytes -= oldest.map_or(0, |(_, pack)| bytes_of(&pack));
        }
    }

    /// The next packs for a view, and whether it also lacks some that are not kept.
    fn after(&self, request: &FeedRequest, topology: &Topology) -> (Packs, bool) {
        let ahead = Vec::from_iter(self.known.iter().filter(|last| request.wants(*last, topology)));
        let (mut found, mut has_gap) = (Packs::default(), false);
        for &last in &ahead {
            let (mut next, mut bytes) = (Position { number: request.after.get(last.stream) + 1, ..last }, 0);
            has_gap |= !self.packs.contains_key(&next);
            while let Some(pack) = self.packs.get(&next).filter(|_| bytes < FEED_BYTES / ahead.len()) {
                (next.number, bytes) = (next.number + 1, bytes + bytes_of(pack));
                found.packs.push(pack.clone());
            }
            found.more |= bytes > 0 && next.number <= last.number;
        }
        (found, has_gap)
    }
}

impl StandIn {
    pub fn known(&self) -> Cut {
        self.kept.lock().known.clone()
    }
}

impl Topology {
    /// This region's stand-in for `group`, if it votes elsewhere and the writes here go on without it.
    pub fn stand_in(&self, group: usize) -> Option<NodeId> {
        let (layout, holders) = (self.layout(), self.holding(group));
        if layout.placement != Placement::Regional || self.is_near(layout.groups[group].seats[0]) {
            return None;
        }
        let copy = holders.iter().copied().filter(|&id| self.is_near(id)).min()?;
        let near = self.nearest.iter().copied().take_while(|&id| self.is_near(id));
        near.filter(|id| !holders.contains(id)).min_by_key(|&id| (self.is_follower(id), id < copy, id))
    }
}

impl Supply {
    /// Whom a view asks for a group's feed, in order.
    pub fn feeders(&self, topology: &Topology, group: usize) -> Vec<NodeId> {
        let mut route = self.peers.by_distance(topology.holding(group));
        if let Some(stand_in) = topology.stand_in(group) {
            route.retain(|&id| topology.is_near(id));
            route.push(stand_in);
        }
        route
    }

    /// Asks one of the feeders. Only if the stand-in fails too does a view go to another region itself.
    pub async fn ask_feeder(&self, lane: Lane, to: NodeId, group: usize, call: &PeerCall) -> Result<Fed> {
        let topology = self.peers.topology();
        if topology.holding(group).contains(&to) {
            return self.peers.call_in(lane, to, call).await;
        }
        let route = [to].into_iter().chain(self.far_holders(&topology, group));
        hedged(route, SLOW_HEDGE_DELAY, |to| self.peers.call_in(lane, to, call)).await
    }

    fn far_holders(&self, topology: &Topology, group: usize) -> Vec<NodeId> {
        let mut route = self.peers.by_distance(topology.holding(group));
        route.retain(|&id| !topology.is_near(id));
        route
    }

    /// The next packs for a view of this region: those that are kept, or else some from afar.
    pub async fn borrow(&self, request: &FeedRequest) -> Result<Packs> {
        let (topology, StandIn { kept, asking }) = (self.peers.topology(), &self.stand_in);
        let at_hand = || kept.lock().after(request, &topology);
        let from_afar = async || {
            // An idle feed's wait would outlast the patience, and the view would then go afar itself.
            let call = PeerCall::Packs(FeedRequest { is_idle: false, ..request.clone() });
            let route = self.far_holders(&topology, request.group);
            let answer =
                hedged(route, FAR_PATIENCE / 2, |to| self.peers.call_within(FAR_PATIENCE, to, &call));
            answer.await.inspect(|found: &Packs| kept.lock().add(&found.packs))
        };
        kept.lock().known.join(&request.after);
        match at_hand() {
            (found, true) => match from_afar().await {
                Err(_) if !found.packs.is_empty() => Ok(found),
                outcome => outcome,
            },
            (found, false) if !found.packs.is_empty() => Ok(found),
            _ => {
                let asking = asking.lock().entry(request.group).or_default().clone();
                if let Ok(_turn) = asking.turn.try_lock() {
                    let outcome = from_afar().await;
                    asking.answered.notify_waiters();
                    return outcome;
                }
                timeout(FEED_WAIT, asking.answered.notified()).await.ok();
                Ok(at_hand().0)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_packs_that_pass_through_displace_no_new_ones() {
        let ops = vec![bytes::Bytes::from(vec![0; KEPT_BYTES / 8])];
        let at = |stream, number| Position { stream: StreamId(stream), number };
        let pack = |position| Arc::new(Pack { position, rests_on: Cut::default(), ops: ops.clone() });
        let (mut kept, newest) = (Kept::default(), [at(1, 100), at(1, 101), at(2, 7)]);
        kept.add(&newest.map(pack));
        (1..50).for_each(|number| kept.add(&[pack(at(1, number))]));
        assert_eq!(kept.packs.len(), 8);
        assert!(newest.iter().all(|position| kept.packs.contains_key(position)));
    }
}
