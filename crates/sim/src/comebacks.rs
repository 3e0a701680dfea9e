//! Disks that lack packs which later come back: snapshots beside copies that have more, and mount points beneath volumes.
//! No pack is lost in any of these, so every promise must hold. They have a run of their own, on groups of every shape.

use anyhow::Result;
use ogv_core::{Layout, NodeId, Placement};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::marking::unmarked_disk;
use crate::process::Time;
use crate::world::{World, describe};

/// One seed in so many has such a run.
const SEEDS: u64 = 4;
/// Longer than seats take to end an attempt whose driver is silent.
const ALONE: Time = 7000;
/// What such a run adds to its seed's counts.
pub const COUNTS: [&str; 4] = [
    "starts on snapshots",
    "starts on mount points",
    "disks replaced with no admin",
    "disks with a pending attempt",
];
/// Nodes, regions and placement; and how many nodes join later, each in a region of its own.
const SHAPES: [(usize, usize, Placement, usize); 8] = {
    use Placement::{Global, Regional};
    [
        (1, 1, Global, 2),
        (3, 1, Global, 2),
        (3, 3, Global, 0),
        (4, 4, Global, 0),
        (2, 2, Global, 0),
        (3, 3, Regional, 0),
        (6, 2, Regional, 0),
        (9, 3, Regional, 0),
    ]
};

/// The world of a seed's run, if it has one.
pub fn world(seed: u64) -> Option<World> {
    let mut world = seed.is_multiple_of(SEEDS).then(|| World::new(seed))?;
    let (nodes, regions, placement, added) = SHAPES[(seed / SEEDS) as usize % SHAPES.len()];
    let first = (0..nodes).map(|node| describe(node, node % regions));
    let mut layout = Layout::plan(world.layout().cluster, world.genesis.bytes.clone(), placement, first);
    if added > 0 {
        layout.add_nodes((0..added).map(|it| describe(nodes + it, regions + it)));
        layout.spread_shards();
    }
    world.story = vec![format!("{} nodes, {placement:?}: {:?}", layout.nodes.len(), layout.groups)];
    world.layouts = vec![layout.sign(&world.admin)];
    Some(world)
}

impl World {
    /// Plays each scene that the first group's shape allows. No admin marks a disk unless the scene says so.
    pub fn play_comebacks(&mut self) -> Result<()> {
        let group = self.layout().groups[0].clone();
        let mut seats = group.seats.clone();
        seats.shuffle(&mut self.rng);
        self.marking.has_admin = false;
        self.put_back(if group.copies.is_empty() { &seats[..1] } else { &seats })?;
        let late = self.rng.gen_range(group.majority()..=seats.len());
        self.mount_late(&seats[..late])?;
        if seats.len() == 3 {
            self.replace_in_turn(&seats[..2])?;
        }
        self.marking.has_admin = true;
        Ok(())
    }

    /// The `old` seats start on snapshots from the midst of some change, and the other nodes later, one by one.
    fn put_back(&mut self, old: &[NodeId]) -> Result<()> {
        self.run_until_an_attempt_is_saved(old[0]);
        let snapshots = Vec::from_iter(old.iter().map(|&node| self.machine(node).disk.after_power_loss()));
        self.run_for(1500);
        self.hold_clients(true);
        self.converge()?;
        self.run_for(1500);
        self.tell(format!("all lose power, and {old:?} start first, on snapshots"));
        self.history.lock().count("starts on snapshots");
        self.cut_all_power()?;
        for (&node, snapshot) in old.iter().zip(snapshots) {
            self.machine(node).disk = snapshot;
            self.start(node)?;
        }
        self.run_for(ALONE);
        let mut others = Vec::from_iter(self.layout().ids());
        others.shuffle(&mut self.rng);
        for node in others {
            let gap = self.rng.gen_range(0..1000);
            self.start(node)?;
            self.run_for(gap);
        }
        self.converge()?;
        self.hold_clients(false);
        Ok(())
    }

    /// The group's other holders stop in the midst of some change. Later all start, the `late` seats on their mount points.
    fn mount_late(&mut self, late: &[NodeId]) -> Result<()> {
        self.run_for(1500);
        self.run_until_an_attempt_is_saved(late[0]);
        let others = Vec::from_iter(self.layout().groups[0].holders().filter(|it| !late.contains(it)));
        others.into_iter().try_for_each(|node| self.cut_power(node))?;
        self.run_for(2500);
        self.tell(format!("all lose power, and {late:?} start on their mount points"));
        self.history.lock().count("starts on mount points");
        self.cut_all_power()?;
        let mut unmount = |&node: &NodeId| std::mem::replace(&mut self.machine(node).disk, unmarked_disk(0));
        let volumes = Vec::from_iter(late.iter().map(&mut unmount));
        self.mend()?;
        self.run_for(ALONE);
        self.tell("their volumes are mounted");
        for (&node, volume) in late.iter().zip(volumes) {
            self.cut_power(node)?;
            self.machine(node).disk = volume;
        }
        self.mend()?;
        self.run_for(ALONE);
        Ok(())
    }

    /// Each of the `seats` gets an empty disk once the last is ready, and writes must go on with no mark.
    fn replace_in_turn(&mut self, seats: &[NodeId]) -> Result<()> {
        for &node in seats {
            self.await_all_ready()?;
            self.tell(format!("node {} gets an empty disk, and no admin comes", node.0));
            self.cut_power(node)?;
            self.machine(node).disk = unmarked_disk(0);
            self.start(node)?;
        }
        self.await_all_ready()?;
        self.run_for(1000);
        let is_hindered = |node| self.status(node).is_some_and(|it| it.metrics["store_may_lack_packs"] > 0.0);
        anyhow::ensure!(
            !self.layout().ids().any(is_hindered),
            "Convergent: disks that were replaced in turn hinder their group"
        );
        self.history.lock().count("disks replaced with no admin");
        Ok(())
    }

    fn await_all_ready(&mut self) -> Result<()> {
        self.hold_clients(true);
        self.converge()?;
        self.hold_clients(false);
        Ok(())
    }

    fn cut_all_power(&mut self) -> Result<()> {
        self.layout().ids().try_for_each(|node| self.cut_power(node))
    }

    /// Until the node's view has an attempt that has not ended, or for a few seconds.
    fn run_until_an_attempt_is_saved(&mut self, node: NodeId) {
        let is_pending =
            |world: &World| world.status(node).is_some_and(|it| it.metrics["pending_claims"] > 0.0);
        if self.run_until(5000, is_pending) {
            self.history.lock().count("disks with a pending attempt");
        }
    }

    fn hold_clients(&mut self, is_paused: bool) {
        for pid in &self.clients {
            self.processes.entry(*pid).and_modify(|process| process.is_paused = is_paused);
        }
    }
}
