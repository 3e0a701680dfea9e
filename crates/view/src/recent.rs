//! The newest links, with their patches not compressed. Nearly every patch is reduced within a moment of being
//! logged, and then costs no read of the log and no decompression.

use std::collections::VecDeque;

use parking_lot::RwLock;

use crate::chain::Link;

/// Enough for the time between two rounds of settling.
const MOST_BYTES: u64 = 1 << 20;

pub struct RecentLinks {
    room: usize,
    kept: RwLock<Kept>,
}

#[derive(Default)]
struct Kept {
    /// Ascending. They are apart from the links so that a search touches little memory.
    offsets: VecDeque<u64>,
    links: VecDeque<(Link, usize)>,
    bytes: usize,
}

impl RecentLinks {
    pub fn new(cache_bytes: u64) -> Self {
        Self { room: MOST_BYTES.min(cache_bytes / 64) as usize, kept: RwLock::default() }
    }

    /// Links come in the order of their offsets.
    pub fn keep(&self, offset: u64, link: Link, patch_bytes: usize) {
        let (mut kept, weight) = (self.kept.write(), size_of::<Link>() + patch_bytes);
        kept.offsets.push_back(offset);
        kept.links.push_back((link, weight));
        kept.bytes += weight;
        while kept.bytes > self.room
            && let Some((_, weight)) = kept.links.pop_front()
        {
            kept.offsets.pop_front();
            kept.bytes -= weight;
        }
    }

    pub fn get(&self, offset: u64) -> Option<Link> {
        let kept = self.kept.read();
        if offset < *kept.offsets.front()? {
            return None;
        }
        kept.offsets.binary_search(&offset).ok().map(|at| kept.links[at].0.clone())
    }
}
