//! The undo of a keep holds a change again, and then takes its lines out. Here that second step has lost to an edit.

use std::sync::Arc;

use futures::FutureExt;
use ogv_client::Choice;
use ogv_client::report::Conflict;

use crate::story::*;
use crate::world::World;

const KEPT: &str = "f: 1 b@B 2 | g: 1 a@A b@B c@C 2";
const KEPT_LAST: &str = "f: 1 b@B 2 | g: 1 a@A c@C b@B 2";

async fn lose_the_undo(world: &World) {
    let [f, g] = world.start_with([("f", "1 2"), ("g", "1 2")]).await;
    world.land('A', [put(&g, "1 a 2")]).await;
    world.land('B', [put(&f, "1 b 2"), put(&g, "1 b 2")]).await;
    let keep = world.decide('D', Choice::All).await;
    let g = world.read("g").await;
    let undo = ogv_client::Undo { op: Some(keep.op.to_string()), ..Default::default() };
    let undo = world.by('E').plan_undo(&undo).await.unwrap();
    world.land('C', [put(&g, "1 a b c 2")]).await;
    assert!(world.race(world.by('E'), undo).await.unwrap().held);
    assert_eq!((&*world.tree().await, world.open().await.len()), (KEPT, 2));
}

/// That of the change which is held again, and that of the undo.
async fn conflicts(world: &World) -> (Vec<Conflict>, Vec<Conflict>) {
    world.open().await.into_iter().partition(|it| held_text(it).contains('b'))
}

fn merges() -> [Choice; 3] {
    let leaves_ours: ogv_client::Tool = Arc::new(|_, it| async { Ok(Some(it.ours)) }.boxed());
    [Choice::All, Choice::Tool(leaves_ours), by_hand("1 a b c 2")]
}

fn by_hand(words: &str) -> Choice {
    Choice::Files([("g".into(), lines(words).into())].into())
}

#[test]
fn a_merge_of_the_undo_spares_all_files_of_a_change_that_was_kept_again() {
    for choice in merges() {
        run(async |world| {
            lose_the_undo(&world).await;
            world.by('D').choose(&conflicts(&world).await.0[0].seen, Choice::All, "").await.unwrap();
            assert!(world.decide('D', choice).await.saved);
            assert_eq!((&*world.tree().await, world.open().await.len()), (KEPT, 0));
        })
    }
}

#[test]
fn keeping_all_of_the_undo_takes_a_change_that_still_waits_out_of_all_files() {
    run(async |world| {
        lose_the_undo(&world).await;
        world.by('D').choose(&conflicts(&world).await.1[0].seen, Choice::All, "").await.unwrap();
        assert_eq!(world.tree().await, "f: 1 2 | g: 1 a@A c@C 2");
        world.decide('D', Choice::All).await;
        assert_eq!(world.tree().await, KEPT_LAST);
    })
}

#[test]
fn a_merge_that_takes_the_change_out_of_one_file_takes_it_out_of_all() {
    run(async |world| {
        lose_the_undo(&world).await;
        world.by('D').choose(&conflicts(&world).await.0[0].seen, Choice::All, "").await.unwrap();
        world.decide('D', by_hand("1 a c 2")).await;
        assert_eq!(world.tree().await, "f: 1 2 | g: 1 a@A c@C 2");
    })
}

#[test]
fn two_who_keep_all_of_the_change_and_of_its_undo_at_once_lose_no_line() {
    for (is_undo_first, races) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async |world| {
            lose_the_undo(&world).await;
            let (again, undo) = conflicts(&world).await;
            let mut plans = Vec::new();
            for it in if is_undo_first { [&undo[0], &again[0]] } else { [&again[0], &undo[0]] } {
                plans.push(world.by('D').plan_decision(&it.seen, Choice::All).await.unwrap());
            }
            for (who, plan) in [world.by('D'), world.by('A')].into_iter().zip(plans) {
                world.clock.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                if races { world.race(who, plan).await } else { who.land(plan, "").await }.unwrap();
            }
            while let Some(open) = world.open().await.first() {
                world.by('D').choose(&open.seen, Choice::All, "").await.unwrap();
            }
            // A block that has left comes back after those in the tree.
            let tree = world.tree().await;
            assert!(tree == KEPT || is_undo_first && tree == KEPT_LAST, "{is_undo_first} {races}: {tree}");
        })
    }
}
