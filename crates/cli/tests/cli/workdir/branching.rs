//! Working copies on branches, and deciding, undoing and picking there.

use super::*;

impl Ogv {
    /// Returns the operation.
    #[track_caller]
    fn land_on(&self, branch: &str) -> String {
        self.json(&["land", "-m", "Change", "--branch", branch])["op"].as_str().unwrap().into()
    }

    #[track_caller]
    fn words(&self, path: &str) -> String {
        Vec::from_iter(self.read(path).lines()).join(" ")
    }

    #[track_caller]
    fn refuses(&self, args: &[&str], why: &str) {
        let error = self.error(args).to_string();
        assert!(error.contains(why), "{error}");
    }

    #[track_caller]
    fn decide_first(&self, how: &[&str]) {
        let conflict = self.open_conflicts().remove(0);
        self.ok(&[&["decide", conflict["id"].as_str().unwrap()], how].concat());
    }
}

/// Ann's copy is on `x`, where her edit of `f` is stuck because of what Bob has landed on main.
fn stuck() -> (Cluster, Ogv, Ogv) {
    let (cluster, ann, bob) = story(&[("f", "a b c d e"), ("g", "g")]);
    ann.put("f", "a oak c d ash").land_on("x");
    bob.put("f", "a fir c d e").land();
    (cluster, ann, bob)
}

#[test]
fn work_is_put_aside_on_a_branch_handed_over_and_merged() {
    let (cluster, ann, bob) = story(&[("f", "a b c d"), ("old", "o"), ("dir/g", "g")]);
    let before = snapshot(&ann.dir);
    fs::remove_file(ann.put("f", "oak b c d").put("new", "elm").at("old")).unwrap();
    ann.ok(&["mv", "dir", "lib"]);
    ann.land_on("x");
    let with_work = snapshot(&ann.dir);
    assert_eq!(ann.json(&["status"])["branch"], "x");
    ann.ok(&["switch", "main"]);
    assert_eq!(snapshot(&ann.dir), before);

    cluster.ogv.ok(&["clone", &cluster.nodes[0].url, "third", "--branch", "x"]);
    bob.ok(&["switch", "x"]);
    assert_eq!([snapshot(&bob.dir), snapshot(&cluster.ogv.at("third"))], [with_work.clone(), with_work]);
    ann.put("f", "a b c fir").put("dir/late", "l").land();
    bob.put("new", "elm yew").land();
    bob.ok(&["submit"]);
    bob.ok(&["switch", "main"]);
    ann.ok(&["sync"]);
    assert_eq!(snapshot(&bob.dir), snapshot(&ann.dir));
    assert_eq!(
        ["f", "new", "lib/late"].map(|it| ann.credited(it)),
        ["oak@ann b c fir@ann", "elm@ann yew@bob", "l@ann"]
    );
    bob.assert_clean();
}

#[test]
fn a_switch_takes_local_changes_along_or_touches_nothing() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d"), ("g", "g")]);
    ann.put("f", "oak b c d").put("g", "h").put("new", "elm").land_on("x");
    for (path, words) in [("f", "fir b c d"), ("new", "mine")] {
        let before = snapshot(&bob.put("f", "a b c yew").put(path, words).dir);
        bob.refuses(&["switch", "x"], path);
        assert_eq!((snapshot(&bob.dir), &bob.json(&["status"])["branch"]), (before, &"main".into()));
    }
    bob.refuses(&["switch", "typo"], "there is no branch typo");
    bob.ok(&["switch", "x", "--merge"]);
    assert_eq!(["f", "new", "new.yours"].map(|it| bob.words(it)), ["oak b c yew", "elm", "mine"]);
    bob.put("new", "elm more").refuses(&["switch", "main"], "new");
    // The copy's earlier versions are only a cache.
    fs::remove_dir_all(bob.put("new", "elm").at(".ogv/bases")).unwrap();
    bob.ok(&["switch", "main"]);
    assert_eq!((bob.words("f"), bob.changes()), ("a b c yew".into(), vec!["modified f".to_owned()]));
    bob.refuses(&["land", "-m", "Join", "--branch", "x"], "ogv switch x");
}

