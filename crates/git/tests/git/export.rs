//! Writing commits, and leaving other people's alone.

use gix::refs::transaction::{PreviousValue, RefEdit};
use ogv_client::Client;
use ogv_core::{Code, Mode, Result};
use ogv_git::{Export, Exported, ObjectId};

use crate::world::{World, tree};

async fn export(world: &World, client: &Client) -> Result<Exported> {
    ogv_git::export(
        client,
        &Export { repository: world.repo.path(), branch: "out", message: "Export" },
        |_, _| {},
    )
    .await
}

fn set_branch(world: &World, commit: ObjectId) {
    let edit = RefEdit::update("refs/heads/out".try_into().unwrap(), commit, PreviousValue::Any, "");
    world.repo.edit_references_as([edit], None).unwrap();
}

#[tokio::test]
async fn later_exports_write_only_what_changed() {
    let world = World::new().await;
    let files =
        tree(&[("dir/only", "a"), ("same", "b"), ("link@", "same"), ("run", "c"), ("odd \\:\n?", "d")]);
    let base = world.commit("ana", &[], &files);
    world.import(base).await;
    let unchanged = world.client.snapshot().await.unwrap();
    world.write("same", "b b").await;
    let first = export(&world, &world.client).await.unwrap();
    assert_eq!((world.git_tree(first.commit), first.files), (world.tree().await, 5));
    assert_eq!(world.git().parents(first.commit).unwrap(), [base]);

    world.change("dir/only", |draft, view| draft.rename(view, "dir".into())).await;
    world.change("run", |draft, view| draft.chmod(view, Mode::Executable)).await;
    world.change("link", |draft, view| draft.delete(view)).await;
    let second = export(&world, &world.client).await.unwrap();
    assert_eq!((world.git_tree(second.commit), second.files), (world.tree().await, 2));
    let again = export(&world, &world.client).await.unwrap();
    assert_eq!((again.commit, again.commits), (second.commit, 0));

    // An older cut is a new commit too.
    let older = export(&world, &unchanged).await.unwrap();
    assert_eq!(world.git().tree(Some(older.commit)), world.git().tree(Some(base)));
    assert_eq!(world.git().parents(older.commit).unwrap(), [second.commit]);
}

#[tokio::test]
async fn a_file_that_wins_its_path_later_is_exported_then() {
    let world = World::new().await;
    // Made at once, so that neither is checked against the other.
    let create = |words| {
        let mut draft = ogv_edit::Draft::new();
        draft
            .create(ogv_core::Entry { path: "n".into(), mode: Mode::File }, crate::world::lines(words))
            .unwrap();
        world.client.seal(draft, "Create").unwrap().submissions().concat()
    };
    world.client.submit([create("first"), create("second")].concat()).await.unwrap();
    export(&world, &world.client).await.unwrap();
    world.change("n", |draft, view| draft.delete(view)).await;
    let done = export(&world, &world.client).await.unwrap();
    assert_eq!(world.tree().await.len(), 1);
    assert_eq!(world.git_tree(done.commit), world.tree().await);
}

#[tokio::test]
async fn work_on_the_branch_is_never_overwritten() {
    let world = World::new().await;
    world.create("f", "a b c").await;
    let ours = export(&world, &world.client).await.unwrap().commit;
    let files = tree(&[("f", "a b c"), ("theirs", "x")]);
    let [old, new] =
        [world.git_tree(ours), files.clone()].map(|files| format!("tree {}", world.write_tree(&files)));
    let text = String::from_utf8(world.repo.find_object(ours).unwrap().data.clone()).unwrap();
    let (amended, added) =
        (world.raw_commit(text.replacen(&old, &new, 1)), world.commit("ben", &[ours], &files));
    for theirs in [amended, added] {
        set_branch(&world, theirs);
        assert_eq!(export(&world, &world.client).await.unwrap_err().code, Code::Invalid);
        assert_eq!(world.git().resolve("out").unwrap(), theirs);
    }

    world.import(added).await;
    world.write("f", "a b c d").await;
    let next = export(&world, &world.client).await.unwrap().commit;
    assert_eq!(world.git().parents(next).unwrap(), [added]);
    assert_eq!(world.git_tree(next), tree(&[("f", "a b c d"), ("theirs", "x")]));
}

