//! What a node says of the feature level while it has no view that knows.

use ogv_client::{Client, Options};
use ogv_core::{Level, NodeId, Placement};
use ogv_disk::Disk;

use super::cluster;
use crate::scenario::{found_at, raise_level};

#[test]
fn a_node_that_is_catching_up_tells_a_new_client_the_level_that_was_raised() {
    let (mut world, clients) =
        cluster(3, 3, Placement::Global, |world| found_at(world, Level::FORMAT_1, 0).unwrap());
    world.wait(0, raise_level(clients[0].clone(), Default::default()));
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
