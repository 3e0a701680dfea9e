//! Finds out whether other regions are full too. Clients that went there would then gain nothing, and their edits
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
        if is_crowded(&Vec::from_iter(answers.into_iter().flatten())) {
            scheduler.note_crowded_abroad();
        }
        sleep(PAUSE).await;
    }
}

/// Whether most have no room, as only those have a delay. Its length says little: a node that is given the writes of
/// another region's clients has a short line, and no room.
fn is_crowded(delays: &[Option<Duration>]) -> bool {
    2 * delays.iter().flatten().count() > delays.len()
}

#[test]
fn a_few_slow_nodes_abroad_keep_no_client_in_a_line_but_full_regions_do() {
    let [short, long] = [0, 2].map(|it| Some(Duration::from_secs(it)));
    assert!(!is_crowded(&[long, None]) && !is_crowded(&[long, None, None, None]) && !is_crowded(&[]));
    assert!(!is_crowded(&[long, None, None, None, long, None, None, long]));
    assert!(is_crowded(&[long, long]) && is_crowded(&[short, short]) && is_crowded(&[short, None, long]));
}