#[tokio::test]
async fn an_export_that_is_merged_in_git_comes_back_without_a_trace() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e"), ("lib#", "x")]));
    world.import(base).await;
    world.write("f", "a b c d e mine").await;
    world.create("new", "mine").await;
    let out = export(&world, &world.client).await.unwrap().commit;
    let changes = world.git().changes(world.git().tree(None).unwrap(), world.git().tree(Some(out)).unwrap());
    assert_eq!(changes.unwrap().submodules.len(), 1);
    world.write("new", "mine more").await;

    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e")]));
    world
        .import(world.commit("eve", &[main, out], &tree(&[("f", "ben b c d e mine"), ("new", "mine")])))
        .await;
    let view = world.client.read_path("f").await.unwrap();
    assert_eq!(view.authors(&view.lines).last().unwrap().vouched, None);
    assert_eq!(world.tree().await, tree(&[("f", "ben b c d e mine"), ("new", "mine more")]));
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_path_that_git_too_refuses_does_not_stop_an_export() {
    let world = World::new().await;
    world
        .import(world.commit("ana", &[], &tree(&[("f", "a"), (".GIT/config", "c"), (".ogv/key", "k")])))
        .await;
    let git = world.git();
    let written = git.tree(Some(export(&world, &world.client).await.unwrap().commit)).unwrap();
    let kept = [".GIT/config", ".ogv/key"].map(|path| git.find(written, &path.into()).unwrap().is_some());
    assert_eq!(kept, [false, true]);
}

#[tokio::test]
async fn an_object_that_a_loss_of_power_left_empty_is_never_built_on() {
    let world = World::new().await;
    world.create("d/f", "a b").await;
    let tear = |id: ObjectId| {
        let hex = id.to_string();
        let file = world.repo.path().join("objects").join(&hex[..2]).join(&hex[2..]);
        std::fs::remove_file(&file).unwrap();
        std::fs::write(&file, "").unwrap();
    };
    tear(world.write_tree(&tree(&[("f", "a b")])));
    tear(world.repo.write_blob("a\nb\n").unwrap().detach());
    let done = export(&world, &world.client).await.unwrap();
    assert_eq!(world.git_tree(done.commit), tree(&[("d/f", "a b")]));
}

#[tokio::test]
async fn a_file_that_git_rejects_is_exported_only_as_the_history_has_it() {
    let world = World::new().await;
    let files = tree(&[(".gitmodules", "[submodule.a] path=-a")]);
    world.import(world.commit("ana", &[], &files)).await;
    let first = export(&world, &world.client).await.unwrap().commit;
    assert_eq!(world.git_tree(first), files);
    world.write(".gitmodules", "[submodule.a] path=-b").await;
    assert!(export(&world, &world.client).await.unwrap_err().message.contains("path starts with"));
    assert_eq!(world.git().resolve("out").unwrap(), first);
}

#[tokio::test]
async fn an_export_never_descends_from_a_commit_whose_change_is_held() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c"), ("g", "x")]));
    let before = world.commit("ben", &[base], &tree(&[("f", "a b c"), ("g", "y")]));
    let beside = world.commit("ben", &[before], &tree(&[("f", "a ben c"), ("g", "y")]));
    world.import(base).await;
    world.write("f", "mine b c").await;
    world.import(beside).await;
    assert_eq!(world.tree().await, tree(&[("f", "mine b c"), ("g", "y")]));
    let first = export(&world, &world.client).await.unwrap().commit;
    assert_eq!(world.git().parents(first).unwrap(), [before]);

    let conflict = world.conflicted().await[0].conflicts[0].id;
    let seen = world.client.conflict(&conflict.to_string()).await.unwrap().seen;
    let merged = ogv_client::Choice::File(crate::world::lines("mine ben c").into());
    world.client.choose(&seen, merged, "Merge").await.unwrap();
    let second = export(&world, &world.client).await.unwrap().commit;
    assert_eq!(world.git().parents(second).unwrap(), [first, beside]);
}

