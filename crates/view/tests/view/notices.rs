//! The stored notices, against the model.

use std::collections::BTreeSet;

use ogv_core::api::{Notice, Subject};
use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_view::{Effort, From, Snapshot, View};
use rand::prelude::*;

use crate::indexes::{at_cuts, waiting};
use crate::world::{AUTHORS, World};
use crate::{ALL, feed, open, past, seeds};

fn recalled(view: &View, author: OpId, shards: ShardSet, cuts: [&Snapshot; 2]) -> Vec<Notice> {
    let page = view.recall(&Subject::Author(author), (shards, None), cuts, Effort::Sweep).unwrap().unwrap();
    assert!(!page.more);
    page.items.into_iter().flat_map(|it| it.notices).collect()
}

/// Follows what `notices` say of the edits of an author that wait.
fn follow(open: &mut BTreeSet<EditId>, author: OpId, notices: &[Notice]) {
    for notice in notices.iter().filter(|it| it.edit.author == author) {
        let edit = notice.edit.edit;
        match notice.fate {
            Fate::Open(_) => _ = open.insert(edit),
            _ if notice.before.is_some() || notice.holder.is_none() => _ = open.remove(&edit),
            _ => {}
        }
    }
}

/// Those that wait at a cut, and the same with those of pending claims.
fn edits_waiting(world: &World, cut: &Cut, author: OpId) -> [BTreeSet<EditId>; 2] {
    let model = world.repository(cut);
    [false, true]
        .map(|with_pending| waiting(&model, author, with_pending).into_iter().map(|it| it.0).collect())
}

fn reduced_patches(view: &View) -> f64 {
    view.metrics().into_iter().find(|it| it.0 == "view_reduced_patches_total").unwrap().1
}

#[tokio::test]
async fn the_stored_notices_lead_to_the_models_conflicts_through_restarts_and_moves() {
    let told = std::cell::Cell::new(0);
    at_cuts(6, |views, world, _, random| {
        // One that the view has passed through, though perhaps between two looks at a file.
        let count = views[0].cut().iter().map(|it| it.number as usize).sum::<usize>();
        let (first, up_to) =
            (random.gen_range(0..=count), |end| crate::token_of(world.packs[..end].iter().collect()));
        let (token, cut) = up_to(first);
        let author = *AUTHORS.choose(random).unwrap();
        let [mut open, perhaps_then] = edits_waiting(world, &cut, author);
        let (pending_then, known) = (&perhaps_then - &open, waiting(&world.repository(&cut), author, false));
        for view in views {
            view.materialise(ALL).unwrap();
            let cuts = [view.at(&token).unwrap(), view.now().unwrap()];
            let lacking = view.lacks_notices(view.shards(), &cuts[0]);
            let mut notices = recalled(view, author, view.shards().without(&lacking), cuts.each_ref());
            told.set(told.get() + notices.len());
            let subject = Subject::Author(author);
            for file in view.files_with_news(&subject, lacking, None, cuts.each_ref()).unwrap() {
                notices.extend(view.happened(&subject, file, cuts.each_ref()).unwrap());
            }
            follow(&mut open, author, &notices);
            let mut seen = BTreeSet::new();
            let mut firsts = notices.iter().filter(|it| seen.insert(it.edit.edit) && it.opens());
            let has_stayed = |edit| {
                (first..count).all(|end| edits_waiting(world, &up_to(end).1, author)[0].contains(&edit))
            };
            let is_repeat = |it: &&Notice| {
                matches!(it.fate, Fate::Open(id) if known.contains(&(it.edit.edit, id)))
                    && has_stayed(it.edit.edit)
            };
            assert_eq!(firsts.find(is_repeat), None);
        }
        let [now, perhaps_now] = edits_waiting(world, &views[0].cut(), author);
        assert_eq!(&(&now - &pending_then) - &open, BTreeSet::new());
        // A hold that comes and goes within one look may leave no notice, unless a decision has ended it.
        let edits =
            world.operations(&views[0].cut()).flat_map(|(_, it)| it.op.edits().to_vec()).collect::<Vec<_>>();
        let decided = BTreeSet::from_iter(edits.iter().flat_map(|it| it.settles()).copied());
        assert_eq!(&(&open - &perhaps_now) & &decided, BTreeSet::new());
    })
    .await;
    assert!(told.get() > 100);
}

