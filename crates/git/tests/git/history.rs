//! Importing into a repository that nobody else changes.

use ogv_core::{Code, Grant, Kind, RepoPath, SecretKey};
use rand::{RngCore, SeedableRng, rngs::StdRng};

use crate::world::{Tree, World, lines, tree};

pub fn noise(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes[1..]);
    bytes
}

#[tokio::test]
async fn commits_keep_their_authors_dates_and_messages_across_a_move() {
    let world = World::new().await;
    let first = world.commit("ana", &[], &tree(&[("old", "oak elm fir yew")]));
    let second = world.commit("ben", &[first], &tree(&[("src/new*", "oak elm ash yew")]));
    let empty = world.commit("cy", &[second], &world.git_tree(second));
    assert_eq!(world.import(empty).await.commits, 3);

    assert_eq!(world.blame("src/new").await, "oak@ana elm@ana ash@ben yew@ana");
    assert_eq!(world.tree_at(first).await.unwrap(), world.git_tree(first));
    let last = ogv_git::records(&world.client).await.unwrap().pop().unwrap().summary;
    assert_eq!((last.vouched.unwrap().as_str(), last.stamp), ("cy", 1_700_000_000_000));
    assert_eq!((last.message.as_str(), last.labels["git.email"].as_str()), ("Work by cy", "cy@example.org"));
    assert_eq!(world.import(empty).await.commits, 0);
    assert_eq!(world.import(first).await.commits, 0);
}

#[tokio::test]
async fn a_merge_brings_each_line_with_the_author_who_wrote_it() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e f g")]));
    let main = world.commit("ben", &[base], &tree(&[("moved", "a b c ben e f g")]));
    world.import(main).await;
    let one = world.commit("cy", &[base], &tree(&[("f", "a b c cy e f g top"), ("n", "new draft")]));
    let two = world.commit("di", &[one], &tree(&[("f", "di b c cy e f g top"), ("n", "new done")]));
    let merged = tree(&[("moved", "di b c cy glue ben e f g top"), ("n", "new done")]);
    let merge = world.commit("eve", &[main, two], &merged);
    let done = world.import(merge).await;

    assert_eq!((done.commits, done.exact), (3, 1));
    assert_eq!(
        world.blame("moved").await,
        "di@di b@ana c@ana cy@cy glue@eve ben@ben e@ana f@ana g@ana top@cy"
    );
    assert_eq!(world.blame("n").await, "new@cy done@di");
    assert_eq!((world.tree().await, world.conflicts().await), (merged, vec![]));
    assert!(world.tree_at(one).await.unwrap_err().message.contains(&merge.to_string()));
}

#[tokio::test]
async fn a_merge_that_rejects_a_branch_restores_the_earlier_authors() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c"), ("g", "x y")]));
    let main = world.commit("ben", &[base], &tree(&[("f", "a b c d"), ("g", "x y")]));
    let side = world.commit("cy", &[base], &tree(&[("f", "a"), ("stray", "z")]));
    world.import(world.commit("eve", &[main, side], &world.git_tree(main))).await;

    assert_eq!(world.blame("f").await, "a@ana b@ana c@ana d@ben");
    assert_eq!(world.blame("g").await, "x@ana y@ana");
    assert_eq!(world.tree().await, world.git_tree(main));
}

#[tokio::test]
async fn a_merge_that_was_cut_short_is_made_afresh() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e f g"), ("gone", "x")]));
    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e f g"), ("gone", "x")]));
    let mut files = tree(&[("f", "a b c cy e f g"), ("scaffold", "temporary")]);
    let one = world.commit("cy", &[base], &files);
    // Too large for one batch, so the side commits land before the merge is read.
    files.insert("large".into(), noise(1, 10 << 20));
    let two = world.commit("cy", &[one], &files);
    let merged = tree(&[("f", "ben b c cy e f g"), ("late", "missing")]);
    let merge = world.commit("eve", &[main, two], &merged);
    let lost = world.repo.write_blob(lines("missing")).unwrap().to_string();
    std::fs::remove_file(world.repo.path().join("objects").join(&lost[..2]).join(&lost[2..])).unwrap();

    for _ in 0..2 {
        assert!(world.try_import(merge).await.unwrap_err().message.contains(&lost));
        assert!(world.tree().await.contains_key("scaffold"));
    }
    world.write("f", "ben b c cy e f mine").await;
    gix::open(world.repo.path()).unwrap().write_blob(lines("missing")).unwrap();
    assert_eq!(world.import(merge).await.commits, 3);
    assert_eq!(world.blame("f").await, "ben@ben b@ana c@ana cy@cy e@ana f@ana mine@admin");
    assert_eq!(Vec::from_iter(world.tree().await.into_keys()), ["f", "late"]);
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_commit_too_large_to_hold_still_lands_as_one() {
    let world = World::new().await;
    let mut files: Tree = (0..40).map(|n| (format!("{n}"), lines(&format!("file {n}")))).collect();
    files.extend((0..3).map(|n| (format!("{n}.bin"), noise(n, 9 << 20))));
    let first = world.commit("ana", &[], &files);
    files.values_mut().for_each(|bytes| bytes.extend(b"more\n"));
    let second = world.commit("ben", &[first], &files);
    world.import(second).await;

    assert!(world.tree_at(first).await.unwrap() == world.git_tree(first));
    assert!(world.tree().await == files);
    assert_eq!(world.blame("7").await, "file@ana 7@ana more@ben");
}

