//! Counts what a client inside a node has read in the node's budget, for as long as it keeps that.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::{Result, fail};
use ogv_net::{Budget, Lease, Need};

use crate::retry::overloaded;

/// A client that keeps no more than this is never refused.
const FREE_BYTES: usize = 1 << 20;

/// One client's share.
#[derive(Clone)]
pub(crate) struct Allowance {
    pub budget: Arc<Budget>,
    most: usize,
    kept: Arc<AtomicUsize>,
}

struct Kept {
    bytes: Bytes,
    weight: usize,
    all: Arc<AtomicUsize>,
    lease: Option<Lease>,
}

impl Allowance {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { most: budget.full_room / 8 * 5, budget, kept: Arc::default() }
    }

    pub fn for_another_client(&self) -> Self {
        Self { kept: Arc::default(), ..self.clone() }
    }

    /// It never waits for room, as two clients could each keep what the other waits for.
    pub fn count(&self, bytes: Bytes, weight: usize) -> Result<Bytes> {
        let before = self.kept.fetch_add(weight, Relaxed);
        let mut kept = Kept { bytes, weight, all: self.kept.clone(), lease: None };
        // One file has limits of its own.
        if before > FREE_BYTES {
            if before + weight > self.most {
                fail!(
                    TooLarge, "that takes more than the {} MiB of files and work that this node reads for one call or merge", self.most >> 20;
                    "give the nodes more memory, or do it in parts: for a merge, land each part on a new branch"
                );
            }
            kept.lease = Some(self.budget.try_lease(Need::Kept, weight).ok_or_else(overloaded)?);
        }
        Ok(Bytes::from_owner(kept))
    }
}

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.all.fetch_sub(self.weight, Relaxed);
    }
}

#[test]
fn a_client_keeps_no_more_than_its_share_and_gives_back_what_it_drops() {
    let one = Allowance::new(Budget::new(80 << 20));
    let other = one.for_another_client();
    let read = |by: &Allowance| by.count(Bytes::from_static(b"text"), 10 << 20);
    let kept = [&one, &one, &one, &one, &one, &other, &other, &other].map(|by| read(by).unwrap());
    assert_eq!(read(&one).unwrap_err().code, ogv_core::Code::TooLarge);
    assert!(read(&other).unwrap_err().retryable());
    drop(kept);
    assert!(one.budget.used() == 0 && read(&one).is_ok());
}
