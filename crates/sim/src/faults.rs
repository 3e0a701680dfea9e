//! Faults, at random. Any number of nodes may stop, stall or be cut off; a group loses data on one at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::{NodeId, Placement};
use ogv_disk::DiskFaults;
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::task::JoinHandle;

use crate::marking::unmarked_disk;
use crate::process::Pid;
use crate::world::{Harm, Machine, World, describe};

const MOST_NODES: usize = 7;

pub struct Nemesis {
    admin: Client,
    /// Old processes of nodes that have been replaced.
    pub replaced: Vec<Pid>,
    /// Whether it also stops the clients for seconds, so that what they send is late.
    pub pauses_clients: bool,
    changing_layout: Option<JoinHandle<Result<()>>>,
}

impl World {
    pub fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.gen_range(0..self.machines.len() as u16))
    }

    /// The other seats of a node's group.
    pub fn mates(&self, node: NodeId) -> Vec<NodeId> {
        let seats =
            self.layout().seat_of(node).into_iter().flat_map(|group| &self.layout().groups[group].seats);
        seats.copied().filter(|seat| *seat != node).collect()
    }

    fn scrubs(&self, node: NodeId) -> f64 {
        self.status(node).map_or(0.0, |status| status.metrics["store_scrubs_total"])
    }

    /// Whether the promises still hold if this node loses what it has.
    pub fn may_lose_data(&mut self, node: NodeId) -> bool {
        let mates = self.mates(node);
        let is_whole = |&mate: &NodeId| {
            let has_healed = match self.machine(mate).harm {
                None => true,
                Some(Harm::Forgot) => self.is_ready(mate),
                Some(Harm::Rotted { scrubs }) => self.is_ready(mate) && self.scrubs(mate) >= scrubs,
            };
            self.machine(mate).harm.take_if(|_| has_healed);
            has_healed
        };
        mates.iter().all(is_whole) && (!mates.is_empty() || self.layout().seat_of(node).is_none())
    }

    /// Gives a node that does not run an empty disk, or an earlier state of its own.
    pub fn lose_disk(&mut self, node: NodeId) {
        let (is_empty, seed) = self.rng.r#gen();
        self.tell(format!("node {} gets an {} disk", node.0, if is_empty { "empty" } else { "old" }));
        let machine = self.machine(node);
        machine.disk = if is_empty { unmarked_disk(seed) } else { machine.backup.after_power_loss() };
        machine.harm = Some(Harm::Forgot);
    }

    pub fn block(&mut self, from: NodeId, to: NodeId) {
        let sites = (self.machine(from).site, self.machine(to).site);
        self.network.blocked.insert(sites);
    }

    pub fn separate(&mut self, one: NodeId, other: NodeId) {
        self.block(one, other);
        self.block(other, one);
    }

    /// Each region with another that cannot hear all of it: a link is cut, or a node does not run.
    pub fn out_of_touch(&self) -> BTreeSet<(usize, usize)> {
        let runs =
            |it: &Machine| it.pid.and_then(|pid| self.processes.get(&pid)).is_some_and(|it| !it.is_paused);
        let pairs = self.machines.iter().flat_map(|one| self.machines.iter().map(move |other| (one, other)));
        pairs
            .filter(|(one, other)| !runs(one) || self.network.blocked.contains(&(one.site, other.site)))
            .map(|(one, other)| (self.network.regions[one.site], self.network.regions[other.site]))
            .filter(|(one, other)| one != other)
            .flat_map(|(one, other)| [(one, other), (other, one)])
            .collect()
    }

    fn partition(&mut self) {
        let (regions, node) = (self.network.regions.clone(), self.any_node());
        let (site, kind) = (self.machine(node).site, self.rng.gen_range(0..5));
        let pairs = (0..regions.len()).flat_map(|from| (0..regions.len()).map(move |to| (from, to)));
        let pairs = pairs.filter(|&(from, to)| match kind {
            _ if from == to => false,
            0 => (regions[from] == regions[site]) != (regions[to] == regions[site]),
            1 => from == site || to == site,
            2 => from == site,
            3 => to == site,
            _ => self.rng.gen_bool(0.2),
        });
        self.network.blocked = pairs.collect();
        let what = ["'s region is cut off", " is cut off", " cannot send", " cannot receive"].get(kind);
        self.tell(what.map_or(format!("links are cut: {:?}", self.network.blocked), |it| {
            format!("node {}{it}", node.0)
        }));
    }

    /// Long enough for the sides to give up on each other, and to land rival changes if they may.
    pub fn perhaps_cut_for_long(&mut self) -> Result<()> {
        let chance = if self.layout().placement == Placement::Regional { 0.6 } else { 0.2 };
        if self.layout().regions().len() == 1 || !self.rng.gen_bool(chance) {
            return Ok(());
        }
        if self.rng.gen_bool(0.7) {
            self.mend()?;
            self.run_for(1500);
        }
        let (regions, node) = (self.network.regions.clone(), self.any_node());
        let (alone, time) = (regions[self.machine(node).site], self.rng.gen_range(7000..14_000));
        let pairs = (0..regions.len()).flat_map(|from| (0..regions.len()).map(move |to| (from, to)));
        self.network.blocked =
            pairs.filter(|&(from, to)| (regions[from] == alone) != (regions[to] == alone)).collect();
        self.tell(format!("node {}'s region is cut off for {time} ms", node.0));
        self.history.lock().count("long cuts");
        self.run_for(time);
        Ok(())
    }

    fn harm_disk(&mut self, node: NodeId) {
        let (mut faults, kind) = (self.sound_disk, self.rng.gen_range(0..3));
        match kind {
            0 => faults.full = true,
            1 => faults.failing = true,
            _ => faults = DiskFaults { slowest_sync: Duration::from_secs(3), ..faults },
        }
        self.machine(node).had_disk_trouble |= kind < 2;
        self.machine(node).disk.set_faults(faults);
        self.tell(format!("node {}'s disk is {}", node.0, ["full", "failing", "slow"][kind]));
    }

    fn corrupt(&mut self, node: NodeId) {
        let prefix =
            if self.may_lose_data(node) { ["", "packs/"][self.rng.gen_range(0..2)] } else { "views/" };
        let scrubs = self.scrubs(node) + 2.0;
        for _ in 0..self.rng.gen_range(1..6) {
            let Some(file) = self.machine(node).disk.corrupt(prefix) else { return };
            self.tell(format!("a byte changes in node {}'s {file}", node.0));
            self.machine(node).had_disk_trouble = true;
            if file.starts_with("packs/") {
                self.machine(node).harm = Some(Harm::Rotted { scrubs });
            }
        }
    }

    fn pause_clients(&mut self) {
        let (region, time) = (self.rng.gen_range(0..self.clients.len()), self.rng.gen_range(300..4000));
        self.tell(format!("the clients of region {region} are paused for {time} ms"));
        for (is_paused, time) in [(true, time), (false, 0)] {
            self.processes.entry(self.clients[region]).and_modify(|process| process.is_paused = is_paused);
            self.run_for(time);
        }
    }

    /// Starts and wakes every node, and mends the disks and the network.
    pub fn mend(&mut self) -> Result<()> {
        self.tell("all is mended");
        self.network.blocked.clear();
        self.network.stragglers = 0.0;
        self.machines.iter().for_each(|machine| machine.disk.set_faults(self.sound_disk));
        self.processes.values_mut().for_each(|process| process.is_paused = false);
        self.layout().ids().try_for_each(|node| self.start(node))
    }
}