#[test]
fn a_new_file_is_edited_on_across_its_merge() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    ann.put("one", "a b c").put("two", "a b c").put("idle", "i").land_on("x");
    ann.put("one", "a b oak").put("two", "a b ash").ok(&["submit"]);
    bob.ok(&["sync"]);
    bob.put("two", "fir b c").land();
    ann.refuses(&["land", "-m", "More", "one"], "has been merged");
    ann.ok(&["land", "-m", "More", "one", "--branch", "x"]);
    assert_eq!(ann.json(&["sync"])["merged"], serde_json::json!(["two"]));
    ann.ok(&["submit"]);
    ann.ok(&["switch", "main"]);
    ann.put("idle", "i j").land();
    let expected = ["a@ann b@ann oak@ann", "fir@bob b@ann ash@ann", "i@ann j@ann"];
    assert_eq!(["one", "two", "idle"].map(|it| bob.credited(it)), expected);
}

#[test]
fn a_copy_lands_again_and_again_without_a_sync() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e")]);
    bob.put("f", "a b c d fir").land();
    ann.put("f", "oak b c d e").land_on("x");
    ann.put("f", "oak elm b c d e").land();
    ann.put("f", "elm b c d e").land();
    assert_eq!(ann.credited("f"), "elm@ann b c d fir@bob");
}

#[test]
fn a_sync_leaves_a_stuck_edit_in_its_file_until_that_is_merged_there() {
    let (_cluster, ann, bob) = stuck();
    assert_eq!(strings(&ann.put("f", "a oak elm c d ash").json(&["sync"])["left"], "path"), ["f"]);
    assert_eq!(strings(&ann.json(&["status"])["conflicts"], "path"), ["f"]);
    for _ in 0..2 {
        ann.ok(&["sync", "--merge"]);
        assert_eq!(
            ann.words("f"),
            "a <<<<<<< yours oak elm ||||||| base b ======= fir >>>>>>> theirs c d ash"
        );
    }
    ann.refuses(&["land", "-m", "Merge"], "markers");
    ann.refuses(&["switch", "main"], "merging a conflict");
    assert_eq!(ann.put("f", "a oak elm fir c d ash").land(), [""; 0]);
    ann.ok(&["submit"]);
    assert_eq!(bob.credited("f"), "a oak@ann elm@ann fir@bob c d ash@ann");
}

#[test]
fn anothers_stuck_edit_is_merged_in_a_copy_and_keeps_its_author() {
    for (merged, expected) in
        [("a fir oak c d ash", "a fir@bob oak@ann c d ash@ann"), ("a fir c d e", "a fir@bob c d e")]
    {
        let (_cluster, _ann, bob) = stuck();
        assert_eq!(strings(&bob.json(&["switch", "x"])["stuck"], "path"), ["f"]);
        bob.ok(&["sync", "--merge"]);
        bob.ok(&["sync", "--discard", "f"]);
        bob.land();
        assert_eq!(bob.open_conflicts().len(), 1);
        bob.ok(&["sync", "--merge"]);
        assert_eq!(bob.words("f"), "a <<<<<<< yours oak ||||||| base b ======= fir >>>>>>> theirs c d ash");
        bob.put("f", merged).land();
        assert_eq!((bob.open_conflicts(), bob.credited("f")), (vec![], expected.into()));
    }
}

