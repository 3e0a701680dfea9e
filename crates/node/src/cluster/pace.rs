//! The tick: the time between two packs of a busy stream, and between two messages on a busy feed link.
//!
//! A packet costs as much as several operations, so a longer tick makes a cheaper cluster and a slower landing. A
//! quiet stream or link never waits for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::Placement;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::time::{Instant, sleep};

use crate::cluster::peers::Peers;
use crate::vitals::Vitals;

/// For each link of a hub. Trading two packets on it then takes a fifth of a core.
const PER_LINK: Duration = Duration::from_micros(500);
/// Where a write waits for another region anyway, the tick is at least this share of that wait, up to a limit.
const ROUND_TRIP_SHARE: u32 = 12;
const LONGEST_FOR_DISTANCE: Duration = Duration::from_millis(6);
/// An idle node takes this share of that tick, and a node with no time to spare one more.
const IDLE_SHARE: f64 = 0.6;
/// There, a hub with many links takes at least so long for each however idle it is, within the same kind of bounds. Else
/// the ticks of many small nodes would cost more than their operations. See `journal/many-nodes.md`.
const THRIFTY_PER_LINK: Duration = Duration::from_micros(2200);
const THRIFTY_SHARE: u32 = 4;
const LONGEST_THRIFTY: Duration = Duration::from_millis(16);
/// There, a node with no time to spare also leaves this share of the round trip between two packets of questions to one
/// neighbour, up to a limit.
const SPACING_SHARE: u32 = 16;
const LONGEST_SPACING: Duration = Duration::from_millis(4);
/// There, a node that is alone in its region waits for only one tick a write. With no time to spare, it may take as long as
/// a thrifty hub to gather so many operations. A pack costs as much as one of those. See `journal/the-nodes-plain-path.md`.
const FULL_PACK: f64 = 48.0;
const PERIOD: Duration = Duration::from_millis(250);

pub struct Pace {
    nanos: AtomicU64,
}

impl Pace {
    pub fn start(peers: Arc<Peers>, vitals: Arc<Vitals>) -> Arc<Self> {
        let pace = Arc::new(Self { nanos: AtomicU64::new(0) });
        tokio::spawn(pace.clone().keep_adjusting(peers, vitals));
        pace
    }

    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }

    async fn keep_adjusting(self: Arc<Self>, peers: Arc<Peers>, vitals: Arc<Vitals>) {
        let counts = || (Instant::now(), time_spent_working(), vitals.acknowledged.get());
        let (mut before, mut load, mut rate, mut links) = (counts(), 0.0, 0.0, (0, 0));
        loop {
            let topology = peers.topology();
            let layout = topology.layout();
            if links.0 != layout.version {
                let region = &layout.node(peers.me).region;
                let (hubs, nodes) = (layout.hubs(region).len().max(1), layout.in_region(region).count());
                links = (layout.version, (hubs - 1 + nodes.saturating_sub(hubs).div_ceil(hubs)) as u32);
            }
            let far = topology.envoys.iter().filter(|_| layout.placement == Placement::Global);
            let nearest = far.filter_map(|&node| peers.round_trip(node)).min().unwrap_or_default();
            self.nanos.store(tick(links.1, nearest, load, rate).as_nanos() as u64, Relaxed);
            peers.set_spacing(LONGEST_SPACING.min(nearest / SPACING_SHARE).mul_f64(load));
            sleep(PERIOD).await;
            let now = counts();
            let busy = now.1.saturating_sub(before.1).div_duration_f64(now.0 - before.0);
            rate = (rate + (now.2 - before.2) / (now.0 - before.0).as_secs_f64()) / 2.0;
            (before, load) = (now, (load + busy.min(1.0)) / 2.0);
        }
    }
}

/// `load` is 1 for a node that keeps a core busy, and `rate` is the operations that it saves a second.
fn tick(links: u32, nearest: Duration, load: f64, rate: f64) -> Duration {
    let usual = (PER_LINK * links).max(LONGEST_FOR_DISTANCE.min(nearest / ROUND_TRIP_SHARE));
    let longest = LONGEST_THRIFTY.min(nearest / THRIFTY_SHARE);
    let thrifty = match links {
        0 => longest.mul_f64(load).min(Duration::from_secs_f64(FULL_PACK / rate.max(1.0))),
        _ => longest.min(THRIFTY_PER_LINK * links),
    };
    usual.mul_f64(IDLE_SHARE + load).max(thrifty)
}

/// By all the threads that answer requests. In the simulator, work takes no time.
fn time_spent_working() -> Duration {
    let runtime = Handle::current();
    let workers = if runtime.runtime_flavor() == RuntimeFlavor::CurrentThread {
        0
    } else {
        runtime.metrics().num_workers()
    };
    (0..workers).map(|worker| runtime.metrics().worker_total_busy_duration(worker)).sum()
}

#[test]
fn a_lone_node_waits_longest_while_it_is_busy_and_its_packs_are_small() {
    let millis = |trip, load, rate| tick(0, Duration::from_millis(trip), load, rate).as_secs_f64() * 1000.0;
    let ticks = [(0.0, 5.0), (1.0, 2000.0), (1.0, 4000.0), (1.0, 15_000.0)];
    assert_eq!(ticks.map(|(load, rate)| millis(60, load, rate).round()), [3.0, 15.0, 12.0, 8.0]);
    assert_eq!([0, 4].map(|trip| millis(trip, 1.0, 2000.0).round()), [0.0, 1.0]);
}
