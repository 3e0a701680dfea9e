//! Empty disks may be volumes that are not mounted, so only an admin's word founds a group on them.

use std::mem::replace;
use std::time::Duration;

use ogv_core::api::Health;
use ogv_disk::MemoryDisk;
use tokio::time::sleep;

use crate::group::{Group, layout};

async fn takes_writes(group: &Group) -> bool {
    sleep(Duration::from_secs(30)).await;
    futures::future::join_all(group.running().map(|it| it.writable())).await.iter().any(Result::is_ok)
}

#[tokio::test(start_paused = true)]
async fn a_group_is_founded_only_on_most_seats_disks_that_are_called_new() {
    for (not_called_new, is_founded) in [(vec![0, 1, 2, 3], false), (vec![1, 2], false), (vec![2, 3], true)] {
        let mut group = Group::stopped(1, layout(3, 1));
        group.not_called_new = not_called_new;
        (0..4).for_each(|node| group.start(node));
        assert_eq!(takes_writes(&group).await, is_founded, "{:?}", group.not_called_new);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_has_saved_nothing_goes_on_with_one_lost_disk_and_not_with_three() {
    let mut group = Group::new(2, 3, 0).await;
    group.not_called_new = vec![0, 1, 2];
    group.restart_on(0, MemoryDisk::new(3));
    group.settle().await;
    assert!(takes_writes(&group).await);

    (0..3).for_each(|node| drop(group.stop(node)));
    group.disks = (4..7).map(MemoryDisk::new).collect();
    (0..3).for_each(|node| group.start(node));
    assert!(!takes_writes(&group).await);
}

/// The `late` nodes start together on their mount points, and copy from the others. Gives their volumes.
async fn start_unmounted(group: &mut Group, late: &[u16]) -> Vec<MemoryDisk> {
    group.not_called_new = late.to_vec();
    late.iter().for_each(|&node| drop(group.stop(node)));
    let empty = |&node: &u16| replace(&mut group.disks[usize::from(node)], MemoryDisk::new(node.into()));
    let volumes = late.iter().map(empty).collect();
    late.iter().for_each(|&node| group.start(node));
    group.until("ready", |group| group.running().all(|it| it.health() == Health::Ready)).await;
    volumes
}

#[tokio::test(start_paused = true)]
async fn what_seats_on_mount_points_acknowledge_outlasts_the_mount() {
    let shapes =
        [(3, 0, &[0, 1][..]), (3, 1, &[0, 1, 2]), (3, 2, &[0, 1, 2, 3]), (2, 1, &[0, 1]), (1, 1, &[0])];
    for (seed, (seats, copies, late)) in (0..20).flat_map(|seed| shapes.map(|shape| (seed, shape))) {
        let (mut group, lasting) = (Group::new(seed, seats, copies).await, seats + copies - 1);
        group.save(0, 3).await;
        group.settle().await;
        let volumes = start_unmounted(&mut group, late).await;
        let mut acknowledged = vec![group.save(0, 3).await];
        if seed % 2 == 0 {
            late.iter().for_each(|&node| drop(group.stop(node)));
            late.iter().for_each(|&node| group.start(node));
            group.until("ready", |group| group.running().all(|it| it.health() == Health::Ready)).await;
        }
        assert!(group.store(0).alarms().concat().contains("--new-disk"));

        let under_way = group.append(0).await.unwrap();
        sleep(Duration::from_millis(seed)).await;
        drop(group.stop(lasting));
        for pack in [Ok(under_way), group.append(0).await].into_iter().flatten() {
            acknowledged.extend(group.store(0).saved(pack).await.map(|()| pack));
        }
        assert!(!takes_writes(&group).await);
        acknowledged.extend(group.running().flat_map(|it| Vec::from_iter(it.frontier().iter())));

        for (&node, volume) in late.iter().zip(volumes) {
            drop(group.stop(node));
            group.disks[usize::from(node)] = volume;
        }
        (0..=lasting).for_each(|node| group.start(node));
        group
            .until("all is back", |it| acknowledged.iter().all(|pack| it.store(0).frontier().contains(*pack)))
            .await;
        group.assert_holds(0, acknowledged).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_makes_new_disks_last_and_one_new_disk_needs_none() {
    let mut group = Group::new(3, 3, 0).await;
    group.save(0, 3).await;
    start_unmounted(&mut group, &[0, 1]).await;
    group.not_called_new = vec![0];
    group.restart_on(1, group.disks[1].after_power_loss());
    group.settle().await;
    for node in [2, 1, 0] {
        start_unmounted(&mut group, &[node]).await;
        group.settle().await;
    }
    drop(group.stop(2));
    group.restart_on(0, group.disks[0].after_power_loss());
    assert!(takes_writes(&group).await);
    group.save(0, 1).await;
}
