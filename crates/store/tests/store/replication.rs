//! One story for each thing that the store promises.

use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::{Code, Position};
use ogv_disk::{Disk, DiskFaults, MemoryDisk};
use tokio::time::sleep;

use crate::group::Group;

const LONG: Duration = Duration::from_secs(10);

fn rot_first_pack(disk: &MemoryDisk, of: Position) {
    disk.open(&format!("packs/{:?}.log", of.stream)).unwrap().write_at(10, b"rot").unwrap();
}

#[tokio::test(start_paused = true)]
async fn every_holder_gets_every_pack_whatever_the_size_of_the_group() {
    for (seats, copies) in [(1, 0), (1, 2), (2, 0), (3, 0), (3, 2)] {
        let mut group = Group::new(1, seats, copies).await;
        let saved = [group.save(0, 40).await, group.save(seats - 1, 25).await];
        group.settle().await;
        for node in 0..seats + copies {
            group.assert_holds(node, saved).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_majority_nothing_is_saved_and_writers_are_told_at_once() {
    let mut group = Group::new(2, 3, 1).await;
    group.cut(&[(0, 1), (0, 2), (1, 0), (2, 0)]);
    let pack = group.append(0).await.unwrap();
    assert_eq!(group.store(0).saved(pack).await.unwrap_err().code, Code::NoMajority);
    assert_eq!(group.append(0).await.unwrap_err().code, Code::NoMajority);
    assert!(group.running().all(|store| !store.frontier().contains(pack)));

    group.cut(&[]);
    group.until("saved", |group| group.running().all(|store| store.frontier().contains(pack))).await;
}

#[tokio::test(start_paused = true)]
async fn members_fill_each_others_gaps_when_the_writer_is_cut_off_or_gone() {
    let mut group = Group::new(3, 3, 1).await;
    group.cut(&[(0, 2), (0, 3), (1, 3)]);
    let saved = group.save(0, 30).await;
    group.stop(0);
    group.settle().await;
    group.assert_holds(2, [saved]).await;
    group.assert_holds(3, [saved]).await;
}

#[tokio::test(start_paused = true)]
async fn an_emptied_node_is_recovering_until_it_has_heard_from_the_only_other_holder() {
    let mut group = Group::with_memories(4, 3, 0, true).await;
    group.cut(&[(0, 2), (2, 0), (1, 2), (2, 1)]);
    let saved = group.save(0, 5).await;

    group.cut(&[(0, 1), (1, 0), (0, 2), (2, 0)]);
    group.restart_on(1, MemoryDisk::new(0));
    assert_eq!(group.append(1).await.unwrap_err().code, Code::Unavailable);
    sleep(LONG).await;
    assert_eq!(group.store(1).health(), Health::Recovering);

    group.cut(&[]);
    group.until("ready", |group| group.store(1).health() == Health::Ready).await;
    group.assert_holds(1, [saved]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_catching_up_does_not_vote() {
    let mut group = Group::with_memories(5, 3, 0, true).await;
    group.tuning.fetch_bytes = 1;
    let history = group.save(2, 400).await;
    group.settle().await;
    group.stop(2);
    group.restart_on(1, MemoryDisk::new(0));

    let pack = group.append(0).await.unwrap();
    group.until("saved", |group| group.store(0).frontier().contains(pack)).await;
    assert!(group.store(1).frontier().contains(history));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_process_that_wakes_saves_nothing_even_with_a_member_that_restarted() {
    let mut group = Group::new(6, 3, 0).await;
    group.save(0, 3).await;
    let old = group.restart_on(0, MemoryDisk::new(0));
    let unsent = group.append_to(&old.store).await.unwrap();
    group.settle().await;
    group.restart_on(1, MemoryDisk::new(0));
    group.settle().await;

    group.wake(&old);
    sleep(LONG).await;
    assert!(group.running().chain([&old.store]).all(|store| !store.frontier().contains(unsent)));
    assert_eq!(old.store.health(), Health::Starting);
    assert!(old.store.alarms()[0].contains("taken this node's place"));
    group.save(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_forgot_a_greeting_does_not_pair_up_with_the_replaced_process() {
    let mut group = Group::new(13, 3, 0).await;
    let old = group.stop(0);
    // No answer that is still on its way may tell it of its successor.
    sleep(LONG).await;
    group.start(0);
    group.settle().await;
    group.stop(0);
    group.cut(&[(0, 2), (2, 0), (1, 2), (2, 1)]);
    group.restart_on(1, MemoryDisk::new(0));

    group.wake(&old);
    sleep(LONG).await;
    assert_eq!(group.store(1).health(), Health::Starting);
    let pack = group.append_to(&old.store).await.unwrap();
    assert_eq!(old.store.saved(pack).await.unwrap_err().code, Code::NoMajority);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_process_that_is_called_on_an_old_connection_does_not_take_its_place_back() {
    let mut group = Group::new(14, 3, 0).await;
    let old = group.restart_on(0, MemoryDisk::new(0));
    group.keep_connection(1, &old);
    group.until("serving", |group| group.store(0).health() != Health::Starting).await;

    group.wake(&old);
    for _ in 0..1000 {
        sleep(LONG / 1000).await;
        assert_ne!(group.store(0).health(), Health::Starting);
    }
    assert_eq!(group.store(0).health(), Health::Ready);
    assert_eq!(old.store.health(), Health::Starting);
}

#[tokio::test(start_paused = true)]
async fn a_whole_group_restarts_at_once_with_one_disk_lost() {
    let mut group = Group::new(7, 3, 0).await;
    let saved = [group.save(0, 20).await, group.save(1, 20).await];
    (0..3).for_each(|node| drop(group.stop(node)));
    group.disks[1] = MemoryDisk::new(0);
    (0..3).for_each(|node| group.start(node));
    for node in 0..3 {
        group.until("ready", |group| group.store(node).health() == Health::Ready).await;
        group.assert_holds(node, saved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_or_failed_sync_is_never_acknowledged_and_heals() {
    let sound = DiskFaults::default();
    for faults in [DiskFaults { full: true, ..sound }, DiskFaults { failing: true, ..sound }] {
        for (seats, broken) in [(1, 0), (2, 0), (2, 1)] {
            let mut group = Group::new(8, seats, 0).await;
            group.save(0, 2).await;
            group.disks[usize::from(broken)].set_faults(faults);
            let mut pack = group.append(0).await.unwrap();
            assert!(group.store(0).saved(pack).await.is_err());
            assert!(group.append(0).await.unwrap_err().retryable());
            assert!(group.store(broken).alarms()[0].contains("cannot be written"));

            group.disks[usize::from(broken)].set_faults(sound);
            group.store(0).saved(pack).await.unwrap();
            group.settle().await;
            pack = group.save(0, 1).await;
            (0..seats).for_each(|node| drop(group.stop(node)));
            (0..seats).for_each(|node| group.start(node));
            group.settle().await;
            group.assert_holds(broken, [pack]).await;
            assert_eq!(group.metric(broken, "store_repairs_total"), 0.0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_or_the_scrub_repairs_damage_from_a_peer() {
    for by_scrub in [false, true] {
        let mut group = Group::new(9, 3, 0).await;
        group.tuning.scrub_pause = if by_scrub { LONG } else { LONG * 1000 };
        group.restart_on(1, MemoryDisk::new(0));
        let saved = group.save(0, 60).await;
        sleep(LONG).await;
        for _ in 0..20 {
            group.disks[1].corrupt(&format!("packs/{:?}", saved.stream)).unwrap();
        }
        if by_scrub {
            group.scrubbed(1).await;
            group.cut(&[(1, 0), (1, 2)]);
        }
        group.assert_holds(1, [saved]).await;
        assert!(group.metric(1, "store_repairs_total") > 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_whose_sync_has_failed_is_made_again() {
    let mut group = Group::new(16, 2, 0).await;
    group.tuning.scrub_pause = LONG;
    group.restart_on(1, MemoryDisk::new(0));
    let saved = group.save(0, 60).await;
    sleep(LONG).await;
    group.disks[1].set_faults(DiskFaults { failing: true, ..DiskFaults::default() });
    for _ in 0..20 {
        group.disks[1].corrupt(&format!("packs/{:?}.log", saved.stream)).unwrap();
    }
    sleep(30 * LONG).await;

    group.disks[1].set_faults(DiskFaults::default());
    group.scrubbed(1).await;
    group.restart_on(1, group.disks[1].after_power_loss());
    group.restart_on(0, MemoryDisk::new(0));
    group.settle().await;
    group.assert_holds(0, [saved]).await;
}

#[tokio::test(start_paused = true)]
async fn damage_that_no_peer_can_repair_is_an_error_and_an_alarm() {
    let mut group = Group::new(10, 1, 0).await;
    let first = group.save(0, 2).await;
    group.save(0, 30).await;
    rot_first_pack(&group.disks[0], first);
    assert!(group.store(0).read(first.stream, 1..2, 1).await.is_err());
    assert!(group.store(0).alarms()[0].contains("is damaged"));
}

#[tokio::test(start_paused = true)]
async fn the_same_damage_on_every_holder_starts_no_storm_of_repairs() {
    let mut group = Group::new(15, 3, 0).await;
    let saved = group.save(0, 30).await;
    group.settle().await;
    group.disks.iter().for_each(|disk| rot_first_pack(disk, saved));
    group.until("alarmed", |group| group.running().all(|store| !store.alarms().is_empty())).await;
    let before = group.metric(0, "store_disk_reads_total");
    sleep(LONG).await;
    assert!(group.metric(0, "store_disk_reads_total") < before + 500.0);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_pack_that_was_never_saved_holds_nobody_up() {
    let mut group = Group::new(11, 3, 0).await;
    group.cut(&[(0, 1), (0, 2), (1, 0), (2, 0)]);
    let unsaved = group.append(0).await.unwrap();
    sleep(LONG).await;
    group.stop(0);
    rot_first_pack(&group.disks[0], unsaved);
    group.start(0);
    group.cut(&[]);
    group.restart_on(1, group.disks[1].after_power_loss());
    group.settle().await;
    assert!(!group.store(0).frontier().contains(unsaved));
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_fills_up() {
    let mut group = Group::stopped(12, crate::group::layout(3, 1));
    let with_copy = group.layout.clone();
    std::sync::Arc::make_mut(&mut group.layout).groups[0].copies.clear();
    (0..4).for_each(|node| group.start(node));
    group.settle().await;
    let saved = group.save(0, 10).await;
    assert!(group.store(3).frontier().is_empty());

    group.running().for_each(|store| store.set_layout(with_copy.clone()));
    group.settle().await;
    group.assert_holds(3, [saved]).await;
}
