//! An upgrade by the manual's steps, in which this build plays both releases.

use anyhow::Result;
use ogv_core::Release;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::faults::Nemesis;
use crate::process::Time;
use crate::world::World;

/// One seed in so many has an upgrade, if it has several regions.
const SEEDS: u32 = 5;
/// Longer than a client remembers that a node has refused it, which a new process would not know.
const OVERLAP: Time = 200;

/// The chance that an upgrade's choices come from, unless the seed has none.
fn draw(world: &World) -> Option<StdRng> {
    let mut rng = StdRng::seed_from_u64(world.layout().cluster.0.rotate_left(32));
    (world.layout().regions().len() > 1 && rng.gen_ratio(1, SEEDS)).then_some(rng)
}

pub fn is_drawn(world: &World) -> bool {
    draw(world).is_some()
}

fn release(is_next: bool) -> Release {
    if is_next { Release::BUILT.played_next() } else { Release::BUILT }
}

impl World {
    pub fn release_of(&self, region: usize) -> Release {
        release(self.upgraded.contains(&region))
    }

    /// Starts a region's nodes on the next release, or on this one again. With a `gap` they go one by one, which the
    /// manual does not ask for.
    pub fn upgrade_nodes(&mut self, region: usize, is_next: bool, gap: Time) -> Result<()> {
        self.tell(format!("the nodes of region {region} start on {}, {gap} ms apart", release(is_next)));
        _ = if is_next { self.upgraded.insert(region) } else { self.upgraded.remove(&region) };
        let name = self.layout().regions()[region].clone();
        for node in Vec::from_iter(self.layout().in_region(&name)) {
            self.kill(node)?;
            self.start(node)?;
            self.run_for(gap);
        }
        Ok(())
    }

    /// They keep their work in hand, and lose only their connections.
    pub fn upgrade_clients(&mut self, region: usize, is_next: bool) {
        self.tell(format!("the clients of region {region} go on with {}", release(is_next)));
        for (release, time) in [(None, OVERLAP), (Some(release(is_next)), 0)] {
            self.processes.entry(self.clients[region]).and_modify(|process| process.release = release);
            self.run_for(time);
        }
        self.network.reset_at(self.processes[&self.clients[region]].site);
    }
}

impl Nemesis {
    /// Whatever other faults are in force stay so, and more come. No step waits for `ready`, and the cluster need not be
    /// one that can spare a region: that may cost time, but no promise.
    pub fn upgrade(&mut self, world: &mut World) -> Result<()> {
        let mut rng = draw(world).expect("this seed has one");
        let mut regions = Vec::from_iter(0..world.clients.len());
        world.history.lock().count("upgrades");
        if rng.gen_bool(0.7) {
            world.mend()?;
        }
        regions.shuffle(&mut rng);
        let mut go_on = |world: &mut World, rng: &mut StdRng| {
            if rng.gen_bool(0.2) {
                self.any_fault(world)?;
            }
            world.run_for(rng.gen_range(0..1500));
            anyhow::Ok(())
        };
        let gap = |rng: &mut StdRng| [0, 0, 600][rng.gen_range(0..3)];
        let (&last, others) = regions.split_last().expect("there are several");
        for &region in others {
            world.upgrade_nodes(region, true, gap(&mut rng))?;
            go_on(world, &mut rng)?;
            world.upgrade_clients(region, true);
            go_on(world, &mut rng)?;
        }
        if rng.gen_bool(0.7) {
            world.upgrade_clients(last, true);
            return world.upgrade_nodes(last, true, gap(&mut rng));
        }
        others.iter().for_each(|&region| world.upgrade_clients(region, false));
        for &region in others {
            go_on(world, &mut rng)?;
            world.upgrade_nodes(region, false, gap(&mut rng))?;
        }
        Ok(())
    }
}
