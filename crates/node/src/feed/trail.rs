//! A follower's side of the feed from its leader, and which groups it must pull from the stores instead.
//!
//! The stores are spared a herd. A leader's first follower is its deputy, and goes to them for the rest when
//! the leader fails. Followers that have fallen too far behind go one at a time.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Cut, NodeId, Result, codec, fail};
use ogv_view::Slice;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::cluster::PeerCall;
use crate::feed::relay::{Next, Relayed};
use crate::feed::{Feeds, ViewFeed};

/// How often a follower asks: while a reader waits for a pack, while it has clients, and otherwise.
const HURRIED_PACE: Duration = Duration::from_millis(4);
const PACE: Duration = Duration::from_millis(25);
const UNUSED_PACE: Duration = Duration::from_millis(100);
const UNUSED_TIME: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(200);
/// For a leader that is busy. One that is dead or frozen is noticed sooner, by its link.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a follower stays with the deputy before it tries the leader again.
const DETOUR: Duration = Duration::from_secs(2);
/// How long it waits for the deputy to take over, before it goes to the stores itself.
const DEPUTY_GRACE: Duration = Duration::from_secs(3);
/// How long a view that is starting waits for a leader that is absent, and for one that is starting too.
const ABSENT_GRACE: Duration = Duration::from_secs(3);
const STARTING_GRACE: Duration = Duration::from_secs(20);

#[derive(Clone, Default, PartialEq)]
pub enum Source {
    /// Nothing is pulled from the stores for now.
    #[default]
    Awaited,
    /// The leader or its deputy, but for the groups that are `late`.
    Leader {
        late: Vec<usize>,
        is_level: bool,
    },
    Stores,
}

#[derive(Default)]
pub struct Trail {
    source: Mutex<Source>,
    changed: Notify,
}

/// What a follower remembers from one round to the next.
#[derive(Default)]
struct Course {
    with_deputy_since: Option<Instant>,
    stranded_since: Option<Instant>,
}

impl Source {
    pub fn pulls(&self, group: usize) -> bool {
        match self {
            Source::Awaited => false,
            Source::Leader { late, .. } => late.contains(&group),
            Source::Stores => true,
        }
    }

    /// After an answer from a node that is ready.
    fn after(relayed: Relayed, pulls_late: bool) -> Source {
        match relayed.next {
            Next::Forgotten { may_pull: true } => Source::Stores,
            Next::Forgotten { may_pull: false } => Source::Awaited,
            Next::Batches { more, .. } => Source::Leader {
                is_level: !more && relayed.late.is_empty(),
                late: if pulls_late { relayed.late } else { Vec::new() },
            },
        }
    }
}

impl Trail {
    pub fn source(&self) -> Source {
        self.source.lock().clone()
    }

    /// Waits for as long as the leader feeds this view with `group`.
    pub async fn until_needed(&self, group: usize) {
        loop {
            let changed = self.changed.notified();
            if self.source.lock().pulls(group) {
                return;
            }
            changed.await;
        }
    }

    fn set(&self, source: Source) {
        if std::mem::replace(&mut *self.source.lock(), source.clone()) != source {
            self.changed.notify_waiters();
        }
    }
}

impl ViewFeed {
    async fn rest(&self, asked: Instant, pace: Duration) {
        let hurried = self.live.lag.hurried.notified();
        if self.live.lag.waiting_readers.get() > 0.0 || timeout_at(asked + pace, hurried).await.is_ok() {
            sleep_until(asked + HURRIED_PACE).await;
        }
    }
}

impl Feeds {
    pub async fn keep_trailing(self: Arc<Self>, feed: Arc<ViewFeed>) -> Result<()> {
        let (mut course, mut used) = (Course::default(), (0.0, Instant::now()));
        loop {
            let Some((leader, deputy)) = self.peers.topology().upstream(feed.live.view.shards()) else {
                *feed.live.lag.behind_since.lock() = None;
                feed.trail.set(Source::Stores);
                sleep(3 * RETRY).await;
                continue;
            };
            let asked = Instant::now();
            let (source, has_more) = self.trail_once(leader, deputy, &feed, &mut course).await;
            let is_fed = matches!(source, Source::Leader { .. });
            feed.trail.set(source);
            if self.vitals.requests.get() != used.0 {
                used = (self.vitals.requests.get(), asked);
            }
            match (has_more, is_fed) {
                (true, _) => {}
                (_, true) if used.1.elapsed() < UNUSED_TIME => feed.rest(asked, PACE).await,
                (_, true) => feed.rest(asked, UNUSED_PACE).await,
                (_, false) => sleep_until(asked + RETRY).await,
            }
        }
    }

