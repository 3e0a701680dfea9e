//! Sets: edits that are saved outside the tree, until another operation puts them all in or keeps them all out.
//!
//! Staged parts, parts and claims are all sets. A view has a row for each one that has edits on its tracks, or whose
//! operation is of its shards. That row leads from a `Publish`, a step or a listing to the tracks that must hear of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::{Age, Basis, Driver, OpId, Position, RepoPath, Result, Shard, Step, TrackKind};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::files::Place;
use crate::slice::ClaimOutline;
use crate::storage::{FileIx, Key, ShortPosition, Storage};
use crate::timeline::{Applied, Snapshot, Tick};

const FEW_TRACKS: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Set {
    pub members: Vec<Member>,
    /// Each with its pack, and with its id if the view has the set's operation in its shards.
    steps: Vec<(Step, ShortPosition, Option<OpId>)>,
    /// Those of a claim's files, if that is known.
    pub shards: Option<Vec<Shard>>,
    /// Of a claim of this view's shards.
    pub claim: Option<Box<ClaimFacts>>,
}

/// A set's edits on one track.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub ix: FileIx,
    pub track: TrackKind,
    /// Where the log has its patch.
    pub at: u64,
    /// If they are claimed: the operation of each, unless that is the set's own, and its index there.
    pub edits: Vec<(Option<OpId>, u32)>,
    pub effect: Effect,
}

/// What a patch is known to do without reducing it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    Unknown,
    /// It has only name edits that keep another.
    Keeps,
    /// It only creates the file, in a way that nothing can contest. On the name track, that gives it this place.
    Creates(Place),
}

/// What a claim says besides its edits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimFacts {
    pub author: OpId,
    pub driver: Driver,
    pub stamp: u64,
    /// Its change's first attempt, unless it is that.
    pub first: Option<Age>,
    pub read: Option<Basis>,
}

/// A claim that has no step yet but for renewals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingClaim {
    pub id: OpId,
    pub author: OpId,
    pub driver: Driver,
    pub age: Age,
    /// When it came, and when it or a renewal last did.
    pub(crate) came: Tick,
    pub renewed: Tick,
    /// How many tracks of this view it has edits on.
    tracks: usize,
}

/// What a claim does to a directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct Move {
    pub claim: OpId,
    pub age: Age,
    pub to: RepoPath,
    position: Position,
}

pub struct Sets {
    storage: Arc<Storage>,
    /// Those that have a row here.
    pending: Mutex<BTreeMap<OpId, PendingClaim>>,
}

impl Sets {
    pub fn new(storage: Arc<Storage>, pending: Vec<PendingClaim>) -> Self {
        Self { storage, pending: Mutex::new(pending.into_iter().map(|claim| (claim.id, claim)).collect()) }
    }

    pub fn get(&self, op: OpId) -> Result<Option<Set>> {
        self.storage.rows.get(Key::Set(op))
    }

    /// Notes a staged part or a part, unless that is a repeat.
    pub fn add_part(&self, op: OpId, members: Vec<Member>) -> Result<()> {
        if self.get(op)?.is_none() {
            self.storage.rows.put(Key::Set(op), &Set { members, ..Set::default() });
        }
        Ok(())
    }

    /// The same for a claim. `is_own` says that its operation is of this view's shards.
    pub fn add_claim(
        &self,
        outline: ClaimOutline,
        members: Vec<Member>,
        is_own: bool,
        Applied { position, tick, .. }: Applied,
    ) -> Result<()> {
        let age = outline.age();
        let ClaimOutline { id, author, stamp, first, driver, shards, lists, moves, read } = outline;
        if members.is_empty() && moves.is_empty() && !is_own || self.get(id)?.is_some() {
            return Ok(());
        }
        for moved in moves {
            self.storage
                .rows
                .put(Key::Move(&moved.from.0, id), &Move { claim: id, age, to: moved.to, position });
        }
        let claim = is_own.then(|| Box::new(ClaimFacts { author, driver, stamp, first, read }));
        let shards = lists.is_empty().then_some(shards);
        let pending =
            PendingClaim { id, author, driver, age, came: tick, renewed: tick, tracks: members.len() };
        self.storage.rows.put(Key::Set(id), &Set { members, steps: Vec::new(), shards, claim });
        self.pending.lock().insert(id, pending);
        Ok(())
    }

    /// Notes a step, or the `Publish` of a staged part, and gives the members that must hear of it.
    pub fn add_step(
        &self,
        set: OpId,
        step: Step,
        op: Option<OpId>,
        Applied { position, tick, .. }: Applied,
    ) -> Result<Vec<Member>> {
        if step == Step::Renew {
            self.pending.lock().entry(set).and_modify(|claim| claim.renewed = tick);
            return Ok(Vec::new());
        }
        let Some(mut row) = self.get(set)? else { return Ok(Vec::new()) };
        // A later one in the same stream is in no cut that the earlier one is not in.
        for &(earlier, at, _) in &row.steps {
            if earlier == step && self.storage.position(at)?.stream == position.stream {
                return Ok(Vec::new());
            }
        }
        row.steps.push((step, self.storage.shorten(position), op.filter(|_| row.claim.is_some())));
        self.storage.rows.put(Key::Set(set), &row);
        self.pending.lock().remove(&set);
        Ok(row.members)
    }

    /// The steps of a set that `snapshot` holds, in an order that depends on the cut alone.
    pub fn steps(&self, set: &Set, snapshot: &Snapshot) -> Result<Vec<(Step, Position, Option<OpId>)>> {
        let all = set.steps.iter().map(|&(step, at, op)| Ok((step, self.storage.position(at)?, op)));
        let mut steps = all.collect::<Result<Vec<_>>>()?;
        steps.retain(|&(_, at, _)| snapshot.cut.contains(at));
        steps.sort_unstable();
        Ok(steps)
    }

    /// Whether a step of this claim would take long to apply.
    pub fn is_wide(&self, claim: OpId) -> bool {
        self.pending.lock().get(&claim).is_some_and(|claim| claim.tracks > FEW_TRACKS)
    }

    pub fn pending(&self) -> Vec<PendingClaim> {
        self.pending.lock().values().cloned().collect()
    }

    /// The claims in `snapshot` that move `directory`, each with its steps there.
    pub fn moves_of(&self, directory: &RepoPath, snapshot: &Snapshot) -> Result<Vec<(Move, Vec<Step>)>> {
        let mut moves = Vec::new();
        self.storage
            .rows
            .each(&Key::Move(&directory.0, OpId::default()).family(), |_, it: Move| moves.push(it))?;
        let mut found = Vec::new();
        for moved in moves {
            let steps = self.steps(&self.get(moved.claim)?.unwrap_or_default(), snapshot)?;
            if !steps.is_empty() || snapshot.cut.contains(moved.position) {
                found.push((moved, steps.into_iter().map(|(step, ..)| step).collect()));
            }
        }
        Ok(found)
    }
}
