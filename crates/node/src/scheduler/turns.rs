//! How much slow work of each class runs at once. The rest waits its turn, in the order of arrival.

use std::time::Duration;

use ogv_core::{Result, fail};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::scheduler::errand::unless_abandoned;
use crate::scheduler::tuning::{FILE_LANES, FILE_WAIT, LOADS, ROOM_WAIT, SLOW_JOBS, STAGING_BYTES};

#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Any job off the threads that answer requests. They must not take all the threads that packs are synced on.
    Slow,
    /// Reading a file that is not in memory.
    Load,
    /// A part of a checkout. A burst of them takes half of the cores at most.
    Checkout,
    /// A list of conflicts, which at an old cut may take a core for seconds.
    List,
    /// Finding one conflict by its id. Decisions wait for that, so it does not stand behind lists.
    Find,
    /// Working out what has happened to an author's edits since some cut. It takes a quarter of the cores at most.
    CatchUp,
    /// Searching some files. All searches together take half of the cores at most.
    Search,
    /// Reading packs that are no longer in memory, on an overloaded node.
    Past,
    /// Outlining a held change for a watcher, on an overloaded node.
    News,
    /// Trying a wide change. More at once would only make each so slow that it has to be tried again.
    Trial,
    Digest,
    /// Hashing files ahead of an audit.
    Audit,
    /// Saving and applying a part of a large change, which costs as much as so many bytes of text. Small packs
    /// wait behind it in every view.
    Stage(usize),
    /// Reading the conflicts of the file with this hash, so that one contested file cannot take the node.
    Contest(u8),
}

pub struct Turns {
    classes: [Semaphore; 13],
    files: [Semaphore; FILE_LANES],
}

pub type Turn<'a> = SemaphorePermit<'a>;

impl Turns {
    pub fn new(cores: usize) -> Self {
        let half = cores.div_ceil(2);
        let at_once = [
            SLOW_JOBS,
            LOADS,
            half,
            cores.clamp(2, 3),
            cores.clamp(4, 8),
            half.div_ceil(2),
            half,
            half,
            half,
            cores.max(2),
            1,
            1,
            STAGING_BYTES,
        ];
        Self {
            classes: at_once.map(Semaphore::new),
            files: std::array::from_fn(|_| Semaphore::new(cores.div_ceil(2).min(4))),
        }
    }

    /// Work that clients can pile up is refused after a while.
    pub async fn take(&self, work: Work) -> Result<Turn<'_>> {
        let [slow, load, checkout, list, find, catch_up, search, past, news, trial, digest, audit, stage] =
            &self.classes;
        let (class, count, patience) = match work {
            Work::Slow => (slow, 1, Duration::MAX),
            Work::Load => (load, 1, Duration::MAX),
            Work::Checkout => (checkout, 1, Duration::MAX),
            Work::List => (list, 1, ROOM_WAIT),
            Work::Find => (find, 1, ROOM_WAIT),
            Work::CatchUp => (catch_up, 1, ROOM_WAIT),
            Work::Search => (search, 1, ROOM_WAIT),
            Work::Past => (past, 1, Duration::MAX),
            Work::News => (news, 1, Duration::MAX),
            Work::Trial => (trial, 1, Duration::MAX),
            Work::Digest => (digest, 1, Duration::MAX),
            Work::Audit => (audit, 1, Duration::MAX),
            Work::Stage(bytes) => (stage, bytes.min(STAGING_BYTES) as u32, Duration::MAX),
            Work::Contest(hash) => (&self.files[usize::from(hash) % FILE_LANES], 1, FILE_WAIT),
        };
        match unless_abandoned(timeout(patience, class.acquire_many(count))).await? {
            Ok(turn) => Ok(turn.expect("no semaphore is closed")),
            Err(_) => {
                let doing = if matches!(work, Work::Search) { "searching" } else { "reading conflicts" };
                fail!(Overloaded, "too many are {doing} on this node"; "wait a moment and try again")
            }
        }
    }
}
