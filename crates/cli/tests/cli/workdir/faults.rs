use std::fs;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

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
fn an_unconfirmed_decision_or_undo_is_sent_again_as_the_same_operation() {
    let (cluster, ann, bob) = story_on(Cluster::up(&[]), &[("f", "log")]);
    let hers = ann.put("f", "log x").json(&["land", "-m", "Add x"])["op"].take();
    let id = bob.put("f", "log y").land().remove(0);
    let (decide, undo) = (["decide", &id, "--all"], ["undo", hers.as_str().unwrap()]);
    // Sent again by the same command, outside any working copy; and then by a sync.
    let admin = cluster.at(0);
    for (who, first, again) in [(&admin, &decide[..], &decide[..]), (&bob, &undo[..], &["sync"][..])] {
        admin.ok(&["digest"]);
        cluster.nodes[1..].iter().for_each(|node| node.signal("STOP"));
        let message = eventually("it is signed", || {
            let error = who.with("OGV_TIMEOUT", 2).error(first);
            (error["code"] == "not_confirmed").then(|| error["message"].to_string())
        });
        cluster.nodes[1..].iter().for_each(|node| node.signal("CONT"));
        let ran = who.run(again);
        let op = strings(&admin.json(&["log", "f", "-n", "1"])["operations"], "op").remove(0);
        assert!(message.contains(&op[..8]) && ran.stderr.contains(&op[..8]), "{op}: {message}, then {ran:?}");
        assert_eq!(ran.code, Some(0));
        assert!(!bob.run(&["sync"]).stderr.contains("confirmed"));
    }
    assert_eq!(bob.read("f"), lines("log y"));
    assert_eq!(admin.json(&["log", "f"])["operations"].as_array().unwrap().len(), 5);
}

#[test]
fn a_working_copy_goes_on_without_the_node_that_it_was_cloned_from() {
    let (cluster, ann, _) = story_on(Cluster::up(&[]), &[("f", "a")]);
    let ann = ann.with("OGV_URL", &cluster.nodes[0].url);
    cluster.at(1).ok(&["digest"]);
    for (signal, words) in [("STOP", "a b"), ("KILL", "a b c")] {
        cluster.nodes[0].signal(signal);
        ann.put("f", words).land();
    }
    assert_eq!(ann.credited("f"), "a b@ann c@ann");
}

#[test]
fn a_clone_that_is_killed_goes_on_from_where_it_was() {
    assert!(files_kept_by_a_killed_clone(None) > 100, "all was written again");
}

#[test]
fn a_torn_journal_costs_a_clone_only_the_files_of_its_last_record() {
    assert!(files_kept_by_a_killed_clone(Some(10_000)) > 100, "all was written again");
    // With next to nothing to keep, it must still complete.
    files_kept_by_a_killed_clone(Some(1000));
}

/// Checks that a second clone completes it, and counts the files that were not written again.
fn files_kept_by_a_killed_clone(journal_torn_at: Option<u64>) -> usize {
    let paths = Vec::from_iter((0..1200).map(|number| format!("d{}/f{number}", number % 7)));
    let (cluster, ann, _) = story(&Vec::from_iter(paths.iter().map(|path| (&**path, &**path))));
    let mut large = vec![0; 24 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut large);
    ann.write("large", large);
    ann.land();
    let (clone, copy) = (["clone", &cluster.nodes[0].url, "copy"], cluster.ogv.cd("copy"));
    let size = |path| fs::metadata(copy.at(path)).map_or(0, |found| found.len());
    let (incoming, large) = (copy.cd(".ogv/incoming"), ".ogv/incoming/large");
    eventually("a clone is killed inside the large file, with others done", || {
        fs::remove_dir_all(&copy.dir).ok();
        let mut running = cluster.ogv.command(&clone).spawn().unwrap();
        // The journal takes about 65 bytes a file.
        while (size(large) == 0 || size(".ogv/cloning") < 10_000) && running.try_wait().unwrap().is_none() {}
        running.kill().unwrap();
        running.wait().unwrap();
        (1..24 << 20).contains(&size(large)).then_some(())
    });
    assert!(snapshot(&copy.dir).is_empty(), "a file is whole or absent");
    if let Some(length) = journal_torn_at {
        fs::File::options().write(true).open(copy.at(".ogv/cloning")).unwrap().set_len(length).unwrap();
    }
    assert!(copy.error(&["status"])["message"].to_string().contains("`ogv clone` again"));
    assert_eq!(cluster.ogv.error(&[&clone[..], &["--only", "d1"]].concat())["code"], "invalid");

    // Meanwhile a file is torn, someone writes two, and the repository moves on.
    let written_at = |top: &Ogv| {
        Vec::from_iter(paths.iter().map(|path| fs::metadata(top.at(path)).and_then(|it| it.modified()).ok()))
    };
    let before = written_at(&incoming);
    incoming.write(&paths[0], "d0");
    copy.put(&paths[1], "mine").put("notes", "mine");
    fs::remove_file(ann.at(&paths[2])).unwrap();
    ann.put(&paths[3], "newer").land();
    let cloned = cluster.ogv.json(&clone);
    assert_eq!(strings(&cloned["skipped"], "path"), [paths[1].clone()]);
    assert_eq!(cloned["files"], paths.len() - 1);
    let kept = written_at(&copy).into_iter().zip(before).filter(|(now, before)| now == before).count();
    ann.put(&paths[1], "mine").put("notes", "mine");
    assert!(snapshot(&copy.dir) == snapshot(&ann.dir));
    assert_eq!(cluster.ogv.error(&clone)["code"], "invalid");
    kept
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

    bob.write(".ogv/settings.json", bob.read(".ogv/settings.json").replace("\"format\": 2", "\"format\": 3"));
    assert_eq!(bob.error(&["status"])["code"], "unsupported_version");
}
