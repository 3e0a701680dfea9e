//! The tasks that keep a view current.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::{Result, ShardSet, fail};
use ogv_store::Store;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::cluster::{FeedRequest, Frontiers, Pace, Peers, Wait};
use crate::feed::inbox::Inbox;
use crate::feed::intake::{Intake, WORKERS};
use crate::feed::relay::Relay;
use crate::feed::source::{Fed, Supply};
use crate::feed::trail::{Source, Trail};
use crate::tuning::Tuning;
use crate::views::LiveView;
use crate::vitals::Vitals;

/// How often other holders of a group are asked how far they are.
pub const TICK: Duration = Duration::from_millis(250);
pub const RETRY: Duration = Duration::from_millis(50);
/// Readers wait while a batch is applied. A view with a backlog has few.
const BATCH_BYTES: usize = 256 << 10;
const BACKLOG_BATCH_BYTES: usize = 1 << 20;

/// All that this node sends to views, and takes for its own.
pub struct Feeds {
    pub supply: Supply,
    pub frontiers: Frontiers,
    pub(super) peers: Arc<Peers>,
    pub(super) pace: Arc<Pace>,
    pub(super) vitals: Arc<Vitals>,
    store: Arc<Store>,
    tuning: Tuning,
    /// Oldest first. Each is kept by its tasks.
    running: Mutex<Vec<Weak<ViewFeed>>>,
}

/// One view's feed.
pub struct ViewFeed {
    pub live: Arc<LiveView>,
    pub trail: Trail,
    pub(super) relay: Relay,
    pub(super) inbox: Mutex<Inbox>,
    pub(super) intake: Intake,
    pub(super) received: Notify,
}

impl Feeds {
    pub fn new(supply: Supply, frontiers: Frontiers, pace: Arc<Pace>, tuning: Tuning) -> Self {
        let Frontiers { peers, store, vitals, .. } = &frontiers;
        let (peers, store, vitals) = (peers.clone(), store.clone(), vitals.clone());
        Self { supply, frontiers, peers, pace, vitals, store, tuning, running: Mutex::default() }
    }

    /// Feeds `live` for as long as `tasks` run.
    pub fn follow(self: &Arc<Self>, live: Arc<LiveView>, tasks: &mut JoinSet<Result<()>>) {
        let feed = Arc::new(ViewFeed {
            trail: Trail::default(),
            relay: Relay::default(),
            inbox: Mutex::new(Inbox::new(&live.view.cut())),
            intake: Intake::new(self.tuning.ahead_bytes),
            received: Notify::new(),
            live,
        });
        let mut running = self.running.lock();
        running.retain(|feed| feed.strong_count() > 0);
        running.push(Arc::downgrade(&feed));
        tasks.spawn(self.clone().keep_applying(feed.clone()));
        for _ in 0..WORKERS {
            tasks.spawn(feed.clone().keep_working_ahead());
        }
        tasks.spawn(self.clone().keep_trailing(feed.clone()));
        tasks.spawn(self.clone().keep_feeding(feed.clone()));
        tasks.spawn(self.clone().catch_up(feed));
    }

    /// The feed of this node's view of `shards`, which may not be ready.
    pub fn of(&self, shards: ShardSet) -> Result<Arc<ViewFeed>> {
        let found =
            self.running.lock().iter().filter_map(Weak::upgrade).find(|it| it.live.view.shards() == shards);
        found.map_or_else(|| fail!(Unavailable, "this node has no view of those shards"), Ok)
    }

    pub(super) fn newest(&self) -> Option<Arc<ViewFeed>> {
        self.running.lock().iter().rev().find_map(Weak::upgrade)
    }

    /// Answers another view's request for slices.
    pub async fn feed(&self, request: FeedRequest) -> Result<Fed> {
        // A node that is behind too has no clients to yield to.
        let is_urgent = self.newest().is_some_and(|feed| feed.live.lag.has_backlog());
        self.supply.feed(request, is_urgent).await
    }

    /// The view answers once it has what every group had a moment ago, or what a leader has that is current.
    async fn catch_up(self: Arc<Self>, feed: Arc<ViewFeed>) -> Result<()> {
        loop {
            let is_started = self.store.health() != Health::Starting;
            let has_caught_up = match feed.trail.source() {
                Source::Awaited => false,
                Source::Leader { late, is_level } if late.is_empty() => is_level,
                _ => {
                    let latest = self.latest(Wait::Briefly).await;
                    is_started && latest.heard_every_group && feed.live.reach(&latest.cut).await.is_ok()
                }
            };
            if is_started && has_caught_up {
                feed.live.set_ready();
                return Ok(());
            }
            sleep(if self.peers.topology().is_follower(self.peers.me) { TICK } else { RETRY }).await;
        }
    }

    async fn keep_applying(self: Arc<Self>, feed: Arc<ViewFeed>) -> Result<()> {
        loop {
            let enough = if feed.live.lag.has_backlog() { BACKLOG_BATCH_BYTES } else { BATCH_BYTES };
            let (slices, weight) = feed.take_ready(enough);
            let room = self.peers.topology().leads.then_some(self.tuning.relay_bytes);
            feed.relay.record(&feed.live.view.cut(), &slices, room);
            if slices.is_empty() {
                // It may only be waiting for the threads that work ahead.
                if !feed.live.lag.has_much_waiting.load(Relaxed) {
                    *feed.live.lag.busy_since.lock() = None;
                }
                feed.received.notified().await;
                continue;
            }
            feed.live.lag.busy_since.lock().get_or_insert_with(Instant::now);
            feed.live.apply(slices, weight).await?;
            tokio::task::coop::consume_budget().await;
        }
    }
}
