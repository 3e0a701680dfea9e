//! What a release wrote must open for good. Never make an archive again: add another for a new format.
//!
//! Each has a served repository, its bundle, its digests, and a working copy with a held edit and a local one.
//! The second is at level 4. It also has a limited key, a held change, a moved directory, an entry in a list, an undo,
//! and a claim that lists what it read. The third was written by release 0.2.0, which was killed before it could send
//! a land on top of a held change, and again before it could send an undo. The fourth was written by 0.3.0, and has a
//! pending claim, and a held change with a list entry and a new file in a directory that has since been moved.
//! The fifth was written by 0.4.0. It has a protected path, a release line, and an open, a merged and a closed branch, with
//! tags of each. Its `tags.json` has the files that 0.4.0 gave for every tag, and its working copy is on the open branch.
//! The sixth was written by 0.5.0. Beside the like of those, it has each kind of decision, an open conflict, a queue's merge,
//! a Git repository that it imported, and a live mirror.
//! Their keys and certificates were made for them, and guard nothing.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Mutex, PoisonError};

use serde_json::Value;
use tempfile::TempDir;

use super::processes::Process;
use super::{assert_refused, without_token};
use crate::harness::{Cluster, Ogv};

const SERVE: [&str; 4] = ["serve", "repo", "--listen", "127.0.0.1:0"];

fn unpack(name: &str) -> (TempDir, Ogv) {
    let dir = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/cli/operating/stored-{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive]).current_dir(&dir).status().unwrap().success());
    let ogv = Ogv::new(dir.path());
    (dir, ogv)
}

/// Serves an archive, and requires its recorded digests of the node, of a full replay and of its bundle.
fn open(name: &str) -> (TempDir, Process, Ogv) {
    let (dir, ogv) = unpack(name);
    let digests: Value = serde_json::from_str(&ogv.read("digests.json")).unwrap();
    // Copies of one node share its place in the machine's memory, and each clears that as it starts.
    static STARTING: Mutex<()> = Mutex::new(());
    let turn = STARTING.lock().unwrap_or_else(PoisonError::into_inner);
    let mut node = Process::start(&ogv, &SERVE);
    let ogv = ogv.with("OGV_URL", node.url());
    drop(turn);
    assert_eq!(ogv.json(&["verify", "--at", digests["token"].as_str().unwrap()]), digests);
    assert_eq!(without_token(ogv.json(&["replay", "backup.bundle"])), without_token(digests));
    (dir, node, ogv)
}

#[test]
fn a_data_directory_a_bundle_and_a_working_copy_of_version_1_open() {
    let (_dir, _node, ogv) = open("v1");
    assert_eq!(ogv.ok(&["cat", "notes", "--at", "start"]), "a\r\nb");

    let work = ogv.cd("work");
    work.ok(&["land", "-m", "Wait longer"]);
    work.ok(&["decide", "15a8224faab3", "--keep", "f6a35bdbd8aa"]);
    work.ok(&["sync"]);
    assert_eq!([work.read("settings.toml"), work.read("NOTES")], ["retries = 5\n\ntimeout = 60\n", "a\r\nb"]);
}

#[test]
fn a_repository_at_level_4_its_bundle_a_limited_key_and_a_working_copy_of_version_2_open() {
    let (_dir, _node, ogv) = open("v2");
    assert_eq!(ogv.ok(&["cat", "src/one", "--at", "start"]), "one\n");

    ogv.ok(&["clone", "--key", "limited.json", ogv.variable("OGV_URL").unwrap(), "limited"]);
    let limited = ogv.cd("limited");
    limited.write("own/z", "z");
    limited.ok(&["land", "-m", "Within its paths"]);
    limited.write("z", "z");
    assert_eq!(limited.error(&["land", "-m", "Outside them"])["code"], "forbidden");

    let work = ogv.cd("work");
    work.ok(&["decide", "d0f1e911e377", "--keep", "bc3c1f3e6c39"]);
    work.ok(&["decide", "f119915b933c", "--keep", "f5e926478634"]);
    work.ok(&["sync"]);
    assert_eq!(
        ["settings.toml", "lib/one", "new", "notes"].map(|path| work.read(path)),
        ["retries = 5\n\ntimeout = 30\n", "one\n1\n4\n", "new\n", "a\r\nb\r\nlocal"]
    );
}

#[test]
fn what_version_2_had_signed_and_not_sent_lands_once() {
    let (_dir, _node, ogv) = open("v2-unconfirmed");

    let work = ogv.cd("work");
    work.ok(&["sync"]);
    let conflicts = ogv.json(&["conflicts"]);
    let [conflict] = &conflicts["conflicts"].as_array().unwrap()[..] else { panic!("{conflicts}") };
    let held = conflict["contenders"].as_array().unwrap().iter().filter(|each| each["in_tree"] == false);
    let [held] = Vec::from_iter(held)[..] else { panic!("{conflict}") };
    assert_eq!(held["message"], "Not confirmed");

    ogv.ok(&["decide", conflict["id"].as_str().unwrap(), "--keep", held["op"].as_str().unwrap()]);
    work.ok(&["sync"]);
    assert_eq!(
        ["a", "b", "c", "d", "new"].map(|path| work.read(path)),
        ["UNO\n2\n3\n4\nFIVE\n", "B\n", "c\n", "local\n", "new\n"]
    );
    assert_eq!(ogv.json(&["log", "c"])["operations"].as_array().unwrap().len(), 3);
}

