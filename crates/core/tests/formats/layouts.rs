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
    assert_eq!(groups(Placement::Regional, "aaabbbbbbb", "abbb"), ["aaa+b", "bbb+a", "bbb+a", "bbb+a"]);
}

#[test]
fn a_new_region_gets_a_copy_of_every_group() {
    assert_eq!(groups(Placement::Global, "abcabc", "d"), ["abc+d", "abc+d"]);
}

#[test]
fn groups_grow_with_a_small_region_and_then_with_its_square_root() {
    let hubs = |placement, size| plan_of(placement, [size; 3]).hubs("a").len();
    assert_eq!(
        [1, 2, 3, 4, 8, 32, 112, 333].map(|size| hubs(Placement::Global, size)),
        [1, 2, 3, 4, 8, 8, 15, 24]
    );
    assert_eq!([1, 3, 8, 12, 112, 333].map(|size| hubs(Placement::Regional, size)), [1, 3, 6, 9, 15, 24]);
    assert_eq!(groups(Placement::Global, &"abc".repeat(32), &"abc".repeat(8)).len(), 9);
}

#[test]
fn in_a_large_region_the_leaves_serve_all_the_files_and_each_has_some() {
    for (placement, size) in [(Placement::Global, 112), (Placement::Global, 333), (Placement::Regional, 333)]
    {
        let layout = plan_of(placement, [size; 3]);
        layout.check().unwrap();
        for id in layout.ids().filter(|id| layout.groups.iter().all(|group| !group.copies.contains(id))) {
            assert_eq!(
                layout.node(id).shards == ShardSet::default(),
                layout.takes_writes(id),
                "{size}: {id:?}"
            );
        }
    }
}

#[test]
fn leaves_form_a_new_group_in_place_of_a_retired_one() {
    let old = plan_of(Placement::Global, [10; 3]);
    let mut layout = old.clone();
    layout.groups[1].retired = true;
    layout.open_groups(|_| true);
    layout.check_follows(&old).unwrap();
    assert_eq!(layout.hubs("a"), [0, 2, 3, 4, 5, 6, 7, 8].map(NodeId));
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
                let even = size(node) * size(other) / 256.0;
                // With two groups, a large part of the shards would follow one, and is traded.
                let slack = if sizes[0] == 2 { 7.0 } else { 2.5 };
                assert!((shared - even).abs() < slack, "{sizes:?}: {shared}");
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
    let layout = plan_of(Placement::Regional, [16; 3]);
    for id in layout.ids() {
        let copies = layout.groups.iter().filter(|group| group.copies.contains(&id)).count();
        assert!(copies <= usize::from(!layout.takes_writes(id)));
    }
}

#[test]
fn a_removed_node_never_returns_and_a_seat_cannot_be_removed() {
    let old = plan_of(Placement::Global, [300, 1, 1]);
    let mut layout = old.clone();
    layout.remove(NodeId(1));
    layout.check_follows(&old).unwrap();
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

#[test]
fn only_losses_from_before_the_first_rescue_are_final() {
    let nodes = [("a".to_string(), "r".to_string(), "a".to_string())];
    let mut layout = Layout::plan(ClusterId(1), Default::default(), Placement::Global, nodes);
    let ([old, new], key) =
        ([1, 2].map(|it| Position { stream: StreamId(it), number: 5 }), PublicKey([7; 32]));
    layout.accept_loss(old);
    layout.set_rescuers(&[key, PublicKey([8; 32])]);
    layout.accept_loss(new);
    assert_eq!(layout.rescuer(), Some(key));
    layout.set_rescuers(&[]);
    layout.check().unwrap();
    assert!(layout.rescuer().is_none() && layout.losses().eq([old, new]) && layout.final_losses().eq([old]));
}

#[test]
fn no_shard_is_served_by_the_seats_of_one_group_alone() {
    for sizes in [[2, 2, 2], [3, 3, 3], [2, 3, 4], [8, 8, 8], [10, 8, 6], [32, 32, 32]] {
        let layout = plan_of(Placement::Global, sizes);
        layout.check().unwrap();
        for group in &layout.groups {
            let outlives = |shard| layout.serving(shard).any(|id| !group.seats.contains(&id));
            assert!(Shard::all().all(outlives), "{sizes:?}: {group:?}");
        }
    }
}

#[test]
fn a_group_that_one_region_can_write_to_alone_has_two_holders_elsewhere() {
    assert_eq!(groups(Placement::Global, "ababab", ""), ["aba+b", "bab+a"]);
    assert_eq!(groups(Placement::Global, "aaa", "bb"), ["aaa+bb"]);
    assert_eq!(groups(Placement::Global, "aaa", "bbcc"), ["aaa+bc"]);
}

#[test]
fn the_home_stays_in_the_first_region_while_that_has_a_group() {
    let mut layout = Layout::plan(ClusterId(1), Default::default(), Placement::Regional, nodes("aaabbbccc"));
    let mut grown = layout.clone();
    grown.add_nodes(nodes("aaa"));
    (layout.groups[0].retired, grown.groups[0].retired) = (true, true);
    assert_eq!([&grown, &layout].map(|it| String::from_iter(it.homes())), ["a", "ab"]);
    assert_eq!([grown.home(), layout.home()], [Some("a"), Some("b")]);
}
