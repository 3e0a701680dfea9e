//! Random faults, one lost disk at a time, under writes. Nothing that any frontier named may be lost.

use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::{Cut, Position};
use ogv_disk::{DiskFaults, MemoryDisk};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tokio::time::{Instant, sleep};

use crate::group::Group;

/// On machines that `stay_up`, a disk is changed or put back beside the same memory, and the old process is gone.
async fn run(seed: u64, stay_up: bool) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (seats, copies) = [(3, 0), (3, 0), (3, 1), (2, 1)][rng.gen_range(0..4)];
    let nodes = seats + copies;
    let mut group = Group::with_memories(seed, seats, copies, stay_up).await;
    group.set_stragglers([0.0, 0.02, 0.2][rng.gen_range(0..3)]);
    let (mut reported, mut replaced) = (Cut::default(), Vec::new());
    let (mut acknowledged, mut saved) = (Vec::new(), Vec::new());
    let mut backups: Vec<MemoryDisk> = group.disks.iter().map(MemoryDisk::after_power_loss).collect();
    // The node whose disk last lost something, until it is ready again.
    let mut suspect = None;
    for _ in 0..150 {
        let node = rng.gen_range(0..nodes);
        let at = usize::from(node);
        for store in group.running().chain(replaced.iter().map(|it: &crate::group::Process| &it.store)) {
            reported.join(&store.frontier());
            let own = Position { stream: store.stream(), number: store.frontier().get(store.stream()) };
            acknowledged.push((Instant::now(), own));
        }
        saved.push((Instant::now(), reported.clone()));
        for (frontier, groups) in group.running().map(|store| store.news()) {
            let as_of = groups.first().and_then(|it| it.as_of.acknowledged);
            let lacks = acknowledged.iter().find(|(at, pack)| Some(*at) < as_of && !frontier.contains(*pack));
            assert_eq!(lacks, None, "as of {as_of:?}");
            let as_of = groups.first().and_then(|it| it.as_of.saved);
            assert_eq!(saved.iter().find(|(at, packs)| Some(*at) < as_of && !frontier.covers(packs)), None);
        }
        suspect.take_if(|suspect| group.store(*suspect).health() == Health::Ready);
        match rng.gen_range(0..40) {
            0..3 if suspect.is_none_or(|suspect| suspect == node) => {
                let disk = if rng.r#gen() { MemoryDisk::new(seed) } else { backups[at].after_power_loss() };
                replaced.extend(Some(group.restart_on(node, disk)).filter(|_| !stay_up));
                suspect = Some(node);
                if node < seats {
                    let before = reported.clone();
                    let deadline = rng.gen_range(0..50);
                    for _ in (0..deadline).take_while(|_| group.store(node).health() != Health::Ready) {
                        sleep(Duration::from_millis(10)).await;
                    }
                    let store = group.store(node);
                    let lacks = before.beyond(&store.frontier());
                    assert!(store.health() != Health::Ready || lacks.is_empty(), "{node} lacks {lacks:?}");
                }
            }
            3 => backups[at] = group.disks[at].after_power_loss(),
            4 => drop(group.restart_on(node, group.disks[at].after_power_loss())),
            5 => (0..nodes)
                .for_each(|it| drop(group.restart_on(it, group.disks[usize::from(it)].after_power_loss()))),
            6 | 7 => {
                let links = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
                group.cut(&links.filter(|_| rng.gen_bool(0.25)).collect::<Vec<_>>());
            }
            8 | 9 => group.cut(&[]),
            10 => group.disks[at].set_faults(DiskFaults {
                full: rng.r#gen(),
                failing: rng.r#gen(),
                ..Default::default()
            }),
            11 | 12 => group.disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default())),
            13 | 14 if !replaced.is_empty() => {
                let old = &replaced[rng.gen_range(0..replaced.len())];
                group.wake(old);
                _ = group.append_to(&old.store).await;
            }
            15..20 => sleep(Duration::from_millis(rng.gen_range(0..400))).await,
            _ => _ = group.append(node).await,
        }
    }
    replaced.iter().for_each(|old| reported.join(&old.store.frontier()));
    drop(replaced);
    group.cut(&[]);
    group.set_stragglers(0.0);
    group.disks.iter().for_each(|disk| disk.set_faults(DiskFaults::default()));
    group.until("whole", |group| group.running().all(|store| store.frontier().covers(&reported))).await;
    group.settle().await;
    let now = Instant::now();
    group
        .until("current", |group| {
            group.running().all(|it| {
                let as_of = it.news().1[0].as_of;
                as_of.acknowledged.min(as_of.saved) > Some(now)
            })
        })
        .await;
    for node in 0..nodes {
        group.assert_holds(node, reported.iter()).await;
    }
}

#[test]
fn what_a_frontier_named_is_never_lost() {
    let seeds = std::env::var("OGV_TEST_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    (0..seeds).into_par_iter().flat_map(|seed| [(seed, false), (seed, true)]).for_each(|(seed, stay_up)| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            runtime.unwrap().block_on(run(seed, stay_up))
        }));
        assert!(outcome.is_ok(), "seed {seed} failed, with stay_up {stay_up}");
    });
}
