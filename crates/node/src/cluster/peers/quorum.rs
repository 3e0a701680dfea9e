//! Asks enough other nodes that their answers bind the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::NodeStatus;
use ogv_core::{Group, Placement, Result, fail};
use ogv_net::hedged;
use serde::de::DeserializeOwned;

use super::Peers;
use crate::cluster::PeerCall;

/// How long a node is waited for, and how long before others are asked too.
const PATIENCE: Duration = Duration::from_secs(1);
const HEDGE: Duration = Duration::from_millis(350);
/// If none of so many groups, or nodes of a region, answers, this node is the one that is cut off.
const TRIED: usize = 3;

impl Peers {
    /// The answers of most seats of `group`.
    pub async fn ask_most<T: DeserializeOwned + Default>(
        &self,
        group: &Group,
        call: &PeerCall,
    ) -> Result<Vec<T>> {
        let ask = |&seat| self.call_within::<T>(PATIENCE, seat, call);
        let (mut asked, mut answers) = (FuturesUnordered::from_iter(group.seats.iter().map(ask)), Vec::new());
        while answers.len() < group.majority() {
            match asked.next().await {
                Some(Ok(answer)) => answers.push(answer),
                Some(Err(_)) => {}
                None => {
                    fail!(NoMajority, "too few seats answer for this node to check the write"; "try again, or another node")
                }
            }
        }
        Ok(answers)
    }

    /// The same, of any group that takes writes. If none answers, no write could be saved either.
    pub async fn ask_a_group<T: DeserializeOwned + Default>(&self, call: &PeerCall) -> Result<Vec<T>> {
        let topology = self.topology();
        let mut groups = Vec::from_iter(topology.layout().groups.iter().filter(|group| !group.retired));
        let first = usize::from(self.me.0) % groups.len();
        groups.rotate_left(first);
        let is_regional = topology.layout().placement == Placement::Regional;
        groups.sort_by_cached_key(|group| {
            let stopped = group.seats.iter().filter(|&&seat| self.has_stopped(seat)).count();
            (
                group.seats.len() - stopped < group.majority(),
                is_regional && !topology.is_near(group.seats[0]),
                stopped,
            )
        });
        hedged(0..groups.len().min(TRIED), HEDGE, |index| self.ask_most(groups[index], call)).await
    }

    /// With `global` placement only one side of a cut may write, although each may have most seats of some group. It is
    /// the side with most regions or, of two halves, the one with most seats of the first group that takes writes.
    pub async fn check_side(&self) -> Result<()> {
        let topology = self.topology();
        let layout = topology.layout();
        if layout.placement == Placement::Regional {
            return Ok(());
        }
        let first = layout.groups.iter().find(|group| !group.retired).expect("a layout has one");
        let mut seats = Vec::from_iter(first.seats.iter().map(|&seat| &layout.node(seat).region));
        seats.sort_unstable();
        let (regions, casting) = (layout.regions(), seats[seats.len() / 2]);
        let reach = async |index: usize| {
            let mut hubs = layout.hubs(&regions[index]);
            hubs.extend(layout.leaves(&regions[index], &hubs));
            hubs.sort_by_cached_key(|&node| (node != self.me, self.has_stopped(node)));
            hubs.truncate(TRIED);
            let ask = |node| self.call_within::<NodeStatus>(PATIENCE, node, &PeerCall::Status);
            hedged(hubs, HEDGE, ask).await.map(|_| &regions[index])
        };
        let (mut asked, mut reached) =
            (FuturesUnordered::from_iter((0..regions.len()).map(reach)), BTreeSet::new());
        let writes = |reached: &BTreeSet<&String>| {
            let seated = seats.iter().filter(|&region| reached.contains(region)).count();
            (2 * reached.len(), 2 * seated, reached.contains(casting)) > (regions.len(), seats.len(), false)
        };
        while !writes(&reached) {
            match asked.next().await {
                Some(region) => reached.extend(region.ok()),
                None => {
                    fail!(NoMajority, "this node is cut off from the regions that go on writing"; "try a node in region {casting}")
                }
            }
        }
        Ok(())
    }
}
