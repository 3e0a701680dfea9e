//! What one view of all shards costs, in disk and in processor time. The bytes are the same in every run.
//!
//! `cargo run --release -p ogv-view --example from_bundle -- BUNDLE DIRECTORY`
//!
//! It applies a bundle at the rhythm of a node that takes 4,000 operations a second, and counts from the first edit
//! of a file, so as to leave out the import. Then it reads files at past cuts, and after a restart. Linux only.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use ogv_bundle::Reader;
use ogv_core::{ClusterId, Edit, EditId, FileId, ReceiptKey, Result, Shard, Signed};
use ogv_disk::RealDisk;
use ogv_view::{Config, Slice, Snapshot, View};
use rand::prelude::*;

/// The operations between two rounds of materialising, two tokens that are kept, and two commits.
const RHYTHM: [u64; 3] = [80, 1000, 20_000];
const READS: usize = 2000;

/// The processor time of this thread in microseconds.
fn spent() -> f64 {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    counts.split(' ').next().and_then(|time| time.parse().ok()).unwrap_or(0.0) / 1e3
}

fn size(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512),
    }
}

fn read(what: &str, view: &View, files: &[FileId], snapshot: &Snapshot) {
    let (before, mut bytes) = (spent(), 0);
    let mut times = Vec::from_iter(files.iter().map(|&file| {
        let began = Instant::now();
        bytes += view.content(file, snapshot).map_or(0, |content| ogv_core::codec::size(&content));
        began.elapsed()
    }));
    let each = (spent() - before) / files.len() as f64;
    times.sort();
    let [median, slow] = [50, 99].map(|share| times[times.len() * share / 100]);
    println!("{what}: {each:.0} µs a file; p50 {median:.1?} p99 {slow:.1?}; {bytes} bytes");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [_, bundle, parent] = &Vec::from_iter(std::env::args())[..] else {
        return Err("see the top of from_bundle.rs".into());
    };
    let (packs, root) = (Reader::open(bundle.as_ref())?, tempfile::tempdir_in(parent)?);
    let config = Config {
        cluster: ClusterId(1),
        genesis: Arc::new(packs.genesis.clone()),
        shards: Shard::all().collect(),
        receipts: ReceiptKey([0; 32]),
        cache_bytes: 4 << 30,
        checkpoint_patches: 24,
    };
    let (disk, table) = (Arc::new(RealDisk::new(root.path())?), root.path().join("view/table"));
    let view = Arc::new(View::open(disk.clone(), "view", config.clone())?);
    let (mut files, mut tokens, mut count, mut time) = (Vec::new(), Vec::new(), 0, 0.0);
    let (mut start, mut slices) = (None, Vec::new());
    for pack in packs {
        let pack = pack?;
        let ops = pack.ops.iter().cloned().map(Signed::decode).collect::<Result<Vec<_>>>()?;
        for signed in &ops {
            for (index, edit) in (0..).zip(signed.op.edits()) {
                if start.is_some() {
                    break;
                } else if let Edit::Create { .. } = edit {
                    files.push(edit.file(EditId { op: signed.id, index }));
                } else {
                    view.commit().await?;
                    (start, count, time) = (Some((view.log_bytes(), size(&table))), 0, 0.0);
                }
            }
        }
        slices.push(Slice::new(pack.position, pack.rests_on, &ops, config.shards));
        let [materialises, is_noted, commits] =
            RHYTHM.map(|every| (count % every + ops.len() as u64) >= every);
        count += ops.len() as u64;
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
    let (log_before, table_before) = start.ok_or("the bundle has no edit")?;
    println!("{} files imported in {log_before} bytes, and then {count} operations", files.len());
    let (log, table) = ((view.log_bytes() - log_before) / count, (size(&table) - table_before) / count);
    println!("an operation: {log} bytes of log, {table} of table, {:.1} µs", time / count as f64);

    let files = Vec::from_iter(files.choose_multiple(&mut StdRng::seed_from_u64(1), READS).copied());
    let past = |share: usize| &tokens[tokens.len() * share / 100];
    read("a tenth of the history ago", &view, &files, &view.at(past(90))?);
    read("half of the history ago", &view, &files, &view.at(past(50))?);
    drop(view);
    let view = View::open(disk.clone(), "view", config)?;
    read("after a restart", &view, &files, &view.now()?);
    Ok(())
}
