use std::fs;

use futures::TryStreamExt;
use ogv_core::Token;
use ogv_core::api::Saving;
use ogv_core::api::Target;
use ogv_edit::{About, Decision, Draft};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn a_rewrite_with_the_same_size_and_time_is_seen() {
    let (_cluster, ann, _) = story(&[("f", "n=0")]);
    let time = fs::metadata(ann.at("f")).unwrap().modified().unwrap();
    for number in 1..=5 {
        ann.put("f", &format!("n={number}"));
        fs::File::open(ann.at("f")).unwrap().set_modified(time).unwrap();
        ann.land();
        assert_eq!(ann.credited("f"), format!("n={number}@ann"));
    }
}

#[test]
fn a_land_that_merged_with_unseen_work_does_not_undo_it_later() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e f g")]);
    ann.put("f", "A b c d e f g").land();
    assert!(bob.put("f", "a b c d e f G").land().is_empty());
    assert_eq!(bob.read("f"), lines("a b c d e f G"), "a land touches no file");
    bob.assert_clean();
    assert!(bob.put("f", "a b c D e f G2").land().is_empty());
    assert_eq!(bob.credited("f"), "A@ann b c D@bob e f G2@bob");

    // Next to the line that he has still not seen, his edit contends with that line alone.
    assert_eq!(bob.put("f", "a B c D e f G2").land().len(), 1);
    assert_eq!(strings(&bob.open_conflicts()[0]["contenders"], "author"), ["ann", "bob"]);
    assert_eq!(bob.credited("f"), "A@ann b c D@bob e f G2@bob");
}

#[test]
fn after_a_held_edit_the_next_land_neither_undoes_the_rival_nor_repeats() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e")]);
    ann.put("f", "a b c d e x").land();
    assert_eq!(bob.put("f", "a b c d e y").land().len(), 1);
    assert_eq!(bob.json(&["land", "-m", "Again"])["op"], Value::Null);

    assert!(bob.put("f", "A b c d e y").land().is_empty());
    assert_eq!(bob.credited("f"), "A@bob b c d e x@ann");
    let id = &strings(&bob.json(&["conflicts"])["conflicts"], "id")[0];
    bob.ok(&["decide", id, "--all"]);
    bob.ok(&["sync"]);
    let mut words = Vec::from_iter(bob.read("f").lines().map(String::from));
    words.sort();
    assert_eq!(words, ["A", "b", "c", "d", "e", "x", "y"]);
}

#[test]
fn more_work_on_held_lines_waits_with_them() {
    for (choice, expected) in [
        (&["--all"][..], "log y@bob z2@bob x@ann"),
        (&["--keep", "bob"], "log y@bob z2@bob"),
        (&["--keep", "ann"], "log x@ann"),
    ] {
        let (_cluster, ann, bob) = story(&[("f", "log")]);
        ann.put("f", "log x").land();
        let conflicts = bob.put("f", "log y").land();
        for words in ["log y z", "log y z2"] {
            assert_eq!(bob.put("f", words).land(), conflicts);
            assert_eq!(bob.credited("f"), "log x@ann");
        }
        bob.ok(&[&["decide", &conflicts[0]], choice].concat());
        assert_eq!(bob.credited("f"), expected);
        assert!(bob.open_conflicts().is_empty());
    }
}

#[test]
fn keeping_all_during_a_second_land_doubles_nothing() {
    for (first, second, expected) in [("a b y", "a b y z", "a b x y z"), ("w a b y", "w a b z", "a b w x z")]
    {
        let (cluster, ann, bob) = story(&[("f", "a b")]);
        ann.put("f", "a b x").land();
        bob.put("f", first).land();
        with_client(&cluster, async |client| {
            let view = client.conflicts(Target::Path("f".into()), None).await.unwrap().view;
            let mut draft = Draft::new();
            draft.decide(&view, &[], view.conflicts[0].id, &Decision::All).unwrap();
            let decision = client.seal(draft, "Keep all").unwrap();
            bob.put("f", second).land();
            client.send(&decision).await.unwrap();
        });
        while let Some(conflict) = ann.open_conflicts().pop() {
            ann.ok(&["decide", conflict["id"].as_str().unwrap(), "--all"]);
        }
        let mut words = Vec::from_iter(ann.ok(&["cat", "f"]).lines().map(String::from));
        words.sort();
        assert_eq!(words.join(" "), expected);
    }
}

