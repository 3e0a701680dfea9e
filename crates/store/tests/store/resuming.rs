//! Seats that restart while another is down vouch for their group only if their machines know their disks to be current.

use std::time::Duration;

use ogv_core::api::Health;
use ogv_disk::MemoryDisk;
use tokio::time::sleep;

use crate::group::Group;

async fn health_and_currency(group: &Group) -> ([Health; 2], bool) {
    sleep(Duration::from_secs(10)).await;
    let is_current = group.running().any(|it| it.news().1[0].as_of.acknowledged.is_some());
    ([0, 1].map(|node| group.store(node).health()), is_current)
}

#[tokio::test(start_paused = true)]
async fn two_seats_that_restart_without_the_third_are_ready() {
    let mut group = Group::with_memories(1, 3, 0, true).await;
    group.save(2, 3).await;
    drop(group.stop(2));
    for _ in 0..3 {
        (0..2).for_each(|node| drop(group.stop(node)));
        (0..2).for_each(|node| group.start(node));
        assert_eq!(health_and_currency(&group).await, ([Health::Ready; 2], true));
        group.save(0, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_seat_whose_disk_lacks_one_vote_waits_for_the_third() {
    for has_rebooted in [false, true] {
        let mut group = Group::with_memories(2, 3, 0, true).await;
        group.save(2, 3).await;
        group.settle().await;
        drop(group.stop(1));
        let old = group.disks[0].after_power_loss();
        group.save(2, 1).await;
        [0, 2].into_iter().for_each(|node| drop(group.stop(node)));
        group.disks[0] = old;
        if has_rebooted {
            group.memories[0] = MemoryDisk::new(0);
        }
        for _ in 0..2 {
            (0..2).for_each(|node| group.start(node));
            assert_eq!(health_and_currency(&group).await, ([Health::Recovering, Health::Ready], false));
            (0..2).for_each(|node| drop(group.stop(node)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_was_replaced_does_not_resume() {
    for seed in 0..20 {
        let mut group = Group::with_memories(seed, 3, 0, true).await;
        drop(group.stop(0));
        let first = (group.disks[0].after_power_loss(), group.memories[0].clone());
        group.memories[0] = MemoryDisk::new(0);
        group.start(0);
        group.settle().await;
        sleep(Duration::from_secs(2)).await;
        drop(group.stop(1));
        group.save(2, 1).await;
        [0, 2].into_iter().for_each(|node| drop(group.stop(node)));
        (group.disks[0], group.memories[0]) = first;
        (0..2).for_each(|node| group.start(node));
        assert_eq!(health_and_currency(&group).await, ([Health::Recovering, Health::Ready], false));
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_on_another_machine_votes_only_once_every_seat_knows_of_it() {
    for is_other_machine in [false, true] {
        let mut group = Group::with_memories(3, 3, 0, true).await;
        group.save(2, 3).await;
        (0..2).for_each(|node| drop(group.stop(node)));
        group.disks[0] = MemoryDisk::new(0);
        if is_other_machine {
            group.memories[0] = MemoryDisk::new(0);
        }
        group.start(0);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(group.store(0).health() == Health::Starting, is_other_machine);
        group.start(1);
        assert_eq!(health_and_currency(&group).await, ([Health::Ready; 2], true));
    }
}
