//! Finds out whether other regions are overloaded too. Clients that went there would then gain nothing, and their edits
//! would be a round trip staler.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::Peers;
use crate::cluster::message::PeerCall;
use crate::scheduler::Scheduler;

const PAUSE: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(2);

/// It asks only while this node is overloaded, or would have clients leave.
pub async fn keep_comparing_loads(peers: Arc<Peers>, scheduler: Arc<Scheduler>) {
    loop {
        scheduler.strained().await;
        let envoys = peers.topology().envoys.clone();
        let ask = |&envoy| peers.call_within::<bool>(PATIENCE, envoy, &PeerCall::IsOverloaded);
        let answers = join_all(envoys.iter().filter(|&&envoy| !peers.is_down(envoy)).map(ask)).await;
        let overloaded = answers.iter().filter(|it| matches!(it, Ok(true))).count();
        scheduler.note_abroad(overloaded > 0 && 2 * overloaded >= answers.len());
        sleep(PAUSE).await;
    }
}
