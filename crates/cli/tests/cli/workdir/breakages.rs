//! Noticing a breakage, finding it and taking it back.

use super::story;

#[test]
fn a_script_can_have_a_held_land_fail() {
    let (_cluster, ann, bob) = story(&[("f", "old\n")]);
    let land = ["land", "-m", "Edit", "--fail-if-held"];
    ann.put("f", "ann\n").ok(&land);
    let foreseen = bob.put("f", "bob\n").run(&[&land[..], &["--dry-run"]].concat());
    let held = bob.run(&[&land[..], &["--json"]].concat());
    assert_eq!([foreseen.code, held.code], [Some(3); 2]);
    assert_eq!(serde_json::from_str::<serde_json::Value>(&held.stdout).unwrap()["held"], true);
}

#[test]
fn an_undo_since_a_time_spares_earlier_work() {
    let (_cluster, ann, _) = story(&[("early", "old\n"), ("late", "old\n")]);
    ann.put("early", "new\n").ok(&["land", "-m", "Early", "--label", "run=1"]);
    let late =
        ann.put("late", "new\n").put("added", "new\n").json(&["land", "-m", "Late", "--label", "run=1"]);
    let stamp = ann.json(&["log", "late"])["operations"][0]["stamp"].as_i64().unwrap();
    let tree = || ann.ok(&["grep", "-l", "new"]);
    assert!(ann.run(&["undo", late["op"].as_str().unwrap(), "--since", "1h"]).stderr.contains("goes with"));
    ann.ok(&[
        "undo",
        "--author",
        "ann",
        "--since",
        &jiff::Timestamp::from_millisecond(stamp).unwrap().to_string(),
    ]);
    assert_eq!(tree(), "early\n");
    assert_eq!(ann.run(&["undo", "--label", "run=1", "--since", "0s"]).code, Some(1));
    ann.ok(&["undo", "--label", "run=1", "--since", "1d"]);
    assert_eq!(ann.ok(&["cat", "early"]), "old\n");
}

#[test]
fn a_bisection_names_the_change_at_fault_or_those_that_it_cannot_tell_apart() {
    let (_cluster, ann, _) = story(&[("n", "0"), ("other", "0")]);
    ann.ok(&["tag", "good"]);
    for n in (1..=12).map(|n| n.to_string()) {
        ann.put("n", &n).put(&format!("made/{n}"), &n).ok(&["land", "-m", &n]);
        ann.put("other", &n).ok(&["land", "-m", "Other"]);
    }
    let found = |paths: &[&str], test: &str| {
        let report = ann.json(&[&["bisect", "--good", "good"], paths, &["--", "sh", "-c", test]].concat());
        assert!(report["tests"].as_u64().unwrap() <= 10, "{report}");
        let all = report["operations"].as_array().unwrap().iter();
        Vec::from_iter(all.map(|op| op["message"].as_str().unwrap())).join(" ")
    };
    for n in ["1", "7", "12"] {
        assert_eq!(found(&[], &format!("test ! -e made/{n}")), n);
    }
    assert_eq!(found(&["other"], "test $(cat n) -lt 4"), "4");
    assert_eq!(found(&["n"], "test $(cat n) = 4 && exit 125; test $(cat n) -lt 4"), "5 Other 4");
    for (test, refusal) in [("true", "does not fail"), ("./missing", "does not pass")] {
        assert!(ann.run(&["bisect", "--good", "good", "--", test]).stderr.contains(refusal));
    }
    assert!(ann.run(&["bisect", "--good", "now", "--bad", "good", "--", "true"]).stderr.contains("lacks"));
}
