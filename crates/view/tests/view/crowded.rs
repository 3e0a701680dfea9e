//! What a node does unasked for a file with many open conflicts.

use super::*;
use crate::finding::contest;
use crate::scene::Scene;

pub fn metric(view: &View, name: &str) -> f64 {
    view.metrics().into_iter().find(|it| it.0 == name).unwrap().1
}

fn with_conflicts(count: usize) -> (Scene, FileId) {
    let mut scene = Scene::new();
    let file = scene.create("f");
    (0..count).for_each(|_| contest(&mut scene, file));
    (scene, file)
}

#[tokio::test]
async fn no_notice_waits_for_its_checkpoint_and_no_edit_is_missed_that_comes_meanwhile() {
    let (scene, _) = with_conflicts(900);
    let (world, disk) = (&scene.world, MemoryDisk::new(0));
    let view = crate::busy::open(&disk, world);
    feed(&view, world, 300);
    view.materialise(ALL).unwrap();
    assert_eq!((metric(&view, "view_checkpoint_bytes_total"), view.has_unsaved_crowded()), (0.0, true));
    std::thread::scope(|threads| {
        threads.spawn(|| view.save_crowded().unwrap());
        for count in 300..=world.packs.len() {
            feed(&view, world, count);
            view.materialise(ALL).unwrap();
        }
    });
    view.save_crowded().unwrap();
    assert!(metric(&view, "view_checkpoint_bytes_total") > 0.0 && !view.has_unsaved_crowded());
    view.commit().await.unwrap();
    for view in [view, crate::busy::open(&disk.after_power_loss(), world)] {
        let sums = view.sums(view.shards(), &view.now().unwrap()).unwrap().sums;
        assert_eq!(sums.finish(), scene.model.sums().unwrap().finish());
    }
}

#[test]
fn a_late_pack_costs_only_the_conflicts_that_it_has_won() {
    for count in [5, 50, 500] {
        let (mut scene, file) = with_conflicts(count);
        let without = scene.view.now().unwrap().token;
        contest(&mut scene, file);
        let first = scene.world.packs.last().unwrap().position;
        let won = scene.view.won_by(file, &[(first, without)], &scene.view.now().unwrap()).unwrap();
        assert_eq!((won.conflicts.len(), won.open_conflicts), (1, count as u32 + 1));
    }
}

#[test]
fn those_are_all_in_which_one_of_its_edits_stands() {
    let mut found = 0;
    for seed in 0..seeds(5) {
        let world = World::new(&mut StdRng::seed_from_u64(seed), 120);
        let view = crate::busy::open(&MemoryDisk::new(seed), &world);
        for count in (12..=world.packs.len()).step_by(3) {
            feed(&view, &world, count);
            let now = view.now().unwrap();
            for Conflicted { view: all, .. } in view.conflicted(&sought(), &now).unwrap().items {
                for late in count - 12..count {
                    let (first, without) =
                        (world.packs[late].position, token_of(world.packs[..late].iter().collect()).0);
                    let won = view.won_by(all.file, &[(first, without.into())], &now).unwrap();
                    let is_late = |each: &Contender| {
                        let pack = all.source(each.source).receipt.position;
                        each.in_tree && pack.stream == first.stream && pack.number >= first.number
                    };
                    let members = |view: &FileView, it: &Conflict| {
                        Vec::from_iter(
                            it.contenders.iter().map(|each| (view.source(each.source).clone(), each.in_tree)),
                        )
                    };
                    for conflict in all.conflicts.iter().filter(|it| it.contenders.iter().any(is_late)) {
                        found += 1;
                        let listed = won.conflict(conflict.id).map(|it| members(&won, it));
                        assert_eq!(
                            listed,
                            Some(members(&all, conflict)),
                            "seed {seed}, pack {late} of {count}"
                        );
                    }
                }
            }
        }
    }
    assert!(found > 100, "{found}");
}
