//! What one view costs in a region of so many nodes, in disk and in processor time. The bytes are the same in every run.
//!
//! `cargo run --release -p ogv-view --example from_bundle -- BUNDLE DIRECTORY NODES CACHE_MIB`
//!
//! It applies a bundle at the rhythm of a node that takes 4,000 operations a second, and counts from the first edit
//! of a file, so as to leave out the import. Then it reads the files that were edited last at past cuts, and after a restart. Linux only.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use ogv_bundle::Reader;
use ogv_core::{ClusterId, Edit, FileId, Pack, ReceiptKey, Result, Shard, Signed};
use ogv_disk::RealDisk;
use ogv_view::{Config, Slice, Snapshot, View};

/// The operations between two rounds of materialising, two tokens that are kept, and two commits.
const RHYTHM: [u64; 3] = [80, 1000, 20_000];
const READS: usize = 2000;

/// The processor time of this thread in microseconds.
fn spent() -> f64 {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    counts.split(' ').next().and_then(|time| time.parse().ok()).unwrap_or(0.0) / 1e3
}

/// How often this thread has read a file.
fn reads() -> f64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse().ok()).unwrap_or(0.0)
}

fn size(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512),
    }
}

fn read(what: &str, view: &View, files: &[FileId], snapshot: &Snapshot) {
    if files.is_empty() {
        return;
    }
    let (before, reads_before, mut bytes) = (spent(), reads(), 0);
    let mut times = Vec::from_iter(files.iter().map(|&file| {
        let began = Instant::now();
        bytes += view.content(file, snapshot).map_or(0, |content| ogv_core::codec::size(&content));
        began.elapsed()
    }));
    let each = (spent() - before) / files.len() as f64;
    times.sort();
    let [median, slow] = [50, 99].map(|share| times[times.len() * share / 100]);
    let reads = (reads() - reads_before) / files.len() as f64;
    println!(
        "{what}: {each:.0} µs and {reads:.1} reads a file; p50 {median:.1?} p99 {slow:.1?}; {bytes} bytes"
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [_, bundle, parent, nodes, cache_mib] = &Vec::from_iter(std::env::args())[..] else {
        return Err("see the top of from_bundle.rs".into());
    };
    let (packs, root) = (Reader::open(bundle.as_ref())?, tempfile::tempdir_in(parent)?);
    let config = Config {
        cluster: ClusterId(1),
        genesis: Arc::new(packs.genesis.clone()),
        shards: Shard::all().step_by(nodes.parse()?).collect(),
        receipts: ReceiptKey([0; 32]),
        cache_bytes: cache_mib.parse::<u64>()? << 20,
        checkpoint_patches: 24,
    };
    let (disk, table) = (Arc::new(RealDisk::new(root.path())?), root.path().join("view/table"));
    let stash = root.path().join("view/stash");
    let view = Arc::new(View::open(disk.clone(), "view", config.clone())?);
    let (mut files, mut tokens, mut count, mut time) = (Vec::new(), Vec::new(), 0, 0.0);
    let (mut start, mut slices) = (None, Vec::new());
    for pack in packs {
        let pack = pack?;
        let ops = pack.ops.iter().cloned().map(Signed::decode).collect::<Result<Vec<_>>>()?;
        for edit in ops.iter().flat_map(|signed| signed.op.edits()) {
            let Edit::Content { file, .. } = edit else { continue };
            if start.is_none() {
                view.commit().await?;
                (start, count, time) = (Some((view.log_bytes(), size(&table), size(&stash))), 0, 0.0);
            }
            files.extend(Some(FileId(*file)).filter(|&file| view.serves(file)));
        }
        let mut own = Vec::new();
        let (count_of_pack, date) =
            (ops.len() as u64, pack.time.unwrap_or_else(|| Pack::time_by_stamps(&ops)));
        ogv_view::pieces(pack.position, ops, config.shards, |_, piece| own.push(piece));
        slices.push(Slice::of(pack.position, date, pack.rests_on, own));
        let [materialises, is_noted, commits] = RHYTHM.map(|every| (count % every + count_of_pack) >= every);
        count += count_of_pack;
        if slices.len() >= 8 || start.is_none() || materialises || is_noted {
            let before = spent();
            view.apply(std::mem::take(&mut slices))?;
            if materialises || start.is_none() {
                view.materialise(usize::MAX)?;
            }
            time += spent() - before;
        }
        if view.can_learn() {
            let before = spent();
            view.learn();
            println!("learnt a dictionary in {:.0} ms", (spent() - before) / 1e3);
        }
        if is_noted {
            tokens.push(view.now()?.token);
        }
        if commits {
            let before = spent();
            view.commit().await?;
            view.compact().await?;
            time += spent() - before;
        }
    }
    view.apply(slices)?;
    view.materialise(usize::MAX)?;
    view.commit().await?;
    let (log_before, table_before, stash_before) = start.ok_or("the bundle has no edit")?;
    println!("an import of {log_before} bytes, and then {count} operations");
    let (log, table) = ((view.log_bytes() - log_before) / count, (size(&table) - table_before) / count);
    let stash = (size(&stash) - stash_before) / count;
    println!(
        "an operation: {log} bytes of log, {table} of table, {stash} of stash, {:.1} µs",
        time / count as f64
    );

    let mut seen = BTreeSet::new();
    let files = Vec::from_iter(files.into_iter().rev().filter(|&file| seen.insert(file)).take(READS));
    let past = |share: usize| &tokens[tokens.len() * share / 100];
    read("a tenth of the history ago", &view, &files, &view.at(past(90))?);
    read("half of the history ago", &view, &files, &view.at(past(50))?);
    drop(view);
    let view = View::open(disk.clone(), "view", config)?;
    read("after a restart", &view, &files, &view.now()?);
    Ok(())
}
