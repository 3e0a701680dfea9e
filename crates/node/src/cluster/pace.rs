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
const PERIOD: Duration = Duration::from_millis(250);

pub struct Pace {
    nanos: AtomicU64,
}

impl Pace {
    pub fn start(peers: Arc<Peers>) -> Arc<Self> {
        let pace = Arc::new(Self { nanos: AtomicU64::new(0) });
        tokio::spawn(pace.clone().keep_adjusting(peers));
        pace
    }

    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.nanos.load(Relaxed))
    }

    async fn keep_adjusting(self: Arc<Self>, peers: Arc<Peers>) {
        let (mut before, mut load, mut links) = ((Instant::now(), time_spent_working()), 0.0, (0, 0));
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
            let tick = (PER_LINK * links.1).max(LONGEST_FOR_DISTANCE.min(nearest / ROUND_TRIP_SHARE));
            let least = (THRIFTY_PER_LINK * links.1).min(nearest / THRIFTY_SHARE).min(LONGEST_THRIFTY);
            self.nanos.store(tick.mul_f64(IDLE_SHARE + load).max(least).as_nanos() as u64, Relaxed);
            peers.set_spacing(LONGEST_SPACING.min(nearest / SPACING_SHARE).mul_f64(load));
            sleep(PERIOD).await;
            let now = (Instant::now(), time_spent_working());
            let busy = now.1.saturating_sub(before.1).div_duration_f64(now.0 - before.0);
            (before, load) = (now, (load + busy.min(1.0)) / 2.0);
        }
    }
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
