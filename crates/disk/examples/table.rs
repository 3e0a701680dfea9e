//! What a view's table costs once it is far larger than its cache.
//!
//! `cargo run --release -p ogv-disk --example table -- DIRECTORY GROWN MEASURED`
//!
//! A round is the rows of one commit, on one of eight nodes of a region at the peak. The first `GROWN` rounds are
//! committed ten at a time. In each of the `MEASURED` ones, look-ups run beside the commit. Linux only.

use std::collections::BTreeMap;
use std::io::Result;
use std::ops::Bound::Included;
use std::path::Path;
use std::time::{Duration, Instant};

use ogv_disk::{Disk, RealDisk, Table};
use rand::prelude::*;

const OPERATIONS: u64 = 75_000;
const FILES: u32 = 190_000;
/// So many files reach a checkpoint in a round, and each puts so many records out of memory.
const CHECKPOINTS: (u64, u64) = (2500, 60);

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

fn random_bytes(count: usize, random: &mut impl RngCore) -> Vec<u8> {
    let mut bytes = vec![0; count];
    random.fill_bytes(&mut bytes);
    bytes
}

/// The same for the same number, and otherwise like a hash.
fn operation(number: u64) -> Vec<u8> {
    let word = |lane: u64| {
        let mixed = (4 * number + lane).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9).to_be_bytes()
    };
    [b"o", [0, 1, 2, 3].map(word).as_flattened()].concat()
}

fn popular_file(random: &mut StdRng) -> [u8; 4] {
    let rank = (random.r#gen::<f64>().powi(3) * f64::from(FILES)) as u32;
    (rank * 7919 % FILES).to_be_bytes()
}

fn add_round(rows: &mut Rows, round: u64, random: &mut StdRng) {
    for number in round * OPERATIONS..(round + 1) * OPERATIONS {
        let position = [&[0, 1], &[number as u8 % 24; 8][..], &(number / 120).to_le_bytes()[..3]].concat();
        rows.insert(operation(number), position);
        rows.insert([&b"f"[..], &popular_file(random)].concat(), random_bytes(150, random));
    }
    for page in round * CHECKPOINTS.0..(round + 1) * CHECKPOINTS.0 {
        let (file, offset) = (popular_file(random), (page * 30_011).to_be_bytes());
        let key = |_| [&b"s"[..], &file, &[0], &random_bytes(6, random), &offset].concat();
        rows.extend((0..CHECKPOINTS.1).map(key).map(|key| (key, Vec::new())));
    }
}

fn commit(table: &dyn Table, rows: &Rows) -> Result<Duration> {
    let began = Instant::now();
    table.commit(&mut rows.iter().map(|(key, value)| (&key[..], &value[..])))?;
    Ok(began.elapsed())
}

/// The times of look-ups of new operations, of stored ones, and of records that were put out of memory.
#[derive(Default)]
struct Times([Vec<Duration>; 3]);

impl Times {
    /// Each new operation is looked up, and the other kinds are rarer. The pauses spread a round over about two
    /// seconds, so that it meets every step of a commit, and of the compaction after it.
    fn look_up(&mut self, table: &dyn Table, stored: u64, count: u64, random: &mut StdRng) -> Result<()> {
        for turn in 0..count {
            let (new, old) = (operation(stored + OPERATIONS + turn), operation(random.gen_range(0..stored)));
            self.time(0, || table.get(&new).map(|row| assert!(row.is_none())))?;
            if turn % 200 == 0 {
                std::thread::sleep(Duration::from_millis(5));
            }
            if turn % 20 == 0 {
                self.time(1, || table.get(&old).map(|row| assert!(row.is_some())))?;
                let start = [&b"s"[..], &popular_file(random), &[0], &random_bytes(6, random)].concat();
                let [first, last] = [0, 255].map(|byte| Included([&start[..], &[byte; 8]].concat()));
                self.time(2, || table.range((first, last)).next_back().transpose().map(drop))?;
            }
        }
        Ok(())
    }

    fn time(&mut self, kind: usize, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let began = Instant::now();
        work()?;
        self.0[kind].push(began.elapsed());
        Ok(())
    }

    fn print(self, when: &str) {
        for (kind, times) in ["new operation", "stored operation", "record"].into_iter().zip(self.0) {
            print_percentiles(&format!("{when}, {kind}"), times);
        }
    }
}

fn print_percentiles(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share).round() as usize];
    println!("{what}: p50 {:.1?} p99 {:.1?} p99.9 {:.1?} most {:.1?}", at(0.5), at(0.99), at(0.999), at(1.0));
}

