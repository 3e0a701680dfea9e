//! How a region's nodes share the shards.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::{Group, Layout, NodeId, Placement, Shard, ShardSet};

/// Each region lays the shards out in steps this many times the last one's, and cuts that order into runs. Of
/// all strides, it spreads one region's run most evenly over the runs of the next two, whatever their lengths.
const STRIDE: u8 = 49;
/// A region's work on packs, as a percentage of its work on views.
const PACK_PERCENT: usize = 30;
/// A shard with a hot file is as much work as this many others.
const HOT_WEIGHT: usize = 28;

impl Layout {
    /// Shares the shards out so that a region's nodes all have as much to do. Regions deal them differently, so
    /// that the reads of a node that fails are spread over all the nodes of another region.
    pub fn spread_shards(&mut self) {
        self.spread_shards_with(&[], &BTreeSet::new());
    }

    /// The same, with none for the `spared`, and fewer others for the nodes of the `hot` shards.
    pub fn spread_shards_with(&mut self, spared: &[NodeId], hot: &BTreeSet<Shard>) {
        self.set_owed_shards(&BTreeSet::new());
        spared.iter().for_each(|id| self.nodes[usize::from(id.0)].shards = ShardSet::default());
        for (index, region) in (0..).zip(self.regions()) {
            let ids = Vec::from_iter(self.in_region(&region).filter(|id| !spared.contains(id)));
            ids.iter().for_each(|id| self.nodes[usize::from(id.0)].shards = ShardSet::default());
            let shares = ids.iter().zip(self.shares(&ids)).filter(|(_, share)| *share > 0);
            let (ids, mut shares): (Vec<NodeId>, Vec<_>) = shares.unzip();
            // With more nodes than shards, each has one, and some have the same.
            if shares.len() >= Shard::COUNT {
                shares = vec![1; Shard::COUNT];
            }
            let sets = deal(&shares, hot, STRIDE.wrapping_pow(index));
            for (id, set) in ids.iter().zip(sets.iter().cycle()) {
                self.nodes[usize::from(id.0)].shards = set.iter().copied().collect();
            }
        }
        self.part_shards_from_groups(hot);
    }

    /// Whether `shard` would be served only by the nodes that keep one group's packs, if `to` had it in place of `from`.
    /// No view of it could be built while those are down.
    pub fn would_follow_a_group(&self, shard: Shard, from: NodeId, to: NodeId) -> bool {
        let serving = Vec::from_iter(self.serving(shard).map(|id| if id == from { to } else { id }));
        let has_all = |group: &Group| serving.iter().all(|id| group.holders().any(|holder| holder == *id));
        self.placement == Placement::Global && serving.len() > 1 && self.groups.iter().any(has_all)
    }

    /// Takes a shard from one node, and gives it to another.
    pub fn hand_over(&mut self, shard: Shard, from: NodeId, to: NodeId) {
        let kept = self.node(from).shards.iter().filter(|&other| other != shard).collect();
        self.nodes[usize::from(from.0)].shards = kept;
        self.nodes[usize::from(to.0)].shards = self.node(to).shards.union(&[shard].into_iter().collect());
    }

    /// Trades each shard that follows a group for one of another node. The regions take turns, so that what two nodes
    /// have in common changes little.
    fn part_shards_from_groups(&mut self, hot: &BTreeSet<Shard>) {
        let mut turn = 0;
        for shard in Shard::all().filter(|shard| !hot.contains(shard)) {
            let serving = Vec::from_iter(self.serving(shard));
            if serving.first().is_some_and(|&id| self.would_follow_a_group(shard, id, id)) {
                let mut nodes = serving.iter().cycle().skip(turn).take(serving.len());
                if let Some((from, (to, other))) =
                    nodes.find_map(|&from| Some((from, self.trade_for(shard, from, hot)?)))
                {
                    self.hand_over(shard, from, to);
                    self.hand_over(other, to, from);
                }
                turn += 1;
            }
        }
    }

    /// A neighbour of `from` with a shard to give for its `shard`, so that neither follows a group.
    fn trade_for(&self, shard: Shard, from: NodeId, hot: &BTreeSet<Shard>) -> Option<(NodeId, Shard)> {
        let region = &self.node(from).region;
        // Nodes that share shards must keep the same ones.
        let is_sole = |it| self.serving(it).filter(|&id| self.node(id).region == *region).count() == 1;
        let mut offers = Vec::new();
        for to in
            self.in_region(region).filter(|&to| is_sole(shard) && !self.would_follow_a_group(shard, from, to))
        {
            let fits =
                |&it: &Shard| !hot.contains(&it) && is_sole(it) && !self.would_follow_a_group(it, to, from);
            offers.extend(self.node(to).shards.iter().filter(fits).map(|other| (to, other)));
        }
        let in_common =
            |other| self.serving(shard).filter(|&id| self.node(id).shards.contains(other)).count();
        let has = |id: NodeId, other: NodeId| {
            self.node(id).shards.iter().filter(|&it| self.node(other).shards.contains(it)).count()
        };
        // The pair that gains a shard should have few.
        let crowding = |to, other| {
            let pairs =
                self.serving(shard).map(|id| (id, to)).chain(self.serving(other).map(|id| (id, from)));
            pairs
                .filter(|&(id, _)| self.node(id).region != *region)
                .map(|(id, with)| has(id, with))
                .sum::<usize>()
        };
        offers.into_iter().min_by_key(|&(to, other)| (Reverse(in_common(other)), crowding(to, other)))
    }

    /// The relative size of each set of a region's `nodes`. One that keeps more packs gets less, or none.
    fn shares(&self, nodes: &[NodeId]) -> Vec<usize> {
        let work = Vec::from_iter(nodes.iter().map(|&id| self.pack_work(id)));
        let level = (100 + PACK_PERCENT) * work.iter().sum::<usize>().max(1);
        work.iter().map(|work| level.saturating_sub(PACK_PERCENT * nodes.len() * work)).collect()
    }
}

/// Each hot shard goes to the set with the most room, and the rest fill the room that is left.
fn deal(shares: &[usize], hot: &BTreeSet<Shard>, stride: u8) -> Vec<Vec<Shard>> {
    let mut cold = Vec::from_iter(Shard::all().filter(|shard| !hot.contains(shard)));
    cold.sort_by_key(|shard| shard.0.wrapping_mul(stride));
    // In units of which a shard is the sum of the shares.
    let (unit, weight) = (shares.iter().sum::<usize>(), cold.len() + HOT_WEIGHT * hot.len());
    let mut room = Vec::from_iter(shares.iter().map(|share| (share * weight) as i64));
    let mut sets = vec![Vec::new(); shares.len()];
    for &shard in hot {
        let Some(roomiest) = (0..room.len()).max_by_key(|&at| room[at]) else { break };
        room[roomiest] -= (HOT_WEIGHT * unit) as i64;
        sets[roomiest].push(shard);
    }
    let before = |count: usize| room[..count].iter().map(|&room| room.max(0) as usize).sum::<usize>();
    let start = |at: usize| (cold.len() * before(at)).div_ceil(before(room.len()).max(1));
    sets.iter_mut().enumerate().for_each(|(at, set)| set.extend(&cold[start(at)..start(at + 1)]));
    sets
}
