//! A follower's side of the feed from its leader, and which groups it must pull from the stores instead.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Cut, NodeId, Result, codec};
use ogv_view::Slice;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Node;
use crate::follow::LiveView;
use crate::peers::PeerCall;
use crate::relay::{RELAY_WAIT, Relayed};

/// A leader answers each follower at most this often, whatever the rate of packs.
const PACE: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_millis(600);
/// How long a view that is starting waits for a leader that is absent, and for one that is starting too.
/// Without that, a whole cluster's followers would descend on the stores when it starts.
const ABSENT_GRACE: Duration = Duration::from_secs(3);
const STARTING_GRACE: Duration = Duration::from_secs(20);

#[derive(Clone, Default, PartialEq)]
pub enum Source {
    /// Nothing is pulled from the stores yet.
    #[default]
    Awaited,
    /// The leader, but for the groups that it is late with.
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

impl Source {
    pub fn pulls(&self, group: usize) -> bool {
        match self {
            Source::Awaited => false,
            Source::Leader { late, .. } => late.contains(&group),
            Source::Stores => true,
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

impl Node {
    pub(crate) async fn keep_trailing(self: Arc<Self>, live: Arc<LiveView>) -> Result<()> {
        let began = Instant::now();
        loop {
            let Some(leader) = self.topology().leader_for(live.view.shards()) else {
                live.trail.set(Source::Stores);
                sleep(PATIENCE).await;
                continue;
            };
            let within = |grace| match !live.is_ready() && began.elapsed() < grace {
                true => Source::Awaited,
                false => Source::Stores,
            };
            let asked = Instant::now();
            let (source, pause) = match self.take_from(leader, &live).await {
                Err(_) => (within(ABSENT_GRACE), RELAY_WAIT),
                Ok(Relayed { batches: None, .. }) => (Source::Stores, RELAY_WAIT),
                Ok(it) if it.layout_version < self.topology().layout().version => {
                    (Source::Stores, RELAY_WAIT)
                }
                Ok(Relayed { is_ready: false, .. }) => (within(STARTING_GRACE), PACE),
                Ok(Relayed { late, ahead, .. }) => {
                    let is_level = ahead.is_empty();
                    (Source::Leader { late, is_level }, if is_level { PACE } else { Duration::ZERO })
                }
            };
            live.trail.set(source);
            sleep_until(asked + pause).await;
        }
    }

    /// Returns once the answer is applied, so the inbox holds one at most.
    async fn take_from(self: &Arc<Self>, leader: NodeId, live: &LiveView) -> Result<Relayed> {
        let call = PeerCall::Relay { shards: live.view.shards(), cut: Cut::clone(&live.view.cut()) };
        let relayed: Relayed = self.call_within(PATIENCE, leader, &call).await?;
        let mut slices = Vec::new();
        for batch in relayed.batches.iter().flatten() {
            slices.extend(codec::decode::<Vec<Slice>>(batch)?);
        }
        let sent: Cut = slices.iter().map(|slice| slice.position).collect();
        self.vitals.hear_of(&relayed.ahead);
        self.vitals.relayed_slices.add(slices.len());
        live.receive(slices);
        live.until(|cut| cut.covers(&sent)).await;
        self.level_layouts(leader, relayed.layout_version).await;
        Ok(relayed)
    }
}
