//! Empty disks may be volumes that are not mounted, so only an admin's word founds a group on them.

use std::mem::replace;
use std::time::Duration;

use ogv_core::api::Health;
use ogv_disk::{Disk, MemoryDisk};
use ogv_store::{Assurance, Doubt};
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

fn doubts(group: &Group) -> Vec<Option<Doubt>> {
    group.running().map(|it| it.news().1[0].as_of.doubt).collect()
}

#[tokio::test(start_paused = true)]
async fn seats_that_begin_empty_together_take_no_write_and_are_doubted_until_they_are_marked() {
    let shapes =
        [(3, 0, &[0, 1][..]), (3, 1, &[0, 1, 2]), (3, 2, &[0, 1, 2, 3]), (2, 1, &[0, 1]), (1, 1, &[0])];
    for (seats, copies, late) in shapes {
        let mut group = Group::new(1, seats, copies).await;
        group.save(0, 3).await;
        group.settle().await;
        start_unmounted(&mut group, late).await;
        for _ in 0..2 {
            sleep(Duration::from_secs(5)).await;
            assert!(doubts(&group).iter().all(|it| *it == Some(Doubt::MountPoints)), "{late:?}");
            assert!(late.iter().all(|&node| group.store(node).assurance() == Assurance::None));
            assert!(!takes_writes(&group).await);
            late.iter().for_each(|&node| drop(group.stop(node)));
            late.iter().for_each(|&node| group.start(node));
        }
        late.iter().for_each(|&node| group.store(node).note_new_disk());
        assert!(takes_writes(&group).await);
        assert!(doubts(&group).iter().all(Option::is_none), "{late:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_has_stayed_up_knows_whether_its_volume_hides_a_pack() {
    for (hides_one, doubt) in [(false, None), (true, Some(Doubt::MountPoints))] {
        let mut group = Group::with_memories(1, 3, 0, true).await;
        group.save(0, 3).await;
        group.settle().await;
        drop(group.stop(2));
        if hides_one {
            group.save(0, 1).await;
        }
        group.cut(&[(0, 2), (1, 2), (2, 0), (2, 1)]);
        group.start(2);
        [0, 1].into_iter().for_each(|node| drop(group.stop(node)));
        (group.not_called_new, group.disks[0], group.disks[1]) =
            (vec![0, 1], MemoryDisk::new(0), MemoryDisk::new(1));
        (0..2).for_each(|node| group.start(node));
        group.cut(&[]);
        assert_eq!(takes_writes(&group).await, !hides_one);
        assert_eq!(doubts(&group), [doubt; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn seats_on_old_disks_are_fully_assured_only_by_every_copy() {
    for seats in 1..=3 {
        let mut group = Group::new(1, seats, 2).await;
        group.save(0, 3).await;
        group.settle().await;
        sleep(Duration::from_secs(2)).await;
        (0..seats + 2).for_each(|node| drop(group.stop(node)));
        (0..seats).for_each(|node| group.start(node));
        let steps =
            [(Assurance::None, Some(Doubt::OldDisks)), (Assurance::OneCopy, None), (Assurance::Full, None)];
        for (expected, next) in steps.into_iter().zip(seats..) {
            sleep(Duration::from_secs(5)).await;
            assert_eq!((group.store(0).assurance(), doubts(&group)[0]), expected);
            (next < seats + 2).then(|| group.start(next));
        }
    }
}

/// These are the bytes of release 0.6, which must also be able to read what is written now.
#[tokio::test(start_paused = true)]
async fn a_disk_lasts_in_the_groups_that_its_note_of_an_empty_beginning_lists() {
    let note = |body: &[u8]| [body, &crc32fast::hash(body).to_le_bytes()].concat();
    let (no_group, first_group) = (note(&[1, 1, 0]), note(&[1, 1, 1, 0]));
    let mut group = Group::new(6, 3, 0).await;
    start_unmounted(&mut group, &[0]).await;
    assert_eq!(group.disks[0].read("packs/began-empty").unwrap().as_ref(), Some(&no_group));
    for (bytes, is_unmarked) in [(first_group, 0.0), (no_group, 1.0), (b"damaged".to_vec(), 1.0)] {
        drop(group.stop(0));
        group.disks[0].replace("packs/began-empty", &bytes).unwrap();
        group.start(0);
        group.settle().await;
        assert_eq!(group.metric(0, "store_disk_unmarked"), is_unmarked);
    }
}

#[tokio::test(start_paused = true)]
async fn what_seats_on_mount_points_acknowledge_outlasts_the_mount() {
    let shapes =
        [(3, 0, &[0, 1][..]), (3, 1, &[0, 1, 2]), (3, 2, &[0, 1, 2, 3]), (2, 1, &[0, 1]), (1, 1, &[0])];
    for (seed, (seats, copies, late)) in (0..20).flat_map(|seed| shapes.map(|shape| (seed, shape))) {
        let mut group = Group::with_memories(seed, seats, copies, true).await;
        let lasting = seats + copies - 1;
        group.save(0, 3).await;
        group.settle().await;
        let volumes = start_unmounted(&mut group, late).await;
        group.until("writable", |group| group.store(0).may_seal().is_ok()).await;
        let mut acknowledged = vec![group.save(0, 3).await];
        if seed % 2 == 0 {
            late.iter().for_each(|&node| drop(group.stop(node)));
            late.iter().for_each(|&node| group.start(node));
            group.until("ready", |group| group.running().all(|it| it.health() == Health::Ready)).await;
        }
        group.until("writable", |group| group.store(0).may_seal().is_ok()).await;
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
async fn disks_that_began_empty_in_turn_last_only_once_they_are_marked() {
    let mut group = Group::new(3, 3, 0).await;
    group.save(0, 3).await;
    for node in [0, 1] {
        start_unmounted(&mut group, &[node]).await;
        group.save(node, 1).await;
    }
    drop(group.stop(2));
    assert!(!takes_writes(&group).await);

    group.store(1).note_new_disk();
    assert!(takes_writes(&group).await);
    group.save(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn one_unmarked_disk_leaves_its_group_able_to_lose_any_seat() {
    for down in 0..3 {
        let mut group = Group::new(4, 3, 0).await;
        start_unmounted(&mut group, &[0]).await;
        drop(group.stop(down));
        for writer in (0..3).filter(|it| *it != down) {
            group.save(writer, 2).await;
            assert_eq!(group.store(writer).alarms(), [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unmarked_copy_that_starts_alone_has_what_a_lasting_disk_has_and_no_more() {
    for late in [&[3][..], &[0, 3], &[0, 1, 3]] {
        let mut group = Group::with_memories(5, 3, 1, true).await;
        group.save(0, 3).await;
        group.settle().await;
        start_unmounted(&mut group, late).await;
        group.until("writable", |group| group.store(0).may_seal().is_ok()).await;
        let secured = group.save(0, 3).await;
        group.until("copied", |it| it.store(3).frontier().contains(secured)).await;
        let under_way = group.append(0).await.unwrap();
        drop(group.stop(2));
        sleep(Duration::from_secs(10)).await;

        [0, 1, 3].into_iter().for_each(|node| drop(group.stop(node)));
        group.start(3);
        sleep(Duration::from_secs(1)).await;
        let frontier = group.store(3).frontier();
        assert!(frontier.contains(secured), "{late:?}");
        assert_eq!(frontier.contains(under_way), late.len() < 3, "{late:?}");
    }
}
