//! What a node says of the feature level while it has no view that knows.

use ogv_client::{Client, Options};
use ogv_core::api::Submission;
use ogv_core::{Body, Level, NodeId, Operation, Placement};
use ogv_disk::Disk;

use super::cluster;
use crate::scenario::{found_at, raise_level};
use crate::world::World;

#[test]
fn a_node_that_is_catching_up_tells_a_new_client_the_level_that_was_raised() {
    let (mut world, clients) =
        cluster(3, 3, Placement::Global, |world| found_at(world, Level::FORMAT_1, 0).unwrap());
    world.wait(0, raise_level(clients[0].clone()));
    world.converge().unwrap();

    // Its view is committed and then damaged, so for a while it has none, and passes every call on.
    world.run_for(11_000);
    world.kill(NodeId(0)).unwrap();
    let disk = &world.machine(NodeId(0)).disk;
    disk.corrupt(&format!("views/{}/table/runs", disk.list("views").unwrap()[0])).unwrap();
    world.start(NodeId(0)).unwrap();
    let (network, key) = (world.network.socket(world.clients[0]), world.admin.clone());
    let address = world.layout().node(NodeId(0)).address.clone();
    let level = world.wait(0, async move {
        let options = Options { wait_for_node: true, ..Options::default() };
        Ok(Client::connect(network, &[address], key, options).await?.level())
    });
    assert_eq!((level, world.metric(0, "feature_level")), (Level::SUPPORTED, 0.0));
}

/// A node tells its clients of a level before that is acknowledged, so a majority may not have heard of it.
#[test]
fn a_higher_level_is_refused_for_good_only_if_every_seat_is_below_it() {
    let (mut world, clients) =
        cluster(3, 3, Placement::Global, |world| found_at(world, Level::FORMAT_1, 0).unwrap());
    let refusal = |world: &mut World| {
        let client = clients[0].on_node(NodeId(0)).without_retries();
        let op = Operation::new(
            client.cluster().repository(),
            client.signer().author,
            0,
            Body::Chunk("text".into()),
            &[],
        );
        let op = op.at_level(Level::FORMAT_2).sign(&client.signer().key).unwrap().bytes;
        let sent = vec![Submission { op, receipts: Vec::new() }];
        world.wait(0, async move { Ok(client.submit_each(sent).await.remove(0).unwrap_err()) })
    };
    assert!(!refusal(&mut world).retryable());
    world.kill(NodeId(2)).unwrap();
    let error = refusal(&mut world);
    assert!(error.retryable(), "{error}");
}
