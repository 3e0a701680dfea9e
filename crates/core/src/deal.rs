//! How a region's nodes share the shards.

use std::collections::BTreeSet;

use crate::{Layout, NodeId, Shard, ShardSet};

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
