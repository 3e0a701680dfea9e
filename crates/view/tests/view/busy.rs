//! What only a busy view does: batches of packs, large contested files, and threads that overlap.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use ogv_core::api::{Reading, Target};
use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_reduce::Picture;
use ogv_view::{Config, Effort, View};
use rand::prelude::*;

use crate::crowd::{Crowd, Gist};
use crate::world::World;
use crate::{ALL, feed, feed_working_ahead, hash_ahead, sought};

pub fn open(disk: &MemoryDisk, world: &World) -> Arc<View> {
    open_with(disk, world, 4)
}

fn open_with(disk: &MemoryDisk, world: &World, checkpoint_patches: u32) -> Arc<View> {
    let config = Config {
        cluster: ClusterId(1),
        genesis: world.genesis.clone(),
        shards: Shard::all().collect(),
        receipts: ReceiptKey([0; 32]),
        cache_bytes: 1 << 30,
        checkpoint_patches,
    };
    Arc::new(View::open(Arc::new(disk.clone()), "view", config).unwrap())
}

/// Packs are applied in the crowd's order, so their number tells the cut.
fn count(cut: &Cut) -> usize {
    cut.iter().map(|last| last.number as usize).sum()
}

pub fn check_now(view: &View, crowd: &Crowd, file: usize) {
    let target = Target::File(crowd.busy[file]);
    let (snapshot, read) = view.read(&target, &Gist::wanted(), None, Effort::Full).unwrap().unwrap();
    let count = count(&snapshot.cut);
    assert_eq!(Gist::of(&read), crowd.after_pack[count - 1][file], "file {file} after {count} packs");
    let (path, _) = view.whereabouts(read.file, &RepoPath::default(), &snapshot).unwrap();
    assert_eq!(path, read.last_entry.path, "the table of names differs from the name track");
}

/// At a pack that is mostly a recent one.
pub fn check_past(view: &View, crowd: &Crowd, file: usize, random: &mut StdRng) {
    let (count, reach) = (count(&view.cut()), *[8, 8, usize::MAX].choose(random).unwrap());
    check_at(view, crowd, file, random.gen_range(count.saturating_sub(reach)..count));
}

pub fn check_at(view: &View, crowd: &Crowd, file: usize, pack: usize) {
    let token = Token { cluster: ClusterId(1), packs: Cut::from_iter([crowd.world.packs[pack].position]) };
    let (target, snapshot) = (Target::File(crowd.busy[file]), view.at(&token).unwrap());
    let (_, read) = view.read(&target, &Gist::wanted(), Some(&snapshot), Effort::Full).unwrap().unwrap();
    assert_eq!(Gist::of(&read), crowd.at_pack[pack][file], "file {file} at pack {pack}");
    let api::Content::Text(text) = view.content(read.file, &snapshot).unwrap() else {
        panic!("it is no blob")
    };
    assert_eq!(text, read.lines.text, "file {file} at pack {pack}");
}

/// The list comes first, as it trusts what was noted of files before a restart.
fn check_at_rest(view: &View, crowd: &Crowd) {
    let listed = view.conflicted(&sought(), &view.now().unwrap()).unwrap().items;
    let listed =
        BTreeSet::from_iter(listed.iter().map(|it| it.view.file).filter(|it| crowd.busy.contains(it)));
    assert_eq!(listed, crowd.conflicted(count(&view.cut())));
    (0..crowd.busy.len()).for_each(|file| check_now(view, crowd, file));
}

fn check_sums(view: &View, crowd: &Crowd) {
    let now = view.now().unwrap();
    assert_eq!(
        view.sums(view.shards(), &now).unwrap().sums.finish(),
        crowd.world.repository(&now.cut).sums().unwrap().finish()
    );
}

#[tokio::test]
async fn no_answer_depends_on_batches_or_on_what_was_in_memory() {
    for seed in 0..crate::seeds(30) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (crowd, mut disk) = (Crowd::new(random, 150, 10, 0), MemoryDisk::new(seed));
        let (mut view, mut fed) = (open(&disk, &crowd.world), 0);
        while fed < crowd.world.packs.len() {
            fed = crowd.world.packs.len().min(fed + random.gen_range(1..4));
            feed(&view, &crowd.world, fed);
            let file = random.gen_range(0..crowd.busy.len());
            match random.gen_range(0..20) {
                0 => {
                    disk = disk.after_power_loss();
                    view = open(&disk, &crowd.world);
                    feed(&view, &crowd.world, 1);
                    check_at_rest(&view, &crowd);
                }
                1..4 => view.commit().await.unwrap(),
                4..6 => view.compact().await.unwrap(),
                6..10 => drop(view.materialise(ALL).unwrap()),
                10..14 => check_past(&view, &crowd, file, random),
                14..17 => check_now(&view, &crowd, file),
                _ => check_at_rest(&view, &crowd),
            }
        }
        feed(&view, &crowd.world, fed);
        check_sums(&view, &crowd);
    }
}

#[test]
fn a_crowded_file_is_read_again_at_the_cuts_of_earlier_reads() {
    for seed in 0..crate::seeds(3) {
        let crowd = Crowd::new(&mut StdRng::seed_from_u64(seed), 300, 10, 0);
        let (view, target) = (open(&MemoryDisk::new(seed), &crowd.world), Target::File(crowd.busy[0]));
        let (mut tokens, reading) = (Vec::new(), Reading { target, wanted: Gist::wanted(), known: None });
        for fed in 1..=crowd.world.packs.len() {
            feed(&view, &crowd.world, fed);
            view.materialise(ALL).unwrap();
            tokens.push(view.now().unwrap().token);
            for (pack, token) in tokens.iter().enumerate().rev().step_by(7).take(6) {
                let answer = view.answer(&reading, Some(&view.at(token).unwrap()), Effort::Full);
                let read = match answer.unwrap().unwrap().1.unpack().unwrap() {
                    (read, None) => read,
                    (head, Some(update)) => {
                        Picture::updated(None, &update).unwrap().fill(head, None).unwrap()
                    }
                };
                assert_eq!(Gist::of(&read), crowd.after_pack[pack][0], "seed {seed}, pack {pack} of {fed}");
            }
        }
    }
}

