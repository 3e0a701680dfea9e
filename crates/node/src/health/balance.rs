//! Which shards should move and which groups retire, given how busy and full each node is. It sees no clock and no network.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Group, Layout, NodeId, Placement, Shard, ShardSet};
use serde::{Deserialize, Serialize};

/// A node sheds shards when it uses this share of its cores, and this many times the median of its region.
const CROWDED: f64 = 0.65;
const UNEVEN: f64 = 1.25;
/// Each node that gains shards has the stores read all of history, so few do at once.
const RECEIVERS: usize = 3;
/// A disk is filling when its node's data is this many times its free space.
const FILLING: u64 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The share of its cores that it has used lately.
    pub busy: f64,
    /// How many pieces of packs each of its shards has had lately.
    pub pieces: BTreeMap<Shard, u64>,
    /// The bytes of its packs, of all its data, and that are free on its disk.
    pub stored: u64,
    pub used: u64,
    pub free: u64,
}

/// The nodes of `region` that answer and have shards, idlest first. One with none has been drained, or is a busy hub.
fn candidates(layout: &Layout, region: &str, loads: &BTreeMap<NodeId, Load>) -> Vec<(NodeId, f64)> {
    let serving = layout.in_region(region).filter(|&id| layout.node(id).shards != ShardSet::default());
    let mut nodes = Vec::from_iter(serving.filter_map(|id| Some((id, loads.get(&id)?.busy))));
    nodes.sort_by(|a, b| a.1.total_cmp(&b.1));
    nodes
}

/// In each region that has one, the node that is far busier than most.
pub fn crowded(layout: &Layout, loads: &BTreeMap<NodeId, Load>) -> BTreeSet<NodeId> {
    let in_region = |region: &String| {
        let mut nodes = candidates(layout, region, loads);
        let median = nodes.get(nodes.len().saturating_sub(1) / 2)?.1;
        // One shard cannot be split.
        nodes.retain(|&(id, _)| layout.node(id).shards.iter().count() > 1);
        nodes.last().filter(|(_, busy)| *busy >= CROWDED.max(UNEVEN * median)).map(|(id, _)| *id)
    };
    layout.regions().iter().filter_map(in_region).collect()
}

/// Moves shards of `node` to the idlest of its region, until either would be as busy as the mean. Its busiest stays, so
/// a hot file gets its node more and more to itself. Of the others the busier go first, as that takes the fewest moves.
pub fn relieve(layout: &mut Layout, node: NodeId, loads: &BTreeMap<NodeId, Load>) {
    let (mut others, load) = (candidates(layout, &layout.node(node).region, loads), &loads[&node]);
    let mean = others.iter().map(|(_, busy)| busy).sum::<f64>() / others.len() as f64;
    others.retain(|&(id, _)| id != node);
    // A piece here costs about what one does elsewhere, where no file is hot.
    let pieces_elsewhere = others.iter().flat_map(|(id, _)| loads[id].pieces.values()).sum::<u64>();
    let shards_elsewhere = Shard::COUNT - layout.node(node).shards.iter().count();
    // Each shard counts for one more, so that shards which are only read cost the same.
    let each = others.iter().map(|(_, busy)| busy).sum::<f64>()
        / (pieces_elsewhere + shards_elsewhere as u64).max(1) as f64;
    let pieces = |shard: &Shard| load.pieces.get(shard).map_or(1, |it| 1 + it);
    let mut shards = Vec::from_iter(layout.node(node).shards.iter());
    let each = each.min(load.busy / shards.iter().map(pieces).sum::<u64>() as f64);
    others.retain(|&(id, _)| !has_twin(layout, id));
    others.truncate(if has_twin(layout, node) { 0 } else { RECEIVERS });
    shards.sort_by_key(pieces);
    shards.pop();
    let mut busy = load.busy;
    for shard in shards.into_iter().rev() {
        let cost = each * pieces(&shard) as f64;
        let fit = others.iter_mut().filter(|(to, _)| !layout.would_follow_a_group(shard, node, *to));
        let Some((to, theirs)) = fit.min_by(|a, b| a.1.total_cmp(&b.1)) else { continue };
        if busy - cost >= mean.max(*theirs + cost) && *theirs + cost <= mean * (1.0 + UNEVEN) / 2.0 {
            (busy, *theirs) = (busy - cost, *theirs + cost);
            layout.hand_over(shard, node, *to);
        }
    }
}

