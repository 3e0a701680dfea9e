//! An edit that has not landed exists nowhere else, and one that is held exists only in its conflict.

use std::fs;

use super::{lines, story};

#[test]
fn a_held_new_file_that_is_deleted_or_moved_leaves_no_conflict() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("gone", "ann").land();
    ann.put("moved", "ann").land();
    bob.put("gone", "bob").land();
    bob.put("moved", "one two").land();
    fs::remove_file(bob.at("gone")).unwrap();
    bob.land();
    assert_eq!(bob.open_conflicts().len(), 1);
    fs::rename(bob.at("moved"), bob.at("free")).unwrap();
    assert_eq!(bob.land(), [""; 0]);
    assert_eq!(bob.credited("free"), "one@bob two@bob");
    assert_eq!(bob.open_conflicts().len(), 0);
}

#[test]
fn a_new_file_that_a_decision_has_kept_can_be_moved_with_no_sync() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("f", "ann").land();
    let held = bob.put("f", "bob").put("new", "one two").land();
    ann.ok(&["conflicts"]);
    ann.ok(&["decide", &held[0], "--all"]);
    bob.ok(&["mv", "new", "newer"]);
    assert_eq!(bob.land(), [""; 0]);
    assert_eq!(bob.ok(&["ls"]), lines("f newer"));
    assert_eq!(bob.credited("newer"), "one@bob two@bob");
}

#[test]
fn a_visit_to_a_tag_keeps_each_kind_of_change_that_equals_it() {
    let (_cluster, ann, bob) = story(&[("back", "a"), ("old", "b"), ("run", "c"), ("whole", "d")]);
    ann.ok(&["tag", "v1"]);
    fs::remove_file(ann.at("back")).unwrap();
    ann.ok(&["mv", "old", "new"]);
    super::make_executable(ann.at("run"));
    ann.put("whole", "e").land();
    bob.ok(&["sync"]);
    bob.ok(&["mv", "new", "old"]);
    fs::remove_file(bob.at("run")).unwrap();
    bob.put("back", "a").put("run", "c").put("whole", "d");
    let (changes, files) = (bob.changes(), super::snapshot(&bob.dir));
    bob.ok(&["sync", "--merge", "--at", "v1"]);
    bob.ok(&["sync"]);
    assert_eq!((bob.changes(), super::snapshot(&bob.dir)), (changes, files));
}

#[test]
fn a_file_with_the_longest_name_is_set_aside_too() {
    let (name, (_cluster, ann, bob)) = ("é".repeat(127) + "x", story(&[("f", "a")]));
    ann.put(&name, "\0base").land();
    bob.ok(&["sync"]);
    ann.put(&name, "\0ann").land();
    bob.put(&name, "\0bob").ok(&["sync", "--merge"]);
    assert_eq!(fs::read(bob.at(&name)).unwrap(), b"\0ann\n");
    assert_eq!(fs::read(bob.at(&("é".repeat(124) + ".yours"))).unwrap(), b"\0bob\n");
    bob.assert_clean();
}

#[test]
fn a_discard_keeps_a_new_file_that_a_sync_has_taken_for_a_move() {
    let (_cluster, ann, bob) = story(&[("src/old", "one two three four five six")]);
    ann.put("src/old", "ann two three four five six").land();
    fs::remove_file(bob.at("src/old")).unwrap();
    bob.put("src/new", "one two three four five bob").ok(&["sync", "--merge"]);
    bob.ok(&["sync", "--discard", "src"]);
    assert_eq!(bob.changes(), ["added src/new"]);
}

#[test]
fn a_held_delete_that_a_merge_brought_back_is_not_withdrawn_in_silence() {
    let (_cluster, ann, bob) = story(&[("f", "a"), ("g", "b")]);
    ann.put("g", "ann").land();
    fs::remove_file(bob.at("g")).unwrap();
    bob.put("f", "bob").land();
    bob.ok(&["sync", "--merge"]);
    assert_eq!(bob.error(&["land", "-m", "Half"])["code"], "invalid");
    bob.ok(&["sync", "--discard", "g"]);
    assert_eq!(bob.land(), [""; 0]);
    assert_eq!(bob.open_conflicts().len(), 0);
}

#[test]
fn an_ignored_file_is_no_move_of_the_template_that_it_is_like() {
    let files = [(".gitignore", "/app/local"), ("app/main", "code"), ("app/template", "host port user")];
    let (_cluster, ann, _) = story(&files);
    ann.put("app/local", "host port user s3");
    fs::rename(ann.at("app"), ann.at("shop")).unwrap();
    fs::remove_file(ann.at("shop/template")).unwrap();
    ann.land();
    assert_eq!(ann.ok(&["ls"]), lines(".gitignore shop/main"));
}

#[test]
fn large_text_in_a_land_of_each_file_keeps_its_lines_and_waits_for_no_other() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("f", "ann").land();
    bob.write("large", String::from_iter((0..65_000).map(|number| format!("{number:099}\n"))));
    let landed = bob.put("f", "bob").put("small", "b").json(&["land", "-m", "All", "--each-file"]);
    assert_eq!((&landed["held"], bob.ok(&["ls"])), (&true.into(), lines("f large small")));
    assert_eq!(bob.ok(&["blame", "large"]).lines().count(), 65_000);
    bob.assert_clean();
}

#[test]
fn an_import_from_a_partial_clone_obeys_the_rules_above_its_part() {
    let (cluster, ..) = story(&[(".gitignore", "*.local"), ("src/f", "a")]);
    cluster.ogv.ok(&["clone", &cluster.nodes[0].url, "part", "--only", "src"]);
    cluster.ogv.put("part/src/db.local", "private").ok(&["import", "part/src"]);
    assert_eq!(cluster.ogv.ok(&["ls"]), lines(".gitignore f src/f"));
}

#[test]
fn a_held_delete_that_came_back_is_followed_through_a_rename() {
    let (_cluster, ann, bob) = story(&[("f", "a"), ("g", "b")]);
    ann.put("g", "ann").land();
    fs::remove_file(bob.at("g")).unwrap();
    bob.put("f", "bob").land();
    bob.ok(&["sync", "--merge"]);
    ann.ok(&["mv", "g", "h"]);
    ann.land();
    bob.ok(&["sync"]);
    assert!(bob.error(&["land", "-m", "Half"])["message"].as_str().unwrap().contains("\"h\""));
    fs::remove_file(bob.at("h")).unwrap();
    assert_eq!(bob.land(), [""; 0]);
    assert_eq!((bob.ok(&["ls"]), bob.open_conflicts().len()), (lines("f"), 0));
}

#[test]
fn deleting_a_file_with_markers_holds_back_no_other_that_shows_some() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("f", "ann").land();
    bob.put("f", "bob").ok(&["sync", "--merge"]);
    fs::remove_file(bob.at("f")).unwrap();
    bob.write("guide", "<<<<<<< HEAD\n");
    bob.land();
    assert_eq!(bob.ok(&["ls"]), "guide\n");
}
