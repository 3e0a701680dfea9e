//! Whether a seat may have sealed an earlier copy of an operation, which would be saved once that seat is back,
//! and whether a node has refused an earlier copy for good, so that its author may have made it again.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ogv_core::{NodeId, OpId, Result};

use crate::cluster::{Pact, Peers};
use crate::ingest::tuning::{LAST_SEAL, SILENCES_WAIT};

/// What a seat says of the others of its group: how long each has not called it. `None` if that is closed.
type Silences = Option<Vec<(NodeId, Duration)>>;

/// Each seat that may hold a pack which is not saved, and for how long it is known to have sealed none.
/// No other seat goes on to seal a copy of `refused` that is on its way there.
pub async fn stalled_seats(peers: &Peers, refused: &[OpId]) -> Vec<(NodeId, Duration)> {
    let topology = peers.topology();
    let each = (0..).zip(&topology.layout().groups).map(async |(index, group)| {
        let call = Pact::Silences(index, refused.to_vec()).into();
        let ask = async |node| (node, peers.call_within::<Silences>(SILENCES_WAIT, node, &call).await);
        let asked = group.holders().filter(|node| group.retired || group.seats.contains(node));
        let answers = join_all(Vec::from_iter(asked.map(ask))).await;
        match answers.iter().any(|(_, answer)| matches!(answer, Ok(None))) {
            true => Vec::new(),
            false => stalled(&answers[..group.seats.len()], group.majority()),
        }
    });
    join_all(Vec::from_iter(each)).await.concat()
}

/// Tells most seats of every group that these will be refused for good. Gives those that some node may take all the same.
pub async fn announce_refusals(peers: &Peers, refused: Vec<OpId>) -> Vec<OpId> {
    if refused.is_empty() {
        return refused;
    }
    let (topology, call) = (peers.topology(), Pact::Refusing(refused.clone()).into());
    let groups = topology.layout().groups.iter().filter(|group| !group.retired);
    let told = Vec::from_iter(groups.map(|group| peers.ask_most::<Vec<OpId>>(group, &call)));
    try_join_all(told).await.map_or(refused, |taken| taken.concat().concat())
}

/// Asks most seats of one group, so one of them has heard of any refusal, or says that it may have forgotten.
pub async fn may_be_refused(peers: &Peers, op: OpId, expired: Duration) -> Result<bool> {
    Ok(peers.ask_a_group::<bool>(&Pact::Taking(op, expired).into()).await?.contains(&true))
}

/// A seat seals only while a majority answers it, so it has stopped soon after its last call to those that do.
fn stalled(answers: &[(NodeId, Result<Silences>)], majority: usize) -> Vec<(NodeId, Duration)> {
    let silent = Vec::from_iter(answers.iter().filter(|(_, answer)| answer.is_err()).map(|(seat, _)| *seat));
    let unheard = |seat: NodeId| {
        let by = |heard: &Silences| {
            heard.iter().flatten().find(|it| it.0 == seat).map_or(Duration::ZERO, |it| it.1)
        };
        answers.iter().flat_map(|(_, answer)| answer).map(by).min().filter(|_| silent.len() < majority)
    };
    silent.iter().map(|&seat| (seat, unheard(seat).unwrap_or_default().saturating_sub(LAST_SEAL))).collect()
}

#[test]
fn a_silent_seat_has_sealed_nothing_since_the_others_last_heard_it() {
    let seconds = Duration::from_secs;
    let heard = |seat, ago| (NodeId(seat), Ok(Some(vec![(NodeId(2), seconds(ago))])));
    let silent = |seat| (NodeId(seat), Err(ogv_core::error!(Unavailable, "it is down")));
    assert_eq!(stalled(&[heard(0, 0), heard(1, 0)], 2), []);
    assert_eq!(stalled(&[heard(0, 90), heard(1, 60), silent(2)], 2), [(NodeId(2), seconds(60) - LAST_SEAL)]);
    // Two may be a majority on the other side of a partition.
    let cut_off = stalled(&[heard(0, 90), silent(1), silent(2)], 2);
    assert_eq!(cut_off, [(NodeId(1), Duration::ZERO), (NodeId(2), Duration::ZERO)]);
}