#[tokio::test]
async fn changes_in_one_pack_are_separate_commits_unless_they_share_a_file() {
    let world = World::new().await;
    world.create("f", "a b c").await;
    let (view, mut batch) = (world.client.read_path("f").await.unwrap(), Vec::new());
    for (message, words) in [("First", "A b c"), ("Apart", ""), ("Second", "a b C")] {
        let mut draft = ogv_edit::Draft::new();
        match words {
            "" => draft.create(ogv_core::Entry { path: "g".into(), mode: Mode::File }, "g\n").unwrap(),
            _ => draft.write(&view, crate::world::lines(words)).unwrap(),
        }
        batch.extend(world.client.seal(draft, message).unwrap().submissions().concat());
    }
    world.client.submit(batch).await.unwrap();
    let to = Export { repository: world.repo.path(), branch: "out", message: "Export" };
    let done = ogv_git::Mirror::new(to).catch_up(&world.client).await.unwrap();
    assert_eq!((done.commits, world.git_tree(done.commit)), (4, world.tree().await));
    let [before, last] = world.git().parents(done.commit).unwrap()[..] else { panic!("it is no merge") };
    assert_eq!(world.git_tree(before), tree(&[("f", "a b c")]));
    let last = world.git().commit(last).unwrap();
    assert!(last.message.starts_with("Second\n\nFirst\n\n"), "{}", last.message);
    assert!(world.git().commit(last.parents[0]).unwrap().message.starts_with("Apart\n"));
}

#[tokio::test]
async fn a_mirror_gives_a_claimed_change_its_own_message() {
    let world = World::new().await;
    let mut draft = ogv_edit::Draft::new();
    for path in ["f", "g"] {
        draft.create(ogv_core::Entry { path: path.into(), mode: Mode::File }, "a\n").unwrap();
    }
    let op = world.client.land(draft, "Both").await.unwrap().op;
    world.write("f", "b").await;
    let to = Export { repository: world.repo.path(), branch: "out", message: "Export" };
    let done = ogv_git::Mirror::new(to).catch_up(&world.client).await.unwrap();
    let first = world.git().commit(world.git().parents(done.commit).unwrap()[0]).unwrap();
    assert_eq!((done.commits, world.git_tree(first.id)), (2, tree(&[("f", "a"), ("g", "a")])));
    assert!(first.message.starts_with(&format!("Both\n\nOgv-Op: {op}\n")), "{}", first.message);
}

#[tokio::test]
async fn what_ogv_took_back_after_an_export_does_not_return_with_it() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e"), ("g", "g"), ("h", "h")]));
    world.import(base).await;
    world.write("f", "a b c d e mine").await;
    world.write("g", "g reverted-in-git").await;
    world.create("gone", "x").await;
    world.create("moved", "m n o").await;
    let out = export(&world, &world.client).await.unwrap().commit;
    world.write("f", "a b c d e").await;
    world.change("gone", |draft, view| draft.delete(view)).await;
    world.change("moved", |draft, view| draft.rename(view, "there".into())).await;

    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e"), ("g", "g"), ("h", "h")]));
    world.import(main).await;
    let mut files =
        tree(&[("f", "ben b c d e mine"), ("g", "g"), ("h", "h"), ("gone", "x"), ("moved", "m n o")]);
    let merge = world.commit("eve", &[main, out], &files);
    files.extend(tree(&[("moved", "m n o cy")]));
    world.import(world.commit("cy", &[merge], &files)).await;
    assert_eq!(
        world.tree().await,
        tree(&[("f", "ben b c d e"), ("g", "g"), ("h", "h"), ("there", "m n o cy")])
    );
    assert_eq!(world.blame("there").await, "m@admin n@admin o@admin cy@cy");
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_file_that_git_stores_with_other_line_endings_goes_round() {
    let world = World::new().await;
    let mut files = tree(&[]);
    files.insert(".gitattributes".into(), "*.bat eol=crlf\n".into());
    world.import(world.commit("ana", &[], &files)).await;
    world.create("run.bat", "").await;
    world.change("run.bat", |draft, view| draft.write(view, "a\r\nb\r\n")).await;
    let out = export(&world, &world.client).await.unwrap().commit;
    world.import(out).await;
    assert_eq!(export(&world, &world.client).await.unwrap().commits, 0);
    files.extend(tree(&[("run.bat", "a b ben")]));
    world.import(world.commit("ben", &[out], &files)).await;
    assert_eq!(world.tree().await["run.bat"], b"a\r\nb\r\nben\r\n");
    assert_eq!(world.blame("run.bat").await, "a@admin b@admin ben@ben");
}

#[tokio::test]
async fn an_export_descends_from_no_commit_that_the_held_edit_covers() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c")]));
    world.import(base).await;
    world.write("f", "mine b c").await;
    let first = world.commit("ben", &[base], &tree(&[("f", "ben b c")]));
    world.import(world.commit("cy", &[first], &tree(&[("f", "ben b cy")]))).await;
    let done = export(&world, &world.client).await.unwrap();
    assert_eq!(world.git().parents(done.commit).unwrap(), [base]);
}

