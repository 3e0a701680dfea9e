//! Seeded random histories. `OGV_SEEDS=N` runs more of them, and `OGV_FIRST_SEED=N` others.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::plain::Replay;
use ogv_reduce::{FileState, MemoryArchive, Recent, Repository, Track};
use rand::prelude::*;

use crate::story::{Story, hunk};
use crate::world::{AIMED, WIDE, World, everything, patches_at, shuffled, singly};

pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = |name, usual| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    let first = given("OGV_FIRST_SEED", 0);
    first..first + given("OGV_SEEDS", usual)
}

/// Checks four wide and four aimed worlds for each other one, on all cores, and names the shortest history for each way of failing.
/// `OGV_SEED=N` checks and prints just that one.
pub fn for_worlds(usual: u64, check: impl Fn(u64) + Sync) {
    if let Ok(seed) = std::env::var("OGV_SEED") {
        return check(seed.parse().unwrap());
    }
    let all = Vec::from_iter(seeds(usual).flat_map(|seed| {
        let four = |kind| kind + 4 * seed..kind + 4 * (seed + 1);
        [seed].into_iter().chain(four(WIDE)).chain(four(AIMED))
    }));
    let (threads, failed) = (std::thread::available_parallelism().unwrap().get(), Mutex::new(Vec::new()));
    std::thread::scope(|scope| {
        for first in 0..threads {
            let (all, check, failed) = (&all, &check, &failed);
            // An exported history is named for its thread.
            let thread = std::thread::Builder::new().name(std::thread::current().name().unwrap().into());
            let spawned = thread.spawn_scoped(scope, move || {
                for &seed in all.iter().skip(first).step_by(threads) {
                    if catch_unwind(AssertUnwindSafe(|| check(seed))).is_err() {
                        let length = catch_unwind(|| World::new(seed).log.len()).unwrap_or(usize::MAX);
                        failed.lock().unwrap().push((length, seed));
                    }
                }
            });
            spawned.unwrap();
        }
    });
    let mut failed = failed.into_inner().unwrap();
    failed.sort_unstable();
    let shortest = &failed[..failed.len().min(12)];
    assert!(failed.is_empty(), "{} of {} failed; lengths and seeds: {shortest:?}", failed.len(), all.len());
}

pub fn views(repository: &Repository, world: &World) -> Vec<FileView> {
    let wanted = everything(&world.log);
    world.files().iter().map(|&file| repository.read(&Target::File(file), &wanted).unwrap()).collect()
}

pub fn in_order(world: &World) -> Repository {
    let mut repository = Repository::default();
    world.log.iter().for_each(|signed| repository.add(signed).unwrap());
    repository
}

#[test]
fn every_order_repeat_and_restart_equals_the_definition() {
    for_worlds(400, |seed| {
        let (world, mut rng) = (World::new(seed), StdRng::seed_from_u64(seed));
        let expected = views(&in_order(&world), &world);
        for restarts in [0.0, 0.2, 1.0] {
            let (order, mut repository) = (shuffled(&world.log, &mut rng), Repository::default());
            for (count, signed) in (1..).zip(&order) {
                repository.add(signed).unwrap();
                repository.add(order[rng.gen_range(0..count)]).unwrap();
                if rng.gen_bool(restarts) {
                    repository.restart(rng.gen_range(0..3)).unwrap();
                }
                if count == order.len() || rng.gen_bool(0.3) {
                    let plain = Replay::sums(order[..count].iter().rev().copied()).finish();
                    assert_eq!(repository.sums().unwrap().finish(), plain, "seed {seed}, after {count}");
                }
            }
            assert_eq!(views(&repository, &world), expected, "seed {seed}");
        }
        if seed < WIDE {
            crate::export::export(&world.log, in_order(&world).sums().unwrap());
        }
    });
}

