//! Where tracks have the links of the operations that came last, so that a patch can name its parents by offset.
//!
//! It is a table of fixed size in which a new entry takes the place of an old one. Entries are known by a keyed hash,
//! so no author can make two operations look alike.

use std::hash::Hasher;

use ogv_core::{Hash, OpId, ReceiptKey};
use siphasher::sip::SipHasher13;

use super::TrackId;

pub struct RecentOperations {
    hasher: SipHasher13,
    /// Each is the hash, and the offset.
    entries: Vec<[u64; 2]>,
}

impl RecentOperations {
    pub fn new(secret: &ReceiptKey, bytes: u64) -> Self {
        let key = Hash::of(&[&secret.0[..], b"recent operations"].concat()).0.as_chunks().0[0];
        Self { hasher: SipHasher13::new_with_key(&key), entries: vec![[0; 2]; (bytes as usize / 16).max(16)] }
    }

    fn place(&self, id: TrackId, op: OpId) -> (usize, u64) {
        let mut hasher = self.hasher;
        hasher.write(&op.0);
        hasher.write_u64(u64::from(id.ix) << 1 | id.kind as u64);
        let hash = hasher.finish();
        (((u128::from(hash) * self.entries.len() as u128) >> 64) as usize, hash)
    }

    pub fn find(&self, id: TrackId, op: OpId) -> Option<u64> {
        let (place, hash) = self.place(id, op);
        Some(self.entries[place]).filter(|entry| entry[0] == hash && entry[1] != 0).map(|entry| entry[1])
    }

    /// Keeps the earlier of two links of one operation, which is the one that has its id.
    pub fn note(&mut self, id: TrackId, op: OpId, offset: u64) {
        let (place, hash) = self.place(id, op);
        if self.entries[place][0] != hash {
            self.entries[place] = [hash, offset];
        }
    }
}
