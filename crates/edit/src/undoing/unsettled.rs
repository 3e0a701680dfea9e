//! The edits of one file whose decisions earlier undos leave undone, once some more operations are taken back.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, EditId, Fate, FileView, OpId, Result, Signed};

use crate::deciding::adopt::{adopter, as_never_created};
use crate::undoing::reopen::{original, reopened};
use crate::undoing::undone::{Voids, with_finished};
use crate::{Draft, Earlier, Undone};

/// Of some undos and their targets, the operations that stand undone once `undone` are taken back too.
pub fn left_undone(view: &FileView, earlier: &[Earlier], undone: &Undone) -> BTreeSet<OpId> {
    let known = || earlier.iter().flat_map(|undo| undo.ops.iter().chain(&undo.targets)).copied();
    let targets = known().filter(|op| undone.contains_key(op)).collect();
    let voids = Voids::of_all(&with_finished(earlier, &restorers(view), &targets).0, &targets);
    known().filter(|&op| voids.undone_at(op).is_some()).collect()
}

/// The targets of the undos that count again once `chosen` are taken back, where another undo had done their work and has
/// been undone meanwhile. None of `chosen` then has an edit that brought them back.
pub(crate) fn undone_anew(view: &FileView, earlier: &[Earlier], chosen: &Undone) -> BTreeSet<OpId> {
    let is_chosen = |undo: &Earlier| undo.ops.iter().any(|op| chosen.contains_key(op));
    let Some(since) = earlier.iter().filter(|it| is_chosen(it)).map(|it| it.stamp).min() else {
        return BTreeSet::new();
    };
    let (before, after) = (left_undone(view, earlier, &Undone::new()), left_undone(view, earlier, chosen));
    let redos = earlier.iter().filter(|it| it.stamp > since && it.ops.is_disjoint(&after));
    let redone = BTreeSet::from_iter(redos.flat_map(|it| &it.targets).copied());
    let targets = earlier.iter().filter(|it| !it.ops.is_disjoint(&redone)).flat_map(|it| &it.targets);
    targets
        .copied()
        .filter(|op| after.contains(op) && !before.contains(op) && !chosen.contains_key(op))
        .collect()
}

/// The undos that stand undone, but still hold a copy, and whose targets count again once `chosen` are taken back.
/// Gives an operation of each.
pub fn outlived(
    view: &FileView,
    earlier: &[Earlier],
    chosen: &Undone,
    is_of: impl Fn(OpId, OpId) -> bool,
) -> Vec<OpId> {
    let (before, after) = (left_undone(view, earlier, &Undone::new()), left_undone(view, earlier, chosen));
    let (redone, void) = (&before - &after, &before & &after);
    let undos = earlier.iter().filter(|it| it.ops.is_subset(&void) && !it.targets.is_disjoint(&redone));
    let open = || view.fates.iter().filter(|(_, fate)| matches!(fate, Fate::Open(_)));
    let ops = undos.filter_map(|it| it.ops.first().copied()).filter(|op| !chosen.contains_key(op));
    ops.filter(|&op| open().any(|(copy, _)| is_of(copy.op, op))).collect()
}

/// The edits that a decision took which stands undone, and counts again once `chosen` are taken back.
pub fn settled_anew(view: &FileView, earlier: &[Earlier], chosen: &Undone) -> BTreeSet<EditId> {
    let redone = &left_undone(view, earlier, &Undone::new()) - &left_undone(view, earlier, chosen);
    let edits = view
        .trace
        .iter()
        .flat_map(|trace| &trace.edits)
        .filter(|it| it.taken_by.is_none() && !it.hunks.is_empty());
    let decisions = edits.filter(|it| redone.contains(&view.source(it.source).edit.op));
    decisions.flat_map(|it| &it.settles).map(|it| view.source(it.source).edit).collect()
}

/// Edits that only their copies can keep from being lost.
pub struct Unsettled {
    view: FileView,
    undone: Undone,
    /// Those of `undone` that only earlier undos have taken back.
    due: Undone,
}

