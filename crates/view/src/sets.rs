//! Sets: edits that are saved outside the tree, until another operation puts them all in or keeps them all out.
//!
//! Staged parts, parts and claims are all sets. A view has a row for each one that has edits on its tracks, or whose
//! operation is of its shards. That row leads from a `Publish`, a step or a listing to the tracks that must hear of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ogv_core::api::{ConflictFilter, SetFacts};
use ogv_core::{
    Age, Attempt, Basis, ClaimKind, Claimant, ConflictId, NodeId, OpId, Position, Result, Shard, Step,
    TrackKind,
};
use ogv_reduce::change_id;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::files::Place;
use crate::shards::Pass;
use crate::slice::ClaimOutline;
use crate::spells::Spells;
use crate::storage::{FileIx, Key, ShortPosition, Storage};
use crate::timeline::{Applied, Snapshot, Tick};

pub const FEW_TRACKS: usize = 256;
/// So many of the claims that ended last are remembered.
const RECENT_ENDINGS: usize = 1 << 14;

type Start = (Kind, Option<u16>, Option<OpId>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Set {
    kind: Kind,
    /// Of a claim whose edits are all in one operation: the start of the id of their author.
    pub author: Option<u16>,
    /// Of a node's attempt, the change that it is to land.
    pub change: Option<OpId>,
    /// It is such a change. That lists nothing by itself, so its own steps mean nothing to its tracks.
    is_change: bool,
    pub members: Vec<Member>,
    /// Each with its pack, and with its id if the set's operation is of this view's shards.
    steps: Vec<(Step, ShortPosition, Option<OpId>)>,
    /// Those of the files that a claim's trial must look at, unless that may be any.
    pub shards: Option<Vec<Shard>>,
    /// Every view has this, if there is one.
    pub read: Option<Box<Basis>>,
    /// Only the view of the operation's shard has this.
    own: Option<Box<Own>>,
}

/// A `Publish` has no effect but on a staged part, and a step none but on a claim.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Staged,
    #[default]
    Part,
    Claim,
}

#[derive(Clone, Serialize, Deserialize)]
struct Own {
    claimant: Claimant,
    /// Of a claim: its change's stamp, and the first attempt unless it is that.
    age: Option<(u64, Option<OpId>)>,
    /// Each copy of the claims that list its edits or go on from it, and whether that is an attempt at it.
    claims: Vec<(OpId, ShortPosition, bool)>,
}

/// A set's edits on one track.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub ix: FileIx,
    pub track: TrackKind,
    /// Where the log has its patch, if that is staged or of a name.
    pub at: u64,
    /// If they are claimed: the operation of each, and its index there.
    pub edits: Vec<(Whose, u32)>,
    pub effect: Effect,
}

/// The operation that has an edit of a set.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Whose {
    Own,
    /// The change at which the set is an attempt.
    Change,
    Other(OpId),
}

impl Whose {
    pub fn op(self, set: OpId, change: Option<OpId>) -> OpId {
        match self {
            Whose::Own => set,
            Whose::Change => change.expect("only an attempt has such edits"),
            Whose::Other(op) => op,
        }
    }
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

/// A claim that has no step yet but for renewals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingClaim {
    pub id: OpId,
    /// That of its change.
    pub author: OpId,
    /// The first pack that has it.
    pub at: Position,
    pub attempt: Option<Attempt>,
    pub age: Age,
    /// It rises with each renewal.
    pub renewed: Tick,
    /// The witnesses whose `Refuse` is saved.
    pub refusals: Vec<NodeId>,
    pub has_condition: bool,
    /// When another attempt at its change was published. However this one ends, that changes no file.
    moot_since: Option<Tick>,
    /// How many tracks of this view it has edits on.
    tracks: usize,
}

/// All that a filter asks of a claim.
type Outline = (Age, ConflictId);

