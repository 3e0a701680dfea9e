//! Lists of conflicts, notices, trials and logs, against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::{
    By, ConflictFilter, LISTED_CONTENDERS, LogCursor, LogFilter, OpenConflict, Subject, Target,
};
use ogv_core::*;
use ogv_disk::{DiskFaults, MemoryDisk};
use ogv_edit::Case;
use ogv_reduce::{ClaimState, Repository};
use ogv_view::{Effort, From, View};
use rand::prelude::*;

use crate::moves::Plan;
use crate::world::{AUTHORS, LABELS, PATHS, World};
use crate::{ALL, check, feed, open, past, seeds, token_of};

/// Feeds two views that share the shards, through restarts, moves and uneven upkeep, and looks at them at some cuts.
pub async fn at_cuts(usual_seeds: u64, look: impl Fn(&[Arc<View>; 2], &World, &(Token, Cut), &mut StdRng)) {
    // The others have shown faults.
    for seed in (0..seeds(usual_seeds)).chain([20, 59, 700_007]) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (world, mut disk, mut plan) = (World::new(random, 140), MemoryDisk::new(seed), Plan::new());
        let mut views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
        for count in 1..=world.packs.len() {
            if random.gen_bool(0.02) {
                disk = disk.after_power_loss();
                views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
            }
            if seed % 2 == 1 {
                plan.wander(&views, &world, random);
            }
            for view in &views {
                feed(view, &world, count);
                match random.gen_range(0..10) {
                    0 => view.commit().await.unwrap(),
                    1..7 => drop(view.materialise(random.gen_range(1..6)).unwrap()),
                    _ => {}
                }
            }
            let (now, lately) = (views[0].now().unwrap(), &world.packs[count.saturating_sub(6)..count]);
            let at = match random.gen_range(0..6) {
                0 => past(random, &world, count),
                1 => token_of(lately.choose_multiple(random, 2).collect()),
                2 => ((*now.token).clone(), (*now.cut).clone()),
                _ => continue,
            };
            plan.finish(&views, &world);
            look(&views, &world, &at, random);
        }
    }
}

/// Each open conflict in each file, with its file's view.
fn open_in(model: &Repository) -> Vec<(Conflict, FileView)> {
    let files = model.conflicts().unwrap().into_iter();
    files
        .flat_map(|it| it.view.conflicts.clone().into_iter().map(move |conflict| (conflict, it.view.clone())))
        .collect()
}

/// The authors whom a client's report adds to a conflict in one of its files, besides its contenders.
fn implied(
    model: &Repository,
    operations: &BTreeMap<OpId, Signed>,
    id: ConflictId,
    view: &FileView,
    with_any_holder: bool,
) -> Vec<OpId> {
    let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
    let tree = model.list(&RepoPath::default()).into_iter();
    let mut others = Vec::from_iter(tree.map(|(file, _)| model.read(&Target::File(file), &wanted).unwrap()));
    // A report passes over the holder of a path if the change edits its lines, which a view of other shards cannot know.
    for other in others.iter_mut().filter(|_| with_any_holder) {
        other.conflicts.retain(|it| it.contenders.iter().any(|each| each.track == TrackKind::Name));
    }
    others.sort_by_key(|other| other.conflict(id).is_none());
    // A name that misses a note is offered a path in `z`, where every note leads and no file is.
    if let Some((held, Some(entry))) = ogv_edit::held_name(view, id) {
        let EditId { op, index } = view.source(held.source).edit;
        let passes = &operations[&op].op.edits()[index as usize].terms().passes;
        let mut edits = operations
            .values()
            .flat_map(|it| (0..).map(|index| EditId { op: it.id, index }).zip(it.op.edits()));
        let stands_above = |note| {
            let own = model.read(&Target::File(FileId(note)), &Wanted::default()).unwrap().entry;
            own.is_some_and(|own| entry.path.directories().any(|it| it == own.path))
        };
        if edits.any(|(note, edit)| {
            edit.leads_to().is_some() && !passes.contains(&note.short_id()) && stands_above(note)
        }) {
            return Default::default();
        }
    }
    let case = Case { id, view, others: &others, operations, heirs: &BTreeMap::new(), covered: None };
    case.implied(view).into_iter().map(|it| it.source().author).collect()
}

