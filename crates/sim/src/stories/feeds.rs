//! Hubs and leaves: what they cost, and how quickly they get around a failure.

use super::*;

/// Three regions, each with so many hubs. The other nodes are leaves.
fn with_hubs(hubs: usize, nodes: usize, step: Option<Time>) -> (World, Vec<Client>) {
    cluster(nodes, 3, Placement::Global, |world| {
        let mut layout = world.layout().clone();
        layout.groups.truncate(hubs);
        layout.spread_shards();
        (world.layouts, world.step) = (vec![layout.sign(&world.admin)], step.unwrap_or(world.step));
    })
}

impl World {
    fn has(&self, node: NodeId, saved: &Token) -> bool {
        self.status(node).unwrap().cut.covers(&saved.packs)
    }

    /// A leaf of region r0, its hub, and a client that calls only the leaf.
    fn leaf(&self, admin: &Client) -> (NodeId, NodeId, Client) {
        let hubs = self.layout().hubs("r0");
        let leaf = self.layout().leaves("r0", &hubs)[0];
        (leaf, hubs[0], admin.on_node(leaf))
    }

    /// The longest that any of so many files takes to be saved, and applied on `node`.
    fn slowest_landing(&mut self, client: &Client, node: NodeId, files: std::ops::Range<u32>) -> Time {
        let land = |file| {
            let began = self.now;
            let saved = self.create(0, client, &format!("file{file}"));
            assert!(self.run_until(5000, |world| world.status(node).unwrap().cut.covers(&saved.packs)));
            self.now - began
        };
        files.map(land).max().unwrap()
    }
}

#[test]
fn a_leaf_gets_around_a_frozen_or_dead_hub_quickly_and_goes_back_to_it() {
    for is_frozen in [true, false] {
        let (mut world, clients) = with_hubs(4, 18, Some(1));
        let (leaf, hub, client) = world.leaf(&clients[0]);
        world.slowest_landing(&client, leaf, 0..10);
        let usual = world.slowest_landing(&client, leaf, 10..20);
        match is_frozen {
            true => world.process(hub).unwrap().is_paused = true,
            false => world.cut_power(hub).unwrap(),
        }
        let stall = world.slowest_landing(&client, leaf, 20..30) - usual / 2;
        assert!(stall < 200, "{stall} ms, where a landing takes {usual}");
        world.mend().unwrap();
        world.converge().unwrap();
        world.run_for(2000);
        let before = world.metric(hub.0, "packs_total");
        world.create(0, &client, "last");
        assert_eq!(
            [world.metric(hub.0, "packs_total") - before, world.metric(leaf.0, "store_feeds")],
            [1.0, 0.0]
        );
    }
}

#[test]
fn a_region_that_has_lost_every_hub_still_reads_the_others_work() {
    let (mut world, clients) = with_hubs(5, 30, None);
    let hubs = world.layout().hubs("r0");
    hubs.iter().for_each(|&hub| world.cut_power(hub).unwrap());
    let saved = world.create(1, &clients[1], "new");
    let leaves = world.layout().leaves("r0", &hubs);
    let has_it =
        |world: &World| leaves.iter().all(|&leaf| world.status(leaf).unwrap().cut.covers(&saved.packs));
    assert!(world.run_until(5000, has_it));
    world.create(0, &clients[0].on_node(leaves[0]), "own");
}

#[test]
fn a_leaf_sends_no_more_messages_where_there_are_more_groups() {
    let messages = [(3, 12), (6, 48)].map(|(hubs, nodes)| {
        let (mut world, clients) = with_hubs(hubs, nodes, None);
        let (leaf, ..) = world.leaf(&clients[0]);
        world.run_for(12_000);
        let (before, began) = (world.metric(leaf.0, "feed_messages_total"), world.now);
        (0..30).for_each(|file| _ = world.create(1, &clients[1], &format!("file{file}")));
        (world.metric(leaf.0, "feed_messages_total") - before) * 1000.0 / (world.now - began) as f64
    });
    assert!(messages.iter().all(|&each_second| each_second < 15.0), "{messages:?}");
}

#[test]
fn a_thousand_callers_share_one_round_of_the_latest() {
    let (mut world, clients) = with_hubs(3, 12, Some(1));
    let (_, _, client) = world.leaf(&clients[0]);
    world.wait(0, async move { Ok(client.everything().await?) });
    world.run_for(3000);
    let sent = |world: &World| (0..12).map(|node| world.metric(node, "feed_messages_total")).sum::<f64>();
    let (before, began, client) = (sent(&world), world.now, world.leaf(&clients[0]).2);
    world.wait(
        0,
        async move { Ok(futures::future::try_join_all((0..1000).map(|_| client.everything())).await?) },
    );
    assert!(
        world.now - began < 150 && sent(&world) - before < 120.0,
        "{} ms, {}",
        world.now - began,
        sent(&world) - before
    );
}