impl Unsettled {
    /// What an adoption settled is apart from the rest, since it is held again as another file.
    pub fn of(view: &FileView, earlier: &[Earlier], chosen: &Undone) -> Vec<Self> {
        let (void, adopter) = (left_undone(view, earlier, chosen), adopter(view));
        let ops = view.sources.iter().map(|it| (it.edit.op, it.edit.op));
        let mut undone =
            Undone::from_iter(ops.filter(|(op, _)| void.contains(op) || chosen.contains_key(op)));
        let (adoption, due): (Undone, _) = (undone.iter().filter(|(op, _)| !chosen.contains_key(op)))
            .partition(|(op, _)| Some(**op) == adopter);
        let mut all =
            vec![Self { view: without_rejected_twins(view, earlier, &void), undone: undone.clone(), due }];
        if let Some(adopter) = adoption.keys().next() {
            // The undo of an adoption lists the creation too, though it holds that again.
            let (creation, others) =
                (view.file.0.op, earlier.iter().filter(|it| !it.targets.contains(adopter)));
            let mut standing = others.filter(|it| it.ops.is_disjoint(&void));
            if !chosen.contains_key(&creation) && !standing.any(|it| it.targets.contains(&creation)) {
                undone.remove(&creation);
            }
            all.push(Self { view: as_never_created(view), undone, due: adoption });
        }
        all.retain(|it| it.edits().next().is_some());
        all
    }

    pub fn edits(&self) -> impl Iterator<Item = EditId> {
        reopened(&self.view, &self.undone, &self.due).map(|it| self.view.source(it.source).edit)
    }
}

/// An edit that was dropped when its equal stood undone was not dropped in favour of that. So the redo of such a drop,
/// which leaves `void` undone, owes it nothing.
fn without_rejected_twins(view: &FileView, earlier: &[Earlier], void: &BTreeSet<OpId>) -> FileView {
    let (before, mut without) = (left_undone(view, earlier, &Undone::new()), view.clone());
    for edit in without.trace.iter_mut().flat_map(|trace| &mut trace.edits) {
        let op = view.source(edit.source).edit.op;
        edit.twins.retain(|twin| {
            let (drop, mut undos) =
                (view.source(twin.by), earlier.iter().filter(|it| it.targets.contains(&op)));
            let is_redone = before.contains(&drop.edit.op) && !void.contains(&drop.edit.op);
            !(is_redone && before.contains(&op) && undos.all(|it| it.stamp < drop.stamp))
        });
    }
    without
}

impl Draft {
    /// Holds again the edits that are `lost`. `operations` has all of `unsettled`.
    pub fn hold_again(
        &mut self,
        Unsettled { view, undone, due }: &Unsettled,
        lost: &BTreeSet<EditId>,
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<()> {
        self.open_again(view, undone, due, |edit| lost.contains(edit), operations)
    }

    /// Gives up holding some new files again, with the work on them. They are named by their originals.
    pub fn leave_settled(&mut self, is_decided: impl Fn(EditId) -> bool) {
        let creates = self.reopened.values().flatten().filter(|it| matches!(it, Edit::Create { .. }));
        let files = BTreeSet::from_iter(creates.filter_map(original).filter(|it| is_decided(*it)));
        for copies in self.reopened.values_mut() {
            copies.retain(|it| !files.contains(&it.file(original(it).unwrap_or_default()).0));
        }
        self.reopened.retain(|_, copies| !copies.is_empty());
        if self.reopened.is_empty() && !files.is_empty() {
            self.undoing.reopens.clear();
        }
    }

    /// The settled edits that it holds again.
    pub fn held_again(&self) -> impl Iterator<Item = EditId> {
        self.reopened.values().flatten().filter_map(original)
    }
}

/// The traced operations that restored the file.
pub(crate) fn restorers(view: &FileView) -> BTreeSet<OpId> {
    let pairs = view.trace.iter().flat_map(|trace| trace.names.windows(2));
    let returns = pairs.filter(|pair| pair[0].deletes && !pair[1].deletes);
    returns.map(|pair| view.source(pair[1].source).edit.op).collect()
}
