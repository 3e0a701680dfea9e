//! What must never be landed by accident: secrets, torn files, and work on an old cut.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use super::*;

const KEY: &str =
    "-----BEGIN OPENSSH PRIVATE KEY-----\nb3BlbnNzaC1rZXk=\n-----END OPENSSH PRIVATE KEY-----\n";

#[test]
fn plain_secrets_are_left_out_and_named_unless_the_user_names_them() {
    let (_cluster, ann, _) = story(&[("f", "tpyo")]);
    ann.put("f", "typo").put(".env", "TOKEN=1").put(".env.example", "TOKEN=").write("keys/deploy", KEY);
    let ran = ann.run(&["land", "-m", "Fix"]);
    assert!(ran.stderr.contains(".env") && ran.stderr.contains("keys/deploy"), "{ran:?}");
    assert_eq!(ann.json(&["land", "-m", "M", "keys"])["op"], Value::Null);
    assert_eq!(ann.ok(&["ls"]), lines(".env.example f"));

    // A secret takes no other file's place, and one that is shared already moves like any file.
    ann.ok(&["land", "-m", "A key for tests", "keys/deploy"]);
    fs::rename(ann.at("keys"), ann.at("fixtures")).unwrap();
    fs::rename(ann.at(".env.example"), ann.at(".env")).unwrap();
    assert_eq!(ann.changes(), ["deleted .env.example", "renamed fixtures/deploy"]);
    assert_eq!(ann.skipped(), [".env"]);
}

#[test]
fn an_import_with_no_git_obeys_ignore_rules_and_skips_secrets() {
    let cluster = Cluster::single();
    let source = cluster.ogv.cd("source");
    source.put(".gitignore", "creds.json out/").put("creds.json", "c").put("out/built", "b").write("id", KEY);
    assert_eq!(strings(&source.json(&["import", "."])["skipped"], "path"), ["creds.json", "id", "out"]);
    assert_eq!(source.ok(&["ls"]), lines(".gitignore"));
    let other = cluster.another(&["--nodes", "1"]);
    assert_eq!(other.ogv.json(&["import", "--ignored", source.dir.to_str().unwrap()])["files"], 4);
}

#[test]
fn a_file_that_is_being_written_lands_as_it_once_was_or_is_named() {
    let (_cluster, ann, _) = story(&[]);
    for size in [2 << 20, 30 << 20] {
        let name = format!("f{size}");
        ann.write(&name, vec![0; size]);
        let (file, stop) =
            (fs::File::options().write(true).open(ann.at(&name)).unwrap(), AtomicBool::new(false));
        let ran = std::thread::scope(|scope| {
            // The start is always written first, so the end is never ahead of it.
            scope.spawn(|| {
                for count in (1_u64..).take_while(|_| !stop.load(Ordering::Relaxed)) {
                    [0, size - 8]
                        .iter()
                        .for_each(|&at| file.write_all_at(&count.to_be_bytes(), at as u64).unwrap());
                }
            });
            let ran = ann.run(&["land", "-m", "M", &name]);
            stop.store(true, Ordering::Relaxed);
            ran
        });
        if ran.code == Some(0) {
            let saved = ann.command(&["cat", &name]).output().unwrap().stdout;
            assert!(saved[size - 8..] <= saved[..8]);
        } else {
            assert!(ran.code == Some(75) && ran.stderr.contains(&name), "{ran:?}");
        }
    }
}

#[test]
fn a_copy_of_an_older_cut_lands_nothing_until_it_is_synced() {
    let (cluster, ann, bob) = story(&[("f", "a b c d e")]);
    cluster.ogv.ok(&["tag", "v1"]);
    bob.put("f", "a b c d E").put("new", "n").land();
    ann.ok(&["clone", &cluster.nodes[0].url, "../old", "--at", "v1"]);
    bob.ok(&["sync", "--at", "v1"]);
    assert_eq!(snapshot(&bob.dir), snapshot(&ann.dir));
    for (copy, words) in [(ann.cd("../old"), "A b c d e"), (bob, "a b C d e")] {
        let refusal = copy.put("f", words).error(&["land", "-m", "Hotfix"]);
        assert!(refusal["code"] == "invalid" && refusal["message"].to_string().contains("ogv sync"));
        copy.ok(&["sync"]);
        assert!(copy.land().is_empty());
        assert_eq!(copy.read("new"), "n\n");
    }
    assert_eq!(ann.credited("f"), "A@ann b C@bob d E@bob");
}

#[test]
fn equal_files_follow_their_own_directories() {
    let files = [("api/conf", "a b c"), ("api/main", "api"), ("web/conf", "a b c"), ("web/main", "web")];
    let (_cluster, ann, bob) = story(&files);
    fs::rename(ann.at("api"), ann.at("server")).unwrap();
    fs::rename(ann.at("web"), ann.at("front")).unwrap();
    bob.put("api/conf", "a b api").land();
    ann.land();
    assert_eq!([ann.credited("server/conf"), ann.credited("front/conf")], ["a b api@bob", "a b c"]);
}

#[test]
fn a_damaged_index_is_named_and_nothing_lands() {
    let (_cluster, ann, _) = story(&[("d/f", "f"), ("g", "g")]);
    let sound = fs::read(ann.at(".ogv/index")).unwrap();
    let flipped = |at: usize| [&sound[..at], &[sound[at] ^ 2], &sound[at + 1..]].concat();
    for damaged in [Vec::new(), sound[..sound.len() / 2].to_vec(), flipped(14), flipped(sound.len() - 1)] {
        ann.write(".ogv/index", damaged);
        assert_eq!(ann.error(&["land", "-m", "Never"])["code"], "corrupt");
    }
    fs::remove_file(ann.at(".ogv/index")).unwrap();
    assert_eq!(ann.error(&["status"])["code"], "corrupt");
}

#[test]
fn a_relative_key_counts_from_the_top_of_the_working_copy() {
    let (cluster, ann, _) = story(&[("d/f", "a")]);
    let mut settings: Value = serde_json::from_str(&ann.read(".ogv/settings.json")).unwrap();
    settings["key"] = "../ann.key".into();
    ann.write(".ogv/settings.json", settings.to_string());
    cluster.ogv.cd("ann/d").put("f", "a b").land();
    assert_eq!(ann.credited("d/f"), "a b@ann");
}
