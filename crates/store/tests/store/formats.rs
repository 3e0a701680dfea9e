//! What is on the disk and on the wire.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Code, Cut, NodeId, Pack, Position, StreamId};
use ogv_disk::{Disk, RealDisk};
use ogv_store::{Config, Restorer, Store};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::group::{Group, layout};

#[tokio::test(start_paused = true)]
async fn a_backup_restored_on_one_seat_reaches_the_others() {
    let stream = StreamId::new(NodeId(40), 7 << 16);
    let mut layout = layout(3, 0);
    layout.adopted = vec![(stream, 0)];
    let mut group = Group::stopped(1, layout);
    group.tuning = Default::default();
    let mut restorer = Restorer::new(Arc::new(group.disks[1].clone()));
    let pack = |number| Pack {
        position: Position { stream, number },
        rests_on: Cut::default(),
        time: (number > 100).then_some(number),
        ops: vec![format!("{number} ").repeat(500).into()],
    };
    for pack in (1..=300).map(pack) {
        restorer.add(&pack).unwrap();
        group.written.insert(pack.position, pack.ops);
    }
    assert_eq!(restorer.add(&pack(302)).unwrap_err().code, Code::Invalid);
    restorer.finish([0]).await.unwrap();

    group.disks[1] = group.disks[1].after_power_loss();
    (0..3).for_each(|node| group.start(node));
    group.settle().await;
    group.assert_holds(0, [pack(300).position]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_packs_come_back_from_a_real_disk_with_what_they_rest_on() {
    let (directory, group) = (tempfile::tempdir().unwrap(), Group::stopped(2, layout(1, 0)));
    let start = || {
        Store::start(Config { disk: Arc::new(RealDisk::new(directory.path()).unwrap()), ..group.config(0) })
    };
    let mut noise = vec![0; 9 << 20];
    StdRng::seed_from_u64(2).fill_bytes(&mut noise);
    let ops = [Bytes::from(noise), Bytes::from(vec![7; 5 << 20]), Bytes::new(), "small".into()];
    let rests_on: Cut = [Position { stream: StreamId(9), number: 3 }].into_iter().collect();

    let store = start().unwrap();
    let mut last = Position::default();
    for op in &ops {
        while store.writable().await.is_err() {
            tokio::task::yield_now().await;
        }
        last = store.append(rests_on.clone(), vec![op.clone()]).unwrap();
    }
    while store.saved(last).await.is_err() {}
    assert_eq!(store.append(Cut::default(), vec![ops[0].clone(); 4]).unwrap_err().code, Code::TooLarge);
    drop(store);

    let store = start().unwrap();
    while store.saved(last).await.is_err() {}
    let packs = store.read(last.stream, 0..u64::MAX, usize::MAX).await.unwrap();
    assert!(packs.iter().map(|pack| &pack.ops[0]).eq(&ops));
    assert!(packs.iter().all(|pack| pack.rests_on == rests_on));
}

#[tokio::test(start_paused = true)]
async fn a_run_is_unpacked_once_while_its_packs_are_asked_for_and_then_leaves_memory() {
    let mut group = Group::stopped(5, layout(1, 0));
    (group.tuning.run_bytes, group.tuning.cache_bytes, group.tuning.reread_bytes) = (1 << 20, 0, 1 << 20);
    group.start(0);
    group.settle().await;
    let last = group.save(0, 40).await;
    let at = |number| Position { number, ..last };
    assert_eq!(group.store(0).in_memory(at(1)), None);

    group.store(0).read(last.stream, 30..31, 1).await.unwrap();
    for number in 1..=30 {
        assert_eq!(group.store(0).in_memory(at(number)).unwrap().ops, group.written[&at(number)]);
    }
    tokio::time::sleep(3 * group.tuning.catalog_period).await;
    assert_eq!(group.store(0).in_memory(at(1)), None);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_of_an_unknown_format_is_refused_and_a_damaged_one_is_not_needed() {
    let mut group = Group::new(3, 1, 0).await;
    let saved = group.save(0, 30).await;
    group.stop(0);

    group.disks[0]
        .replace("packs/catalog", &[&[2][..], &crc32fast::hash(&[2]).to_le_bytes()].concat())
        .unwrap();
    assert_eq!(Store::start(group.config(0)).err().unwrap().code, Code::UnsupportedVersion);

    group.disks[0].corrupt("packs/catalog");
    group.start(0);
    group.settle().await;
    group.assert_holds(0, [saved]).await;
}

#[tokio::test(start_paused = true)]
async fn random_messages_get_an_answer_and_lose_nothing() {
    let mut group = Group::new(4, 3, 0).await;
    let saved = group.save(0, 10).await;
    let mut rng = StdRng::seed_from_u64(4);
    let mut refused = 0;
    for _ in 0..50_000 {
        let body = (0..rng.gen_range(0..24))
            .map(|_| if rng.gen_bool(0.8) { rng.gen_range(0..2) } else { rng.r#gen() });
        let message: Bytes = body.collect();
        refused += usize::from(group.store(0).handle(NodeId(rng.gen_range(0..4)), message).await.is_err());
    }
    assert!((1..50_000).contains(&refused));
    assert_eq!(group.store(0).handle(NodeId(1), vec![2].into()).await.unwrap_err().code, Code::Malformed);
    group.assert_holds(0, [saved]).await;
}
