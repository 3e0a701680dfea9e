//! Past cuts of files that are in memory, which are rewound, and digests beside those who hash ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use ogv_core::api::{Reading, Target};
use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_reduce::Picture;
use ogv_reduce::plain::{Replay, comparable};
use ogv_view::{Effort, View};
use rand::prelude::*;

use crate::busy::{SetOnDrop, open};
use crate::crowd::Gist;
use crate::world::World;
use crate::{ALL, feed, hash_ahead, token_of};

/// Two of the last few of the first `count` packs.
fn lately(random: &mut StdRng, world: &World, count: usize) -> (Token, Cut) {
    let reach = *[3, 10, 60].choose(random).unwrap();
    token_of(world.packs[count.saturating_sub(reach)..count].choose_multiple(random, 2).collect())
}

/// Deleted files too, and the fates of operations from beyond the cut.
fn check_every_file(view: &View, world: &World, count: usize, (token, cut): (Token, Cut)) {
    let ops = || world.packs[..count].iter().flat_map(|pack| &pack.ops);
    let wanted =
        Wanted { lines: None, conflicts: WantedConflicts::All, fates: ops().map(|it| it.id).collect() };
    let (model, snapshot) = (world.repository(&cut), view.at(&token).unwrap());
    for target in BTreeSet::from_iter(ops().flat_map(|it| it.op.files(it.id))).into_iter().map(Target::File) {
        // This puts it in memory, unless it was never published.
        view.read(&target, &Wanted::default(), None, Effort::Full).ok();
        let read = view.read(&target, &wanted, Some(&snapshot), Effort::Full).map(|read| {
            let (_, read) = read.unwrap();
            assert!(
                read.sources.iter().all(|it| cut.contains(it.receipt.position)),
                "a receipt names a pack beyond the cut"
            );
            comparable(&read)
        });
        let expected = model.read(&target, &wanted).map(|it| comparable(&it));
        assert_eq!(read.map_err(|it| it.code), expected.map_err(|it| it.code));
    }
}

#[test]
fn a_rewound_file_is_the_models_in_every_field() {
    for seed in 0..crate::seeds(20) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world = World::new(random, 120);
        let view = open(&MemoryDisk::new(seed), &world);
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            match random.gen_range(0..4) {
                0 => drop(view.materialise(ALL).unwrap()),
                1 => check_every_file(&view, &world, count, lately(random, &world, count)),
                _ => {}
            }
        }
    }
}

#[test]
fn a_reader_that_is_sent_only_differences_has_the_models_files() {
    let mut differences = 0;
    for seed in 0..crate::seeds(8) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world = World::new(random, 120);
        let (view, mut pictures) = (open(&MemoryDisk::new(seed), &world), BTreeMap::<FileId, Picture>::new());
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            if random.gen_bool(0.3) {
                view.materialise(ALL).unwrap();
            }
            let past = random.gen_bool(0.3).then(|| view.at(&lately(random, &world, count).0).unwrap());
            let model = world.repository(&past.as_ref().map_or_else(|| view.cut(), |it| it.cut.clone()));
            let fates = Vec::from_iter(world.packs[count - 1].ops.iter().map(|it| it.id));
            let wanted = Wanted { fates, ..Gist::wanted() };
            for (file, _) in model.list(&RepoPath::default()).into_iter().filter(|_| random.gen_bool(0.6)) {
                let (target, old) = (Target::File(file), pictures.remove(&file));
                let reading =
                    Reading { target, wanted: wanted.clone(), known: old.as_ref().map(Picture::version) };
                let read = match view
                    .answer(&reading, past.as_ref(), Effort::Full)
                    .unwrap()
                    .unwrap()
                    .1
                    .unpack()
                    .unwrap()
                {
                    (read, None) => read,
                    (head, Some(update)) => {
                        differences += usize::from(update.base.is_none() && !update.steps.is_empty());
                        let picture = Picture::updated(old.as_ref(), &update).unwrap();
                        pictures.entry(file).or_insert(picture).fill(head, None).unwrap()
                    }
                };
                let expected = model.read(&reading.target, &wanted).unwrap();
                assert_eq!(comparable(&read), comparable(&expected));
            }
        }
    }
    assert!(differences > 50, "only {differences} answers were differences");
}

/// The seed fixes the packs and not the interleaving, and every interleaving must pass.
#[test]
fn a_digest_is_the_plain_replay_while_others_hash_ahead_and_settle() {
    for seed in 0..6 {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world = &World::new(random, 120);
        let (view, is_done) = (&open(&MemoryDisk::new(seed), world), &AtomicBool::new(false));
        let settle = |view: &View| _ = view.materialise(2).unwrap();
        thread::scope(|threads| {
            let _ends_the_others = SetOnDrop(is_done);
            for step in [hash_ahead, hash_ahead, settle, settle] {
                threads.spawn(move || {
                    while !is_done.load(SeqCst) {
                        step(view);
                        thread::yield_now();
                    }
                });
            }
            for count in (2..=world.packs.len()).step_by(2) {
                feed(view, world, count - 1);
                let (token, cut) = lately(random, world, count - 1);
                let applying = threads.spawn(move || feed(view, world, count));
                let sums = view.sums(view.shards(), &view.at(&token).unwrap()).unwrap().sums;
                let inside = world.packs.iter().filter(|pack| cut.contains(pack.position));
                let plain = Replay::sums(inside.flat_map(|pack| &pack.ops).chain([&*world.genesis]));
                assert_eq!(sums.finish(), plain.finish(), "after {count} packs");
                applying.join().unwrap();
            }
        });
    }
}

/// Outlines are kept with their conflicts, and versions of a track share them.
#[test]
fn kept_outlines_and_resting_names_are_the_models_at_every_cut() {
    for seed in 0..crate::seeds(6) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world = match seed % 2 {
            0 => World::new(random, 160),
            _ => crate::crowd::Crowd::new(random, 160, 700, 0).world,
        };
        let view = open(&MemoryDisk::new(seed), &world);
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            if random.r#gen() {
                view.materialise(ALL).unwrap();
            }
            let now = token_of(world.packs[..count].iter().collect());
            for (token, cut) in [lately(random, &world, count), now] {
                let (model, snapshot) = (world.repository(&cut), view.at(&token).unwrap());
                for (file, _) in model.list(&RepoPath::default()) {
                    let pack = world.packs[..count].iter().rev().take(8).choose(random).unwrap();
                    let (target, fates) = (Target::File(file), pack.ops.iter().map(|it| it.id).collect());
                    let wanted = Wanted { lines: None, conflicts: WantedConflicts::Outline, fates };
                    let (_, read) =
                        view.read(&target, &wanted, Some(&snapshot), Effort::Full).unwrap().unwrap();
                    assert!(read.sources.iter().all(|it| cut.contains(it.receipt.position)));
                    assert_eq!(comparable(&read), comparable(&model.read(&target, &wanted).unwrap()));
                }
            }
        }
    }
}
