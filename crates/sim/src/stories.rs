//! Single orders of events on a cluster of a chosen shape, for behaviour that no promise's check would notice.

mod backlogs;
mod budgets;
mod claims;
mod doubts;
mod feeds;
mod late;
mod layouts;
mod levels;
mod lists;
mod losses;
mod notes;
mod stalls;
mod watches;

use std::time::Duration;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::Ack;
use ogv_core::{Entry, Layout, Mode, NodeId, Placement, Token};
use ogv_disk::MemoryDisk;
use ogv_edit::{About, Draft};

use crate::process::Time;
use crate::scenario::connect;
use crate::world::{World, describe};

/// A running cluster with the usual tuning, and the admin's client in each region.
fn cluster(
    nodes: usize,
    regions: usize,
    placement: Placement,
    tune: impl FnOnce(&mut World),
) -> (World, Vec<Client>) {
    let mut world = World::new(1);
    let nodes = (0..nodes).map(|node| describe(node, node % regions));
    let layout = Layout::plan(world.layout().cluster, world.genesis.bytes.clone(), placement, nodes);
    (world.layouts, world.tuning) = (vec![layout.sign(&world.admin)], Default::default());
    (world.sound_disk, world.network.distance) = (Default::default(), 30);
    tune(&mut world);
    world.add_machines().unwrap();
    let clients = connect(&mut world).unwrap();
    world.converge().unwrap();
    (world, clients)
}

fn creating(path: &str) -> Draft {
    let mut draft = Draft::new();
    draft.create(Entry { path: path.into(), mode: Mode::File }, "text\n").unwrap();
    draft
}

impl World {
    fn wait<T: Send + 'static>(
        &mut self,
        region: usize,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> T {
        let task = self.spawn(region, work);
        self.finish("a client's call", task).unwrap()
    }

    fn create(&mut self, region: usize, client: &Client, path: &str) -> Token {
        let (client, draft) = (client.clone(), creating(path));
        self.wait(region, async move {
            client.send(&client.seal(draft, "")?).await?;
            Ok(client.token())
        })
    }

    fn metric(&self, node: u16, name: &str) -> f64 {
        self.status(NodeId(node)).unwrap().metrics[name]
    }

    fn cut_off(&mut self, region: &str) {
        let layout = self.layout().clone();
        for other in layout.ids().filter(|&id| layout.node(id).region != region) {
            layout.in_region(region).for_each(|node| self.separate(node, other));
        }
    }

    /// Asks one node, and gives its token and how long that took.
    fn latest(&mut self, client: &Client) -> (Token, Time) {
        let (client, began) = (client.on_node(NodeId(0)), self.now);
        (self.wait(0, async move { Ok(client.latest().await?) }), self.now - began)
    }
}

#[test]
fn latest_waits_for_seats_that_are_far_slower_than_usual() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    // A dial here takes no time, so any farther, each connection would be replaced before its first heartbeat.
    world.network.distance = 500;
    let saved = world.create(1, &clients[1], "new");
    assert!(world.latest(&clients[0]).0.packs.covers(&saved.packs) && clients[0].is_complete());
}

#[test]
fn latest_waits_for_seats_that_stall_for_seconds() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    world.cut_off("r1");
    let saved = world.create(1, &clients[1], "new");
    let asker = clients[0].on_node(NodeId(0));
    let asking = world.spawn(0, async move { Ok(asker.latest().await?) });
    world.run_for(3000);
    world.network.blocked.clear();
    assert!(world.finish("asking", asking).unwrap().packs.covers(&saved.packs) && clients[0].is_complete());
}

#[test]
fn latest_is_prompt_in_a_long_cut_and_says_that_it_is_incomplete() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    world.cut_off("r1");
    for _ in 0..5 {
        world.run_for(7300);
        assert!(world.latest(&clients[0]).1 < 1000 && !clients[0].is_complete());
    }
    world.network.blocked.clear();
    world.run_for(2000);
    assert!(world.latest(&clients[0]).1 < 1000 && clients[0].is_complete());
}

