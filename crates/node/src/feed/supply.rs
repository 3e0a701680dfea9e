//! Answers a view that has missed some packs, or is being built.

use std::sync::Arc;

use futures::future::try_join_all;
use ogv_core::api::Health;
use ogv_core::{Pack, Position, Result, ShardSet, fail};
use ogv_disk::{background, blocking};

use crate::cluster::FeedRequest;
use crate::feed::parcel::Parcel;
use crate::feed::tuning::FETCH_BYTES;
use crate::feed::{Feeds, bytes_of};
use crate::work::INLINE_BYTES;

/// How many fetches are read and cut at once, which bounds their memory however many views catch up.
pub const FETCHES: usize = 4;
/// Threads that share the cutting of one.
const CUTTERS: usize = 2;

impl Feeds {
    /// The next parcels of each stream that `request` lacks, from this node's store or else from its cache.
    pub async fn supply(&self, request: &FeedRequest) -> Result<Vec<Parcel>> {
        let parcels = if self.holds(request.group) {
            let _turn = self.fetches.acquire().await;
            self.cut_all(self.read_packs(request).await?, request.shards).await?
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

    pub(super) fn holds(&self, group: usize) -> bool {
        let topology = self.peers.topology();
        topology.layout().groups.get(group).is_some_and(|it| it.holders().any(|id| id == self.peers.me))
    }

    /// The last pack of each stream in which this node's store has something for `request`.
    pub(super) fn on_offer(&self, request: &FeedRequest) -> Result<Vec<Position>> {
        if !self.holds(request.group) || self.store.health() == Health::Starting {
            fail!(Unavailable, "this node has not caught up with that group");
        }
        let topology = self.peers.topology();
        let is_wanted = |last: &Position| {
            !request.full.contains(&last.stream)
                && topology.layout().group_of(last.stream) == Some(request.group)
        };
        Ok(self.store.frontier().beyond(&request.after).iter().filter(is_wanted).collect())
    }

    pub(super) async fn read_packs(&self, request: &FeedRequest) -> Result<Vec<Arc<Pack>>> {
        let ahead = self.on_offer(request)?;
        let reads = Vec::from_iter(ahead.iter().map(|last| {
            let wanted = request.after.get(last.stream) + 1..last.number + 1;
            self.store.read(last.stream, wanted, FETCH_BYTES / ahead.len())
        }));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    pub(super) async fn cut_all(&self, packs: Vec<Arc<Pack>>, shards: ShardSet) -> Result<Vec<Parcel>> {
        let cut = move |packs: &[Arc<Pack>]| {
            packs.iter().map(|pack| Parcel::cut(pack, shards)).collect::<Result<Vec<_>>>()
        };
        if packs.iter().map(|pack| bytes_of(pack)).sum::<usize>() <= INLINE_BYTES {
            return cut(&packs);
        }
        // A node that is behind too has no clients to yield to.
        let is_urgent = self.views.newest().is_some_and(|live| live.lag.has_backlog());
        let shares = packs.chunks(packs.len().div_ceil(CUTTERS)).map(<[_]>::to_vec);
        let cuts = Vec::from_iter(shares.map(|packs| async move {
            if is_urgent {
                blocking(move || cut(&packs)).await
            } else {
                background(move || cut(&packs)).await
            }
        }));
        Ok(try_join_all(cuts).await?.into_iter().flatten().collect())
    }
}
