//! The index of operations by id, and the frontier hash that counts each of them once.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use ogv_core::{LtHash, OpId, Position, Result, Shard, ShardSet, fail};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::shards::Shards;
use crate::storage::{Key, ShortPosition, Storage};
use crate::timeline::{Applied, Snapshot, Tick, Timeline};

/// The latest copies take this part of the memory that the view has for caches.
const RECENT_SHARE: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
struct Row {
    is_staged: bool,
    /// A retry may be stored again. The operation is in a cut if any copy is.
    copies: SmallVec<[ShortPosition; 1]>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Frontier {
    pub hash: LtHash,
    pub count: u64,
}

impl Frontier {
    fn add(&mut self, op: OpId) {
        self.hash.insert(&op.0);
        self.count += 1;
    }

    fn remove(&mut self, op: OpId) {
        self.hash.remove(&op.0);
        self.count -= 1;
    }
}

/// One copy of an operation.
#[derive(Clone, Copy)]
struct Copy {
    op: OpId,
    position: Position,
    tick: Tick,
    /// The view had seen no other before it.
    is_first: bool,
}

struct Running {
    frontier: Frontier,
    /// Oldest first, with every one since the tick `forgotten`.
    recent: VecDeque<Copy>,
    forgotten: Tick,
}

pub struct Operations {
    storage: Arc<Storage>,
    timeline: Arc<Timeline>,
    /// It is in every cut, and in no pack.
    genesis: OpId,
    shards: Arc<Shards>,
    most_recent: usize,
    running: Mutex<Running>,
    /// The last that was removed, so that the next scan need not pass over those.
    removed: Mutex<Option<OpId>>,
}

fn op_of(key: &[u8]) -> OpId {
    OpId(*key.last_chunk().expect("such a key ends in an id"))
}

impl Operations {
    pub fn new(
        storage: Arc<Storage>,
        timeline: Arc<Timeline>,
        (genesis, shards): (OpId, Arc<Shards>),
        cache_bytes: u64,
        saved: Frontier,
    ) -> Self {
        let most_recent = (cache_bytes / RECENT_SHARE) as usize / size_of::<Copy>();
        // To move it as it grew would hold up the view. Its memory is only taken as it fills.
        let recent = VecDeque::with_capacity(most_recent);
        let running = Mutex::new(Running { frontier: saved, recent, forgotten: timeline.tick() });
        Self { storage, timeline, genesis, shards, most_recent, running, removed: Mutex::default() }
    }

    /// Says whether this copy is in any cut that no earlier one is in. One call at a time.
    pub fn add(&self, op: OpId, is_staged: bool, Applied { position, tick, .. }: Applied) -> Result<bool> {
        let mut row =
            self.storage.rows.get(Key::Operation(op))?.unwrap_or(Row { is_staged, ..Row::default() });
        if op == self.genesis || self.copies(&row)?.iter().any(|copy| copy.stream == position.stream) {
            return Ok(false);
        }
        let is_first = row.copies.is_empty();
        row.copies.push(self.storage.shorten(position));
        self.storage.rows.put(Key::Operation(op), &row);
        let mut running = self.running.lock();
        if is_first {
            running.frontier.add(op);
        }
        if !self.shards.contains(Shard::of_op(op)) {
            return Ok(true);
        }
        if running.recent.len() >= self.most_recent {
            running.forgotten = running.recent.pop_front().map_or(running.forgotten, |oldest| oldest.tick);
        }
        running.recent.push_back(Copy { op, position, tick, is_first });
        Ok(true)
    }

