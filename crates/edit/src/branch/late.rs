//! Work that is sent long after it was signed. It is laid by the number that it got then, so before newer work.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::Signed;
use ogv_core::branch::Settling;

use super::WorkEdit;
use super::state::order;

/// In milliseconds.
const LATE: u64 = 2_000;

/// Whether a work is too old to displace anything.
pub fn is_late(work: &Signed, now: u64) -> bool {
    work.op.stamp.saturating_add(LATE) < now
}

/// Whether a work is laid before an edit of the others that would then no longer fit.
pub fn displaces<'a>(late: &'a Signed, others: impl Iterator<Item = &'a Signed> + Clone) -> bool {
    let edits = |work| (0..).map_while(move |index| WorkEdit::of(work, index));
    let settled = Settling::outcome(others.clone().flat_map(Settling::of));
    let mut own = BTreeMap::<_, Vec<_>>::new();
    edits(late).for_each(|it| own.entry(it.edit.file(it.id)).or_default().push(it));
    let paths = BTreeSet::from_iter(edits(late).filter_map(|it| Some(&it.edit.entry()?.path)));
    let later = others.filter(|it| order(it) > order(late)).flat_map(edits);
    later.filter(|it| !settled.contains_key(&it.id)).any(|other| {
        other.edit.entry().is_some_and(|it| paths.contains(&it.path))
            || own.get(&other.edit.file(other.id)).into_iter().flatten().any(|it| it.clashes_with(&other))
    })
}
