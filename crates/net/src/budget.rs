//! The memory that a process's work in hand may take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::{Result, error};
use tokio::sync::{Mutex, Notify};

/// Counts the bytes of requests, of the work on them, and of answers until they are sent.
pub struct Budget {
    /// Its room while nothing narrows that.
    pub full_room: usize,
    room: AtomicUsize,
    used: AtomicUsize,
    /// What each [`Need`] has of that, and what has been charged.
    held: [AtomicUsize; NEEDS],
    charged: AtomicUsize,
    /// One for each need. Whoever holds it is the next to be served.
    queues: [Mutex<()>; NEEDS],
    freed: Notify,
}

const NEEDS: usize = Need::Small as usize + 1;

/// A kind of work. One call may hold a lease of each kind at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A large request of a client, or the work on a large answer.
    Bulk,
    /// The operations of a large request, decoded.
    Decoded,
    /// This node's share of such work, for another node.
    Part,
    /// A large answer that has not been sent yet.
    Answer,
    /// What a download has fetched ahead. It goes on only while there is room for the answers with its chunks.
    Download,
    /// A large file that is being put together from ranges.
    Joined,
    /// The files and the work of branches that a client inside the node keeps.
    Kept,
    /// A small request.
    Small,
}

impl Need {
    /// How much of the budget it may fill. Each leaves room for those that it waits for.
    fn quarters(self) -> usize {
        match self {
            Need::Bulk | Need::Joined => 2,
            Need::Decoded | Need::Part | Need::Answer | Need::Download | Need::Kept => 3,
            Need::Small => 4,
        }
    }
}

/// Bytes of a [`Budget`], until it is dropped.
pub struct Lease {
    budget: Arc<Budget>,
    need: Option<Need>,
    bytes: usize,
}

impl Budget {
    pub fn new(room: usize) -> Arc<Self> {
        let (used, held, charged, queues, freed) = Default::default();
        Arc::new(Self { full_room: room, room: AtomicUsize::new(room), used, held, charged, queues, freed })
    }

    pub fn room(&self) -> usize {
        self.room.load(Relaxed)
    }

    /// Leases that have been given stand.
    pub fn set_room(&self, room: usize) {
        if self.room.swap(room, Relaxed) < room {
            self.freed.notify_waiters();
        }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// `None` if there is no room now. What is larger than all of the room is let in when little else is.
    ///
    /// A call may be all that keeps out its own next lease, and then waiting would never end. So other kinds of lease count
    /// against such a lease only once its own kind has some of the room.
    pub fn try_lease(self: &Arc<Self>, need: Need, bytes: usize) -> Option<Lease> {
        let (room, held) = (self.room(), &self.held[need as usize]);
        let share = room / 4 * need.quarters();
        let fits = |used: usize| (used + bytes.min(share / 2) <= share).then_some(used + bytes);
        if held.fetch_add(bytes, Relaxed) < room / 16 && self.charged.load(Relaxed) < share {
            self.used.fetch_add(bytes, Relaxed);
        } else if self.used.fetch_update(Relaxed, Relaxed, fits).is_err() {
            held.fetch_sub(bytes, Relaxed);
            return None;
        }
        Some(Lease { budget: self.clone(), need: Some(need), bytes })
    }

    /// Room for an answer that is built. To wait for it would keep the answer in memory, uncounted.
    pub fn for_answer(self: &Arc<Self>, bytes: usize) -> Result<Lease> {
        self.lease_now(Need::Answer, bytes)
    }

    pub fn lease_now(self: &Arc<Self>, need: Need, bytes: usize) -> Result<Lease> {
        self.try_lease(need, bytes).ok_or_else(
            || error!(Overloaded, "this node has too many large answers to send"; "wait a moment and try again"),
        )
    }

    /// Waits for room, behind those with the same need that came first.
    pub async fn lease(self: &Arc<Self>, need: Need, bytes: usize) -> Lease {
        let _first = self.queues[need as usize].lock().await;
        loop {
            let freed = self.freed.notified();
            match self.try_lease(need, bytes) {
                Some(lease) => return lease,
                None => freed.await,
            }
        }
    }

    /// Counts memory that is taken already, whether or not there was room.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Lease {
        self.used.fetch_add(bytes, Relaxed);
        self.charged.fetch_add(bytes, Relaxed);
        Lease { budget: self.clone(), need: None, bytes }
    }
}

impl Lease {
    /// Keeps the lease for as long as any part of `bytes` lives.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Leased(Bytes, #[expect(dead_code)] Lease);
        impl AsRef<[u8]> for Leased {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Leased(bytes, self))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
        let own = self.need.map_or(&self.budget.charged, |need| &self.budget.held[need as usize]);
        own.fetch_sub(self.bytes, Relaxed);
        self.budget.freed.notify_waiters();
    }
}

#[tokio::test]
async fn bulk_waits_its_turn_and_leaves_room_for_small_requests() {
    let budget = Budget::new(1000);
    let huge = budget.lease(Need::Bulk, 700).await.attach(Bytes::from_static(b"answer"));
    let mut next = std::pin::pin!(budget.lease(Need::Bulk, 100));
    assert!(futures::poll!(&mut next).is_pending());
    assert!(budget.try_lease(Need::Small, 300).is_some());
    // The first lease of a kind is let in whatever its size. From a sixteenth of the room on, all others count.
    let small = budget.try_lease(Need::Small, 1000 / 16).unwrap();
    assert!(budget.try_lease(Need::Small, 238).is_some() && budget.try_lease(Need::Small, 239).is_none());
    drop((huge, small));
    let _next = next.await;
    assert_eq!(budget.used(), 100);
}

#[test]
fn a_call_does_not_keep_out_its_own_next_lease() {
    let (budget, needs) =
        (Budget::new(1000), [Need::Bulk, Need::Small, Need::Decoded, Need::Part, Need::Answer]);
    let _held = needs.map(|need| budget.try_lease(need, 900).unwrap());
    assert!(needs.iter().all(|&need| budget.try_lease(need, 1).is_none()));
}
