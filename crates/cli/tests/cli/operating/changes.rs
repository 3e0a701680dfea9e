use std::fs;
use std::net::TcpStream;

use serde_json::{Value, json};

use super::assert_refused;
use super::load::Load;
use crate::harness::{Cluster, eventually};

fn column(cluster: &Cluster, field: &str) -> Value {
    let status = cluster.ogv.json(&["cluster", "status", "cluster"]);
    status["nodes"].as_array().unwrap().iter().map(|node| node[field].clone()).collect()
}

#[test]
fn a_cluster_grows_moves_its_shards_and_retires_a_group_under_load() {
    let mut cluster = Cluster::up(&[]);
    let load = Load::start(&cluster);
    assert_refused(&cluster.ogv, &["cluster", "retire", "--group", "0"], "invalid", "add one first");

    cluster.ogv.ok(&["cluster", "add", "cluster", "--nodes", "3"]);
    cluster.start(&[]);
    load.goes_on();
    cluster.ogv.ok(&["cluster", "rebalance"]);
    assert_eq!(column(&cluster, "shards"), json!([128, 128, 128, 128, 128, 128]));
    load.goes_on();

    cluster.ogv.write("tree/registry", "a\n");
    cluster.ogv.ok(&["import", "tree"]);
    assert_refused(&cluster.ogv, &["cluster", "rebalance", "--hot", "missing"], "not_found", "missing");
    cluster.ogv.ok(&["cluster", "rebalance", "--hot", "registry"]);
    assert_eq!(column(&cluster, "shards"), json!([142, 142, 142, 114, 114, 114]));
    assert_eq!(cluster.ogv.ok(&["cat", "registry"]), "a\n");

    cluster.ogv.ok(&["cluster", "retire", "--group", "0"]);
    assert_eq!(column(&cluster, "takes_writes"), json!([false, false, false, true, true, true]));
    load.goes_on();
    cluster.ogv.ok(&["cluster", "rebalance", "--drain", "east-1,west-1"]);
    assert_eq!(column(&cluster, "shards"), json!([0, 0, 128, 256, 256, 128]));
    assert_refused(
        &cluster.ogv,
        &["cluster", "rebalance", "--drain", "east-1,east-2"],
        "invalid",
        "region east",
    );

    for node in cluster.nodes.clone() {
        node.signal("TERM");
        eventually("it has stopped", || TcpStream::connect(&node.monitor).err());
        load.goes_on();
        cluster.start(&[]);
    }
    load.finish(&cluster);
}

#[test]
fn a_machine_is_replaced_at_another_address_under_load() {
    let mut cluster = Cluster::up(&[]);
    let (load, old) = (Load::start(&cluster), cluster.nodes[1].clone());
    old.signal("KILL");
    load.goes_on();
    fs::remove_dir_all(&old.dir).unwrap();
    let address = super::processes::free_addresses(1).remove(0);
    cluster.ogv.ok(&["cluster", "replace", "cluster", &old.name, &address]);
    cluster.start(&[]);
    assert!(cluster.nodes[1].url.ends_with(&address));

    // From here on, every majority includes the new machine.
    cluster.nodes[0].signal("KILL");
    load.goes_on();
    cluster.start(&[]);
    load.finish(&cluster);
}

#[test]
fn nodes_are_removed_alive_or_dead_under_load() {
    let mut cluster = Cluster::up(&[]);
    let load = Load::start(&cluster);
    cluster.ogv.ok(&["cluster", "add", "cluster", "--nodes", "2"]);
    cluster.start(&[]);
    cluster.ogv.ok(&["cluster", "rebalance"]);
    assert_eq!(column(&cluster, "shards"), json!([90, 90, 256, 166, 166]));
    assert_refused(&cluster.ogv, &["cluster", "remove", "cluster", "east-1"], "invalid", "cluster replace");

    let (alive, dead) = (cluster.nodes[3].clone(), cluster.nodes[4].clone());
    dead.signal("KILL");
    cluster.ogv.ok(&["cluster", "remove", "cluster", &dead.name]);
    load.goes_on();
    cluster.ogv.ok(&["cluster", "remove", "cluster", &alive.name]);
    assert_eq!(column(&cluster, "shards"), json!([256, 256, 256]));
    assert_eq!(column(&cluster, "health"), json!(["ready", "ready", "ready"]));
    assert_refused(&cluster.ogv, &["cluster", "remove", "cluster", &dead.name], "not_found", "been removed");
    // It was down when that happened, and learns of it from the others.
    let folder = dead.dir.parent().unwrap().to_str().unwrap();
    assert!(cluster.ogv.run(&["node", folder]).stderr.contains("been removed"));

    cluster.start(&[]);
    assert_eq!(cluster.nodes.len(), 3);
    load.goes_on();
    load.finish(&cluster);
}

#[test]
fn only_an_admin_changes_the_layout() {
    let cluster = Cluster::single();
    assert_refused(
        &cluster.agent("bot"),
        &["cluster", "add", "cluster", "--nodes", "1"],
        "forbidden",
        "admin",
    );
    assert_eq!(column(&cluster, "name"), json!(["east-1"]));
}
