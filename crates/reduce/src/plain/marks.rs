//! What claims, their steps and holds say of the edits on one track.

use alloc::vec::Vec;

use ogv_core::{Age, Edit, EditId, Manner, OpId, Patch, Role, Step, TrackKind};

use crate::{Map, Set};

#[derive(Default)]
pub struct Marks {
    /// The claims that list each edit.
    listings: Map<EditId, Vec<(OpId, Age)>>,
    /// A step reaches every edit that its claim lists, so which claim has which is enough.
    steps: Set<(OpId, u8)>,
    held: Set<EditId>,
}

/// How an edit takes part.
#[derive(Clone, Copy, Default)]
pub struct Class {
    /// It is in a part or a claim, and is not loose.
    pub claimed: bool,
    pub barred: bool,
    /// It is barred, and every claim that lists it is withdrawn.
    pub withdrawn: bool,
    /// The change in whose conflict it is filed.
    pub change: Option<Age>,
}

impl Marks {
    pub fn new(track: TrackKind, patches: &[Patch]) -> Self {
        let mut marks = Self::default();
        for patch in patches {
            let own = patch.edits_on_tracks().filter(|(on, _)| *on == track).map(|(_, edit)| edit);
            match patch.role {
                Role::Edits | Role::Part => {}
                Role::Claim(age) | Role::Listing(age, _) => {
                    for edit in own.chain(patch.marked(track)) {
                        marks.listings.entry(edit).or_default().push((patch.op, age));
                    }
                }
                Role::Step(step, _) => drop(marks.steps.insert((patch.op, step as u8))),
                Role::Hold(_) => marks.held.extend(patch.marked(track)),
            }
        }
        marks
    }

    pub fn class(&self, id: EditId, patch: &Patch, edit: &Edit) -> Class {
        let manner = edit.terms().manner;
        if !patch.is_claimed() {
            let barred = manner == Manner::Waits || self.held.contains(&id);
            let is_new_file = barred && matches!(edit, Edit::Create { .. });
            let change = is_new_file.then_some(Age { stamp: patch.stamp, first: patch.op });
            return Class { claimed: false, barred, withdrawn: false, change };
        }
        let claims = self.listings.get(&id).map_or(&[][..], Vec::as_slice);
        let has = |claim: OpId, step: Step| self.steps.contains(&(claim, step as u8));
        let barred = !claims.iter().any(|&(claim, _)| {
            has(claim, Step::Publish) && !has(claim, Step::Void) && !has(claim, Step::Withdraw)
        });
        let withdrawn =
            claims.iter().all(|&(claim, _)| has(claim, Step::Withdraw) && !has(claim, Step::Publish));
        let change = claims.iter().map(|&(_, age)| age).min().filter(|_| barred && !withdrawn);
        Class { claimed: manner != Manner::Loose, barred, withdrawn, change }
    }
}
