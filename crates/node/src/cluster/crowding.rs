//! Finds out whether other regions are overloaded too. Clients that went there would then gain nothing, and their edits
//! would be a round trip staler.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::NodeId;
use tokio::time::sleep;

use crate::cluster::Peers;
use crate::cluster::message::PeerCall;
use crate::scheduler::Scheduler;

const PAUSE: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(2);
/// So many nodes of other regions are asked, always the same, as each takes a connection.
/// One slow node must not speak for its region.
const ASKED: usize = 8;
/// A node has no room if new work waits there for this long, or for this part of the time that it waits here.
const LONG_LINE: Duration = Duration::from_millis(300);
const PART: u32 = 4;

/// It asks only while this node is overloaded, or would have clients leave.
pub async fn keep_comparing_loads(peers: Arc<Peers>, scheduler: Arc<Scheduler>) {
    loop {
        scheduler.strained().await;
        let topology = peers.topology();
        let all = (0..topology.layout().nodes.len()).map(|at| NodeId(at as u16));
        let abroad = Vec::from_iter(all.filter(|&id| !topology.is_near(id) && !peers.is_down(id)));
        let step = abroad.len().div_ceil(ASKED).max(1);
        let ask = |&node| peers.call_within::<Option<Duration>>(PATIENCE, node, &PeerCall::AdmissionDelay);
        let answers =
            join_all(abroad.iter().skip(usize::from(topology.me.0) % step).step_by(step).map(ask)).await;
        let delays = Vec::from_iter(answers.into_iter().flatten());
        scheduler.note_abroad(is_crowded(scheduler.delay(), &delays));
        sleep(PAUSE).await;
    }
}

/// Whether at least three in four have no room. A node that is not overloaded has no delay.
fn is_crowded(own: Duration, delays: &[Option<Duration>]) -> bool {
    let full = delays.iter().flatten().filter(|&&delay| delay >= LONG_LINE.min(own / PART)).count();
    full > 0 && 4 * full >= 3 * delays.len()
}

#[test]
fn a_few_slow_nodes_or_short_lines_abroad_keep_no_client_in_a_long_one() {
    let (ms, long) = (Duration::from_millis, Some(Duration::from_secs(2)));
    assert!(!is_crowded(ms(5000), &[long, None]) && !is_crowded(ms(5000), &[]));
    assert!(!is_crowded(ms(5000), &[long, None, None, None, long, None, None, long]));
    assert!(!is_crowded(ms(5000), &[Some(ms(20)); 2]));
    assert!(is_crowded(ms(9000), &[long; 2]) && is_crowded(ms(50), &[Some(ms(20)); 2]));
}
