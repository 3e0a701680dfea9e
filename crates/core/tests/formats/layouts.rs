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
