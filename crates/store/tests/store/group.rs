//! One replica group in one process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use ogv_core::api::Health;
use ogv_core::{ClusterId, Code, Cut, Error, Layout, NodeId, Placement, Position, Result};
use ogv_disk::{Disk, DiskFaults, MemoryDisk};
use ogv_store::{Config, Peers, Store, Tuning};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

pub struct Group {
    pub layout: Arc<Layout>,
    pub disks: Vec<MemoryDisk>,
    /// If there are any, each node's machine stays up when its process stops.
    pub memories: Vec<MemoryDisk>,
    stores: Vec<Option<Process>>,
    wires: Arc<Mutex<Wires>>,
    pub tuning: Tuning,
    /// The nodes whose disks no admin has called new.
    pub not_called_new: Vec<u16>,
    /// What each appended pack holds.
    pub written: BTreeMap<Position, Vec<Bytes>>,
}

pub struct Process {
    pub store: Arc<Store>,
    id: u64,
}

struct Wires {
    rng: StdRng,
    listening: BTreeMap<u16, (u64, Weak<Store>)>,
    /// Connections that still lead to a replaced process: from, to.
    stale: BTreeMap<(u16, u16), (u64, Weak<Store>)>,
    /// Processes that can send nothing.
    silenced: BTreeSet<u64>,
    /// From, to.
    cut: BTreeSet<(u16, u16)>,
    /// The share of messages that come seconds late.
    stragglers: f64,
    /// If set, nodes 0 and 1, 0 and 2, and 1 and 2 are so many milliseconds apart, there and back.
    round_trips: Option<[u64; 3]>,
}

struct Wire {
    from: u16,
    process: u64,
    wires: Arc<Mutex<Wires>>,
}

async fn travel(wires: &Mutex<Wires>, process: u64, from: u16, to: u16) {
    let delay = {
        let wires = &mut *wires.lock();
        let longest = if wires.rng.gen_bool(wires.stragglers) { 4000 } else { 10 };
        let lost = wires.silenced.contains(&process) || wires.cut.contains(&(from, to));
        let fixed = wires.round_trips.map(|round_trips| round_trips[usize::from(from + to - 1)] / 2);
        (!lost).then(|| Duration::from_millis(fixed.unwrap_or_else(|| wires.rng.gen_range(1..longest))))
    };
    match delay {
        Some(delay) => sleep(delay).await,
        None => pending().await,
    }
}

impl Peers for Wire {
    fn reconnect(&self, to: NodeId) {
        self.wires.lock().stale.remove(&(self.from, to.0));
    }

    fn call(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let (from, process, wires) = (self.from, self.process, self.wires.clone());
        Box::pin(async move {
            travel(&wires, process, from, to.0).await;
            let listener = {
                let wires = wires.lock();
                let listener = wires.stale.get(&(from, to.0)).or(wires.listening.get(&to.0));
                listener.and_then(|(id, store)| Some((*id, store.upgrade()?)))
            };
            let (callee, store) = listener.ok_or(Error::new(Code::Unavailable, "refused"))?;
            let reply = store.handle(NodeId(from), message).await;
            drop(store);
            travel(&wires, callee, to.0, from).await;
            reply
        })
    }
}

pub fn layout(seats: u16, copies: u16) -> Layout {
    let nodes = (0..seats + copies).map(|id| (format!("n{id}"), "r".into(), String::new()));
    let mut layout = Layout::plan(ClusterId(1), Bytes::new(), Placement::Global, nodes);
    let (copies, seats) = ((seats..seats + copies).map(NodeId).collect(), (0..seats).map(NodeId).collect());
    layout.groups = vec![ogv_core::Group { seats, copies, retired: false }];
    layout
}

impl Group {
    pub fn stopped(seed: u64, layout: Layout) -> Self {
        let (listening, stale, silenced, cut) = Default::default();
        let wires = Wires {
            rng: StdRng::seed_from_u64(seed),
            listening,
            stale,
            silenced,
            cut,
            stragglers: 0.0,
            round_trips: None,
        };
        let tuning = Tuning {
            run_bytes: 300,
            cache_bytes: 1000,
            reread_bytes: 0,
            fetch_bytes: 400,
            window_bytes: 20_000,
            longest_gathering: Duration::from_millis(20),
            catalog_period: Duration::from_millis(700),
            scrub_pause: Duration::from_secs(1),
        };
        Self {
            disks: layout.ids().map(|id| MemoryDisk::new(seed + u64::from(id.0))).collect(),
            memories: Vec::new(),
            stores: layout.ids().map(|_| None).collect(),
            layout: Arc::new(layout),
            wires: Arc::new(Mutex::new(wires)),
            tuning,
            written: BTreeMap::new(),
            not_called_new: Vec::new(),
        }
    }

    pub async fn new(seed: u64, seats: u16, copies: u16) -> Self {
        Self::with_memories(seed, seats, copies, false).await
    }

    pub async fn with_memories(seed: u64, seats: u16, copies: u16, has_them: bool) -> Self {
        let mut group = Self::stopped(seed, layout(seats, copies));
        group.memories.extend((0..seats + copies).filter(|_| has_them).map(|_| MemoryDisk::new(0)));
        (0..seats + copies).for_each(|node| group.start(node));
        group.settle().await;
        group
    }

