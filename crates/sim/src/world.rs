//! A cluster's machines and their clients, moved through time in step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{ClusterId, Layout, NodeId, NodeInfo, Operation, Placement, SecretKey, Signed, SignedLayout};
use ogv_disk::{DiskFaults, MemoryDisk};
use ogv_node::{Node, Tuning};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;

use crate::history::History;
use crate::marking::{Marking, is_marked, unmarked_disk};
use crate::network::Network;
use crate::process::{Pid, Process, Site, Time};

/// How long anything may take once nothing is wrong.
pub const PATIENCE: Time = 60_000;
const APART_NOTED_EVERY: Time = 20;
/// In one run of this many, one or two leaves have the first node's shards. In half as many, every region has leaves
/// with shards of their own.
const WITH_LEAVES: u64 = 4;
/// Nodes, regions and placement. Small ones come more often, as they are cheaper.
#[rustfmt::skip]
const SHAPES: [(usize, usize, Placement); 16] = {
    use Placement::{Global, Regional};
    let usual = (3, 3, Global);
    [
        usual, usual, usual, usual, usual, usual, usual,
        (3, 1, Global), (1, 1, Global), (2, 2, Global), (4, 2, Global), (6, 3, Global), (4, 4, Global),
        (3, 3, Regional), (6, 2, Regional), (4, 2, Regional),
    ]
};

pub struct World {
    pub rng: StdRng,
    pub now: Time,
    /// Messages are delivered this often.
    pub step: Time,
    pub network: Network,
    pub processes: BTreeMap<Pid, Process>,
    next_pid: Pid,
    /// By node.
    pub machines: Vec<Machine>,
    /// One process of clients for each region.
    pub clients: Vec<Pid>,
    /// Every version so far, of which the last may not have reached the cluster yet.
    pub layouts: Vec<SignedLayout>,
    pub genesis: Signed,
    pub admin: SecretKey,
    pub tuning: Tuning,
    /// The regions whose nodes start on the next release.
    pub upgraded: BTreeSet<usize>,
    pub marking: Marking,
    /// Saved packs are on volumes that are not mounted, so views may rightly say that they miss some.
    pub hides_packs: bool,
    pub sound_disk: DiskFaults,
    pub history: Arc<Mutex<History>>,
    pub story: Vec<String>,
    /// With `regional` placement, the moments at which two regions were out of touch.
    pub apart: BTreeMap<(usize, usize), Vec<Time>>,
}