fn listed(
    view: &View,
    filter: &ConflictFilter,
    token: &Token,
    limit: usize,
    is_exact: bool,
) -> Vec<(ConflictId, FileId)> {
    let all = listed_whole(view, filter, token, limit, [is_exact, false]).into_iter();
    all.flat_map(|it| it.files.into_iter().map(move |view| (it.id, view.file))).collect()
}

/// It asks only for the shards that a node would.
fn listed_whole(
    view: &View,
    filter: &ConflictFilter,
    token: &Token,
    limit: usize,
    [is_exact, is_live]: [bool; 2],
) -> Vec<OpenConflict> {
    let (snapshot, mut found) = (view.at(token).unwrap(), Vec::<OpenConflict>::new());
    let sought = view.shards_for_conflicts(filter).unwrap();
    let shards = ShardSet::from_iter(view.shards().iter().filter(|&shard| sought.contains(shard)));
    loop {
        let (filter, after) = (filter.clone(), found.last().map(|it| it.id));
        let listing = ogv_view::Listing { filter, shards, after, last: None, limit, is_exact, is_live };
        let page = view.conflicts(&listing, &snapshot).unwrap();
        for conflict in ogv_core::api::ListedConflict::decode_all(&page.items).unwrap() {
            assert!(
                conflict.files.iter().all(|it| it.conflicts[0].id == conflict.id)
                    && conflict.file_count as usize == conflict.files.len()
                    && (is_live || conflict.token.is_none())
            );
            found.push(conflict);
        }
        if !page.more {
            return found;
        }
    }
}

#[tokio::test]
async fn a_live_list_has_all_that_stays_open_and_tells_each_as_it_is_at_its_own_cut() {
    let later = std::cell::Cell::new(0);
    at_cuts(8, |views, world, (token, _), random| {
        let filter = ConflictFilter {
            scope: RepoPath::from(*["", "", "a", "a/b", "f"].choose(random).unwrap()),
            author: AUTHORS.choose(random).copied().filter(|_| random.gen_bool(0.4)),
            pending_before: u64::MAX,
            ..ConflictFilter::default()
        };
        for view in views {
            let exact = |token| BTreeSet::from_iter(listed(view, &filter, token, 100, true));
            let mut staying = &exact(token) & &exact(&view.now().unwrap().token);
            for conflict in listed_whole(view, &filter, token, random.gen_range(1..5), [false, true]) {
                let model = world.repository(&view.at(conflict.token.as_ref().unwrap_or(token)).unwrap().cut);
                let page = WantedConflicts::Page { id: conflict.id, after: None, limit: LISTED_CONTENDERS };
                let wanted = Wanted { lines: Some(0..0), conflicts: page, fates: Vec::new() };
                let gist = |view: &FileView| {
                    let (it, path) = (&view.conflicts[0], view.last_entry.path.clone());
                    let each = it.contenders.iter().map(|each| (view.source(each.source).edit, each.in_tree));
                    (path, view.in_tree, it.kind, it.waiting, Vec::from_iter(each))
                };
                for told in &conflict.files {
                    assert_eq!(gist(told), gist(&model.read(&Target::File(told.file), &wanted).unwrap()));
                    assert!(conflict.token.is_none() || told.conflicts[0].change.is_none());
                    staying.remove(&(conflict.id, told.file));
                }
                later.set(later.get() + usize::from(conflict.token.is_some()));
            }
            assert!(staying.is_empty(), "{filter:?}: {staying:?}");
        }
    })
    .await;
    assert!(later.get() > 0);
}