/// Gives the shards of nodes that are `gone` to a few others each, unless most of their region is silent too.
pub fn replace(layout: &mut Layout, gone: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    for region in layout.regions() {
        let answering = layout.in_region(&region).filter(|id| loads.contains_key(id)).count();
        if 2 * answering < layout.in_region(&region).count() {
            continue;
        }
        let mut others = candidates(layout, &region, loads);
        others.retain(|&(id, _)| !has_twin(layout, id));
        let mut turns = others.iter().map(|(id, _)| *id).cycle();
        for node in Vec::from_iter(layout.in_region(&region).filter(|id| gone.contains(id))) {
            let shards = layout.node(node).shards;
            if has_twin(layout, node) {
                layout.nodes[usize::from(node.0)].shards = ShardSet::default();
                continue;
            }
            let receivers = Vec::from_iter(turns.by_ref().take(RECEIVERS.min(shards.iter().count())));
            for (shard, &next) in shards.iter().zip(receivers.iter().cycle()) {
                let mut choices = [next].into_iter().chain(receivers.iter().copied());
                let to = choices.find(|&to| !layout.would_follow_a_group(shard, node, to));
                layout.hand_over(shard, node, to.unwrap_or(next));
            }
        }
    }
}

/// Where all of a shard's several nodes are `silent`, replaces one of them. Its shards can be built elsewhere only if
/// each group's packs are within reach.
pub fn replace_last(layout: &mut Layout, silent: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    if !layout.groups.iter().all(|group| group.holders().any(|id| loads.contains_key(&id))) {
        return;
    }
    for &node in silent {
        let is_orphaned =
            |shard| layout.serving(shard).count() > 1 && layout.serving(shard).all(|id| silent.contains(&id));
        if layout.node(node).shards.iter().any(is_orphaned) {
            replace(layout, &[node].into(), loads);
        }
    }
}

/// Retires the group with the fullest seat, if that is filling and another group has twice its room.
pub fn retire_filling(layout: &mut Layout, loads: &BTreeMap<NodeId, Load>) {
    let fullest = |(index, group): (usize, &Group)| {
        let seats = group.seats.iter().map(|seat| loads.get(seat)).collect::<Option<Vec<_>>>()?;
        Some((index, seats.into_iter().min_by_key(|load| load.free)?)).filter(|_| !group.retired)
    };
    let mut groups = Vec::from_iter(layout.groups.iter().enumerate().filter_map(fullest));
    groups.sort_by_key(|(_, load)| load.free);
    let Some(&(index, full)) = groups.first().filter(|(_, it)| it.used > FILLING * it.free) else { return };
    let has_room = |load: &Load| load.free > 2 * full.free;
    // A region that writes by itself must go on doing so.
    let region = |group: usize| &layout.node(layout.groups[group].seats[0]).region;
    let can_take_over =
        |other: usize| layout.placement == Placement::Global || region(other) == region(index);
    if groups.iter().any(|&(other, load)| has_room(load) && can_take_over(other)) {
        layout.groups[index].retired = true;
        layout.open_groups(|id| loads.get(&id).is_some_and(has_room));
    }
}

/// Whether another node of its region has its shards too. Such nodes must keep the same ones.
fn has_twin(layout: &Layout, node: NodeId) -> bool {
    let own = layout.node(node);
    layout.in_region(&own.region).any(|id| id != node && layout.node(id).shards.meets(&own.shards))
}

#[cfg(test)]
mod tests {
    use ogv_core::ClusterId;

    use super::*;

    const HOT: Shard = Shard(200);

    fn region_of(nodes: usize) -> Layout {
        let nodes = (0..nodes).map(|node| (node.to_string(), "r".into(), node.to_string()));
        Layout::plan(ClusterId(1), Default::default(), Placement::Global, nodes)
    }

    /// Each shard takes `each` of a node, and the hot one `hot` more.
    fn loads(layout: &Layout, each: f64, hot: f64) -> BTreeMap<NodeId, Load> {
        let load = |id: NodeId| {
            let costs =
                layout.node(id).shards.iter().map(|it| (it, each + if it == HOT { hot } else { 0.0 }));
            let pieces = BTreeMap::from_iter(costs.map(|(shard, cost)| (shard, (cost * 1e4) as u64)));
            let as_hub = if layout.takes_writes(id) { 0.2 } else { 0.0 };
            (id, Load { busy: as_hub + pieces.values().sum::<u64>() as f64 / 1e4, pieces, ..Load::default() })
        };
        layout.members().map(load).collect()
    }

