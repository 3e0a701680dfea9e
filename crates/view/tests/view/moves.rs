//! Two views that hand shards to each other, a little at a time.

use std::sync::Arc;

use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_view::{Help, Slice, View};
use rand::prelude::*;

use crate::world::World;
use crate::{check, feed, open, past};

/// The shards that each view is meant to have.
pub struct Plan([ShardSet; 2]);

impl Plan {
    pub fn new() -> Self {
        Self([0, 1].map(|half| Shard::all().filter(|shard| shard.0 % 2 == half).collect()))
    }

    /// Now and then, this moves a quarter of the shards. Each view then does part of what it must.
    pub fn wander(&mut self, views: &[Arc<View>; 2], world: &World, random: &mut StdRng) {
        if random.gen_bool(0.04) {
            let quarter = random.gen_range(0..4);
            self.0 = self
                .0
                .map(|old| Shard::all().filter(|&it| old.contains(it) != (it.0 / 64 == quarter)).collect());
        }
        for (view, wanted) in views.iter().zip(self.0) {
            step(view, wanted, world, random.gen_range(0..60));
        }
    }

    /// Afterwards each view serves just its shards, but may not have shed the others.
    pub fn finish(&self, views: &[Arc<View>; 2], world: &World) {
        for (view, wanted) in views.iter().zip(self.0) {
            while view.shards() != wanted {
                step(view, wanted, world, usize::MAX);
            }
        }
    }
}

fn step(view: &View, wanted: ShardSet, world: &World, most: usize) {
    let lacking = ShardSet::from_iter(wanted.iter().filter(|&shard| !view.shards().contains(shard)));
    match view.gaining() {
        Some((shards, _)) if shards != lacking => view.keep_only(view.shards()),
        Some((shards, mut cut)) => {
            let mut slices = Vec::new();
            while let Some(pack) = world
                .packs
                .iter()
                .find(|it| slices.len() < most && view.comes_after(it.position, &cut).unwrap())
            {
                cut.add(pack.position);
                slices.push(Slice::new(pack.position, pack.rests_on.clone(), &pack.ops, shards));
            }
            view.backfill(Help::Threads, slices).unwrap();
            view.finish_gain();
        }
        None if view.is_shedding() => (0..most.min(512)).for_each(|_| view.shed().unwrap()),
        None if lacking != ShardSet::default() => view.begin_gain(lacking),
        None => view.keep_only(wanted),
    }
}

#[tokio::test]
async fn views_that_exchange_shards_equal_the_model_whenever_they_lose_power() {
    for seed in 0..crate::seeds(8) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (world, mut disk, mut plan) = (World::new(random, 160), MemoryDisk::new(seed), Plan::new());
        let mut views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
        for count in 1..=world.packs.len() {
            if random.gen_bool(0.03) {
                disk = disk.after_power_loss();
                views = [0, 1].map(|half| open(&disk, &world, half).unwrap());
            }
            plan.wander(&views, &world, random);
            for view in &views {
                feed(view, &world, count);
                match random.gen_range(0..6) {
                    0 => view.commit().await.unwrap(),
                    1 => view.compact().await.unwrap(),
                    2 => drop(view.sums(view.shards(), &view.now().unwrap()).unwrap()),
                    _ => drop(view.materialise(3).unwrap()),
                }
            }
            if count % 16 == 0 {
                plan.finish(&views, &world);
                let now = views[0].now().unwrap();
                for at in [((*now.token).clone(), (*now.cut).clone()), past(random, &world, count)] {
                    check(&views, &world, &at, &past(random, &world, count));
                }
            }
        }
    }
}

#[tokio::test]
async fn a_view_answers_for_some_of_its_shards_as_one_of_those_alone_and_frees_the_rest() {
    let (world, disk) = (World::new(&mut StdRng::seed_from_u64(1), 160), MemoryDisk::new(1));
    let [wide, narrow] = [0, 1].map(|half| open(&disk, &world, half).unwrap());
    [&wide, &narrow].into_iter().for_each(|view| feed(view, &world, world.packs.len()));
    while wide.shards() != ShardSet::ALL {
        step(&wide, ShardSet::ALL, &world, 7);
    }
    let (now, shards) = (narrow.now().unwrap(), narrow.shards());
    let expected = narrow.sums(shards, &now).unwrap().sums;
    wide.sums(ShardSet::ALL, &now).unwrap();
    assert!(wide.sums(shards, &now).unwrap().sums == expected);

    let before = wide.log_bytes();
    wide.keep_only(shards);
    while wide.is_shedding() {
        wide.shed().unwrap();
    }
    wide.commit().await.unwrap();
    assert!(wide.log_bytes() < before && wide.sums(shards, &now).unwrap().sums == expected);
}
