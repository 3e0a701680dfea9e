//! Single orders of events on a cluster of a chosen shape, for behaviour that no promise's check would notice.

use anyhow::Result;
use ogv_client::Client;
use ogv_core::{Entry, Layout, Mode, NodeId, Placement, Token};
use ogv_edit::Draft;

use crate::process::Time;
use crate::scenario::connect;
use crate::world::{World, describe};

/// A running cluster with the usual tuning, and the admin's client in each region.
fn cluster(nodes: usize, regions: usize, placement: Placement, tune: fn(&mut World)) -> (World, Vec<Client>) {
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
        let (client, mut draft) = (client.clone(), Draft::new());
        draft.create(Entry { path: path.into(), mode: Mode::File }, "text\n").unwrap();
        self.wait(region, async move {
            client.send(&client.seal(draft, "")?).await?;
            Ok(client.token())
        })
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
    world.network.distance = 900;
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
