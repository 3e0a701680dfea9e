use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use ogv_core::{Level, Operation};
use ogv_server::Host;
use serde_json::{Value, json};

use super::load::Load;
use super::{assert_refused, client, creating, wait};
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
    assert_eq!(column(&cluster, "shards"), json!([0, 0, 167, 256, 256, 89]));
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
fn a_busy_client_and_a_watch_follow_a_cluster_whose_every_machine_is_replaced() {
    let mut cluster = Cluster::up(&[]);
    let mut watch = cluster
        .ogv
        .command(&["watch", "last"])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    BufReader::new(watch.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let load = Load::start(&cluster);
    for (old, address) in cluster.nodes.clone().iter().zip(super::processes::free_addresses(3)) {
        old.signal("KILL");
        fs::remove_dir_all(&old.dir).unwrap();
        cluster.ogv.ok(&["cluster", "replace", "cluster", &old.name, &address]);
        cluster.start(&[]);
        load.goes_on();
        eventually("it is ready", || {
            (column(&cluster, "health") == json!(["ready", "ready", "ready"])).then_some(())
        });
    }
    wait(client(&cluster.ogv).land(creating("last", "\n"), "")).unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let reader = std::thread::spawn(|| lines.map_while(Result::ok).any(|line| line.contains("last")));
    let began = Instant::now();
    eventually("the watch reports", || {
        (reader.is_finished() || began.elapsed().as_secs() > 60).then_some(())
    });
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert!(reader.join().unwrap());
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

#[test]
fn an_add_that_was_interrupted_is_finished_by_running_it_again() {
    let mut cluster = Cluster::up(&[]);
    // The layout has changed, and nothing else has.
    let admin = client(&cluster.ogv);
    let mut layout = admin.cluster().layout().layout.clone();
    layout.add_nodes(Host::entries(&Host::local(3, &layout.regions(), Some(&layout)).unwrap()));
    layout.version += 1;
    wait(admin.set_layout(layout.sign(&admin.signer().key))).unwrap();

    cluster.ogv.ok(&["cluster", "add", "cluster", "--nodes", "3"]);
    cluster.start(&[]);
    assert_eq!(column(&cluster, "group"), json!([0, 0, 0, 1, 1, 1]));
    cluster.ogv.ok(&["tag", "v1"]);

    let listed = cluster
        .nodes
        .iter()
        .map(|it| format!("{} {} {}\n", it.name, it.region, it.url.split('@').nth(1).unwrap()));
    cluster.ogv.write("hosts", listed.skip(3).collect::<String>());
    cluster.ogv.ok(&["cluster", "add", "cluster", "hosts"]);
    assert_eq!(column(&cluster, "layout_version"), json!([2, 2, 2, 2, 2, 2]));
}

#[test]
fn an_upgrade_raises_the_level_of_a_released_repository_once_every_node_answers() {
    let (origin, key) = (Cluster::single(), |cluster: &Cluster| client(&cluster.ogv).signer().key.clone());
    let genesis = Operation::genesis_at(Level::FORMAT_1, key(&origin).public(), "ada", 1, 2)
        .sign(&key(&origin))
        .unwrap();
    ogv_bundle::Writer::create(&origin.ogv.dir.join("old"), &genesis).unwrap().finish().unwrap();
    let mut cluster = origin.another(&["--restore", origin.ogv.dir.join("old").to_str().unwrap()]);
    let (upgrade, is_newer) = (["cluster", "upgrade", "cluster"], Level::SUPPORTED > Level::FORMAT_1);
    assert_refused(
        &cluster.ogv,
        &[&upgrade[..], &["--level", "200"]].concat(),
        "unsupported_version",
        "up to",
    );
    if is_newer {
        cluster.nodes[2].signal("KILL");
        assert_refused(&cluster.ogv, &upgrade, "unavailable", "north-1 does not answer");
        cluster.start(&[]);
    }
    for changes in [is_newer, false] {
        let expected =
            json!({"level": Level::SUPPORTED, "old_clients": true, "raised": changes, "granted": changes});
        assert_eq!(cluster.ogv.json(&upgrade), expected);
    }

    // A restored cluster has a key of its own, and the old one's stops working.
    cluster.ogv.ok(&["bundle", "export", "backup"]);
    let copy =
        origin.another(&["--nodes", "1", "--restore", cluster.ogv.dir.join("backup").to_str().unwrap()]);
    assert_eq!(copy.ogv.json(&upgrade)["granted"], is_newer);
    let authors = wait(client(&copy.ogv).all_authors()).unwrap();
    let mut revoked =
        Vec::from_iter(authors.iter().filter(|it| it.grant.name == "cluster").map(|it| it.revoked));
    revoked.sort_unstable();
    assert_eq!(revoked, if is_newer { &[false, true][..] } else { &[] });
}

#[test]
fn a_lone_node_with_old_packs_raises_an_alarm_until_the_loss_is_accepted() {
    let mut cluster = Cluster::single();
    let (packs, old) = (cluster.nodes[0].dir.join("packs"), cluster.ogv.dir.join("old"));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success())
    };
    // The table grows once a commit is on the disk. They are seconds apart, so the second begins after "lost" has landed.
    let await_commit = || {
        let size = || column(&cluster, "metrics")[0]["view_table_bytes"].as_f64().unwrap();
        let before = size();
        eventually("the view is committed", || (size() > before).then_some(()));
    };
    let writer = client(&cluster.ogv);
    wait(writer.land(creating("kept", "\n"), "")).unwrap();
    await_commit();
    copy(&packs, &old);
    wait(writer.land(creating("lost", "\n"), "")).unwrap();
    // Only the view knows of the loss, and only if it has been committed.
    await_commit();
    cluster.ogv.ok(&["cluster", "down", "cluster"]);
    fs::remove_dir_all(&packs).unwrap();
    copy(&old, &packs);
    cluster.start(&[]);

    let has_alarm = || column(&cluster, "alarms").to_string().contains("no holder within reach");
    eventually("its feed has found the loss", || has_alarm().then_some(()));
    assert_eq!(cluster.ogv.json(&["cluster", "accept-loss"])["accepted"], false);
    assert_eq!(cluster.ogv.json(&["cluster", "accept-loss", "--yes"])["lost"].as_array().unwrap().len(), 1);
    eventually("it serves again", || (cluster.ogv.run(&["ls"]).stdout == "kept\n").then_some(()));
    assert_refused(&cluster.ogv, &["ls", "--at", &writer.token().to_string()], "foreign_token", "has lost");
    wait(client(&cluster.ogv).land(creating("new", "\n"), "")).unwrap();
    assert!(!column(&cluster, "alarms").to_string().contains("no holder"));
    cluster.ogv.ok(&["verify"]);
}
