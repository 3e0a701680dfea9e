//! Which shards should move and which groups retire, given how busy and full each node is. It sees no clock and no network.
//!
//! A node that gains shards has the stores read all of history. So no shard moves for load, which would cost most when there
//! is least to spare. Clients leave a busy node by themselves. See `journal/moving-shards-unasked.md`.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Group, Layout, NodeId, Placement, Shard, ShardSet};
use serde::{Deserialize, Serialize};

/// A file with so many conflicts open is taken to be hot, however idle its node seems.
const HOT_CONFLICTS: usize = 256;
/// So many nodes share the shards of one that is gone.
const RECEIVERS: usize = 3;
/// A disk is filling when its node's data is this many times its free space.
const FILLING: u64 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The share of its cores that it has used lately, or that its host has taken.
    pub taken: f64,
    /// Work waits there, or it has told no load. A node that is starved looks idle by any other measure.
    pub is_late: bool,
    /// The most conflicts that are open in one of its files, and the shard of that.
    pub contested: Option<(usize, Shard)>,
    /// The bytes of its packs, of all its data, and that are free on its disk.
    pub stored: u64,
    pub used: u64,
    pub free: u64,
    /// See [`Store::may_be_seated`](ogv_store::Store::may_be_seated).
    pub may_be_seated: bool,
}

/// The nodes of `region` that have shards. One with none has been drained, or is a busy hub.
fn serving<'a>(layout: &'a Layout, region: &'a str) -> impl Iterator<Item = NodeId> + 'a {
    layout.in_region(region).filter(|&id| layout.node(id).shards != ShardSet::default())
}

/// The nodes of `region` that may gain shards, idlest first. The one with the hottest file is among them only if no other is up.
fn receivers(layout: &Layout, region: &str, loads: &BTreeMap<NodeId, Load>) -> Vec<NodeId> {
    let is_up = |id: &NodeId| loads.contains_key(id) && !has_twin(layout, *id);
    let mut nodes = Vec::from_iter(serving(layout, region).filter(is_up));
    let conflicts = nodes.iter().filter_map(|id| Some((loads[id].contested?.0, *id)));
    let hottest = conflicts.max().filter(|it| it.0 >= HOT_CONFLICTS && nodes.len() > 1).map(|it| it.1);
    nodes.retain(|&id| !loads[&id].is_late && Some(id) != hottest);
    nodes.sort_by(|a, b| loads[a].taken.total_cmp(&loads[b].taken));
    nodes
}

/// Gives all the shards of nodes that are `gone` to a few others each, until they are back.
pub fn replace(layout: &mut Layout, gone: &BTreeSet<NodeId>, loads: &BTreeMap<NodeId, Load>) {
    let mut all = BTreeMap::from_iter(gone.iter().map(|&node| (node, layout.node(node).shards)));
    all.retain(|_, shards| *shards != ShardSet::default());
    take_over(layout, &all, RECEIVERS, loads);
    all.retain(|&node, _| layout.node(node).shards == ShardSet::default());
    if !all.is_empty() {
        layout.set_owed_shards(&layout.owed_shards().into_iter().chain(all.into_keys()).collect());
    }
}

/// Gives one node that was [replaced](replace) and is back its share, from the neighbours that have most. It waits until
/// no node of its region is late.
pub fn give_back(layout: &mut Layout, loads: &BTreeMap<NodeId, Load>) {
    let is_ready = |id: &NodeId| {
        let mut region = layout.in_region(&layout.node(*id).region);
        loads.contains_key(id) && region.all(|it| loads.get(&it).is_none_or(|load| !load.is_late))
    };
    let Some(back) = layout.owed_shards().into_iter().find(is_ready) else { return };
    let others = Vec::from_iter(serving(layout, &layout.node(back).region));
    let count = |layout: &Layout, id: NodeId| layout.node(id).shards.iter().count();
    let mut givers = Vec::from_iter(others.iter().copied().filter(|&id| !has_twin(layout, id)));
    while let Some(&from) = givers.iter().max_by_key(|&&id| count(layout, id))
        && count(layout, from) > count(layout, back) + 1
    {
        let contested = loads.get(&from).and_then(|it| it.contested).map(|it| it.1);
        let fits = |&it: &Shard| Some(it) != contested && !layout.would_follow_a_group(it, from, back);
        match layout.node(from).shards.iter().find(fits) {
            Some(shard) => layout.hand_over(shard, from, back),
            None => givers.retain(|&id| id != from),
        }
    }
    // With more nodes than shards, none has one to give.
    if count(layout, back) == 0
        && let Some(&twin) = others.iter().min_by_key(|&&id| has_twin(layout, id))
    {
        layout.nodes[usize::from(back.0)].shards = layout.node(twin).shards;
    }
    layout.set_owed_shards(&layout.owed_shards());
}

