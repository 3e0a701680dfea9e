//! Whether a seat may have sealed an earlier copy of an operation, which would be saved once that seat is back.

use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Code, NodeId, Result};

use crate::cluster::{PeerCall, Peers};
use crate::ingest::tuning::{LAST_SEAL, SILENCES_WAIT};

/// What a seat says of the others of its group: how long each has not called it.
type Silences = Vec<(NodeId, Duration)>;

/// Each seat that may hold a pack which is not saved, and for how long it is known to have sealed none.
pub async fn stalled_seats(peers: &Peers) -> Vec<(NodeId, Duration)> {
    let topology = peers.topology();
    let groups = topology.layout().groups.iter().filter(|group| !group.retired);
    let each = groups.map(async |group| {
        let ask = async |&seat| match peers.call_within(SILENCES_WAIT, seat, &PeerCall::Silences).await {
            // An older release does not say.
            Err(error) if error.code == Code::Malformed => (seat, Ok(Silences::new())),
            answer => (seat, answer),
        };
        stalled(&join_all(group.seats.iter().map(ask)).await, group.majority())
    });
    join_all(Vec::from_iter(each)).await.concat()
}

/// A seat seals only while a majority answers it, so it has stopped soon after its last call to those that do.
fn stalled(answers: &[(NodeId, Result<Silences>)], majority: usize) -> Vec<(NodeId, Duration)> {
    let silent = Vec::from_iter(answers.iter().filter(|(_, answer)| answer.is_err()).map(|(seat, _)| *seat));
    let unheard = |seat: NodeId| {
        let by = |heard: &Silences| heard.iter().find(|it| it.0 == seat).map_or(Duration::ZERO, |it| it.1);
        answers.iter().flat_map(|(_, answer)| answer).map(by).min().filter(|_| silent.len() < majority)
    };
    silent.iter().map(|&seat| (seat, unheard(seat).unwrap_or_default().saturating_sub(LAST_SEAL))).collect()
}

#[test]
fn a_silent_seat_has_sealed_nothing_since_the_others_last_heard_it() {
    let seconds = Duration::from_secs;
    let heard = |seat, ago| (NodeId(seat), Ok(vec![(NodeId(2), seconds(ago))]));
    let silent = |seat| (NodeId(seat), Err(ogv_core::error!(Unavailable, "it is down")));
    assert_eq!(stalled(&[heard(0, 0), heard(1, 0)], 2), []);
    assert_eq!(stalled(&[heard(0, 90), heard(1, 60), silent(2)], 2), [(NodeId(2), seconds(60) - LAST_SEAL)]);
    // Two may be a majority on the other side of a cut.
    let cut_off = stalled(&[heard(0, 90), silent(1), silent(2)], 2);
    assert_eq!(cut_off, [(NodeId(1), Duration::ZERO), (NodeId(2), Duration::ZERO)]);
}
