//! One node, as a store and a view, over any disk and network: the server and the simulator run the same code.
//!
//! An operation comes in through `requests`, is checked and sealed in `write`, and is saved by `ogv_store`.
//! `feed` brings it to each of the `views` that needs it, and `read` answers from those.

mod cluster;
mod feed;
mod read;
mod requests;
mod views;
mod write;

use std::sync::Arc;
use std::time::Duration;

use ogv_core::{NodeId, ReceiptKey, Result, Signed, SignedLayout};
use ogv_disk::Disk;
use ogv_net::Network;
use ogv_store::Store;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::peers::Peers;
use crate::cluster::status::Vitals;
use crate::cluster::topology::Topology;
use crate::feed::source::{ALL_CUTTERS, Decoded, FEEDS};
use crate::feed::standin::StandIn;
use crate::requests::limiter::Limiter;
use crate::requests::toll::Toll;
use crate::views::keeper::Views;
use crate::write::packer::Packer;

/// Figures about the process, for [`Node::status`].
pub type Gauges = Arc<dyn Fn() -> Vec<(String, f64)> + Send + Sync>;

pub struct Config {
    pub id: NodeId,
    /// A newer layout on the disk takes its place.
    pub layout: SignedLayout,
    /// Shared by the cluster's nodes.
    pub secret: [u8; 32],
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    /// Fresh randomness for each start.
    pub seed: [u8; 32],
    pub tuning: Tuning,
    pub gauges: Gauges,
}

/// None of these changes an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Memory for reduced files.
    pub cache_bytes: u64,
    /// The fewest patches between two checkpoints of a file.
    pub checkpoint_patches: u32,
    /// How often the view is committed, which bounds what a restart applies again.
    pub commit_interval: Duration,
    /// How often, on average, this node compares its digests with the other regions'.
    pub audit_interval: Duration,
    /// Memory for the slices that a leader keeps for its followers.
    pub relay_bytes: usize,
    /// So much of one stream's slices, if they come together, is worked on by another thread before it is applied.
    pub ahead_bytes: usize,
    /// Parts of checkouts that are read at once. A burst of them takes no more cores than this.
    pub checkout_jobs: usize,
    pub store: ogv_store::Tuning,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            checkpoint_patches: 24,
            commit_interval: Duration::from_secs(20),
            audit_interval: Duration::from_secs(1800),
            relay_bytes: 32 << 20,
            ahead_bytes: 64 << 10,
            checkout_jobs: 2,
            store: Default::default(),
        }
    }
}

pub struct Node {
    id: NodeId,
    genesis: Arc<Signed>,
    receipts: ReceiptKey,
    tuning: Tuning,
    disk: Arc<dyn Disk>,
    peers: Arc<Peers>,
    store: Arc<Store>,
    packer: Packer,
    decoded: Decoded,
    stand_in: StandIn,
    feeding: tokio::sync::Semaphore,
    cutting: tokio::sync::Semaphore,
    staging: tokio::sync::Semaphore,
    checking_out: tokio::sync::Semaphore,
    views: Views,
    limiter: Arc<Limiter>,
    toll: Toll,
    vitals: Vitals,
    random: Mutex<StdRng>,
    /// Held while the layout is replaced.
    adopting: tokio::sync::Mutex<()>,
    /// When the node last set out to learn of new grants, and whether it heard of all.
    asked_for_keys: tokio::sync::Mutex<Option<(tokio::time::Instant, bool)>>,
}

impl Node {
    /// Starts the node's tasks, and returns before it has caught up.
    pub async fn start(config: Config) -> Result<Arc<Node>> {
        let Config { id, layout, secret, disk, network, seed, tuning, gauges } = config;
        let mut random = StdRng::from_seed(seed);
        let topology = Topology::load(id, layout, &*disk)?;
        let genesis = Arc::new(Signed::decode(topology.layout().genesis.clone())?);
        let layout = Arc::new(topology.layout().clone());
        let peers = Arc::new(Peers::new(id, network, topology));
        let store = ogv_store::Config {
            me: id,
            layout,
            disk: disk.clone(),
            peers: peers.clone(),
            seed: random.r#gen(),
        };
        let (packer, queue) = Packer::new();
        let node = Arc::new(Node {
            id,
            genesis,
            receipts: ReceiptKey(blake3::derive_key("ogv 1 receipts", &secret)),
            disk,
            peers,
            store: Store::start_tuned(store, tuning.store)?,
            checking_out: tokio::sync::Semaphore::new(tuning.checkout_jobs),
            tuning,
            packer,
            decoded: Decoded::default(),
            stand_in: Default::default(),
            staging: tokio::sync::Semaphore::new(write::admit::STAGING_BYTES),
            feeding: tokio::sync::Semaphore::new(FEEDS),
            cutting: tokio::sync::Semaphore::new(ALL_CUTTERS),
            views: Views::default(),
            limiter: Arc::default(),
            toll: Default::default(),
            vitals: Vitals::new(gauges),
            random: Mutex::new(random),
            adopting: Default::default(),
            asked_for_keys: Default::default(),
        });
        tokio::spawn(node.clone().pack(queue));
        tokio::spawn(node.clone().keep_views());
        tokio::spawn(node.clone().keep_auditing());
        Ok(node)
    }

    pub fn layout(&self) -> Arc<SignedLayout> {
        self.topology().signed.clone()
    }

    fn topology(&self) -> Arc<Topology> {
        self.peers.topology()
    }

    fn random(&self) -> u64 {
        self.random.lock().r#gen()
    }
}

/// Work on more bytes than this leaves the threads that answer requests.
const INLINE_BYTES: usize = 128 << 10;

/// Runs `work` in place if it is about few `bytes`, which spares two hand-overs between threads.
async fn sized<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { ogv_disk::blocking(work).await }
}
