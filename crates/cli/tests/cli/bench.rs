//! `ogv bench`: its checks pass on a sound cluster, and its parts add up.

use serde_json::Value;

use crate::harness::Cluster;

const SMALL: [&str; 5] = ["bench", "--files=600", "--seconds=2", "--rate=150", "--clients=40"];

#[track_caller]
fn assert_sound(summary: &Value) {
    for field in ["wrong", "failed", "open_conflicts"] {
        assert_eq!(summary[field], 0, "{field} in {summary:#}");
    }
    assert!(summary["complete"] == true && summary["digests"].is_object(), "{summary:#}");
}

#[test]
fn contended_loads_drain_and_equal_a_full_replay() {
    let cluster = Cluster::up(&[]);
    let hot = [&SMALL[..], &["--hot-agents=20", "--hot-rate=100"]].concat();
    assert_sound(&cluster.ogv.json(&[&hot[..], &["--beside=move"]].concat()));
    let fleet = cluster.ogv.json(&[&hot[..], &["--shape=fleet"]].concat());
    assert_sound(&fleet);
    assert!(["digest", "all_conflicts", "undo_by_label"].iter().all(|it| fleet["times"][it]["count"] == 1));
    let summary = cluster.ogv.json(&[&hot[..], &["--shape=append"]].concat());
    assert_sound(&summary);
    let verified = cluster.ogv.json(&["verify"]);
    for digest in ["frontier", "tree", "attribution", "conflicts", "operations"] {
        assert_eq!(summary["digests"][digest], verified[digest]);
    }
}

#[test]
fn parts_that_share_only_the_repository_add_up() {
    let cluster = Cluster::single();
    let ogv = &cluster.ogv;
    std::thread::scope(|scope| {
        for part in [
            ["--part=1/2", "--report=a", "--acknowledged=a.ids"],
            ["--part=2/2", "--report=b", "--acknowledged=b.ids"],
        ] {
            scope.spawn(move || assert_eq!(ogv.json(&[&SMALL[..], &part].concat())["complete"], false));
        }
    });
    let summary = ogv.json(&["bench", "--merge", "a", "b"]);
    assert_sound(&summary);
    let due = ["ordinary", "hot"].map(|kind| summary["times"][kind]["count"].as_u64().unwrap());
    assert!((250..350).contains(&(due[0] + due[1])), "{due:?}");
    assert_eq!(ogv.error(&["bench", "--merge", "a", "a"])["code"], "invalid");

    let search = ogv.json(&["bench", "--find", "a.ids", "b.ids"]);
    assert_eq!((&search["sought"], &search["missing"]), (&summary["counts"]["acknowledged"], &0.into()));
    ogv.write("lost.ids", "x".repeat(32));
    assert_eq!(ogv.run(&["bench", "--find", "a.ids", "lost.ids"]).code, Some(1));

    // Acknowledged changes that the repository lacks are a wrong answer.
    ogv.write("a", ogv.read("a").replacen(r#""acknowledged":"#, r#""acknowledged":100"#, 1));
    let ran = ogv.run(&["bench", "--json", "--merge", "a", "b"]);
    assert_eq!(ran.code, Some(1));
    assert_eq!(serde_json::from_str::<Value>(&ran.stdout).unwrap()["wrong"], 1);
}