#[test]
fn batches_with_repeats_and_checkpoints_equal_the_definition() {
    for_worlds(400, |seed| {
        let (world, mut rng) = (World::new(seed), StdRng::seed_from_u64(seed));
        let file = world.files()[0];
        let order = shuffled(&world.log, &mut rng);
        let patches: Vec<Patch> =
            (0..).zip(&order).flat_map(|(at, signed)| patches_at(at, &world.log, signed, file)).collect();
        let mut tracks = [TrackKind::Name, TrackKind::Content].map(|kind| {
            let mut archive = MemoryArchive::default();
            patches.iter().for_each(|patch| _ = archive.push(patch.clone()));
            (Track::new(file, kind), archive)
        });
        let mut done = 0;
        while done < patches.len() {
            let end = patches.len().min(done + rng.gen_range(1..20));
            let batch: Vec<usize> = (done..end).flat_map(|at| [at, rng.gen_range(0..=at)]).collect();
            for (track, archive) in &mut tracks {
                track
                    .add_all(batch.iter().map(|&at| (&patches[at], Receipt::default(), at as u64)), archive)
                    .unwrap();
                if rng.gen_bool(0.7) {
                    archive.spill(track.checkpoint_keeping(rng.gen_range(0..3)).spilled);
                } else {
                    track.rest();
                }
            }
            done = end;
            let [(names, names_archive), (content, content_archive)] = &tracks;
            let state = FileState { names, content, rival: None, names_archive, content_archive };
            let plain = Replay::new(file, &patches[..done]);
            assert_eq!(
                (state.leaves().unwrap(), names.claim()),
                (plain.leaves(None), plain.claim()),
                "seed {seed}"
            );
        }
    });
}