#[derive(Default)]
struct Claims {
    /// Those that have a row here.
    pending: BTreeMap<OpId, PendingClaim>,
    /// The same by their conflicts. Every held change is looked for by its id, and must not cost a look at them all.
    by_conflict: BTreeSet<(ConflictId, OpId)>,
    /// Oldest first, with every one since the tick `forgotten`. Each has its age and conflict if it was in `pending`.
    ended: VecDeque<(Tick, OpId, Option<Outline>)>,
    /// When each of those first ended.
    endings: FxHashMap<OpId, Tick>,
    forgotten: Tick,
    /// Those that have ended, by their conflicts and files. It goes much further back.
    spells: Spells,
}

fn passes(filter: &ConflictFilter, (age, conflict): Outline) -> bool {
    age.stamp < filter.pending_before && filter.ids.as_ref().is_none_or(|ids| ids.contains(&conflict))
}

fn start_of(author: OpId) -> u16 {
    u16::from_le_bytes(author.0.as_chunks().0[0])
}

impl Claims {
    fn begin(&mut self, claim: PendingClaim) {
        self.by_conflict.insert((change_id(claim.age), claim.id));
        self.pending.entry(claim.id).or_insert(claim);
    }

    /// The pending claims that pass `filter` by their age and their conflict.
    fn passing(&self, filter: &ConflictFilter) -> impl Iterator<Item = (ConflictId, &PendingClaim)> {
        let first = filter.ids.as_ref().map(|ids| *ids.start()).unwrap_or_default();
        let from_first = self.by_conflict.range((first, OpId::default())..);
        let in_range = from_first.take_while(|(id, _)| filter.ids.as_ref().is_none_or(|ids| id <= ids.end()));
        let claims = in_range.map(|(id, claim)| (*id, &self.pending[claim]));
        claims.filter(|(_, claim)| claim.age.stamp < filter.pending_before)
    }

    fn make_twins_moot(&mut self, published: OpId, tick: Tick) {
        let Some(PendingClaim { age, attempt: Some(attempt), .. }) = self.pending.get(&published) else {
            return;
        };
        let (id, change) = (change_id(*age), attempt.change);
        for (_, twin) in self.by_conflict.range((id, OpId::default())..).take_while(|it| it.0 == id) {
            let twin = self.pending.get_mut(twin).expect("both have the same claims");
            if twin.attempt.is_some_and(|it| it.change == change) {
                twin.moot_since.get_or_insert(tick);
            }
        }
    }

    /// `tick` is given if this is news.
    fn end(&mut self, claim: OpId, members: &[Member], tick: Option<Tick>) {
        let age = self.pending.remove(&claim).map(|claim| (claim.age, change_id(claim.age)));
        if let Some((_, conflict)) = age {
            self.by_conflict.remove(&(conflict, claim));
            for (same, tick) in members.chunk_by(|a, b| a.ix == b.ix).zip(tick.iter().cycle()) {
                self.spells.note_end(conflict, same[0].ix, *tick);
            }
        }
        if let Some(tick) = tick {
            self.ended.push_back((tick, claim, age));
            self.endings.entry(claim).or_insert(tick);
        }
        if self.ended.len() > RECENT_ENDINGS
            && let Some((tick, oldest, _)) = self.ended.pop_front()
        {
            self.forgotten = tick;
            self.endings.remove(&oldest);
        }
    }
}

pub struct Sets {
    storage: Arc<Storage>,
    claims: Mutex<Claims>,
}

impl Sets {
    /// `pending` and `tick` are those of the last commit.
    pub fn new(storage: Arc<Storage>, pending: Vec<PendingClaim>, tick: Tick) -> Self {
        let mut claims = Claims { forgotten: tick, ..Claims::default() };
        claims.spells.forget(tick);
        pending.into_iter().for_each(|claim| claims.begin(claim));
        Self { storage, claims: Mutex::new(claims) }
    }

    pub fn get(&self, op: OpId) -> Result<Option<Set>> {
        self.storage.rows.get(Key::Set(op))
    }

