//! In a file that `.ogvrules` names, every entry lands, and none holds up its change.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::story::*;
use crate::world::create;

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
