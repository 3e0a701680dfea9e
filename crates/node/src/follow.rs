//! A view, and the tasks that keep it current.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::{Health, Target};
use ogv_core::{Code, Cut, Error, Hash, NodeId, Result, Token, Wanted, WantedConflicts, codec, fail};
use ogv_disk::blocking;
use ogv_net::{HEDGE_DELAY, hedged};
use ogv_view::{Moment, Slice, View};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::answer::SLOW_HEDGE_DELAY;
use crate::feed::{FEED_WAIT, Fed, FeedRequest, IDLE_WAIT};
use crate::inbox::Inbox;
use crate::packer::pause_until;
use crate::peers::{Lane, PeerCall};
use crate::relay::Relay;
use crate::trail::{Source, Trail};
use crate::waiters::Waiters;
use crate::{Node, sized};

/// How long a request waits for this view to reach its token, before it is tried elsewhere.
const REACH_WAIT: Duration = Duration::from_secs(1);
/// How often the timeline is marked and the log synced, and how often other holders of a group are asked
/// how far they are.
const TICK: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(50);
/// How long a feed stays with another holder before it tries the nearest again.
const DETOUR: Duration = Duration::from_secs(2);
/// A group that has had nothing new for this many answers is asked less often.
const IDLE_ANSWERS: u32 = 20;
const SETTLE_INTERVAL: Duration = Duration::from_millis(100);
const SETTLE_FILES: usize = 256;
const SETTLERS: usize = 3;
/// Files that are loaded from the log at once, for reads.
const LOADS: usize = 8;
/// Slow jobs at once, so that they cannot take all the threads that packs are synced on.
const SLOW_JOBS: usize = 32;
const LANES: usize = 64;

pub struct LiveView {
    pub view: Arc<View>,
    pub relay: Relay,
    pub trail: Trail,
    inbox: Mutex<Inbox>,
    received: Notify,
    applied: Notify,
    waiters: Waiters,
    /// Since when there has always been more to apply.
    busy_since: Mutex<Option<Instant>>,
    slow_jobs: Semaphore,
    /// Each lets two slow reads of conflicts run at a time. A file always has the same one.
    lanes: [Semaphore; LANES],
    /// Lists of conflicts at a past cut, and digests, may each take a core for seconds.
    pub exact_lists: Semaphore,
    pub digests: Semaphore,
    pub hashing_ahead: Semaphore,
    pub polls: Semaphore,
    pub loads: Semaphore,
    is_ready: AtomicBool,
    failure: Mutex<Option<Error>>,
    failed: Notify,
}

/// The holder that a group's feed is taken from for now, if not the nearest.
#[derive(Default)]
struct Detour {
    to: Option<(NodeId, Instant)>,
    /// The last answer held all that its sender had, and all of it was wanted.
    is_drained: bool,
    /// How many answers in a row were empty.
    empty: u32,
}

impl Detour {
    fn is_idle(&self) -> bool {
        self.empty >= IDLE_ANSWERS
    }
}

impl LiveView {
    pub fn new(view: View) -> Self {
        let inbox = Mutex::new(Inbox::new(&view.cut()));
        let (received, applied, is_ready, failure, failed) = Default::default();
        Self {
            view: Arc::new(view),
            relay: Relay::default(),
            trail: Trail::default(),
            inbox,
            received,
            applied,
            waiters: Waiters::default(),
            busy_since: Mutex::default(),
            slow_jobs: Semaphore::new(SLOW_JOBS),
            exact_lists: Semaphore::new(1),
            digests: Semaphore::new(1),
            hashing_ahead: Semaphore::new(1),
            polls: Semaphore::new(2),
            loads: Semaphore::new(LOADS),
            lanes: std::array::from_fn(|_| Semaphore::new(2)),
            is_ready,
            failure,
            failed,
        }
    }

