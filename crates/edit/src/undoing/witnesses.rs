//! What else an undo must read to judge the lines of its targets: only what has happened at their places.

use std::collections::BTreeSet;

use ogv_core::{FileView, Gone, OpId, TrackKind};
use rustc_hash::FxHashSet;

use crate::undoing::ledger::{Ledger, gap_makers, ids_of};

/// The operations that a file's trace should also have: those that last worked where `is_target` ones took lines out or
/// brought them back, and the held edits that the decisions among all these settled. A fuller trace may name more.
pub fn witnesses(view: &FileView, is_target: impl Fn(OpId) -> bool) -> BTreeSet<OpId> {
    let Some(trace) = view.trace.as_ref().filter(|_| !view.gaps.is_empty()) else {
        return BTreeSet::new();
    };
    let (copiers, makers, op) = (BTreeSet::new(), gap_makers(view), |source| view.source(source).edit.op);
    let (ledger, mut lines, mut found) =
        (Ledger::new(view, trace, &copiers), FxHashSet::default(), Vec::new());
    for step in &ledger.steps {
        let settled = step.edit.settles.iter().filter(|_| !step.hunks.is_empty());
        // Only its rival shows where a held edit was.
        found.extend(settled.flat_map(|it| it.rivals.first().copied().into_iter().chain([it.source])));
        if !step.taken.iter().chain([step]).any(|each| is_target(each.id.op)) {
            continue;
        }
        for hunk in &step.hunks {
            let new = hunk.new.iter().filter(|id| !hunk.old.is_empty() || id.0 != step.id);
            lines.extend(hunk.old.iter().chain(new).copied());
        }
        // Only its rival shows where a held removal was.
        let removers = step.taken.iter().filter(|each| each.hunks.iter().any(|hunk| hunk.new.is_empty()));
        let removers = BTreeSet::from_iter(removers.map(|each| each.edit.source));
        found.extend(
            step.edit
                .settles
                .iter()
                .filter(|it| removers.contains(&it.source))
                .filter_map(|it| it.rivals.first().copied()),
        );
    }
    let gone = trace.gone.iter().filter(|gone| ids_of(view, &[gone.lines]).any(|id| lines.contains(&id)));
    // An entry above such a place has made none of its gaps.
    let places = BTreeSet::from_iter(gone.clone().map(|gone| gone.at));
    let mut end = 0;
    for run in &view.lines.origins {
        end += run.count;
        found.extend((run.edit != 0 && places.contains(&end)).then_some(run.edit));
    }
    let beside = lines.iter().filter_map(|id| ledger.standing.get(id)).flat_map(|&at| [at, at + 1]);
    found.extend(gone.map(|gone| gone.at as usize).chain(beside).filter_map(|gap| makers.get(gap)));
    let traced =
        trace.edits.iter().filter(|edit| edit.track == TrackKind::Content).map(|edit| op(edit.source));
    &BTreeSet::from_iter(found.into_iter().map(op)) - &traced.collect()
}

/// The gone lines of others at whose place anyone has worked since they went.
pub(crate) fn disturbed(view: &FileView, is_target: impl Fn(OpId) -> bool) -> Vec<&Gone> {
    let (makers, writers) = (gap_makers(view), Vec::from_iter(view.authors(&view.lines)));
    let is_disturbed = |gone: &&Gone| {
        let gap = gone.at as usize;
        let past = writers.iter().skip(gap).take_while(|writer| is_target(writer.edit.op)).count();
        makers.get(gap..=gap + past).is_some_and(|makers| makers.iter().any(|maker| *maker != gone.by))
    };
    let gone = view.trace.iter().flat_map(|trace| &trace.gone);
    gone.filter(|gone| !is_target(view.source(gone.lines.edit).edit.op)).filter(is_disturbed).collect()
}
