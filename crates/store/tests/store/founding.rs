//! Empty disks may be volumes that are not mounted, so only an admin's word founds a group on them.

use std::time::Duration;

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
