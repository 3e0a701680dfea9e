//! Compares this node's clock with a few of each region's, since clients take their time from it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::clock::{Clock, Reading, TOLERATED, Times, Trust};
use crate::cluster::{Pact, Peers};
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
        let lead = async |id| if id == peers.me { Some((0, None)) } else { leads_of(id, clock, peers).await };
        let answers = join_all(Vec::from_iter(witnesses.concat().into_iter().map(lead))).await;
        let kept = Vec::from_iter(answers.iter().flatten().filter_map(|(_, agreed)| *agreed));
        let mut answers = answers.into_iter().map(|it| it.map(|(machine, _)| machine));
        let mut leads = Vec::from_iter(
            witnesses.iter().map(|it| Vec::from_iter(answers.by_ref().take(it.len()).flatten())),
        );
        leads.retain(|it| !it.is_empty());
        let mut in_force = self.basis.lock();
        // A node that starts while others are down goes on from the time that its peers have kept.
        if Basis::of(&leads).max(*in_force) < best && !kept.is_empty() {
            *in_force = best;
            self.go_by(reading, median(kept));
            clock.set_trust(Trust { is_agreed: true, ..Trust::default() });
            vitals.lower(UNDECIDED);
        }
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
        if basis > Basis::TooFew {
            self.go_by(reading, lead);
        } else {
            clock.correct(None);
        }
        // A doubt does not end because the other clock has gone silent.
        if votes.len() > 1 || witnesses.concat().len() == 1 {
            let most_agree =
                2 * votes.iter().filter(|&vote| (vote - lead).abs() <= ALARMING).count() > votes.len();
            let is_agreed = most_agree && basis == best && basis > Basis::TooFew;
            let halves = if most_agree { [0; 2] } else { middle(votes).map(|half| half - lead) };
            clock.set_trust(Trust { is_agreed, halves });
            if most_agree { vitals.lower(UNDECIDED) } else { vitals.raise(UNDECIDED.into()) }
        }
        basis == best && !lacks_third
    }

    /// Takes how far the cluster's time was ahead of the machine's at a reading.
    fn go_by(&self, reading: Reading, lead: i64) {
        self.clock.correct(Some((reading, if lead.abs() > TOLERATED { lead } else { 0 })));
        if lead.abs() > ALARMING {
            let (seconds, way) = ((lead.abs() + 500) / 1000, if lead < 0 { "ahead of" } else { "behind" });
            self.vitals
                .raise(format!("this machine's clock is {seconds} s {way} the other nodes'; set it right"));
        }
    }
}

/// The least by which the clock of `node` is surely ahead of this machine's, or behind it, and the same of its agreed time.
async fn leads_of(node: NodeId, clock: &Clock, peers: &Peers) -> Option<(i64, Option<i64>)> {
    let (before, asked) = (clock.uncorrected() as i64, Instant::now());
    let Times { machine, agreed } = peers.call_within(PATIENCE, node, &Pact::Clock.into()).await.ok()?;
    let took = asked.elapsed().as_millis() as i64;
    let lead = |time: u64| 0.clamp(time as i64 - before - took, time as i64 - before);
    Some((lead(machine), agreed.map(lead)))
}

/// How far most of some clocks are ahead of this one. Of two halves, nobody can say which is wrong.
fn median(leads: Vec<i64>) -> i64 {
    let [lower, upper] = middle(leads);
    0.clamp(lower, upper)
}

fn middle(mut leads: Vec<i64>) -> [i64; 2] {
    leads.sort_unstable();
    [leads[(leads.len() - 1) / 2], leads[leads.len() / 2]]
}

#[test]
fn only_the_odd_clock_is_corrected() {
    assert_eq!(median(vec![0, -120_000, -119_990]), -119_990);
    assert_eq!(median(vec![0, 120_000, 0]), 0);
    assert_eq!(median(vec![0, 120_000, 120_000, 0]), 0);
    assert_eq!(median(vec![0, 120_000]), 0);
}
