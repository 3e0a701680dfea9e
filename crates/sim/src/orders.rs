//! Orders of events that are hard on replication, and that chance would seldom bring about.

use anyhow::{Result, ensure};
use ogv_core::{Cut, NodeId, Placement};
use ogv_disk::DiskFaults;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::faults::Nemesis;
use crate::world::World;

/// How long an order waits for the moment that it wants.
const WAIT: u64 = 1200;
/// How long the views of a region that is cut off may take to draw level.
const LEVELLING: u64 = 4000;

impl World {
    /// Runs until a client is told that a pack of one of these nodes is saved.
    fn run_until_acknowledged_by(&mut self, writers: &[NodeId]) {
        let before = self.history.lock().acks.len();
        self.run_until(WAIT, |world| {
            let acks = &world.history.lock().acks[before..];
            acks.iter().any(|(ack, _)| writers.contains(&ack.receipt.position.stream.writer()))
        });
    }

    fn run_until_ready(&mut self, node: NodeId) {
        self.run_until(WAIT, |world| world.is_ready(node));
    }

    /// Nodes lose power together, `unlucky` its disk too if its group can spare it, and all start again.
    pub fn blackout(&mut self, nodes: Vec<NodeId>, unlucky: NodeId) -> Result<()> {
        let loses_disk = self.may_lose_data(unlucky) && self.rng.r#gen();
        self.tell(format!("{nodes:?} lose power together, and start"));
        nodes.iter().try_for_each(|&node| self.cut_power(node))?;
        if loses_disk {
            self.lose_disk(unlucky);
        }
        nodes.iter().try_for_each(|&node| self.start(node))
    }

    /// With regional placement, a region is cut off while its copy of another's group is down. Its writers go on
    /// only if each of its views gets all that any of them has.
    pub fn cut_off_without_a_copy(&mut self) -> Result<()> {
        let layout = self.layout().clone();
        let Some(&copy) = layout.groups[0].copies.first() else { return Ok(()) };
        let region = Vec::from_iter(layout.in_region(&layout.node(copy).region));
        if layout.placement != Placement::Regional || region.len() < 2 {
            return Ok(());
        }
        self.tell(format!("node {}, which keeps its region's copy, loses power", copy.0));
        self.cut_power(copy)?;
        self.run_for(2 * WAIT);
        self.run_until_acknowledged_by(&layout.groups[0].seats);
        self.tell("its region is cut off");
        for other in layout.ids().filter(|id| !region.contains(id)) {
            region.iter().for_each(|&node| self.separate(node, other));
        }
        if self.rng.r#gen() {
            self.tell("it starts");
            self.start(copy)?;
        }
        self.run_for(300);
        let cuts =
            |world: &Self| Vec::from_iter(region.iter().filter_map(|&node| Some(world.status(node)?.cut)));
        let most: Cut = cuts(self).iter().flat_map(Cut::iter).collect();
        let is_level = self.run_until(LEVELLING, |world| cuts(world).iter().all(|cut| cut.covers(&most)));
        ensure!(is_level, "Convergent: the views of a region that is cut off stay apart: {:?}", cuts(self));
        self.mend()
    }

    /// The node comes back, on a lost disk if its group can spare it.
    fn forget(&mut self, node: NodeId) -> Result<()> {
        self.blackout(vec![node], node)
    }
}

impl Nemesis {
    pub fn hard_order(&mut self, world: &mut World, node: NodeId) -> Result<()> {
        let mut mates = world.mates(node);
        mates.shuffle(&mut world.rng);
        match (world.rng.gen_range(0..6), &mates[..]) {
            (5, _) => failed_syncs(world, node, mates),
            (0, &[voter, third]) => vote_in_flight(world, node, voter, third),
            (1, &[voter, third]) => two_copies_left(world, node, voter, third),
            (2 | 3, &[member, ..]) if world.may_lose_data(node) => {
                self.replace_while_paused(world, node, member)
            }
            _ => {
                mates.push(node);
                world.run_until_acknowledged_by(&mates);
                world.blackout(mates, node)
            }
        }
    }

    /// A paused process is replaced on another machine, and wakes. A member may restart first, and so forget
    /// the replacement's greeting.
    fn replace_while_paused(&mut self, world: &mut World, node: NodeId, member: NodeId) -> Result<()> {
        let Some(old) = world.machine(node).pid.take() else { return Ok(()) };
        world.tell(format!("node {} is paused, and replaced", node.0));
        world.processes.entry(old).and_modify(|process| process.is_paused = true);
        self.replaced.push(old);
        let site = world.machine(node).site;
        world.machine(node).site = world.new_site(world.network.regions[site]);
        world.machine(node).memory = ogv_disk::MemoryDisk::new(0);
        world.lose_disk(node);
        world.start(node)?;
        if world.rng.gen_bool(0.8) {
            world.run_until_ready(node);
        }
        if world.rng.r#gen() {
            world.forget(member)?;
        }
        world.tell(format!("node {}'s old process wakes", node.0));
        world.processes.entry(old).and_modify(|process| process.is_paused = false);
        Ok(())
    }
}

/// A whole group's syncs fail for a while. What it then acknowledges must survive a loss of power.
fn failed_syncs(world: &mut World, node: NodeId, mut group: Vec<NodeId>) -> Result<()> {
    group.push(node);
    world.tell(format!("the disks of {group:?} fail for a moment"));
    for failing in [true, false] {
        let faults = DiskFaults { failing, ..world.sound_disk };
        for &seat in &group {
            world.machine(seat).had_disk_trouble = true;
            world.machine(seat).disk.set_faults(faults);
        }
        world.run_for(300);
    }
    world.blackout(group, node)
}

/// A vote is held up while its sender loses its disk, and arrives afterwards. Then the writer loses its own.
fn vote_in_flight(world: &mut World, writer: NodeId, voter: NodeId, third: NodeId) -> Result<()> {
    world.tell(format!("node {} reaches only node {}, whose votes are held up", writer.0, voter.0));
    world.separate(writer, third);
    world.block(voter, writer);
    world.run_for(400);
    world.forget(voter)?;
    world.network.blocked.clear();
    world.run_until_ready(voter);
    world.forget(writer)
}

/// A write is acknowledged while one seat is cut off. One of its two holders then loses its disk, and meets
/// the seat that never had it before the one that does.
fn two_copies_left(world: &mut World, writer: NodeId, voter: NodeId, third: NodeId) -> Result<()> {
    world.tell(format!("node {} is cut off from its group", third.0));
    world.separate(writer, third);
    world.separate(voter, third);
    world.run_until_acknowledged_by(&[writer]);
    let (victim, holder) = if world.rng.r#gen() { (writer, voter) } else { (voter, writer) };
    world.tell(format!("node {} is cut off from its group instead", holder.0));
    world.network.blocked.clear();
    world.separate(holder, victim);
    world.separate(holder, third);
    world.forget(victim)?;
    world.run_until_ready(victim);
    // Allowed only if the victim says that it is ready, which it must not.
    if world.may_lose_data(holder) {
        world.forget(holder)?;
    }
    Ok(())
}
