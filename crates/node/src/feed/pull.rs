//! The view's side of a feed: it asks the nearest holder of each group, or another if that one lags.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{Cut, NodeId, Result};
use ogv_net::{HEDGE_DELAY, hedged, pause_until};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{FeedRequest, Lane, PeerCall, SLOW_HEDGE_DELAY};
use crate::feed::follow::{RETRY, TICK};
use crate::feed::source::{FEED_WAIT, Fed, IDLE_WAIT};
use crate::feed::{Feeds, ViewFeed};

/// How long a feed stays with another holder before it tries the nearest again.
const DETOUR: Duration = Duration::from_secs(2);
/// A group that has had nothing new for this many answers is asked less often.
const IDLE_ANSWERS: u32 = 20;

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

impl Feeds {
    pub async fn keep_feeding(self: Arc<Self>, feed: Arc<ViewFeed>) -> Result<()> {
        let mut groups = FuturesUnordered::new();
        loop {
            for group in groups.len()..self.peers.topology().layout().groups.len() {
                let (feeds, feed) = (&self, &feed);
                groups.push(async move {
                    let detour = Mutex::default();
                    futures::join!(
                        feeds.pull(feed, group, &detour),
                        feeds.compare_holders(feed, group, &detour)
                    )
                });
            }
            timeout(TICK, groups.next()).await.ok();
        }
    }

    async fn pull(&self, feed: &ViewFeed, group: usize, detour: &Mutex<Detour>) {
        let (mut is_behind, mut more_waits) = (true, false);
        loop {
            feed.trail.until_needed(group).await;
            let (topology, asked) = (self.peers.topology(), Instant::now());
            let in_group = |stream| topology.layout().group_of(stream) == Some(group);
            let (after, full): (Cut, Vec<_>) = {
                let inbox = feed.inbox.lock();
                let after = inbox.received.iter().filter(|last| in_group(last.stream)).collect();
                (after, inbox.full_streams().filter(|&stream| in_group(stream)).collect())
            };
            let (has_room, is_idle) = (full.is_empty(), detour.lock().is_idle());
            let call =
                PeerCall::Feed(FeedRequest { group, shards: feed.live.view.shards(), after, full, is_idle });
            let mut route = self.supply.feeders(&topology, group);
            if let Some((holder, _)) = detour.lock().to.filter(|(_, since)| since.elapsed() < DETOUR) {
                route.sort_by_key(|&id| id != holder);
            }
            let delay = if is_behind || is_idle { SLOW_HEDGE_DELAY } else { HEDGE_DELAY.max(2 * FEED_WAIT) };
            let answer = hedged(route.iter().copied(), delay, |to| {
                let fed = self.supply.ask_feeder(
                    if more_waits { Lane::Bulk } else { Lane::Usual },
                    to,
                    group,
                    &call,
                );
                async move { Ok((to, fed.await?)) }
            });
            let Ok((holder, Fed { slices, more, is_backlog, lags })) = answer.await else {
                is_behind = false;
                feed.relay.miss(group);
                sleep(RETRY).await;
                continue;
            };
            {
                let mut detour = detour.lock();
                detour.is_drained = has_room && !more;
                detour.empty =
                    if detour.is_drained && slices.is_empty() { detour.empty.saturating_add(1) } else { 0 };
                let next = if lags { route.iter().find(|&&other| other != holder) } else { None };
                if let Some(&to) = next.or((holder != route[0]).then_some(&holder)) {
                    detour.to = Some((to, Instant::now()));
                }
            }
            feed.receive(slices, is_backlog);
            feed.relay.hear_from(group);
            (is_behind, more_waits) = (more, is_backlog);
            if !more {
                pause_until(asked + self.pace.get() / 2).await;
            }
        }
    }

    /// A holder may answer promptly and yet lag, with a slow disk or a cut link. So the others are asked how
    /// far they are, and the feed moves to one whose packs have not come a tick later.
    async fn compare_holders(&self, feed: &ViewFeed, group: usize, detour: &Mutex<Detour>) {
        for turn in 0.. {
            feed.trail.until_needed(group).await;
            let topology = self.peers.topology();
            let holders = topology.holding(group);
            let others = holders.get(1..).filter(|others| !others.is_empty()).unwrap_or(holders);
            let holder = others[turn % others.len()];
            let mut theirs =
                self.frontiers.frontier_of(holder, TICK).await.map(|(cut, _)| cut).unwrap_or_default();
            let stand_in = topology.stand_in(group).filter(|_| !topology.is_near(holder));
            if let Some(to) = stand_in {
                theirs.join(&self.peers.call_within(TICK, to, &PeerCall::Borrowed).await.unwrap_or_default());
            }
            let holder = stand_in.unwrap_or(holder);
            let pause = if detour.lock().is_idle() { IDLE_WAIT } else { TICK };
            sleep(pause).await;
            let missed = theirs.beyond(&feed.inbox.lock().received);
            let mut detour = detour.lock();
            if detour.is_drained
                && missed.iter().any(|last| topology.layout().group_of(last.stream) == Some(group))
            {
                detour.to = Some((holder, Instant::now()));
            }
        }
    }
}
