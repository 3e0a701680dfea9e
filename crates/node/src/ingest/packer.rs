//! Group commit: checks the signatures of whatever has queued up, and seals it as the stream's next pack.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::{Code, Cut, Error, OpId, Position, PublicKey, Result, Signature, StreamId, verify_batch};
use ogv_net::pause_until;
use ogv_store::Store;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::cluster::{Pace, Peers};
use crate::ingest::throttle::Throttle;
use crate::vitals::Vitals;
use crate::work::{INLINE_BYTES, sized};

const QUEUE: usize = 16_384;
const PACK_BYTES: usize = 1 << 20;
const PACK_OPERATIONS: usize = 512;
/// Large operations that are queued or unsaved take no more than this, so small ones never wait long.
const LARGE_BYTES: usize = 8 << 20;
/// How many of its newest operations the stream remembers, for children and retries.
const REMEMBERED: usize = 16_384;
/// A pack rests on all that the node has seen at least this often, so that dead streams leave tokens.
const REST_INTERVAL: Duration = Duration::from_secs(1);

/// An operation that lacks only a check of its signature.
pub struct Entrant {
    pub op: OpId,
    pub bytes: Bytes,
    pub signature: Signature,
    pub key: PublicKey,
    pub is_staged: bool,
    pub is_chunk: bool,
    /// Where its parents are, and a cut of this node's view that holds them.
    pub needs: Cut,
    pub seen: Arc<Cut>,
    /// The parents that must turn out to be earlier in the stream.
    pub earlier: Vec<OpId>,
}

type Queued = (Entrant, oneshot::Sender<Result<Position>>);

pub struct Packer {
    queue: mpsc::Sender<Queued>,
    large: Semaphore,
    throttle: Throttle,
    known: Mutex<Known>,
    store: Arc<Store>,
    peers: Arc<Peers>,
    pace: Arc<Pace>,
    vitals: Arc<Vitals>,
}

/// The operations that a child may name without a look-up.
#[derive(Default)]
struct Known {
    /// With no position while it is queued.
    ops: FxHashMap<OpId, Option<Position>>,
    sealed: VecDeque<OpId>,
    children: BTreeMap<OpId, Vec<oneshot::Sender<()>>>,
    /// How many have begun to wait since those that gave up were last cleared away.
    waits: usize,
}

impl Packer {
    pub fn start(
        store: Arc<Store>,
        peers: Arc<Peers>,
        pace: Arc<Pace>,
        vitals: Arc<Vitals>,
        random: StdRng,
    ) -> Arc<Self> {
        let (queue, queued) = mpsc::channel(QUEUE);
        let large = Semaphore::new(LARGE_BYTES);
        let (throttle, known) = Default::default();
        let packer = Arc::new(Self { queue, large, throttle, known, store, peers, pace, vitals });
        tokio::spawn(packer.clone().pack(queued, random));
        packer
    }

    /// Takes out of `parents` those that are queued or lately sealed here.
    pub fn take_known(&self, parents: &mut Vec<OpId>) -> Vec<OpId> {
        if parents.is_empty() {
            return Vec::new();
        }
        let known = self.known.lock();
        parents.extract_if(.., |parent| known.ops.contains_key(parent)).collect()
    }

    /// Resolves when `parent` is next queued here.
    pub fn arrival(&self, parent: OpId) -> oneshot::Receiver<()> {
        let (wake, woken) = oneshot::channel();
        let mut known = self.known.lock();
        known.waits += 1;
        if known.waits > QUEUE {
            known.waits = 0;
            known.children.retain(|_, waiting| {
                waiting.retain(|wake| !wake.is_closed());
                !waiting.is_empty()
            });
        }
        known.children.entry(parent).or_default().push(wake);
        woken
    }

    fn refuse(&self, (entrant, outcome): Queued, error: Error) {
        let mut known = self.known.lock();
        if known.ops.get(&entrant.op) == Some(&None) {
            known.ops.remove(&entrant.op);
        }
        outcome.send(Err(error)).ok();
    }
}

/// What the packs of one stream rest on so far.
struct Base {
    stream: StreamId,
    cut: Cut,
    renewed: Option<Instant>,
}

impl Base {
    /// What a pack of `entrants` adds. A join of views' cuts is closed, as a base must be.
    fn addition<'a>(&self, entrants: impl Iterator<Item = &'a Entrant> + Clone) -> Cut {
        let is_new = |at: &Position| at.stream != self.stream && !self.cut.contains(*at);
        let is_old = self.renewed.is_none_or(|renewed| renewed.elapsed() > REST_INTERVAL);
        if !is_old && !entrants.clone().any(|entrant| entrant.needs.iter().any(|at| is_new(&at))) {
            return Cut::default();
        }
        entrants.flat_map(|entrant| entrant.seen.iter().filter(is_new)).collect()
    }
}

impl Packer {
    /// The round trip to it, as far as that is known.
    fn farthest_seat(&self) -> Duration {
        let topology = self.peers.topology();
        let own = topology.layout().groups.iter().filter(|group| group.seats.contains(&self.peers.me));
        let far = own.flat_map(|group| &group.seats).filter(|&&seat| !topology.is_near(seat));
        far.filter_map(|&seat| self.peers.round_trip(seat)).max().unwrap_or_default()
    }

