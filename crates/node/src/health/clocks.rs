//! Compares this node's clock with a few others', since clients take their time from it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::NodeId;
use ogv_core::api::NodeStatus;
use tokio::time::{Instant, sleep};

use crate::clock::{Clock, TOLERATED};
use crate::cluster::{PeerCall, Peers};
use crate::vitals::Vitals;

/// The figure in a node's status that gives its machine's clock.
pub const CLOCK_SECONDS: &str = "clock_seconds";
const WITNESSES: usize = 4;
const PATIENCE: Duration = Duration::from_secs(1);
/// Between two comparisons, and after one that too few nodes answered.
const PERIOD: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_secs(1);
/// In milliseconds: a clock that is this far out raises an alarm.
const ALARMING: i64 = 2000;

pub async fn keep_comparing_clocks(clock: Arc<Clock>, peers: Arc<Peers>, vitals: Arc<Vitals>) {
    let mut retry = RETRY;
    loop {
        let topology = peers.topology();
        let witnesses = Vec::from_iter(topology.nearest.iter().filter(|&&id| id != peers.me).take(WITNESSES));
        if witnesses.len() < 2 {
            clock.correct(None);
        }
        let reading = clock.read();
        let leads = join_all(witnesses.iter().map(|&&id| lead_of(id, &clock, &peers))).await;
        let leads = Vec::from_iter(leads.into_iter().flatten());
        let is_enough = leads.len() >= witnesses.len().min(2);
        if let Some(lead) = median_lead(leads) {
            clock.correct(Some((reading, if lead.abs() > TOLERATED { lead } else { 0 })));
            if lead.abs() > ALARMING {
                let (seconds, way) =
                    ((lead.abs() + 500) / 1000, if lead < 0 { "ahead of" } else { "behind" });
                vitals.raise(format!(
                    "this machine's clock is {seconds} s {way} the other nodes'; set it right"
                ));
            }
        }
        let due = Instant::now() + if is_enough { PERIOD } else { retry };
        sleep(RETRY).await;
        while Instant::now() < due && !(is_enough && clock.has_stepped()) {
            sleep(RETRY).await;
        }
        retry = PERIOD.min(2 * retry);
    }
}

/// The least by which the clock of `node` is surely ahead of this machine's, or behind it.
async fn lead_of(node: NodeId, clock: &Clock, peers: &Peers) -> Option<i64> {
    let (before, asked) = (clock.uncorrected() as i64, Instant::now());
    let status: NodeStatus = peers.call_within(PATIENCE, node, &PeerCall::Status).await.ok()?;
    let most = (status.metrics.get(CLOCK_SECONDS)? * 1000.0) as i64 - before;
    Some(0.clamp(most - asked.elapsed().as_millis() as i64, most))
}

/// How far most clocks are ahead of this one, which counts too. Of two, nobody can say which is wrong.
fn median_lead(mut leads: Vec<i64>) -> Option<i64> {
    leads.push(0);
    leads.sort_unstable();
    let middle = [leads[(leads.len() - 1) / 2], leads[leads.len() / 2]];
    (leads.len() >= 3).then(|| 0.clamp(middle[0], middle[1]))
}

#[test]
fn only_the_odd_clock_is_corrected() {
    assert_eq!(median_lead(vec![-120_000, -119_990]), Some(-119_990));
    assert_eq!(median_lead(vec![120_000, 0]), Some(0));
    assert_eq!(median_lead(vec![120_000, 120_000, 0]), Some(0));
    assert_eq!(median_lead(vec![120_000]), None);
}
