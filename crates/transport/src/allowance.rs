//! Counts what a client inside a node has read in the node's budget, for as long as it keeps that.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::api::{Answer, Reply};
use ogv_core::{Result, codec, fail};
use ogv_net::{Budget, Lease, Need};
use parking_lot::Mutex;

use crate::retry::overloaded;

/// A client that keeps no more than this is never refused.
const FREE_BYTES: usize = 1 << 20;
/// The page that has come, the one before it, and what is being made of them.
const PAGE_COPIES: usize = 3;

/// One client's share.
#[derive(Clone)]
pub(crate) struct Allowance {
    pub budget: Arc<Budget>,
    most: usize,
    kept: Arc<AtomicUsize>,
    /// What it counts until the client is dropped.
    lasting: Arc<Mutex<Lasting>>,
}

#[derive(Default)]
struct Lasting {
    largest_page: usize,
    leases: Vec<Lease>,
}

struct Kept {
    bytes: Bytes,
    weight: usize,
    all: Arc<AtomicUsize>,
    lease: Option<Lease>,
}

impl Allowance {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { most: budget.full_room / 8 * 5, budget, kept: Arc::default(), lasting: Arc::default() }
    }

    pub fn for_another_client(&self) -> Self {
        Self { kept: Arc::default(), lasting: Arc::default(), ..self.clone() }
    }

    /// It never waits for room, as two clients could each keep what the other waits for.
    pub fn count(&self, bytes: Bytes, weight: usize) -> Result<Bytes> {
        let before = self.kept.fetch_add(weight, Relaxed);
        let mut kept = Kept { bytes, weight, all: self.kept.clone(), lease: None };
        // One file has limits of its own.
        if before > FREE_BYTES {
            self.check(before + weight)?;
            kept.lease = Some(self.lease(weight)?);
        }
        Ok(Bytes::from_owner(kept))
    }

    /// Counts `weight` for as long as the client lasts.
    pub fn keep(&self, weight: usize) -> Result<()> {
        let all = self.kept.fetch_add(weight, Relaxed) + weight;
        if weight > 0 && all > FREE_BYTES {
            self.check(all)?;
            self.lasting.lock().leases.push(self.lease(weight)?);
        }
        Ok(())
    }

    /// Counts a list that has come. Keys and tags are gathered whole, and other lists are gone through page by page.
    pub fn count_list(&self, reply: &Reply) -> Result<()> {
        match reply {
            Reply::Grants(_) | Reply::Tags(_) | Reply::Answer(Answer::Keys(_)) => {
                self.keep(2 * codec::size(reply))
            }
            Reply::List(_)
            | Reply::Changed(_)
            | Reply::Conflicts(_)
            | Reply::History(_)
            | Reply::Scan { .. }
            | Reply::Answer(
                Answer::Log(_)
                | Answer::FileLog(_)
                | Answer::Changes(_)
                | Answer::Conflicts(_)
                | Answer::Branches(_),
            ) => {
                let (size, mut lasting) = (codec::size(reply), self.lasting.lock());
                if size > lasting.largest_page.max(FREE_BYTES / PAGE_COPIES) {
                    let lease = self.lease(PAGE_COPIES * (size - lasting.largest_page))?;
                    lasting.largest_page = size;
                    lasting.leases.push(lease);
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check(&self, all: usize) -> Result<()> {
        if all > self.most {
            fail!(
                TooLarge, "that takes more than the {} MiB of files and work that this node reads for one call or merge", self.most >> 20;
                "give the nodes more memory, or do it in parts: for a merge, land each part on a new branch"
            );
        }
        Ok(())
    }

    fn lease(&self, weight: usize) -> Result<Lease> {
        self.budget.try_lease(Need::Kept, weight).ok_or_else(overloaded)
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