impl Nemesis {
    pub fn new(admin: Client) -> Self {
        Self { admin, replaced: Vec::new(), pauses_clients: false, changing_layout: None }
    }

    pub fn strike(&mut self, world: &mut World) -> Result<()> {
        for _ in 0..world.rng.gen_range(2..9) {
            let longest_calm = [50, 400, 1200][world.rng.gen_range(0..3)];
            let calm = world.rng.gen_range(0..longest_calm);
            world.run_for(calm);
            self.any_fault(world)?;
            if self.pauses_clients && world.rng.gen_bool(0.3) {
                world.pause_clients();
            }
            let node = world.any_node();
            if world.machine(node).harm.is_none() {
                world.machine(node).backup = world.machine(node).disk.after_power_loss();
            }
        }
        let calm = world.rng.gen_range(0..1500);
        world.run_for(calm);
        Ok(())
    }

    pub fn any_fault(&mut self, world: &mut World) -> Result<()> {
        let node = world.any_node();
        match world.rng.gen_range(0..26) {
            0 | 1 => {
                world.tell(format!("node {} is killed", node.0));
                world.kill(node)?;
            }
            2 | 3 => {
                world.tell(format!("node {} loses power", node.0));
                world.cut_power(node)?;
            }
            4 | 5 if world.may_lose_data(node) => {
                let memory = world.machine(node).memory.clone();
                world.cut_power(node)?;
                world.lose_disk(node);
                // Every other time, the machine has stayed up.
                if world.story.len().is_multiple_of(2) {
                    world.machine(node).memory = memory;
                }
            }
            6 => {
                world.tell(format!("node {} is paused", node.0));
                world.process(node).into_iter().for_each(|process| process.is_paused = true);
                return Ok(());
            }
            7..10 => world.partition(),
            10 | 11 => world.harm_disk(node),
            12 | 13 => world.corrupt(node),
            14 => {
                world.tell("connections are reset, and messages straggle");
                world.network.reset(0.5);
                world.network.stragglers = 0.02;
            }
            15 | 16 => self.change_layout(world)?,
            17..23 => return self.hard_order(world, node),
            _ => world.mend()?,
        }
        if world.machine(node).pid.is_none() && world.rng.gen_bool(0.7) {
            world.tell(format!("node {} starts", node.0));
            world.start(node)?;
        }
        Ok(())
    }