#[test]
fn a_rewound_track_equals_one_that_never_had_the_patches() {
    let repeated = Mutex::new(0);
    for_worlds(400, |seed| {
        let (world, mut rng) = (World::new(seed), StdRng::seed_from_u64(seed));
        let (file, order) = (world.files()[0], shuffled(&world.log, &mut rng));
        let repeats = Vec::from_iter((0..order.len()).map(|at| order[rng.gen_range(0..=at)]));
        let log =
            order.iter().zip(&repeats).flat_map(|(&new, &old)| [Some(new), rng.gen_bool(0.1).then_some(old)]);
        let log = Vec::from_iter(log.flatten());
        let patches =
            Vec::from_iter((0..).zip(&log).map(|(at, signed)| patches_at(at, &world.log, signed, file)));
        let whole = tracks_of(file, patches.iter().flatten().map(|patch| (patch, true)), &mut rng);
        for _ in 0..6 {
            let (from, chance, mut kept) = (rng.gen_range(0..log.len()), rng.r#gen::<f64>(), BTreeSet::new());
            let known = BTreeSet::from_iter(log.iter().map(|signed| signed.id));
            let stays = Vec::from_iter(log.iter().enumerate().map(|(at, signed)| {
                let may_stay = signed.op.parents.iter().all(|op| kept.contains(op) || !known.contains(op));
                let stays = may_stay && (at < from || rng.gen_bool(chance));
                kept.extend(stays.then_some(signed.id));
                stays
            }));
            let patches =
                patches.iter().zip(stays).flat_map(|(own, stays)| own.iter().map(move |it| (it, stays)));
            let recent = (0..).zip(patches.clone()).map(|(locator, (_, stays))| Recent { locator, stays });
            let recent = Vec::from_iter(recent.skip_while(|it| it.stays));
            let receipt_of = |_, _| {
                *repeated.lock().unwrap() += 1;
                Receipt::default()
            };
            let [names, content] =
                whole.each_ref().map(|(track, archive)| track.rewound(&recent, receipt_of, archive).unwrap());
            let never = tracks_of(file, patches, &mut rng);
            let all_of =
                |names: &Track,
                 content: &Track,
                 [(_, names_archive), (_, content_archive)]: &[(Track, MemoryArchive); 2]| {
                    let state = FileState { names, content, rival: None, names_archive, content_archive };
                    let pending = Vec::from_iter(names.pending_claims().chain(content.pending_claims()));
                    let kept =
                        (names.claim(), names.deepest(), content.deepest(), content.content(), pending);
                    (state.view(&everything(&world.log)).ok(), state.leaves().unwrap(), kept)
                };
            assert_eq!(
                all_of(&names, &content, &whole),
                all_of(&never[0].0, &never[1].0, &never),
                "seed {seed}"
            );
        }
    });
    assert!(repeated.into_inner().unwrap() > 0, "no patch that stayed repeated one that went");
}

#[test]
fn what_is_kept_of_a_conflict_is_never_out_of_date_in_any_copy_of_its_track() {
    for_worlds(400, |seed| {
        let (world, mut rng) = (World::new(seed), StdRng::seed_from_u64(seed));
        let (file, order) = (world.files()[0], shuffled(&world.log, &mut rng));
        let patches = (0..).zip(&order).flat_map(|(at, signed)| patches_at(at, &world.log, signed, file));
        let (mut archive, mut versions) = (MemoryArchive::default(), Vec::new());
        let mut tracks = [TrackKind::Name, TrackKind::Content].map(|kind| Track::new(file, kind));
        for patch in patches {
            let locator = archive.push(patch.clone());
            tracks.iter_mut().for_each(|it| it.add(&patch, Receipt::default(), locator, &archive).unwrap());
            versions.push(tracks.clone());
            let going = Vec::from_iter(
                (locator.saturating_sub(rng.gen_range(0..4))..=locator)
                    .map(|locator| Recent { locator, stays: false }),
            );
            let rewound =
                tracks.each_ref().map(|it| it.rewound(&going, |_, _| Receipt::default(), &archive).unwrap());
            for kept in [versions.choose(&mut rng).unwrap(), &rewound, &tracks] {
                let [names, content] = kept;
                let state = FileState {
                    names,
                    content,
                    rival: None,
                    names_archive: &archive,
                    content_archive: &archive,
                };
                check_kept(state, format_args!("seed {seed}, patch {locator}"));
            }
        }
    });
}

/// Random worlds seldom have long chains of held edits, with some in the middle settled.
#[test]
fn nor_is_it_in_a_tangle_of_held_chains_and_decisions() {
    for seed in seeds(150) {
        let (mut story, mut rng) = (Story::new("oak\nelm\nfir\n"), StdRng::seed_from_u64(seed));
        let mut writers = vec![story.base];
        for step in 0..30 {
            let (on, first) = (*writers.choose(&mut rng).unwrap(), rng.gen_range(0..3));
            let new = hunk(on, first..first + rng.gen_range(1..3), &format!("{step}\n").repeat(3));
            let subject = Vec::from_iter(writers[1..].choose(&mut rng).copied());
            match rng.gen_range(0..4) {
                0 if !subject.is_empty() => _ = story.decide(Vec::new(), &subject, &[]),
                1 => writers.push(story.decide(vec![new], &subject, &[])),
                _ => writers.push(story.write(new)),
            }
            check_kept(story.state(), format_args!("seed {seed}, step {step}"));
        }
    }
}

/// A track that is restored from a checkpoint has kept nothing.
fn check_kept(state: FileState, place: std::fmt::Arguments) {
    let told = |state: FileState| {
        let tracks = [(state.names, state.names_archive), (state.content, state.content_archive)];
        Vec::from_iter(state.names.conflict_ids().chain(state.content.conflict_ids()).map(|id| {
            let authors = tracks.map(|(track, archive)| track.authors_in(id, archive).unwrap().to_vec());
            (id, state.outline(id).unwrap(), authors)
        }))
    };
    let [names, content] = &[state.names, state.content]
        .map(|it| Track::restore(&it.clone().checkpoint_keeping(u32::MAX).head).unwrap());
    assert_eq!(told(state), told(FileState { names, content, ..state }), "{place}");
}

/// Both tracks of the wanted patches, with rests and checkpoints on the way. A locator is a place in `log`.
fn tracks_of<'a>(
    file: FileId,
    log: impl Iterator<Item = (&'a Patch, bool)>,
    rng: &mut StdRng,
) -> [(Track, MemoryArchive); 2] {
    let mut tracks =
        [TrackKind::Name, TrackKind::Content].map(|kind| (Track::new(file, kind), MemoryArchive::default()));
    for (patch, is_wanted) in log {
        for (track, archive) in &mut tracks {
            let locator = archive.push(patch.clone());
            if is_wanted {
                track.add(patch, Receipt::default(), locator, archive).unwrap();
                match rng.gen_range(0..6) {
                    0 => archive.spill(track.checkpoint_keeping(rng.gen_range(0..3)).spilled),
                    1 | 2 => track.rest(),
                    _ => {}
                }
            }
        }
    }
    tracks
}

#[test]
fn the_parts_of_a_view_agree() {
    let mut kinds = BTreeSet::new();
    for seed in seeds(400) {
        let world = World::new(seed);
        let repository = in_order(&world);
        for view in views(&repository, &world) {
            let read = |wanted| repository.read(&Target::File(view.file), &wanted).unwrap();
            assert_eq!(view.open_conflicts as usize, view.conflicts.len());
            check_ranges(&view, read);
            check_naming(&view, read);
            view.conflicts.iter().for_each(|conflict| check_parts(&view, conflict, read));
            for contender in view.conflicts.iter().flat_map(|conflict| &conflict.contenders) {
                check_sides(&view, contender, &world);
                kinds.insert(format!("{:?}", contender.proposal)[..4].to_owned());
            }
            kinds.extend(view.conflicts.iter().map(|conflict| format!("{:?}", conflict.kind)));
            kinds.extend(view.fates.iter().map(|(_, fate)| format!("{fate:?}")[..4].to_owned()));
            kinds.extend(view.carried.iter().map(|_| "credit".to_owned()));
            kinds.extend(view.quiet_copies.iter().map(|_| "copy".to_owned()));
        }
    }
    assert_eq!(kinds.len(), 22, "the histories reach every kind of proposal, conflict and fate: {kinds:?}");
}

fn check_ranges(view: &FileView, read: impl Fn(Wanted) -> FileView) {
    let (gaps, lines) = (singly(view, &view.gaps), Vec::from_iter(split_lines(&view.lines.text)));
    assert_eq!(gaps.len(), view.total_lines as usize + usize::from(!gaps.is_empty()));
    for start in (0..view.total_lines + 2).filter(|_| view.lines.blob.is_none() && !gaps.is_empty()) {
        let part = read(Wanted { lines: Some(start..start + start % 3), ..Wanted::default() });
        let [from, to] = [start, start + start % 3].map(|line| lines.len().min(line as usize));
        assert_eq!(part.lines.text, lines[from..to].concat());
        assert_eq!(singly(&part, &part.gaps), gaps[from..=to]);
    }
}

/// Every edit that is neither applied, settled nor quiet waits in the conflict that its fate names.
fn check_naming(view: &FileView, read: impl Fn(Wanted) -> FileView) {
    for &(edit, fate) in &view.fates {
        let naming = read(Wanted { conflicts: WantedConflicts::Naming(vec![edit.op]), ..Wanted::default() });
        let mut waits_in = BTreeSet::new();
        for conflict in &view.conflicts {
            for contender in conflict.contenders.iter().filter(|it| view.source(it.source).edit == edit) {
                assert!(naming.conflicts.iter().any(|other| other.id == conflict.id));
                waits_in.extend((!contender.in_tree).then_some(conflict.id));
            }
        }
        let own = read(Wanted { conflicts: WantedConflicts::Own(vec![edit.op]), ..Wanted::default() });
        match fate {
            Fate::Open(id) | Fate::Pending(id) => {
                assert!(waits_in.contains(&id) && own.conflict(id).is_some())
            }
            _ => assert!(waits_in.is_empty()),
        }
    }
}

/// Its pages add up to the conflict, and what it says stands in place of its sides is what the file has there.
fn check_parts(view: &FileView, conflict: &Conflict, read: impl Fn(Wanted) -> FileView) {
    let named = |view: &FileView, conflict: &Conflict| {
        BTreeSet::from_iter(
            conflict.contenders.iter().map(|it| (it.in_tree, view.source(it.source).edit, it.track)),
        )
    };
    let (mut paged, mut after) = (BTreeSet::new(), None);
    while paged.iter().filter(|(in_tree, ..): &&(bool, _, _)| !in_tree).count() < conflict.waiting as usize {
        let conflicts = WantedConflicts::Page { id: conflict.id, after, limit: 2 };
        let page = read(Wanted { lines: Some(0..0), conflicts, ..Wanted::default() });
        let (last, before) = (page.conflicts[0].contenders.last().unwrap(), paged.len());
        after = Some(page.source(last.source).edit);
        paged.extend(named(&page, &page.conflicts[0]));
        assert!(paged.len() > before);
    }
    assert_eq!(paged, named(view, conflict));

    let (gaps, origins) = (singly(view, &view.gaps), singly(view, &view.lines.origins));
    let mut stretches = Vec::new();
    for excerpt in conflict.standing.iter().filter(|_| !gaps.is_empty()) {
        let (first, lines) = (excerpt.first_line as usize, singly(view, &excerpt.lines.origins));
        assert_eq!(lines, origins[first..][..lines.len()]);
        assert_eq!(singly(view, &excerpt.gaps), gaps[first..][..=lines.len()]);
        stretches.push(first as u32..=(first + lines.len()) as u32);
    }
    for contender in conflict.contenders.iter().filter(|_| !gaps.is_empty()) {
        let Proposal::Hunks(sides) = &contender.proposal else { continue };
        assert!(
            sides.iter().all(|side| stretches
                .iter()
                .any(|it| it.contains(&side.at.start) && it.contains(&side.at.end)))
        );
    }
}

fn check_sides(view: &FileView, contender: &Contender, world: &World) {
    let Proposal::Hunks(sides) = &contender.proposal else { return };
    let id = view.source(contender.source).edit;
    let edit = &world.log.iter().find(|signed| signed.id == id.op).unwrap().op.edits()[id.index as usize];
    assert!(sides.is_sorted_by(|a, b| a.at.end < b.at.start), "a line lies between two sides");
    assert!(sides.iter().all(|side| side.at.start <= side.at.end && side.at.end <= view.total_lines));

    // Its own ranges hold just the lines that it made.
    let (mut made, mut number) = (Vec::new(), 0);
    for piece in edit.pieces() {
        let span = match piece {
            Piece::Text(text) => Span { edit: id, start: number, count: count_lines(text) },
            Piece::Blob(_) => Span { edit: id, start: number, count: 1 },
            Piece::Copy(span) => *span,
        };
        made.extend((span.start..span.start + span.count).map(|start| Span { start, count: 1, ..span }));
        number += span.count;
    }
    let mut shown = Vec::new();
    for side in sides {
        let lines = singly(view, &side.lines.origins);
        side.own.iter().for_each(|own| shown.extend_from_slice(&lines[own.start as usize..own.end as usize]));
    }
    made.sort();
    shown.sort();
    assert_eq!(shown, made);

    // Apart from that, it adds no line to the base, and takes away as many as its hunks span.
    if contender.builds_on.is_empty() && !edit.hunks().is_empty() {
        let count = |lines: &Lines| lines.origins.iter().map(|run| run.count as usize).sum::<usize>();
        let spanned = edit
            .hunks()
            .iter()
            .map(|hunk| hunk.spends.iter().map(|span| span.count as usize).sum::<usize>() - 1);
        let [base, lines] = [
            sides.iter().map(|it| count(&it.base)).sum::<usize>(),
            sides.iter().map(|it| count(&it.lines)).sum(),
        ];
        assert_eq!(base + made.len(), lines + spanned.sum::<usize>());
    }
}