#[test]
fn a_land_beside_a_kept_line_stays_on_its_side_of_it() {
    for (second, how, expected) in [
        ("a new 2 kept 3 4 z", "--keep=bob", "a new 2 kept 3 4 z"),
        ("a 1 2 kept 3 new z", "--keep=bob", "a 1 2 kept 3 new z"),
        ("a new 2 kept 3 4 z", "--all", "a new kept z"),
        ("a 1 2 kept 3 new z", "--all", "a kept new z"),
    ] {
        let (_cluster, ann, bob) = story(&[("f", "a 1 2 3 4 z")]);
        ann.put("f", "a z").land();
        let held = bob.put("f", "a 1 2 kept 3 4 z").land();
        bob.ok(&["decide", &held[0], "--all"]);
        let held = bob.put("f", second).land();
        bob.ok(&["decide", &held[0], how]);
        assert_eq!(bob.ok(&["cat", "f"]), lines(expected));
        assert!(bob.open_conflicts().is_empty());
    }
}

/// With two operations, a reader could have one without the other.
#[test]
fn a_second_land_that_keeps_held_lines_is_one_operation_and_writes_none_again() {
    let (_cluster, ann, bob) = story(&[("f", "log")]);
    ann.put("f", "log x").land();
    bob.put("f", "log y").land();
    bob.put("f", "log y z").land();
    let log = strings(&bob.json(&["log", "f", "--author", "bob"])["operations"], "op");
    let added =
        |op: &String| bob.ok(&["show", op]).lines().filter(|line| matches!(*line, "+y" | "+z")).collect();
    assert_eq!(Vec::<String>::from_iter(log.iter().map(added)), ["+z", "+y"]);
}

#[test]
fn a_second_attempt_that_keeps_no_held_line_replaces_the_first() {
    let (_cluster, ann, bob) = story(&[("f", "log")]);
    ann.put("f", "log x").land();
    bob.put("f", "log y").land();
    let conflicts = bob.put("f", "log z").land();
    assert_eq!(bob.credited("f"), "log x@ann");
    assert_eq!(strings(&bob.open_conflicts()[0]["contenders"], "author"), ["ann", "bob"]);
    bob.ok(&["decide", &conflicts[0], "--all"]);
    assert_eq!(bob.credited("f"), "log z@bob x@ann");
}

#[test]
fn a_second_attempt_at_one_file_replaces_the_first_in_one_step() {
    let (cluster, ann, bob) = story(&[("f", "log")]);
    ann.put("f", "log x").land();
    let attempt =
        |words| bob.put("f", words).json(&["land", "-m", "Change"])["op"].as_str().unwrap().to_owned();
    let old = attempt("log y");
    let first: ogv_core::Token = bob.json(&["digest"])["token"].as_str().unwrap().parse().unwrap();
    let new = attempt("log z");
    with_client(&cluster, async |client| {
        let (last, mut token) = (client.cut().await.unwrap().0.iter().next().unwrap(), first.clone());
        let mut contenders = Vec::new();
        for number in first.packs.iter().next().unwrap().number..=last.number {
            token.packs.add(ogv_core::Position { number, ..last });
            let at = bob.json(&["conflicts", "--at", &token.to_string()]);
            contenders.push(strings(&at["conflicts"][0]["contenders"], "op").split_off(1));
        }
        assert_eq!(contenders, [[old], [new]]);
    });
}