    /// Resolves when a majority of the group has the operation on disk.
    pub async fn enter(&self, entrant: Entrant) -> Result<Position> {
        let stopped = || Error::new(Code::Unavailable, "this node is stopping; send it to another");
        let large = Some(entrant.bytes.len()).filter(|&bytes| bytes > INLINE_BYTES);
        let _room = match large {
            Some(bytes) => Some(self.large.acquire_many(bytes.min(LARGE_BYTES) as u32).await),
            None => None,
        };
        if let Some(bytes) = large {
            pause_until(self.throttle.book(bytes, !entrant.is_chunk, self.farthest_seat())).await;
        }
        let (outcome, sealed) = oneshot::channel();
        let turn = self.queue.reserve().await.map_err(|_| stopped())?;
        {
            // Under one lock, so that a child which finds its parent here is queued behind it.
            let mut known = self.known.lock();
            if !entrant.is_staged {
                known.ops.entry(entrant.op).or_default();
                known.children.remove(&entrant.op);
            }
            turn.send((entrant, outcome));
        }
        let position = sealed.await.map_err(|_| stopped())??;
        let started = Instant::now();
        self.store.saved(position).await?;
        self.pace.note_save(started.elapsed());
        Ok(position)
    }

    async fn pack(self: Arc<Self>, mut queue: mpsc::Receiver<Queued>, mut random: StdRng) {
        let mut base = Base { stream: StreamId::default(), cut: Cut::default(), renewed: None };
        let mut last = Instant::now();
        while let Some(first) = queue.recv().await {
            pause_until(last + self.pace.get()).await;
            let writable = self.store.writable().await;
            last = Instant::now();
            let (mut bytes, mut batch) = (first.0.bytes.len(), vec![first]);
            while bytes < PACK_BYTES
                && batch.len() < PACK_OPERATIONS
                && let Ok(next) = queue.try_recv()
            {
                bytes += next.0.bytes.len();
                batch.push(next);
            }
            let signatures: Vec<_> = batch.iter().map(|(it, _)| (it.key, it.op, it.signature)).collect();
            let random = StdRng::from_rng(&mut random).expect("a seeded generator cannot fail");
            // Checking one signature takes as long as handling some kilobytes.
            let verdicts = sized(signatures.len() * 4096, move || verify_batch(&signatures, random)).await;
            if base.stream != self.store.stream() {
                base = Base { stream: self.store.stream(), cut: Cut::default(), renewed: None };
                self.known.lock().ops.retain(|_, position| position.is_none());
            }
            let mut good = Vec::with_capacity(batch.len());
            for (queued, is_signed) in batch.into_iter().zip(verdicts) {
                let op = queued.0.op;
                match (is_signed, &writable) {
                    (false, _) => self.refuse(queued, bad_signature(op)),
                    (true, Err(error)) => self.refuse(queued, error.clone()),
                    (true, Ok(())) => good.push(queued),
                }
            }
            self.seal(good, &mut base);
        }
    }

    fn seal(&self, batch: Vec<Queued>, base: &mut Base) {
        let (mut fresh, mut ops, mut inside) = (Vec::new(), Vec::new(), FxHashSet::default());
        for queued in batch {
            let known = self.known.lock();
            let sealed_at = |op: &OpId| known.ops.get(op).copied().flatten();
            let (entrant, _) = &queued;
            let is_absent = |parent: &&OpId| sealed_at(parent).is_none() && !inside.contains(*parent);
            let (op, absent) =
                (entrant.op, entrant.earlier.iter().filter(is_absent).copied().collect::<Vec<_>>());
            let before = sealed_at(&op);
            drop(known);
            if let Some(position) = before {
                queued.1.send(Ok(position)).ok();
            } else if !absent.is_empty() {
                self.refuse(queued, missing_parents(op, absent));
            } else {
                if inside.insert(op) {
                    ops.push(entrant.bytes.clone());
                }
                fresh.push(queued);
            }
        }
        if fresh.is_empty() {
            return;
        }
        let rests_on = base.addition(fresh.iter().map(|(entrant, _)| entrant));
        let position = match self.store.append(rests_on.clone(), ops) {
            Ok(position) => position,
            Err(error) => {
                return fresh.into_iter().for_each(|queued| self.refuse(queued, error.clone()));
            }
        };
        assert!(position.stream == base.stream, "the stream changes only in `writable`");
        if !rests_on.is_empty() {
            base.cut.join(&rests_on);
            base.renewed = Some(Instant::now());
        }
        self.vitals.packs.add(1);
        let known = &mut *self.known.lock();
        for (entrant, outcome) in fresh {
            if !entrant.is_staged {
                known.ops.insert(entrant.op, Some(position));
                known.sealed.push_back(entrant.op);
            }
            outcome.send(Ok(position)).ok();
        }
        for op in known.sealed.drain(..known.sealed.len().saturating_sub(REMEMBERED)) {
            known.ops.remove(&op);
        }
    }
}

pub fn bad_signature(op: OpId) -> Error {
    let message =
        format!("the signature of operation {op} is not its author's; sign it with the key of its grant");
    Error::new(Code::BadSignature, message)
}

pub fn missing_parents(op: OpId, missing: Vec<OpId>) -> Error {
    let (count, first) = (missing.len(), missing[0]);
    let message = format!(
        "operation {op} has {count} parents that are not here, such as {first}; send those, then it again"
    );
    Error { missing, ..Error::new(Code::MissingParents, message) }
}
