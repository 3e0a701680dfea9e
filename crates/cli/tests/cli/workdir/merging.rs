//! Syncs that meet local work, and what works with no server.

use std::io::Write;

use super::*;

impl Ogv {
    fn left_by_sync(&self) -> Vec<String> {
        strings(&self.json(&["sync"])["left"], "path")
    }
}

#[test]
fn a_sync_brings_each_change_whole_or_not_at_all() {
    let (_cluster, ann, bob) = story(&[("def", "old body"), ("use", "old"), ("doc", "d"), ("other", "o")]);
    ann.put("use", "old more").put("doc", "d more").land();
    ann.put("def", "new body").put("use", "new more").land();
    ann.put("other", "p").land();
    bob.put("def", "old mine");
    assert_eq!(bob.left_by_sync(), ["def", "doc", "use"]);
    assert_eq!(
        ["def", "use", "doc", "other"].map(|it| bob.read(it)),
        ["old mine", "old", "d", "p"].map(lines)
    );
    assert_eq!(bob.changes(), ["modified def"]);
    bob.ok(&["sync", "--discard", "def"]);
    assert_eq!(snapshot(&bob.dir), snapshot(&ann.dir));
}

#[test]
fn a_change_in_many_parts_is_whole_too() {
    let paths = Vec::from_iter((0..40).map(|number| format!("f{number}")));
    let (_cluster, ann, bob) = story(&Vec::from_iter(paths.iter().map(|path| (&**path, "old"))));
    paths.iter().for_each(|path| _ = ann.put(path, "new"));
    ann.land();
    assert_eq!(bob.put("f7", "mine").left_by_sync().len(), paths.len());
}

#[test]
fn a_file_that_a_program_is_writing_is_not_replaced() {
    let (_cluster, ann, bob) = story(&[("f", "a b c"), ("g", "g")]);
    ann.put("f", "A b c").put("g", "G").land();
    let mut open = fs::File::options().append(true).open(bob.at("f")).unwrap();
    assert_eq!(bob.left_by_sync(), ["f", "g"]);
    open.write_all(b"d\n").unwrap();
    drop(open);
    // A child of another test may hold the descriptor for an instant.
    crate::harness::eventually("the file is closed", || bob.left_by_sync().is_empty().then_some(()));
    assert_eq!(bob.read("f"), lines("A b c d"));
}

#[test]
fn markers_are_merged_by_hand_before_anything_lands() {
    let (_cluster, ann, bob) = story(&[("f", "a b c d e"), ("g", "g"), ("h", "h")]);
    ann.put("f", "x b c d E").put("g", "G").land();
    assert_eq!(
        bob.put("f", "y b c d e").put("h", "H").json(&["sync", "--merge"])["merge"],
        serde_json::json!(["f"])
    );
    assert_eq!(bob.read("f"), "<<<<<<< yours\ny\n||||||| base\na\n=======\nx\n>>>>>>> theirs\nb\nc\nd\nE\n");
    assert_eq!(bob.read("g"), "G\n");
    assert_eq!(bob.ok(&["status", "-s"]), "UU f\n M h\n");
    assert!(bob.error(&["land", "-m", "Early"])["message"].to_string().contains("markers"));
    assert!(bob.put("f", "x y b c d E").land().is_empty());
    assert_eq!(bob.credited("f"), "x@ann y@bob b c d E@ann");

    ann.put("f", "x z b c d E").ok(&[
        "sync",
        "--tool",
        r#"cat "$OURS" "$THEIRS" | awk '!seen[$0]++' > "$MERGED""#,
    ]);
    assert_eq!(ann.read("f"), lines("x z b c d E y"));
}

#[test]
fn what_cannot_have_markers_gives_way_and_is_kept_beside() {
    let files = [("image", "\0a"), ("gone", "u"), ("back", "v"), ("moved", "m n o p q")];
    let (_cluster, ann, bob) = story(&files);
    fs::remove_file(ann.at("gone")).unwrap();
    ann.put("image", "\0b").put("back", "w").put("new", "theirs").put("moved", "m n o p Q").land();
    fs::remove_file(bob.at("back")).unwrap();
    fs::remove_file(bob.at("moved")).unwrap();
    bob.put("image", "\0c").put("gone", "u mine").put("new", "mine").put("there", "M n o p q");
    let synced = bob.json(&["sync", "--merge"]);
    assert_eq!(synced["merge"], serde_json::json!(["back", "gone", "image", "new"]));
    assert_eq!(synced["left"], serde_json::json!([]));
    let read = |paths: [&str; 3]| paths.map(|path| bob.read(path));
    assert_eq!(read(["image", "back", "new"]), ["\0b", "w", "theirs"].map(lines));
    assert_eq!(read(["image.yours", "gone.yours", "new.yours"]), ["\0c", "u mine", "mine"].map(lines));
    assert_eq!((bob.changes(), bob.skipped().len()), (vec!["renamed there".into()], 3));
    bob.land();
    assert_eq!(bob.credited("there"), "M@bob n o p Q@ann");
}

