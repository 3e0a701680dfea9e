//! Which edits of a branch have been given up.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Edit, EditId, Signed};

/// One edit on a branch gives another up. These sort in the order of laying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settling {
    /// That of the work which has `by`.
    pub number: u64,
    pub by: EditId,
    pub edit: EditId,
    /// The edit counts as never made, so what it has given up comes back. An edit of the name with no change does that.
    pub revokes: bool,
}

impl Settling {
    /// Those of one work.
    pub fn of(work: &Signed) -> impl Iterator<Item = Self> {
        let number = work.op.branch().map_or(0, |it| it.number);
        (0..).zip(work.op.body.written()).flat_map(move |(index, own)| {
            let (by, revokes) =
                (EditId { op: work.id, index }, matches!(own, Edit::Name { change: None, .. }));
            own.settles().iter().map(move |&edit| Self { number, by, edit, revokes })
        })
    }

    /// Each edit that is given up, with the first that does so and is not revoked.
    pub fn outcome(all: impl IntoIterator<Item = Self>) -> BTreeMap<EditId, EditId> {
        let (mut settled, mut revoked) = (BTreeMap::new(), BTreeSet::new());
        for Self { by, edit, revokes, .. } in BTreeSet::from_iter(all).into_iter().rev() {
            if !revoked.contains(&by) {
                settled.insert(edit, by);
                revoked.extend(revokes.then_some(edit));
            }
        }
        settled
    }
}
