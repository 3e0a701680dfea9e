//! A land is in the tree whole, or not at all.

use super::*;

/// The files of the repository, each as its path and its words.
fn tree(ogv: &Ogv) -> Vec<String> {
    ogv.ok(&["ls"]).lines().map(|path| format!("{path}: {}", ogv.credited(path))).collect()
}

fn held_rename() -> (Cluster, Ogv, Ogv) {
    let (cluster, ann, bob) = story(&[("def", "a old b"), ("use", "c old d"), ("other", "o")]);
    ann.put("use", "c old# d").land();
    bob.put("def", "a new b").put("use", "c new d").put("added", "n");
    (cluster, ann, bob)
}

#[test]
fn a_rename_that_meets_a_comment_is_held_whole_and_says_why() {
    let (_cluster, ann, bob) = held_rename();
    let said = bob.ok(&["land", "-m", "Rename"]);
    assert!(said.starts_with("Held ") && said.contains("use: saved, but held in conflict"), "{said}");
    assert_eq!(tree(&ann), ["def: a old b", "other: o", "use: c old#@ann d"]);
    let conflicts = strings(&bob.json(&["conflicts"])["conflicts"], "id");
    assert_eq!(conflicts.len(), 1);
    assert!(bob.ok(&["status"]).contains("held"));

    ann.ok(&["sync"]);
    assert!(!ann.at("added").exists());
    ann.ok(&["decide", &conflicts[0], "--keep", "bob"]);
    assert_eq!(tree(&ann), ["added: n@bob", "def: a new@bob b", "other: o", "use: c new@bob d"]);
    for copy in [&ann, &bob] {
        copy.ok(&["sync"]);
        copy.assert_clean();
    }
    assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
}

#[test]
fn keeping_the_comment_leaves_no_half_of_the_rename() {
    let (_cluster, ann, bob) = held_rename();
    ann.ok(&["decide", &bob.land()[0], "--keep", "ann"]);
    assert!(ann.open_conflicts().is_empty());
    assert_eq!(tree(&ann), ["def: a old b", "other: o", "use: c old#@ann d"]);
    for copy in [&ann, &bob] {
        copy.ok(&["sync"]);
        copy.assert_clean();
    }
    assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
}

#[test]
fn a_second_attempt_at_all_of_a_held_change_replaces_the_first() {
    let (_cluster, ann, bob) = held_rename();
    fs::remove_file(bob.at("added")).unwrap();
    bob.land();
    let conflicts = bob.put("def", "a newer b").put("use", "c newer d").land();
    assert_eq!(tree(&ann), ["def: a old b", "other: o", "use: c old#@ann d"]);
    assert_eq!((conflicts.len(), ann.open_conflicts().len()), (1, 1));
    ann.ok(&["decide", &conflicts[0], "--keep", "bob"]);
    assert_eq!(tree(&ann), ["def: a newer@bob b", "other: o", "use: c newer@bob d"]);
    assert!(ann.open_conflicts().is_empty());
}

