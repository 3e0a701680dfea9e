//! What the search for one conflict at a past cut costs does not follow what has happened since.

use ogv_core::api::ConflictFilter;
use ogv_view::Listing;

use super::*;
use crate::crowded::metric;
use crate::scene::Scene;

/// Two edits of a file's first line, of which one is held.
pub fn contest(scene: &mut Scene, file: FileId) {
    let (view, signer) = (scene.read(file), world::signer(&scene.world.genesis));
    let rivals = ["one\n", "other\n"].map(|text| {
        let mut draft = Draft::new();
        draft.splice(&view, 0..1, text).unwrap();
        draft.seal(&signer, &About::default()).unwrap().operations().next().unwrap().clone()
    });
    scene.save(rivals.to_vec());
}

/// Drops the held edit of a file's only conflict, whose id it gives.
pub fn decide(scene: &mut Scene, file: FileId) -> ConflictId {
    let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
    let (view, mut draft) = (scene.model.read(&Target::File(file), &wanted).unwrap(), Draft::new());
    let in_tree = view.conflicts[0].contenders.iter().find(|it| it.in_tree).unwrap();
    let keep = ogv_edit::Decision::Keep(view.source(in_tree.source).edit);
    draft.decide(&view, &[], view.conflicts[0].id, &keep).unwrap();
    let sealed = draft.seal_unstaged(&world::signer(&scene.world.genesis), &About::default()).unwrap();
    scene.save(sealed.operations().cloned().collect());
    view.conflicts[0].id
}

/// How many patches it takes to find a conflict that the index has never had, once so many other files have been
/// contested and as many changed, and more claims have ended than a view remembers by their ids.
fn cost_of_finding(others: usize) -> f64 {
    let mut scene = Scene::new();
    let file = scene.create("f");
    let others = Vec::from_iter((0..2 * others).map(|it| scene.create(&format!("{it}"))));
    scene.view.materialise(ALL).unwrap();
    contest(&mut scene, file);
    let (then, id) = (scene.view.now().unwrap(), decide(&mut scene, file));
    scene.view.materialise(ALL).unwrap();
    for two in others.chunks(2) {
        contest(&mut scene, two[0]);
        scene.view.materialise(ALL).unwrap();
        decide(&mut scene, two[0]);
        let edit = scene.edit(|draft| draft.splice(&scene.read(two[1]), 0..1, "new\n").unwrap());
        let [_, attempt] = scene.attempt(edit, None);
        scene.end(&attempt, Step::Publish);
        scene.view.materialise(ALL).unwrap();
    }
    let edit = scene.edit(|draft| draft.splice(&scene.read(file), 3..4, "void\n").unwrap());
    let [_, attempt] = scene.attempt(edit, None);
    let step = scene.sign(Body::Step { claim: attempt.id, step: Step::Void }, vec![attempt.id]);
    scene.save(vec![step; 17_000]);
    scene.view.materialise(ALL).unwrap();

    let filter = ConflictFilter { ids: Some(id..=id), pending_before: u64::MAX, ..Default::default() };
    let listing = Listing {
        filter,
        shards: ShardSet::ALL,
        after: None,
        last: None,
        limit: 2,
        is_exact: true,
        is_live: false,
    };
    let find = |listing: &Listing| {
        let found = scene.view.conflicts(listing, &then).unwrap().items;
        Vec::from_iter(found.iter().map(|it| (it.id, it.files[0].file)))
    };
    assert_eq!(find(&Listing { is_exact: false, ..listing.clone() }), []);
    let before = scene.reduced_patches();
    assert_eq!(find(&listing), [(id, file)]);
    // Every other view of the region is asked too, and has no such conflict.
    let elsewhere = ConflictId([2; 32]);
    let filter = ConflictFilter { ids: Some(elsewhere..=elsewhere), ..listing.filter.clone() };
    assert_eq!(find(&Listing { filter, ..listing.clone() }), []);
    scene.reduced_patches() - before
}

#[test]
fn a_conflict_that_came_and_went_unseen_is_found_without_a_look_at_what_has_changed_since() {
    assert_eq!(cost_of_finding(40), cost_of_finding(2));
}

/// A restart loses what narrows a search. A list of a directory makes one for each held change there.
#[tokio::test]
async fn searches_at_a_cut_from_before_a_restart_look_at_each_file_once() {
    for count in [40, 400] {
        let mut scene = Scene::new();
        let files = Vec::from_iter((0..count).map(|it| scene.create(&format!("{it}"))));
        files[..3].iter().for_each(|&file| contest(&mut scene, file));
        let then = scene.view.now().unwrap().token;
        files[3..].iter().for_each(|&file| contest(&mut scene, file));
        let ids = Vec::from_iter(files.iter().map(|&file| decide(&mut scene, file)));
        let disk = MemoryDisk::new(0);
        let view = crate::busy::open(&disk, &scene.world);
        feed(&view, &scene.world, scene.world.packs.len());
        view.materialise(ALL).unwrap();
        view.commit().await.unwrap();
        let view = crate::busy::open(&disk.after_power_loss(), &scene.world);
        let find = |number: usize| {
            let ids = Some(ids[number]..=ids[number]);
            let filter = ConflictFilter { ids, pending_before: u64::MAX, ..Default::default() };
            let (shards, after, last) = (ShardSet::ALL, None, None);
            let listing = Listing { filter, shards, after, last, limit: 2, is_exact: true, is_live: false };
            let before = metric(&view, "view_conflict_looks_total");
            let found = view.conflicts(&listing, &view.at(&then).unwrap()).unwrap().items;
            (found.first().map(|it| it.files[0].file), metric(&view, "view_conflict_looks_total") - before)
        };
        assert_eq!(find(3), (None, count as f64));
        assert_eq!(
            [0, 1, 2, 4].map(find),
            [(Some(files[0]), 1.0), (Some(files[1]), 1.0), (Some(files[2]), 1.0), (None, 0.0)]
        );
    }
}
