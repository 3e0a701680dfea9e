//! Whether a side that was shown as in the tree still is.

use std::collections::BTreeSet;

use ogv_core::{Conflict, EditId, Entry, FileView, OpId, Proposal};

use crate::contest::{in_tree, sides};
use crate::line::{LineId, line_ids};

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
        let standing = BTreeSet::from_iter(line_ids(view, &view.lines));
        let shown = BTreeSet::from_iter(all().flat_map(|side| line_ids(view, &side.lines)));
        let is_whole = line_ids(view, &view.lines).count() == view.total_lines as usize;
        let base = all().filter(|_| is_whole).flat_map(|side| line_ids(view, &side.base));
        Some(Self {
            removed: base.filter(|id| !shown.contains(id) && !standing.contains(id)).collect(),
            written: shown.into_iter().filter(|id| id.0.op == op && standing.contains(id)).collect(),
            name: gave_name.then(|| (view.entry.clone(), view.source(view.named_by).edit)),
        })
    }

    pub fn stands_in(&self, now: &FileView) -> bool {
        let standing = BTreeSet::from_iter(line_ids(now, &now.lines).filter(|_| now.in_tree));
        self.written.is_subset(&standing)
            && self.removed.is_disjoint(&standing)
            && self
                .name
                .as_ref()
                .is_none_or(|(name, by)| *name == now.entry || *by == now.source(now.named_by).edit)
    }
}
