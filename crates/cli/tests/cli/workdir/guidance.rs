//! What a newcomer is told, where an empty or a bare answer would mislead.

use super::*;

#[test]
fn an_empty_answer_says_if_the_path_is_misspelt() {
    let (_cluster, ann, _) = story(&[("d/f", "a b")]);
    for command in ["log", "conflicts"] {
        assert!(ann.run(&[command, "d/g"]).stderr.contains("nothing at \"d/g\""));
        ["d", "d/f"].iter().for_each(|path| assert_eq!(ann.run(&[command, path]).stderr, ""));
    }
    assert!(ann.run(&["log", "--author", "Ann"]).stderr.contains("match exactly"));
    assert!(ann.error(&["blame", "d/f", "-L", "3,9"])["message"].to_string().contains("only 2 lines"));
    assert_eq!(ann.ok(&["blame", "d/f", "-L", "2,9"]).lines().count(), 1);
}

#[test]
fn the_log_says_what_a_grant_or_a_tag_does() {
    let (cluster, ann, _) = story(&[]);
    cluster.ogv.ok(&["tag", "v1"]);
    let log = ann.ok(&["log", "--oneline"]);
    assert!(
        ["Makes the tag v1\n", " to bob\n", "Starts the repository"].iter().all(|it| log.contains(it)),
        "{log}"
    );
}

#[test]
fn a_command_of_git_is_answered_with_ours() {
    let dir = tempfile::tempdir().unwrap();
    for (typed, ours) in
        [("commit", "`ogv land"), ("pull", "`ogv sync`"), ("init", "`ogv serve"), ("statsu", "'status'")]
    {
        let ran = Ogv::new(dir.path()).run(&[typed]);
        assert!(ran.code == Some(2) && ran.stderr.contains(ours), "{ran:?}");
    }
}

#[test]
fn a_working_copy_names_the_cause_when_the_url_is_of_another_cluster() {
    let (cluster, ..) = story(&[("f", "a")]);
    cluster.ogv.ok(&["clone", &cluster.nodes[0].url, "own"]);
    let other = cluster.another(&["--nodes", "1"]);
    let own = cluster.ogv.cd("own").with("OGV_URL", &other.nodes[0].url);
    own.put("f", "a b");
    for command in [&["land", "-m", "Add b"][..], &["sync"]] {
        assert!(own.error(command)["message"].to_string().contains("unset OGV_URL"));
    }
    assert_eq!(own.changes(), ["modified f"]);
}

#[test]
fn either_id_of_a_large_change_stands_for_it() {
    let paths = Vec::from_iter((0..40).map(|number| format!("f{number}")));
    let (_cluster, ann, bob) = story(&Vec::from_iter(paths.iter().map(|path| (&**path, "old"))));
    ann.put("f7", "hers").land();
    // A change of over a megabyte is saved in parts.
    let his = format!("{}\n", "his".repeat(20_000));
    paths.iter().for_each(|path| bob.write(path, &his));
    let landed = bob.json(&["land", "-m", "All of them"]);
    let (whole, conflict) = (landed["op"].as_str().unwrap(), landed["conflicts"][0].as_str().unwrap());
    bob.ok(&["decide", conflict, "--keep", &whole[..12]]);
    assert!(bob.credited("f7").ends_with("his@bob"));

    let mut writers = paths.iter().map(|path| strings(&bob.json(&["blame", path])["lines"], "op").remove(0));
    let part = writers.find(|writer| writer != whole).unwrap();
    assert_eq!(bob.json(&["show", &part])["part_of"], whole);
    bob.ok(&["undo", &part]);
    bob.ok(&["sync"]);
    assert!(paths.iter().all(|path| bob.read(path) != his));
}

#[test]
fn a_land_names_its_new_files() {
    let (_cluster, ann, _) = story(&[("f", "a")]);
    let ran = ann.put("f", "b").put(".f.swp", "x").run(&["land", "-m", "M"]);
    assert_eq!(ran.stderr, "hint: new in the repository: .f.swp\nhint: modified: f\n");
}

#[test]
fn a_working_copy_reaches_another_cluster_only_by_the_option() {
    let (cluster, ann, _) = story(&[("f", "a")]);
    let other = cluster.another(&["--nodes", "1"]);
    other.ogv.put("base/theirs", "x").ok(&["import", "base", "--label", "run=1"]);
    let (url, before) = (&other.nodes[0].url, other.ogv.json(&["digest"]));
    let ann = ann.with("OGV_KEY", cluster.ogv.at("home/key.json").display());
    let stray = ann.with("OGV_URL", url);
    for command in
        [&["ls"][..], &["tag", "v1"], &["undo", "--label", "run=1"], &["import", "."], &["key", "list"]]
    {
        assert_eq!(stray.error(command)["code"], "foreign_token", "{command:?}");
    }
    assert_eq!(other.ogv.json(&["digest"]), before);

    for command in [["ls", "--url", url], ["--url", url, "ls"]] {
        assert_eq!(stray.ok(&command), "theirs\n");
    }
    assert_eq!(stray.json(&["key", "list", "--url", url]), other.ogv.json(&["key", "list"]));
    assert_eq!(ann.with("OGV_URL", format!("{0},{0}", cluster.nodes[0].url)).ok(&["ls"]), "f\n");

    // The token says which cluster is the copy's own, and a loss of power may empty it.
    ann.write(".ogv/token", "");
    assert_eq!(stray.error(&["tag", "v1"])["code"], "foreign_token");
    assert_eq!(ann.ok(&["ls"]), "f\n");
}