#[tokio::test]
async fn a_list_of_conflicts_is_the_models_by_any_filter_at_any_cut() {
    at_cuts(8, |views, world, (token, cut), random| {
        let model = world.repository(cut);
        let (open, operations) =
            (open_in(&model), world.operations(cut).map(|(_, it)| (it.id, it.clone())).collect());
        let filter = ConflictFilter {
            scope: RepoPath::from(*["", "", "a", "a/b", "f"].choose(random).unwrap()),
            author: AUTHORS.choose(random).copied().filter(|_| random.gen_bool(0.4)),
            ids: open.choose(random).filter(|_| random.gen_bool(0.2)).map(|(it, _)| it.id..=it.id),
            pending_before: *[0, u64::MAX, 30_000].choose(random).unwrap(),
            ..ConflictFilter::default()
        };
        // Those whom a claim would meet are not sought out while it is pending.
        let passing = |with_any_rival: bool| {
            let passes = |(conflict, view): &&(Conflict, FileView)| {
                let with_rivals = with_any_rival || conflict.kind != ConflictKind::PendingChange;
                let implied = implied(&model, &operations, conflict.id, view, with_any_rival);
                let mut authors = conflict
                    .contenders
                    .iter()
                    .filter(|it| with_rivals || !it.in_tree)
                    .map(|it| view.source(it.source).author)
                    .chain(implied.into_iter().filter(|_| with_rivals));
                let is_young =
                    conflict.change.as_ref().is_some_and(|it| it.age.stamp >= filter.pending_before);
                view.last_entry.path.is_within(&filter.scope)
                    && filter.author.is_none_or(|author| authors.any(|it| it == author))
                    && filter.ids.as_ref().is_none_or(|ids| ids.contains(&conflict.id))
                    && !(conflict.kind == ConflictKind::PendingChange && is_young)
            };
            BTreeSet::from_iter(open.iter().filter(passes).map(|(conflict, view)| (conflict.id, view.file)))
        };
        let limit = random.gen_range(1..5);
        let list = |token, is_exact| {
            BTreeSet::from_iter(views.iter().flat_map(|view| listed(view, &filter, token, limit, is_exact)))
        };
        let (now, found, still) = (views[0].now().unwrap().token, list(token, true), list(token, false));
        assert!(
            filter.ids.is_some() || filter.pending_before > 0 || still == found,
            "{filter:?}: {still:?} against {found:?}"
        );
        let (extra, missing) = (&still - &found, &(&found & &list(&now, true)) - &still);
        assert!(extra.is_empty() && missing.is_empty(), "{filter:?}: {extra:?}, {missing:?}");
        assert!(
            passing(false).is_subset(&found) && found.is_subset(&passing(true)),
            "{filter:?}: {found:?} against {:?}",
            passing(true)
        );
    })
    .await;
}

#[tokio::test]
async fn a_conflict_is_found_by_its_id_alone_and_one_that_has_closed_is_sought_in_one_shard() {
    let narrowed = std::cell::Cell::new(0);
    at_cuts(4, |views, world, (token, cut), _| {
        let mut open = BTreeMap::<_, BTreeSet<_>>::new();
        for (conflict, view) in open_in(&world.repository(cut)) {
            open.entry(conflict.id).or_default().insert((conflict.id, view.file));
        }
        let now = open_in(&world.repository(&views[0].cut()));
        for (id, files) in open {
            let filter =
                ConflictFilter { ids: Some(id..=id), pending_before: u64::MAX, ..Default::default() };
            let found = views.iter().flat_map(|view| listed(view, &filter, token, 2, true));
            assert_eq!(BTreeSet::from_iter(found), files);
            let by_start = ConflictFilter { ids: Some(id..=ConflictId([0xff; 32])), ..filter.clone() };
            let found = views.iter().flat_map(|view| listed(view, &by_start, token, 100, true));
            assert_eq!(BTreeSet::from_iter(found.filter(|it| it.0 == id)), files);
            let is_narrow = |view: &Arc<View>| {
                view.unmaterialised() == 0 && view.shards_for_conflicts(&filter).unwrap().iter().count() == 1
            };
            let is_closed = now.iter().all(|(it, _)| it.id != id);
            narrowed.set(narrowed.get() + usize::from(is_closed && views.iter().any(is_narrow)));
        }
    })
    .await;
    assert!(narrowed.get() > 0);
}