    /// Takes what comes next from the leader, or else its deputy. Gives the source, and whether more is waiting.
    async fn trail_once(
        &self,
        leader: NodeId,
        deputy: Option<NodeId>,
        feed: &ViewFeed,
        course: &mut Course,
    ) -> (Source, bool) {
        course.with_deputy_since.take_if(|since| since.elapsed() > DETOUR || deputy.is_none());
        let of_leader = match course.with_deputy_since {
            None => self.take_from(leader, feed).await.ok(),
            Some(_) => None,
        };
        let of_deputy = match deputy {
            Some(deputy) if !of_leader.as_ref().is_some_and(|it| it.is_ready && it.late.is_empty()) => {
                self.take_from(deputy, feed).await.ok()
            }
            _ => None,
        };
        let is_more = |it: &Relayed| matches!(it.next, Next::Batches { more: true, .. });
        let has_more = of_leader.iter().chain(&of_deputy).any(is_more);
        let (heard_leader, heard_deputy) = (of_leader.is_some(), of_deputy.is_some());
        let since = course.with_deputy_since.take().unwrap_or_else(Instant::now);
        let stranded_since = course.stranded_since.take().unwrap_or_else(Instant::now);
        if let Some(relayed) = of_deputy.filter(|it| it.is_ready) {
            course.with_deputy_since = Some(since);
            return (Source::after(relayed, false), has_more);
        }
        if let Some(relayed) = of_leader.filter(|it| it.is_ready) {
            return (Source::after(relayed, true), has_more);
        }
        *feed.live.lag.behind_since.lock() = None;
        course.stranded_since = Some(stranded_since);
        let grace = match (feed.live.is_ready(), heard_leader, heard_deputy) {
            (true, ..) => Duration::ZERO,
            // The deputy is starting too, and will go to the stores if it must.
            (false, _, true) => return (Source::Awaited, has_more),
            (false, true, _) => STARTING_GRACE,
            (false, false, _) => ABSENT_GRACE,
        };
        let is_early = stranded_since.elapsed() < grace + deputy.map_or(Duration::ZERO, |_| DEPUTY_GRACE);
        (if is_early { Source::Awaited } else { Source::Stores }, has_more)
    }

    /// A link keeps its calls when it falls silent, but a follower has others to ask.
    async fn ask_unless_silent(&self, upstream: NodeId, call: &PeerCall) -> Result<Relayed> {
        let (mut answer, mut wait) = (pin!(self.peers.call_within(PATIENCE, upstream, call)), 4 * RETRY);
        loop {
            match timeout(wait, &mut answer).await {
                Ok(answer) => return answer,
                Err(_) if self.peers.is_silent(upstream) => {
                    fail!(Unavailable, "node {} is silent", upstream.0)
                }
                Err(_) => wait = RETRY,
            }
        }
    }

    /// Returns once the answer is applied, so the inbox holds one at most.
    async fn take_from(&self, upstream: NodeId, feed: &ViewFeed) -> Result<Relayed> {
        let call =
            PeerCall::Relay { shards: feed.live.view.shards(), cut: Cut::clone(&feed.live.view.cut()) };
        let mut relayed = self.ask_unless_silent(upstream, &call).await?;
        self.vitals.hear_of(&relayed.ahead);
        feed.live.lag.behind_since.lock().get_or_insert_with(Instant::now);
        if let Next::Batches { batches, more } = &relayed.next {
            let mut slices = Vec::new();
            for batch in batches {
                slices.extend(codec::decode::<Vec<Slice>>(batch)?);
            }
            let sent: Cut = slices.iter().map(|slice| slice.position).collect();
            self.vitals.relayed_slices.add(slices.len());
            if !slices.is_empty() {
                feed.receive(slices, *more);
                feed.live.until(|cut| cut.covers(&sent)).await;
            }
            feed.live.lag.behind_since.lock().take_if(|_| !more);
            let groups = 0..self.peers.topology().layout().groups.len();
            groups
                .filter(|group| !relayed.late.contains(group))
                .for_each(|group| feed.relay.hear_from(group));
        }
        self.frontiers.membership.level_layouts(upstream, relayed.layout_version).await;
        // It knows nothing of the groups that a newer layout has added.
        relayed.is_ready &= relayed.layout_version >= self.peers.topology().layout().version;
        Ok(relayed)
    }
}
