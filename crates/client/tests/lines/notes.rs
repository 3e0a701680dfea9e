//! Directory moves, and the files that miss them.

use futures::TryStreamExt;
use ogv_client::{Change, Choice, Landed, Telling, Wish};
use ogv_core::api::Filter;
use ogv_core::{Code, Entry, Mode};
use ogv_edit::Why;

use crate::story::*;
use crate::world::{World, create};

fn moving(from: &str, to: &str) -> [Change; 1] {
    [Change::MoveDirectory { from: from.into(), to: to.into() }]
}

/// A moves `src` to `lib`, and B's `src/new` comes too late. Gives the move.
async fn late_file(world: &World) -> Landed {
    world.start_with([("src/a", "1")]).await;
    let adding = world.plan('B', [create("src/new", "b\n")]).await;
    let moved = world.land('A', moving("src", "lib")).await;
    assert_eq!(world.by('B').land(adding, "").await.unwrap().files[0].why, Some(Why::DirectoryMoved));
    assert_eq!(world.tree().await, "lib/a: 1");
    moved
}

#[test]
fn only_a_drop_deletes_a_file_that_waits_behind_a_note() {
    let kept = "lib/a: 1 | lib/new: b@B";
    let merged = (Choice::File("b\nc\n".into()), "lib/a: 1 | lib/new: b@B c@C");
    for (choice, tree) in
        [(keep("A"), kept), (keep("B"), kept), (Choice::All, kept), merged, (Choice::Drop, "lib/a: 1")]
    {
        run(async |world| {
            late_file(&world).await;
            world.decide('C', choice).await;
            assert_eq!((world.tree().await, world.open().await.len()), (tree.into(), 0));
        })
    }
}

#[test]
fn a_late_file_meets_the_one_that_has_its_new_path() {
    for (choice, text) in [(keep("B"), "b@B"), (keep("C"), "c@C"), (Choice::All, "c@C b@B")] {
        run(async |world| {
            late_file(&world).await;
            world.land('A', moving("lib", "pkg")).await;
            world.land('C', [create("pkg/new", "c\n")]).await;
            world.decide('D', choice).await;
            assert_eq!(
                (world.tree().await, world.open().await.len()),
                (format!("pkg/a: 1 | pkg/new: {text}"), 0)
            );
        })
    }
}

#[test]
fn the_undo_of_a_decision_has_the_file_wait_again() {
    for choice in [keep("B"), Choice::Drop] {
        run(async |world| {
            late_file(&world).await;
            world.undo(world.decide('C', choice).await.op).await;
            assert_eq!(world.tree().await, "lib/a: 1");
            world.decide('C', Choice::All).await;
            assert_eq!(world.tree().await, "lib/a: 1 | lib/new: b@B");
        })
    }
}

#[test]
fn an_undo_releases_waiting_files_and_a_redo_takes_them_along() {
    run(async |world| {
        let undone = world.undo(late_file(&world).await.op).await;
        assert_eq!((world.tree().await, world.open().await.len()), ("src/a: 1 | src/new: b@B".into(), 0));
        assert_eq!((undone.files.len(), undone.removed.len(), undone.left.len()), (1, 0, 0));
        world.undo(undone.op).await;
        assert_eq!((world.tree().await, world.open().await.len()), ("lib/a: 1 | lib/new: b@B".into(), 0));
    })
}

#[test]
fn a_file_under_an_old_name_that_is_used_again_is_like_any_other() {
    run(async |world| {
        world.start_with([("src/a", "1")]).await;
        world.by('D').latest().await.unwrap();
        world.land('A', moving("src", "lib")).await;
        let (b, _) = (world.by('B'), world.now().await);
        b.land(b.plan_anew(vec![create("src/b", "b\n")]).await.unwrap(), "").await.unwrap();
        world.land('C', [to(&world.read("src/b").await, Wish::Chmod(Mode::Executable))]).await;
        world.land('C', [to(&world.read("src/b").await, Wish::Move("src/c".into()))]).await;
        world.undo(world.land('C', [to(&world.read("src/c").await, Wish::Delete)]).await.op).await;
        world.land('A', [create("src/own", "a\n")]).await;
        world.land('D', [create("src/follows", "d\n")]).await;
        assert_eq!(world.tree().await, "lib/a: 1 | lib/follows: d@D | src/c: b@B | src/own: a@A");
        assert!(world.open().await.is_empty());
    })
}

#[test]
fn a_name_that_is_moved_away_again_and_again_keeps_few_notes_and_shows_none() {
    run(async |world| {
        for round in 0..10 {
            world.land('A', [create("tmp/f", "a\n")]).await;
            let moved = world.land('A', moving("tmp", &format!("runs/{round}"))).await;
            let told = world.by('A').tell(&moved.op.to_string(), Telling::whole(true)).await.unwrap();
            assert_eq!((moved.held, moved.files.len(), told.total, told.edits.len()), (false, 1, 1, 1));
        }
        assert_eq!(world.by('A').all_notes().await.unwrap().iter().count(), 8);
        let log: Vec<_> = world.by('A').log(Filter::default()).try_collect().await.unwrap();
        assert!(log.iter().flat_map(|it| &it.files).all(|(_, path)| path.0.ends_with(b"/f")));
        assert!(!world.land('B', [create("tmp", "a file\n")]).await.held);
        let by_hand = Change::Create(Entry { path: "x".into(), mode: Mode::Note }, "y".into());
        assert_eq!(world.by('B').plan(vec![by_hand]).await.err().unwrap().code, Code::Invalid);
    })
}

#[test]
fn a_move_takes_along_new_files_of_every_shard() {
    run(async |world| {
        world.start_with([("src/a", "1")]).await;
        let plan = world.plan('A', moving("src", "lib")).await;
        world.land('B', Vec::from_iter((0..20).map(|it| create(&format!("src/{it}"), "b\n")))).await;
        assert_eq!(world.by('A').land(plan, "").await.unwrap().left.len(), 20);
        assert!(world.open().await.is_empty());
    })
}