#[tokio::test]
async fn what_cannot_be_carried_is_named() {
    let world = World::new().await;
    let files = tree(&[("vendor/lib#", "x"), (".GIT/config", "x"), (".ogv/key", "x"), (".github/ci", "ok")]);
    let done = world.import(world.commit("ana", &[], &files)).await;

    assert_eq!(Vec::from_iter(done.submodules), [RepoPath::from("vendor/lib")]);
    assert_eq!(Vec::from_iter(done.refused.into_keys()), [".GIT/config", ".ogv/key"].map(RepoPath::from));
    assert_eq!(world.tree().await, tree(&[(".github/ci", "ok")]));
}

#[tokio::test]
async fn odd_authors_and_encodings_are_carried() {
    let world = World::new().await;
    let (files, mut parent) = (world.write_tree(&Tree::new()), String::new());
    let commits: [(&[u8], &str, &[u8]); 8] = [
        (b"Ren\xe9 <r@example.org> 5 +0000", "", b"Caf\xe9"),
        (b"\xe8\xd7\xc1\xce <i@example.org> 5 +0000", "encoding KOI8-R\n", b"\xc4\xc1"),
        (b" <only@example.org> -5 +0000", "", b""),
        (b"a\x1b[2Jb <> 99999999999999999 +9999", "", b"x"),
        (b"a <> 5 +0000", "encoding CP932\n", b"\x93\xfa\x96\x7b"),
        (b"a <> 5 +0000", "encoding CP936\n", b"\xd6\xd0\xce\xc4"),
        (b"a <> 5 +0000", "encoding CP949\n", b"\xc7\xd1\xb1\xdb"),
        (b"a <> 5 +0000", "encoding eucJP\n", b"\xc6\xfc\xcb\xdc"),
    ];
    for (who, header, message) in commits {
        let start = format!("tree {files}\n{parent}author ");
        let parts = [start.as_bytes(), who, b"\ncommitter ", who, b"\n", header.as_bytes(), b"\n", message];
        let commit = world.raw_commit(parts.concat());
        world.import(commit).await;
        parent = format!("parent {commit}\n");
    }
    let records = ogv_git::records(&world.client).await.unwrap().into_iter().map(|record| record.summary);
    let said = Vec::from_iter(records.map(|op| format!("{}: {}", op.vouched.unwrap(), op.message)));
    assert_eq!(said[..4], ["René: Café", "Хван: да", "only@example.org: ", "a [2Jb: x"]);
    assert_eq!(said[4..], ["a: 日本", "a: 中文", "a: 한글", "a: 日本"]);
}

#[tokio::test]
async fn rewritten_history_is_refused_until_it_is_merged() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c")]));
    let old = world.commit("ben", &[base], &tree(&[("f", "a b c old")]));
    world.import(old).await;
    let new = world.commit("cy", &[base], &tree(&[("f", "new a b c")]));
    assert_eq!(world.try_import(new).await.unwrap_err().code, Code::Invalid);
    assert_eq!(world.tree().await, world.git_tree(old));

    world.import(world.commit("eve", &[new, old], &world.git_tree(new))).await;
    assert_eq!(world.blame("f").await, "new@cy a@ana b@ana c@ana");
}

#[tokio::test]
async fn a_key_that_may_not_vouch_can_neither_import_nor_fake_an_import() {
    let world = World::new().await;
    let (commit, key) = (world.commit("ana", &[], &tree(&[("f", "a")])), SecretKey::from_seed([1; 32]));
    let grant =
        Grant { key: key.public(), name: "bot".into(), kind: Kind::Agent, admin: false, vouch: false };
    world.client.grant(grant).await.unwrap();
    let bot = world.client.cluster().client(key).await.unwrap();
    assert_eq!(
        ogv_git::import(&bot, &world.git(), &ogv_git::Import { tip: commit, tags: false }, |_, _| {})
            .await
            .unwrap_err()
            .code,
        Code::Forbidden
    );

    let id = commit.to_string();
    let labels = [("git.import", "1"), ("git.commit", &id), ("git.number", "1"), ("git.exact", "true")];
    let labels = labels.map(|(key, value)| (key.into(), value.into())).into();
    bot.with_labels(labels).tag("fake").await.unwrap();
    assert_eq!(world.import(commit).await.commits, 1);
}

