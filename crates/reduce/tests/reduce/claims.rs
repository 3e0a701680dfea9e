//! What drivers, admission and the index of conflicts ask of a track, held to the definition over random histories.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::{ClaimState, FileState, MemoryArchive, Obstacle, Repository, Track};

use crate::random::{in_order, seeds, views};
use crate::world::{World, everything, patches_of, sign_at};

type Member = (TrackKind, EditId);

fn edit_of(world: &World, id: EditId) -> Option<&Edit> {
    world.log.iter().find(|signed| signed.id == id.op)?.op.edits().get(id.index as usize)
}

/// The edits that a claim lists in each file that exists.
fn claimed(world: &World, claim: &Signed) -> BTreeMap<FileId, Vec<Member>> {
    let mut listed = claim.listed(|op| world.log.iter().find(|signed| signed.id == op));
    listed.retain(|file, _| world.files().contains(file));
    listed
}

fn pending<'a>(world: &'a World, repository: &'a Repository) -> impl Iterator<Item = &'a Signed> {
    world.log.iter().filter(|signed| repository.claim_state(signed.id) == Some(ClaimState::Pending))
}

#[test]
fn a_claim_meets_no_obstacle_just_if_publishing_it_would_keep_the_promise() {
    let mut seen = BTreeSet::new();
    for world in seeds(120).map(World::new).filter(|world| world.level >= Level::CLAIMS) {
        let now = in_order(&world);
        let before = views(&now, &world);
        for claim in pending(&world, &now) {
            let (mut then, listed) = (now.clone(), claimed(&world, claim));
            then.add(&sign_at(world.level, 0, Body::Step { claim: claim.id, step: Step::Publish }, &[]))
                .unwrap();
            let mut is_sound = true;
            for (old, new) in before.iter().zip(views(&then, &world)) {
                let is_applied = |view: &FileView, edit: EditId| {
                    let between = |id| {
                        view.conflict(id).is_some_and(|it| {
                            matches!(it.kind, ConflictKind::PathTaken | ConflictKind::DeletedAndEdited)
                        })
                    };
                    view.fates.iter().any(|&(id, fate)| {
                        id == edit && (fate == Fate::Applied || matches!(fate, Fate::Open(id) if between(id)))
                    })
                };
                let own = listed.get(&new.file).map_or(&[][..], Vec::as_slice);
                let has_hunks = |track| {
                    own.iter().any(|&(on, id)| {
                        on == track
                            && match edit_of(&world, id).unwrap() {
                                Edit::Content { hunks, .. } => !hunks.is_empty(),
                                Edit::Name { change, .. } => change.is_some(),
                                Edit::Create { .. } => true,
                            }
                    })
                };
                let is_unseen = new.conflicts.iter().any(|it| it.kind == ConflictKind::DeletedAndEdited);
                let is_deleted_by_it = has_hunks(TrackKind::Name) && new.entry.is_none() && !is_unseen;
                let was_taken = old.entry.is_some() && !old.in_tree;
                is_sound &= own.iter().all(|&(_, edit)| is_applied(&new, edit))
                    && old.fates.iter().all(|&(edit, _)| !is_applied(old, edit) || is_applied(&new, edit))
                    && (new.in_tree || is_deleted_by_it || !TrackKind::BOTH.into_iter().any(has_hunks))
                    && (new.in_tree || new.entry.is_none() || was_taken);
            }
            let obstacles = now.verdict(claim.id).unwrap().obstacles;
            assert_eq!(obstacles.is_empty(), is_sound, "{obstacles:?}");
            seen.insert(obstacles.into_values().max());
        }
    }
    let all =
        [Obstacle::Displaces, Obstacle::PathTaken, Obstacle::Unseen, Obstacle::Deleted, Obstacle::Stale];
    assert_eq!(seen, all.map(Some).into_iter().chain([None]).collect());
}

#[test]
fn two_claims_are_rivals_just_as_the_rule_defines_it() {
    let mut pairs = [0, 0];
    for world in seeds(320).map(World::new).filter(|world| world.level >= Level::CLAIMS) {
        let repository = in_order(&world);
        let read = |file| repository.read(&Target::File(file), &everything(&world.log)).unwrap();
        // A malformed edit has no slots or needs, and finding those is not what this test is about.
        let has_malformed = |file| {
            let view = read(file);
            let mut contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
            contenders.any(|it| it.proposal == Proposal::Malformed)
                || view.fates.iter().any(|it| matches!(it.1, Fate::Settled(_) | Fate::Withdrawn))
        };
        let claims = pending(&world, &repository).map(|claim| (claim, claimed(&world, claim)));
        let claims =
            Vec::from_iter(claims.filter(|(_, listed)| !listed.keys().any(|&file| has_malformed(file))));
        for (claim, own) in &claims {
            let rivals = repository.verdict(claim.id).unwrap().rivals;
            for (other, theirs) in claims.iter().filter(|(other, _)| other.id != claim.id) {
                let expected = are_rivals(&world, own, theirs);
                assert_eq!(rivals.contains(&(other.age().unwrap(), other.id)), expected);
                pairs[usize::from(expected)] += 1;
            }
        }
    }
    assert!(pairs.iter().all(|&count| count > 20), "{pairs:?}");
}