/// At a cut that had the one in the tree and the other held, a decision could put the same lines in again.
#[test]
fn a_held_change_is_withdrawn_after_its_merge_is_saved_and_before_that_is_published() {
    let (cluster, ann, bob) = story(&[("f", "log"), ("g", "g")]);
    ann.put("f", "log x").land();
    let held = bob.put("f", "log y").put("g", "g y").land();
    bob.ok(&["sync", "--merge"]);
    let first: Token = bob.json(&["digest"])["token"].as_str().unwrap().parse().unwrap();
    assert!(bob.put("f", "log x y").land().is_empty());
    with_client(&cluster, async |client| {
        let (last, mut token) = (client.cut().await.unwrap().0.iter().next().unwrap(), first.clone());
        let mut states = Vec::new();
        for number in first.packs.iter().next().unwrap().number..=last.number {
            token.packs.add(ogv_core::Position { number, ..last });
            let at = token.to_string();
            let open = strings(&bob.json(&["conflicts", "--at", &at])["conflicts"], "id");
            let has_landed = bob.ok(&["cat", "g", "--at", &at]) == lines("g y");
            assert_eq!(open.is_empty(), has_landed, "{open:?}");
            states.push((open.contains(&held[0]), has_landed));
        }
        assert_eq!((states[0], states[states.len() - 1]), ((true, false), (false, true)));
    });
}

#[test]
fn status_shows_an_edit_that_was_displaced_later() {
    let (cluster, ann, _) = story(&[("f", "off")]);
    ann.put("f", "low").land();
    assert_eq!(ann.json(&["status"])["conflicts"], serde_json::json!([]));

    // Of two rivals the later second wins, so one from a fast clock displaces hers on arrival.
    with_client(&cluster, async |client| {
        let imported = client.log(Default::default()).try_collect::<Vec<_>>().await.unwrap();
        let packs =
            imported.iter().filter(|each| each.message == "Import").map(|each| each.position).collect();
        let view = client.at(Token { packs, ..client.token() }).read_path("f").await.unwrap();
        let mut draft = Draft::new();
        draft.write(&view, "high\n").unwrap();
        // As if the two had raced, no node compares it with hers.
        let about = About { stamp: client.cluster().now() + 2000, ..client.about("") };
        let ops = draft.seal(client.signer(), &about).unwrap().submissions().concat();
        client.save(Saving { ops, checked_ms_ago: Some(0), ..Saving::default() }).await.remove(0).unwrap();
    });
    assert_eq!(ann.json(&["status"])["conflicts"][0]["in_tree"], false);
    assert!(ann.ok(&["status"]).contains("held      f: your "));
}

#[test]
fn a_plain_move_keeps_the_file_and_a_concurrent_edit_follows_it() {
    let (_cluster, ann, bob) = story(&[("a.txt", "n1 n2 n3 n4 n5"), ("other", "o")]);
    fs::remove_file(ann.at("a.txt")).unwrap();
    ann.put("b.txt", "m1 n2 n3 n4 n5").put("other", "p");
    assert_eq!(ann.changes(), ["renamed b.txt", "modified other"]);
    ann.ok(&["land", "-m", "Move", "b.txt"]);
    assert_eq!(ann.changes(), ["modified other"]);
    assert!(bob.put("a.txt", "n1 n2 n3 n4 m5").land().is_empty());
    assert_eq!(bob.ok(&["ls"]), "b.txt\nother\n");
    assert_eq!(bob.credited("b.txt"), "m1@ann n2 n3 n4 m5@bob");
    bob.ok(&["sync"]);
    assert!(!bob.at("a.txt").exists());
    assert_eq!(bob.read("b.txt"), lines("m1 n2 n3 n4 m5"));
}

