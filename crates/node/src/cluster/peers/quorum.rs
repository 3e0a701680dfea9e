//! Asks enough other nodes that their answers bind the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{Group, Layout, NodeId, Placement, Result, fail};
use ogv_net::hedged;
use serde::de::DeserializeOwned;

use super::Peers;
use crate::cluster::{Condition, Pact, PeerCall};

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

    /// With `global` placement only one part of a split network may write, although each may have most seats of some group.
    pub async fn check_side(&self) -> Result<()> {
        let topology = self.topology();
        let layout = topology.layout();
        if layout.placement == Placement::Regional {
            return Ok(());
        }
        let seats = layout.groups.iter().filter(|group| !group.retired).flat_map(|group| group.seats.clone());
        let reach = async |seat| {
            self.call_within::<Condition>(PATIENCE, seat, &Pact::Condition.into()).await.map(|_| seat)
        };
        let (mut asked, mut reached) = (FuturesUnordered::from_iter(seats.map(reach)), BTreeSet::new());
        while !is_writing_side(layout, &reached) {
            match asked.next().await {
                Some(seat) => reached.extend(seat.ok()),
                None => {
                    fail!(NoMajority, "this node is cut off from most of the seats"; "try another region")
                }
            }
        }
        Ok(())
    }
}

/// Whether `reached` has most of the seats that take writes. Each region's seats weigh the same together, so that a large
/// region is no more needed than a small one. Of two halves, it is the one with most of the first group.
fn is_writing_side(layout: &Layout, reached: &BTreeSet<NodeId>) -> bool {
    let open = || layout.groups.iter().filter(|group| !group.retired);
    let mut regions = BTreeMap::<&str, (u128, u128)>::new();
    for seat in open().flat_map(|group| &group.seats) {
        let (here, all) = regions.entry(&layout.node(*seat).region).or_default();
        (*here, *all) = (*here + u128::from(reached.contains(seat)), *all + 1);
    }
    let of_a_region: u128 = BTreeSet::from_iter(regions.values().map(|(_, all)| *all)).into_iter().product();
    let weight: u128 = regions.values().map(|(here, all)| of_a_region / all * here).sum();
    let first = &open().next().expect("a layout has one").seats;
    let of_first = first.iter().filter(|seat| reached.contains(seat)).count();
    (2 * weight, 2 * of_first, reached.contains(&first[0]))
        > (of_a_region * regions.len() as u128, first.len(), false)
}

#[test]
fn however_the_seats_are_split_just_one_part_writes_and_no_region_of_three_is_needed() {
    for regions in ["ew", "ewn", "ewewew", "ewnewn", "ewnewnewn"] {
        let nodes = regions
            .chars()
            .enumerate()
            .map(|(node, region)| (node.to_string(), region.into(), node.to_string()));
        let layout = Layout::plan(ogv_core::ClusterId(1), Default::default(), Placement::Global, nodes);
        let writes =
            |has: &dyn Fn(&NodeId) -> bool| is_writing_side(&layout, &layout.ids().filter(has).collect());
        for part in 0..1 << regions.len() {
            assert_ne!(writes(&|id| part >> id.0 & 1 == 1), writes(&|id| part >> id.0 & 1 == 0));
        }
        assert_eq!(writes(&|&id| layout.node(id).region != "e"), regions.contains('n'));
    }
}
