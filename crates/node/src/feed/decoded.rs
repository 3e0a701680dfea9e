//! Packs with their operations decoded.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::{Pack, Position, Result, Signed};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const DECODED_BYTES: usize = 4 << 20;

/// The packs decoded last, as each of the region's views asks for the same ones.
#[derive(Default)]
pub struct Decoded(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    packs: FxHashMap<Position, Arc<[Signed]>>,
    order: VecDeque<(Position, usize)>,
    bytes: usize,
}

pub fn bytes_of(pack: &Pack) -> usize {
    pack.ops.iter().map(|op| op.len()).sum()
}

pub fn decode(pack: &Pack) -> Result<Arc<[Signed]>> {
    pack.ops.iter().cloned().map(Signed::decode).collect()
}

impl Decoded {
    pub fn of(&self, pack: &Pack) -> Result<Arc<[Signed]>> {
        if let Some(ops) = self.0.lock().packs.get(&pack.position) {
            return Ok(ops.clone());
        }
        let ops = decode(pack)?;
        let (bytes, mut forgotten) = (bytes_of(pack), Vec::new());
        let mut recent = self.0.lock();
        recent.packs.insert(pack.position, ops.clone());
        recent.order.push_back((pack.position, bytes));
        recent.bytes += bytes;
        while recent.bytes > DECODED_BYTES
            && let Some((oldest, bytes)) = recent.order.pop_front()
        {
            forgotten.push(recent.packs.remove(&oldest));
            recent.bytes -= bytes;
        }
        drop(recent);
        Ok(ops)
    }
}
