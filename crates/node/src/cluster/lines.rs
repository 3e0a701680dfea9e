//! Finds out how long work waits in the other regions. Clients gain by going there only if it waits longer here, and
//! their edits are then a round trip staler.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::Placement;
use tokio::time::sleep;

use crate::cluster::Peers;
use crate::cluster::message::PeerCall;
use crate::scheduler::Scheduler;

const PAUSE: Duration = Duration::from_millis(100);
/// A node that takes longer to answer is taken to have a line of this length.
const PATIENCE: Duration = Duration::from_secs(1);
/// So many nodes of other regions are asked, always the same, as each takes a connection.
const ASKED: usize = 8;

/// It asks only while work waits at this node.
pub async fn keep_comparing_lines(peers: Arc<Peers>, scheduler: Arc<Scheduler>) {
    loop {
        scheduler.strained().await;
        let topology = peers.topology();
        let layout = topology.layout();
        let all = layout.members().filter(|_| layout.placement == Placement::Global);
        let abroad = Vec::from_iter(all.filter(|&id| !topology.is_near(id) && !peers.has_stopped(id)));
        let step = abroad.len().div_ceil(ASKED).max(1);
        let ask = async |&node| {
            let wait = peers.call_within(PATIENCE, node, &PeerCall::Wait).await;
            (&*layout.node(node).region, wait.unwrap_or(PATIENCE))
        };
        let asked = abroad.iter().skip(usize::from(topology.me.0) % step).step_by(step);
        scheduler.note_wait_elsewhere(shortest(join_all(Vec::from_iter(asked.map(ask))).await));
        sleep(PAUSE).await;
    }
}

/// The median wait of the region where that is least. One slow node must not speak for its region.
fn shortest<'a>(waits: impl IntoIterator<Item = (&'a str, Duration)>) -> Option<Duration> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    waits.into_iter().for_each(|(region, wait)| regions.entry(region).or_default().push(wait));
    let median = |mut waits: Vec<Duration>| {
        waits.sort_unstable();
        waits[(waits.len() - 1) / 2]
    };
    regions.into_values().map(median).min()
}

#[test]
fn one_region_with_room_is_enough_and_one_node_does_not_speak_for_it() {
    let of = |west: &[u64], north: &[u64]| {
        let all = west.iter().map(|it| ("west", it)).chain(north.iter().map(|it| ("north", it)));
        shortest(all.map(|(region, &wait)| (region, Duration::from_secs(wait)))).map(|it| it.as_secs())
    };
    assert_eq!([of(&[9], &[0]), of(&[9, 0, 0, 9], &[9; 4]), of(&[], &[])], [Some(0), Some(0), None]);
    assert_eq!([of(&[4], &[3]), of(&[0, 5, 4, 6], &[5; 4])], [Some(3), Some(4)]);
}
