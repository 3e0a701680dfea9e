//! A node's account of itself: health, lag, alarms and counters.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use ogv_core::Cut;
use ogv_core::api::{Health, NodeStatus};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peers::PeerCall;
use crate::{Gauges, Node};

const PATIENCE: Duration = Duration::from_secs(1);
/// An alarm stays up this long after its cause, so that someone sees it.
const ALARM_TIME: Duration = Duration::from_secs(3600);
const ALARMS: usize = 8;

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }
}

macro_rules! vitals {
    ($($counter:ident),*) => {
        pub struct Vitals {
            $(pub $counter: Counter,)*
            gauges: Gauges,
            alarms: Mutex<VecDeque<(Instant, String)>>,
            /// The saved packs that other nodes have spoken of.
            heard_of: Mutex<Cut>,
        }

        impl Vitals {
            pub fn new(gauges: Gauges) -> Self {
                Self { $($counter: Counter::default(),)* gauges, alarms: Mutex::default(), heard_of: Mutex::default() }
            }

            fn counters(&self) -> Vec<(&'static str, f64)> {
                vec![$((concat!(stringify!($counter), "_total"), self.$counter.0.load(Relaxed) as f64)),*]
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
        let follower = self.views.any().ok().or_else(|| self.views.newest());
        let cut = follower.as_ref().map(|it| Cut::clone(&it.view.cut())).unwrap_or_default();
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
            raised.into_iter().filter(|(since, _)| since.elapsed() < ALARM_TIME).map(|(_, alarm)| alarm),
        );
        let figures = (self.vitals.counters().into_iter().chain(self.store.metrics()))
            .chain(follower.into_iter().flat_map(|it| it.view.metrics()))
            .chain([("requests_in_hand", self.limiter.in_hand().into())]);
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
        let statuses = self.topology().layout().ids().map(async |node| {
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
        join_all(statuses).await
    }
}
