//! When the balancer acts: what it remembers between two looks at all nodes. The time is an argument.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ogv_core::{Layout, NodeId, ShardSet};
use tokio::time::Instant;

use crate::health::balance::{Load, adopt_orphans, crowded, relieve, replace, retire_filling};

pub const PERIOD: Duration = Duration::from_secs(5);
/// A node must be crowded at most of the last so many looks, which are one more for each so many bytes of a region's
/// packs. A move reads all of those, so the crowding should have cost about as much.
const LOOKS: usize = 6;
const BYTES_PER_LOOK: u64 = 1 << 30;
/// With each such look, more of its cores must be taken too: from the first share on, by the second, up to the third.
const NEED: [f64; 3] = [0.45, 0.0125, 0.7];
/// Shards that have lost all their nodes wait this long for one to come back, and for as many more looks.
const ORPHANED: Duration = Duration::from_secs(20);
/// After a move, none follows for this many times as long as it took. A move costs more as history grows.
const REST: u32 = 2;
/// A move is not worth its cost unless it takes this part of some node's pieces away.
const LEAST_PART: u64 = 8;

pub enum Answer {
    Ready(Load),
    /// It is catching up, or has another layout.
    Unsettled,
    OfOtherRelease,
    /// It is up, and too busy to tell its load.
    Slow,
    Silent,
}

#[derive(Default)]
pub struct Watch {
    /// That of the layout at the last look.
    version: u64,
    /// The loads at the last looks since a move at which all nodes were up and settled.
    calm: VecDeque<BTreeMap<NodeId, Load>>,
    /// The last that each node has told, which outlasts a stall.
    told: BTreeMap<NodeId, Load>,
    /// Those that have told one since the last move, and have not been unsettled or silent since.
    settled: BTreeSet<NodeId>,
    silent_since: BTreeMap<NodeId, Instant>,
    moving_since: Option<Instant>,
    rests_until: Option<Instant>,
}

impl Watch {
    /// The layout to propose, if any. The shards of a node that has been silent for `absence` go to others.
    pub fn look(
        &mut self,
        present: &Layout,
        answers: BTreeMap<NodeId, Answer>,
        absence: Duration,
        now: Instant,
    ) -> Option<Layout> {
        let (mut loads, mut is_settled) = (BTreeMap::new(), true);
        if std::mem::replace(&mut self.version, present.version) != present.version {
            self.settled.clear();
            self.calm.clear();
        }
        self.told.retain(|node, _| answers.contains_key(node));
        self.silent_since.retain(|node, _| matches!(answers.get(node), Some(Answer::Silent)));
        for (node, answer) in answers {
            match answer {
                Answer::Ready(load) => _ = (self.told.insert(node, load), self.settled.insert(node)),
                Answer::Slow => {}
                Answer::Unsettled | Answer::OfOtherRelease => _ = self.settled.remove(&node),
                Answer::Silent => {
                    self.settled.remove(&node);
                    self.silent_since.entry(node).or_insert(now);
                    continue;
                }
            }
            let (load, is_unknown) = (self.told.get(&node).cloned(), !self.settled.contains(&node));
            is_settled &= !is_unknown;
            loads.insert(node, Load { is_unknown, ..load.unwrap_or_default() });
        }
        let history =
            self.told.values().map(|load| load.stored).sum::<u64>() / present.regions().len() as u64;
        let more_looks = (history / BYTES_PER_LOOK) as u32;
        let silent_for = |time| {
            self.silent_since.iter().filter(|(_, since)| now - **since >= time).map(|it| *it.0).collect()
        };
        let mut layout = present.clone();
        replace(&mut layout, &silent_for(absence), &loads);
        adopt_orphans(&mut layout, &silent_for(ORPHANED + more_looks * PERIOD), &loads);

        if let Some(since) = self.moving_since.take_if(|_| is_settled) {
            self.rests_until = Some(now + REST * (now - since));
        }
        if is_settled {
            retire_filling(&mut layout, &loads);
        }
        // The neighbours of a node that is down are busy only until it is back.
        let are_all_up = self.silent_since.keys().all(|&id| present.node(id).shards == ShardSet::default());
        if is_settled && are_all_up && layout == *present {
            let looks = LOOKS + more_looks as usize;
            self.calm.push_back(loads);
            self.calm.drain(..self.calm.len().saturating_sub(looks));
            if self.calm.len() == looks && self.rests_until.is_none_or(|time| time <= now) {
                self.even_out(&mut layout, (NEED[0] + NEED[1] * f64::from(more_looks)).min(NEED[2]));
            }
        }
        (layout != *present).then_some(layout)
    }

    pub fn note_move(&mut self, now: Instant) {
        self.moving_since = Some(now);
    }

    /// No node is relieved that has less than the share `need` taken.
    fn even_out(&self, layout: &mut Layout, need: f64) {
        let at_looks = Vec::from_iter(self.calm.iter().map(|loads| crowded(layout, loads)));
        let has_been =
            |node: &NodeId| 4 * at_looks.iter().filter(|it| it.contains(node)).count() >= 3 * at_looks.len();
        let mut crowded =
            BTreeSet::from_iter(at_looks.last().into_iter().flatten().copied().filter(has_been));
        let (mut next, steady) = (layout.clone(), self.steady());
        crowded.retain(|node| steady[node].taken() >= need);
        if crowded.is_empty() {
            return;
        }
        relieve(&mut next, &crowded, &steady);
        let pieces = |node: NodeId, layout: &Layout| {
            layout
                .node(node)
                .shards
                .iter()
                .map(|it| 1 + steady[&node].pieces.get(&it).unwrap_or(&0))
                .sum::<u64>()
        };
        if crowded
            .iter()
            .any(|&it| LEAST_PART * (pieces(it, layout) - pieces(it, &next)) >= pieces(it, layout))
        {
            *layout = next;
        }
    }

    /// The loads over all the calm looks: each node's median shares, and all its pieces.
    fn steady(&self) -> BTreeMap<NodeId, Load> {
        let mut steady = self.calm.back().cloned().unwrap_or_default();
        for (node, load) in &mut steady {
            let mut all = Vec::from_iter(self.calm.iter().filter_map(|look| look.get(node)));
            all.sort_by(|a, b| a.busy.total_cmp(&b.busy));
            load.busy = all[all.len() / 2].busy;
            all.sort_by(|a, b| a.stolen.total_cmp(&b.stolen));
            load.stolen = all[all.len() / 2].stolen;
            load.pieces.clear();
            for (&shard, count) in all.iter().flat_map(|it| &it.pieces) {
                *load.pieces.entry(shard).or_default() += count;
            }
        }
        steady
    }
}

#[cfg(test)]
mod tests;
