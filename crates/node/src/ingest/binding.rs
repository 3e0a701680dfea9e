//! Holds back the acknowledgement of a rule until it binds wherever writes are taken.

use futures::future::join_all;
use ogv_core::{Cut, Result, fail};

use crate::cluster::{PeerCall, Peers};
use crate::ingest::tuning::BINDING_WAIT;

/// Each node that answers must have applied `packs`. Those that do not must be too few to save a write by themselves.
pub async fn await_binding(peers: &Peers, packs: Cut) -> Result<()> {
    let (topology, call) = (peers.topology(), PeerCall::Applies(packs));
    let (layout, members) = (topology.layout(), Vec::from_iter(topology.layout().members()));
    let asked = Vec::from_iter(members.iter().map(|&id| peers.call_within::<bool>(BINDING_WAIT, id, &call)));
    let mut silent = vec![0; layout.groups.len()];
    for (id, answer) in members.into_iter().zip(join_all(asked).await) {
        let is_bound = match (answer, layout.seat_of(id).filter(|_| layout.takes_writes(id))) {
            (Ok(has_applied), _) => has_applied,
            (Err(_), None) => true,
            (Err(_), Some(group)) => {
                silent[group] += 1;
                silent[group] < layout.groups[group].majority()
            }
        };
        if !is_bound {
            fail!(
                NotConfirmed, "the rule is saved, but node {} may not have it yet, and may still take writes to its paths", layout.node(id).name;
                "make it again once that node is in reach"
            );
        }
    }
    Ok(())
}