#[test]
fn mv_is_remembered_when_the_old_path_is_used_again() {
    let (_cluster, ann, bob) = story(&[("a", "u v"), ("d/x", "x"), ("d/e/y", "y")]);
    ann.ok(&["mv", "a", "b"]);
    ann.cd("d").ok(&["mv", ".", "../moved"]);
    ann.put("a", "shim");
    bob.put("a", "u z").land();
    ann.ok(&["sync"]);
    assert_eq!(ann.read("b"), lines("u z"));
    assert_eq!(ann.changes(), ["added a", "renamed b", "renamed moved/e/y", "renamed moved/x"]);
    assert_eq!(ann.error(&["mv", "a", "b"])["code"], "invalid");
    assert!(ann.land().is_empty());
    assert_eq!([ann.credited("a"), ann.credited("b")], ["shim@ann", "u z@bob"]);
    ann.assert_clean();
}

#[test]
fn commands_at_once_take_turns() {
    let (_cluster, ann, _) = story(&[("f", "a")]);
    ann.put("f", "a b").put("new", "n");
    std::thread::scope(|threads| {
        for command in [&["land", "-m", "Once"][..], &["sync"], &["status"]].repeat(3) {
            let ann = &ann;
            threads.spawn(move || ann.ok(command));
        }
    });
    assert_eq!(ann.json(&["log", "--author", "ann"])["operations"].as_array().unwrap().len(), 1);
    assert_eq!(ann.credited("f"), "a b@ann");
    ann.assert_clean();
}

/// Every line is new, so none may be lost or doubled, however the lands and syncs fall.
#[test]
fn random_insertions_end_in_the_tree_exactly_once() {
    for seed in 0..3 {
        let (_cluster, ann, bob) = story(&[("f", "a b c d e f g h i j k l")]);
        let (copies, mut random) = ([&ann, &bob], StdRng::seed_from_u64(seed));
        let mut written = Vec::from_iter(ann.read("f").lines().map(String::from));
        for number in 0..40 {
            let copy = copies[random.gen_range(0..2)];
            let mut words = Vec::from_iter(copy.read("f").lines().map(String::from));
            written.push(format!("w{number}"));
            words.insert(random.gen_range(0..=words.len()), format!("w{number}"));
            copy.put("f", &words.join(" "));
            match random.gen_range(0..4) {
                0 => drop(copy.ok(&["sync"])),
                1 => {}
                _ => drop(copy.land()),
            }
        }
        copies.iter().for_each(|copy| drop(copy.land()));
        while let Some(conflict) = ann.open_conflicts().pop() {
            ann.ok(&["decide", conflict["id"].as_str().unwrap(), "--all"]);
        }
        copies.iter().for_each(|copy| drop(copy.ok(&["sync"])));
        assert_eq!(ann.read("f"), bob.read("f"), "seed {seed}");
        let mut words = Vec::from_iter(ann.read("f").lines().map(String::from));
        words.sort();
        written.sort();
        assert_eq!(words, written, "seed {seed}");
    }
}

#[test]
fn a_held_rename_and_a_held_binary_can_each_be_tried_again() {
    let (_cluster, ann, bob) = story(&[("a", "x y z")]);
    let binary = |byte| [vec![0], vec![byte; 100_000]].concat();
    ann.write("data", binary(1));
    ann.land();
    bob.ok(&["sync"]);
    for (copy, from, to, byte) in [(&ann, "a", "b", 2), (&bob, "a", "c", 3), (&bob, "c", "d", 4)] {
        copy.ok(&["mv", from, to]);
        copy.write("data", binary(byte));
        copy.land();
    }
    assert_eq!(bob.ok(&["ls"]), "b\ndata\n");
    for conflict in bob.open_conflicts() {
        let held = conflict["contenders"].as_array().unwrap().iter().filter(|it| it["in_tree"] == false);
        assert_eq!(std::collections::BTreeSet::from_iter(held.map(|it| it["op"].as_str())).len(), 1);
        bob.ok(&["decide", conflict["id"].as_str().unwrap(), "--keep", "bob"]);
    }
    ann.ok(&["sync"]);
    assert!(snapshot(&ann.dir) == snapshot(&bob.dir) && bob.ok(&["ls"]) == "d\ndata\n");
}
