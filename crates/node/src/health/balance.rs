//! Which shards should move and which groups retire, given how busy and full each node is. It sees no clock and no network.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Group, Layout, NodeId, Placement, Shard, ShardSet};
use serde::{Deserialize, Serialize};

/// A node sheds shards when this share of its cores is taken, and this many times the median of its region, and it has no
/// more than this part of the median's room.
const CROWDED: f64 = 0.45;
const UNEVEN: f64 = 1.25;
const LESS_ROOM: f64 = 0.75;
/// No move for load leaves a receiver with more of its cores taken.
const FULL: f64 = 0.65;
/// A file with so many conflicts open is taken to be hot, however idle its node seems.
const HOT_CONFLICTS: usize = 256;
/// Each node that gains shards has the stores read all of history, so few do at once.
const RECEIVERS: usize = 3;
/// A host is taken to make work at most so many times as slow.
const SLOWEST: f64 = 3.0;
/// A disk is filling when its node's data is this many times its free space.
const FILLING: u64 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The share of its cores that it has used lately.
    pub busy: f64,
    /// The share for which its host has kept them waiting. That grows with its work.
    pub stolen: f64,
    /// It answers but has told no load, so it is the last to get shards.
    #[serde(skip)]
    pub is_unknown: bool,
    /// The most conflicts that are open in one of its files, and the shard of that. Such a file costs far more than
    /// its pieces tell.
    pub contested: Option<(usize, Shard)>,
    /// How many pieces of packs each of its shards has had lately.
    pub pieces: BTreeMap<Shard, u64>,
    /// The bytes of its packs, of all its data, and that are free on its disk.
    pub stored: u64,
    pub used: u64,
    pub free: u64,
    /// See [`Store::may_be_seated`](ogv_store::Store::may_be_seated).
    pub may_be_seated: bool,
}

impl Load {
    pub fn taken(&self) -> f64 {
        self.busy + self.stolen
    }

    /// How much of its cores one more of work takes.
    fn slowness(&self) -> f64 {
        (self.taken() / self.busy.max(f64::EPSILON)).clamp(1.0, SLOWEST)
    }
}

/// The nodes of `region` that answer and have shards, idlest first. One with none has been drained, or is a busy hub.
fn candidates(layout: &Layout, region: &str, loads: &BTreeMap<NodeId, Load>) -> Vec<(NodeId, f64)> {
    let serving = layout.in_region(region).filter(|&id| layout.node(id).shards != ShardSet::default());
    let mut nodes = Vec::from_iter(serving.filter_map(|id| Some((id, loads.get(&id)?.taken()))));
    nodes.sort_by(|a, b| a.1.total_cmp(&b.1));
    nodes
}

/// Those of some candidates that are far busier than most.
fn far_busier(nodes: &[(NodeId, f64)]) -> impl Iterator<Item = NodeId> {
    let median = nodes.get(nodes.len().saturating_sub(1) / 2).map_or(0.0, |it| it.1);
    let least = CROWDED.max(UNEVEN * median).max(1.0 - LESS_ROOM * (1.0 - median));
    nodes.iter().filter(move |it| it.1 >= least).map(|it| it.0)
}

/// The nodes of `region` that may gain shards, those with most room first. One that is far busier than most, or has the
/// hottest file, is among them only if no other is.
fn receivers(layout: &Layout, region: &str, loads: &BTreeMap<NodeId, Load>) -> Vec<NodeId> {
    let nodes = candidates(layout, region, loads);
    let conflicts = nodes.iter().filter_map(|(id, _)| Some((loads[id].contested?.0, *id)));
    let hottest = conflicts.max().filter(|it| it.0 >= HOT_CONFLICTS).map(|it| it.1);
    let spared = BTreeSet::from_iter(far_busier(&nodes).chain(hottest));
    let mut all = Vec::from_iter(nodes.iter().map(|it| it.0).filter(|&id| !has_twin(layout, id)));
    all.sort_by_key(|id| loads[id].is_unknown);
    if all.iter().any(|id| !spared.contains(id)) {
        all.retain(|id| !spared.contains(id));
    }
    all
}

