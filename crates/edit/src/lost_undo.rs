//! The undo of a decision takes lines out in order to hold them again. If it loses to another decision that has kept
//! those, it is no wish to be without them.

use std::collections::BTreeSet;

use ogv_core::{Contender, Edit, FileView, Manner, OpId, Piece};
use rustc_hash::FxHashSet;

use crate::Draft;
use crate::contest::{in_tree, sides};
use crate::decide::lines_by;
use crate::line::LineId;
use crate::version::Version;

/// The held operations that contend with a decision, and so may be such undos.
pub fn may_be_lost_undos(view: &FileView) -> impl Iterator<Item = OpId> {
    let conflicts = view.conflicts.iter().filter(|it| in_tree(it).any(|each| !each.settles.is_empty()));
    let held =
        conflicts.flat_map(|it| &it.contenders).filter(|each| !each.in_tree && each.settles.is_empty());
    let removes = |each: &&Contender| {
        !each.builds_on.is_empty() || sides(each).iter().any(|side| !side.base.origins.is_empty())
    };
    held.filter(removes).map(|each| view.source(each.source).edit.op)
}

impl Draft {
    /// The lines that an undo among `edits` holds again, and that a decision which it has not seen has put in the tree.
    /// None of the others removes them.
    pub(crate) fn kept_meanwhile(
        &self,
        view: &FileView,
        edits: &[&Contender],
        rivals: &[&Contender],
    ) -> FxHashSet<LineId> {
        let op = |edit: &Contender| view.source(edit.source).edit.op;
        let (mut kept, mut undos) = (FxHashSet::default(), BTreeSet::new());
        for undo in edits.iter().filter_map(|edit| self.undos.get(&op(edit))) {
            let waits = |edit: &&Edit| edit.terms().manner == Manner::Waits || !edit.keeps().is_empty();
            let pieces = undo.op.edits().iter().filter(waits).flat_map(Edit::pieces);
            let copies = pieces.filter_map(|it| if let Piece::Copy(span) = it { Some(span) } else { None });
            let again = FxHashSet::from_iter(
                copies.flat_map(|it| (it.start..it.start + it.count).map(|at| (it.edit, at))),
            );
            let unseen =
                rivals.iter().filter(|it| !it.settles.is_empty() && !undo.op.parents.contains(&op(it)));
            let placed = unseen.flat_map(|rival| lines_by(view, rival)).filter_map(|line| line.id());
            kept.extend(placed.filter(|id| again.contains(id)));
            undos.extend((!again.is_empty()).then_some(undo.id));
        }
        let others = edits.iter().filter(|edit| !undos.is_empty() && !undos.contains(&op(edit)));
        for side in others.flat_map(|edit| sides(edit)) {
            let [_, removed] = Version::of(view, side).difference();
            kept.retain(|id| !removed.contains(id));
        }
        kept
    }
}
