//! One seat's part in agreeing on the layout that follows the present one: Paxos, with no I/O.
//!
//! Operations need no order, but layouts do, since nodes compare them by version alone.

use ogv_core::{Group, Layout, NodeId, Placement, SignedLayout};
use serde::{Deserialize, Serialize};

/// One attempt to choose a layout. A later one shuts out the earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub number: u64,
    /// Random, and new for each start of the node that makes the attempt.
    pub process: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Motion {
    /// The version of the layout whose successor is being chosen.
    pub after: u64,
    pub ballot: Ballot,
    /// With none, the seat only promises to take no earlier ballot.
    pub layout: Option<Box<SignedLayout>>,
}

/// What a seat has said, which it keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pledge {
    pub after: u64,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Box<SignedLayout>)>,
}

/// A seat's answer. It has taken a motion if its pledge is now for that ballot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub process: u64,
    pub layout_version: u64,
    pub pledge: Pledge,
}

impl Motion {
    pub fn pledge(&self) -> Pledge {
        let accepted = self.layout.clone().map(|layout| (self.ballot, layout));
        Pledge { after: self.after, promised: self.ballot, accepted }
    }
}

impl Pledge {
    /// Unless it has promised a later ballot.
    pub fn take(&mut self, motion: &Motion) {
        if (motion.after, motion.ballot) >= (self.after, self.promised) {
            self.merge(motion.pledge());
        }
    }

    /// Binds this seat to all that another has said, in case it once said the same and has lost its disk.
    pub fn merge(&mut self, other: Pledge) {
        if other.after > self.after {
            *self = other;
        } else if other.after == self.after {
            self.promised = self.promised.max(other.promised);
            let both = self.accepted.take().into_iter().chain(other.accepted);
            self.accepted = both.max_by_key(|(ballot, _)| *ballot);
        }
    }
}

/// Who wants a layout.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mover {
    Admin,
    /// It acts unasked, so also beside nodes of version 0.2, for which any quorum is most groups.
    Node,
}

/// Whether the seats that `agree` can choose a layout: most groups, each by most of its seats. With regional placement
/// it takes most regions, each by most of its groups. So a lost region of three blocks no admin, whatever its size.
/// A node needs both kinds of quorum.
pub fn is_quorum(layout: &Layout, mover: Mover, agree: impl Fn(NodeId) -> bool) -> bool {
    let has_majority =
        |group: &Group| group.seats.iter().filter(|&&id| agree(id)).count() >= group.majority();
    let are_most_groups = are_most(layout.groups.iter().map(has_majority).collect());
    if layout.placement == Placement::Global || mover == Mover::Node && !are_most_groups {
        return are_most_groups;
    }
    let votes_in = |region: String| {
        let own = layout.groups.iter().filter(|group| layout.node(group.seats[0]).region == region);
        Vec::from_iter(own.map(has_majority))
    };
    let mut regions =
        Vec::from_iter(layout.regions().into_iter().map(votes_in).filter(|votes| !votes.is_empty()));
    // The region with the most groups breaks a tie.
    regions.sort_by_key(|votes| std::cmp::Reverse(votes.len()));
    are_most(regions.into_iter().map(are_most).collect())
}

/// Half will do if they include the first.
fn are_most(votes: Vec<bool>) -> bool {
    2 * votes.iter().filter(|&&vote| vote).count() + usize::from(votes[0]) > votes.len()
}

#[test]
fn two_small_regions_are_a_quorum_only_for_an_admin() {
    let regions = ["large"; 6].into_iter().chain(["west"; 3]).chain(["north"; 3]);
    let nodes = regions.enumerate().map(|(node, region)| (node.to_string(), region.into(), node.to_string()));
    let layout = Layout::plan(ogv_core::ClusterId(1), Default::default(), Placement::Regional, nodes);
    let without = |lost: &str, mover| is_quorum(&layout, mover, |id| layout.node(id).region != lost);
    assert!(without("large", Mover::Admin) && !without("large", Mover::Node));
    assert!(without("west", Mover::Admin) && without("west", Mover::Node));
}