#[test]
fn an_empty_disk_keeps_no_shards_for_the_old_layout_that_it_starts_from() {
    let (mut world, clients) = cluster(6, 3, Placement::Global, |_| {});
    let (first, mut layout) = (world.layouts[0].clone(), world.layout().clone());
    layout.version += 1;
    let shards = layout.nodes[0].shards;
    layout.nodes[0].shards = std::mem::replace(&mut layout.nodes[3].shards, shards);
    let (next, admin) = (layout.sign(&world.admin), clients[0].clone());
    world.layouts = vec![next.clone()];
    world.wait(0, async move { Ok(admin.set_layout(next).await.map(drop)?) });
    world.converge().unwrap();

    // With its neighbour down, the region never serves all its shards, so any that it had served would stay.
    [0, 3].into_iter().for_each(|node| world.kill(NodeId(node)).unwrap());
    (world.machine(NodeId(0)).disk, world.layouts) = (MemoryDisk::new(1), vec![first]);
    world.cut_off("r0");
    world.start(NodeId(0)).unwrap();
    world.run_for(500);
    // It hears of the layout from one node, which is too few to catch up from.
    world.network.blocked.retain(|&(from, to)| ![(0, 1), (1, 0)].contains(&(from, to)));
    world.run_for(5000);
    world.network.blocked.clear();
    world.run_for(10_000);
    assert_eq!(world.status(NodeId(0)).unwrap().health, ogv_core::api::Health::Ready);
    assert_eq!(world.metric(0, "view_shards"), 128.0);
}

/// Each view takes only its part of a pack, so one that went afar itself could get ahead of its region.
#[test]
fn an_idle_view_keeps_to_its_stand_in() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    let layout = world.layout().clone();
    let copy = layout.groups[1].copies[0];
    let views = Vec::from_iter(layout.in_region(&layout.node(copy).region).filter(|&id| id != copy));
    world.kill(copy).unwrap();
    for round in 0..12 {
        world.run_for(6000 + 170 * round);
        let saved = world.create(1, &clients[1], &format!("file{round}"));
        let has_it = |world: &World, id: &NodeId| world.status(*id).unwrap().cut.covers(&saved.packs);
        assert!(world.run_until(4000, |world| views.iter().any(|id| has_it(world, id))));
        world.cut_off("r0");
        assert!(world.run_until(4000, |world| views.iter().all(|id| has_it(world, id))), "round {round}");
        world.network.blocked.clear();
    }
}

/// Nodes that wake while another's audit is under way leave it to that one.
#[test]
fn one_node_audits_at_a_time() {
    let tune = |world: &mut World| world.tuning.audit_interval = Duration::from_secs(2);
    let (mut world, clients) = cluster(9, 3, Placement::Global, tune);
    world.network.distance = 300;
    let (began, before) = (world.now, world.metric(0, "audits_total"));
    for round in 0..40 {
        world.create(0, &clients[0], &format!("file{round}"));
    }
    let audits = (world.metric(0, "audits_total") - before) as u64;
    // An audit takes two round trips of about 750 ms before its verdict.
    assert!((5..=(world.now - began) / 1500).contains(&audits), "{audits} in {} ms", world.now - began);
}

/// Node 0 hears from nobody but its neighbour, node 3, and so answers that one promptly from a past that grows older.
/// Gives a client of another region that writes to node 0's group.
fn cluster_with_a_stale_node() -> (World, Vec<Client>, Client) {
    let (mut world, clients) = cluster(6, 3, Placement::Global, |_| {});
    [1, 2, 4, 5].into_iter().for_each(|far| world.separate(NodeId(0), NodeId(far)));
    let group = world.layout().groups.iter().find(|group| group.seats.contains(&NodeId(0))).unwrap();
    let writer = clients[1].on_node(*group.seats.iter().find(|seat| seat.0 % 3 == 1).unwrap());
    for round in 0..30 {
        world.create(1, &writer, &format!("early{round}"));
    }
    world.run_for(2000);
    (world, clients, writer)
}

