use std::io::{BufRead, BufReader};
use std::process::Stdio;

use super::*;

#[test]
fn history_follows_renames_and_can_be_filtered_and_read_at_a_tag() {
    let (cluster, ann, bob) = story(&[("src/f", "a b c d e")]);
    cluster.ogv.ok(&["tag", "v1"]);
    let first = ann.put("src/f", "A b c d e").json(&["land", "-m", "First", "--label", "run=7"]);
    bob.ok(&["sync"]);
    let src = bob.cd("src");
    src.ok(&["mv", "f", "g"]);
    src.put("g", "A b c d E").ok(&["land", "-m", "Second"]);

    let messages =
        |options: &[&str]| strings(&src.json(&[&["log"], options].concat())["operations"], "message");
    assert_eq!(messages(&["g"]), ["Second", "First", "Import"]);
    assert_eq!(messages(&["--author", "bob"]), ["Second"]);
    assert_eq!(messages(&["--label", "run=7", "--since", "1d"]), ["First"]);
    assert_eq!(messages(&["--until", "2001-01-01"]), [""; 0]);
    assert_eq!(src.ok(&["cat", "f", "--at", "v1"]), lines("a b c d e"));
    assert_eq!(
        cluster.ogv.ok(&["cat", "src/f", "--at", first["token"].as_str().unwrap()]),
        lines("A b c d e")
    );
    let line = &src.json(&["blame", "g", "-L", "1,1", "--labels"])["lines"][0];
    assert_eq!([&line["author"], &line["kind"], &line["labels"]["run"]], ["ann", "agent", "7"]);
    assert_eq!(line["op"], first["op"]);
    assert!(
        src.ok(&["show", &first["op"].as_str().unwrap()[..8]])
            .contains("src/g: changed\n@@ line 1\n-a\n+A\n b\n")
    );
    assert_eq!(src.error(&["cat", "../../f"])["code"], "invalid");
    assert_eq!(cluster.ogv.error(&["tag", "v1"])["code"], "invalid");
}

#[test]
fn a_diff_is_the_same_before_and_after_landing() {
    let (_cluster, ann, _) = story(&[("f", "1 2 3 4 5 6 7 8 9 10 11"), ("gone", "g")]);
    ann.ok(&["tag", "before"]);
    ann.write("f", lines("0 1 2 3 4 5 6 7 8 9 10") + "end");
    make_executable(ann.put("a new", "n").at("a new"));
    std::fs::remove_file(ann.at("gone")).unwrap();
    let expected = r#"diff --git "a/a new" "b/a new"
new file mode 100755
--- /dev/null
+++ "b/a new"
@@ -0,0 +1,1 @@
+n
diff --git a/f b/f
--- a/f
+++ b/f
@@ -1,3 +1,4 @@
+0
 1
 2
 3
@@ -8,4 +9,4 @@
 8
 9
 10
-11
+end
\ No newline at end of file
diff --git a/gone b/gone
deleted file mode 100644
--- a/gone
+++ /dev/null
@@ -1,1 +0,0 @@
-g
"#;
    assert_eq!(ann.ok(&["diff"]), expected);
    ann.land();
    assert_eq!(ann.ok(&["diff"]), "");
    assert_eq!(ann.ok(&["diff", "--from", "before"]), expected);
}

#[test]
fn watch_streams_changes_and_conflicts_from_a_token() {
    let (_cluster, ann, bob) = story(&[("f", "off")]);
    let since = ann.json(&["ls"])["token"].take();
    ann.put("f", "low").land();
    let watch = ["watch", "--json", "-n", "2", "--after", since.as_str().unwrap()];
    let mut watch = ann.command(&watch).stdout(Stdio::piped()).spawn().unwrap();
    let mut updates = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut next = || serde_json::from_str::<Value>(&updates.next().unwrap().unwrap()).unwrap();
    assert_eq!(strings(&next()["changes"], "path"), ["f"]);
    let conflicts = bob.put("f", "high").land();
    assert_eq!(strings(&next()["conflicts"], "id"), conflicts);
    assert!(watch.wait().unwrap().success());
}

#[test]
fn names_and_messages_cannot_steer_a_terminal() {
    let name = "x\x1b[2J\ry";
    let (_cluster, ann, bob) = story(&[(name, "off")]);
    let label = format!("{name}={name}");
    let op = ann.put(name, "low").json(&["land", "-m", name, "--label", &label])["op"].take();
    bob.put(name, "high");
    let commands: [&[&str]; 10] = [
        &["status"],
        &["diff"],
        &["sync"],
        &["land", "-m", name],
        &["conflicts"],
        &["ls"],
        &["log"],
        &["show", op.as_str().unwrap()],
        &["blame", name, "--labels"],
        &["cat", &label],
    ];
    for command in commands {
        let ran = bob.run(command);
        let printed = ran.stdout + &ran.stderr;
        assert!(printed.contains("[2J") && !printed.contains(['\x1b', '\r']), "{command:?}: {printed:?}");
    }
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let (_cluster, ann, _) = story(&[("f", &"line ".repeat(100_000))]);
    for command in [&["cat", "f"][..], &["blame", "f", "--json"]] {
        let mut child = ann.command(command).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        drop(child.stdout.take());
        let ended = child.wait_with_output().unwrap();
        assert!(ended.status.success() && ended.stderr.is_empty(), "{ended:?}");
    }
    assert!(ann.ok(&["completions", "bash"]).contains("conflicts") && ann.ok(&["man"]).contains(".TH ogv"));
}

#[test]
fn git_applies_a_diff_of_every_kind_of_change() {
    let files = [
        ("edited", "a b"),
        ("to link", "a"),
        ("moved", "m n o p"),
        ("gone", "g"),
        ("run", "r"),
        ("place", "p"),
    ];
    let (cluster, ann, bob) = story(&files);
    std::os::unix::fs::symlink("edited", ann.at("to file")).unwrap();
    ann.land();
    bob.ok(&["sync"]);
    for path in ["to link", "to file", "moved", "gone", "place"] {
        fs::remove_file(ann.at(path)).unwrap();
    }
    std::os::unix::fs::symlink("edited", ann.at("to link")).unwrap();
    ann.put("to file", "text").put("caf\u{e9} \"x\"", "m n o q").put("place/inner", "i").put("empty", "");
    ann.write("edited", "a\r\nb");
    make_executable(ann.at("run"));
    cluster.ogv.write("patch", ann.ok(&["diff"]));
    let mut git = std::process::Command::new("git");
    git.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).current_dir(&bob.dir);
    let applied =
        git.env("GIT_CEILING_DIRECTORIES", &cluster.ogv.dir).args(["apply", "../patch"]).output().unwrap();
    assert!(applied.status.success(), "{applied:?}");
    assert_eq!(snapshot(&bob.dir), snapshot(&ann.dir));
}
