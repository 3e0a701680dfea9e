use std::fs;

use super::*;

#[test]
fn sync_merges_around_local_edits() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e")]);
    ann.put("f", "A b c d e");
    make_executable(bob.put("f", "a b c d E").at("f"));
    bob.ok(&["mv", "f", "g"]);
    bob.land();
    assert_eq!(ann.json(&["sync"])["merged"], serde_json::json!(["g"]));
    assert_eq!(Vec::from_iter(snapshot(&ann.dir)), [("g".into(), ("executable", lines("A b c d E").into()))]);
    assert!(ann.land().is_empty());
    assert_eq!(ann.credited("g"), "A@ann b c d E@bob");
}

#[test]
fn a_clash_keeps_the_local_bytes_and_lands_as_a_conflict() {
    let (_cluster, ann, bob) = story(&[("f", "off"), ("g", "old"), ("gone", "u"), ("edited", "v")]);
    ann.put("f", "low").put("gone", "u mine");
    fs::remove_file(ann.at("edited")).unwrap();
    fs::remove_file(bob.at("gone")).unwrap();
    bob.put("f", "high").put("edited", "w").land();
    bob.put("g", "new").land();
    for _ in 0..2 {
        assert_eq!(strings(&ann.json(&["sync"])["left"], "path"), ["edited", "f", "gone"]);
        assert_eq!([ann.read("f"), ann.read("g"), ann.read("gone")], ["low", "new", "u mine"].map(lines));
    }
    assert_eq!(ann.land().len(), 1);
    assert_eq!(ann.open_conflicts()[0]["paths"], serde_json::json!(["edited", "f", "gone"]));
    assert_eq!(ann.credited("f"), "high@bob");
    ann.ok(&["sync"]);
    bob.ok(&["sync"]);
    assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
}

#[test]
fn an_untracked_file_in_the_way_is_never_overwritten() {
    let (_cluster, ann, bob) = story(&[(".gitignore", "hidden"), ("old", "a b c d e")]);
    ann.put("new", "mine").put("same", "equal").put("dir", "file").put("taken", "mine too");
    ann.put("old", "A b c d e");
    bob.ok(&["mv", "old", "taken"]);
    bob.put("new", "theirs").put("dir/f", "inside").land();
    bob.put("same", "equal").land();
    let mut before = snapshot(&ann.dir);
    assert_eq!(strings(&ann.json(&["sync"])["left"], "path"), ["dir/f", "new", "taken"]);
    assert_eq!(snapshot(&ann.dir), before);
    assert_eq!(ann.changes(), ["added dir", "added new", "modified old", "added taken"]);

    ["dir", "new", "taken"].iter().for_each(|path| fs::remove_file(ann.at(path)).unwrap());
    ann.ok(&["sync"]);
    before = snapshot(&bob.dir);
    before.insert("taken".into(), ("file", lines("A b c d e").into()));
    assert_eq!(snapshot(&ann.dir), before);
}

#[test]
fn files_swap_paths_and_become_directories() {
    let (_cluster, ann, bob) = story(&[("a", "a1 a2 a3"), ("b", "b1"), ("file", "f"), ("dir/x/y", "y")]);
    for (from, to) in [("a", "t"), ("b", "a"), ("t", "b")] {
        bob.ok(&["mv", from, to]);
    }
    fs::remove_file(bob.at("file")).unwrap();
    fs::remove_dir_all(bob.at("dir")).unwrap();
    assert!(bob.put("file/inner", "i").put("dir", "d").land().is_empty());
    ann.put("a", "a1 a2 a3 a4").ok(&["sync"]);
    bob.put("b", "a1 a2 a3 a4");
    assert_eq!(snapshot(&ann.dir), snapshot(&bob.dir));
    assert_eq!(ann.changes(), ["modified b"]);
}

#[test]
fn discard_takes_the_trees_version_of_only_those_paths() {
    let (_cluster, ann, bob) = story(&[("d/f", "off"), ("d/g", "g"), ("d/h", "h"), ("kept", "k")]);
    bob.put("d/f", "high").land();
    ann.put("d/f", "low").put("kept", "mine").put("d/new", "n").ok(&["mv", "d/h", "d/i"]);
    fs::remove_file(ann.at("d/g")).unwrap();
    ann.ok(&["sync", "--discard", "d"]);
    assert_eq!(ann.changes(), ["added d/new", "modified kept"]);
    assert_eq!([ann.read("d/f"), ann.read("d/g"), ann.read("d/h")], ["high", "g", "h"].map(lines));
}

#[test]
fn a_partial_clone_follows_its_part_and_deletes_nothing_else() {
    let files =
        [(".gitignore", "*.o"), ("p/one/f", "f"), ("p/one/out", "o"), ("p/two/in", "i"), ("top", "t")];
    let (cluster, _, bob) = story(&files);
    let url = &cluster.nodes[0].url;
    assert_eq!(cluster.ogv.error(&["clone", url, "part", "--only", "p/on"])["code"], "not_found");
    assert!(!cluster.ogv.at("part").exists());
    assert_eq!(cluster.ogv.json(&["clone", url, "part", "--only", "./p/one/"])["files"], 2);
    let part = cluster.ogv.cd("part");
    part.put("p/one/f", "f g").put("p/one/f.o", "built").put("beside", "b");
    assert_eq!(part.changes(), ["added beside", "modified p/one/f"]);
    part.land();
    bob.ok(&["mv", "p/two/in", "p/one"]);
    bob.ok(&["mv", "p/one/out", "p/two"]);
    bob.put("top", "t2").land();
    part.ok(&["sync"]);
    let here = Vec::from_iter(snapshot(&part.dir).into_keys());
    assert_eq!(here, ["beside", "p/one/f", "p/one/f.o", "p/one/in"].map(PathBuf::from));
    assert_eq!(part.ok(&["ls"]), lines(".gitignore beside p/one/f p/one/in p/two/out top"));
}

#[test]
fn a_working_copy_follows_a_restore_with_its_local_edits() {
    let (old, ann, bob) = story(&[("f", "a b c d e"), ("g", "x")]);
    ann.put("g", "y").land();
    bob.put("f", "a b c d E").land();
    old.ogv.ok(&["bundle", "export", "backup"]);
    bob.put("g", "lost").land();
    let new = old.another(&["--nodes", "1", "--restore", old.ogv.at("backup").to_str().unwrap()]);
    let url = &new.nodes[0].url;
    old.ogv.ok(&["cluster", "down", "cluster"]);

    let ann = ann.with("OGV_URL", url);
    assert!(ann.put("f", "A b c d e").error(&["sync"])["message"].to_string().contains("--restored"));
    ann.ok(&["sync", "--restored", url]);
    assert_eq!(ann.land(), [""; 0]);
    assert_eq!(ann.credited("f"), "A@ann b c d E@bob");
    assert!(ann.read(".ogv/settings.json").contains(url));

    let before = snapshot(&bob.dir);
    assert!(bob.error(&["sync", "--restored", url])["message"].to_string().contains("clone it anew"));
    assert_eq!(snapshot(&bob.dir), before);
}

#[test]
fn directories_give_way_to_a_file_only_if_they_hold_none() {
    let (_cluster, ann, bob) = story(&[]);
    ann.put("hollow", "h").land();
    ann.put("used", "u").land();
    fs::create_dir_all(bob.at("hollow/a/b")).unwrap();
    bob.put("used/a/mine", "m");
    assert_eq!(strings(&bob.json(&["sync"])["left"], "path"), ["used"]);
    assert_eq!([bob.read("hollow"), bob.read("used/a/mine")], ["h\n", "m\n"]);
}
