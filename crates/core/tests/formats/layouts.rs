use ogv_core::*;

/// One node for each letter, in the region of that name.
fn nodes(regions: &str) -> impl Iterator<Item = (String, String, String)> {
    regions.chars().map(|region| (String::new(), region.into(), String::new()))
}

/// Each group as the regions of its seats, then of its copies.
fn groups(placement: Placement, first: &str, added: &str) -> Vec<String> {
    let old = Layout::plan(ClusterId(1), Default::default(), placement, nodes(first));
    let mut layout = old.clone();
    layout.add_nodes(nodes(added));
    layout.spread_shards();
    layout.check_follows(&old).unwrap();
    let regions = |ids: &[NodeId]| ids.iter().map(|&id| &*layout.node(id).region).collect::<String>();
    layout
        .groups
        .iter()
        .map(|group| format!("{}+{}", regions(&group.seats), regions(&group.copies)))
        .collect()
}

#[test]
fn added_nodes_get_seats_only_in_groups_as_safe_as_the_first() {
    assert_eq!(groups(Placement::Global, "abc", "cba"), ["abc+", "abc+"]);
    for added in ["a", "ab", "aaa", "aab"] {
        assert_eq!(groups(Placement::Global, "abc", added), ["abc+"]);
    }
    assert_eq!(groups(Placement::Global, "aaaabc", ""), ["abc+"]);
    assert_eq!(groups(Placement::Regional, "aaabbb", "abbb"), ["aaa+b", "bbb+a", "bbb+a"]);
}

#[test]
fn a_new_region_gets_a_copy_of_every_group() {
    assert_eq!(groups(Placement::Global, "abcabc", "d"), ["abc+d", "abc+d"]);
}

#[test]
fn past_a_size_further_nodes_are_followers() {
    let plan = |placement, rows| {
        Layout::plan(ClusterId(1), Default::default(), placement, nodes(&"abc".repeat(rows)))
    };
    let followers = |layout: &Layout| layout.leaders().iter().flatten().count();
    assert_eq!(followers(&plan(Placement::Global, 32)), 0);
    for placement in [Placement::Global, Placement::Regional] {
        let mut layout = plan(placement, 333);
        layout.check().unwrap();
        assert_eq!((layout.groups.len(), followers(&layout)), (16, 999 - 3 * 32));
        for region in layout.regions() {
            assert!(layout.in_region(&region).filter(|&id| layout.takes_writes(id)).count() >= 15);
        }
        for (node, leader) in layout.nodes.iter().zip(layout.leaders()) {
            let leader = leader.map_or(node, |leader| layout.node(leader));
            assert_eq!((&leader.region, leader.shards), (&node.region, node.shards));
        }
        layout.add_nodes(nodes(&"abc".repeat(100)));
        assert_eq!(layout.groups.len(), 32);
    }
}

fn plan_of(placement: Placement, sizes: [usize; 3]) -> Layout {
    let regions = ["a", "b", "c"].iter().zip(sizes).map(|(name, size)| name.repeat(size)).collect::<String>();
    Layout::plan(ClusterId(1), Default::default(), placement, nodes(&regions))
}

#[test]
fn a_nodes_shards_are_spread_over_every_node_of_each_other_region() {
    for sizes in [[8, 8, 8], [10, 8, 6], [9, 8, 7], [6, 6, 6], [2, 3, 4], [16, 16, 16], [32, 32, 32]] {
        let layout = plan_of(Placement::Global, sizes);
        let size = |node: &NodeInfo| node.shards.iter().count() as f64;
        for (id, node) in layout.ids().zip(&layout.nodes) {
            let alike = layout
                .in_region(&node.region)
                .filter(|&it| layout.takes_writes(it) == layout.takes_writes(id));
            let alike = Vec::from_iter(alike.map(|it| size(layout.node(it))));
            assert!(
                (size(node) - alike.iter().sum::<f64>() / alike.len() as f64).abs() < 1.0,
                "{sizes:?}: {alike:?}"
            );
            for other in layout.nodes.iter().filter(|other| other.region != node.region) {
                let shared = node.shards.iter().filter(|&shard| other.shards.contains(shard)).count() as f64;
                assert!((shared - size(node) * size(other) / 256.0).abs() < 2.0, "{sizes:?}: {shared}");
            }
        }
    }
}

#[test]
fn nodes_without_a_seat_get_more_shards() {
    let layout = plan_of(Placement::Global, [10, 8, 6]);
    let shares =
        |region| Vec::from_iter(layout.in_region(region).map(|id| layout.node(id).shards.iter().count()));
    assert_eq!(shares("a"), [21, 20, 21, 20, 21, 20, 34, 33, 33, 33]);
    assert_eq!(shares("b"), [29, 29, 29, 29, 28, 29, 42, 41]);
    assert_eq!(shares("c"), [43, 43, 42, 43, 43, 42]);
}

#[test]
fn unequal_regions_have_as_many_global_groups_as_the_smallest_has_nodes() {
    assert_eq!(groups(Placement::Global, "aaaaabbbbccc", ""), ["abc+"; 3]);
}

#[test]
fn copies_go_first_to_nodes_without_a_seat() {
    let layout = plan_of(Placement::Regional, [8, 8, 8]);
    for id in layout.ids() {
        let copies = layout.groups.iter().filter(|group| group.copies.contains(&id)).count();
        assert_eq!(copies, if layout.takes_writes(id) { 0 } else { 2 });
    }
}

#[test]
fn a_removed_leader_is_succeeded_by_its_first_follower_and_never_returns() {
    let old = plan_of(Placement::Global, [100, 1, 1]);
    let (leader, mut layout) = (NodeId(1), old.clone());
    layout.remove(leader);
    layout.check_follows(&old).unwrap();
    assert_eq!([1, 33, 65].map(|id| layout.leaders()[id]), [None, None, Some(NodeId(33))]);
    assert!(old.check_follows(&layout).is_err());
    layout.remove(layout.groups[0].seats[0]);
    assert!(layout.check().is_err());
}

#[test]
fn a_hot_shard_goes_to_a_node_without_a_seat_and_counts_as_many() {
    let mut layout = plan_of(Placement::Global, [10, 8, 6]);
    layout.spread_shards_with(&[], &[Shard(7)].into());
    let hosts =
        layout.serving(Shard(7)).map(|id| (layout.takes_writes(id), layout.node(id).shards.iter().count()));
    assert_eq!(Vec::from_iter(hosts), [(false, 9), (false, 18), (true, 20)]);
    for count in [1, 2, 9, 40, 256] {
        let (hot, mut large) = (Shard::all().take(count).collect(), plan_of(Placement::Global, [1, 32, 70]));
        large.spread_shards_with(&[], &hot);
        large.check().unwrap();
        layout.spread_shards_with(&[], &hot);
        assert!(Shard::all().all(|shard| layout.serving(shard).count() == 3));
    }
}
