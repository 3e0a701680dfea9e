use std::fs;
use std::time::Duration;

use ogv_client::Client;
use ogv_core::{Code, NodeId};
use ogv_edit::Draft;

use super::load::Load;
use super::{agreed, assert_refused, client, creating, wait};
use crate::harness::{Cluster, eventually};

fn kill_all(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| node.signal("KILL"));
}

/// A client that can reach only one node, as if it were on that side of a partition.
fn confined(ogv: &crate::harness::Ogv, node: u16) -> Client {
    client(ogv).on_node(NodeId(node))
}

#[test]
fn nine_nodes_killed_at_once_come_back_at_their_addresses_with_everything() {
    let mut cluster = Cluster::up(&["--nodes", "9"]);
    let (load, before) = (Load::start(&cluster), cluster.nodes.clone());
    kill_all(&cluster);
    cluster.start(&[]);
    let digests = load.finish(&cluster);
    assert!(cluster.nodes.iter().zip(before).all(|(now, then)| now.url == then.url && now.pid != then.pid));

    // A witness may yet add a step that changes no file.
    let saved = cluster.ogv.json(&["verify"]);
    kill_all(&cluster);
    cluster.start(&[]);
    let now = agreed(&cluster);
    ["tree", "attribution", "conflicts"].into_iter().for_each(|it| assert_eq!(now[it], digests[it], "{it}"));
    assert_eq!(cluster.ogv.json(&["verify", "--at", saved["token"].as_str().unwrap()]), saved);
}

#[test]
fn every_disk_can_be_lost_in_turn() {
    let mut cluster = Cluster::up(&[]);
    let load = Load::start(&cluster);
    for node in cluster.nodes.clone() {
        node.signal("KILL");
        load.goes_on();
        fs::remove_dir_all(&node.dir).unwrap();
        cluster.start(&[]);
        eventually("it has recovered", || super::processes::get(&cluster.nodes, &node.name, "/healthz").ok());
    }
    load.finish(&cluster);
}

#[test]
fn writers_go_around_a_frozen_node() {
    let cluster = Cluster::up(&[]);
    let load = Load::start(&cluster);
    cluster.nodes[0].signal("STOP");
    load.goes_on();
    assert_eq!(cluster.at(1).json(&["cluster", "status"])["nodes"][0]["health"], "unreachable");
    cluster.nodes[0].signal("CONT");
    load.finish(&cluster);
}

#[test]
fn with_global_placement_a_cut_off_region_confirms_nothing_and_serves_no_older_data() {
    let cluster = Cluster::up(&["--round-trips", "10,20,30"]);
    let (load, east, north) = (Load::start(&cluster), client(&cluster.at(0)), confined(&cluster.at(2), 2));
    cluster.ogv.ok(&["cluster", "cut", "cluster", "north"]);
    let hasty = north.with_timeout(Duration::from_secs(1));
    let lonely = north.seal(creating("lonely", "once\n"), "").unwrap();
    assert_eq!(wait(hasty.send(&lonely)).unwrap_err().code, Code::NotConfirmed);

    north.observe(&wait(east.land(creating("news", "fresh\n"), "")).unwrap().token).unwrap();
    assert!(wait(hasty.cat("news")).unwrap_err().retryable());
    load.goes_on();

    cluster.ogv.ok(&["cluster", "heal", "cluster"]);
    assert!(wait(north.land_sealed(&lonely)).unwrap().conflicts.is_empty());
    assert_eq!([wait(north.cat("news")).unwrap(), wait(north.cat("lonely")).unwrap()], ["fresh\n", "once\n"]);
    load.finish(&cluster);
}

#[test]
fn with_regional_placement_a_cut_off_edit_outlives_its_keys_revocation() {
    let cluster = Cluster::up(&["--nodes", "9", "--placement", "regional"]);
    let (admin, bot) = (client(&cluster.at(0)), confined(&cluster.agent("bot"), 2));
    admin.observe(&wait(bot.land(creating("f", "old\nx=0\n"), "")).unwrap().token).unwrap();
    let (base, load) = (wait(admin.read_path("f")).unwrap(), Load::start(&cluster));
    let rewrite = |author: &Client, line: &'static str| {
        let mut draft = Draft::new();
        draft.splice(&base, 1..2, line).unwrap();
        wait(author.land(draft, "")).unwrap().op
    };

    cluster.ogv.ok(&["cluster", "cut", "cluster", "north"]);
    cluster.at(0).ok(&["key", "revoke", &bot.signer().key.public().to_string()]);
    let mut rivals = [rewrite(&admin, "x=1\n"), rewrite(&bot, "x=2\n")];
    load.goes_on();
    cluster.ogv.ok(&["cluster", "heal", "cluster"]);
    load.finish(&cluster);

    wait(admin.latest()).unwrap();
    let found = wait(admin.conflicts(ogv_core::api::Target::File(base.file), None)).unwrap();
    rivals.sort();
    assert_eq!(Vec::from_iter(found.operations.into_keys()), rivals);
    assert_eq!(found.authors.name(found.view.authors(&found.view.lines).next().unwrap()), "bot");
    assert_eq!(wait(bot.land(creating("late", "\n"), "")).unwrap_err().code, Code::RevokedKey);
    assert_refused(&cluster.ogv, &["cluster", "cut", "cluster", "south"], "not_found", "east, west, north");
}

/// A token that held packs from both sides could be served nowhere until the heal.
#[test]
fn a_client_that_reaches_both_sides_of_a_cut_still_reads_its_writes() {
    let cluster = Cluster::up(&["--placement", "regional"]);
    let (east, roamer) = (confined(&cluster.ogv, 0), client(&cluster.at(2)));
    cluster.ogv.ok(&["cluster", "cut", "cluster", "north"]);
    wait(east.land(creating("news", "fresh\n"), "")).unwrap();
    wait(roamer.on_node(NodeId(0)).cat("news")).unwrap();

    wait(roamer.send(&roamer.seal(creating("own", "mine\n"), "").unwrap())).unwrap();
    assert_eq!(wait(roamer.cat("own")).unwrap(), "mine\n");
}

#[test]
fn no_region_is_verified_by_the_answer_of_another() {
    let cluster = Cluster::up(&["--nodes", "6"]);
    let east = cluster.at(0);
    wait(client(&east).land(creating("f", "m\n"), "")).unwrap();
    let digests = agreed(&cluster);
    let down = &cluster.nodes[3];
    assert_eq!(down.region, "east");
    down.signal("KILL");
    eventually("it is down", || {
        (east.json(&["cluster", "status"])["nodes"][3]["health"] == "unreachable").then_some(())
    });
    assert_eq!(east.json(&["digest"])["tree"], digests["tree"]);
    assert_eq!(east.error(&["--timeout", "3", "verify", "--every-region"])["retryable"], true);
}

#[test]
fn a_read_that_may_lack_a_groups_work_says_so() {
    let cluster = Cluster::up(&[]);
    assert_eq!(cluster.at(0).run(&["ls"]).stderr.matches("warning").count(), 0);
    cluster.nodes[1..].iter().for_each(|node| node.signal("KILL"));
    assert_eq!(cluster.at(0).run(&["ls"]).code, Some(75));
    let ran = cluster.at(0).run(&["ls", "--at", "now"]);
    assert!(ran.code == Some(0) && ran.stderr.contains("warning: a replica group"), "{ran:?}");
}
