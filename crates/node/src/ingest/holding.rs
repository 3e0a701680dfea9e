//! Edits that are built on one which is being held. They must be held too, or they would bring it into the tree.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use ogv_core::{Body, Edit, EditId, Held, Signed, TrackKind};
use parking_lot::Mutex;

/// The edits of so many holds are remembered. The views have had the older ones for long.
const REMEMBERED: usize = 16_384;

/// The edits that this node has lately queued or sealed with a `Hold`, which a view may not have yet.
#[derive(Default)]
pub struct InHand(Mutex<(BTreeSet<EditId>, VecDeque<Vec<EditId>>)>);

impl InHand {
    /// Takes note of the holds that ride with an operation.
    pub fn note(&self, riders: &[Bytes]) {
        for rider in riders.iter().cloned().flat_map(Signed::decode) {
            let Body::Hold(held) = rider.op.body else { continue };
            let (edits, by_hold) = &mut *self.0.lock();
            by_hold.push_back(held.iter().filter_map(skipped).filter(|&edit| edits.insert(edit)).collect());
            for edit in by_hold.drain(..by_hold.len().saturating_sub(REMEMBERED)).flatten() {
                edits.remove(&edit);
            }
        }
    }

    /// The edits of `signed` that need any of them.
    pub fn dependents_in(&self, signed: &Signed) -> Vec<Held> {
        let (edits, _) = &*self.0.lock();
        needs_of(signed).filter(|(needed, _)| edits.contains(needed)).map(|(_, own)| own).collect()
    }
}

/// A `Create` on hold applies all the same.
fn skipped(held: &Held) -> Option<EditId> {
    (held.edit != held.file.0).then_some(held.edit)
}

/// Each edit that an edit of `signed` needs directly, with that edit.
pub fn needs_of(signed: &Signed) -> impl Iterator<Item = (EditId, Held)> {
    let contending = (0..).zip(signed.op.edits()).filter(|(_, edit)| edit.terms().manner.is_checked());
    contending.flat_map(|(index, edit)| {
        let (track, name_slot) = match edit {
            Edit::Name { change, .. } => (TrackKind::Name, change.as_ref().map(|it| it.spends)),
            _ => (TrackKind::Content, None),
        };
        let id = EditId { op: signed.id, index };
        let own = Held { file: edit.file(id), track, edit: id };
        let makers = edit.spends().map(|gaps| gaps.edit);
        makers.chain(name_slot).chain(edit.keeps().iter().copied()).map(move |needed| (needed, own))
    })
}

/// `held`, and all that is built on it by `needs`, directly or not.
pub fn spread(mut held: Vec<Held>, needs: Vec<(EditId, Held)>) -> Vec<Held> {
    let mut dependents = BTreeMap::<EditId, BTreeSet<Held>>::new();
    needs.into_iter().for_each(|(needed, by)| _ = dependents.entry(needed).or_default().insert(by));
    let mut next = 0;
    while let Some(each) = held.get(next) {
        held.extend(skipped(each).and_then(|edit| dependents.remove(&edit)).unwrap_or_default());
        next += 1;
    }
    held
}
