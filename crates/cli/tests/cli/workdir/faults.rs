use std::fs;

use super::*;
use crate::harness::eventually;

#[test]
fn an_unconfirmed_land_is_sent_again_and_later_work_follows_as_one_edit() {
    let (cluster, ann, _) = story_on(Cluster::up(&[]), &[("f", "a")]);
    // The node that stays must have what she has seen, for her to get as far as signing.
    cluster.at(0).ok(&["digest"]);
    cluster.nodes[1..].iter().for_each(|node| node.signal("STOP"));
    ann.put("f", "a b").put("new", "n");
    let first = eventually("the land is signed", || {
        assert_eq!(ann.error(&["land", "-m", "First", "--timeout", "1"])["retryable"], true);
        ann.json(&["status", "--offline"])["unconfirmed"].as_str().map(String::from)
    });
    ann.put("f", "a b c");
    assert_eq!(ann.error(&["land", "-m", "Lost", "--timeout", "1"])["code"], "not_confirmed");
    ann.put("f", "a b c d");
    cluster.nodes[1..].iter().for_each(|node| node.signal("CONT"));

    let second = ann.json(&["land", "-m", "Second"]);
    assert_eq!(second["conflicts"], serde_json::json!([]));
    let log = &ann.json(&["log", "f", "--author", "ann"])["operations"];
    assert_eq!(strings(log, "op"), [second["op"].as_str().unwrap(), &first]);
    assert_eq!(ann.credited("f"), "a b@ann c@ann d@ann");
    assert_eq!(ann.ok(&["ls"]), "f\nnew\n");
    ann.assert_clean();
}

#[test]
fn work_made_offline_is_kept_and_lands_later() {
    let (mut cluster, ann, _) = story(&[("f", "a")]);
    ann.put("f", "a b").land();
    cluster.ogv.ok(&["cluster", "down", "cluster"]);
    ann.put("f", "a b c").ok(&["mv", "f", "g"]);
    assert_eq!(ann.error(&["land", "-m", "Offline"])["code"], "unavailable");
    assert_eq!(ann.json(&["status"])["offline"], true);
    assert_eq!(ann.changes(), ["renamed g"]);
    cluster.start(&[]);
    ann.land();
    assert_eq!(ann.credited("g"), "a b@ann c@ann");
}

#[test]
fn a_sync_that_is_killed_loses_nothing_and_undoes_nothing() {
    let paths = Vec::from_iter((0..300).map(|number| format!("f{number}")));
    let inside = |directory: usize, path: &str| format!("{directory}/{path}");
    let first = Vec::from_iter(paths.iter().map(|path| inside(0, path)));
    let (_cluster, ann, bob) = story(&Vec::from_iter(first.iter().map(|path| (&**path, "a b c d e"))));
    first.iter().step_by(2).for_each(|path| ann.write(path, lines("mine b c d e")));
    let count = |dir: &str| fs::read_dir(ann.at(dir)).map_or(0, Iterator::count);
    // While it stages, while it takes the old files away, and while it puts the new ones in.
    let moments: [&dyn Fn() -> bool; 3] =
        [&|| count(".ogv/staged") > 10, &|| count("1") < paths.len() - 10, &|| count("3") > 10];
    for (round, moment) in moments.into_iter().enumerate() {
        bob.ok(&["mv", &round.to_string(), &(round + 1).to_string()]);
        paths
            .iter()
            .for_each(|path| bob.write(&inside(round + 1, path), lines(&format!("a b c d round{round}"))));
        bob.land();
        let mut sync = ann.command(&["sync"]).spawn().unwrap();
        while !moment() && sync.try_wait().unwrap().is_none() {}
        sync.kill().unwrap();
        sync.wait().unwrap();

        assert_eq!(ann.changes().len(), paths.len() / 2, "round {round}");
        assert_eq!(ann.json(&["sync"])["left"], serde_json::json!([]));
        assert_eq!(snapshot(&ann.dir).len(), paths.len());
        for (path, first) in paths.iter().zip(["mine", "a"].iter().cycle()) {
            assert_eq!(ann.read(&inside(round + 1, path)), lines(&format!("{first} b c d round{round}")));
        }
    }
    assert!(ann.land().is_empty());
    assert_eq!(ann.credited("3/f0"), "mine@ann b c d round2@bob");
}

#[test]
fn damaged_or_newer_metadata_gets_a_clear_error() {
    let (_cluster, ann, bob) = story(&[("a-name-in-the-index", "a")]);
    let mut index = fs::read(ann.at(".ogv/index")).unwrap();
    let name = index.windows(6).position(|bytes| bytes == b"a-name").unwrap();
    index[name] = b'b';
    ann.write(".ogv/index", index);
    assert_eq!(ann.error(&["land", "-m", "Never"])["code"], "corrupt");

    bob.write(".ogv/settings.json", bob.read(".ogv/settings.json").replace("\"format\": 1", "\"format\": 2"));
    assert_eq!(bob.error(&["status"])["code"], "unsupported_version");
}