#[test]
fn a_stuck_edit_is_shown_and_decided_like_a_held_one() {
    for (how, expected) in [
        (&["--keep", "ann"][..], "a oak@ann c d ash@ann"),
        (&["--keep", "bob"], "a fir@bob c d e"),
        (&["--all"], "a fir@bob oak@ann c d ash@ann"),
        (&["--tool", "cp $THEIRS $MERGED; echo yew >> $MERGED"], "a oak@ann c d ash@ann yew@bob"),
    ] {
        let (_cluster, ann, bob) = stuck();
        assert_eq!(bob.open_conflicts().len(), 0);
        bob.ok(&["switch", "x"]);
        let contenders = &bob.open_conflicts()[0]["contenders"];
        assert_eq!(strings(contenders, "author"), ["bob", "ann"]);
        assert_eq!(
            [0, 1].map(|it| strings(&contenders[it]["sides"], "text").concat()),
            ["fir\n", "oak\nash\n"]
        );
        bob.decide_first(how);
        assert_eq!((ann.open_conflicts(), ann.credited("f")), (vec![], expected.into()));
    }
}

#[test]
fn two_new_files_at_one_path_are_decided() {
    for (how, expected) in
        [(&["--keep", "ann"][..], "oak@ann"), (&["--drop"], "fir@bob"), (&["--all"], "fir@bob oak@ann")]
    {
        let (_cluster, ann, bob) = story(&[("f", "a")]);
        bob.put("new", "fir").land();
        ann.put("new", "oak").land_on("x");
        ann.put("f", "b").land_on("x");
        ann.ok(&["sync"]);
        assert_eq!(ann.words("new"), "oak");
        ann.decide_first(how);
        ann.ok(&["sync"]);
        ann.assert_clean();
        ann.ok(&["submit"]);
        assert_eq!(bob.credited("new"), expected);
        assert_eq!(ann.read("new"), bob.ok(&["cat", "new"]));
    }
}

#[test]
fn work_is_undone_on_its_branch_and_done_again() {
    let (_cluster, ann, bob) = story(&[("f", "a b c")]);
    let first = ann.put("f", "a oak c").put("new", "n").land_on("x");
    bob.refuses(&["undo", &first], "--branch x");
    let undo = ann.json(&["undo", &first])["op"].take();
    assert_eq!([ann.credited("f"), ann.ok(&["ls"])], ["a b c", "f\n"]);
    ann.refuses(&["submit"], "ogv close x");
    let redo = bob.json(&["undo", undo.as_str().unwrap(), "--branch", "x"])["op"].take();
    assert_eq!(["f", "new"].map(|it| ann.credited(it)), ["a oak@ann c", "n@ann"]);
    ann.ok(&["sync"]);
    ann.put("f", "a oak elm c").land();
    ann.refuses(&["undo", "--author", "bob"], "builds on");
    ann.ok(&["undo", redo.as_str().unwrap()]);
    assert_eq!((ann.open_conflicts(), ann.credited("f")), (vec![], "a b elm@ann c".into()));
}

#[test]
fn merged_work_is_undone_by_its_id_or_its_author_and_not_by_who_submitted_it() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e"), ("g", "g")]);
    ann.put("g", "elm").land_on("alone");
    ann.ok(&["switch", "shared", "--new"]);
    let own = ann.put("f", "oak b c d e").land_on("shared");
    bob.ok(&["switch", "shared"]);
    bob.put("f", "oak b c d fir").land();
    let merges = ["alone", "shared"].map(|name| bob.json(&["submit", name])["op"].take());
    bob.ok(&["switch", "main"]);
    bob.refuses(&["undo", "--author", "bob"], "shared was merged with other work");
    assert_eq!(strings(&bob.json(&["undo", "--author", "ann"])["left"], "path"), ["f"]);
    assert_eq!(["f", "g"].map(|it| bob.credited(it)), ["oak@ann b c d fir@bob", "g"]);

    // As for a protected path.
    ann.ok(&["switch", "revert", "--new"]);
    ann.ok(&["undo", merges[1].as_str().unwrap()]);
    assert_eq!(ann.credited("f"), "a b c d e");
    bob.ok(&["undo", &own]);
    assert_eq!(bob.credited("f"), "a b c d fir@bob");
}

