//! Pack logs and their replication: the truth of a cluster, from which everything else is derived.
//!
//! `replica` decides, and never sees a disk, a network or a clock. [`Store`] does what it says.

mod catalog;
mod labels;
mod log;
pub mod message;
mod packing;
mod recent;
mod record;
mod replica;
mod restore;
mod store;
mod tally;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ogv_core::{Layout, NodeId, Result};
use ogv_disk::Disk;
pub use record::Record;
pub use replica::{AsOf, Assurance, Doubt};
pub use restore::Restorer;
pub use store::{Currency, Store};

/// Carries a message to another node's [`Store::handle`], and its answer back. Calls may be lost, delayed
/// for ever or handled out of order. Dropping the future cancels the call.
pub trait Peers: Send + Sync {
    fn call(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>>;

    /// The same, by a connection of its own, so that no other call waits behind a large answer.
    fn call_for_bulk(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        self.call(to, message)
    }

    /// Whether part of a large message has just passed, on the connection for `bulk` calls or the usual one.
    fn is_transferring(&self, _with: NodeId, _bulk: bool) -> bool {
        false
    }

    /// Makes later calls go by a new connection, as the address may lead to another process by now.
    fn reconnect(&self, _to: NodeId) {}

    /// Another node's layout has this version, which is not this store's.
    fn layout_differs(&self, _node: NodeId, _version: u64) {}
}

pub struct Config {
    pub me: NodeId,
    pub layout: Arc<Layout>,
    pub disk: Arc<dyn Disk>,
    /// A place that outlasts the process, and that is never put back to an earlier state, as the machine's memory is not.
    /// With it, a seat that restarts can tell that its disk is current.
    pub memory: Option<Arc<dyn Disk>>,
    pub peers: Arc<dyn Peers>,
    /// Fresh randomness, never used for an earlier start.
    pub seed: u64,
    /// An admin has said that `disk` is new. Empty disks alone found no group, as they may be volumes that are not mounted.
    pub is_new_disk: bool,
}

/// Sizes and periods. Tests shrink them, to reach in a few packs what takes a real store thousands.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Packs are compressed together until they come to this much.
    pub run_bytes: usize,
    /// Decoded packs kept in memory: the newest, and older ones while those are asked for.
    pub cache_bytes: usize,
    pub reread_bytes: usize,
    /// Asked for in one call while catching up.
    pub fetch_bytes: usize,
    /// Own packs that are not saved yet; also what may wait for the disk, or for one peer.
    pub window_bytes: usize,
    /// Pushes that no acknowledgement waits for are spaced by an eighth of their round trip, up to this.
    pub longest_gathering: Duration,
    /// A restart scans what was written in about this long.
    pub catalog_period: Duration,
    /// Between two passes of the scrub.
    pub scrub_pause: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            run_bytes: 64 << 10,
            cache_bytes: 16 << 20,
            reread_bytes: 256 << 20,
            fetch_bytes: 4 << 20,
            window_bytes: 32 << 20,
            longest_gathering: Duration::from_millis(20),
            catalog_period: Duration::from_secs(2),
            scrub_pause: Duration::from_secs(600),
        }
    }
}
