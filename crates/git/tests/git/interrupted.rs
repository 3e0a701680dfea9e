//! Imports of seeded graphs with tags, cut short after each of their operations and run again.

use futures::{StreamExt, stream};
use gix::refs::transaction::PreviousValue;
use ogv_core::{Entry, Pack, split_lines};
use ogv_git::ObjectId;
use rand::prelude::*;

use crate::random::{Graph, PATHS, bare};
use crate::world::{World, lines};

/// Each spends most of its time waiting.
const AT_ONCE: usize = 12;

/// Shows `check` a finished import, its tip, and each moment of it with a number. `OGV_SEEDS` asks for a longer run.
async fn at_each_moment(seeds: &[u64], check: impl AsyncFn(&World, ObjectId, Vec<Pack>, u64)) {
    let asked = std::env::var("OGV_SEEDS").map(|count| Vec::from_iter(0..count.parse().unwrap()));
    for seed in asked.unwrap_or(seeds.into()) {
        let world = World::new().await;
        let (mut graph, mut tip) = (Graph::new(&world, seed, true), None);
        for _ in 0..2 {
            let tip = *tip.insert(graph.grow(&world, 14));
            for commit in world.repo.rev_walk([tip]).all().unwrap().map(|it| it.unwrap().id) {
                if commit.as_bytes()[0] % 3 > 0 {
                    world.repo.tag_reference(format!("v{commit}"), commit, PreviousValue::Any).unwrap();
                }
            }
            world.import(tip).await;
        }
        let moments = stream::iter(world.moments().await.into_iter().zip(1000 * seed..));
        moments.for_each_concurrent(AT_ONCE, |(packs, case)| check(&world, tip.unwrap(), packs, case)).await;
    }
}

/// Runs the import again, and then once more from an early moment of that run. Gives both ends.
async fn resumed(world: World, tip: ObjectId, random: &mut StdRng) -> Vec<World> {
    let earlier = world.moments().await.len();
    world.import(tip).await;
    let Some(packs) = world.moments().await.into_iter().skip(earlier).take(4).choose(random) else {
        return vec![world];
    };
    let again = world.restored(packs).await;
    again.import(tip).await;
    vec![world, again]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_import_ends_with_gits_tree_and_tags() {
    at_each_moment(&[1, 23], async |whole, tip, packs, case| {
        let tags = async |world: &World| world.client.tags().await.unwrap().len();
        for world in resumed(whole.restored(packs).await, tip, &mut StdRng::seed_from_u64(case)).await {
            assert_eq!(world.conflicts().await, [""; 0], "case {case}");
            assert!(world.tree().await == world.git_tree(tip), "case {case}");
            assert_eq!(tags(&world).await, tags(whole).await, "case {case}");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_import_loses_no_change_of_gits_or_of_peoples() {
    at_each_moment(&[3, 8], async |whole, tip, packs, case| {
        let (world, random) = (whole.restored(packs).await, &mut StdRng::seed_from_u64(case));
        let mut written = Vec::new();
        for word in ["mine", "ours"] {
            written.extend(work(&world, word, random).await);
        }
        for world in resumed(world, tip, random).await {
            let lost = world.lost(world.git_tree(tip).values().chain(&written)).await;
            assert_eq!((lost, outdated(&world, tip, &written).await), (vec![], vec![]), "case {case}");
        }
    })
    .await;
}

/// The files with no conflict that are none of Git's, apart from the lines that people have `written`.
async fn outdated(world: &World, tip: ObjectId, written: &[Vec<u8>]) -> Vec<String> {
    let (gits, contested, mut tree) = (world.git_tree(tip), world.conflicted().await, world.tree().await);
    tree.retain(|path, text| {
        let rest =
            Vec::from_iter(split_lines(text).filter(|line| written.iter().all(|it| it != line))).concat();
        !rest.is_empty()
            && gits.values().all(|it| *it != rest)
            && contested.iter().all(|it| it.last_entry.path != bare(path).into())
    });
    tree.into_keys().collect()
}

/// Makes, moves or extends a file. Gives the line that it has written.
async fn work(world: &World, word: &str, random: &mut StdRng) -> Option<Vec<u8>> {
    let (tree, free) = (world.tree().await, *PATHS.choose(random).unwrap());
    let is_free = tree.keys().all(|path| !path.starts_with(free) && !free.starts_with(bare(path)));
    if is_free && random.gen_bool(0.3) {
        world.create(free, word).await;
        return Some(lines(word));
    }
    let (path, text) =
        tree.iter().filter(|(_, text)| text.ends_with(b"\n") && !text.contains(&0)).choose(random)?;
    if is_free && random.gen_bool(0.3) {
        let entry = |old: &Entry| Entry { path: free.into(), mode: old.mode };
        world.change(bare(path), |draft, view| draft.restore(view, entry(&view.last_entry))).await;
        return None;
    }
    let at = random.gen_range(0..=split_lines(text).count() as u32);
    world.change(bare(path), |draft, view| draft.splice(view, at..at, lines(word))).await;
    Some(lines(word))
}
