//! One view's end of the feed: it takes what is delivered, fetches what it has missed, and applies both in order.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{Cut, NodeId, Position, Result, ShardSet, error, fail};
use ogv_net::{HEDGE_DELAY, hedged_by};
use ogv_view::Slice;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{FeedRequest, Lane, PeerCall, SLOW_HEDGE_DELAY};
use crate::feed::inbox::Inbox;
use crate::feed::intake::{Intake, WORKERS};
use crate::feed::losses::Losses;
use crate::feed::machine::{Input, ViewId};
use crate::feed::message::Batch;
use crate::feed::parcel::Parcel;
use crate::feed::tuning::{FAR_BEHIND, OVERDUE, RETRY, STAND_IN_BYTES};
use crate::feed::{Feeds, Wait};
use crate::views::LiveView;

/// A large batch waits twice for a thread. On a busy node, smaller ones would spend most of their time so.
const BATCH_BYTES: usize = 1 << 20;
/// A call that a frozen holder never answers is given up after this long.
const FETCH_PATIENCE: Duration = Duration::from_secs(30);

pub struct ViewFeed {
    pub(super) id: ViewId,
    pub live: Arc<LiveView>,
    pub(super) inbox: Mutex<Inbox>,
    pub(super) intake: Intake,
    pub(super) received: Notify,
    /// Packs that will not be delivered.
    lacking: Mutex<Cut>,
    /// There are more of those, or the layout has changed.
    pub(super) missed: Notify,
}

/// Ends a view's subscriptions when its tasks are dropped.
struct Following(Arc<Feeds>, Arc<ViewFeed>);

impl Drop for Following {
    fn drop(&mut self) {
        self.0.tell(Input::ViewEnded(self.1.id));
    }
}

impl ViewFeed {
    /// Takes the parcels that are next and have room. Any others will have to be fetched.
    pub(super) fn take(&self, batch: Batch, is_backlog: bool, losses: &Losses) {
        let (mut missed, mut next) = (batch.skipped, Vec::new());
        let (mut reached, full) = {
            let inbox = self.inbox.lock();
            (inbox.received.clone(), Vec::from_iter(inbox.full_streams()))
        };
        for parcel in batch.parcels.into_iter().filter(|parcel| !losses.is_void(parcel.position)) {
            let at = parcel.position;
            if at.number == reached.get(at.stream) + 1 && (is_backlog || !full.contains(&at.stream)) {
                reached.add(at);
                next.push(parcel.slice(self.live.shards));
            } else {
                missed.push(at);
            }
        }
        match next.into_iter().collect::<Result<Vec<_>>>() {
            Ok(slices) if slices.is_empty() => {}
            Ok(slices) => self.receive(slices, is_backlog),
            Err(error) => self.live.fail(error),
        }
        missed.retain(|&pack| !reached.contains(pack));
        if !missed.is_empty() {
            self.lacking.lock().extend(missed);
            self.missed.notify_waiters();
        }
    }

    /// Bounds its inbox, and gives the bytes that are in it.
    pub(super) fn make_room(&self, room: usize) -> usize {
        let mut inbox = self.inbox.lock();
        inbox.room = room;
        inbox.bytes()
    }

    /// The packs that it lacks, and has been told to fetch or needs for others.
    pub(super) fn awaited(&self, losses: &Losses) -> Cut {
        let (mut awaited, inbox) = (self.lacking.lock().clone(), self.inbox.lock());
        inbox.heads().for_each(|slice| awaited.join(&slice.rests_on));
        losses.without_void(awaited).beyond(&inbox.received)
    }

    /// Ends each stream whose next pack rests on a void one. A view that has applied such a pack is built anew.
    pub(super) fn drop_void(&self, losses: &Losses) {
        if losses.void_in(&self.live.view.cut()).is_some() {
            self.live.fail(error!(Corrupt, "it has packs whose loss an admin has accepted"));
        }
        let mut inbox = self.inbox.lock();
        let is_void =
            |slice: &&Slice| losses.is_void(slice.position) || losses.void_in(&slice.rests_on).is_some();
        for first in Vec::from_iter(inbox.heads().filter(is_void).map(|slice| slice.position)) {
            losses.make_void(first);
            inbox.abandon(first.stream);
            self.received.notify_one();
        }
    }
}