/// The nodes that are far busier than most of their region.
pub fn crowded(layout: &Layout, loads: &BTreeMap<NodeId, Load>) -> BTreeSet<NodeId> {
    let in_region = |region: &String| Vec::from_iter(far_busier(&candidates(layout, region, loads)));
    layout.regions().iter().flat_map(in_region).collect()
}

/// A node's shards with their pieces, busiest last. Its very busiest stays, and so does its most contested, so a hot
/// file gets its node more and more to itself. Each counts for one more, so that shards which are only read cost the same.
fn movable(layout: &Layout, node: NodeId, load: &Load) -> Vec<(u64, Shard)> {
    let pieces = |shard| (load.pieces.get(&shard).map_or(1, |it| 1 + it), shard);
    let mut shards = Vec::from_iter(layout.node(node).shards.iter().map(pieces));
    shards.sort_unstable();
    shards.pop();
    shards.retain(|it| load.contested.is_none_or(|(_, shard)| shard != it.1));
    shards
}

/// Moves shards of some crowded nodes to those of their regions with most room, until either side would be about as busy as
/// the mean. Whichever is busiest gives the next.
pub fn relieve(layout: &mut Layout, crowded: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    for region in layout.regions() {
        let mut taken = BTreeMap::from_iter(candidates(layout, &region, loads));
        if !taken.keys().any(|id| crowded.contains(id)) {
            continue;
        }
        let mean = taken.values().sum::<f64>() / taken.len() as f64;
        let cost_of_piece = |id: NodeId| {
            let pieces =
                loads[&id].pieces.values().sum::<u64>() + layout.node(id).shards.iter().count() as u64;
            loads[&id].busy / pieces as f64
        };
        // A piece costs about what one does at most nodes, where no file is hot.
        let mut costs = Vec::from_iter(taken.keys().map(|&id| cost_of_piece(id)));
        costs.sort_by(f64::total_cmp);
        let giver = |&id: &NodeId| {
            let each = costs[(costs.len() - 1) / 2].min(cost_of_piece(id));
            let shards = movable(layout, id, &loads[&id]).into_iter();
            (id, Vec::from_iter(shards.map(|(pieces, shard)| (each * pieces as f64, shard))))
        };
        let givers = taken.keys().filter(|&&id| crowded.contains(&id) && !has_twin(layout, id));
        let mut givers = BTreeMap::from_iter(givers.map(giver));
        let mut receivers = receivers(layout, &region, loads);
        receivers.retain(|id| !crowded.contains(id));
        receivers.truncate(RECEIVERS);
        while let Some((&from, shards)) = givers.iter_mut().max_by(|a, b| taken[a.0].total_cmp(&taken[b.0])) {
            let Some((cost, shard)) = shards.pop() else {
                givers.remove(&from);
                continue;
            };
            let after = |id: NodeId, cost: f64| (id, taken[&id] + cost * loads[&id].slowness());
            let fit = receivers.iter().filter(|&&to| !layout.would_follow_a_group(shard, from, to));
            let (left, best) =
                (after(from, -cost), fit.map(|&to| after(to, cost)).min_by(|a, b| a.1.total_cmp(&b.1)));
            if let Some(gained) =
                best.filter(|it| it.1 <= FULL.min(UNEVEN * mean) && left.1 >= mean.max(it.1))
            {
                taken.extend([left, gained]);
                layout.hand_over(shard, from, gained.0);
            }
        }
    }
}

/// Gives all the shards of nodes that are `gone` to a few others each.
pub fn replace(layout: &mut Layout, gone: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    let all = BTreeMap::from_iter(gone.iter().map(|&node| (node, layout.node(node).shards)));
    take_over(layout, &all, loads);
}