/// Gives Git's last commit, and an export whose work has been taken back since.
async fn with_an_undone_export(world: &World) -> [gix::ObjectId; 2] {
    let base = world.commit("ana", &[], &tree(&[("f", "a b c")]));
    world.import(base).await;
    world.write("f", "bad a b c").await;
    world.create("new", "bad").await;
    let done = export(world, &world.client).await.unwrap();
    world.write("f", "a b c").await;
    world.change("new", |draft, view| draft.delete(view)).await;
    [base, done.commit]
}

/// A commit whose message names an export, as that of `git merge --squash` does.
fn squash_of(
    world: &World,
    export: gix::ObjectId,
    parent: gix::ObjectId,
    files: &[(&str, &str)],
) -> gix::ObjectId {
    let (files, ben) = (world.write_tree(&tree(files)), "ben <ben@example.org> 1700000000 +0100");
    let message = world.git().commit(export).unwrap().message.replace("\nOgv-", "\n    Ogv-");
    world.raw_commit(format!("tree {files}\nparent {parent}\nauthor {ben}\ncommitter {ben}\n\n{message}"))
}

#[tokio::test]
async fn a_commit_that_is_only_like_an_undone_export_is_held() {
    let world = World::new().await;
    let [base, _] = with_an_undone_export(&world).await;
    let alike = world.commit("ben", &[base], &tree(&[("f", "bad a b c ben"), ("new", "bad")]));
    assert_eq!(world.import(alike).await.clashes.len(), 2);
    assert_eq!((world.tree().await, world.conflicts().await.len()), (tree(&[("f", "a b c")]), 2));
}

#[tokio::test]
async fn a_squashed_export_is_not_made_again_unless_git_repeats_it() {
    let world = World::new().await;
    let [base, exported] = with_an_undone_export(&world).await;
    let squash = squash_of(&world, exported, base, &[("f", "bad a b c ben"), ("new", "bad")]);
    assert_eq!(world.import(squash).await.squashed.len(), 2);
    assert_eq!(world.tree().await, tree(&[("f", "a b c ben")]));

    let revert = world.commit("cy", &[squash], &tree(&[("f", "a b c ben")]));
    let again = tree(&[("f", "bad a b c ben"), ("new", "bad")]);
    world.import(world.commit("cy", &[revert], &again)).await;
    assert_eq!((world.tree().await, world.conflicts().await), (again, vec![]));
}

#[tokio::test]
async fn a_later_export_brings_back_a_pick_that_git_reverted() {
    let (world, first) = (World::new().await, tree(&[("f", "a b c")]));
    let base = world.commit("ana", &[], &first);
    world.import(base).await;
    world.write("f", "one a b c").await;
    world.create("new", "one").await;
    let picked = export(&world, &world.client).await.unwrap().commit;
    world.write("f", "one a b c two").await;
    let later = export(&world, &world.client).await.unwrap().commit;

    let pick = squash_of(&world, picked, base, &[("f", "one a b c"), ("new", "one")]);
    let (revert, all) = (world.commit("ben", &[pick], &first), world.tree().await);
    world.import(revert).await;
    assert_eq!(world.tree().await, tree(&[("f", "a b c two")]));
    world.import(world.commit("ben", &[revert, later], &all)).await;
    assert_eq!((world.tree().await, world.conflicts().await), (all, vec![]));
}

#[tokio::test]
async fn a_rewrite_of_lines_that_an_export_removes_is_no_squash() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c")]));
    world.import(base).await;
    world.write("f", "a c").await;
    export(&world, &world.client).await.unwrap();
    world.import(world.commit("ben", &[base], &tree(&[("f", "a ben c")]))).await;
    assert_eq!(world.conflicts().await, ["f: admin ben"]);
}

#[tokio::test]
async fn a_file_that_only_git_has_changed_stays_gits_when_an_export_is_merged() {
    let world = World::new().await;
    let files = |f, g| tree(&[("f", f), ("g", g)]);
    let base = world.commit("ana", &[], &files("a", "0"));
    world.import(base).await;
    world.write("f", "mine").await;
    let held = world.commit("ben", &[base], &files("ben", "1"));
    world.import(held).await;
    let exported = export(&world, &world.client).await.unwrap().commit;
    let next = world.commit("cy", &[held], &files("ben", "2"));
    world.import(world.commit("eve", &[next, exported], &files("mine", "1"))).await;
    assert_eq!((world.tree().await, world.conflicts().await), (files("mine", "1"), vec![]));
}
