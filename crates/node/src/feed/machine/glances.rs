//! A glance finds out what every seat of this region knows to be saved, after this node's store has got some pack. It takes
//! one round inside the region. See "Packs that cross" in `docs/replication.md`.

use ogv_core::{Cut, Position};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::group::Group;
use super::{Machine, Output};
use crate::feed::message::Standing;
use crate::feed::routes::GroupRoute;
use crate::feed::tuning::BRIEFLY;

pub struct Glance {
    number: u64,
    pack: Position,
    asked: Instant,
    /// When the store was seen to have the pack.
    began: Option<Instant>,
}

/// What a glance has found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Glimpse {
    cut: Cut,
    /// The version of the layout, and a hash of the incarnations that the seats knew.
    members: (u64, u64),
}

impl Glimpse {
    /// What two regions have between them. A process that has been replaced may not know that, but the other region does.
    pub fn with(mut self, other: Glimpse) -> Option<Cut> {
        self.cut.join(&other.cut);
        (self.members == other.members).then_some(self.cut)
    }

    pub fn layout_version(&self) -> u64 {
        self.members.0
    }
}

impl Machine {
    pub(super) fn glance(&mut self, number: u64, pack: Position) {
        if self.groups.iter().zip(&self.routes.groups).all(|(group, route)| self.is_held_near(group, route)) {
            self.glances.push(Glance { number, pack, asked: self.now, began: None });
        } else {
            self.outputs.push(Output::Glanced(number, None));
        }
    }

    /// Whether a sound holder of this region feeds this node. If not, a glance would only be waited for in vain.
    fn is_held_near(&self, group: &Group, route: &GroupRoute) -> bool {
        let mut sound = group
            .sources
            .iter()
            .filter(|(_, it)| it.standing == Standing::Current)
            .map(|(id, _)| &self.links[id]);
        route.is_held || sound.any(|link| !link.is_suspect && route.near_holders.contains(&link.node))
    }

    /// What was heard under one layout says nothing of the groups of the next.
    pub(super) fn abandon_glances(&mut self) {
        self.groups.iter_mut().for_each(|group| group.as_of.nearby = None);
        self.outputs.extend(self.glances.drain(..).map(|it| Output::Glanced(it.number, None)));
    }

    pub(super) fn review_glances(&mut self) {
        if !self.glances.is_empty() {
            self.begin_glances();
            self.end_glances();
        }
        if std::mem::take(&mut self.must_read_store) {
            self.outputs.push(Output::ReadStore);
        }
    }

    fn begin_glances(&mut self) {
        let held = || self.groups.iter().filter(|group| !group.stored.is_empty());
        for glance in self.glances.iter_mut().filter(|it| it.began.is_none()) {
            if held().any(|group| group.stored.contains(glance.pack)) {
                (glance.began, self.must_read_store) = (Some(self.now), true);
                for link in self.links.values_mut() {
                    link.is_glancing = link.sources > 0 && self.routes.is_near(link.node);
                }
            }
        }
    }

    fn end_glances(&mut self) {
        let (groups, mut glimpse) = (&self.groups[..self.routes.groups.len()], None);
        let as_of = groups.iter().map(|group| group.as_of.nearby_time()).min().flatten();
        let is_done = |glance: &Glance| glance.began.is_some() && glance.began <= as_of;
        let find = || {
            let seats =
                groups.iter().filter_map(|group| group.as_of.nearby).fold(0, |all, (_, seats)| all ^ seats);
            Glimpse {
                cut: groups.iter().flat_map(Group::known).collect(),
                members: (self.routes.layout_version, seats),
            }
        };
        for glance in self.glances.extract_if(.., |it| is_done(it) || it.asked + BRIEFLY <= self.now) {
            let found = is_done(&glance).then(|| glimpse.get_or_insert_with(find).clone());
            self.outputs.push(Output::Glanced(glance.number, found));
        }
    }
}