    /// Puts the members and the facts that `pass` has found in a set's row, which it gives if that has changed. `new` is
    /// the row of a set that has none.
    fn note(
        &self,
        op: OpId,
        members: Vec<Member>,
        own: Option<Own>,
        new: Set,
        pass: Pass,
    ) -> Result<Option<Set>> {
        if own.is_none() && members.is_empty() && new.read.is_none() && new.change.is_none() {
            return Ok(None);
        }
        let mut row = match self.get(op)? {
            Some(_) if !pass.is_backfill => return Ok(None),
            known => known.unwrap_or(new),
        };
        // These are of a repeat, or from when the view last had their shards.
        let replaced = FxHashSet::from_iter(members.iter().map(|member| (member.ix, member.track)));
        row.members.retain(|member| !replaced.contains(&(member.ix, member.track)));
        row.members.extend(members);
        row.own = row.own.or(own.map(Box::new));
        self.storage.rows.put(Key::Set(op), &row);
        Ok(Some(row))
    }

    /// Notes a staged part or a part, unless that is a repeat.
    pub fn add_part(&self, op: OpId, claimant: Claimant, members: Vec<Member>, pass: Pass) -> Result<()> {
        let own = pass.has(op).then_some(Own { claimant, age: None, claims: Vec::new() });
        self.note(
            op,
            members,
            own,
            Set { kind: if claimant.is_claimed { Kind::Part } else { Kind::Staged }, ..Set::default() },
            pass,
        )
        .map(drop)
    }

    /// The same for a claim.
    pub fn add_claim(
        &self,
        outline: ClaimOutline,
        members: Vec<Member>,
        pack: Applied,
        pass: Pass,
    ) -> Result<()> {
        let (age, attempt) = (outline.age(), outline.attempt());
        let ClaimOutline { id, author, first, driver, shards, lists, read, .. } = outline;
        let (change, is_change) = (attempt.map(|it| it.change), driver.kind() == ClaimKind::Change);
        let earlier = lists.iter().map(|it| it.op).chain(first.map(|age| age.first)).chain(change);
        for op in BTreeSet::from_iter(earlier.filter(|&op| pass.has(op))) {
            let mut row = self.get(op)?.unwrap_or_default();
            if let Some(own) = &mut row.own {
                own.claims.push((id, self.storage.shorten(pack.position), change == Some(op)));
                self.storage.rows.put(Key::Set(op), &row);
            }
        }
        let claimant = Claimant { author, is_claimed: true, driver: Some(driver.kind()) };
        let own = Own { claimant, age: Some((age.stamp, first.map(|it| it.first))), claims: Vec::new() };
        let author = attempt.map_or(author, |it| it.author);
        let is_of_one = lists.iter().all(|it| Some(it.op) == change);
        let shards = match change {
            _ if !is_of_one || read.is_some() => None,
            Some(change) if shards.is_empty() => self.get(change)?.and_then(|it| it.shards),
            _ => Some(shards),
        };
        let new = Set {
            kind: Kind::Claim,
            author: (is_of_one && age.first == change.unwrap_or(id)).then(|| start_of(author)),
            change,
            is_change,
            shards,
            read: read.filter(|_| !is_change).map(Box::new),
            ..Set::default()
        };
        let row = self.note(id, members, pass.has(id).then_some(own), new, pass)?;
        if let Some(row) = row.filter(|row| row.steps.is_empty() && !is_change) {
            let pending = PendingClaim {
                id,
                author,
                at: pack.position,
                attempt,
                age,
                renewed: pack.tick,
                refusals: Vec::new(),
                has_condition: row.read.is_some(),
                moot_since: None,
                tracks: row.members.len(),
            };
            self.claims.lock().begin(pending);
        }
        Ok(())
    }

    /// Notes a step, or the `Publish` of a staged part. Gives the set's members, unless they have heard the same from
    /// an earlier pack of its stream, and its change.
    pub fn add_step(
        &self,
        (set, kind): (OpId, Kind),
        (step, op): (Step, OpId),
        Applied { position, tick, .. }: Applied,
        pass: Pass,
    ) -> Result<(Vec<Member>, Option<OpId>)> {
        if step == Step::Renew {
            self.claims.lock().pending.entry(set).and_modify(|claim| {
                claim.renewed = claim.renewed.max(tick);
            });
            return Ok(Default::default());
        }
        let row = self.get(set)?.filter(|row| row.kind == kind);
        if kind == Kind::Claim {
            let mut claims = self.claims.lock();
            if step == Step::Publish {
                claims.make_twins_moot(set, tick);
            }
            claims.end(
                set,
                row.as_ref().map_or(&[], |row| &row.members),
                (!pass.is_backfill).then_some(tick),
            );
        }
        let Some(mut row) = row else { return Ok(Default::default()) };
        let (op, mut is_news, mut is_noted) = (row.own.is_some().then_some(op), true, false);
        for &(other_step, at, other) in &row.steps {
            let at = self.storage.position(at)?;
            if (other_step, at.stream) == (step, position.stream) && at.number <= position.number {
                is_news &= at.number == position.number;
                is_noted |= op.is_none() || other == op;
            }
        }
        if !is_noted {
            row.steps.push((step, self.storage.shorten(position), op));
            self.storage.rows.put(Key::Set(set), &row);
        }
        Ok((if is_news && !row.is_change { row.members } else { Vec::new() }, row.change))
    }

