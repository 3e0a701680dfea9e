//! An older client's undo lists no targets. Where it has taken back an undo that does, the file shows which.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileView, Named, OpId, Signed};
use rustc_hash::FxHashMap;

use crate::Earlier;
use crate::undoing::ledger::Ledger;

/// The operations that only reverse, in this file, what one of the `earlier` undos did there. Each with which that is.
pub fn reversals(view: &FileView, earlier: &[Earlier]) -> BTreeMap<OpId, usize> {
    let (mut found, copiers) = (BTreeMap::new(), BTreeSet::new());
    let Some(trace) = view.trace.as_ref().filter(|_| !earlier.is_empty()) else { return found };
    let owners =
        earlier.iter().enumerate().flat_map(|(index, undo)| undo.ops.iter().map(move |&op| (op, index)));
    let (owners, mut last) = (FxHashMap::from_iter(owners), FxHashMap::default());
    for step in &Ledger::new(view, trace, &copiers).steps {
        let lines = step.hunks.iter().flat_map(|hunk| hunk.old.iter().chain(&hunk.new));
        let undos = BTreeSet::from_iter(lines.map(|&id| last.insert(id, owners.get(&step.id.op)).flatten()));
        found.extend(
            undos.first().copied().flatten().filter(|_| undos.len() == 1).map(|&it| (step.id.op, it)),
        );
    }
    let op = |named: &Named| view.source(named.source).edit.op;
    for [before, undo, after] in trace.names.array_windows() {
        let is_back = (&before.entry, before.deletes) == (&after.entry, after.deletes);
        found.extend(owners.get(&op(undo)).filter(|_| is_back).map(|&index| (op(after), index)));
    }
    found.retain(|op, _| !owners.contains_key(op));
    found
}

impl Earlier {
    /// The undo of this one that a [reversal](reversals) is, if its message names one of `own`, which are this one's
    /// operations in all files. Nothing else tells it from anyone's later work, or from the undo of that.
    pub fn undone_by(&self, reversal: &Signed, mut own: impl Iterator<Item = OpId>) -> Option<Self> {
        let what = reversal.op.message.strip_prefix("Undo ")?;
        let (ops, stamp) = (BTreeSet::from([reversal.id]), reversal.op.stamp);
        own.any(|op| op.short() == what).then(|| Self {
            ops,
            stamp,
            targets: self.ops.clone(),
            own_targets: None,
            took_lines: true,
            finisher: None,
            is_of_work: false,
        })
    }
}