/// Gives some shards of each of some silent nodes to so many others at `most`, unless most of their region is silent too.
/// A twin gives up all or none.
fn take_over(
    layout: &mut Layout,
    lost: &BTreeMap<NodeId, ShardSet>,
    most: usize,
    loads: &BTreeMap<NodeId, Load>,
) {
    for region in layout.regions() {
        let nodes = Vec::from_iter(layout.in_region(&region));
        let answering = nodes.iter().filter(|id| loads.contains_key(id)).count();
        if 2 * answering < nodes.len() || !nodes.iter().any(|id| lost.contains_key(id)) {
            continue;
        }
        let all = receivers(layout, &region, loads);
        let mut turns = all.iter().copied().cycle();
        for (node, shards) in nodes.into_iter().filter_map(|id| Some((id, lost.get(&id)?))) {
            if has_twin(layout, node) {
                layout.nodes[usize::from(node.0)].shards = ShardSet::default();
                continue;
            }
            let receivers = Vec::from_iter(turns.by_ref().take(most.min(shards.iter().count())));
            for (shard, &next) in shards.iter().zip(receivers.iter().cycle()) {
                let mut choices = [next].into_iter().chain(receivers.iter().chain(&all).copied());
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
            take_over(layout, &[(node, orphans)].into(), 1, loads);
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

    fn region_of(nodes: usize) -> Layout {
        let nodes = (0..nodes).map(|node| (node.to_string(), "r".into(), node.to_string()));
        Layout::plan(ClusterId(1), Default::default(), Placement::Global, nodes)
    }

    fn loads(layout: &Layout) -> BTreeMap<NodeId, Load> {
        layout.members().map(|id| (id, Load { may_be_seated: true, ..Load::default() })).collect()
    }

    fn counts(layout: &Layout) -> Vec<usize> {
        layout.members().map(|id| layout.node(id).shards.iter().count()).collect()
    }

    /// A region whose last node has been replaced.
    fn without_the_last(nodes: usize) -> Layout {
        let (mut layout, last) = (region_of(nodes), NodeId(nodes as u16 - 1));
        let mut loads = loads(&layout);
        loads.remove(&last);
        replace(&mut layout, &[last].into(), &loads);
        layout.check_follows(&region_of(nodes)).unwrap();
        assert_eq!(layout.owed_shards(), [last].into());
        layout
    }

    #[test]
    fn a_late_node_gets_no_shards_although_it_is_the_idlest() {
        for late in 1..=3 {
            let (before, mut layout) = (counts(&region_of(4)), region_of(4));
            let load = |id| Load { is_late: id < late, taken: f64::from(id) / 4.0, ..Load::default() };
            replace(&mut layout, &[NodeId(3)].into(), &(0..3).map(|id| (NodeId(id), load(id))).collect());
            assert_eq!(counts(&layout)[..late.into()], before[..late.into()]);
            assert_eq!(counts(&layout)[3] == 0, late < 3);
        }
    }

    #[test]
    fn a_node_that_is_back_gets_its_share_once_its_region_is_calm() {
        for size in [2, 4, 12, 333] {
            let before = without_the_last(size);
            let (mut layout, mut loads) = (before.clone(), loads(&before));
            for is_late in [true, false] {
                loads.insert(NodeId(0), Load { is_late, ..Load::default() });
                give_back(&mut layout, &loads);
                assert_eq!(layout == before, is_late);
            }
            layout.check_follows(&before).unwrap();
            let (then, now) = (counts(&before), counts(&layout));
            assert!(now[size - 1] >= (Shard::COUNT / size).max(1), "{now:?}");
            assert!(then.iter().zip(&now).take(size - 1).all(|(then, now)| now <= then));
            assert_eq!(layout.owed_shards(), BTreeSet::new());
        }
    }

    #[test]
    fn a_node_that_is_drained_while_it_is_away_gets_nothing_back() {
        let mut layout = without_the_last(4);
        layout.spread_shards_with(&[NodeId(3)], &BTreeSet::new());
        let drained = layout.clone();
        give_back(&mut layout, &loads(&drained));
        assert_eq!(layout, drained);
    }

    #[test]
    fn a_retirement_seats_no_node_that_could_not_begin_a_group() {
        let mut layout = region_of(12);
        let (groups, mut loads) = (layout.groups.len(), loads(&layout));
        loads.values_mut().for_each(|load| (load.free, load.may_be_seated) = (12, false));
        loads.insert(layout.groups[1].seats[2], Load { used: 21, free: 4, ..Load::default() });
        retire_filling(&mut layout, &loads);
        assert!(layout.groups[1].retired && layout.groups.len() == groups);
    }

    #[test]
    fn a_group_is_retired_only_if_its_own_data_fills_a_disk_and_another_has_room() {
        for (used, free, others_free, is_retired) in
            [(21, 4, 12, true), (19, 6, 20, false), (21, 4, 5, false), (1, 1, 12, false)]
        {
            let mut layout = region_of(12);
            let (before, mut loads) = (layout.clone(), loads(&layout));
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
                (loads(&layout), BTreeSet::from_iter(down.iter().map(|&id| NodeId(id))));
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
            let (mut loads, gone) = (loads(&layout), BTreeSet::from_iter(layout.ids().skip(size - lost)));
            loads.retain(|id, _| !gone.contains(id));
            replace(&mut layout, &gone, &loads);
            layout.check().unwrap();
            assert_eq!(gone.iter().all(|&id| layout.node(id).shards == ShardSet::default()), is_replaced);
        }
    }
}