#[test]
fn a_land_that_builds_on_part_of_a_held_change_replaces_all_of_it() {
    for (path, words) in [("def", "a newer b"), ("added", "n more")] {
        let (_cluster, ann, bob) = held_rename();
        bob.land();
        assert!(bob.put("other", "O").land().is_empty());
        let changes = bob.put(path, words).changes();
        assert!(bob.ok(&["land", "--dry-run"]).starts_with("Would be held"));
        assert_eq!(bob.changes(), changes);
        let refused = bob.error(&["land", "-m", "Part", path]);
        assert!(refused["message"].as_str().unwrap().contains(r#""use""#), "{refused}");

        let conflicts = bob.land();
        assert_eq!(strings(&ann.json(&["conflicts"])["conflicts"], "id"), conflicts);
        assert_eq!(tree(&ann), ["def: a old b", "other: O@bob", "use: c old#@ann d"]);
        let files = snapshot(&bob.dir);
        bob.ok(&["decide", &conflicts[0], "--keep", "bob"]);
        for copy in [&ann, &bob] {
            copy.ok(&["sync"]);
            copy.assert_clean();
            assert_eq!(snapshot(&copy.dir), files);
        }
    }
}

#[test]
fn what_a_copy_takes_back_leaves_its_held_change() {
    let (_cluster, ann, bob) = story(&[("f", "a"), ("edited", "e"), ("moved", "m")]);
    ann.put("f", "ann").land();
    bob.ok(&["mv", "moved", "away"]);
    bob.put("f", "bob").put("edited", "e debug").land();
    bob.put("edited", "e").land();
    bob.ok(&["mv", "away", "moved"]);
    let conflicts = bob.land();
    bob.ok(&["decide", &conflicts[0], "--keep", "bob"]);
    assert_eq!(tree(&ann), ["edited: e", "f: bob@bob", "moved: m"]);
    assert!(ann.open_conflicts().is_empty());
}

#[test]
fn a_land_of_the_rivals_version_withdraws_a_held_edit() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("f", "ann").land();
    assert_eq!(bob.put("f", "bob").land().len(), 1);
    assert!(bob.put("f", "ann").land().is_empty());
    assert!(ann.open_conflicts().is_empty());
    assert_eq!(tree(&ann), ["f: ann@ann"]);
    bob.assert_clean();
}

#[test]
fn a_held_change_is_merged_in_the_copy_and_lands_in_its_place() {
    let (_cluster, ann, bob) = story(&[("f", "a"), ("gone", "g"), ("old", "1 2"), ("p", "p"), ("q", "q")]);
    ann.put("f", "ann").land();
    bob.ok(&["mv", "old", "new"]);
    fs::remove_file(bob.at("gone")).unwrap();
    fs::rename(bob.at("q"), bob.at("p")).unwrap();
    assert_eq!(bob.put("f", "bob").put("new", "1 3").put("added", "n").land().len(), 1);
    assert_eq!(bob.json(&["sync", "--merge"])["merge"], serde_json::json!(["f"]));
    assert_eq!(ann.open_conflicts().len(), 1);
    assert!(bob.put("f", "ann bob").land().is_empty());
    assert_eq!(tree(&ann), ["added: n@bob", "f: ann@ann bob@bob", "new: 1 3@bob", "p: q@bob"]);
    assert!(ann.open_conflicts().is_empty());
    bob.assert_clean();
}

#[test]
fn a_held_edit_is_merged_in_the_copy_and_stays_held_if_that_is_discarded() {
    for discards in [false, true] {
        let (_cluster, ann, bob) = story(&[("f", "a 1 2 z")]);
        ann.put("f", "ann 1 2 z").land();
        bob.put("f", "bob 1 2 z").land();
        assert_eq!(bob.json(&["sync", "--merge"])["merge"], serde_json::json!(["f"]));
        if discards {
            bob.ok(&["sync", "--discard", "f"]);
        }
        bob.put("f", "ann 1 2 bob").land();
        assert_eq!(
            (&*bob.credited("f"), bob.open_conflicts().len()),
            ("ann@ann 1 2 bob@bob", discards.into())
        );
    }
}

#[test]
fn a_held_change_that_is_taken_during_its_merge_does_not_land_twice() {
    let (_cluster, ann, bob) = held_rename();
    let conflicts = bob.land();
    bob.ok(&["sync", "--merge"]);
    ann.ok(&["decide", &conflicts[0], "--keep", "bob"]);
    let refused = bob.put("use", "c new d").error(&["land", "-m", "Merged"]);
    assert!(refused["message"].as_str().unwrap().contains("somebody has decided"), "{refused}");
    bob.ok(&["sync", "--merge"]);
    bob.assert_clean();
    assert!(bob.put("def", "a newer b").land().is_empty());
    assert_eq!(tree(&ann), ["added: n@bob", "def: a newer@bob b", "other: o", "use: c new@bob d"]);
}

#[test]
fn each_file_lands_what_it_can_of_a_change_that_is_held() {
    let (_cluster, ann, bob) = held_rename();
    bob.land();
    bob.ok(&["land", "-m", "Rename", "--each-file"]);
    assert_eq!(tree(&ann), ["added: n@bob", "def: a new@bob b", "other: o", "use: c old#@ann d"]);
    assert_eq!(strings(&ann.json(&["conflicts"])["conflicts"], "kind"), ["content"]);
}

#[test]
fn each_file_lands_what_it_can() {
    let (_cluster, ann, bob) = held_rename();
    assert_eq!(bob.json(&["land", "-m", "Rename", "--each-file"])["held"], true);
    assert_eq!(tree(&ann), ["added: n@bob", "def: a new@bob b", "other: o", "use: c old#@ann d"]);
}

#[test]
fn a_dry_run_foresees_the_result_and_saves_nothing() {
    let (_cluster, ann, bob) = held_rename();
    let (before, changes) = (ann.json(&["digest"]), bob.changes());
    assert!(bob.ok(&["land", "--dry-run"]).starts_with("Would be held"));
    assert!(bob.ok(&["land", "--dry-run", "def", "added"]).starts_with("Would land"));
    assert_eq!((ann.json(&["digest"]), bob.changes()), (before, changes));
}

#[test]
fn a_deeper_author_does_not_push_out_a_hotfix_that_he_never_saw() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e f")]);
    for last in ["f1", "f2", "f3"] {
        bob.put("f", &format!("a b c d e {last}")).land();
    }
    ann.put("f", "fix b c d e f").land();
    assert_eq!(bob.put("f", "a B c d e f3").land().len(), 1);
    assert_eq!(bob.credited("f"), "fix@ann b c d e f3@bob");
}