#[tokio::test]
async fn a_change_is_found_by_its_attempts_in_all_its_files_though_it_has_been_closed_in_some_since() {
    let sought = std::cell::Cell::new(0);
    at_cuts(4, |views, world, (token, cut), _| {
        let open = open_in(&world.repository(cut));
        for (id, change) in open.iter().filter_map(|(it, _)| Some((it.id, it.change.as_ref()?))) {
            let attempts = [&change.attempts[..], &[change.age.first]].concat();
            let filter = ConflictFilter {
                ids: Some(id..=id),
                attempts,
                pending_before: u64::MAX,
                ..Default::default()
            };
            let found =
                BTreeSet::from_iter(views.iter().flat_map(|view| listed(view, &filter, token, 1, false)));
            let all = open.iter().filter(|(it, _)| it.id == id);
            let is_listed = |it: &Conflict| {
                it.change.iter().flat_map(|it| &it.attempts).any(|it| filter.attempts.contains(it))
            };
            assert!(
                all.clone().all(|(it, view)| !is_listed(it) || found.contains(&(id, view.file))),
                "{filter:?}"
            );
            assert!(found.is_subset(&all.map(|(_, view)| (id, view.file)).collect()), "{filter:?}");
            sought.set(sought.get() + usize::from(found.len() > 1));
        }
    })
    .await;
    assert!(sought.get() > 0);
}

#[tokio::test]
async fn a_trial_on_the_views_is_the_models_verdict() {
    let met = std::cell::Cell::new(0);
    at_cuts(8, |views, world, (token, cut), _| {
        let model = world.repository(cut);
        for (_, claim) in world.operations(cut).filter(|(_, it)| it.op.claim().is_some()) {
            let own = views.iter().find(|view| view.shards().contains(Shard::of_op(claim.id))).unwrap();
            let facts = own.set(claim.id, &own.at(token).unwrap()).unwrap().unwrap();
            let later = world.operations(cut).filter(|(_, it)| {
                it.op.claim().is_some_and(|it| {
                    it.first.is_some_and(|age| age.first == claim.id)
                        || it.lists.iter().any(|it| it.op == claim.id)
                })
            });
            assert_eq!(BTreeSet::from_iter(facts.claims), later.map(|(_, it)| it.id).collect());
            assert_eq!(
                (facts.age, facts.steps.is_empty()),
                (claim.age(), model.claim_state(claim.id) == Some(ClaimState::Pending))
            );
            if !facts.steps.is_empty() {
                continue;
            }
            let (mut rivals, mut obstacles) = (BTreeSet::new(), BTreeMap::new());
            for view in views {
                let verdict = view
                    .trial(claim.id, view.shards(), None, &view.at(token).unwrap(), Effort::Full)
                    .unwrap()
                    .unwrap();
                rivals.extend(verdict.rivals);
                for (file, hindrance) in verdict.obstacles {
                    use ogv_core::api::Hindrance::{LeftBehind, Moved, PathTaken};
                    let hindrance =
                        if matches!(hindrance, LeftBehind(_) | Moved(_)) { PathTaken } else { hindrance };
                    obstacles.insert(file, obstacles.get(&file).cloned().max(Some(hindrance)).unwrap());
                }
            }
            // Any other claim lands only by an attempt, and so is nobody's rival.
            let mut expected = model.verdict(claim.id).unwrap();
            let is_attempt =
                |op| world.operations(cut).any(|(_, it)| it.id == op && it.op.attempt().is_some());
            expected.rivals.retain(|&(_, rival)| is_attempt(rival));
            met.set(met.get() + expected.rivals.len());
            assert_eq!(
                (rivals, format!("{obstacles:?}")),
                (expected.rivals, format!("{:?}", expected.obstacles))
            );
        }
    })
    .await;
    assert!(met.get() > 0);
}

