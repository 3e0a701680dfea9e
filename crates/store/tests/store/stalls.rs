//! How long packs wait in a group that spans three regions, on a paused clock.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::Position;
use ogv_disk::{DiskFaults, MemoryDisk};
use ogv_store::Store;
use tokio::time::{Instant, sleep};

use crate::group::Group;

const PACE: Duration = Duration::from_millis(4);
const GATHERING: Duration = Duration::from_millis(20);
const STALL: Duration = Duration::from_millis(300);

async fn time_to_read(store: Arc<Store>, pack: Position) -> Duration {
    let began = Instant::now();
    store.saved(pack).await.unwrap();
    assert_eq!(store.read(pack.stream, pack.number..pack.number + 1, 1).await.unwrap()[0].position, pack);
    began.elapsed()
}

/// The longest that any of some packs takes from its sealing until `reader` has served it.
async fn longest_wait(group: &mut Group, writer: u16, reader: u16) -> Duration {
    let mut waits = Vec::new();
    for _ in 0..500 {
        let pack = group.append(writer).await.unwrap();
        waits.push(tokio::spawn(time_to_read(group.store(reader).clone(), pack)));
        sleep(PACE).await;
    }
    join_all(waits).await.into_iter().map(Result::unwrap).max().unwrap()
}

fn slow_down(disk: &MemoryDisk) {
    disk.set_faults(DiskFaults { slowest_sync: Duration::from_secs(3), ..DiskFaults::default() });
}

#[tokio::test(start_paused = true)]
async fn two_seats_go_on_acknowledging_whatever_happens_to_the_third() {
    let faults: [fn(&mut Group, u16); 4] = [
        |group, node| drop(group.stop(node)),
        |group, node| group.cut(&[0, 1, 2].map(|other| (other, node))),
        |group, node| slow_down(&group.disks[usize::from(node)]),
        |group, node| drop(group.restart_on(node, MemoryDisk::new(0))),
    ];
    for (kind, fault) in faults.iter().enumerate() {
        for (writer, victim) in [(0, 1), (1, 0), (2, 0), (0, 2)] {
            let mut group = Group::far_apart(1, GATHERING).await;
            longest_wait(&mut group, writer, writer).await;
            fault(&mut group, victim);
            let wait = longest_wait(&mut group, writer, writer).await;
            assert!(wait < STALL, "fault {kind} of node {victim} held node {writer} up for {wait:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_seat_with_a_slow_disk_serves_what_the_others_saved_on_time() {
    let mut group = Group::far_apart(2, GATHERING).await;
    slow_down(&group.disks[2]);
    let wait = longest_wait(&mut group, 0, 2).await;
    assert!(wait < STALL, "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn gathering_spares_the_far_seat_syncs_and_delays_no_acknowledgement() {
    let mut outcomes = Vec::new();
    for gathering in [Duration::ZERO, GATHERING] {
        let mut group = Group::far_apart(3, gathering).await;
        group.disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
        let (saved, seen) = (longest_wait(&mut group, 1, 1).await, longest_wait(&mut group, 1, 2).await);
        outcomes.push((saved, seen, group.metric(2, "store_syncs_total")));
    }
    let [plain, gathered] = outcomes[..] else { unreachable!() };
    assert_eq!(gathered.0, plain.0);
    assert!(gathered.1 <= plain.1 + GATHERING && gathered.2 < plain.2 / 4.0, "{outcomes:?}");
}
