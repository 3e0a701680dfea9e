//! Work that is sent long after it was signed. It is laid by the number that it got then, so before newer work.

use std::collections::BTreeSet;

use ogv_core::{EditId, FileView, Signed};

use super::state::order;
use super::{Branch, Laid, WorkEdit};

/// In milliseconds.
const LATE: u64 = 2_000;

/// Whether a work is too old to displace anything.
pub fn is_late(work: &Signed, now: u64) -> bool {
    work.op.stamp.saturating_add(LATE) < now
}

/// Whether a work of another change has edits that the author of `late` had not seen.
pub fn is_newer(work: &Signed, late: &Signed) -> bool {
    (Some(order(work).0) >= late.op.first_unseen() || work.op.stamp > late.op.stamp)
        && !work.op.body.written().is_empty()
        && !work.op.is_fellow_of(&late.op)
}

impl Branch {
    /// Whether work that its author has not seen has settled an edit that `work` does, and not both only drop that.
    pub fn has_rival_of(&self, work: &Signed) -> bool {
        let own = Vec::from_iter((0..).map_while(|index| WorkEdit::of(work, index)));
        own.iter().filter(|it| !it.edit.settles().is_empty()).any(|own| {
            self.edits(self.on_main(own.edit.file(own.id))).any(|other| {
                Some(order(other.work).0) >= work.op.first_unseen()
                    && (own.changes() || other.changes())
                    && other.edit.settles().iter().any(|it| own.edit.settles().contains(it))
            })
        })
    }
}

impl Laid {
    /// The edits that have their place here, and not `after`: those that are stuck there, or whose file loses its path.
    pub fn displaced(&self, after: &Laid) -> BTreeSet<EditId> {
        let (naming, mut displaced) = (|view: &FileView| view.source(view.named_by).edit, BTreeSet::new());
        for (was, is) in self.files.iter().filter_map(|(file, was)| Some((was, after.files.get(file)?))) {
            let stuck = BTreeSet::from_iter(&was.stuck);
            displaced.extend(is.stuck.iter().filter(|it| !stuck.contains(it)));
            if is.is_pathless && !was.is_pathless {
                let [old, new] = [was, is].map(|file| file.view.as_ref().map(naming));
                displaced.extend(old.filter(|_| old == new));
            }
        }
        displaced
    }
}
