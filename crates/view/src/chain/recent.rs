//! Where tracks have the links of the operations that came last, so that a patch can name its parents by offset.
//!
//! It is a table in which a new entry takes the place of an old one. It starts small, and grows up to a limit. Entries
//! are known by a keyed hash, so no author can make two operations look alike.

use std::hash::Hasher;

use ogv_core::{Hash, OpId, ReceiptKey};
use parking_lot::Mutex;
use siphasher::sip::SipHasher13;

use super::TrackId;

/// Each entry is the hash and the offset, newest first. Together they fill one line of the processor's cache.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([[u64; 2]; 4]);

/// Each grows by itself. All at once would hold up the view for a quarter of a second.
const PARTS: usize = 256;

pub struct RecentOperations {
    hasher: SipHasher13,
    parts: Vec<Mutex<Part>>,
    /// Of one part.
    most_buckets: usize,
}

struct Part {
    buckets: Vec<Bucket>,
    noted: usize,
}

impl RecentOperations {
    pub fn new(secret: &ReceiptKey, bytes: u64) -> Self {
        let key = Hash::of(&[&secret.0[..], b"recent operations"].concat()).0.as_chunks().0[0];
        let buckets = (bytes as usize / size_of::<Bucket>()).max(4);
        let part = |_| Mutex::new(Part { buckets: vec![Bucket::default()], noted: 0 });
        let parts = Vec::from_iter((0..PARTS.min(buckets)).map(part));
        Self { hasher: SipHasher13::new_with_key(&key), most_buckets: buckets / parts.len(), parts }
    }

    fn hash(&self, id: TrackId, ops: &[OpId]) -> u64 {
        let mut hasher = self.hasher;
        ops.iter().for_each(|op| hasher.write(&op.0));
        hasher.write_u64(u64::from(id.ix) << 1 | id.kind as u64);
        hasher.finish()
    }

    /// `ops` is the operation of a link, or a change and the attempt that came with it.
    pub fn find(&self, id: TrackId, ops: &[OpId]) -> Option<u64> {
        let hash = self.hash(id, ops);
        let part = self.parts[hash as usize % self.parts.len()].lock();
        let Bucket(entries) = &part.buckets[part.place(hash)];
        entries.iter().find(|entry| entry[0] == hash && entry[1] != 0).map(|entry| entry[1])
    }

    /// Keeps the earlier of two links of one operation, which is the one that has its id.
    pub fn note(&self, id: TrackId, ops: &[OpId], offset: u64) {
        let hash = self.hash(id, ops);
        let number = hash as usize % self.parts.len();
        let part = &mut *self.parts[number].lock();
        let size = part.buckets.len();
        part.noted += 1;
        // Parts fill alike, so each grows at another fullness.
        if part.noted > size + size * number / PARTS + size / 2 && size < self.most_buckets {
            let larger = vec![Bucket::default(); self.most_buckets.min(2 * size)];
            for Bucket(entries) in std::mem::replace(&mut part.buckets, larger) {
                entries.into_iter().rev().filter(|entry| entry[1] != 0).for_each(|entry| part.insert(entry));
            }
        }
        part.insert([hash, offset]);
    }
}

impl Part {
    fn place(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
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