/// Gives some shards of each of some silent nodes to a few others, unless most of their region is silent too. A twin
/// gives up all or none.
fn take_over(layout: &mut Layout, lost: &BTreeMap<NodeId, ShardSet>, loads: &BTreeMap<NodeId, Load>) {
    for region in layout.regions() {
        let nodes = Vec::from_iter(layout.in_region(&region));
        let answering = nodes.iter().filter(|id| loads.contains_key(id)).count();
        if 2 * answering < nodes.len() || !nodes.iter().any(|id| lost.contains_key(id)) {
            continue;
        }
        let mut turns = receivers(layout, &region, loads).into_iter().cycle();
        for (node, shards) in nodes.into_iter().filter_map(|id| Some((id, lost.get(&id)?))) {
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

/// Gives each shard whose several nodes are all `silent` to one that answers, if each group's packs are within reach.
/// Those nodes keep their other shards, since they may only have stalled.
pub fn adopt_orphans(layout: &mut Layout, silent: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    if !layout.groups.iter().all(|group| group.holders().any(|id| loads.contains_key(&id))) {
        return;
    }
    for &node in silent {
        let is_orphaned = |&shard: &Shard| {
            layout.serving(shard).count() > 1 && layout.serving(shard).all(|id| silent.contains(&id))
        };
        let orphans = ShardSet::from_iter(layout.node(node).shards.iter().filter(is_orphaned));
        if orphans != ShardSet::default() {
            take_over(layout, &[(node, orphans)].into(), loads);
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
        layout.open_groups(|id| loads.get(&id).is_some_and(|it| has_room(it) && it.may_be_seated));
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
            let busy = as_hub + pieces.values().sum::<u64>() as f64 / 1e4;
            (id, Load { busy, pieces, may_be_seated: true, ..Load::default() })
        };
        layout.members().map(load).collect()
    }

    #[test]
    fn a_hot_shard_gets_room_in_a_few_moves_and_then_nothing_moves() {
        let (mut layout, mut moves) = (region_of(12), 0);
        let home = layout.serving(HOT).next().unwrap();
        while let Some(node) = crowded(&layout, &loads(&layout, 0.015, 0.5)).pop_first() {
            let before = layout.clone();
            relieve(&mut layout, &[node].into(), &loads(&before, 0.015, 0.5));
            layout.check_follows(&before).unwrap();
            if layout == before {
                break;
            }
            moves += 1;
            assert!(moves <= 3);
        }
        assert!(moves > 0 && layout.serving(HOT).eq([home]));
        assert!(loads(&layout, 0.015, 0.5).values().all(|load| load.busy < FULL));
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
        relieve(&mut layout, &[NodeId(0)].into(), &before);
        assert!(loads(&layout).values().all(|load| load.busy <= 0.5));
    }

    #[test]
    fn nothing_moves_while_there_is_room_or_where_there_is_none() {
        let layout = region_of(12);
        let mut loads = loads(&layout, 0.003, 0.1);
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
        for (placement, down, is_adopted) in [
            (Placement::Regional, &[2, 5, 8][..], true),
            (Placement::Regional, &[2, 5], false),
            (Placement::Global, &[2, 5, 8], false),
        ] {
            let nodes = (0..9).map(|node| (node.to_string(), (node / 3).to_string(), node.to_string()));
            let mut layout = Layout::plan(ClusterId(1), Default::default(), placement, nodes);
            let (mut loads, silent) =
                (loads(&layout, 0.0, 0.0), BTreeSet::from_iter(down.iter().map(|&id| NodeId(id))));
            loads.retain(|id, _| !silent.contains(id));
            let before = layout.clone();
            adopt_orphans(&mut layout, &silent, &loads);
            layout.check().unwrap();
            assert_eq!(layout != before, is_adopted);
            for shard in Shard::all() {
                let is_orphan = |layout: &Layout| layout.serving(shard).all(|id| silent.contains(&id));
                let moved = layout.serving(shard).filter(|&id| !before.node(id).shards.contains(shard));
                assert_eq!(moved.count(), usize::from(is_adopted && is_orphan(&before)));
                assert!(!is_adopted || !is_orphan(&layout));
            }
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
