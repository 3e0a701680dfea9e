//! A node's account of itself: health, lag, alarms and counters.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use ogv_core::Cut;
use ogv_core::api::{Health, NodeStatus};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::peers::PeerCall;
use crate::{Gauges, Node};

const PATIENCE: Duration = Duration::from_secs(1);
/// How many nodes are asked at once, so that the wait for a turn is not taken for silence.
const ASKED: usize = 128;
/// An alarm stays up until the view serves again, and for at least this long, so that someone sees it.
const ALARM_TIME: Duration = Duration::from_secs(600);
const ALARMS: usize = 8;

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn get(&self) -> f64 {
        self.0.load(Relaxed) as f64
    }

    /// Counts one until the result is dropped.
    pub fn open(&self) -> Open<'_> {
        self.add(1);
        Open(self)
    }
}

pub struct Open<'a>(&'a Counter);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

macro_rules! vitals {
    ($($counter:ident),*) => {
        pub struct Vitals {
            $(pub $counter: Counter,)*
            /// Those that this node has accepted.
            pub peer_connections: Counter,
            pub client_connections: Counter,
            gauges: Gauges,
            alarms: Mutex<VecDeque<(Instant, String)>>,
            /// The saved packs that other nodes have spoken of.
            heard_of: Mutex<Cut>,
        }

        impl Vitals {
            pub fn new(gauges: Gauges) -> Self {
                let (peer_connections, client_connections, alarms, heard_of) = Default::default();
                Self { $($counter: Counter::default(),)* peer_connections, client_connections, gauges, alarms, heard_of }
            }

            fn counters(&self) -> Vec<(&'static str, f64)> {
                vec![$((concat!(stringify!($counter), "_total"), self.$counter.get())),*]
            }
        }
    };
}

vitals!(
    requests,
    overloads,
    forwards,
    reads,
    acknowledged,
    refused,
    look_ups,
    packs,
    audits,
    sampled_files,
    relayed_slices,
    rebuilds
);

impl Vitals {
    pub fn raise(&self, alarm: String) {
        tracing::error!(alarm);
        let mut alarms = self.alarms.lock();
        alarms.retain(|(_, other)| *other != alarm);
        alarms.push_front((Instant::now(), alarm));
        alarms.truncate(ALARMS);
    }

    pub fn hear_of(&self, saved: &Cut) {
        self.heard_of.lock().join(saved);
    }
}

impl Node {
    pub fn status(&self) -> NodeStatus {
        let live = self.views.any().ok().or_else(|| self.views.newest());
        let cut = live.as_ref().map(|it| Cut::clone(&it.view.cut())).unwrap_or_default();
        self.vitals.hear_of(&self.store.frontier());
        let lag = self
            .vitals
            .heard_of
            .lock()
            .iter()
            .map(|last| last.number.saturating_sub(cut.get(last.stream)))
            .sum();
        let own_shards = self.topology().layout().node(self.id).shards;
        let health = match (self.views.any(), self.views.exactly(own_shards), self.store.health()) {
            (Err(_), ..) => Health::Starting,
            (_, Err(_), Health::Ready) => Health::Recovering,
            (.., of_store) => of_store,
        };
        let mut alarms = self.store.alarms();
        let raised = self.vitals.alarms.lock().clone();
        alarms.extend(
            raised
                .into_iter()
                .filter(|(since, _)| since.elapsed() < ALARM_TIME || health == Health::Starting)
                .map(|(_, alarm)| alarm),
        );
        let source = live.as_ref().map(|it| it.trail.source()).unwrap_or_default();
        let store_feeds = (0..self.topology().layout().groups.len()).filter(|&group| source.pulls(group));
        let levels = [
            ("requests_in_hand", self.limiter.in_hand().into()),
            ("toll_seconds", self.toll.level().as_secs_f64()),
            ("store_feeds", store_feeds.count() as f64),
            ("peer_connections", self.vitals.peer_connections.get()),
            ("client_connections", self.vitals.client_connections.get()),
            ("peer_sent_bytes_total", self.peers.sent_bytes.get()),
        ];
        let figures = (self.vitals.counters().into_iter().chain(self.store.metrics()))
            .chain(live.into_iter().flat_map(|it| it.view.metrics()))
            .chain(levels);
        let metrics =
            figures.map(|(name, value)| (name.to_owned(), value)).chain((self.vitals.gauges)()).collect();
        NodeStatus {
            node: self.id,
            health,
            layout_version: self.topology().layout().version,
            cut,
            lag,
            alarms,
            metrics,
        }
    }

    pub(crate) async fn cluster_status(self: &Arc<Self>) -> Vec<NodeStatus> {
        let topology = self.topology();
        let statuses = topology.layout().members().map(async |node| {
            self.call_within(PATIENCE, node, &PeerCall::Status).await.unwrap_or(NodeStatus {
                node,
                health: Health::Unreachable,
                layout_version: 0,
                cut: Cut::default(),
                lag: 0,
                alarms: Vec::new(),
                metrics: BTreeMap::new(),
            })
        });
        let statuses = stream::iter(Vec::from_iter(statuses)).buffer_unordered(ASKED);
        let mut statuses: Vec<NodeStatus> = statuses.collect().await;
        statuses.sort_by_key(|status| status.node);
        statuses
    }
}