#[test]
fn a_discard_removes_no_file_that_was_not_named() {
    let (_cluster, ann, _) = story(&[("a", "one"), ("d/c", "two")]);
    ann.ok(&["mv", "a", "b"]);
    ann.ok(&["mv", "d/c", "c"]);
    ann.put("b", "one more").ok(&["sync", "--discard", "a", "d"]);
    assert_eq!(["a", "b", "c", "d/c"].map(|it| ann.read(it)), ["one", "one more", "two", "two"].map(lines));
    assert_eq!(ann.changes(), ["added b", "added c"]);
}

#[test]
fn diff_status_and_discard_need_no_server() {
    let (cluster, ann, bob) = story(&[("cloned", "a"), ("landed", "b"), ("synced", "c"), ("moved", "m n o")]);
    bob.put("synced", "c2").land();
    ann.ok(&["sync"]);
    ann.put("landed", "b2").land();
    let before = snapshot(&ann.dir);
    cluster.ogv.ok(&["cluster", "down", "cluster"]);
    fs::remove_file(ann.at("moved")).unwrap();
    ann.put("cloned", "x").put("landed", "y").put("synced", "z").put("there", "m n o p");
    let patch = ann.ok(&["diff"]);
    assert!(
        ["-a\n+x", "-b2\n+y", "-c2\n+z", "rename to there"].iter().all(|it| patch.contains(it)),
        "{patch}"
    );
    assert_eq!(ann.ok(&["status", "-s"]), " M cloned\n M landed\n M synced\n R moved -> there\n");
    assert!(
        ann.ok(&["diff", "--stat"])
            .ends_with(" moved => there | 1 +\n 4 files changed, 4 insertions(+), 3 deletions(-)\n")
    );
    assert_eq!(ann.json(&["sync", "--discard", ".", "--timeout", "1"])["offline"], true);
    fs::remove_file(ann.at("there")).unwrap();
    assert_eq!(snapshot(&ann.dir), before);
    ann.assert_clean();
}

#[test]
fn earlier_versions_that_are_lost_are_fetched_and_those_kept_do_not_pile_up() {
    let (_cluster, ann, _) = story(&[("f", "0"), ("g", "g")]);
    (1..70).for_each(|number| _ = ann.put("f", &number.to_string()).land());
    let kept = Vec::from_iter(fs::read_dir(ann.at(".ogv/bases")).unwrap().map(|it| it.unwrap().path()));
    assert!(kept.len() < 10);
    ann.put("f", "mine").put("g", "mine");
    let patch = ann.ok(&["diff", "--url", "https://unused.invalid"]);
    kept.iter().for_each(|file| fs::write(file, vec![1; 100]).unwrap());
    assert!(patch.contains("-69\n") && patch == ann.ok(&["diff"]));
}

#[test]
fn git_refuses_by_name_what_a_patch_cannot_hold() {
    let (_cluster, ann, bob) = story(&[("a", "a"), ("image", "\0a"), ("z", "z")]);
    let patch = ann.put("a", "b").put("image", "\0b").put("z", "y").ok(&["diff"]);
    bob.write("../patch", patch);
    let applied =
        std::process::Command::new("git").args(["apply", "../patch"]).current_dir(&bob.dir).output().unwrap();
    assert!(
        !applied.status.success() && String::from_utf8_lossy(&applied.stderr).contains("'image'"),
        "{applied:?}"
    );
}

#[test]
fn a_file_that_left_a_partial_clone_is_not_called_gone() {
    let (cluster, ann, bob) = story(&[("in/f", "a"), ("in/g", "g")]);
    bob.ok(&["clone", &cluster.nodes[0].url, "../part", "--only", "in"]);
    ann.ok(&["mv", "in/f", "out"]);
    ann.land();
    let part = bob.cd("../part");
    assert!(strings(&part.put("in/f", "a b").json(&["sync"])["left"], "reason")[0].contains("to \"out\""));
    assert!(part.land().is_empty());
    assert_eq!(ann.credited("out"), "a b@bob");
}

#[test]
fn status_of_a_path_lists_only_its_conflicts() {
    let (_cluster, ann, bob) = story(&[("d/f", "a"), ("g", "a")]);
    for path in ["d/f", "g"] {
        ann.put(path, "x").land();
        bob.put(path, "y").land();
    }
    assert_eq!(strings(&bob.json(&["status", "d"])["conflicts"], "path"), ["d/f"]);
}
