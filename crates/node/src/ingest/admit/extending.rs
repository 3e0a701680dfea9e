//! Whose turn it is to extend a series of imported commits. A turn lasts from the check of the series until the view has it.
//!
//! Such calls meet at the first node in reach. While a cluster is upgraded, each release has a first node of its own, so
//! those take turns too: each takes its own, and then asks the other. The one that comes later in the layout gives way.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::NodeId;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::cluster::{Pact, PeerCall, Peers};

/// A rival is asked for so long after it was last met.
const REMEMBERED: Duration = Duration::from_secs(600);
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Extending {
    turn: Mutex<()>,
    /// The nodes of another release that have refused a call, or have asked.
    rivals: parking_lot::Mutex<BTreeMap<NodeId, Instant>>,
}

impl Extending {
    pub fn note_rival(&self, node: NodeId) {
        self.rivals.lock().insert(node, Instant::now());
    }

    /// Whether this node has its turn. It begins no other without asking the `rival`.
    pub fn answer(&self, rival: NodeId) -> bool {
        self.note_rival(rival);
        self.turn.try_lock().is_err()
    }

    pub async fn turn(&self, peers: &Peers) -> MutexGuard<'_, ()> {
        let mut turn = self.turn.lock().await;
        while let Some(rival) = self.first_with_a_turn(peers).await {
            if peers.me < rival {
                sleep(PAUSE).await;
                continue;
            }
            drop(turn);
            while self.first_with_a_turn(peers).await.is_some() {
                sleep(PAUSE).await;
            }
            turn = self.turn.lock().await;
        }
        turn
    }

    /// One that is out of reach is passed over, as a first node is.
    async fn first_with_a_turn(&self, peers: &Peers) -> Option<NodeId> {
        self.rivals.lock().retain(|_, met| met.elapsed() < REMEMBERED);
        let (rivals, call) =
            (Vec::from_iter(self.rivals.lock().keys().copied()), PeerCall::from(Pact::Extends));
        let answers =
            join_all(rivals.iter().map(|&rival| peers.call_while_up::<bool>(PATIENCE, rival, &call))).await;
        rivals.into_iter().zip(answers).find_map(|(rival, answer)| (answer == Ok(true)).then_some(rival))
    }
}
