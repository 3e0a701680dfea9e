//! The memory that a process's work in hand may take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use tokio::sync::{Mutex, Notify};

/// Counts the bytes of requests, of the work on them, and of answers until they are sent.
pub struct Budget {
    room: AtomicUsize,
    used: AtomicUsize,
    /// One for each [`Need`]. Whoever holds it is the next to be served.
    queues: [Mutex<()>; 3],
    freed: Notify,
}

/// How much of the budget a kind of work may fill. Each leaves room for those that it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A large request or answer of a client.
    Bulk,
    /// This node's share of such work, for another node.
    Part,
    /// A small request.
    Small,
}

/// Bytes of a [`Budget`], until it is dropped.
pub struct Lease {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Budget {
    pub fn new(room: usize) -> Arc<Self> {
        let (used, queues, freed) = Default::default();
        Arc::new(Self { room: AtomicUsize::new(room), used, queues, freed })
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
    pub fn try_lease(self: &Arc<Self>, need: Need, bytes: usize) -> Option<Lease> {
        let share = self.room() / 4 * (2 + need as usize);
        let fits = |used: usize| (used + bytes.min(share / 2) <= share).then_some(used + bytes);
        self.used.fetch_update(Relaxed, Relaxed, fits).ok()?;
        Some(Lease { budget: self.clone(), bytes })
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
        Lease { budget: self.clone(), bytes }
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
        self.budget.freed.notify_waiters();
    }
}

#[tokio::test]
async fn bulk_waits_its_turn_and_leaves_room_for_small_requests() {
    let budget = Budget::new(1000);
    let huge = budget.lease(Need::Bulk, 700).await.attach(Bytes::from_static(b"answer"));
    let mut next = std::pin::pin!(budget.lease(Need::Bulk, 100));
    assert!(futures::poll!(&mut next).is_pending());
    assert!(budget.try_lease(Need::Small, 300).is_some() && budget.try_lease(Need::Small, 301).is_none());
    drop(huge);
    let _next = next.await;
    assert_eq!(budget.used(), 100);
}