#[tokio::test]
async fn a_search_finds_every_copy_that_passes_newest_first() {
    at_cuts(4, |views, world, (token, cut), random| {
        let mut filter = LogFilter {
            by: random
                .gen_bool(0.4)
                .then(|| By { grants: AUTHORS.choose_multiple(random, 2).copied().collect(), vouched: None }),
            labels: LABELS
                .iter()
                .filter(|_| random.gen_bool(0.25))
                .map(|&key| (key.into(), "yes".into()))
                .collect(),
            stamps: random.gen_bool(0.3).then(|| 8000..random.gen_range(8000..50_000)),
            ..LogFilter::default()
        };
        if filter.by.is_none() && filter.labels.is_empty() && random.gen_bool(0.7) {
            filter.scope = RepoPath::from(*PATHS.choose(random).unwrap());
        }
        let everything = views[0].cut();
        let named = world.operations(&everything).flat_map(|(_, it)| {
            (0..).zip(it.op.edits()).map(|(index, edit)| (EditId { op: it.id, index }, edit))
        });
        let within = BTreeSet::from_iter(
            named
                .filter(|(_, edit)| {
                    edit.entry().is_some_and(|it| !it.is_note() && it.path.is_within(&filter.scope))
                })
                .map(|(id, edit)| edit.file(id)),
        );
        let is_within = |signed: &Signed| signed.patches().keys().any(|file| within.contains(file));
        // A change is in the logs of the files of its parts too.
        let has_part_within = |signed: &Signed| {
            let mut parts =
                signed.op.claim().filter(|it| it.first.is_none()).into_iter().flat_map(|it| &it.lists);
            parts.any(|part| world.operations(cut).any(|(_, it)| it.id == part.op && is_within(it)))
        };
        let passes = |signed: &Signed| {
            filter.by.as_ref().is_none_or(|by| by.grants.contains(&signed.op.author))
                && filter.labels.keys().all(|key| signed.op.labels.contains_key(key))
                && filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&signed.op.stamp))
                && (filter.scope.0.is_empty() || is_within(signed) || has_part_within(signed))
        };
        let mut found = BTreeSet::new();
        for view in views {
            let (snapshot, mut before) = (view.at(token).unwrap(), None::<LogCursor>);
            loop {
                let page = view.search(&filter, before, random.gen_range(1..20), &snapshot).unwrap();
                assert!(before.iter().chain(&page.operations).is_sorted_by(|a, b| a > b));
                let pack = |at: &LogCursor| {
                    world.packs.iter().find(|pack| pack.position == at.stored.unwrap_or(at.position)).unwrap()
                };
                found.extend(
                    page.operations
                        .iter()
                        .map(|at| (pack(at).position.stream, pack(at).ops[at.place as usize].id)),
                );
                let Some(rest) = page.rest else { break };
                before = Some(rest);
            }
        }
        assert_eq!(
            found,
            world
                .operations(cut)
                .filter(|(_, it)| passes(it))
                .map(|(pack, it)| (pack.position.stream, it.id))
                .collect(),
            "{filter:?}"
        );
    })
    .await;
}

#[test]
fn an_author_who_follows_the_notices_knows_which_of_their_edits_are_open() {
    for seed in 0..seeds(8) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world = World::new(random, 140);
        let view = crate::busy::open(&MemoryDisk::new(seed), &world);
        let (mut open, mut next) = (BTreeSet::new(), 0);
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            if random.gen_bool(0.3) {
                continue;
            }
            let has_news = view.materialise(ALL).unwrap();
            let heard = view.notices(From::Number(next), view.shards(), ogv_core::ShardSet::ALL);
            assert_eq!((heard.missed, heard.is_all, heard.notices.is_empty()), (None, true, !has_news));
            assert_eq!(view.files_behind(&view.now().unwrap()), 0);
            for (notice, _) in heard.notices.into_iter().filter(|it| it.0.edit.author == AUTHORS[0]) {
                notice.before.inspect(|&id| _ = open.remove(&(notice.edit.edit, id)));
                open.extend(if let Fate::Open(id) = notice.fate {
                    Some((notice.edit.edit, id))
                } else {
                    None
                });
            }
            next = heard.next;
            let theirs = |pending: bool| {
                let conflicts = open_in(&world.repository(&view.cut())).into_iter();
                let edits = conflicts.filter(|(it, _)| pending || it.change.is_none()).flat_map(
                    |(conflict, view)| {
                        let waiting = conflict
                            .contenders
                            .into_iter()
                            .filter(|it| !it.in_tree)
                            .map(move |it| view.source(it.source).clone());
                        waiting.filter(|it| it.author == AUTHORS[0]).map(move |it| (it.edit, conflict.id))
                    },
                );
                BTreeSet::from_iter(edits)
            };
            assert!(
                theirs(false).is_subset(&open) && open.is_subset(&theirs(true)),
                "after {count} packs: {open:?} against {:?}",
                theirs(true)
            );
        }
    }
}

