use ogv_disk::{DiskFaults, MemoryDisk};
use rand::prelude::*;

use super::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn open(disk: &MemoryDisk) -> Arc<Table> {
    let filtered: Filtered = |key| key.get(..3).filter(|_| key[0] == 0);
    Arc::new(Table::open(Arc::new(disk.clone()), "table".into(), filtered).unwrap())
}

/// Some share a long start.
fn key(random: &mut StdRng) -> Vec<u8> {
    let start = vec![1; if random.gen_bool(0.1) { 15 } else { 0 }];
    start.into_iter().chain((0..random.gen_range(1..7)).map(|_| random.gen_range(0..4))).collect()
}

fn scan(table: &Table, prefix: &[u8], first: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let note = |key: &[u8], value: &[u8]| {
        rows.push((key.to_vec(), value.to_vec()));
        Ok(ControlFlow::<()>::Continue(()))
    };
    table.scan(prefix, first, note).unwrap();
    rows
}

fn check(table: &Table, model: &Model, random: &mut StdRng) {
    assert_eq!(scan(table, &[], &[]), Vec::from_iter(model.clone()));
    for _ in 0..20 {
        let (key, first) = (key(random), key(random));
        assert_eq!(table.get(&key, |value| Ok(value.to_vec())).unwrap().as_ref(), model.get(&key));
        let expected = model.range(first.clone()..).filter(|(other, _)| other.starts_with(&key));
        assert_eq!(scan(table, &key, &first), Vec::from_iter(expected.map(|(a, b)| (a.clone(), b.clone()))));
    }
}

#[tokio::test]
async fn a_table_is_a_map_through_commits_compactions_full_disks_and_power_losses() {
    for seed in 0..8 {
        let (random, mut disk) = (&mut StdRng::seed_from_u64(seed), MemoryDisk::new(seed));
        let (mut table, mut model, mut committed) = (open(&disk), Model::new(), Model::new());
        for _ in 0..40 {
            for _ in 0..random.gen_range(0..300) {
                let (key, value) = (key(random), vec![random.r#gen(); random.gen_range(0..40)]);
                let value = random.gen_bool(0.8).then_some(value);
                table.put(&key, value.as_deref());
                _ = value.map(|value| model.insert(key.clone(), value)).or_else(|| Some(model.remove(&key)));
            }
            let full = random.gen_bool(0.3);
            disk.set_faults(DiskFaults { full, ..DiskFaults::default() });
            match random.gen_range(0..6) {
                0 => {
                    disk = disk.after_power_loss();
                    (table, model) = (open(&disk), committed.clone());
                }
                1 => assert_eq!(table.compact(random.gen_range(1..6), |_| true).await.is_err(), full),
                _ => {
                    table.freeze();
                    assert_eq!(table.commit().await.is_err(), full);
                    committed = if full { committed } else { model.clone() };
                }
            }
            check(&table, &model, random);
            assert!(disk.list("table").unwrap().len() <= table.layers.read().runs.len() + 1);
        }
    }
}

#[tokio::test]
async fn a_table_opens_and_recovers_however_many_compactions_it_has_missed() {
    let disk = MemoryDisk::new(1);
    let table = open(&disk);
    for number in 0..300_u16 {
        table.put(&[0; 3], Some(&number.to_be_bytes()));
        table.freeze();
        table.commit().await.unwrap();
    }
    let table = open(&disk.after_power_loss());
    table.compact(table.runs_to_compact(), |_| true).await.unwrap();
    assert_eq!(table.layers.read().runs.len(), 1);
    assert_eq!(scan(&table, &[], &[]), [(vec![0; 3], 299_u16.to_be_bytes().to_vec())]);
}

#[tokio::test]
async fn a_large_batch_is_added_whole_and_goes_with_the_first_commit_that_is_begun_after_it() {
    let disk = MemoryDisk::new(1);
    let table = open(&disk);
    let batch = |number: u8| {
        let batch =
            Batch::of((0..5000_u16).map(|n| [&[0, number][..], &n.to_be_bytes()].concat().into()).collect());
        assert!(batch.few.is_empty());
        batch
    };
    let counts = |table: &Table| [1, 2, 3].map(|number| scan(table, &[0, number], &[]).len());
    table.add(batch(1));
    table.freeze();
    table.add(batch(2));
    table.freeze_also(|put| put(&[0, 3, 0], &[]));
    table.commit().await.unwrap();
    assert_eq!([&table, &open(&disk)].map(|it| counts(it)), [[5000, 5000, 1], [5000, 0, 1]]);
    assert_eq!(table.get(&[0, 2, 0, 7], |value| Ok(value.len())).unwrap(), Some(0));
    table.freeze();
    table.commit().await.unwrap();
    assert_eq!((counts(&open(&disk)), table.bytes_in_memory()), ([5000, 5000, 1], 0));
}