    /// One change at a time, as an admin would make them, but with no regard for the faults.
    fn change_layout(&mut self, world: &mut World) -> Result<()> {
        if self.changing_layout.as_ref().is_some_and(|task| !task.is_finished()) {
            return Ok(());
        }
        self.finish_layout(world)?;
        let mut layout = world.layout().clone();
        layout.version += 1;
        let (nodes, regions, seats) =
            (layout.nodes.len(), layout.regions().len(), layout.groups[0].seats.len());
        let active = || (0..layout.groups.len()).filter(|&group| !layout.groups[group].retired);
        let retiring = active().choose(&mut world.rng).filter(|_| active().count() > 1 && world.rng.r#gen());
        if let Some(group) = retiring {
            world.tell(format!("group {group} is retired"));
            layout.groups[group].retired = true;
        } else if nodes + seats <= MOST_NODES && world.rng.gen_bool(0.8) {
            let region = |seat| if layout.placement == Placement::Regional { 0 } else { seat % regions };
            layout.add_nodes(Vec::from_iter((0..seats).map(|seat| describe(nodes + seat, region(seat)))));
            if world.rng.r#gen() {
                layout.spread_shards();
            }
            world.tell(format!("{seats} nodes are added: {:?}", layout.groups));
        } else {
            let node = world.any_node();
            let region = layout.node(node).region.clone();
            let other = layout.in_region(&region).choose(&mut world.rng).expect("the node itself is there");
            world.tell(format!("nodes {} and {} swap shards", node.0, other.0));
            let shards = layout.node(node).shards;
            layout.nodes[usize::from(node.0)].shards =
                std::mem::replace(&mut layout.nodes[usize::from(other.0)].shards, shards);
        }
        let (signed, admin) = (layout.sign(&world.admin), self.admin.clone());
        world.layouts.push(signed.clone());
        self.changing_layout = Some(world.spawn(0, async move {
            // A disk that is full or failing refuses the change, and the admin tries again.
            while let Err(error) = admin.set_layout(signed.clone()).await {
                anyhow::ensure!(error.retryable() || error.code == ogv_core::Code::Io, error);
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            Ok(())
        }));
        world.add_machines()
    }

    fn finish_layout(&mut self, world: &mut World) -> Result<()> {
        self.changing_layout.take().map_or(Ok(()), |task| world.finish("changing the layout", task))
    }

    /// Replaced processes wake too, and stay.
    pub fn heal(&mut self, world: &mut World) -> Result<()> {
        world.mend()?;
        self.finish_layout(world)
    }

    /// What was acknowledged must be on the disks, and not only in memory or on one of them.
    pub fn last_blow(&mut self, world: &mut World) -> Result<()> {
        self.replaced.drain(..).for_each(|pid| drop(world.processes.remove(&pid)));
        if world.rng.gen_bool(0.2) {
            let node = world.any_node();
            world.blackout(world.layout().ids().collect(), node)?;
        }
        Ok(())
    }
}