#[tokio::test]
async fn a_merge_is_the_author_of_nothing_that_another_history_brought() {
    let world = World::new().await;
    let ours = world.commit("ana", &[], &tree(&[("README", "ours"), ("d/f", "a b c d"), ("kept", "k l m")]));
    let moved = world.commit("ben", &[ours], &tree(&[("README", "ours"), ("d/f", "a b c d")]));
    let theirs = world.commit("cy", &[], &tree(&[("README", "t u v"), ("lib", "x y")]));
    let theirs = world.commit("dee", &[theirs], &tree(&[("README", "t u v w"), ("lib", "x y")]));
    let mut files =
        tree(&[("README", "ours"), ("d/f", "a b c d"), ("sub/README", "t u v w"), ("sub/lib", "x y")]);
    let subtree = world.commit("eve", &[moved, theirs], &files);
    // This side adds to a directory that the merge renames, and edits a file that the other has deleted.
    let side = tree(&[("README", "ours"), ("d/f", "a b c d"), ("d/g", "g h"), ("kept", "k l m n")]);
    let side = world.commit("fay", &[ours], &side);
    files.remove("d/f");
    files.extend(tree(&[("e/f", "a b c d"), ("e/g", "g h"), ("kept", "k l m n merged")]));
    world.import(world.commit("eve", &[subtree, side], &files)).await;

    assert_eq!((world.tree().await, world.conflicts().await), (files, vec![]));
    assert_eq!([world.blame("README").await, world.blame("e/g").await], ["ours@ana", "g@fay h@fay"]);
    if world.client.level() >= ogv_core::Level::CLAIMS {
        assert_eq!(world.blame("sub/README").await, "t@cy u@cy v@cy w@dee");
        assert_eq!(world.blame("kept").await, "k@ana l@ana m@ana n@fay merged@eve");
    }
}

#[tokio::test]
async fn every_tag_has_gits_tree_and_visiting_one_changes_no_author() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e"), ("old", "o")]));
    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e"), ("new", "n")]));
    let fix = world.commit("cy", &[base], &tree(&[("f", "a b c d cy"), ("old", "o")]));
    let more = world.commit("cy", &[fix], &tree(&[("f", "a b c more cy"), ("old", "o")]));
    let merge = world.commit("eve", &[main, more], &tree(&[("f", "ben b c more cy"), ("new", "n")]));
    let tag = |name, commit| {
        world.repo.tag_reference(name, commit, gix::refs::transaction::PreviousValue::Any).unwrap()
    };
    tag("v1", base);
    tag("v1.1", fix);
    tag("unmerged", world.commit("dee", &[base], &Tree::new()));
    assert_eq!(world.import(merge).await.tags, ["v1", "v1.1"]);
    let (before, file) =
        (world.client.digest().await.unwrap().0, world.client.read_path("new").await.unwrap().file);

    // Also for a commit that an earlier import has brought.
    tag("v1.2", more);
    assert_eq!(world.import(merge).await.tags, ["v1.2"]);
    for (name, commit) in [("v1", base), ("v1.1", fix), ("v1.2", more)] {
        assert_eq!(
            crate::world::read_tree(&world.client.at_named(name).await.unwrap()).await,
            world.git_tree(commit)
        );
        assert_eq!(world.tree_at(commit).await.unwrap(), world.git_tree(commit));
    }
    let after = world.client.digest().await.unwrap().0;
    assert_eq!((after.tree, after.attribution), (before.tree, before.attribution));
    assert_eq!(world.client.read_path("new").await.unwrap().file, file);
    assert_eq!(world.blame("f").await, "ben@ben b@ana c@ana more@cy cy@cy");

    world.write("new", "n mine").await;
    let next = world.commit("ben", &[merge], &tree(&[("f", "next"), ("new", "n")]));
    tag("v2", next);
    assert_eq!(Vec::from_iter(world.import(next).await.not_tagged.into_keys()), ["v2"]);
}

#[tokio::test]
async fn a_file_becomes_a_link_and_a_file_again() {
    let world = World::new().await;
    let (mut parents, versions) = (Vec::new(), [("f", "a b"), ("f", "a b c"), ("f@", "g"), ("f", "a d")]);
    for version in versions {
        parents = vec![world.commit("ana", &parents, &tree(&[version]))];
    }
    world.import(parents[0]).await;
    assert_eq!((world.tree().await, world.conflicts().await), (tree(&[("f", "a d")]), vec![]));
}

#[tokio::test]
async fn a_commit_in_parts_takes_and_frees_paths_like_any_other() {
    let (world, mut tip) = (World::new().await, Vec::new());
    let large = |seed| String::from_iter((0..30_000).map(|line| format!("{seed}-{line:040} ")));
    let (one, two) = (large(1), large(2));
    let trees = [
        tree(&[("f", "first")]),
        tree(&[("f", "first"), ("g", "g")]),
        tree(&[("g", "g")]),
        tree(&[("f", "second"), ("g", "g"), ("one", &one)]),
        tree(&[("f", "second"), ("one", &one), ("two", &two)]),
        tree(&[("f", "second"), ("g", "again")]),
    ];
    for (number, files) in trees.iter().enumerate() {
        tip = vec![world.commit("ana", &tip, files)];
        if number % 5 == 0 {
            assert_eq!(world.import(tip[0]).await.clashes, Default::default());
            assert_eq!(&world.tree().await, files);
        }
    }
}