impl Feeds {
    /// Feeds `live` for as long as `tasks` run. It serves once it has caught up, and `last_step` is done.
    pub fn follow(
        self: &Arc<Self>,
        live: Arc<LiveView>,
        tasks: &mut JoinSet<Result<()>>,
        last_step: impl Future<Output = ()> + Send + 'static,
    ) {
        let feed = Arc::new(ViewFeed {
            id: self.last_view.fetch_add(1, Relaxed),
            inbox: Mutex::new(Inbox::new(&live.fed(), self.share_of_memory())),
            intake: Intake::new(self.tuning.ahead_bytes),
            received: Notify::new(),
            lacking: Mutex::default(),
            missed: Notify::new(),
            live,
        });
        let mut followed = self.followed.lock();
        followed.retain(|view| view.strong_count() > 0);
        followed.push(Arc::downgrade(&feed));
        for _ in 0..WORKERS {
            tasks.spawn(feed.clone().keep_working_ahead());
        }
        tasks.spawn(feed.clone().keep_applying());
        tasks.spawn(self.clone().catch_up(feed.clone(), last_step));
        tasks.spawn(Following(self.clone(), feed).keep_fetching());
    }

    /// The view answers once it has what every group had a moment ago, or as much of that as some holder has.
    /// If packs are missing, it answers once it has all that does not rest on them.
    async fn catch_up(
        self: Arc<Self>,
        feed: Arc<ViewFeed>,
        last_step: impl Future<Output = ()>,
    ) -> Result<()> {
        let (opened_at, started, live) = (feed.live.view.cut(), Instant::now(), &feed.live);
        loop {
            let (before, began) = (live.view.cut(), Instant::now());
            if self.store.is_readable() {
                let (latest, known) = (self.latest(Wait::Briefly).await, self.known());
                // A view that is ahead of every store has packs that are lost.
                let is_known = if latest.has_heard_all() {
                    known.covers(&opened_at)
                } else {
                    self.machine.lock().has_heard_every_group()
                };
                let is_regional = self.machine.lock().routes().is_regional;
                let may_be_cut_off =
                    is_regional && !latest.has_heard_all() && started.elapsed() > 2 * OVERDUE;
                let is_level = is_known
                    && (live.reach(&known).await.is_ok()
                        || live.view.cut().covers(&self.without_stranded(known.clone(), &latest.unheard)))
                    || may_be_cut_off && self.is_level_with_region(&feed, latest.cut, &known).await;
                let is_stuck = began.elapsed() >= OVERDUE
                    && before == live.view.cut()
                    && !self.losses.missing().is_empty();
                if (is_level || is_stuck) && self.losses.void_in(&live.view.cut()).is_none() {
                    last_step.await;
                    live.set_ready();
                    return Ok(());
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Leaves out the packs that no view here can apply until some `unheard` group is back. They rest on a pack which
    /// another region has saved by itself, and which never came.
    pub(super) fn without_stranded(&self, cut: Cut, unheard: &[usize]) -> Cut {
        if unheard.is_empty() {
            return cut;
        }
        let (topology, (_, here)) = (self.peers.topology(), self.machine.lock().claims());
        let layout = topology.layout();
        let is_abroad = |group: usize| {
            layout
                .home_of(&layout.groups[group])
                .is_some_and(|home| home != layout.node(self.peers.me).region)
        };
        let never_came = |pack: Position| {
            !here.contains(pack)
                && layout.group_of(pack.stream).is_some_and(|it| unheard.contains(&it) && is_abroad(it))
        };
        let (mut firsts, views) =
            (Vec::new(), Vec::from_iter(self.followed.lock().iter().filter_map(Weak::upgrade)));
        for view in views {
            let inbox = view.inbox.lock();
            let is_stranded = |it: &&Slice| it.rests_on.beyond(&inbox.received).iter().any(never_came);
            firsts.extend(inbox.heads().filter(is_stranded).map(|slice| slice.position));
        }
        let capped = |last: Position| {
            let ends = firsts.iter().filter(|it| it.stream == last.stream).map(|it| it.number - 1);
            Position { number: ends.fold(last.number, u64::min), ..last }
        };
        cut.iter().map(capped).collect()
    }

    /// A region that is cut off goes on from what its seats have, and the groups that it has `heard`. Other `known` packs
    /// may rest on some that never came, so they are waited for only while the view gets on with them.
    async fn is_level_with_region(&self, feed: &ViewFeed, mut heard: Cut, known: &Cut) -> bool {
        let Ok(reached) = self.ask_seats().await else { return false };
        heard.join(&reached);
        let (needed, live) = (self.losses.without_void(heard), &feed.live);
        let skipped = needed.iter().chain(known.iter()).collect();
        feed.take(Batch { skipped, ..Batch::default() }, false, &self.losses);
        let Ok(before) = live.reach(&needed).await else { return false };
        live.reach(known).await.is_ok() || before.covers(&live.view.cut().meet(known))
    }

    async fn fetch(&self, request: &FeedRequest, lacking: &Cut, is_much: bool) -> Result<Vec<Parcel>> {
        let mut route = self.machine.lock().suppliers(request.group);
        // A second copy from another region would share the link with the store's, and neither might finish.
        if is_much && self.store.is_copying(request.group as u16) {
            route.retain(|&node| self.peers.topology().is_near(node));
        }
        route.sort_by_cached_key(|&node| self.peers.has_stopped(node));
        let (lane, delay) = if is_much { (Lane::Bulk, SLOW_HEDGE_DELAY) } else { (Lane::Usual, HEDGE_DELAY) };
        let is_backup = self.machine.lock().routes().groups.get(request.group).is_some_and(|it| it.is_backup);
        let whole = FeedRequest { shards: ShardSet::ALL, ..request.clone() };
        let from = async |node: NodeId| {
            let is_borrowed = is_backup && !self.peers.topology().is_near(node);
            let request = if is_borrowed { &whole } else { request };
            let parcels = match node == self.peers.me {
                true => self.supply(request).await,
                false => self.peers.call_in(lane, node, &PeerCall::Parcels(request.clone())).await,
            }?;
            if !parcels.iter().any(|parcel| lacking.contains(parcel.position)) {
                fail!(Behind, "node {} lacks those packs too", node.0);
            }
            if is_borrowed {
                self.borrowed.lock().keep(&parcels, STAND_IN_BYTES / 2);
            }
            Ok(parcels)
        };
        let asked = Mutex::new(BTreeSet::new());
        let attempt = async |node| {
            asked.lock().insert(node);
            from(node).await.inspect_err(|_| _ = asked.lock().remove(&node))
        };
        let is_arriving = |node| is_much && self.peers.is_transferring(node, lane);
        let overdue = async |node| {
            self.peers.due_for_copy(node, delay).await;
            while is_arriving(node) {
                sleep(HEDGE_DELAY).await;
            }
        };
        let mut attempts = pin!(hedged_by(route, |node| (attempt(node), overdue(node))));
        let (mut moved, mut showed_life) = (Instant::now(), Instant::now());
        // Those that have refused may have the packs by now, so nodes that have stopped are not waited for.
        while moved.elapsed() < FETCH_PATIENCE && showed_life.elapsed() < OVERDUE {
            if let Ok(outcome) = timeout(HEDGE_DELAY, &mut attempts).await {
                return outcome;
            }
            if asked.lock().iter().any(|&node| is_arriving(node)) {
                (moved, showed_life) = (Instant::now(), Instant::now());
            } else if asked.lock().iter().any(|&node| !self.peers.has_stopped(node)) {
                showed_life = Instant::now();
            }
        }
        fail!(Unavailable, "no holder answered")
    }
}

impl Following {
    /// Subscribes to each group, and runs its fetches.
    async fn keep_fetching(self) -> Result<()> {
        let (Following(feeds, feed), mut groups) = (&self, FuturesUnordered::new());
        let (mut named, mut named_at) = (Cut::default(), Instant::now());
        loop {
            let changed = feed.missed.notified();
            for group in groups.len()..feeds.peers.topology().layout().groups.len() {
                groups.push(self.keep_fetching_group(group));
            }
            // A source may name a pack and fail before it sends it.
            if named_at.elapsed() >= OVERDUE {
                feed.take(
                    Batch { skipped: named.iter().collect(), ..Batch::default() },
                    false,
                    &feeds.losses,
                );
                (named, named_at) = (feeds.known(), Instant::now());
                // And a region that is cut off may have packs that no source names any more.
                named.join(&feed.awaited(&feeds.losses));
                feeds.news.lock().back().inspect(|(_, cut)| named.join(cut));
            }
            tokio::select! {
                biased;
                _ = groups.next() => {}
                _ = timeout(OVERDUE, changed) => {}
            }
        }
    }

    async fn keep_fetching_group(&self, group: usize) {
        let Following(feeds, feed) = self;
        let (shards, mut must_subscribe) = (feed.live.shards, true);
        loop {
            let (missed, topology) = (feed.missed.notified(), feeds.peers.topology());
            let in_group = |stream| topology.layout().group_of(stream) == Some(group);
            let (after, full): (Cut, Vec<_>) = {
                let inbox = feed.inbox.lock();
                let after = inbox.received.iter().filter(|last| in_group(last.stream)).collect();
                (after, inbox.full_streams().filter(|&stream| in_group(stream)).collect())
            };
            let lacking = Vec::from_iter(
                feeds
                    .losses
                    .without_void(feed.lacking.lock().clone())
                    .beyond(&after)
                    .iter()
                    .filter(|it| in_group(it.stream)),
            );
            let is_much = lacking.iter().any(|last| last.number > after.get(last.stream) + FAR_BEHIND / 8);
            // What came while the fetch was under way may still be in the cache.
            if std::mem::take(&mut must_subscribe) {
                feeds.tell(Input::View { view: feed.id, shards, group: group as u16, after: after.clone() });
            }
            let with_room: Cut =
                lacking.iter().copied().filter(|last| !full.contains(&last.stream)).collect();
            if lacking.is_empty() {
                missed.await;
            } else if with_room.is_empty() {
                sleep(RETRY / 5).await;
            } else {
                let has_ended =
                    |last: &Position| feeds.losses.is_void(Position { number: last.number + 1, ..*last });
                let known = feeds.machine.lock().known();
                let ends = known.iter().map(|last| Position { number: after.get(last.stream), ..last });
                let full = full.into_iter().chain(ends.filter(has_ended).map(|last| last.stream)).collect();
                let request = FeedRequest { group, shards, after, full, is_idle: false };
                match feeds.fetch(&request, &with_room, is_much).await {
                    Ok(parcels) => {
                        let fetched: Cut = parcels.iter().map(|parcel| parcel.position).collect();
                        feed.take(Batch { parcels, ..Batch::default() }, is_much, &feeds.losses);
                        must_subscribe = fetched.covers(&with_room);
                    }
                    Err(_) => sleep(RETRY).await,
                }
            }
        }
    }
}

impl ViewFeed {
    async fn keep_applying(self: Arc<Self>) -> Result<()> {
        let lag = &self.live.lag;
        loop {
            let (slices, weight) = self.take_ready(BATCH_BYTES);
            if slices.is_empty() {
                // It may only be waiting for the threads that work ahead.
                if !lag.has_much_waiting.load(Relaxed) {
                    *lag.busy_since.lock() = None;
                }
                tokio::select! {
                biased;
                () = self.received.notified() => {}
                () = self.live.may_take_more() => {}
                }
                continue;
            }
            lag.busy_since.lock().get_or_insert_with(Instant::now);
            self.live.apply(slices, weight, self.intake.help_for(weight)).await?;
            tokio::task::coop::consume_budget().await;
        }
    }
}