#[test]
fn what_release_0_3_left_pending_and_held_can_be_kept() {
    let (_dir, _node, ogv) = open("0.3");

    for op in ["8201b1c25733", "623b2fb75cb0"] {
        let holds_it = |it: &&Value| it["kind"] == "held_change" && it.to_string().contains(op);
        let conflict = loop {
            if let Some(found) =
                ogv.json(&["conflicts"])["conflicts"].as_array().unwrap().iter().find(holds_it)
            {
                break found["id"].as_str().unwrap().to_owned();
            }
            assert!(
                ogv.json(&["conflicts", "--at", ogv.json(&["digest"])["token"].as_str().unwrap()])
                    .to_string()
                    .contains(op)
            );
        };
        ogv.ok(&["conflicts", &conflict]);
        ogv.ok(&["decide", &conflict, "--keep", op]);
    }
    let work = ogv.cd("work");
    work.ok(&["sync"]);
    assert_eq!(
        ["settings", "other", "pending/a", "pending/b", "lib/one"].map(|path| work.read(path)),
        ["retries = 3\n", "other\nlocal\n", "a\n", "b\n", "one\n"]
    );
    assert!(["first\nada\nheld\n", "first\nheld\nada\n"].contains(&&*work.read("CHANGES")));
    assert_eq!(ogv.ok(&["find", "**/new"]).lines().count(), 1);
}

#[test]
fn tags_of_release_0_4_keep_their_trees_also_in_a_restored_backup() {
    tags_keep_their_trees("0.4", 13);
}

#[test]
fn tags_of_release_0_5_keep_their_trees_also_in_a_restored_backup() {
    tags_keep_their_trees("0.5", 8);
}

fn tags_keep_their_trees(release: &str, tags: usize) {
    let (_dir, _node, ogv) = open(release);
    let trees: BTreeMap<String, BTreeMap<String, String>> =
        serde_json::from_str(&ogv.read("tags.json")).unwrap();
    let bundle = ogv.dir.join("backup.bundle");
    let restored = Cluster::of(&ogv, &["--nodes", "1", "--restore", bundle.to_str().unwrap()]);
    assert_eq!(trees.len(), tags);
    for ogv in [&ogv, &restored.ogv] {
        for (tag, tree) in &trees {
            let read = |path: &str| (path.to_owned(), ogv.ok(&["cat", path, "--at", tag]));
            let paths = ogv.ok(&["find", "**", "--at", tag]);
            assert_eq!(BTreeMap::from_iter(paths.lines().map(read)), *tree, "{tag}");
        }
    }
}

#[test]
fn a_branch_of_release_0_4_can_be_merged_and_its_rule_binds() {
    let (_dir, _node, ogv) = open("0.4");
    let status = |name| ogv.json(&["branch", name])["status"].take();
    assert_eq!(["topic", "release", "merged", "closed"].map(status), ["open", "open", "merged", "closed"]);

    let work = ogv.cd("work");
    work.ok(&["land", "-m", "Add a file"]);
    work.ok(&["submit", "topic"]);
    assert_eq!(
        ["settings", "CHANGES", "lib/one", "lib/three", "local"].map(|path| ogv.ok(&["cat", path])),
        ["retries = 3\na\nb\nc\ntimeout = 9\n", "first\nmain\ntopic\n", "one\n1\n", "three\n", "local\n"]
    );
    work.ok(&["switch", "main"]);
    work.write("safe/gate", "forced\n");
    assert_eq!(work.error(&["land", "-m", "Get round the rule"])["code"], "forbidden");
}

#[test]
fn the_work_the_import_the_mirror_and_the_backup_of_release_0_5_go_on() {
    let (_dir, _node, ogv) = open("0.5");
    let conflict = ogv.json(&["conflicts", "settings"])["conflicts"][0]["id"].take();
    ogv.ok(&["decide", conflict.as_str().unwrap(), "--keep", "bot"]);
    let work = ogv.cd("work");
    work.ok(&["land", "-m", "Add a file"]);
    work.ok(&["submit", "topic"]);
    assert_eq!(
        ["settings", "lib/three", "local"].map(|path| ogv.ok(&["cat", path])),
        ["retries = 5\n\ntimeout = 10\n", "three\n", "local\n"]
    );

    let git = |args: &[&str]| Command::new("git").args(args).current_dir(&ogv.dir).output().unwrap().stdout;
    assert_eq!(ogv.json(&["git", "import", "shop"])["commits"], 0);
    let tip = git(&["-C", "live.git", "rev-parse", "ogv"]);
    ogv.ok(&["git", "export", "live.git"]);
    assert_eq!(git(&["-C", "live.git", "rev-parse", "ogv^"]), tip);
    assert_eq!(git(&["-C", "live.git", "show", "ogv:local"]), b"local\n");

    ogv.ok(&["bundle", "export", "new.bundle", "--base", "backup.bundle"]);
    let replayed = ogv.json(&["replay", "backup.bundle", "new.bundle"]);
    assert_eq!(without_token(replayed), without_token(ogv.json(&["digest"])));
}

#[test]
fn a_data_directory_or_working_copy_of_a_later_version_is_refused() {
    let (_dir, ogv) = unpack("v1");
    let (owner, settings) = ("repo/nodes/main/data/owner.toml", "work/.ogv/settings.json");
    ogv.write(owner, ogv.read(owner).replace("format = 1", "format = 2"));
    ogv.write(settings, ogv.read(settings).replace(r#""format": 1"#, r#""format": 3"#));
    assert_refused(&ogv, &SERVE, "unsupported_version", "2");
    assert_refused(&ogv.cd("work"), &["status"], "unsupported_version", "3");
}