#[test]
fn of_two_who_raise_a_counter_one_is_held() {
    let (_cluster, ann, bob) = story(&[("count", "41")]);
    assert!(ann.put("count", "42").land().is_empty());
    assert_eq!(bob.put("count", "42").json(&["land", "-m", "Raise"])["held"], true);
    assert_eq!((bob.credited("count"), bob.open_conflicts().len()), ("42@ann".into(), 1));
}

#[test]
fn a_file_added_to_a_moved_directory_does_not_stay_behind() {
    for (adds_first, tells) in [(true, true), (true, false), (false, true), (false, false)] {
        let (_cluster, ann, bob) = story(&[("old/x", "x"), ("old/y", "y")]);
        match tells {
            true => drop(ann.ok(&["mv", "old", "new"])),
            false => fs::rename(ann.at("old"), ann.at("new")).unwrap(),
        }
        bob.put("old/z", "z");
        let [first, second] = if adds_first { [&bob, &ann] } else { [&ann, &bob] };
        assert!(first.land().is_empty());
        let (conflicts, files) = (second.land(), tree(&ann));
        if conflicts.is_empty() {
            assert_eq!(files, ["new/x: x", "new/y: y", "new/z: z@bob"], "{adds_first} {tells}");
            for copy in [&ann, &bob] {
                copy.ok(&["sync"]);
                copy.assert_clean();
            }
            assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
        } else {
            let kept = if adds_first {
                &["old/x: x", "old/y: y", "old/z: z@bob"][..]
            } else {
                &["new/x: x", "new/y: y"]
            };
            assert_eq!(files, kept);
        }
    }
}

#[test]
fn who_has_seen_a_move_may_use_the_old_directory_again() {
    let (_cluster, ann, bob) = story(&[("old/x", "x"), ("old/y", "y")]);
    ann.ok(&["mv", "old", "new"]);
    ann.land();
    assert!(ann.put("old/a", "a").land().is_empty());
    bob.ok(&["sync"]);
    assert!(bob.put("old/b", "b").land().is_empty());
    assert_eq!(tree(&ann), ["new/x: x", "new/y: y", "old/a: a@ann", "old/b: b@bob"]);
}

#[test]
fn if_unchanged_refuses_after_the_work_of_others_only() {
    let (_cluster, ann, bob) = story(&[("src/f", "f"), ("src/g", "g"), ("docs/d", "d")]);
    for words in ["f1", "f2"] {
        bob.put("src/f", words).ok(&["land", "-m", "Again", "--if-unchanged"]);
    }
    ann.put("docs/d", "D").land();
    bob.put("src/f", "f3").ok(&["land", "-m", "Elsewhere", "--if-unchanged=src"]);
    let error = bob.put("src/f", "f4").error(&["land", "-m", "Stale", "--if-unchanged"]);
    assert!(error["message"].as_str().unwrap().contains("sync: docs/d;"), "{error}");
    ann.put("src/new", "n").land();
    bob.error(&["land", "-m", "Stale", "--if-unchanged=src"]);
    assert_eq!((bob.credited("src/f"), bob.open_conflicts().len()), ("f3@bob".into(), 0));
    bob.ok(&["sync"]);
    assert_eq!(bob.json(&["land", "-m", "Fresh", "--if-unchanged"])["held"], false);
}