    /// Removes up to `most` of a shard's operations, and says whether there were any. Not beside [`Operations::add`].
    pub fn remove_some(&self, shard: Shard, most: usize) -> Result<bool> {
        let (first, mut ops) = (Key::Operation(OpId([shard.0; 32])).bytes(), Vec::new());
        let mut removed = self.removed.lock();
        let from = removed.filter(|&op| Shard::of_op(op) == shard).map(|op| Key::Operation(op).bytes());
        self.storage.rows.scan(&first[..2], &from.unwrap_or_default(), |key, _: Row| {
            ops.push(op_of(key));
            Ok(if ops.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        let mut running = self.running.lock();
        for &op in &ops {
            self.storage.rows.remove(Key::Operation(op));
            running.frontier.remove(op);
        }
        *removed = ops.last().copied();
        Ok(removed.is_some())
    }

    pub fn forget_recent(&self) {
        let mut running = self.running.lock();
        running.recent.clear();
        running.forgotten = self.timeline.tick();
    }

    fn copies(&self, row: &Row) -> Result<SmallVec<[Position; 1]>> {
        row.copies.iter().map(|&copy| self.storage.position(copy)).collect()
    }

    pub fn count(&self) -> u64 {
        self.running.lock().frontier.count + u64::from(self.shards.contains(Shard::of_op(self.genesis)))
    }

    /// Of all that the index has, which leaves out the genesis.
    pub fn running(&self) -> Frontier {
        self.running.lock().frontier.clone()
    }

    /// Where `op` is stored, if it is in `snapshot`, and whether it is staged. Of several copies, it gives the first in the
    /// log, and then the lowest. All its children come after each of those, in the order that it is by.
    pub fn locate(&self, op: OpId, snapshot: &Snapshot) -> Result<Option<([Position; 2], bool)>> {
        if op == self.genesis {
            return Ok(Some((Default::default(), false)));
        }
        let Some(row) = self.storage.rows.get::<Row>(Key::Operation(op))? else { return Ok(None) };
        let mut copies = self.copies(&row)?;
        copies.retain(|copy| snapshot.cut.contains(*copy));
        let [_, _, ..] = copies[..] else { return Ok(copies.pop().map(|only| ([only; 2], row.is_staged))) };
        let applied = copies.iter().map(|&copy| self.timeline.applied(copy)).collect::<Result<Vec<_>>>()?;
        let both = self.timeline.earliest(&copies, &snapshot.cut)?.zip(applied.into_iter().min());
        Ok(both.map(|(first, lowest)| ([first.position, lowest.position], row.is_staged)))
    }

    /// Visits the operations in `snapshot` by ascending id, from `first` on, but for the genesis.
    fn scan<T>(
        &self,
        first: OpId,
        snapshot: &Snapshot,
        mut visit: impl FnMut(OpId) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        let first = Key::Operation(first);
        self.storage.rows.scan(&first.kind(), &first.bytes(), |key, row: Row| {
            let is_inside = self.copies(&row)?.into_iter().any(|copy| snapshot.cut.contains(copy));
            Ok(if is_inside { visit(op_of(key)) } else { ControlFlow::Continue(()) })
        })
    }

    /// The one operation from `first` to `last` that is in `snapshot`.
    pub fn find(&self, first: OpId, last: OpId, snapshot: &Snapshot) -> Result<Option<OpId>> {
        let mut found = Vec::from_iter(Some(self.genesis).filter(|genesis| (first..=last).contains(genesis)));
        self.scan(first, snapshot, |op| {
            found.extend((op <= last).then_some(op));
            if op > last || found.len() > 1 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        match found[..] {
            [one, other, ..] => {
                fail!(Ambiguous, "both {one} and {other} start with that"; "give more digits")
            }
            _ => Ok(found.pop()),
        }
    }

    /// For a recent cut, the running frontier less what is beyond it. For an old one, or while shards move, the index
    /// is added up.
    pub fn frontier_at(&self, shards: ShardSet, snapshot: &Snapshot) -> Result<Frontier> {
        let (running, mut frontier) = (self.running.lock(), Frontier::default());
        if self.shards.are_all(shards) && snapshot.lower >= running.forgotten {
            let later = running.recent.iter().rev().take_while(|copy| copy.tick > snapshot.lower);
            let (inside, beyond): (Vec<Copy>, Vec<Copy>) =
                later.partition(|copy| snapshot.cut.contains(copy.position));
            frontier = running.frontier.clone();
            drop(running);
            let repeated =
                FxHashSet::from_iter(inside.iter().filter(|copy| !copy.is_first).map(|copy| copy.op));
            for copy in beyond.iter().filter(|copy| copy.is_first && !repeated.contains(&copy.op)) {
                frontier.remove(copy.op);
            }
        } else {
            drop(running);
            self.scan(OpId::default(), snapshot, |op| {
                if shards.contains(Shard::of_op(op)) {
                    frontier.add(op);
                }
                ControlFlow::<()>::Continue(())
            })?;
        }
        if shards.contains(Shard::of_op(self.genesis)) {
            frontier.add(self.genesis);
        }
        Ok(frontier)
    }
}
