use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::symlink;

use ogv_core::{Body, Code, Edit, Entry, Mode, Operation};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use super::*;

fn noise(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn write_odd_files(ogv: &Ogv) {
    ogv.write("endings", "a\r\nb\nc\rd");
    ogv.write("utf16", b"\xff\xfea\0\n\0");
    ogv.write("empty", "");
    ogv.write("one line", "x".repeat(1 << 20));
    ogv.write("deep/".repeat(100).trim_end_matches('/'), "deep");
    ogv.write("binary", noise(1, 300_000));
    ogv.write("large", lines("a few words").repeat(500_000));
    for name in
        [&b"-dash"[..], b"new\nline", b"tab\t\x1b[31m", b"back\\slash", "caf\u{e9}".as_bytes(), b"latin\xe9"]
    {
        fs::write(ogv.dir.join(OsStr::from_bytes(name)), name).unwrap();
    }
    make_executable(ogv.put("bin/run", "go").at("bin/run"));
    symlink("../nowhere", ogv.at("dangling")).unwrap();
    symlink("bin", ogv.at("to-directory")).unwrap();
}

#[test]
fn import_and_clone_keep_every_byte_and_import_says_what_it_skips() {
    let cluster = Cluster::single();
    let (source, url) = (cluster.ogv.cd("source"), &cluster.nodes[0].url);
    write_odd_files(source.put(".gitignore", "*.log").put("kept", "kept"));
    let expected = snapshot(&source.dir);
    source.put(".git/config", "theirs");
    fs::create_dir(source.at("hollow")).unwrap();
    std::os::unix::net::UnixListener::bind(source.at("socket")).unwrap();
    let imported = cluster.ogv.json(&["import", "source"]);
    assert_eq!(imported["files"], expected.len());
    assert_eq!(strings(&imported["skipped"], "path"), [".git", "hollow", "socket"]);
    assert_eq!(cluster.ogv.error(&["import", "source"])["code"], "invalid");

    cluster.ogv.ok(&["clone", url, "copy"]);
    assert!(snapshot(&cluster.ogv.at("copy")) == expected);
    cluster.ogv.cd("copy").assert_clean();
    assert_eq!(cluster.ogv.error(&["clone", url, "source"])["code"], "invalid");
    assert!(source.at("kept").exists());
}

#[test]
fn land_and_sync_keep_every_byte_and_kind() {
    let (_cluster, ann, bob) = story(&[]);
    write_odd_files(&ann);
    for round in 0..2 {
        assert!(ann.land().is_empty());
        bob.ok(&["sync"]);
        assert!(snapshot(&bob.dir) == snapshot(&ann.dir), "round {round}");
        [&ann, &bob].iter().for_each(|copy| copy.assert_clean());
        ["dangling", "endings"].iter().for_each(|path| fs::remove_file(ann.at(path)).unwrap());
        symlink("now a link", ann.at("endings")).unwrap();
        make_executable(
            ann.put("dangling", "now a file").put("large", "small").put("empty", "full").at("utf16"),
        );
    }
}

#[test]
fn gitignore_hides_only_what_is_not_tracked() {
    let (_cluster, ann, _) = story(&[("tracked.log", "t"), ("build/tracked", "t")]);
    ann.write(".gitignore", "\u{feff}*.log\r\n/build/\r\n!keep.log\r\n");
    ann.put("sub/.gitignore", "!mine.log /only-here").put("tracked.log", "u").put("build/tracked", "u");
    for path in
        ["a.log", "keep.log", "build/keep.log", "sub/mine.log", "sub/only-here", "sub/build/only-here"]
    {
        ann.put(path, path);
    }
    let shown = ["added .gitignore", "modified build/tracked", "added keep.log", "added sub/.gitignore"];
    let shown =
        [&shown[..], &["added sub/build/only-here", "added sub/mine.log", "modified tracked.log"]].concat();
    assert_eq!(ann.changes(), shown);
    ann.land();
    ann.assert_clean();
    ann.put(".gitignore", "build");
    assert_eq!(ann.changes(), ["modified .gitignore", "added a.log"]);
}

#[test]
fn unsafe_paths_are_refused_by_the_node_and_never_sent_by_a_land() {
    let (cluster, ann, _) = story(&[]);
    with_client(&cluster, async |client| {
        for path in ["../x", "/x", "a/../../x", ".git/config", ".GIT/config", ".ogv/settings.json"] {
            let create = Edit::Create {
                entry: Entry { path: path.into(), mode: Mode::File },
                content: None,
                terms: Default::default(),
            };
            let ogv_edit::Signer { repository, author, key, .. } = client.signer();
            let signed =
                Operation::new(*repository, *author, 1, Body::Edits(vec![create]), &[]).sign(key).unwrap();
            let sent =
                client.submit(vec![ogv_core::api::Submission { op: signed.bytes, receipts: vec![] }]).await;
            assert_eq!(sent.unwrap_err().code, Code::UnsafePath, "{path}");
        }
    });
    ann.put(".github/ci.yml", "ci")
        .put(".gitignore", "x")
        .put(".git/config", "c")
        .put("sub/.GIT/config", "c");
    assert_eq!(strings(&ann.json(&["status"])["skipped"], "path"), ["sub/.GIT"]);
    ann.land();
    assert_eq!(ann.ok(&["ls"]), ".github/ci.yml\n.gitignore\n");
    for to in ["../x", ".ogv/x"] {
        assert_eq!(ann.run(&["mv", ".gitignore", to]).code, Some(1));
    }
}

#[test]
fn nothing_is_written_through_a_link() {
    let (cluster, ann, bob) = story(&[("tracked/f", "old")]);
    let outside = cluster.ogv.cd("outside");
    let before = snapshot(&outside.put("f", "old").dir);
    symlink("../outside", ann.at("out")).unwrap();
    ann.land();
    fs::remove_dir_all(ann.at("tracked")).unwrap();
    for link in ["tracked", "untracked"] {
        symlink("../outside", ann.at(link)).unwrap();
    }
    let conflict = bob.put("out/g", "g").land().remove(0);
    bob.ok(&["decide", &conflict, "--keep", "bob"]);
    bob.ok(&["sync"]);
    bob.put("tracked/f", "new").put("untracked/h", "h").land();

    assert_eq!(strings(&ann.json(&["sync"])["left"], "path"), ["tracked/f", "untracked/h"]);
    assert_eq!(ann.read("out/g"), "g\n");
    assert_eq!(ann.run(&["mv", "out/g", "untracked/g"]).code, Some(1));
    ann.ok(&["sync", "--discard", "tracked"]);
    assert_eq!(snapshot(&copy(&cluster, "fresh").dir), snapshot(&bob.dir));
    assert_eq!(snapshot(&outside.dir), before);
}

/// `OGV_TEST_FOLDING_DIR` may name a directory on a disk that folds case, to try that too.
#[test]
fn names_that_differ_in_case_are_all_kept() {
    let (cluster, ann, bob) = story(&[]);
    with_client(&cluster, async |client| {
        for path in ["Lib/a", "lib/a", "lib/b", "README", "readme"] {
            let mut draft = ogv_edit::Draft::new();
            draft.create(Entry { path: path.into(), mode: Mode::File }, path).unwrap();
            client.land(draft, "Add").await.unwrap();
        }
    });
    let disk = std::env::var_os("OGV_TEST_FOLDING_DIR").map_or(bob.at(".."), PathBuf::from);
    let scratch = tempfile::tempdir_in(disk).unwrap();
    let root = scratch.path().to_str().unwrap();
    let skipped = strings(&ann.json(&["clone", &cluster.nodes[0].url, root])["skipped"], "path");
    let copy = ann.cd(root);
    assert_eq!(skipped.is_empty(), !copy.at(".OGV").exists());
    assert_eq!(strings(&copy.json(&["sync"])["left"], "path").len(), skipped.len());
    let here = snapshot(&copy.dir);
    assert_eq!(here.len() + skipped.len(), 5);
    assert!(here.iter().all(|(path, (_, bytes))| path.as_os_str().as_bytes() == bytes));
    copy.assert_clean();
    copy.put("other", "o").land();
    assert_eq!(copy.ok(&["ls"]), lines("Lib/a README lib/a lib/b other readme"));
}

#[test]
fn binary_rivals_stay_exact_and_200_mib_comes_back() {
    let (cluster, ann, bob) = story(&[]);
    let version = |byte| [&b"\0\xff\n"[..], &noise(2, 1020), &[byte]].concat();
    ann.write("data", version(0));
    ann.land();
    bob.ok(&["sync"]);
    ann.write("data", version(1));
    ann.land();
    bob.write("data", version(2));
    let conflicts = bob.land();
    assert_eq!(bob.command(&["cat", "data"]).output().unwrap().stdout, version(1));
    assert!(bob.ok(&["conflicts"]).contains("1024 bytes of binary data"));
    bob.ok(&["decide", &conflicts[0], "--keep", "bob"]);

    let large = noise(3, 200 << 20);
    ann.write("large", &large);
    ann.land();
    let fresh = copy(&cluster, "fresh");
    assert_eq!(fs::read(fresh.at("data")).unwrap(), version(2));
    assert!(fs::read(fresh.at("large")).unwrap() == large);
}

#[test]
fn our_own_private_keys_are_neither_landed_nor_imported() {
    let (cluster, ann, _) = story(&[("f", "a")]);
    ann.put("f", "b").put("secrets.toml", "of-something-else");
    let secrets = ["ann.key", "cluster/authority.toml", "cluster/nodes/east-1/secrets.toml"];
    fs::copy(cluster.ogv.at(secrets[1]), cluster.ogv.at("authority.toml~")).unwrap();
    let secrets = secrets.into_iter().chain(["authority.toml~"]);
    for (number, secret) in secrets.map(|path| cluster.ogv.at(path)).enumerate() {
        let directory = format!("in{number}");
        let inside = format!("{directory}/{}", secret.file_name().unwrap().display());
        ann.write(&inside, fs::read(secret).unwrap());
        for command in [&["land", "-m", "All"][..], &["import", &directory]] {
            assert!(ann.error(command)["message"].to_string().contains("private key"));
        }
        fs::remove_file(ann.at(&inside)).unwrap();
    }
    assert_eq!((ann.ok(&["ls"]), ann.credited("f")), ("f\n".into(), "a".into()));
    ann.land();
    assert_eq!(ann.ok(&["ls"]), "f\nsecrets.toml\n");
}

#[test]
fn importing_a_working_copy_leaves_out_what_it_ignores() {
    let (cluster, ann, _) = story(&[(".gitignore", "*.env"), ("app/kept.env", "x")]);
    ann.put("app/secret.env", "x").put("app/new", "x");
    for (directory, files) in [("", ".gitignore app/kept.env app/new"), ("app", "kept.env new")] {
        let other = cluster.another(&["--nodes", "1"]);
        other.ogv.ok(&["import", ann.at(directory).to_str().unwrap()]);
        assert_eq!(other.ogv.ok(&["ls"]), lines(files));
    }
}

#[test]
fn a_directory_can_be_imported_again_once_its_files_have_left() {
    let (cluster, ann, _) = story(&[("lib/f", "a")]);
    ann.ok(&["mv", "lib", "old"]);
    ann.land();
    let second = cluster.ogv.json(&["import", "base"])["op"].take();
    assert_eq!(ann.ok(&["ls"]), lines("lib/f old/f"));
    ann.ok(&["undo", second.as_str().unwrap()]);
    assert_ne!(cluster.ogv.json(&["import", "base"])["op"], second);
    assert_eq!(ann.ok(&["ls"]), lines("lib/f old/f"));
    assert!(ann.open_conflicts().is_empty());
}

#[test]
fn a_sync_keeps_a_private_file_private() {
    let (_cluster, ann, bob) = story(&[("merged", "a b c"), ("moved", "m"), ("run", "r"), ("stop", "s")]);
    make_executable(ann.at("stop"));
    ann.land();
    bob.ok(&["sync"]);
    bob.put("merged", "a b password");
    for (path, bits) in [("merged", 0o600), ("moved", 0o660), ("run", 0o640), ("stop", 0o700)] {
        fs::set_permissions(bob.at(path), fs::Permissions::from_mode(bits)).unwrap();
    }
    make_executable(ann.put("merged", "A b c").at("run"));
    fs::set_permissions(ann.at("stop"), fs::Permissions::from_mode(0o644)).unwrap();
    ann.ok(&["mv", "moved", "there"]);
    ann.land();
    assert_eq!(bob.json(&["sync"])["updated"], 4);
    let bits = |path| bob.at(path).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(["merged", "there", "run", "stop"].map(bits), [0o600, 0o660, 0o750, 0o600]);
    assert_eq!(bob.changes(), ["modified merged"]);
}