/// A view that has just been opened, or given a shard, has no versions of what came before.
#[tokio::test]
async fn a_crowded_files_past_is_replayed_once_for_all_its_readers() {
    const OLD: usize = 300;
    for seed in 0..crate::seeds(3) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut crowd, disk) = (Crowd::new(random, OLD, 1000, 0), MemoryDisk::new(seed));
        crowd.contest_large_file(8);
        let follow = |view: &View, counts: std::ops::RangeInclusive<usize>| {
            for fed in counts {
                feed(view, &crowd.world, fed);
                view.materialise(ALL).unwrap();
            }
        };
        let view = open(&disk, &crowd.world);
        follow(&view, 1..=random.gen_range(2..30));
        view.commit().await.unwrap();
        let view = open_with(&disk.after_power_loss(), &crowd.world, u32::MAX);
        follow(&view, OLD..=crowd.world.packs.len());
        let reduced =
            || view.metrics().into_iter().find(|it| it.0 == "view_reduced_patches_total").unwrap().1;
        let (mut packs, before) = (Vec::from_iter(0..OLD), reduced());
        packs.shuffle(random);
        for pack in packs {
            let token =
                Token { cluster: ClusterId(1), packs: Cut::from_iter([crowd.world.packs[pack].position]) };
            let (target, snapshot) = (Target::File(crowd.busy[0]), view.at(&token).unwrap());
            let (_, read) =
                view.read(&target, &Gist::wanted(), Some(&snapshot), Effort::Full).unwrap().unwrap();
            assert_eq!(Gist::of(&read), crowd.at_pack[pack][0], "seed {seed}, pack {pack}");
        }
        let each = (reduced() - before) / OLD as f64;
        assert!(each < 25.0, "seed {seed}: {each} patches a read");
    }
}

#[tokio::test]
async fn work_done_ahead_changes_no_depth_or_name_in_a_crowd() {
    for seed in 0..crate::seeds(30) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let crowd = Crowd::new(random, 150, 10, 0);
        let view = open(&MemoryDisk::new(seed), &crowd.world);
        feed_working_ahead(&view, &crowd.world, random, |view| check_at_rest(view, &crowd)).await;
        check_sums(&view, &crowd);
    }
}

/// The seed fixes the packs and not the interleaving, and every interleaving must pass.
#[test]
fn reads_checkpoints_and_commits_overlap_with_applying() {
    for seed in 0..2 {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (crowd, disk) = (&Crowd::new(random, 500, 3000, 300), &MemoryDisk::new(seed));
        let view = &open(disk, &crowd.world);
        feed(view, &crowd.world, 1);
        let (reads, is_done) = (&AtomicUsize::new(0), &AtomicBool::new(false));
        let repeat = |step: &mut dyn FnMut()| {
            let _others_stop_too = SetOnDrop(is_done);
            while !is_done.load(SeqCst) {
                step();
                thread::yield_now();
            }
        };
        let mut crashed = Vec::new();
        thread::scope(|threads| {
            for reader in 0..3 {
                let mut random = StdRng::seed_from_u64(reader);
                threads.spawn(move || {
                    repeat(&mut || {
                        let file = random.gen_range(0..2 * crowd.busy.len()).saturating_sub(crowd.busy.len());
                        match reader {
                            0 => check_past(view, crowd, file, &mut random),
                            _ => check_now(view, crowd, file),
                        }
                        reads.fetch_add(1, SeqCst);
                    })
                });
            }
            for _ in 0..2 {
                threads.spawn(move || repeat(&mut || _ = view.materialise(8).unwrap()));
            }
            threads.spawn(move || repeat(&mut || hash_ahead(view)));
            threads.spawn(|| {
                let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
                repeat(&mut || {
                    if view.can_learn() {
                        view.learn();
                    }
                    if view.is_changed() {
                        runtime.block_on(view.commit()).unwrap();
                        check_reopened(disk, crowd, &mut crashed);
                    }
                })
            });
            let _ends_the_others = SetOnDrop(is_done);
            let helpers = tokio::runtime::Runtime::new().unwrap();
            let _lanes_use_them = helpers.enter();
            for fed in 2..=crowd.world.packs.len() {
                let before = reads.load(SeqCst);
                feed(view, &crowd.world, fed);
                while fed % 4 == 0 && reads.load(SeqCst) < before + 3 && !is_done.load(SeqCst) {
                    thread::yield_now();
                }
            }
        });
        check_sums(view, crowd);
        for disk in crashed.choose_multiple(random, 2) {
            let view = open(disk, &crowd.world);
            feed(&view, &crowd.world, crowd.world.packs.len());
            check_sums(&view, crowd);
        }
    }
}

/// Checks what a power loss would leave now, and keeps some such disks.
fn check_reopened(disk: &MemoryDisk, crowd: &Crowd, kept: &mut Vec<MemoryDisk>) {
    let disk = disk.after_power_loss();
    let view = open(&disk, &crowd.world);
    (0..crowd.busy.len()).for_each(|file| check_now(&view, crowd, file));
    if count(&view.cut()) > 100 * kept.len() {
        kept.push(disk);
    }
}

pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