#[test]
fn what_is_held_or_dropped_has_changed_nothing() {
    let (cluster, ann, bob) = held_rename();
    let cat = copy(&cluster, "cat");
    bob.land();
    let landed = cat.put("other", "O").json(&["land", "-m", "Beside", "--if-unchanged"]);
    assert_eq!(landed["others_changed"].to_string(), "[]");
    assert_eq!(bob.json(&["sync", "--merge"])["merge"], serde_json::json!(["use"]));
    bob.put("use", "c new# d").ok(&["land", "-m", "Merged", "--if-unchanged"]);
    assert!(ann.open_conflicts().is_empty());

    ann.ok(&["sync"]);
    cat.put("use", "c cat d").land();
    let landed = ann.put("other", "o").json(&["land", "-m", "Beside", "other", "--if-unchanged"]);
    assert_eq!(landed["others_changed"].to_string(), "[]");
    assert_eq!(cat.json(&["sync"])["held"], serde_json::json!(["use"]));
}

#[test]
fn a_land_names_what_others_have_changed_since_the_last_sync() {
    let (_cluster, ann, bob) = story(&[("f", "f"), ("g", "g"), ("h", "h")]);
    let missed = |words| bob.put("f", words).json(&["land", "-m", "Change"])["others_changed"].to_string();
    assert_eq!(missed("f1"), "[]");
    bob.put("h", "H").land();
    ann.put("g", "G").land();
    assert_eq!(missed("f2"), r#"["g"]"#);
    bob.ok(&["sync"]);
    assert_eq!(missed("f3"), "[]");
}

#[test]
fn two_insertions_get_the_hint_to_keep_both_and_a_removal_is_told_to_its_author() {
    let (_cluster, ann, bob) = story(&[("log", "top")]);
    ann.put("log", "top x").land();
    let ran = bob.put("log", "top y").run(&["land", "-m", "Entry"]);
    assert!(ran.stderr.contains(" --all`"), "{}", ran.stderr);
    bob.ok(&["decide", bob.open_conflicts()[0]["id"].as_str().unwrap(), "--keep", "bob"]);
    for command in ["status", "sync"] {
        assert_eq!(strings(&ann.json(&[command])["removed"], "path"), ["log"], "{command}");
    }
    assert_eq!(ann.json(&["status"])["removed"], serde_json::json!([]));
}

#[test]
fn a_last_line_that_gains_its_ending_keeps_its_author_through_two_lands() {
    let (_cluster, ann, bob) = story(&[("other", "o")]);
    ann.write("f", "a\nb");
    ann.land();
    bob.ok(&["sync"]);
    for text in ["a\nb\nc", "a\nb\nc\nd\n"] {
        bob.write("f", text);
        assert!(bob.land().is_empty());
    }
    assert_eq!(bob.credited("f"), "a@ann b@ann c@bob d@bob");
}

#[test]
fn an_undo_leaves_a_file_whose_path_is_taken_by_one_that_cannot_move_back() {
    let (_cluster, ann, bob) = story(&[("p", "p"), ("q", "q"), ("f", "f")]);
    fs::remove_file(ann.at("p")).unwrap();
    ann.land();
    ann.ok(&["mv", "q", "p"]);
    ann.put("f", "F").land();
    bob.ok(&["sync"]);
    bob.put("q", "new").land();
    assert_eq!(bob.json(&["undo", "--author", "ann"])["held"], false);
    assert_eq!(tree(&bob), ["f: f", "p: q", "q: new@bob"]);
}

#[test]
fn an_entry_is_reworded_with_no_sync_and_is_there_once() {
    let (_cluster, ann, bob) = story(&[("log", "top end"), (".ogvrules", "log=all")]);
    ann.put("log", "top x end").land();
    assert!(bob.put("log", "top y end").land().is_empty());
    assert!(bob.put("log", "top y2 end").land().is_empty());
    assert_eq!(ann.credited("log"), "top x@ann y2@bob end");
}
