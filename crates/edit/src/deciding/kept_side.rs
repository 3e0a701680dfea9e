//! Whether a side that was shown as in the tree still is.

use std::collections::BTreeSet;

use ogv_core::{Conflict, EditId, Entry, FileView, OpId, Proposal};
use rustc_hash::FxHashSet;

use crate::deciding::contest::{in_tree, sides};
use crate::text::line::{LineId, line_ids};

/// What stood of an operation's side in one file, when its conflict was shown.
pub struct KeptSide {
    written: BTreeSet<LineId>,
    removed: BTreeSet<LineId>,
    /// The name that it gave, or its delete, with the edit that named the file then.
    name: Option<(Option<Entry>, EditId)>,
}

impl KeptSide {
    /// `None` if nothing of it stood.
    pub fn of(view: &FileView, conflict: &Conflict, op: OpId) -> Option<Self> {
        let own = Vec::from_iter(in_tree(conflict).filter(|it| view.source(it.source).edit.op == op));
        // A delete is no contender if the edit that it holds up was stale.
        let deleted =
            view.entry.is_none() && !view.gaps.is_empty() && view.source(view.named_by).edit.op == op;
        let gave_name = deleted
            || own.iter().any(|it| {
                it.file == view.file && matches!(&it.proposal, Proposal::Name(name) if *name == view.entry)
            });
        let all = || own.iter().flat_map(|it| sides(it)).filter(|_| view.in_tree);
        if !gave_name && all().next().is_none() {
            return None;
        }
        let shown = BTreeSet::from_iter(all().flat_map(|side| line_ids(view, &side.lines)));
        let is_whole = view.lines.origins.iter().map(|run| run.count).sum::<u32>() == view.total_lines;
        let base = all().filter(|_| is_whole).flat_map(|side| line_ids(view, &side.base));
        let base = Vec::from_iter(base);
        let standing = standing_beside(view, shown.iter().chain(&base));
        Some(Self {
            removed: base.into_iter().filter(|id| !shown.contains(id) && !standing.contains(id)).collect(),
            written: shown.into_iter().filter(|id| id.0.op == op && standing.contains(id)).collect(),
            name: gave_name.then(|| (view.entry.clone(), view.source(view.named_by).edit)),
        })
    }

    pub fn stands_in(&self, now: &FileView) -> bool {
        let standing = standing_beside(now, self.written.iter().chain(&self.removed).filter(|_| now.in_tree));
        self.written.is_subset(&standing)
            && self.removed.is_disjoint(&standing)
            && self
                .name
                .as_ref()
                .is_none_or(|(name, by)| *name == now.entry || *by == now.source(now.named_by).edit)
    }
}

/// The lines of a file whose writers wrote any of `lines`. A busy file has thousands of others.
fn standing_beside<'a>(view: &FileView, lines: impl Iterator<Item = &'a LineId>) -> BTreeSet<LineId> {
    let writers = FxHashSet::from_iter(lines.map(|(writer, _)| writer));
    let runs =
        view.lines.origins.iter().map(|run| (view.source(run.edit).edit, run.start..run.start + run.count));
    let theirs = runs.filter(|(writer, _)| writers.contains(writer));
    theirs.flat_map(|(writer, numbers)| numbers.map(move |number| (writer, number))).collect()
}