fn are_rivals(world: &World, a: &BTreeMap<FileId, Vec<Member>>, b: &BTreeMap<FileId, Vec<Member>>) -> bool {
    let edit = |id| edit_of(world, id).unwrap();
    let spend_twice = |file: &FileId, track: TrackKind| {
        let on_track = [a, b].map(|it| {
            Vec::from_iter(it.get(file).into_iter().flatten().filter(|it| it.0 == track).map(|it| it.1))
        });
        let (mut todo, mut seen, mut slots) = (on_track.concat(), BTreeSet::new(), Vec::new());
        while let Some(id) = todo.pop().filter(|_| on_track.iter().all(|edits| !edits.is_empty())) {
            if seen.insert(id) {
                let spans = edit(id).spends();
                let mut gaps = Vec::from_iter(
                    spans.flat_map(|it| (it.start..it.start + it.count).map(|gap| (it.edit, Some(gap)))),
                );
                if let Edit::Name { change: Some(change), .. } = edit(id) {
                    gaps.push((change.spends, Some(0)));
                }
                todo.extend(gaps.iter().map(|(maker, _)| maker).chain(edit(id).keeps()));
                todo.extend(edit(id).is_entry().then_some(file.0));
                slots.extend(
                    gaps.into_iter()
                        .chain(edit(id).settles().iter().chain([&id]).map(|&right| (right, None))),
                );
            }
        }
        BTreeSet::from_iter(&slots).len() < slots.len()
    };
    let names = |listed: &BTreeMap<FileId, Vec<Member>>| {
        let own = listed.iter().flat_map(|(&file, edits)| {
            edits.iter().filter(|it| it.0 == TrackKind::Name).map(move |it| (file, it.1))
        });
        let all = own.flat_map(|(file, id)| {
            edit(id).keeps().iter().copied().chain([id]).map(move |id| (file, edit(id)))
        });
        Vec::from_iter(
            all.filter(|it| !matches!(it.1, Edit::Name { change: None, .. }))
                .map(|(file, edit)| (file, edit.entry())),
        )
    };
    let meets = |a, b: &BTreeMap<FileId, Vec<Member>>| {
        names(a).iter().any(|(file, entry)| match entry {
            Some(entry) => names(b)
                .iter()
                .any(|it| it.0 != *file && it.1.is_some_and(|it| it.path.clashes_with(&entry.path))),
            None => b.get(file).into_iter().flatten().any(|&(track, id)| {
                track == TrackKind::Content && (id == file.0 || !edit(id).hunks().is_empty())
            }),
        })
    };
    a.keys().any(|file| TrackKind::BOTH.into_iter().any(|track| spend_twice(file, track)))
        || meets(a, b)
        || meets(b, a)
}

#[test]
fn the_changes_that_patches_report_add_up_to_the_open_conflicts() {
    for world in seeds(120).map(World::new) {
        let (file, mut archive) = (world.files()[0], MemoryArchive::default());
        let mut tracks = TrackKind::BOTH.map(|kind| (kind, Track::new(file, kind)));
        let mut index = BTreeMap::new();
        for patch in world.log.iter().flat_map(|signed| patches_of(&world.log, signed, file)) {
            let locator = archive.push(patch.clone());
            for (kind, track) in &mut tracks {
                let is_ordinary = patch.role == Role::Edits && !track.has(patch.op, &archive).unwrap();
                let free = match &patch.edits[..] {
                    [(_, edit)] if is_ordinary && edit.is_on(*kind) => {
                        !track.contests(edit, &archive).unwrap()
                    }
                    _ => false,
                };
                let changes = track.add_noting([(&patch, Receipt::default(), locator)], &archive).unwrap();
                for change in changes {
                    let key = (*kind, change.edit.edit);
                    let was =
                        if let Some(id) = change.after { index.insert(key, id) } else { index.remove(&key) };
                    assert_eq!(was, change.before);
                    let is_new = change.before.is_none() && change.edit.edit.op != patch.op;
                    let has_hunks =
                        edit_of(&world, change.edit.edit).is_some_and(|it| it.settles().is_empty());
                    let was_copy = world
                        .log
                        .iter()
                        .any(|it| it.id == change.edit.edit.op && it.op.format == Format::One);
                    assert!(
                        !(free && is_new && has_hunks && !was_copy),
                        "an edit that is not contested displaces nothing"
                    );
                }
            }
            let [(_, content), (_, names)] = &tracks;
            let state =
                FileState { names, content, rival: None, names_archive: &archive, content_archive: &archive };
            let view =
                state.view(&Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() }).unwrap();
            let mut expected = BTreeMap::new();
            for conflict in view.conflicts.iter().filter(|it| it.kind != ConflictKind::DeletedAndEdited) {
                let waiting = conflict.contenders.iter().filter(|it| !it.in_tree);
                expected.extend(waiting.map(|it| ((it.track, view.source(it.source).edit), conflict.id)));
                let outlines = Vec::from_iter(
                    tracks.iter().filter_map(|it| it.1.outline(conflict.id, &archive).unwrap()),
                );
                assert_eq!(outlines.iter().map(|it| it.waiting).sum::<u32>(), conflict.waiting);
                assert!(outlines.iter().any(|it| it.kind == conflict.kind));
            }
            assert_eq!(index, expected);
        }
    }
}