#[test]
fn a_view_loses_no_time_on_a_store_that_is_behind_it() {
    let (mut world, _, writer) = cluster_with_a_stale_node();
    for round in 0..40 {
        let saved = world.create(1, &writer, &format!("file{round}"));
        let has_it = |world: &World| world.status(NodeId(3)).unwrap().cut.covers(&saved.packs);
        assert!(world.run_until(250, has_it), "round {round}");
    }
}

#[test]
fn a_parent_is_found_though_the_nearest_index_is_behind() {
    let (mut world, clients, writer) = cluster_with_a_stale_node();
    for round in 0..8 {
        let (writer, parent) = (writer.clone(), creating(&format!("parent{round}")));
        let op = world.wait(1, async move { Ok(writer.send(&writer.seal(parent, "")?).await?.op) });
        let client = clients[0].on_node(NodeId(3)).without_retries();
        let about = About { after: vec![Ack { op, receipt: Default::default() }], ..client.about("") };
        let child = creating(&format!("child{round}")).seal(client.signer(), &about).unwrap();
        let began = world.now;
        world.wait(0, async move { Ok(client.send(&child).await?) });
        assert!(world.now - began < 1500, "round {round}");
    }
}

#[test]
fn tags_wait_only_for_rivals_for_their_names() {
    let (mut world, clients) = cluster(3, 3, Placement::Global, |_| {});
    let (admin, began) = (clients[0].clone(), world.now);
    let saved = world.wait(0, async move {
        let send = async |n: u8| {
            let (name, frontier) = (format!("v{}", n / 2), ogv_core::Hash::of(&[n]));
            let tag = ogv_core::Body::Tag(ogv_core::Tag { name, cut: Default::default(), frontier });
            admin.submit(vec![admin.signer().sign(tag, &admin.about(""))?.submission()]).await
        };
        Ok(futures::future::join_all((0..60).map(send)).await)
    });
    assert!(saved.chunks(2).all(|rivals| rivals[0].is_ok() != rivals[1].is_ok()), "{saved:?}");
    assert!(world.now - began < 2000);
}

#[test]
fn a_tag_is_acknowledged_in_the_end_to_a_client_that_can_wait_for_one_look_abroad() {
    let (mut world, clients) = cluster(6, 2, Placement::Regional, |_| {});
    world.network.distance = 200;
    world.run_for(3000);
    let (_, look) = world.latest(&clients[0]);
    let admin = clients[0].on_node(NodeId(0)).with_timeout(Duration::from_millis(look * 3 / 2));
    let (name, frontier) = ("v1".into(), ogv_core::Hash::of(&[1]));
    let tag = ogv_core::Body::Tag(ogv_core::Tag { name, cut: Default::default(), frontier });
    let tag = admin.signer().sign(tag, &admin.about("")).unwrap();
    world.wait(0, async move {
        while crate::agent::excuse(admin.submit(vec![tag.submission()]).await)?.is_none() {}
        Ok(())
    });
}

