//! A decision that takes a held removal has nothing to change if the lines are gone already. It is then signed as a
//! drop, which spends no gap, and says that it took the edit by listing what it keeps twice.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{EditId, FileView, OpId, Signed, SourceIx, TrackKind};

/// The traced decisions that have no hunks, and are shown as having taken an edit.
fn drops(view: &FileView) -> BTreeSet<SourceIx> {
    let edits = || view.trace.iter().flat_map(|trace| &trace.edits);
    let takers = BTreeSet::from_iter(edits().filter_map(|edit| edit.taken_by));
    let idle = edits()
        .filter(|edit| edit.track == TrackKind::Content && edit.hunks.is_empty() && edit.taken_by.is_none());
    idle.map(|edit| edit.source).filter(|source| takers.contains(source)).collect()
}

/// The drops whose operations [`forget_dropped`] needs.
pub fn drops_of_removals(view: &FileView) -> impl Iterator<Item = EditId> {
    drops(view).into_iter().map(|source| view.source(source).edit)
}

/// Takes out of a trace the removals that were decided against, and their drops unless those were asked about.
pub fn forget_dropped(view: &mut FileView, operations: &BTreeMap<OpId, Signed>) {
    let is_agreed = |source: &SourceIx| {
        let EditId { op, index } = view.source(*source).edit;
        let drop = operations.get(&op).and_then(|signed| signed.op.edits().get(index as usize));
        drop.is_some_and(|drop| BTreeSet::from_iter(drop.keeps()).len() < drop.keeps().len())
    };
    let against = BTreeSet::from_iter(drops(view).into_iter().filter(|it| !is_agreed(it)));
    let asked = BTreeSet::from_iter(view.fates.iter().map(|(edit, _)| edit.op));
    let unasked = against.iter().copied().filter(|&it| !asked.contains(&view.source(it).edit.op));
    let unasked = BTreeSet::from_iter(unasked);
    if let Some(trace) = &mut view.trace {
        trace.edits.retain(|it| {
            !it.taken_by.is_some_and(|by| against.contains(&by)) && !unasked.contains(&it.source)
        });
    }
}
