//! Where tracks have the links of the operations that came last, so that a patch can name its parents by offset.
//!
//! It is a table in which a new entry takes the place of an old one. It starts small, and grows up to a limit. Entries
//! are known by a keyed hash, so no author can make two operations look alike.

use std::hash::Hasher;

use ogv_core::{Hash, OpId, ReceiptKey};
use siphasher::sip::SipHasher13;

use super::TrackId;

/// Each entry is the hash and the offset, newest first. Together they fill one line of the processor's cache.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([[u64; 2]; 4]);

const FIRST_BUCKETS: usize = 1024;

pub struct RecentOperations {
    hasher: SipHasher13,
    buckets: Vec<Bucket>,
    most_buckets: usize,
    noted: usize,
}

impl RecentOperations {
    pub fn new(secret: &ReceiptKey, bytes: u64) -> Self {
        let key = Hash::of(&[&secret.0[..], b"recent operations"].concat()).0.as_chunks().0[0];
        let most_buckets = (bytes as usize / size_of::<Bucket>()).max(4);
        let buckets = vec![Bucket::default(); most_buckets.min(FIRST_BUCKETS)];
        Self { hasher: SipHasher13::new_with_key(&key), buckets, most_buckets, noted: 0 }
    }

    fn hash(&self, id: TrackId, op: OpId) -> u64 {
        let mut hasher = self.hasher;
        hasher.write(&op.0);
        hasher.write_u64(u64::from(id.ix) << 1 | id.kind as u64);
        hasher.finish()
    }

    fn place(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
    }

    pub fn find(&self, id: TrackId, op: OpId) -> Option<u64> {
        let hash = self.hash(id, op);
        let Bucket(entries) = &self.buckets[self.place(hash)];
        entries.iter().find(|entry| entry[0] == hash && entry[1] != 0).map(|entry| entry[1])
    }

    /// Keeps the earlier of two links of one operation, which is the one that has its id.
    pub fn note(&mut self, id: TrackId, op: OpId, offset: u64) {
        self.noted += 1;
        if self.noted > 2 * self.buckets.len() && self.buckets.len() < self.most_buckets {
            let larger = vec![Bucket::default(); self.most_buckets.min(2 * self.buckets.len())];
            for Bucket(entries) in std::mem::replace(&mut self.buckets, larger) {
                entries.into_iter().rev().filter(|entry| entry[1] != 0).for_each(|entry| self.insert(entry));
            }
        }
        self.insert([self.hash(id, op), offset]);
    }

    fn insert(&mut self, entry: [u64; 2]) {
        let place = self.place(entry[0]);
        let Bucket(entries) = &mut self.buckets[place];
        if entries.iter().all(|other| other[0] != entry[0]) {
            entries.rotate_right(1);
            entries[0] = entry;
        }
    }
}