    pub fn add_refusal(&self, attempt: OpId, seat: NodeId) {
        self.claims.lock().pending.entry(attempt).and_modify(|claim| claim.refusals.push(seat));
    }

    /// The steps of a set that `snapshot` holds, in an order that depends on the cut alone.
    pub fn steps(&self, set: &Set, snapshot: &Snapshot) -> Result<Vec<(Step, Position, Option<OpId>)>> {
        let all = set.steps.iter().map(|&(step, at, op)| Ok((step, self.storage.position(at)?, op)));
        let mut steps = all.collect::<Result<Vec<_>>>()?;
        steps.retain(|&(_, at, _)| snapshot.cut.contains(at));
        steps.sort_unstable();
        Ok(steps)
    }

    /// Of a set of this view's shards, which must be in `snapshot`.
    pub fn facts(&self, op: OpId, snapshot: &Snapshot) -> Result<Option<SetFacts>> {
        let set = self.get(op)?.unwrap_or_default();
        let Some(Own { claimant, age, claims: copies }) = set.own.as_deref() else { return Ok(None) };
        let mut steps = Vec::from_iter(
            self.steps(&set, snapshot)?.into_iter().filter_map(|(step, _, op)| Some((step, op?))),
        );
        let (mut claims, mut attempts) = (BTreeSet::new(), BTreeSet::new());
        for &(claim, at, is_attempt) in copies {
            if snapshot.cut.contains(self.storage.position(at)?) {
                claims.insert(claim);
                attempts.extend(is_attempt.then_some(claim));
            }
        }
        steps.sort_unstable();
        steps.dedup();
        let (claims, attempts) = (Vec::from_iter(claims), Vec::from_iter(attempts));
        let age = age.map(|(stamp, first)| Age { stamp, first: first.unwrap_or(op) });
        Ok(Some(SetFacts { claimant: *claimant, age, steps, claims, attempts }))
    }

    /// Whether an operation that has edits on this view's tracks is known to be a change, and no part or attempt of one.
    pub fn is_whole(&self, op: OpId) -> Result<bool> {
        Ok(self.start(op)?.is_none_or(|(_, author, change)| author.is_some() && change.is_none()))
    }

    pub fn is_attempt(&self, op: OpId) -> Result<bool> {
        Ok(self.start(op)?.is_some_and(|(.., change)| change.is_some()))
    }

    /// The first fields of a [`Set`], without the cost of its members.
    fn start(&self, op: OpId) -> Result<Option<Start>> {
        self.storage.rows.get_start(Key::Set(op))
    }

    /// Whether a step of this claim would take long to apply.
    pub fn is_wide(&self, claim: OpId) -> bool {
        self.claims.lock().pending.get(&claim).is_some_and(|claim| claim.tracks > FEW_TRACKS)
    }

    pub fn pending(&self) -> Vec<PendingClaim> {
        self.claims.lock().pending.values().cloned().collect()
    }

