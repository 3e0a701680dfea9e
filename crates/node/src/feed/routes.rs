//! Whom one node asks for each group's packs, and to seal its operations, in order of preference.
//!
//! A region's nodes are ranked, hubs first, and a node relays only to those after it. So feeds form no loop, and
//! no node needs to be elected or told of a failure: each goes down its own list.

use ogv_core::{Layout, NodeId, Placement};

/// A leaf tries so many hubs. If all fail, the first leaves of its hub stand in for it.
const HUBS_TRIED: usize = 3;
/// So many nodes are tried in turn as a stand-in, for a hub or for a group's holder.
const STAND_INS: usize = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Routes {
    pub layout_version: u64,
    pub groups: Vec<GroupRoute>,
    /// Seats that take writes.
    pub writers: Vec<NodeId>,
    /// Links that are kept open, as a connection to another region takes too long to make in a failure.
    pub spares: Vec<NodeId>,
    /// By node: whether it is in this one's region.
    near: Vec<bool>,
    pub is_hub: bool,
    /// Whether other leaves come before this one as stand-ins for its hub.
    pub is_patient: bool,
    /// Whether a region goes on writing when it is cut off.
    pub is_regional: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupRoute {
    pub is_held: bool,
    /// Whether this node may have to stand in for the one copy that a region has, through a partition in which it writes.
    pub is_backup: bool,
    /// Nodes that gather the group's packs for a leaf.
    pub hubs: Vec<NodeId>,
    pub near_holders: Vec<NodeId>,
    /// Hubs, or where they are few, leaves, that fetch from another region when the holders here fail.
    pub stand_ins: Vec<NodeId>,
    /// With regional placement, every other node that may have stood in, before this one or after it.
    pub keepers: Vec<NodeId>,
    pub far_holders: Vec<NodeId>,
}

impl Routes {
    /// `by_distance` puts nodes of nearer regions first.
    pub fn new(layout: &Layout, me: NodeId, by_distance: impl Fn(&[NodeId]) -> Vec<NodeId>) -> Routes {
        let region = &layout.node(me).region;
        let near = Vec::from_iter(layout.nodes.iter().map(|node| node.region == *region));
        let is_near = |id: &NodeId| near[usize::from(id.0)];
        let hubs = layout.hubs(region);
        let leaves = layout.leaves(region, &hubs);
        let own_hub = hubs.iter().position(|&id| id == me);
        let rank = own_hub.or(leaves.iter().position(|&id| id == me)).unwrap_or(0);
        let (row, column) = (rank / hubs.len().max(1), rank % hubs.len().max(1));
        // The leaves of a hub that fails spread over all the others.
        let mut ranked = rotated(&hubs, column);
        if let Some(others) = ranked.get_mut(1..).filter(|others| !others.is_empty()) {
            others.rotate_left(row % others.len());
        }
        let elders = leaves.iter().copied().skip(column).step_by(hubs.len().max(1)).take(row.min(STAND_INS));
        let feeders = Vec::from_iter(ranked.iter().copied().take(HUBS_TRIED).chain(elders));

        let route = |(index, group): (usize, &ogv_core::Group)| {
            let (near, far): (Vec<_>, Vec<_>) = group.holders().partition(is_near);
            let is_held = near.contains(&me);
            let others = rotated(&hubs, index)
                .into_iter()
                .chain(leaves.iter().copied())
                .filter(|id| !near.contains(id));
            let mut keepers: Vec<_> = others.take(STAND_INS + 1).collect();
            let stand_ins: Vec<_> = keepers.iter().copied().take_while(|&id| id != me).collect();
            keepers.retain(|&id| id != me);
            let mut near_holders = rotated(&near, rank);
            near_holders.retain(|&id| id != me);
            let hubs = if own_hub.is_some() || is_held { Vec::new() } else { feeders.clone() };
            let is_backup = layout.placement == Placement::Regional
                && !is_near(&group.seats[0])
                && stand_ins.len() < STAND_INS;
            GroupRoute {
                is_backup,
                is_held,
                hubs,
                near_holders,
                stand_ins,
                keepers,
                far_holders: by_distance(&rotated(&far, rank)),
            }
        };
        let groups = Vec::from_iter(layout.groups.iter().enumerate().map(route));
        let stands_in =
            |route: &&GroupRoute| own_hub.is_some() && !route.is_held && route.stand_ins.is_empty();
        let spares =
            groups.iter().filter(stands_in).flat_map(|route| route.far_holders.first()).copied().collect();

        let mut writers = Vec::from_iter(ranked.into_iter().filter(|&id| layout.takes_writes(id)));
        if writers.is_empty() {
            let all = Vec::from_iter(layout.members().filter(|&id| layout.takes_writes(id)));
            writers = by_distance(&rotated(&all, rank));
        }
        writers.retain(|&id| id != me);
        writers.truncate(HUBS_TRIED);
        Routes {
            layout_version: layout.version,
            groups,
            writers,
            spares,
            is_hub: own_hub.is_some(),
            is_patient: own_hub.is_none() && row > 0,
            is_regional: layout.placement == Placement::Regional,
            near,
        }
    }

    pub fn is_near(&self, node: NodeId) -> bool {
        self.near.get(usize::from(node.0)) == Some(&true)
    }
}

fn rotated(nodes: &[NodeId], by: usize) -> Vec<NodeId> {
    nodes.iter().copied().cycle().skip(by % nodes.len().max(1)).take(nodes.len()).collect()
}
