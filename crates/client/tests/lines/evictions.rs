//! No undo costs a file its place in the tree, unless it takes back the decision that gave it that.

use ogv_client::{Undo, Wish};
use ogv_core::api::Saving;
use ogv_core::*;

use crate::story::*;
use crate::world::{World, create};

/// A and then B make a file, and neither is held.
async fn contest(world: &World, paths: [&str; 2]) {
    let first = world.plan('A', [create(paths[0], "a\n")]).await;
    let second = world.plan('B', [create(paths[1], "b\n")]).await;
    for (who, plan) in [('A', first), ('B', second)] {
        slip_in(world, who, plan).await;
    }
}

/// Saves a plan with no claim and no check, as across a partition.
async fn slip_in(world: &World, who: char, plan: ogv_client::Plan) -> OpId {
    world.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
    let client = world.by(who);
    let sealed = plan.draft.seal_unstaged(client.signer(), &client.about("")).unwrap();
    for ops in sealed.submissions() {
        let saved = world.admin.save(Saving { ops, checked_ms_ago: Some(0), ..Saving::default() }).await;
        assert!(saved.iter().all(Result::is_ok));
    }
    client.observe(&world.admin.token()).unwrap();
    sealed.op
}

/// A moves a file to `g`, where C's is, so it is out of the tree.
async fn lose_a_move(world: &World, from: &str) -> OpId {
    let [f, h] = world.start_with([(from, "1"), ("h", "2")]).await;
    let late = world.plan('A', [to(&f, Wish::Move("g".into()))]).await;
    world.land('C', [to(&h, Wish::Move("g".into()))]).await;
    let moved = slip_in(world, 'A', late).await;
    assert_eq!(world.tree().await, "g: 2");
    moved
}

/// C makes `conf` before an undo is planned, or else before it lands. The undo is refused, or else held.
async fn undo_beneath(world: &World, op: OpId, is_late: bool) {
    let undo = Undo { op: Some(op.to_string()), ..Undo::default() };
    world.now().await;
    let early = world.by('E').plan_undo(&undo).await.unwrap();
    world.land('C', [create("conf", "c\n")]).await;
    let before = world.tree().await;
    let undone = if is_late { world.by('E').land(early, "").await } else { world.take_back(undo).await };
    assert_eq!(world.tree().await, before);
    if is_late {
        assert!(undone.unwrap().held);
    } else {
        assert!(undone.unwrap_err().message.contains("conf/main: another file has that path now"));
    }
}

#[test]
fn a_file_that_has_lost_its_path_does_not_move_back_beneath_another() {
    for is_late in [false, true] {
        run(async |world| undo_beneath(&world, lose_a_move(&world, "conf/main").await, is_late).await)
    }
}

#[test]
fn the_loser_of_a_decision_is_not_restored_beneath_another_file() {
    for (kept, is_late) in [("A", true), ("B", true), ("A", false), ("B", false)] {
        run(async |world| {
            contest(&world, ["conf/main"; 2]).await;
            let decision = world.decide('D', keep(kept)).await.op;
            world.land('C', [to(&world.read("conf/main").await, Wish::Move("g".into()))]).await;
            undo_beneath(&world, decision, is_late).await;
        })
    }
}

#[test]
fn a_file_that_has_lost_its_path_waits_if_its_old_one_is_a_file_or_a_directory_now() {
    for (taken, is_late) in [("conf", false), ("conf", true), ("conf/main", false), ("conf/main", true)] {
        run(async |world| {
            let moved = lose_a_move(&world, "conf").await;
            let undo = Undo { op: Some(moved.to_string()), ..Undo::default() };
            let early = world.by('E').plan_undo(&undo).await.unwrap();
            world.land('C', [create(taken, "c\n")]).await;
            let before = world.tree().await;
            if is_late { world.by('E').land(early, "").await } else { world.take_back(undo).await }.unwrap();
            assert_eq!(
                (world.tree().await, world.only_conflict().await.kind),
                (before, ConflictKind::PathTaken)
            );
        })
    }
}

#[test]
fn a_file_whose_mode_is_taken_back_keeps_its_path_from_one_that_returns() {
    for old in ["conf", "conf/main"] {
        run(async |world| {
            lose_a_move(&world, old).await;
            world.land('C', [create("conf", "c\n")]).await;
            world.land('A', [to(&world.read("conf").await, Wish::Chmod(Mode::Executable))]).await;
            world.undo_author("A").await.unwrap();
            assert_eq!(world.tree().await, "conf: c@C | g: 2", "{old}");
            assert_eq!(world.read("conf").await.last_entry.mode, Mode::File);
        })
    }
}

#[test]
fn undoing_a_decision_between_a_file_and_a_directory_gives_the_path_to_the_one_that_had_it() {
    for paths in [["conf", "conf/main"], ["conf/main", "conf"]] {
        for kept in ["A", "B"] {
            run(async |world| {
                contest(&world, paths).await;
                let before = world.tree().await;
                let decision = world.decide('D', keep(kept)).await.op;
                let (decided, undo) = (world.tree().await, world.undo(decision).await.op);
                assert_eq!(
                    (world.tree().await, world.only_conflict().await.kind),
                    (before, ConflictKind::PathTaken),
                    "{paths:?} {kept}"
                );
                world.undo(undo).await;
                assert_eq!((world.tree().await, world.open().await.len()), (decided, 0), "{paths:?} {kept}");
            })
        }
    }
}

#[test]
fn what_an_undo_holds_again_beneath_a_file_leaves_that_in_the_tree() {
    for (is_move, is_whole) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1"), ("g", "2")]).await;
            let mut changes = vec![if is_move {
                to(&f, Wish::Move("conf/main".into()))
            } else {
                create("conf/main", "a\n")
            }];
            changes.extend(is_whole.then(|| put(&g, "a")));
            let late = world.plan('A', changes).await;
            world.land('B', [create("conf/main", "b\n")]).await;
            assert!(world.by('A').land(late, "").await.unwrap().held);
            let dropped = world.decide('D', ogv_client::Choice::Drop).await.op;
            world.land('B', [to(&world.read("conf/main").await, Wish::Delete)]).await;
            world.land('C', [create("conf", "c\n")]).await;
            world.undo(dropped).await;
            assert_eq!(
                (&*world.tree().await, world.open().await.len()),
                ("conf: c@C | f: 1 | g: 2", 1),
                "{is_move} {is_whole}"
            );
        })
    }
}