/// This process's processor time in microseconds, and the bytes that it has sent to the disk.
fn spent() -> Result<[u64; 2]> {
    let number = |word: Option<&str>| word.and_then(|word| word.parse::<u64>().ok()).unwrap_or(0);
    let (stat, io) = (std::fs::read_to_string("/proc/self/stat")?, std::fs::read_to_string("/proc/self/io")?);
    let ticks = number(stat.split(' ').nth(13)) + number(stat.split(' ').nth(14));
    Ok([ticks * 10_000, number(io.lines().find_map(|line| line.strip_prefix("write_bytes: ")))])
}

/// Drops the files under `name` from the page cache, and gives their size.
fn uncache(disk: &RealDisk, root: &Path, name: &str) -> Result<u64> {
    if root.join(name).is_dir() {
        return disk.list(name)?.iter().map(|inner| uncache(disk, root, &format!("{name}/{inner}"))).sum();
    }
    let file = disk.open(name)?;
    file.uncache_before(file.size()?);
    file.size()
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [_, parent, grown, measured] = &Vec::from_iter(std::env::args())[..] else {
        return Err("see the top of table.rs".into());
    };
    let (grown, measured): (u64, u64) = (grown.parse::<u64>()?.max(1), measured.parse::<u64>()?.max(1));
    let (root, mut random) = (tempfile::tempdir_in(parent)?, StdRng::from_entropy());
    let disk = RealDisk::new(root.path())?;
    let table = disk.table("table")?;
    for rounds in Vec::from_iter(0..grown).chunks(10) {
        let mut rows = Rows::new();
        rounds.iter().for_each(|&round| add_round(&mut rows, round, &mut random));
        commit(&*table, &rows)?;
    }

    Times::default().look_up(&*table, grown * OPERATIONS, 1000, &mut random)?;
    let (before, mut commits, mut times, mut making) = (spent()?, Vec::new(), Times::default(), 0);
    for round in grown..grown + measured {
        let (mut rows, began) = (Rows::new(), Instant::now());
        add_round(&mut rows, round, &mut random);
        // The allocator tidies up after the rows that were freed, which must not count against a look-up.
        drop(std::hint::black_box(Vec::<u8>::with_capacity(64 << 10)));
        making += began.elapsed().as_micros() as u64;
        commits.push(std::thread::scope(|scope| {
            let committing = scope.spawn(|| commit(&*table, &rows));
            times.look_up(&*table, round * OPERATIONS, OPERATIONS, &mut random)?;
            committing.join().expect("a commit does not panic")
        })?);
    }
    let (after, stored) = (spent()?, (grown + measured) * OPERATIONS);
    let [time, written] = [0, 1].map(|at| (after[at] - before[at]) as f64 / (measured * OPERATIONS) as f64);
    let making = making as f64 / (measured * OPERATIONS) as f64;
    println!(
        "an operation: {time:.1} µs, of which up to {making:.1} to make its rows; {written:.0} bytes written"
    );
    print_percentiles("commit", commits);
    times.print("beside a commit");

    drop(table);
    let size = uncache(&disk, root.path(), "table")?;
    println!("{stored} operations in {} MiB: {} bytes each", size >> 20, size / stored);
    let began = Instant::now();
    let table = disk.table("table")?;
    println!("opened in {:.1?}", began.elapsed());
    let mut times = Times::default();
    times.look_up(&*table, stored, 20_000, &mut random)?;
    times.print("with nothing in memory");
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
