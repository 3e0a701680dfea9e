//! What an acknowledged write must outlive, with `global` placement.
//!
//! A group with seats in three regions saves nothing in one alone. But a cluster of two regions has no such group, and
//! one that began with fewer keeps its first groups. Their packs must also reach a holder in another region.

use serde::Serialize;

use crate::{Group, Layout, NodeId, Placement};

/// Starts the name of an entry among the layout's nodes that records the setting.
const OUTLIVE: &str = "outlive ";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outlive {
    /// A write is acknowledged only once two regions have it, and all that it rests on.
    #[default]
    Region,
    /// Most seats of its group will do, wherever they are.
    ///
    /// It gains a round trip between regions for such a group's writes, and the first of two regions writes on without
    /// the second. It is off because a region that is destroyed then takes its newest writes with it. Choose it if
    /// writing through an outage matters more. See `journal/outliving-a-region.md`.
    Machine,
    /// As `Machine`, until the regions that have been added to a cluster of one have caught up.
    Growing,
}

impl Layout {
    pub fn outlive(&self) -> Outlive {
        let last = self.nodes.iter().rev().find_map(|node| node.name.strip_prefix(OUTLIVE)?.split_once(' '));
        let is_set = |it: &Outlive| last.is_some_and(|(_, word)| word == it.word());
        [Outlive::Machine, Outlive::Growing].into_iter().find(is_set).unwrap_or_default()
    }

    pub fn set_outlive(&mut self, outlive: Outlive) {
        if self.outlive() != outlive {
            self.note(format!("{OUTLIVE}{} {}", self.nodes.len(), outlive.word()));
        }
    }

    /// The region that can save a `global` group's packs by itself, if one can.
    pub fn home_of(&self, group: &Group) -> Option<&str> {
        let regions = || group.seats.iter().map(|&seat| &*self.node(seat).region);
        let has_most = |region: &&str| regions().filter(|it| it == region).count() >= group.majority();
        regions().find(has_most).filter(|_| self.placement == Placement::Global)
    }

    /// The group's holders outside that region.
    pub fn holders_abroad<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = NodeId> + 'a {
        let home = self.home_of(group);
        group.holders().filter(move |&id| home.is_some_and(|home| self.node(id).region != home))
    }

    /// For each group, the holders of which one must have a pack before it is acknowledged. As a rule there are none.
    pub fn awaited_holders(&self) -> Vec<Vec<NodeId>> {
        let waits = self.outlive() == Outlive::Region;
        self.groups.iter().map(|group| self.holders_abroad(group).filter(|_| waits).collect()).collect()
    }
}

impl Outlive {
    fn word(self) -> &'static str {
        match self {
            Self::Region => "region",
            Self::Machine => "machine",
            Self::Growing => "growing",
        }
    }
}
