//! Where operations are in their packs. A pack does not list their ids, and working one out takes hashing all its lines.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{OpId, Pack, Position, Result, Signed, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// For about half a minute of a busy group's packs. Those who decide a conflict ask for its operations within seconds.
const MOST_BYTES: usize = 4 << 20;
const BYTES_PER_PACK: usize = 96;

/// The start of each operation's id, for the packs that were decoded last.
#[derive(Default)]
pub struct Places(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    packs: FxHashMap<Position, Arc<[u32]>>,
    order: VecDeque<Position>,
    bytes: usize,
}

pub fn bytes_of(pack: &Pack) -> usize {
    pack.ops.iter().map(|op| op.len()).sum()
}

/// `label` is the pack's, or empty.
pub fn decode(pack: &Pack, label: &[u8]) -> Result<Vec<Signed>> {
    let ids: Vec<Option<OpId>> =
        if label.is_empty() { vec![None; pack.ops.len()] } else { codec::decode(label)? };
    assert_eq!(ids.len(), pack.ops.len(), "a label is of its own pack");
    let mut ops = Vec::with_capacity(ids.len());
    for (bytes, id) in pack.ops.iter().zip(ids) {
        ops.push(Signed::decode_known(bytes.clone(), id)?);
    }
    Ok(ops)
}

/// What a writer attaches to a pack: the ids that it knows, in order.
pub fn label_of(ids: &[Option<OpId>]) -> Bytes {
    codec::encode(ids).into()
}

fn start_of(op: OpId) -> u32 {
    u32::from_le_bytes(op.0.as_chunks().0[0])
}

fn weight(starts: Arc<[u32]>) -> usize {
    BYTES_PER_PACK + size_of_val(&*starts)
}

impl Places {
    /// A pack's operations, whose places it then knows for a while.
    pub fn decode(&self, pack: &Pack, label: &[u8]) -> Result<Vec<Signed>> {
        let ops = decode(pack, label)?;
        let starts = Arc::<[u32]>::from_iter(ops.iter().map(|signed| start_of(signed.id)));
        let recent = &mut *self.0.lock();
        if recent.packs.insert(pack.position, starts.clone()).is_none() {
            recent.order.push_back(pack.position);
            recent.bytes += weight(starts);
        }
        while recent.bytes > MOST_BYTES
            && let Some(oldest) = recent.order.pop_front()
        {
            recent.bytes -= recent.packs.remove(&oldest).map_or(0, weight);
        }
        Ok(ops)
    }

    /// The bytes of an operation that the index has in this pack. If no other's id starts alike, nothing is decoded.
    pub fn find(&self, op: OpId, pack: &Pack) -> Result<Option<Bytes>> {
        let starts = self.0.lock().packs.get(&pack.position).cloned().unwrap_or_default();
        let mut alike = pack.ops.iter().zip(&*starts).filter(|(_, start)| **start == start_of(op));
        if let (Some((bytes, _)), None) = (alike.next(), alike.next()) {
            return Ok(Some(bytes.clone()));
        }
        Ok(self.decode(pack, &[])?.into_iter().find(|signed| signed.id == op).map(|signed| signed.bytes))
    }
}