#[test]
fn a_hotfix_is_picked_onto_a_release_line_tagged_and_cloned() {
    let (cluster, ann, bob) = story(&[("f", "a b c d e")]);
    let admin = &cluster.ogv;
    admin.ok(&["tag", "v1"]);
    ann.put("f", "feature b c d e").land();
    let fix = ann.put("f", "feature b c fix e").put("test", "t").land_on("main");
    let more = ann.put("test", "t u").land_on("main");
    let clashing = ann.put("f", "better b c fix e").land_on("main");
    admin.ok(&["branch", "release", "--from", "v1"]);
    bob.ok(&["switch", "release"]);
    bob.ok(&["pick", &fix]);
    bob.refuses(&["pick", &fix], "already");
    bob.ok(&["pick", &more]);
    bob.refuses(&["pick", &clashing], "the same lines");
    assert_eq!(["f", "test"].map(|it| bob.credited(it)), ["a b c fix@ann e", "t@ann u@ann"]);
    bob.ok(&["pick", &clashing, "--tool", "cp $THEIRS $MERGED"]);
    assert_eq!(bob.credited("f"), "better@ann b c fix@ann e");
    admin.ok(&["tag", "v1.1", "--branch", "release"]);
    ann.put("later", "l").land();
    admin.ok(&["clone", &cluster.nodes[0].url, "build", "--at", "v1.1"]);
    bob.ok(&["sync"]);
    ann.ok(&["sync", "--at", "v1.1"]);
    assert_eq!(bob.words("f"), "better b c fix e");
    assert_eq!([snapshot(&admin.at("build")), snapshot(&ann.dir)], [snapshot(&bob.dir), snapshot(&bob.dir)]);
}

#[test]
fn a_closed_branch_takes_nothing_out_of_a_copy() {
    let (_cluster, ann, _bob) = story(&[("f", "a")]);
    ann.put("f", "oak").land_on("x");
    ann.ok(&["close", "x"]);
    ann.refuses(&["sync"], "closed");
    ann.put("f", "oak elm").refuses(&["land", "-m", "More"], "closed");
    assert_eq!(ann.words("f"), "oak elm");
}

#[test]
fn a_file_that_is_moved_into_a_protected_path_brings_only_the_lines_that_were_reviewed() {
    let (cluster, ann, bob) = story(&[("f", "a b c d"), ("core/g", "g")]);
    cluster.ogv.ok(&["protect", "core", "--approvals", "0"]);
    ann.ok(&["mv", "f", "core/f"]);
    ann.put("core/f", "oak b c d").land_on("x");
    ann.put("core/f", "oak elm b c d").land();
    let unreviewed = bob.put("f", "a b c fir").land_on("main");
    ann.refuses(&["submit"], "conflict");
    bob.ok(&["undo", &unreviewed]);
    ann.ok(&["submit"]);
    assert_eq!(bob.credited("core/f"), "oak@ann elm@ann b c d");
}

#[test]
fn a_merge_that_another_has_overtaken_gives_way_and_doubles_nothing() {
    let (_cluster, ann, bob) = stuck();
    ann.ok(&["sync", "--merge"]);
    bob.ok(&["switch", "x"]);
    bob.decide_first(&["--all"]);
    ann.put("f", "a oak fir c d ash").refuses(&["land", "-m", "Merge"], "closed meanwhile");
    ann.ok(&["sync", "--merge"]);
    assert_eq!(["f", "f.yours"].map(|it| ann.words(it)), ["a fir oak c d ash", "a oak fir c d ash"]);
    ann.ok(&["switch", "main"]);
}

#[test]
fn a_switch_does_not_take_a_held_land_out_of_the_files() {
    let (_cluster, ann, bob) = story(&[("f", "a")]);
    bob.put("f", "fir").land();
    ann.put("f", "oak").land();
    ann.refuses(&["switch", "x", "--new"], "is held");
    assert_eq!(ann.words("f"), "oak");
}