    /// The claims that pass `filter` by their age and their conflict, and had not ended by `tick`. Each comes with that
    /// conflict, and with its author if it is pending still. `None` if that is too long ago to tell.
    pub fn passing_since(
        &self,
        filter: &ConflictFilter,
        tick: Tick,
    ) -> Option<Vec<(ConflictId, OpId, Option<OpId>)>> {
        let claims = Some(self.claims.lock()).filter(|claims| claims.forgotten <= tick)?;
        let pending = claims.passing(filter).map(|(id, claim)| (id, claim.id, Some(claim.author)));
        let ended = claims.ended.iter().rev().take_while(|(at, ..)| *at > tick);
        let ended = ended.filter_map(|&(_, claim, known)| {
            known.filter(|&known| passes(filter, known)).map(|(_, id)| (id, claim, None))
        });
        Some(pending.chain(ended).collect())
    }

    pub fn pending_claim(&self, claim: OpId) -> Option<PendingClaim> {
        self.claims.lock().pending.get(&claim).cloned()
    }

    pub fn age_pending(&self, claim: OpId) -> Option<Age> {
        self.claims.lock().pending.get(&claim).map(|it| it.age)
    }

    /// Whether it is a pending attempt whose end may still change a file.
    pub fn is_awaitable(&self, claim: OpId) -> bool {
        self.claims
            .lock()
            .pending
            .get(&claim)
            .is_some_and(|it| it.attempt.is_some() && it.moot_since.is_none())
    }

    /// The claims that had not ended by `tick`, oldest first. `None` if that is too long ago to tell.
    pub fn claims_since(&self, tick: Tick) -> Option<Vec<OpId>> {
        let claims = Some(self.claims.lock()).filter(|claims| claims.forgotten <= tick)?;
        let ended = claims.ended.iter().rev().take_while(|(at, ..)| *at > tick);
        let ended = ended.map(|&(_, claim, known)| (known.map(|(age, _)| age), claim));
        let mut all = Vec::from_iter(claims.pending.values().map(|it| (Some(it.age), it.id)).chain(ended));
        drop(claims);
        all.sort_unstable();
        Some(all.into_iter().map(|(_, claim)| claim).collect())
    }

    pub fn attempts_pending(&self, age: Age) -> Vec<OpId> {
        let (claims, id) = (self.claims.lock(), change_id(age));
        let same = claims.by_conflict.range((id, OpId::default())..).take_while(|(other, _)| *other == id);
        same.map(|it| it.1).filter(|claim| claims.pending[claim].attempt.is_some()).collect()
    }

    /// Whether a claim that has a row here has ended by `tick`.
    pub fn has_ended(&self, claim: OpId, tick: Tick) -> bool {
        let claims = self.claims.lock();
        !claims.pending.contains_key(&claim) && claims.endings.get(&claim).is_none_or(|&at| at <= tick)
    }

    pub fn is_moot(&self, claim: OpId, tick: Tick) -> bool {
        self.claims.lock().pending.get(&claim).and_then(|it| it.moot_since).is_some_and(|at| at <= tick)
    }

    /// For when the view gains shards, in whose files claims have ended without its noting that.
    pub fn forget_spells(&self, tick: Tick) {
        self.claims.lock().spells.forget(tick);
    }

    /// The files on which a claim that passes `filter` may be pending at `snapshot`, with repeats.
    /// `None` if that cut is too old to tell.
    pub fn files_pending(&self, filter: &ConflictFilter, snapshot: &Snapshot) -> Result<Option<Vec<FileIx>>> {
        let claims = self.claims.lock();
        let by_id =
            filter.ids.as_ref().and_then(|ids| claims.spells.files(ids, [snapshot.lower, snapshot.upper]));
        if by_id.is_none() && snapshot.lower < claims.forgotten {
            return Ok(None);
        }
        let ended =
            claims.ended.iter().rev().take_while(|(tick, ..)| by_id.is_none() && *tick > snapshot.lower);
        let ended =
            ended.filter(|(.., known)| known.is_none_or(|it| passes(filter, it))).map(|&(_, id, _)| id);
        let all = Vec::from_iter(claims.passing(filter).map(|(_, claim)| claim.id).chain(ended));
        drop(claims);
        let mut files = by_id.unwrap_or_default();
        for id in all {
            let set = self.get(id)?.filter(|set| {
                set.author.zip(filter.author).is_none_or(|(own, sought)| own == start_of(sought))
            });
            files.extend(set.iter().flat_map(|set| &set.members).map(|member| member.ix));
        }
        Ok(Some(files))
    }
}
