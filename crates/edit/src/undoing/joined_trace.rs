//! The trace of a file that another was joined to.
//!
//! A decision makes the held edits of the deleted file again in this one, and settles them where they wait. So this
//! file's own trace does not say for which edit it did what.

use std::collections::BTreeSet;

use ogv_core::{Dropped, FileView, SourceIx, Span, Traced, TracedHunk, TrackKind};

use crate::text::line_set::LineSet;
use crate::undoing::ledger::ids_of;

/// Adds to the trace of `heir` the edits that decisions took from `joined`, as if they had waited here.
pub fn trace_joined(heir: &mut FileView, joined: &FileView) {
    let Some(mut trace) = heir.trace.take() else { return };
    let edits = || joined.trace.iter().flat_map(|it| &it.edits).filter(|it| it.track == TrackKind::Content);
    let taker = |held: &Traced| Some(joined.source(held.taken_by?).edit.op);
    for op in BTreeSet::from_iter(edits().filter_map(taker)) {
        let is_its = |it: &Traced| !it.hunks.is_empty() && heir.source(it.source).edit.op == op;
        let Some(at) = trace.edits.iter().position(|it| it.taken_by.is_none() && is_its(it)) else {
            continue;
        };
        let decision = &mut trace.edits[at];
        let (by, brought) =
            (decision.source, LineSet::of(heir, decision.hunks.iter().flat_map(|it| &it.added)));
        let written = edits().filter(|it| taker(it) == Some(op)).flat_map(|it| &it.hunks);
        let mut struck = LineSet::default();
        struck.extend(written.flat_map(|it| ids_of(joined, &it.added)).filter(|id| !brought.contains(id)));
        let mut taken = Vec::new();
        for held in edits().filter(|it| taker(it) == Some(op)) {
            let hunks = Vec::from_iter(held.hunks.iter().map(|hunk| TracedHunk {
                is_at_end: false,
                removed: runs_in(heir, joined, &hunk.removed, &LineSet::default()),
                // A line that has never been in this file cannot be copied here.
                added: runs_in(heir, joined, &hunk.added, &struck),
            }));
            let (source, settles, twins) = (source_in(heir, joined, held.source), Vec::new(), Vec::new());
            decision.settles.push(Dropped { source, by, rivals: Vec::new() });
            taken.push(Traced { source, taken_by: Some(by), hunks, settles, twins, ..*held });
        }
        trace.edits.splice(at..at, taken);
    }
    heir.trace = Some(trace);
}

fn runs_in(
    heir: &mut FileView,
    joined: &FileView,
    runs: &[Span<SourceIx>],
    without: &LineSet,
) -> Vec<Span<SourceIx>> {
    let mut found = Vec::new();
    for run in runs {
        let (edit, writer) = (source_in(heir, joined, run.edit), joined.source(run.edit).edit);
        let numbers = (run.start..run.start + run.count).filter(|&it| !without.contains(&(writer, it)));
        found.extend(numbers.map(|start| Span { edit, start, count: 1 }));
    }
    found
}

/// The index in `view` of a source of `other`, which is added if need be. It is never one that only stands for a credit.
pub fn source_in(view: &mut FileView, other: &FileView, source: SourceIx) -> SourceIx {
    let (source, is_credited) = (other.source(source), |at| view.carried.iter().any(|it| it.writer == at));
    let known = (0..).zip(&view.sources).find(|(at, it)| it.edit == source.edit && !is_credited(*at));
    known.map(|(at, _)| at).unwrap_or_else(|| {
        view.sources.push(source.clone());
        view.sources.len() as SourceIx - 1
    })
}
