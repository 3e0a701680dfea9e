//! Bytes that a writer attaches to a pack, to save its readers some work. They travel with its push and are never
//! stored, so a reader must be able to do without.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ogv_core::Position;

/// For some seconds of a busy group's packs.
const MOST_BYTES: usize = 4 << 20;
const BYTES_PER_ENTRY: usize = 96;

#[derive(Default)]
pub struct Labels {
    of_pack: BTreeMap<Position, Bytes>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
}

impl Labels {
    pub fn add(&mut self, pack: Position, label: Bytes) {
        if !label.is_empty() && !self.of_pack.contains_key(&pack) {
            self.bytes += BYTES_PER_ENTRY + label.len();
            self.oldest_first.push_back(pack);
            self.of_pack.insert(pack, label);
        }
        while self.bytes > MOST_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.of_pack.remove(&oldest).map_or(0, |label| BYTES_PER_ENTRY + label.len());
        }
    }

    /// Empty if there is none.
    pub fn get(&self, pack: Position) -> Bytes {
        self.of_pack.get(&pack).cloned().unwrap_or_default()
    }
}
