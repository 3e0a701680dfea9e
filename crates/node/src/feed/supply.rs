//! Answers a view that has missed some packs, or is being built.
//!
//! After a partition, all the views of a region ask for the same packs. Those are then decoded once, whole, and kept for a
//! while. A view that is ahead pays for that and the others do not, so they tend to stay together.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ogv_core::{Pack, Position, Result, ShardSet, StreamId, fail};
use ogv_disk::blocking;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::cluster::FeedRequest;
use crate::feed::parcel::Parcel;
use crate::feed::shelf::Shelf;
use crate::feed::tuning::FETCH_BYTES;
use crate::feed::{Feeds, bytes_of};
use crate::work::INLINE_BYTES;

/// How many streams are read and cut at once, which bounds their memory however many views catch up.
const CUTTERS: usize = 8;
/// No further stream is added to an answer of this size. With the largest pack, it still fits a frame.
const ANSWER_BYTES: usize = 4 * FETCH_BYTES;
/// Two views share the work if they have asked for packs of one stream that are this close, within this time.
const CLOSE_PACKS: u64 = 1024;
const MEMORY: Duration = Duration::from_secs(5);
const REMEMBERED: usize = 256;

pub struct Backlog {
    cutters: Semaphore,
    shelf: Mutex<Shelf>,
    /// The latest fetches: their first pack, for which shards, and when.
    asked: Mutex<VecDeque<(Position, ShardSet, Instant)>>,
    /// Held while a stream is cut for the shelf.
    turns: Mutex<BTreeMap<StreamId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Backlog {
    pub fn new() -> Self {
        let (shelf, asked, turns) = Default::default();
        Self { cutters: Semaphore::new(CUTTERS), shelf, asked, turns }
    }

    /// Notes a fetch, and says whether another view is likely to want the same packs.
    fn is_shared(&self, first: Position, shards: ShardSet) -> bool {
        let mut asked = self.asked.lock();
        let is_close =
            |at: &Position| at.stream == first.stream && at.number.abs_diff(first.number) < CLOSE_PACKS;
        let is_shared = asked.iter().any(|(at, theirs, _)| is_close(at) && *theirs != shards);
        asked.truncate(REMEMBERED);
        asked.push_front((first, shards, Instant::now()));
        is_shared
    }

    /// Frees all once nobody asks. Gives the bytes that are kept.
    pub fn tidy(&self) -> usize {
        if self.asked.lock().front().is_some_and(|(.., at)| at.elapsed() > MEMORY) {
            (*self.asked.lock(), *self.turns.lock(), *self.shelf.lock()) = Default::default();
        }
        self.shelf.lock().bytes()
    }
}

impl Feeds {
    /// The next parcels of each stream that `request` lacks, from this node's store or else from its cache.
    pub async fn supply(&self, request: &FeedRequest) -> Result<Vec<Parcel>> {
        let parcels = if self.holds(request.group) {
            self.supply_stored(request).await?
        } else {
            let machine = self.machine.lock();
            let lacking = machine.known().beyond(&request.after);
            let firsts = lacking.iter().filter(|last| !request.full.contains(&last.stream));
            let firsts = firsts.map(|last| Position { number: request.after.get(last.stream) + 1, ..last });
            let from = |first| match machine.cached(request.group as u16, first, request.shards) {
                none if none.is_empty() => self.borrowed.lock().from(first, request.shards),
                cached => cached,
            };
            firsts.flat_map(from).collect()
        };
        Ok(parcels)
    }

    /// Each stream gives at least one pack, so it stops at a size. The asker's full streams make way for the rest.
    async fn supply_stored(&self, request: &FeedRequest) -> Result<Vec<Parcel>> {
        let ahead = self.on_offer(request)?;
        let streams = Vec::from_iter(ahead.iter().map(|&last| {
            let first = Position { number: request.after.get(last.stream) + 1, ..last };
            self.supply_stream(first, last.number, FETCH_BYTES / ahead.len(), request.shards)
        }));
        let (mut streams, mut parcels, mut failure) =
            (stream::iter(streams).buffered(CUTTERS), Vec::new(), None);
        while parcels.iter().map(Parcel::weight).sum::<usize>() < ANSWER_BYTES
            && let Some(supplied) = streams.next().await
        {
            // A damaged stream holds up no other.
            match supplied {
                Ok(more) => parcels.extend(more),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| parcels.is_empty()).map_or(Ok(parcels), Err)
    }

    pub(super) fn holds(&self, group: usize) -> bool {
        let topology = self.peers.topology();
        topology.layout().groups.get(group).is_some_and(|it| it.holders().any(|id| id == self.peers.me))
    }

    /// The last pack of each stream in which this node's store has something for `request`.
    pub(super) fn on_offer(&self, request: &FeedRequest) -> Result<Vec<Position>> {
        if !self.holds(request.group) || !self.store.is_readable() {
            fail!(Unavailable, "this node has not caught up with that group");
        }
        let topology = self.peers.topology();
        let is_wanted = |last: &Position| {
            !request.full.contains(&last.stream)
                && topology.layout().group_of(last.stream) == Some(request.group)
        };
        Ok(self.store.frontier().beyond(&request.after).iter().filter(is_wanted).collect())
    }

    /// Parcels from `first` on, for about so many `bytes` of packs.
    async fn supply_stream(
        &self,
        first: Position,
        last: u64,
        bytes: usize,
        shards: ShardSet,
    ) -> Result<Vec<Parcel>> {
        let Backlog { shelf, turns, .. } = &self.backlog;
        let shelved = || Some(shelf.lock().from(first, shards)).filter(|parcels| !parcels.is_empty());
        if !self.backlog.is_shared(first, shards) {
            return self.cut_stream(first, last, bytes, shards).await;
        }
        if let Some(parcels) = shelved() {
            return Ok(parcels);
        }
        let turn = turns.lock().entry(first.stream).or_default().clone();
        let _turn = turn.lock().await;
        if let Some(parcels) = shelved() {
            return Ok(parcels);
        }
        let whole = self.cut_stream(first, last, bytes, ShardSet::ALL).await?;
        shelf.lock().keep(&whole, self.share_of_memory());
        Ok(whole.iter().map(|parcel| parcel.narrow(shards)).collect())
    }

    async fn cut_stream(
        &self,
        first: Position,
        last: u64,
        bytes: usize,
        shards: ShardSet,
    ) -> Result<Vec<Parcel>> {
        let _turn = self.backlog.cutters.acquire().await;
        self.cut_all(self.store.read(first.stream, first.number..last + 1, bytes).await?, shards).await
    }

    pub(super) async fn cut_all(&self, packs: Vec<Arc<Pack>>, shards: ShardSet) -> Result<Vec<Parcel>> {
        let is_small = packs.iter().map(|pack| bytes_of(pack)).sum::<usize>() <= INLINE_BYTES;
        let cut = move || packs.iter().map(|pack| Parcel::cut(pack, shards)).collect();
        match self.views.newest() {
            _ if is_small => cut(),
            Some(live) if !live.lag.has_backlog() => live.scheduler.gently(cut).await,
            // A node that is behind too has no clients to yield to.
            _ => blocking(cut).await,
        }
    }
}
