//! What claims, their steps and holds say of the edits on one track.

use alloc::vec::Vec;

use ogv_core::{Age, EditId, Format, Manner, OpId, Patch, Role, Step, TrackKind};

use super::edits::Node;
use crate::{Map, Set};

#[derive(Default)]
pub struct Marks {
    /// The claims that list each edit.
    listings: Map<EditId, Vec<(OpId, Age)>>,
    /// A step reaches every edit that its claim lists, so which claim has which is enough.
    steps: Set<(OpId, u8)>,
    /// By a `Hold` of format 2.
    barred: Set<EditId>,
    on_hold: Set<EditId>,
}

impl Marks {
    /// Patches come in any order.
    pub fn add(&mut self, track: TrackKind, patch: &Patch) {
        let own = patch.edits_on_tracks().filter(|(on, _)| *on == track).map(|(_, edit)| edit);
        match patch.role {
            Role::Edits | Role::Part => {}
            Role::Attempted(..) => patch.own_listing().iter().for_each(|listing| self.add(track, listing)),
            Role::Claim(age) | Role::Listing(age, _) => {
                for edit in own.chain(patch.marked(track)) {
                    self.listings.entry(edit).or_insert_with(|| Vec::with_capacity(1)).push((patch.op, age));
                }
            }
            Role::Step(step, _) => self.steps.extend(patch.touches(track).then_some((patch.op, step as u8))),
            Role::Hold(_) if patch.format >= Format::Three => self.on_hold.extend(patch.marked(track)),
            Role::Hold(_) => self.barred.extend(patch.marked(track)),
        }
    }

    fn claims(&self, node: &Node) -> impl Iterator<Item = (OpId, Age)> {
        self.listings.get(&node.id).into_iter().flatten().copied()
    }

    fn has(&self, claim: OpId, step: Step) -> bool {
        self.steps.contains(&(claim, step as u8))
    }

    pub fn is_barred(&self, node: &Node) -> bool {
        let is_published = |(claim, _)| {
            self.has(claim, Step::Publish) && !self.has(claim, Step::Void) && !self.has(claim, Step::Withdraw)
        };
        match node.in_claim {
            true => !self.claims(node).any(is_published),
            false => node.manner == Manner::Waits || self.barred.contains(&node.id),
        }
    }

    pub fn is_on_hold(&self, node: &Node) -> bool {
        !node.in_claim && self.on_hold.contains(&node.id)
    }

    pub fn is_withdrawn(&self, node: &Node) -> bool {
        let is_withdrawn = |(claim, _)| self.has(claim, Step::Withdraw) && !self.has(claim, Step::Publish);
        node.in_claim && self.claims(node).all(is_withdrawn)
    }

    /// The change that an edit belongs to.
    pub fn change(&self, node: &Node, is_create: bool) -> Option<Age> {
        let age = match node.in_claim {
            true => self.claims(node).map(|(_, age)| age).min(),
            false => is_create.then_some(Age { stamp: node.stamp, first: node.id.op }),
        };
        age.filter(|_| self.is_barred(node) && !self.is_withdrawn(node))
    }
}
