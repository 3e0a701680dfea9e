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
    for command in [&["land", "-m", "Add b"][..], &["sync"], &["diff"]] {
        assert!(own.error(command)["message"].to_string().contains("unset OGV_URL"));
    }
    assert_eq!(own.changes(), ["modified f"]);
}

#[test]
fn either_id_of_a_large_change_stands_for_it() {
    let paths = Vec::from_iter((0..40).map(|number| format!("f{number}")));
    let (_cluster, ann, bob) = story(&Vec::from_iter(paths.iter().map(|path| (&**path, "old"))));
    ann.put("f7", "hers").land();
    paths.iter().for_each(|path| bob.write(path, "his\n"));
    let landed = bob.json(&["land", "-m", "All of them"]);
    let (whole, conflict) = (landed["op"].as_str().unwrap(), landed["conflicts"][0].as_str().unwrap());
    bob.ok(&["decide", conflict, "--keep", &whole[..12]]);
    assert_eq!(bob.credited("f7"), "his@bob");

    let part = strings(&bob.json(&["blame", "f0"])["lines"], "op").remove(0);
    assert_ne!(part, whole);
    assert_eq!(bob.json(&["show", &part])["part_of"], whole);
    bob.ok(&["undo", &part]);
    bob.ok(&["sync"]);
    assert!(paths.iter().all(|path| bob.read(path) != "his\n"));
}

#[test]
fn a_land_names_its_new_files_and_a_stray_url_is_pointed_out() {
    let (cluster, ann, _) = story(&[("f", "a")]);
    let ran = ann.put("f", "b").put(".f.swp", "x").run(&["land", "-m", "M"]);
    assert_eq!(ran.stderr, "hint: new in the repository: .f.swp\n");

    let (other, admin) = (cluster.another(&["--nodes", "1"]), cluster.ogv.at("home/key.json"));
    let ann = ann.with("OGV_KEY", admin.display());
    let stray = ann.with("OGV_URL", &other.nodes[0].url).run(&["ls"]);
    assert!(stray.stdout.is_empty() && stray.stderr.starts_with("warning: this uses OGV_URL"), "{stray:?}");
    assert!(!ann.run(&["ls", "--url", &other.nodes[0].url]).stderr.contains("warning"));
    assert_eq!(ann.run(&["ls"]).stderr, "");
}