    #[test]
    fn a_hot_shard_gets_room_in_a_few_moves_and_then_nothing_moves() {
        let (mut layout, mut moves) = (region_of(12), 0);
        let home = layout.serving(HOT).next().unwrap();
        while let Some(node) = crowded(&layout, &loads(&layout, 0.015, 0.5)).pop_first() {
            let before = layout.clone();
            relieve(&mut layout, node, &loads(&before, 0.015, 0.5));
            layout.check_follows(&before).unwrap();
            moves += 1;
            assert!(layout != before && moves <= 3);
        }
        assert!(moves > 0 && layout.serving(HOT).eq([home]));
        assert!(loads(&layout, 0.015, 0.5).values().all(|load| load.busy < CROWDED));
    }

    #[test]
    fn a_node_with_a_few_busy_shards_among_idle_ones_sheds_busy_ones() {
        let mut layout = region_of(8);
        // A busy shard takes a tenth of a node. The first node has eight, and each other three.
        let first_of = |id: NodeId| layout.node(id).shards.iter().take(if id.0 == 0 { 8 } else { 3 });
        let busy = BTreeSet::from_iter(layout.members().flat_map(first_of));
        let loads = |layout: &Layout| {
            let load = |id: NodeId| {
                let own = layout.node(id).shards.iter().filter(|it| busy.contains(it));
                let pieces = BTreeMap::from_iter(own.map(|shard| (shard, 1000)));
                (id, Load { busy: pieces.len() as f64 / 10.0, pieces, ..Load::default() })
            };
            BTreeMap::from_iter(layout.members().map(load))
        };
        let before = loads(&layout);
        assert_eq!(crowded(&layout, &before), [NodeId(0)].into());
        relieve(&mut layout, NodeId(0), &before);
        assert!(loads(&layout).values().all(|load| load.busy <= 0.5));
    }

    #[test]
    fn nothing_moves_while_there_is_room_or_where_there_is_none() {
        let layout = region_of(12);
        let mut loads = loads(&layout, 0.003, 0.3);
        assert_eq!(crowded(&layout, &loads), BTreeSet::new());
        loads.values_mut().for_each(|load| load.busy = 0.85 + load.busy / 4.0);
        assert_eq!(crowded(&layout, &loads), BTreeSet::new());
    }

    #[test]
    fn a_group_is_retired_only_if_its_own_data_fills_a_disk_and_another_has_room() {
        for (used, free, others_free, is_retired) in
            [(21, 4, 12, true), (19, 6, 20, false), (21, 4, 5, false), (1, 1, 12, false)]
        {
            let mut layout = region_of(12);
            let (before, mut loads) = (layout.clone(), loads(&layout, 0.0, 0.0));
            loads.values_mut().for_each(|load| load.free = others_free);
            loads.insert(layout.groups[1].seats[2], Load { used, free, ..Load::default() });
            (0..3).for_each(|_| retire_filling(&mut layout, &loads));
            layout.check_follows(&before).unwrap();
            let retired = Vec::from_iter(layout.groups.iter().map(|group| group.retired));
            assert_eq!(retired, if is_retired { &[false, true, false, false][..] } else { &[false; 3] });
        }
    }

    #[test]
    fn shards_that_have_lost_every_node_move_in_one_region_if_their_packs_are_in_reach() {
        for (placement, down, emptied) in [
            (Placement::Regional, &[2, 5, 8][..], 1),
            (Placement::Regional, &[2, 5], 0),
            (Placement::Global, &[2, 5, 8], 0),
        ] {
            let nodes = (0..9).map(|node| (node.to_string(), (node / 3).to_string(), node.to_string()));
            let mut layout = Layout::plan(ClusterId(1), Default::default(), placement, nodes);
            let (mut loads, silent) =
                (loads(&layout, 0.0, 0.0), BTreeSet::from_iter(down.iter().map(|&id| NodeId(id))));
            loads.retain(|id, _| !silent.contains(id));
            replace_last(&mut layout, &silent, &loads);
            layout.check().unwrap();
            assert_eq!(
                layout.nodes.iter().filter(|node| node.shards == ShardSet::default()).count(),
                emptied
            );
        }
    }

    #[test]
    fn the_shards_of_lost_nodes_go_to_the_rest_unless_most_are_silent() {
        for (size, lost, is_replaced) in [(12, 1, true), (333, 100, true), (12, 7, false)] {
            let mut layout = region_of(size);
            let (mut loads, gone) =
                (loads(&layout, 0.0, 0.0), BTreeSet::from_iter(layout.ids().skip(size - lost)));
            loads.retain(|id, _| !gone.contains(id));
            replace(&mut layout, &gone, &loads);
            layout.check().unwrap();
            assert_eq!(gone.iter().all(|&id| layout.node(id).shards == ShardSet::default()), is_replaced);
        }
    }
}