/// A client that reaches both sides of a partition must not come to hold a token that neither can serve.
#[test]
fn calls_that_are_answered_on_both_sides_of_a_cut_at_once_leave_the_client_working() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    let client = clients[0].clone();
    world.create(0, &client, "first");
    world.converge().unwrap();
    world.cut_off("r0");
    // Each as if the other side had been slow, and so had been passed over.
    let writes = [0, 1].map(|node| {
        let (client, draft) = (
            client.on_node(NodeId(node)).with_timeout(Duration::from_secs(3)),
            creating(&format!("on{node}")),
        );
        world.spawn(0, async move { Ok(client.send(&client.seal(draft, "")?).await.is_ok()) })
    });
    assert!(writes.map(|write| world.finish("a write", write).unwrap()).contains(&true));
    let began = world.now;
    world.create(0, &client, "next");
    assert!(world.now - began < 5000);
}

/// Cuts off r0 just after one of its views has had a pack of r1 that another has missed. The first then saves a pack that
/// rests on it, which is all that tells the second of it. Gives the token of r1's pack.
fn cut_with_a_view_behind(
    world: &mut World,
    clients: &[Client],
    [copy, behind, ahead]: [NodeId; 3],
) -> Token {
    let others = Vec::from_iter(world.layout().ids().filter(|&id| id != behind));
    others.iter().for_each(|&other| world.separate(behind, other));
    let far = world.create(1, &clients[1], "far");
    assert!(world.run_until(20_000, |world| world.has(ahead, &far)));
    if world.process(copy).is_some() {
        world.kill(copy).unwrap();
        // The pack may be waiting in its connection.
        world.network.reset_at(world.machines[usize::from(copy.0)].site);
    }
    world.network.blocked.clear();
    world.cut_off("r0");
    let (client, rests_on) = (clients[0].on_node(ahead), far.packs.clone());
    client.observe(&far).unwrap();
    world.wait(0, async move {
        let near = creating("near").seal(client.signer(), &About { rests_on, ..client.about("") })?;
        Ok(client.send(&near).await?)
    });
    assert!(!world.has(behind, &far));
    far
}

/// Two regions that write apart, with r0's copy of r1's packs, and its first and second stand-in.
fn with_stand_ins() -> (World, Vec<Client>, [NodeId; 3]) {
    let (world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    let copy = world.layout().groups[1].copies[0];
    let others = Vec::from_iter(world.layout().in_region("r0").filter(|&id| id != copy));
    (world, clients, [copy, others[0], others[1]])
}

#[test]
fn a_stand_in_gets_a_pack_from_a_later_one_in_a_cut() {
    let (mut world, clients, nodes @ [copy, behind, _]) = with_stand_ins();
    world.kill(copy).unwrap();
    world.run_for(6000);
    let far = cut_with_a_view_behind(&mut world, &clients, nodes);
    assert!(world.run_until(5000, |world| world.has(behind, &far)));
}

/// Each stand-in gets a pack, and is told to fetch the next, since its sources have restarted.
#[test]
fn a_copy_that_starts_in_a_cut_gets_what_its_stand_ins_had_before_a_gap() {
    let (mut world, clients, [copy, ..]) = with_stand_ins();
    world.cut_power(copy).unwrap();
    world.run_for(2000);
    world.create(1, &clients[1], "before");
    world.converge().unwrap();
    world.cut_off("r0");
    let saved = world.create(1, &clients[1], "missed");
    for seat in world.layout().groups[1].seats.clone() {
        world.kill(seat).unwrap();
        world.start(seat).unwrap();
    }
    world.run_for(2000);
    world.network.reset(2.0);
    world.network.blocked.clear();
    world.converge().unwrap();
    world.cut_off("r0");
    world.start(copy).unwrap();
    assert!(world.run_until(4000, |world| world.has(copy, &saved)));
}

#[test]
fn a_view_in_a_cut_soon_asks_a_near_holder_again() {
    for pause in [3000, 4000, 5000, 6000, 8000] {
        let (mut world, clients, nodes @ [copy, behind, ahead]) = with_stand_ins();
        let far = cut_with_a_view_behind(&mut world, &clients, nodes);
        world.kill(ahead).unwrap();
        world.run_for(pause);
        assert!(!world.has(behind, &far));
        world.start(copy).unwrap();
        assert!(world.run_until(2000, |world| world.has(behind, &far)), "after {pause} ms");
    }
}

#[test]
fn a_node_that_keeps_pausing_for_moments_waits_only_once_for_the_other_side_of_a_cut() {
    let (mut world, clients) = cluster(2, 2, Placement::Regional, |_| {});
    world.cut_off("r0");
    for second in 0..25 {
        world.run_for(900);
        world.process(NodeId(0)).unwrap().is_paused = true;
        world.run_for(300);
        world.process(NodeId(0)).unwrap().is_paused = false;
        if second >= 20 {
            let (_, took) = world.latest(&clients[0]);
            assert!(took < 1000, "{took} ms");
        }
    }
}