    pub fn config(&self, node: u16) -> Config {
        let (disk, seed) = (self.disks[usize::from(node)].clone(), self.wires.lock().rng.r#gen());
        disk.set_faults(DiskFaults { slowest_sync: Duration::from_millis(4), ..DiskFaults::default() });
        let peers = Arc::new(Wire { from: node, process: seed, wires: self.wires.clone() });
        Config {
            me: NodeId(node),
            layout: self.layout.clone(),
            disk: Arc::new(disk),
            memory: self.memories.get(usize::from(node)).map(|it| Arc::new(it.clone()) as _),
            peers,
            seed,
            is_new_disk: !self.not_called_new.contains(&node),
        }
    }

    pub fn start(&mut self, node: u16) {
        let config = self.config(node);
        let (id, store) = (config.seed, Store::start_tuned(config, self.tuning).unwrap());
        self.wires.lock().listening.insert(node, (id, Arc::downgrade(&store)));
        self.stores[usize::from(node)] = Some(Process { store, id });
    }

    /// Cuts a node's power. The process that it returns can be woken, as if it had only been paused.
    pub fn stop(&mut self, node: u16) -> Process {
        let process = self.stores[usize::from(node)].take().expect("it runs");
        let mut wires = self.wires.lock();
        wires.listening.remove(&node);
        wires.silenced.insert(process.id);
        self.disks[usize::from(node)] = self.disks[usize::from(node)].after_power_loss();
        if let Some(memory) = self.memories.get_mut(usize::from(node)) {
            let old = std::mem::replace(memory, MemoryDisk::new(0));
            old.list("")
                .unwrap()
                .iter()
                .for_each(|it| memory.replace(it, &old.read(it).unwrap().unwrap()).unwrap());
        }
        process
    }

    pub fn wake(&self, process: &Process) {
        self.wires.lock().silenced.remove(&process.id);
    }

    pub fn keep_connection(&self, from: u16, to: &Process) {
        let link = (from, to.store.stream().writer().0);
        self.wires.lock().stale.insert(link, (to.id, Arc::downgrade(&to.store)));
    }

    pub fn restart_on(&mut self, node: u16, disk: MemoryDisk) -> Process {
        let old = self.stop(node);
        self.disks[usize::from(node)] = disk;
        self.start(node);
        old
    }

    pub fn store(&self, node: u16) -> &Arc<Store> {
        &self.stores[usize::from(node)].as_ref().expect("it runs").store
    }

    pub fn running(&self) -> impl Iterator<Item = &Arc<Store>> {
        self.stores.iter().flatten().map(|process| &process.store)
    }

    pub fn cut(&self, links: &[(u16, u16)]) {
        self.wires.lock().cut = links.iter().copied().collect();
    }

    pub fn set_stragglers(&self, share: f64) {
        self.wires.lock().stragglers = share;
    }

    /// Three seats in three regions, with the usual tuning.
    pub async fn far_apart(seed: u64, longest_gathering: Duration) -> Self {
        let mut group = Self::stopped(seed, layout(3, 0));
        group.tuning = Tuning { longest_gathering, ..Tuning::default() };
        group.wires.lock().round_trips = Some([60, 100, 150]);
        (0..3).for_each(|node| group.start(node));
        group.settle().await;
        group
    }

    pub async fn append_to(&mut self, store: &Store) -> Result<Position> {
        store.writable().await?;
        let count = self.written.len();
        let ops: Vec<Bytes> =
            (0..count % 4).map(|op| format!("op {count}.{op} ").repeat(1 + count % 9).into()).collect();
        let position = store.append(Cut::default(), ops.clone())?;
        self.written.insert(position, ops);
        Ok(position)
    }

    pub async fn append(&mut self, node: u16) -> Result<Position> {
        self.append_to(&self.store(node).clone()).await
    }

    /// Appends some packs, and waits until the last is saved.
    pub async fn save(&mut self, node: u16, packs: usize) -> Position {
        let mut last = Position::default();
        for _ in 0..packs {
            last = self.append(node).await.unwrap();
        }
        self.store(node).saved(last).await.unwrap();
        last
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !holds(self) {
            let states =
                || self.running().map(|it| (it.health(), it.frontier(), it.alarms())).collect::<Vec<_>>();
            assert!(Instant::now() < deadline, "never {what}: {:#?}", states());
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Waits until all that run are ready, have no alarm, and agree.
    pub async fn settle(&self) {
        self.until("settled", |group| {
            let frontier = group.running().next().unwrap().frontier();
            group
                .running()
                .all(|it| it.health() == Health::Ready && it.frontier() == frontier && it.alarms().is_empty())
        })
        .await
    }

    /// Waits until the scrub has been over all of a node's logs, and left them sound.
    pub async fn scrubbed(&self, node: u16) {
        let passes = |group: &Self| group.metric(node, "store_scrubs_total");
        let before = passes(self);
        self.until("scrubbed", |group| passes(group) >= before + 2.0).await
    }

    pub fn metric(&self, node: u16, name: &str) -> f64 {
        self.store(node).metrics().iter().find(|(it, _)| *it == name).unwrap().1
    }

    /// Reads all of a cut from a node, and compares it with what was appended.
    pub async fn assert_holds(&self, node: u16, cut: impl IntoIterator<Item = Position>) {
        for Position { stream, number: last } in cut {
            let mut next = 1;
            while next <= last {
                let packs = self.store(node).read(stream, next..last + 1, 700).await.unwrap();
                assert!(!packs.is_empty(), "node {node} lacks pack {next} of {stream:?}");
                for pack in packs {
                    assert_eq!(pack.position, Position { stream, number: next });
                    assert_eq!(pack.ops, self.written[&pack.position]);
                    next += 1;
                }
                assert!(next <= last + 1);
            }
        }
    }
}
