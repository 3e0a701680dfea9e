//! Compares this node's clock with a few of each region's, since clients take their time from it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clock::{Clock, TOLERATED};
use crate::cluster::{PeerCall, Peers};
use crate::vitals::Vitals;

/// How many clocks of a region are read, this one among them, and how many if there is no other region.
const OF_A_REGION: usize = 3;
const OF_THE_ONLY_REGION: usize = 5;
const PATIENCE: Duration = Duration::from_secs(1);
/// Between two comparisons, and after one that too few nodes answered.
const PERIOD: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_secs(1);
/// In milliseconds: a clock that is this far out raises an alarm.
const ALARMING: i64 = 2000;
const UNDECIDED: &str =
    "the nodes' clocks differ by over 2 s, and too few agree to tell which is wrong; check them all";

/// What a comparison goes by, weakest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Basis {
    #[default]
    TooFew,
    Nodes,
    /// A region's machines tend to share a source of time, so of three or more, each counts once.
    Regions,
}

impl Basis {
    fn of<T>(by_region: &[Vec<T>]) -> Self {
        match (by_region.iter().filter(|it| !it.is_empty()).count(), by_region.iter().flatten().count()) {
            (3.., _) => Self::Regions,
            (_, 3..) => Self::Nodes,
            _ => Self::TooFew,
        }
    }
}

pub struct Clocks {
    clock: Arc<Clock>,
    peers: Arc<Peers>,
    vitals: Arc<Vitals>,
    /// That of the correction in force.
    basis: Mutex<Basis>,
}

impl Clocks {
    pub fn start(clock: Arc<Clock>, peers: Arc<Peers>, vitals: Arc<Vitals>) -> Arc<Self> {
        let clocks = Arc::new(Self { clock, peers, vitals, basis: Mutex::default() });
        tokio::spawn(clocks.clone().keep_comparing());
        clocks
    }

    async fn keep_comparing(self: Arc<Self>) {
        loop {
            let is_enough = self.compare().await;
            let due = Instant::now() + PERIOD;
            sleep(RETRY).await;
            while is_enough && Instant::now() < due && !self.clock.has_stepped() {
                sleep(RETRY).await;
            }
        }
    }

    /// For a node that is about to serve. The others may have started since it last tried.
    pub async fn compare_unless_done(&self) {
        if *self.basis.lock() < Basis::of(&self.witnesses()) {
            self.compare().await;
        }
    }

    fn witnesses(&self) -> Vec<Vec<NodeId>> {
        let topology = self.peers.topology();
        let (layout, regions) = (topology.layout(), topology.layout().regions());
        let count = if regions.len() > 1 { OF_A_REGION } else { OF_THE_ONLY_REGION };
        let of_region = |region: &String| {
            Vec::from_iter(
                topology.nearest.iter().copied().filter(|&id| layout.node(id).region == *region).take(count),
            )
        };
        regions.iter().map(of_region).collect()
    }

    /// Says whether enough nodes have answered.
    async fn compare(&self) -> bool {
        let (Self { clock, peers, vitals, .. }, witnesses) = (self, self.witnesses());
        let (best, reading) = (Basis::of(&witnesses), clock.read());
        let lead = async |id| if id == peers.me { Some(0) } else { lead_of(id, clock, peers).await };
        let mut answers =
            join_all(Vec::from_iter(witnesses.concat().into_iter().map(lead))).await.into_iter();
        let mut leads = Vec::from_iter(
            witnesses.iter().map(|it| Vec::from_iter(answers.by_ref().take(it.len()).flatten())),
        );
        leads.retain(|it| !it.is_empty());
        let mut in_force = self.basis.lock();
        // The time that three regions have agreed on stands in for the third.
        let lacks_third = best.min(*in_force) == Basis::Regions && leads.len() == 2;
        leads.extend(lacks_third.then(|| vec![clock.lead_at(reading)]));
        let basis = Basis::of(&leads);
        // A region that is cut off does not go back to its own time.
        if basis < best.min(*in_force) {
            return false;
        }
        *in_force = basis;
        let votes = match basis {
            Basis::Regions => leads.into_iter().map(median).collect(),
            _ => leads.concat(),
        };
        let lead = median(votes.clone());
        clock.correct(
            (basis > Basis::TooFew).then_some((reading, if lead.abs() > TOLERATED { lead } else { 0 })),
        );
        if lead.abs() > ALARMING {
            let (seconds, way) = ((lead.abs() + 500) / 1000, if lead < 0 { "ahead of" } else { "behind" });
            vitals.raise(format!("this machine's clock is {seconds} s {way} the other nodes'; set it right"));
        }
        if 2 * votes.iter().filter(|&vote| (vote - lead).abs() <= ALARMING).count() > votes.len() {
            vitals.lower(UNDECIDED);
        } else if basis == best {
            vitals.raise(UNDECIDED.into());
        }
        basis == best && !lacks_third
    }
}

/// The least by which the clock of `node` is surely ahead of this machine's, or behind it.
async fn lead_of(node: NodeId, clock: &Clock, peers: &Peers) -> Option<i64> {
    let (before, asked) = (clock.uncorrected() as i64, Instant::now());
    let most = peers.call_within::<u64>(PATIENCE, node, &PeerCall::Clock).await.ok()? as i64 - before;
    Some(0.clamp(most - asked.elapsed().as_millis() as i64, most))
}

/// How far most of some clocks are ahead of this one. Of two halves, nobody can say which is wrong.
fn median(mut leads: Vec<i64>) -> i64 {
    leads.sort_unstable();
    0.clamp(leads[(leads.len() - 1) / 2], leads[leads.len() / 2])
}

#[test]
fn only_the_odd_clock_is_corrected() {
    assert_eq!(median(vec![0, -120_000, -119_990]), -119_990);
    assert_eq!(median(vec![0, 120_000, 0]), 0);
    assert_eq!(median(vec![0, 120_000, 120_000, 0]), 0);
    assert_eq!(median(vec![0, 120_000]), 0);
}