    /// Whether it has caught up, and has not failed since.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Acquire)
    }

    /// Stops the view from answering. With `Corrupt` it is then rebuilt, and otherwise reopened.
    pub fn fail(&self, error: Error) {
        let mut failure = self.failure.lock();
        self.is_ready.store(false, Ordering::Release);
        failure.get_or_insert(error);
        self.failed.notify_one();
    }

    /// Takes damage that a read has found as the view's failure, and sends the reader elsewhere.
    pub fn watch<T>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if matches!(error.code, Code::Corrupt | Code::Io) => {
                self.fail(error);
                fail!(Unavailable, "this node's view is damaged and is being rebuilt; ask another node")
            }
            other => other,
        }
    }

    /// Runs a long read off the threads that answer requests.
    pub async fn slowly<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (view, _turn) = (self.view.clone(), self.slow_jobs.acquire().await);
        self.watch(blocking(move || read(&view)).await)
    }

    /// A read of many conflicts waits for its file's lane, so that one contested file cannot take the node.
    pub async fn turn_for(&self, target: &Target, wanted: &Wanted) -> Result<Option<SemaphorePermit<'_>>> {
        if wanted.conflicts == WantedConflicts::None {
            return Ok(None);
        }
        // Those who decide a few conflicts do not wait behind those who read them all.
        let is_survey = matches!(wanted.conflicts, WantedConflicts::Outline | WantedConflicts::All);
        let lane = usize::from(Hash::of(&codec::encode(&(target, is_survey))).0[0]) % LANES;
        match timeout(REACH_WAIT, self.lanes[lane].acquire()).await {
            Ok(turn) => Ok(turn.ok()),
            Err(_) => {
                fail!(Overloaded, "too many are reading this file's conflicts; wait a moment and try again")
            }
        }
    }

    pub async fn until(&self, is_enough: impl Fn(&Cut) -> bool) -> Arc<Cut> {
        loop {
            let (applied, cut) = (self.applied.notified(), self.view.cut());
            if is_enough(&cut) {
                return cut;
            }
            applied.await;
        }
    }

    /// Whether it has had a backlog for longer than a request would wait, and still lacks `packs`.
    pub fn is_far_from(&self, packs: &Cut) -> bool {
        self.busy_since.lock().is_some_and(|since| since.elapsed() > REACH_WAIT)
            && !self.view.cut().covers(packs)
    }

    /// Waits briefly until the view has `packs`, and gives its cut.
    pub async fn reach(&self, packs: &Cut) -> Result<Arc<Cut>> {
        if self.trail.is_lagging() {
            fail!(Behind, "this node has fallen behind its region; try again, or ask another");
        }
        let cut = self.view.cut();
        if cut.covers(packs) {
            return Ok(cut);
        }
        let _waiting = self.trail.hurry();
        match timeout(REACH_WAIT, self.waiters.until(packs, || self.view.cut())).await {
            Ok(cut) => Ok(cut),
            Err(_) => fail!(
                Behind,
                "this region does not have all that the token or the parents name yet; try again"
            ),
        }
    }

    pub async fn moment(&self, token: &Token, exact: bool) -> Result<Moment> {
        self.reach(&token.packs).await?;
        self.watch(if exact { self.view.at(token) } else { self.view.now() })
    }

    pub fn receive(&self, slices: Vec<Slice>) {
        let mut inbox = self.inbox.lock();
        slices.into_iter().for_each(|slice| inbox.add(slice));
        self.received.notify_one();
    }

    async fn keep_applying(self: Arc<Self>, node: Arc<Node>) -> Result<()> {
        loop {
            let (slices, weight) = self.inbox.lock().take_ready();
            let room = node.topology().leads.then_some(node.tuning.relay_bytes);
            self.relay.record(&self.view.cut(), &slices, room);
            if slices.is_empty() {
                *self.busy_since.lock() = None;
                self.received.notified().await;
                continue;
            }
            self.busy_since.lock().get_or_insert_with(Instant::now);
            let view = self.view.clone();
            let weight = if slices.iter().any(Slice::publishes) { usize::MAX } else { weight };
            sized(weight, move || view.apply(slices)).await?;
            self.waiters.wake(&self.view.cut());
            self.applied.notify_waiters();
            tokio::task::coop::consume_budget().await;
        }
    }

    /// A view that is catching up has its cores to itself, and so comes to serve with its files reduced.
    async fn keep_settling(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(SETTLE_INTERVAL).await;
            let mut batches = self.view.unsettled().div_ceil(SETTLE_FILES);
            while batches > 0 {
                let at_once = batches.min(if self.is_ready() { 1 } else { SETTLERS });
                let views = std::iter::repeat_n(&self.view, at_once).cloned();
                try_join_all(views.map(|view| blocking(move || view.settle(SETTLE_FILES)))).await?;
                batches -= at_once;
            }
        }
    }

    async fn keep_marking(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(TICK).await;
            self.view.mark()?;
        }
    }

    /// Nodes that started together do not commit together.
    async fn keep_committing(self: Arc<Self>, interval: Duration, random: u64) -> Result<()> {
        let first = interval / 16 * (1 + random as u32 % 16);
        let (mut due, mut synced) = (Instant::now() + first, self.view.log_bytes());
        loop {
            sleep(TICK).await;
            if self.view.can_learn() {
                let view = self.view.clone();
                blocking(move || view.learn()).await;
            }
            if Instant::now() >= due && self.view.is_changed() {
                self.view.commit().await?;
                due = Instant::now() + interval;
            } else if self.view.log_bytes() > synced + (1 << 20) {
                synced = self.view.log_bytes();
                self.view.sync().await?;
            }
        }
    }
}

