//! Lines that an undone edit had moved, and that someone has since taken away from their new place.
//!
//! A move is stored as a removal and an insertion. To take back only the removal would bring back a line that its last
//! author has deleted, or has moved on.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileView, SourceIx, Span};
use rustc_hash::FxHashMap;

use crate::text::line::{LineId, is_worded};
use crate::text::line_set::LineSet;
use crate::undoing::ledger::{Request, ids_of};

type Runs<'a> = &'a [Span<SourceIx>];

/// For each edit that may be such a one, what its hunks only remove and what they only add, where the sizes agree.
fn candidates(view: &FileView) -> Vec<[Vec<Runs<'_>>; 2]> {
    let Some(trace) = &view.trace else { return Vec::new() };
    // A decision looks after the moved lines itself.
    let deciding =
        BTreeSet::from_iter(trace.edits.iter().filter(|it| !it.settles.is_empty()).map(|it| it.source));
    let gone = trace.gone.iter().filter(|it| !deciding.contains(&it.by));
    let gone = LineSet::of(view, gone.map(|it| &it.lines));
    let size = |runs: &Runs| runs.iter().map(|run| run.count).sum::<u32>();
    let ends = trace.edits.iter().filter(|it| it.hunks.len() > 1 && it.settles.is_empty()).map(|edit| {
        let mut ends = [
            Vec::from_iter(edit.hunks.iter().filter(|it| it.added.is_empty()).map(|it| &it.removed[..])),
            Vec::from_iter(edit.hunks.iter().filter(|it| it.removed.is_empty()).map(|it| &it.added[..])),
        ];
        let taken = ends[1].iter().filter(|runs| ids_of(view, runs).any(|id| gone.contains(&id)));
        let sizes = &BTreeSet::from_iter(taken.map(size)) & &ends[0].iter().map(size).collect();
        ends.iter_mut().for_each(|hunks| hunks.retain(|runs| sizes.contains(&size(runs))));
        ends
    });
    ends.collect()
}

/// The edits whose text [`moved_from`] needs.
pub(crate) fn writers(view: &FileView) -> impl Iterator<Item = SourceIx> {
    candidates(view).into_iter().flatten().flatten().flatten().map(|&run| view.copyable(run).edit)
}

/// For each line of a block that such an edit has moved, the line that it was before.
pub(crate) fn moved_from(request: Request) -> FxHashMap<LineId, LineId> {
    let (view, mut found) = (request.view, FxHashMap::default());
    let written = BTreeSet::from_iter(writers(view)).into_iter();
    let written = BTreeMap::from_iter(written.filter_map(|it| Some((it, request.lines_of(it)?))));
    // A diff may start a block at another of its lines in each place.
    let sorted = |runs: Runs| {
        let texts = runs.iter().map(|&run| view.copyable(run));
        let texts =
            texts.map(|it| written.get(&it.edit)?.get(it.start as usize..(it.start + it.count) as usize));
        let texts = texts.collect::<Option<Vec<_>>>()?.into_iter().flatten().map(|it| it.trim_ascii_end());
        let mut lines = Vec::from_iter(texts.zip(ids_of(view, runs)));
        lines.sort_by_key(|(text, _)| *text);
        Some(lines.into_iter().unzip::<_, _, Vec<_>, Vec<_>>())
    };
    for ends in candidates(view) {
        let mut blocks = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (end, hunks) in ends.into_iter().enumerate() {
            hunks
                .into_iter()
                .filter_map(sorted)
                .for_each(|(texts, ids)| blocks.entry(texts).or_default()[end].push(ids));
        }
        for (texts, [old, new]) in blocks {
            if let ([old], [new]) = (&old[..], &new[..])
                && texts.iter().any(|text| is_worded(text))
            {
                found.extend(new.iter().copied().zip(old.iter().copied()));
            }
        }
    }
    found
}