pub struct Machine {
    pub site: Site,
    pub pid: Option<Pid>,
    pub disk: MemoryDisk,
    /// What outlasts a process, and not the machine's power.
    pub memory: MemoryDisk,
    /// An earlier state of the disk.
    pub backup: MemoryDisk,
    /// It has lost data and has not yet made up for it, so its group can lose no more.
    pub harm: Option<Harm>,
    /// Its disk has failed or been damaged at some time, so its view has a right to fail too.
    pub had_disk_trouble: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Harm {
    /// Until it is ready.
    Forgot,
    /// Until it is ready, and its process has counted this many passes of the scrub.
    Rotted { scrubs: f64 },
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (nodes, regions, placement) = SHAPES[rng.gen_range(0..SHAPES.len())];
        let admin = SecretKey::from_seed(rng.r#gen());
        let genesis =
            Operation::genesis(admin.public(), "admin", 0, seed).sign(&admin).expect("a genesis is sound");
        let nodes = (0..nodes).map(|node| describe(node, node % regions));
        let mut layout = Layout::plan(ClusterId(rng.r#gen()), genesis.bytes.clone(), placement, nodes);
        let leaves = if seed.is_multiple_of(WITH_LEAVES) { 2 - seed / WITH_LEAVES / 2 % 2 } else { 0 };
        for _ in 0..leaves {
            let (name, region, address) = describe(layout.nodes.len(), 0);
            layout.nodes.push(NodeInfo { name, region, address, shards: layout.nodes[0].shards });
        }
        if seed % (2 * WITH_LEAVES) == 1 {
            for leaf in 0..2 * regions {
                let (name, region, address) = describe(layout.nodes.len(), leaf % regions);
                layout.nodes.push(NodeInfo { name, region, address, shards: Default::default() });
            }
            layout.spread_shards();
        }
        let mut pick = |choices: [u64; 3]| choices[rng.gen_range(0..3)];
        let tuning = Tuning {
            cache_bytes: pick([1, 20_000, 1 << 30]),
            checkpoint_patches: pick([1, 3, 24]) as u32,
            commit_interval: Duration::from_millis(pick([200, 1000, 10_000])),
            audit_interval: Duration::from_millis(pick([3000, 600_000, 600_000])),
            absence: Duration::from_secs(600),
            feed: ogv_node::FeedTuning {
                cache_bytes: [2000, 1 << 20][(seed / WITH_LEAVES % 2) as usize],
                busy_beat: Duration::from_millis([25, 60][(seed % 11 % 2) as usize]),
                idle_beat: Duration::from_millis(100),
                least_grace: Duration::from_millis([10, 40, 150][(seed % 13 % 3) as usize]),
                probation: Duration::from_millis([0, 1000][(seed % 17 % 2) as usize]),
            },
            ahead_bytes: [1, 1000, 64 << 10][(seed % 7 % 3) as usize],
            cores: 4,
            release: ogv_core::Release::BUILT,
            work_bytes: 1 << 30,
            store: ogv_store::Tuning {
                run_bytes: pick([1, 1500, 128 << 10]) as usize,
                cache_bytes: pick([0, 4000, 1 << 20]) as usize,
                reread_bytes: [0, 4000, 1 << 20][(seed % 3) as usize],
                fetch_bytes: pick([1000, 4000, 1 << 20]) as usize,
                window_bytes: pick([2000, 1 << 20, 1 << 20]) as usize,
                longest_gathering: Duration::from_millis(20),
                catalog_period: Duration::from_millis(pick([300, 2000, 20_000])),
                scrub_pause: Duration::from_millis(1000),
            },
        };
        let (step, slowest_sync, distance) = (pick([5, 10, 20]), pick([0, 10, 60]), pick([5, 30, 70]));
        let mut network = Network::new(StdRng::seed_from_u64(rng.r#gen()));
        network.distance = distance;
        let story = vec![format!(
            "{} nodes in {regions} regions, {placement:?}: {:?}",
            layout.nodes.len(),
            layout.groups
        )];
        let (processes, machines, clients, history) = Default::default();
        Self {
            rng,
            now: 0,
            step,
            network,
            processes,
            next_pid: 0,
            machines,
            clients,
            layouts: vec![layout.sign(&admin)],
            genesis,
            admin,
            tuning,
            upgraded: BTreeSet::new(),
            marking: Marking::default(),
            hides_packs: false,
            sound_disk: DiskFaults {
                slowest_sync: Duration::from_millis(slowest_sync),
                ..DiskFaults::default()
            },
            history,
            story,
            apart: BTreeMap::new(),
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layouts.last().expect("there is a first layout").layout
    }

    pub fn tell(&mut self, event: impl std::fmt::Display) {
        self.story.push(format!("{:7.3} s  {event}", self.now as f64 / 1000.0));
    }

    pub fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }

    pub fn process(&mut self, node: NodeId) -> Option<&mut Process> {
        self.processes.get_mut(&self.machines[usize::from(node.0)].pid?)
    }

    pub fn new_site(&mut self, region: usize) -> Site {
        self.network.regions.push(region);
        self.network.regions.len() - 1
    }

    pub fn new_process(&mut self, site: Site) -> Pid {
        self.next_pid += 1;
        self.processes.insert(self.next_pid, Process::new(site, self.now));
        self.next_pid
    }

    /// Gives the layout's new nodes their machines, and starts them.
    pub fn add_machines(&mut self) -> Result<()> {
        for node in self.layout().ids().skip(self.machines.len()) {
            let region = self.layout().regions().iter().position(|it| *it == self.layout().node(node).region);
            let site = self.new_site(region.expect("a node is in a region"));
            let (disk, backup) = (MemoryDisk::new(self.rng.r#gen()), unmarked_disk(self.rng.r#gen()));
            self.machines.push(Machine {
                site,
                pid: None,
                disk,
                memory: MemoryDisk::new(0),
                backup,
                harm: None,
                had_disk_trouble: false,
            });
            self.start(node)?;
        }
        Ok(())
    }

    /// Starts a node unless it runs. Its configuration may hold any layout that knows of it.
    pub fn start(&mut self, id: NodeId) -> Result<()> {
        let Machine { site, pid: None, disk, .. } = self.machine(id) else { return Ok(()) };
        let (site, disk) = (*site, disk.clone());
        let is_new_disk = is_marked(&disk);
        disk.set_faults(self.sound_disk);
        let (pid, release) = (self.new_process(site), self.release_of(self.network.regions[site]));
        let (born, began) =
            (self.now, self.processes[&pid].runtime.block_on(async { tokio::time::Instant::now() }));
        let layouts: Vec<_> =
            self.layouts.iter().filter(|it| it.layout.nodes.len() > usize::from(id.0)).collect();
        let grant = ogv_core::Body::Grant(ogv_node::node_grant(&self.genesis.id.0));
        let grant = Operation::new(self.genesis.id, self.genesis.id, 0, grant, &[]);
        let config = ogv_node::Config {
            is_new_disk,
            id,
            layout: (*layouts.choose(&mut self.rng).expect("the node is in a layout")).clone(),
            secret: self.genesis.id.0,
            grant: Some(grant.sign(&self.admin)?.bytes),
            disk: Arc::new(disk),
            memory: Some(Arc::new(self.machine(id).memory.clone())),
            network: self.network.socket(pid),
            seed: self.rng.r#gen(),
            tuning: Tuning { release, ..self.tuning.clone() },
            gauges: Arc::new(Vec::new),
            clock: Arc::new(move || born + began.elapsed().as_millis() as u64),
        };
        self.network.addresses.insert(self.layout().node(id).address.clone(), pid);
        let machine = self.machine(id);
        machine.pid = Some(pid);
        if let Some(Harm::Rotted { scrubs }) = &mut machine.harm {
            *scrubs = 1.0;
        }
        let process = self.process(id).expect("it was just made");
        process.release = Some(release);
        process.node = Some(process.runtime.block_on(Node::start(config))?);
        Ok(())
    }

    /// Ends a node's process. Its disk keeps what was written, synced or not.
    pub fn kill(&mut self, node: NodeId) -> Result<()> {
        self.check_alarms(node)?;
        self.note_used_groups(node);
        if let Some(pid) = self.machine(node).pid.take() {
            self.processes.remove(&pid);
        }
        Ok(())
    }

    pub fn cut_power(&mut self, node: NodeId) -> Result<()> {
        let pid = self.machine(node).pid;
        self.network.vanished.extend(pid);
        self.kill(node)?;
        self.machine(node).disk = self.machine(node).disk.after_power_loss();
        self.machine(node).memory = MemoryDisk::new(0);
        Ok(())
    }

    pub fn status(&self, node: NodeId) -> Option<NodeStatus> {
        self.processes.get(&self.machines[usize::from(node.0)].pid?)?.inspect(|node| node.status())
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|status| status.health == Health::Ready)
    }

    /// A view that fails its audit rebuilds itself, which must not hide why it had to.
    pub fn check_alarms(&mut self, node: NodeId) -> Result<()> {
        if !self.machine(node).had_disk_trouble
            && let Some(status) = self.status(node)
        {
            let is_about_view = |alarm: &&String| {
                alarm.contains("view") && !(self.hides_packs && alarm.starts_with("no holder within reach"))
            };
            if let Some(alarm) = status.alarms.iter().find(is_about_view) {
                bail!("Same: node {} has a sound disk, and yet {alarm}", node.0);
            }
        }
        Ok(())
    }

    pub fn step(&mut self) {
        if self.layout().placement == Placement::Regional && self.now % APART_NOTED_EVERY < self.step {
            for regions in self.out_of_touch() {
                self.apart.entry(regions).or_default().push(self.now);
            }
        }
        self.heed_alarms_about_disks();
        self.network.step(self.now, &self.processes);
        for process in self.processes.values_mut().filter(|process| !process.is_paused) {
            process.run(self.now, self.now + self.step);
        }
        self.now += self.step;
    }

    pub fn run_for(&mut self, time: Time) {
        self.run_until(time, |_| false);
    }

    /// Says whether `holds` came true within `limit`.
    pub fn run_until(&mut self, limit: Time, mut holds: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + limit;
        while !holds(self) {
            if self.now >= deadline {
                return false;
            }
            self.step();
        }
        true
    }

    /// Waits until every node is ready, has the last layout, and has applied the same packs.
    pub fn converge(&mut self) -> Result<()> {
        let deadline = self.now + PATIENCE;
        loop {
            let statuses: Vec<NodeStatus> =
                self.layout().members().filter_map(|node| self.status(node)).collect();
            let is_settled = |it: &NodeStatus| {
                (it.health, it.layout_version, &it.cut, it.lag)
                    == (Health::Ready, self.layout().version, &statuses[0].cut, 0)
            };
            if statuses.iter().all(is_settled) {
                return Ok(());
            }
            ensure!(self.now < deadline, "Convergent: the nodes do not settle:{}", self.describe_nodes());
            self.run_for(60);
        }
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        region: usize,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.processes[&self.clients[region]].runtime.spawn(work)
    }

    /// Lets the world run until a client's task has ended.
    pub fn finish<T>(&mut self, what: &str, task: JoinHandle<Result<T>>) -> Result<T> {
        let ended = self.run_until(PATIENCE, |_| task.is_finished());
        ensure!(ended, "Convergent: {what} does not end:{}", self.describe_nodes());
        futures::executor::block_on(task)?.map_err(|cause| cause.context(what.to_owned()))
    }

    fn describe_nodes(&self) -> String {
        let describe = |NodeStatus { node, health, layout_version, cut, lag, alarms, .. }| {
            let cut: Vec<_> = ogv_core::Cut::iter(&cut).map(|last| (last.stream, last.number)).collect();
            format!("\n  node {}: {health:?}, layout {layout_version}, lag {lag}, {cut:?} {alarms:?}", node.0)
        };
        self.layout().members().filter_map(|node| self.status(node)).map(describe).collect()
    }
}

/// A node's name, region and address.
pub fn describe(node: usize, region: usize) -> (String, String, String) {
    (format!("n{node}"), format!("r{region}"), format!("n{node}:1"))
}
