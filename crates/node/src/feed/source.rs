//! The store's side of a feed: saved packs, cut down to what one view needs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::api::Health;
use ogv_core::{Pack, Position, Result, Signed, fail};
use ogv_disk::{background, blocking};
use ogv_net::pause_until;
use ogv_store::Store;
use ogv_view::Slice;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::cluster::{FeedRequest, Pace, Peers, Topology};
use crate::feed::decoded::{Decoded, bytes_of, decode};
use crate::feed::standin::StandIn;
use crate::work::sized;

/// A feed with nothing to send says so after this long, so that silence means trouble.
pub const FEED_WAIT: Duration = Duration::from_millis(100);
/// Or after this long, if the group has had nothing for a while.
pub const IDLE_WAIT: Duration = Duration::from_secs(1);
/// Or this long, if the view is better off at another store.
const LAGGING_WAIT: Duration = Duration::from_millis(10);
/// Of packs, before they are cut down.
pub const FEED_BYTES: usize = 4 << 20;
/// How many feeds are read and cut at once, which bounds their memory however many views catch up.
const FEEDS: usize = 32;
/// Threads that share the cutting of one feed, for a view that is catching up.
const CUTTERS: usize = 3;
/// And that do so for all views. More would gain nothing, and each thread keeps tens of megabytes.
const ALL_CUTTERS: usize = 2 * CUTTERS;
const BACKLOG_BYTES: usize = FEED_BYTES / 8;
/// A store that lacks so many of the packs that a view has of one stream is catching up.
const LAG_PACKS: u64 = 16;

impl FeedRequest {
    /// Whether it asks for packs of a stream that ends at `last`.
    pub fn wants(&self, last: Position, topology: &Topology) -> bool {
        !self.after.contains(last)
            && !self.full.contains(&last.stream)
            && topology.layout().group_of(last.stream) == Some(self.group)
    }
}

/// A feed's packs, before they are cut down.
#[derive(Default, Serialize, Deserialize)]
pub struct Packs {
    pub packs: Vec<Arc<Pack>>,
    pub more: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Fed {
    pub slices: Vec<Slice>,
    /// The store has more than it sent.
    pub more: bool,
    /// And it sent much. A read also stops short where the packs in memory end.
    pub is_backlog: bool,
    /// The view has much that this store lacks, so another holder will have the next packs sooner.
    pub lags: bool,
}

/// What this node's store, or its stand-in for another's, gives to views.
pub struct Supply {
    pub(super) peers: Arc<Peers>,
    store: Arc<Store>,
    pace: Arc<Pace>,
    decoded: Arc<Decoded>,
    pub stand_in: StandIn,
    feeding: Semaphore,
    cutting: Semaphore,
}

impl Supply {
    pub fn new(peers: Arc<Peers>, store: Arc<Store>, pace: Arc<Pace>, decoded: Arc<Decoded>) -> Self {
        let (feeding, cutting) = (Semaphore::new(FEEDS), Semaphore::new(ALL_CUTTERS));
        Self { peers, store, pace, decoded, stand_in: StandIn::default(), feeding, cutting }
    }

    /// A backlog is cut at a low priority, unless it `is_urgent`.
    pub async fn feed(&self, request: FeedRequest, is_urgent: bool) -> Result<Fed> {
        let topology = self.peers.topology();
        let is_known = request.group < topology.layout().groups.len();
        let (Packs { packs, more }, _turn) =
            match is_known && topology.stand_in(request.group) == Some(self.peers.me) {
                true => (Box::pin(self.borrow(&request)).await?, self.feeding.acquire().await.ok()),
                false => self.whole_packs(&request).await?,
            };
        let (shards, lags) = (request.shards, self.lags(&request, &topology));
        let slice =
            move |pack: &Pack, ops: &[Signed]| Slice::new(pack.position, pack.rests_on.clone(), ops, shards);
        let bytes = packs.iter().map(|pack| bytes_of(pack)).sum();
        let is_backlog = more && bytes >= BACKLOG_BYTES;
        if !is_backlog {
            let decoded = self.decoded.clone();
            let cut = move || packs.iter().map(|pack| Ok(slice(pack, &decoded.of(pack)?))).collect();
            return Ok(Fed { slices: sized::<Result<_>>(bytes, cut).await?, more, is_backlog, lags });
        }
        let shares = packs.chunks(packs.len().div_ceil(CUTTERS).max(1)).map(<[_]>::to_vec);
        let cuts = Vec::from_iter(shares.map(|packs| async move {
            // No other view wants the packs that one is catching up on.
            let cut =
                move || packs.iter().map(|pack| Ok(slice(pack, &decode(pack)?))).collect::<Result<Vec<_>>>();
            let _turn = self.cutting.acquire().await;
            if is_urgent { blocking(cut).await } else { background(cut).await }
        }));
        Ok(Fed { slices: try_join_all(cuts).await?.into_iter().flatten().collect(), more, is_backlog, lags })
    }

    fn lags(&self, request: &FeedRequest, topology: &Topology) -> bool {
        let own = self.store.frontier();
        request.group < topology.layout().groups.len()
            && topology.holding(request.group).contains(&self.peers.me)
            && request.after.iter().any(|last| last.number >= own.get(last.stream) + LAG_PACKS)
    }

    /// Waits a while for the packs that `request` asks for, and reads them from this node's store.
    pub async fn whole_packs(&self, request: &FeedRequest) -> Result<(Packs, Option<SemaphorePermit<'_>>)> {
        let topology = self.peers.topology();
        let holds_group = topology
            .layout()
            .groups
            .get(request.group)
            .is_some_and(|it| it.holders().any(|id| id == self.peers.me));
        if !holds_group || self.store.health() == Health::Starting {
            fail!(Unavailable, "this node has not caught up with that group");
        }
        let is_wanted = |last: &Position| request.wants(*last, &topology);
        let ahead = || Vec::from_iter(self.store.frontier().iter().filter(is_wanted));
        let until = async |is_enough: &(dyn Fn(&Position) -> bool + Sync)| loop {
            let changed = self.store.changed().notified();
            if ahead().iter().any(is_enough) {
                return;
            }
            changed.await;
        };
        // Authors in this region are waiting to read their own packs back. The others' can ride along.
        let (asked, is_own) = (Instant::now(), |last: &Position| {
            topology.layout().writer_of(last.stream).is_some_and(|id| topology.is_near(id))
        });
        let wait = match () {
            () if self.lags(request, &topology) => LAGGING_WAIT,
            () if request.is_idle => IDLE_WAIT,
            () => FEED_WAIT,
        };
        if timeout(wait, until(&|_| true)).await.is_ok() {
            tokio::select! {
                biased;
                () = until(&is_own) => {}
                () = pause_until(asked + self.pace.get()) => {}
            }
        }
        let ahead = ahead();
        let turn = self.feeding.acquire().await.ok();
        let reads = Vec::from_iter(ahead.iter().map(|last| {
            let wanted = request.after.get(last.stream) + 1..last.number + 1;
            self.store.read(last.stream, wanted, FEED_BYTES / ahead.len())
        }));
        let runs = try_join_all(reads).await?;
        let more =
            runs.iter().zip(&ahead).any(|(run, last)| run.last().is_none_or(|pack| pack.position != *last));
        let packs = runs.into_iter().flatten().collect();
        Ok((Packs { packs, more }, turn))
    }
}