#[test]
fn going_from_cut_to_cut_loses_no_notice_wherever_the_cuts_fall() {
    for seed in 0..seeds(8) {
        let random = &mut StdRng::seed_from_u64(seed);
        let world = World::new(random, 140);
        let view = crate::busy::open(&MemoryDisk::new(seed), &world);
        let (start, mut token, mut cuts) = (view.now().unwrap(), Token::default(), Vec::new());
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            if random.gen_bool(0.2) {
                view.materialise(ALL).unwrap();
            }
            token.packs.join(&past(random, &world, count).0.packs);
            cuts.push(view.at(&token).unwrap());
        }
        view.materialise(ALL).unwrap();
        let cuts = Vec::from_iter([start].into_iter().chain(cuts).chain(view.now()));
        for author in AUTHORS {
            // A hold that came and went may be told in two halves, and a cut's own may never have been this view's.
            let ends = |notices: Vec<Notice>| {
                let ends = notices.into_iter().filter(|it| !matches!(it.fate, Fate::Open(_)));
                let mut ends =
                    Vec::from_iter(ends.map(|it| format!("{:?}", (it.file, it.edit.edit, it.fate))));
                ends.sort();
                ends
            };
            let steps =
                cuts.windows(2).flat_map(|it| recalled(&view, author, ShardSet::ALL, [&it[0], &it[1]]));
            let whole = recalled(&view, author, ShardSet::ALL, [&cuts[0], &cuts[cuts.len() - 1]]);
            let mut steps = ends(steps.collect()).into_iter();
            assert!(ends(whole).iter().all(|end| steps.any(|it| it == *end)), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_view_that_lacks_room_or_is_opened_again_gives_all_notices_with_no_replay() {
    let (world, disk) = (World::new(&mut StdRng::seed_from_u64(0), 400), MemoryDisk::new(0));
    let config =
        || ogv_view::Config { cache_bytes: 1 << 20, shards: ShardSet::ALL, ..crate::config(&world, 0) };
    let view = std::sync::Arc::new(View::open(std::sync::Arc::new(disk.clone()), "view", config()).unwrap());
    let (start, mut made) = (view.now().unwrap(), (Vec::new(), 0));
    for count in 1..=world.packs.len() {
        feed(&view, &world, count);
        view.materialise(ALL).unwrap();
        let heard = view.notices(From::Number(made.1), ShardSet::ALL, ShardSet::ALL);
        made.0.extend(heard.notices.into_iter().map(|it| it.0));
        made.1 = heard.next;
    }
    assert!(view.notices(From::Beyond(&start), ShardSet::ALL, ShardSet::ALL).missed.is_some());
    view.commit().await.unwrap();
    let again = View::open(std::sync::Arc::new(disk.after_power_loss()), "view", config()).unwrap();
    assert!(!again.materialise(ALL).unwrap());
    made.0.sort_by_key(|it| it.file);
    for (view, author) in [&*view, &again].into_iter().flat_map(|view| AUTHORS.map(|it| (view, it))) {
        let (grants, before) = (view.catalog().of_same_key(author).unwrap(), reduced_patches(view));
        let own = made.0.iter().filter(|it| it.addressees().any(|grant| grants.contains(&grant)));
        assert_eq!(view.lacks_notices(ShardSet::ALL, &start), ShardSet::default());
        assert!(recalled(view, author, ShardSet::ALL, [&start, &view.now().unwrap()]).iter().eq(own));
        assert_eq!(reduced_patches(view), before);
    }
}

#[test]
fn a_view_that_is_being_built_says_that_it_lacks_the_past() {
    let world = World::new(&mut StdRng::seed_from_u64(0), 140);
    let view = open(&MemoryDisk::new(0), &world, 0).unwrap();
    let start = view.now().unwrap();
    view.postpone_notices();
    feed(&view, &world, world.packs.len());
    assert!(!view.materialise(ALL).unwrap());
    view.begin_notices();
    assert_eq!(view.lacks_notices(view.shards(), &start), view.shards());
    assert_eq!(view.lacks_notices(view.shards(), &view.now().unwrap()), ShardSet::default());
}