#[test]
fn a_write_is_not_refused_for_good_by_a_view_that_cannot_read_its_grant() {
    let (mut world, clients) = cluster(3, 3, Placement::Global, |_| {});
    let (admin, key) = (clients[0].on_node(NodeId(0)), ogv_core::SecretKey::from_seed([7; 32]));
    let (name, kind) = ("bot".into(), ogv_core::Kind::Agent);
    let grant = ogv_core::Grant { key: key.public(), name, kind, admin: false, vouch: false };
    let granter = admin.clone();
    let bot = world.wait(0, async move {
        granter.grant(grant).await?;
        Ok(granter.cluster().client(key).await?)
    });
    // After a commit and a restart, it has only the admin's grant in memory.
    world.run_for(11_000);
    world.kill(NodeId(0)).and_then(|()| world.start(NodeId(0))).and_then(|()| world.converge()).unwrap();
    world.latest(&admin);
    let disk: &dyn ogv_disk::Disk = &world.machine(NodeId(0)).disk;
    let table = format!("views/{}/table", disk.list("views").unwrap()[0]);
    for name in disk.list(&table).unwrap() {
        let file = disk.open(&format!("{table}/{name}")).unwrap();
        file.free(0, file.size().unwrap());
    }

    let write = bot.signer().sign(ogv_core::Body::Edits(Vec::new()), &bot.about("")).unwrap().submission();
    let outcome = world.wait(0, async move { Ok(admin.submit(vec![write]).await) });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn a_change_that_was_passed_to_several_nodes_is_not_refused_on_the_word_of_one() {
    let (mut world, clients) = cluster(6, 3, Placement::Regional, |_| {});
    for (home, other) in [0, 1, 3].into_iter().flat_map(|home| [(home, 2), (home, 5)]) {
        world.separate(NodeId(home), NodeId(other));
    }
    world.kill(NodeId(4)).unwrap();
    world.machine(NodeId(4)).disk = MemoryDisk::new(0);
    world.start(NodeId(4)).unwrap();
    world.separate(NodeId(4), NodeId(1));
    world.run_for(6000);
    // Node 4 has no view, so it passes the change on. It hears only the nodes that are cut off from the home.
    let client = clients[1].on_node(NodeId(4)).with_timeout(Duration::from_secs(3));
    let asker = client.clone();
    world.wait(1, async move { Ok(asker.welcome().await?) });
    [0, 1, 3].into_iter().for_each(|node| world.block(NodeId(node), NodeId(4)));
    let mut draft = creating("a");
    draft.create(Entry { path: "b".into(), mode: Mode::File }, "text\n").unwrap();
    // Those are slow, so the home gets a copy whichever node is asked first.
    [2, 5].into_iter().for_each(|node| world.process(NodeId(node)).unwrap().is_paused = true);
    let sending = world.spawn(1, async move { Ok(client.send(&client.seal(draft, "")?).await.map(drop)) });
    world.run_for(1000);
    [2, 5].into_iter().for_each(|node| world.process(NodeId(node)).unwrap().is_paused = false);
    let told = world.finish("the change", sending).unwrap();

    world.run_for(3000);
    let reader = clients[0].clone();
    world.wait(0, async move { Ok(reader.read_path("b").await?) });
    assert_eq!(told.unwrap_err().code, ogv_core::Code::NotConfirmed);
}

#[test]
fn a_node_that_is_behind_calls_no_change_unsaved_that_it_has_passed_on() {
    let (mut world, clients) = cluster(9, 3, Placement::Regional, |_| {});
    world.cut_off("r1");
    world.run_for(6000);
    let client = clients[2].on_node(NodeId(2)).with_timeout(Duration::from_secs(20));
    client.observe(&world.create(1, &clients[1].on_node(NodeId(1)), "far")).unwrap();
    let mut draft = creating("a");
    draft.create(Entry { path: "b".into(), mode: Mode::File }, "text\n").unwrap();
    let sending = world.spawn(2, async move { Ok(client.send(&client.seal(draft, "")?).await.map(drop)) });
    world.run_for(600);
    // A neighbour of node 2 catches up and takes the change to the home, but its answer is lost.
    world.network.blocked.clear();
    (0..9).filter(|&node| node != 2).for_each(|node| world.block(NodeId(node), NodeId(2)));
    world.run_for(4000);
    let reader = clients[0].on_node(NodeId(0));
    world.wait(0, async move { Ok(reader.read_path("b").await?) });
    // By the time that node 2 catches up, the home is out of reach.
    world.cut_off("r0");
    world.run_for(7000);
    world.network.blocked.clear();
    world.cut_off("r0");
    assert_eq!(world.finish("the change", sending).unwrap().unwrap_err().code, ogv_core::Code::NotConfirmed);
}
