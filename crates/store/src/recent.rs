//! The newest packs, decoded, so that views which keep up never wait for a disk.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use ogv_core::{Pack, Position, StreamId};

/// Those who decide a conflict ask for its operations within so many milliseconds. In a busy group, packs that are
/// younger may take some times the limit.
const YOUNG_MS: u64 = 3000;
const STRETCH: usize = 6;

pub struct Recent {
    packs: BTreeMap<Position, Arc<Pack>>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
    limit: usize,
}

/// About what a pack takes in memory.
pub fn weight(pack: &Pack) -> usize {
    128 + pack.ops.iter().map(|op| op.len() + 32).sum::<usize>()
}

impl Recent {
    pub fn new(limit: usize) -> Self {
        Self { packs: BTreeMap::new(), oldest_first: VecDeque::new(), bytes: 0, limit }
    }

    pub fn add(&mut self, pack: Arc<Pack>) {
        let (position, weight_added, now) = (pack.position, weight(&pack), pack.time);
        if self.packs.insert(position, pack).is_none() {
            self.bytes += weight_added;
            self.oldest_first.push_back(position);
        }
        while self.bytes > self.limit
            && let Some(oldest) = self.oldest_first.pop_front_if(|oldest| {
                let age = self.packs[oldest].time.zip(now).map(|(then, now)| then.abs_diff(now));
                self.bytes / STRETCH > self.limit || age.is_none_or(|age| age > YOUNG_MS)
            })
        {
            self.bytes -= self.packs.remove(&oldest).map_or(0, |pack| weight(&pack));
        }
    }

    /// The packs from `numbers.start` up to the first that is not here, or until they come to `max_bytes`.
    pub fn get(&self, stream: StreamId, numbers: Range<u64>, max_bytes: usize) -> Vec<Arc<Pack>> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for pack in numbers.map_while(|number| self.packs.get(&Position { stream, number })) {
            found.push(pack.clone());
            bytes += weight(pack);
            if bytes >= max_bytes {
                break;
            }
        }
        found
    }
}
