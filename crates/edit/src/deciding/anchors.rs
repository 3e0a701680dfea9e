//! Where the writers of held lines had meant them to go. A decision can place them only among the lines that stand.

use std::collections::BTreeMap;

use ogv_core::{EditId, FileView, OpId, Signed, Span};
use rustc_hash::FxHashMap;

use crate::text::line::LineId;
use crate::undoing::ledger::{Ledger, ids_of};

/// A line that a held hunk was written beside, or in place of.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Anchor {
    pub line: LineId,
    /// Whether the hunk's lines were above it.
    pub is_above: bool,
}

/// For the lines of the held edits that decisions took. An insertion needs its operation.
pub(crate) fn anchors(
    view: &FileView,
    ledger: &Ledger,
    operations: &BTreeMap<OpId, Signed>,
) -> FxHashMap<LineId, Anchor> {
    let steps = ledger.steps.iter().flat_map(|step| step.taken.iter().chain([step]));
    let makers = FxHashMap::from_iter(steps.map(|step| (step.id, step.edit)));
    let beside = |&Span { edit, start, .. }: &Span| {
        // A file's creation is seldom traced, and is one hunk.
        if edit == view.file.0 {
            return Some(Anchor { line: (edit, start.saturating_sub(1)), is_above: start == 0 });
        }
        let mut gap = start as usize;
        for hunk in &makers.get(&edit)?.hunks {
            let count = hunk.added.iter().map(|run| run.count as usize).sum::<usize>();
            if gap <= count {
                let line = ids_of(view, &hunk.added).nth(gap.saturating_sub(1))?;
                return Some(Anchor { line, is_above: gap == 0 });
            }
            gap -= count + 1;
        }
        None
    };
    let mut found = FxHashMap::default();
    for held in ledger.steps.iter().flat_map(|step| &step.taken) {
        let EditId { op, index } = held.id;
        let signed = operations.get(&op).and_then(|signed| signed.op.edits().get(index as usize));
        for (number, hunk) in held.hunks.iter().enumerate() {
            let replaced = hunk.old.first().map(|&line| Anchor { line, is_above: true });
            let anchor = replaced.or_else(|| beside(signed?.hunks().get(number)?.spends.last()?));
            found.extend(anchor.into_iter().flat_map(|anchor| hunk.new.iter().map(move |&id| (id, anchor))));
        }
    }
    found
}