impl Node {
    /// Keeps a view current until it fails. Dropping the future stops that.
    pub(crate) async fn follow(self: &Arc<Self>, live: &Arc<LiveView>) -> Error {
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(live.clone().keep_applying(self.clone()));
        tasks.spawn(live.clone().keep_settling());
        tasks.spawn(live.clone().keep_marking());
        tasks.spawn(live.clone().keep_committing(self.tuning.commit_interval, self.random()));
        tasks.spawn(self.clone().keep_trailing(live.clone()));
        tasks.spawn(self.clone().keep_feeding(live.clone()));
        tasks.spawn(self.clone().catch_up(live.clone()));
        loop {
            tokio::select! {
                biased;
                () = live.failed.notified() => return live.failure.lock().clone().expect("it has failed"),
                Some(ended) = tasks.join_next() => match ended {
                    Ok(outcome) => outcome.unwrap_or_else(|error| live.fail(error)),
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_shutting_down) => std::future::pending().await,
                },
            }
        }
    }

    /// The view answers once it has what every group had a moment ago, or what a leader has that is current.
    async fn catch_up(self: Arc<Self>, live: Arc<LiveView>) -> Result<()> {
        loop {
            let is_started = self.store.health() != Health::Starting;
            let has_caught_up = match live.trail.source() {
                Source::Awaited => false,
                Source::Leader { late, is_level } if late.is_empty() => is_level,
                _ => {
                    let latest = self.latest().await;
                    is_started && latest.heard_every_group && live.reach(&latest.cut).await.is_ok()
                }
            };
            if is_started && has_caught_up {
                let failure = live.failure.lock();
                live.is_ready.store(failure.is_none(), Ordering::Release);
                return Ok(());
            }
            sleep(if self.topology().is_follower(self.id) { TICK } else { RETRY }).await;
        }
    }

    async fn keep_feeding(self: Arc<Self>, live: Arc<LiveView>) -> Result<()> {
        let mut groups = FuturesUnordered::new();
        loop {
            for group in groups.len()..self.topology().layout().groups.len() {
                let (node, live) = (&self, &live);
                groups.push(async move {
                    let detour = Mutex::default();
                    futures::join!(
                        node.pull(live, group, &detour),
                        node.compare_holders(live, group, &detour)
                    )
                });
            }
            timeout(TICK, groups.next()).await.ok();
        }
    }

    async fn pull(self: &Arc<Self>, live: &LiveView, group: usize, detour: &Mutex<Detour>) {
        let (mut is_behind, mut more_waits) = (true, false);
        loop {
            live.trail.until_needed(group).await;
            let (topology, asked) = (self.topology(), Instant::now());
            let in_group = |stream| topology.layout().group_of(stream) == Some(group);
            let (after, full): (Cut, Vec<_>) = {
                let inbox = live.inbox.lock();
                let after = inbox.received.iter().filter(|last| in_group(last.stream)).collect();
                (after, inbox.full_streams().filter(|&stream| in_group(stream)).collect())
            };
            let (has_room, is_idle) = (full.is_empty(), detour.lock().is_idle());
            let call =
                PeerCall::Feed(FeedRequest { group, shards: live.view.shards(), after, full, is_idle });
            let mut route = self.feeders(&topology, group);
            if let Some((holder, _)) = detour.lock().to.filter(|(_, since)| since.elapsed() < DETOUR) {
                route.sort_by_key(|&id| id != holder);
            }
            let delay = if is_behind || is_idle { SLOW_HEDGE_DELAY } else { HEDGE_DELAY.max(2 * FEED_WAIT) };
            let answer = hedged(route.iter().copied(), delay, |to| {
                let fed =
                    self.ask_feeder(if more_waits { Lane::Bulk } else { Lane::Usual }, to, group, &call);
                async move { Ok((to, fed.await?)) }
            });
            let Ok((holder, Fed { slices, more })) = answer.await else {
                is_behind = false;
                live.relay.miss(group);
                sleep(RETRY).await;
                continue;
            };
            {
                let mut detour = detour.lock();
                detour.is_drained = has_room && !more;
                detour.empty =
                    if detour.is_drained && slices.is_empty() { detour.empty.saturating_add(1) } else { 0 };
                if holder != route[0] {
                    detour.to = Some((holder, Instant::now()));
                }
            }
            live.receive(slices);
            live.relay.hear_from(group);
            (is_behind, more_waits) = (more, more);
            if !more {
                pause_until(asked + self.pace() / 2).await;
            }
        }
    }

    /// A holder may answer promptly and yet lag, with a slow disk or a cut link. So the others are asked how
    /// far they are, and the feed moves to one whose packs have not come a tick later.
    async fn compare_holders(self: &Arc<Self>, live: &LiveView, group: usize, detour: &Mutex<Detour>) {
        for turn in 0.. {
            live.trail.until_needed(group).await;
            let topology = self.topology();
            let holders = topology.holding(group);
            let others = holders.get(1..).filter(|others| !others.is_empty()).unwrap_or(holders);
            let holder = others[turn % others.len()];
            let mut theirs = self.frontier_of(holder, TICK).await.map(|(cut, _)| cut).unwrap_or_default();
            let stand_in = topology.stand_in(group).filter(|_| !topology.is_near(holder));
            if let Some(to) = stand_in {
                theirs.join(&self.call_within(TICK, to, &PeerCall::Borrowed).await.unwrap_or_default());
            }
            let holder = stand_in.unwrap_or(holder);
            let pause = if detour.lock().is_idle() { IDLE_WAIT } else { TICK };
            sleep(pause).await;
            let missed = theirs.beyond(&live.inbox.lock().received);
            let mut detour = detour.lock();
            if detour.is_drained
                && missed.iter().any(|last| topology.layout().group_of(last.stream) == Some(group))
            {
                detour.to = Some((holder, Instant::now()));
            }
        }
    }
}
