//! In a file that `.ogvrules` names, every entry lands, and none holds up its change.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ogv_client::Choice;
use ogv_core::api::Target;
use ogv_core::{FileView, Wanted, WantedConflicts};

use crate::story::*;
use crate::world::{World, create};

#[test]
fn a_signed_change_with_a_stale_entry_lands_whichever_entry_ranks_higher() {
    for pause in [0, 5000] {
        run(async |world| {
            let [log, f, _] =
                world.start_with([("log", "start"), ("f", "1"), (".ogvrules", "log=all")]).await;
            world.land('A', [splice(&log, 1..1, "a")]).await;
            world.clock.fetch_add(pause, Relaxed);
            let plan = world.plan('B', [splice(&log, 1..1, "b"), put(&f, "2")]).await;
            let parcel = world.by('B').sign_under_rules(plan, "").await.unwrap();
            let landed = world.by('B').deliver(&parcel).await.unwrap();
            assert!(!landed.held && landed.conflicts.is_empty(), "{pause}: {landed:?}");
            assert_eq!(world.blame("f").await, "2@B");
            assert!(["start a@A b@B", "start b@B a@A"].contains(&&*world.blame("log").await));
        })
    }
}

#[test]
fn a_rule_counts_for_a_conflict_that_opens_just_after_it_has_landed() {
    run(async |world| {
        let [log, f] = world.start_with([("log", "start"), ("f", "1")]).await;
        world.land('A', [put(&f, "2")]).await;
        assert!(world.land('B', [put(&f, "3")]).await.held);
        tokio::time::sleep(Duration::from_millis(200)).await;
        world.land('A', [create(".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 1..1, "a")]).await;
        let parcel = world.by('C').sign(world.plan('C', [splice(&log, 1..1, "c")]).await, "").unwrap();
        world.by('C').deliver(&parcel).await.unwrap();
        tokio::time::timeout(Duration::from_secs(10), world.by('C').wait_for(parcel.op()))
            .await
            .unwrap()
            .unwrap();
        assert_eq!(world.writers("log").await.len(), 3);
    })
}

#[test]
fn an_entry_that_a_node_had_to_keep_is_read_back_with_its_lines() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "start"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 1..1, "a")]).await;
        let mut plan = world.plan('B', [splice(&log, 1..1, "b")]).await;
        plan.reads_lines = true;
        let parcel = world.by('B').sign_under_rules(plan, "").await.unwrap();
        let landed = world.by('B').deliver(&parcel).await.unwrap();
        assert!(!landed.held, "{landed:?}");
        assert_eq!(ogv_core::split_lines(&landed.files[0].view.lines.text).count(), 3);
    })
}

#[test]
fn an_edit_of_an_entry_that_a_node_has_kept_is_no_new_entry() {
    run(async |world| {
        let [log, _] = world.start_with([("log", "start"), (".ogvrules", "log=all")]).await;
        world.land('A', [splice(&log, 1..1, "a")]).await;
        let entry = world.by('B').sign(world.plan('B', [splice(&log, 1..1, "b")]).await, "").unwrap();
        let with_entry = entry.applied_to(&log).unwrap().into();
        let edit =
            world.by('B').sign(world.plan('B', [splice(&with_entry, 1..2, "edited")]).await, "").unwrap();
        world.by('B').deliver(&entry).await.unwrap();
        world.by('B').wait_for(entry.op()).await.unwrap();
        assert!(world.by('B').deliver(&edit).await.unwrap().held);
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(world.writers("log").await.len(), 3, "{}", world.blame("log").await);
    })
}

/// B has read the rules just before they named these, so its change depends on its entries.
async fn lists_unknown_to_b(world: &World) -> [Arc<FileView>; 2] {
    let lists = world.start_with([("log", "start"), ("other", "start")]).await;
    world.by('B').rules().await.unwrap();
    world.land('A', [create(".ogvrules", "log=all\nother=all\n")]).await;
    lists
}

#[test]
fn a_change_that_is_decided_between_two_attempts_is_not_made_again() {
    for (choice, entries) in [(Choice::All, "start b@B"), (Choice::Drop, "start")] {
        run(async |world| {
            let [log, other] = lists_unknown_to_b(&world).await;
            let plan = world.plan('B', [splice(&log, 1..1, "b"), splice(&other, 1..1, "b")]).await;
            let (before, mut landing) = (world.now().await, pin!(world.by('B').land(plan, "")));
            // Its process stops as soon as the claim is saved, for so long that a node voids that.
            while world.now().await == before {
                assert!(futures::poll!(&mut landing).is_pending());
            }
            tokio::time::sleep(Duration::from_secs(4)).await;
            world.decide('D', choice).await;
            landing.await.unwrap();
            assert_eq!((&*world.blame("log").await, world.open().await.len()), (entries, 0));
        })
    }
}

#[test]
fn an_entry_is_there_once_if_two_attempts_at_its_change_are_both_kept() {
    run(async |world| {
        let [log, other] = lists_unknown_to_b(&world).await;
        let plan = world.plan('B', [splice(&log, 1..1, "b"), splice(&other, 1..1, "b")]).await;
        let (before, mut landing) = (world.now().await, pin!(world.by('B').land(plan, "")));
        while world.now().await == before {
            assert!(futures::poll!(&mut landing).is_pending());
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
        world.land('A', [splice(&log, 1..1, "a"), splice(&other, 1..1, "a")]).await;
        let first =
            world.by('D').plan_decision(&world.only_conflict().await.seen, Choice::All).await.unwrap();
        let first = world.by('D').sign(first, "").unwrap();
        let outline = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
        // It stops for good once it has saved an attempt that makes the entries again.
        while world.by('A').read(Target::File(log.file), outline.clone()).await.unwrap().conflicts[0].waiting
            < 2
        {
            assert!(futures::poll!(&mut landing).is_pending());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        tokio::time::sleep(Duration::from_secs(4)).await;
        assert!(!world.by('D').deliver(&first).await.unwrap().held);
        world.decide('D', Choice::All).await;
        assert_eq!(
            world.writers("log").await.iter().filter(|it| **it == "B").count(),
            1,
            "{}",
            world.tree().await
        );
    })
}