#[tokio::test]
async fn a_view_that_is_opened_again_makes_no_notices_of_its_old_conflicts() {
    let (world, disk) = (World::new(&mut StdRng::seed_from_u64(0), 140), MemoryDisk::new(0));
    let view = open(&disk, &world, 0).unwrap();
    let start = view.now().unwrap();
    (1..=world.packs.len()).for_each(|count| feed(&view, &world, count));
    assert!(view.materialise(ALL).unwrap());
    view.commit().await.unwrap();
    let view = open(&disk.after_power_loss(), &world, 0).unwrap();
    assert!(view.unmaterialised() > 0 && !view.materialise(ALL).unwrap());
    assert!(view.notices(From::Beyond(&start), view.shards(), ShardSet::ALL).missed.is_some());
}

/// The edits of an author that wait in the model, if wanted also where a claim is pending.
pub fn waiting(model: &Repository, author: OpId, with_pending: bool) -> BTreeSet<(EditId, ConflictId)> {
    let open =
        open_in(model).into_iter().filter(|(it, _)| with_pending || it.kind != ConflictKind::PendingChange);
    let edits = open.flat_map(|(conflict, view)| {
        let held = conflict.contenders.into_iter().filter(|it| !it.in_tree);
        held.map(move |it| (view.source(it.source).clone(), conflict.id))
    });
    edits.filter(|(it, _)| it.author == author).map(|(it, id)| (it.edit, id)).collect()
}

#[tokio::test]
async fn what_has_happened_since_a_cut_leads_from_the_models_conflicts_then_to_those_now() {
    at_cuts(4, |views, world, (token, cut), random| {
        let (author, mut notices) = (*AUTHORS.choose(random).unwrap(), Vec::new());
        for view in views {
            view.postpone_notices();
            let cuts = [view.at(token).unwrap(), view.now().unwrap()];
            for file in
                view.files_with_news(&Subject::Author(author), view.shards(), None, cuts.each_ref()).unwrap()
            {
                notices.extend(view.happened(&Subject::Author(author), file, cuts.each_ref()).unwrap());
            }
        }
        let [[then, perhaps_then], [now, perhaps_now]] = [cut, &views[0].cut()].map(|cut| {
            [false, true].map(|with_pending| waiting(&world.repository(cut), author, with_pending))
        });
        let own = || notices.iter().filter(|it| it.edit.author == author);
        let opened =
            own().filter_map(|it| if let Fate::Open(id) = it.fate { Some((it.edit.edit, id)) } else { None });
        let closed = own().filter_map(|it| Some((it.edit.edit, it.before?)));
        let (opened, closed) = (BTreeSet::from_iter(opened), BTreeSet::from_iter(closed));
        assert_eq!(
            [&(&now - &perhaps_then) - &opened, &(&then - &perhaps_now) - &closed],
            [BTreeSet::new(), BTreeSet::new()]
        );
        assert!(
            opened.is_subset(&perhaps_now)
                && closed.iter().all(|it| perhaps_then.contains(it) || opened.contains(it))
        );
    })
    .await;
}

#[tokio::test]
async fn a_view_on_a_full_disk_goes_on_answering_and_is_saved_once_there_is_room() {
    let random = &mut StdRng::seed_from_u64(5);
    let (world, disk) = (World::new(random, 120), MemoryDisk::new(5));
    let views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
    for (count, full) in [(30, false), (60, true), (90, true), (120, false)] {
        disk.set_faults(DiskFaults { full, ..DiskFaults::default() });
        for view in &views {
            feed(view, &world, count);
            view.materialise(ALL).unwrap();
            assert_eq!(
                view.commit().await.map_err(|error| error.code),
                if full { Err(Code::Io) } else { Ok(()) }
            );
        }
        check(&views, &world, &past(random, &world, count), &past(random, &world, count));
        let disk = disk.after_power_loss();
        let views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
        let saved = if full { 30 } else { count };
        assert_eq!(views[0].cut().iter().map(|last| last.number as usize).sum::<usize>(), saved);
        check(&views, &world, &past(random, &world, saved), &past(random, &world, saved));
    }
}
