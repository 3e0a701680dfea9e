//! The shards that a view serves, and those that are on their way in or out.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use ogv_core::{Cut, FileId, OpId, Shard, ShardSet, TrackKind};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::storage::FileIx;

/// Shards whose history is being filled in. Nothing is answered of them yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gain {
    pub shards: ShardSet,
    /// They have these packs, which are the first that the view applied.
    pub cut: Cut,
    /// Their files whose content may have a conflict.
    pub edited: BTreeSet<FileIx>,
}

/// At most one of the two is under way.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Moves {
    pub gain: Option<Gain>,
    /// Shards that are served no more, and whose rows and logs are still to be removed.
    pub shedding: ShardSet,
}

/// What some slices are applied for: the names and the shards that are served, or else only shards that are gained.
#[derive(Clone, Copy)]
pub struct Pass {
    pub shards: ShardSet,
    pub is_backfill: bool,
}

impl Pass {
    pub fn has(&self, op: OpId) -> bool {
        self.shards.contains(Shard::of_op(op))
    }

    pub fn has_track(&self, file: FileId, kind: TrackKind) -> bool {
        if kind == TrackKind::Name { !self.is_backfill } else { self.shards.contains(Shard::of_file(file)) }
    }
}

pub struct Shards {
    served: [AtomicBool; Shard::COUNT],
    losses: AtomicU64,
    moves: Mutex<Moves>,
}

impl Shards {
    pub fn new(served: ShardSet, moves: Moves) -> Self {
        let served = std::array::from_fn(|shard| served.contains(Shard(shard as u8)).into());
        Self { served, losses: 0.into(), moves: Mutex::new(moves) }
    }

    pub fn contains(&self, shard: Shard) -> bool {
        self.served[usize::from(shard.0)].load(SeqCst)
    }

    pub fn served(&self) -> ShardSet {
        Shard::all().filter(|&shard| self.contains(shard)).collect()
    }

    /// Only while no pack is being applied.
    pub fn serve(&self, shards: ShardSet) {
        self.losses.fetch_add(u64::from(!shards.covers(&self.served())), SeqCst);
        Shard::all()
            .for_each(|shard| self.served[usize::from(shard.0)].store(shards.contains(shard), SeqCst));
    }

    /// How often it has ceased to serve some.
    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    pub fn moves(&self) -> MutexGuard<'_, Moves> {
        self.moves.lock()
    }

    /// Whether the view has nothing of any shards but these.
    pub fn are_all(&self, shards: ShardSet) -> bool {
        let moves = self.moves();
        moves.gain.is_none() && moves.shedding == ShardSet::default() && shards == self.served()
    }
}
