//! Which nodes form replica groups, and which keep copies of them.

use bytes::Bytes;

use crate::{ClusterId, Group, Layout, NodeId, NodeInfo, Placement, ShardSet};

/// Tokens grow with the seats, and feeds with groups times sets of shards. So a first layout has at most this
/// many groups, added nodes are seated while fewer than `MOST_GROUPS` take writes, and a region's further
/// nodes share the sets of its first.
const PLANNED_GROUPS: usize = 16;
const MOST_GROUPS: usize = 32;
pub(crate) const SHARD_SETS: usize = 32;
/// The work of a seat, which takes writes and votes, against that of a copy.
const SEAT_WORK: usize = 3;
const COPY_WORK: usize = 2;

impl Layout {
    /// A first layout for nodes given as (name, region, address). Groups get three seats where there are
    /// enough nodes; nodes left over only serve views.
    pub fn plan(
        cluster: ClusterId,
        genesis: Bytes,
        placement: Placement,
        nodes: impl IntoIterator<Item = (String, String, String)>,
    ) -> Layout {
        let (groups, adopted) = Default::default();
        let mut layout =
            Layout { version: 1, cluster, genesis, placement, nodes: Vec::new(), groups, adopted };
        layout.add_nodes_up_to(PLANNED_GROUPS, nodes);
        layout.spread_shards();
        layout
    }

    /// Adds nodes without shards, and seats them in new groups, as far as those are as safe as the first.
    /// Every region gets a copy of every group.
    pub fn add_nodes(&mut self, nodes: impl IntoIterator<Item = (String, String, String)>) {
        self.add_nodes_up_to(MOST_GROUPS, nodes);
    }

    fn add_nodes_up_to(&mut self, groups: usize, nodes: impl IntoIterator<Item = (String, String, String)>) {
        let (first, shards) = (self.nodes.len(), ShardSet::default());
        self.nodes.extend(nodes.into_iter().map(|(name, region, address)| NodeInfo {
            name,
            region,
            address,
            shards,
        }));
        let regions: Vec<Vec<NodeId>> =
            self.regions().iter().map(|name| self.in_region(name).collect()).collect();
        let fresh = regions.iter().map(|all| all.iter().copied().filter(|id| usize::from(id.0) >= first));
        let fresh: Vec<Vec<NodeId>> = fresh.map(Iterator::collect).collect();
        let pools = match self.placement {
            Placement::Regional => fresh,
            Placement::Global => {
                let deepest = fresh.iter().map(Vec::len).max().unwrap_or(0);
                vec![
                    (0..deepest)
                        .flat_map(|row| fresh.iter().filter_map(move |ids| ids.get(row)))
                        .copied()
                        .collect(),
                ]
            }
        };
        let fewest_seats = self.groups.first().map_or(1, |first| first.seats.len());
        let mut possible = Vec::new();
        for (index, pool) in pools.iter().enumerate() {
            for (row, seats) in pool.chunks_exact(pool.len().min(3).max(fewest_seats)).enumerate() {
                let spanned = regions.iter().filter(|ids| ids.iter().any(|id| seats.contains(id))).count();
                if self.placement == Placement::Regional || spanned == regions.len().min(seats.len()) {
                    possible.push((row, index, seats.to_vec()));
                }
            }
        }
        // Where there is no room for all, the pools take turns.
        possible.sort();
        possible.truncate(groups.saturating_sub(self.groups.iter().filter(|group| !group.retired).count()));
        possible.sort_by_key(|&(_, index, _)| index);
        let group = |(_, _, seats)| Group { seats, copies: Vec::new(), retired: false };
        self.groups.extend(possible.into_iter().map(group));
        regions.iter().for_each(|ids| self.place_copies(&ids[..ids.len().min(SHARD_SETS)]));
    }

    pub(crate) fn pack_work(&self, id: NodeId) -> usize {
        let copies = self.groups.iter().filter(|group| group.copies.contains(&id)).count();
        COPY_WORK * copies + SEAT_WORK * usize::from(self.seat_of(id).is_some())
    }

    /// Gives each group that a region lacks to the one of its `nodes` that has the least to do for others.
    fn place_copies(&mut self, nodes: &[NodeId]) {
        for index in 0..self.groups.len() {
            let is_held = |id: &NodeId| {
                self.groups[index].holders().any(|holder| self.node(holder).region == self.node(*id).region)
            };
            if let Some(idlest) =
                nodes.iter().copied().min_by_key(|&id| self.pack_work(id)).filter(|id| !is_held(id))
            {
                self.groups[index].copies.push(idlest);
            }
        }
    }
}
