//! A group of one seat must tell damage at the end of its log from a torn write.

use std::time::Duration;

use ogv_core::api::Health;
use ogv_disk::Disk;

use crate::group::{Group, layout};

const PACKS: usize = 6;

/// Saves some packs, with no catalog, and changes one byte of record `hit`. Gives the alarms after a start.
async fn alarms_after_damage(hit: usize, byte: usize, keeps_note: bool) -> Vec<String> {
    let mut group = Group::stopped(1, layout(1, 0));
    group.tuning.catalog_period = Duration::from_secs(1000);
    group.start(0);
    group.settle().await;
    let stream = group.save(0, PACKS).await.stream;
    let unsynced = group.disks[0].read(&format!("packs/{stream:?}.saved")).unwrap().unwrap_or_default();
    group.stop(0);
    let disk = &group.disks[0];
    disk.replace(&format!("packs/{stream:?}.saved"), if keeps_note { &unsynced } else { &[] }).unwrap();

    let name = format!("packs/{stream:?}.log");
    let (mut log, mut at) = (disk.read(&name).unwrap().unwrap(), 0);
    for _ in 1..hit {
        at += 9 + u32::from_le_bytes(log[at + 4..at + 8].try_into().unwrap()) as usize;
    }
    log[at + byte] ^= 0x10;
    disk.replace(&name, &log).unwrap();
    group.start(0);
    group.until("it is up", |group| group.store(0).health() != Health::Starting).await;
    group.store(0).alarms()
}

#[tokio::test(start_paused = true)]
async fn damage_to_any_acknowledged_record_raises_an_alarm() {
    // The checksum, both ends of the length, the format and the payload.
    for (hit, byte) in (1..=PACKS).flat_map(|hit| [0, 4, 7, 8, 10].map(|byte| (hit, byte))) {
        // After a loss of power, only a later record shows that this one had been synced.
        for keeps_note in [true, false].into_iter().filter(|&keeps_note| keeps_note || hit < PACKS) {
            let alarms = alarms_after_damage(hit, byte, keeps_note).await;
            let is_named = alarms.iter().any(|it| it.contains(&format!("saved pack {hit} ")));
            assert!(is_named, "byte {byte} of pack {hit}, {keeps_note}: {alarms:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_last_record_raises_none() {
    assert_eq!(alarms_after_damage(PACKS, 10, false).await, [""; 0]);
}
