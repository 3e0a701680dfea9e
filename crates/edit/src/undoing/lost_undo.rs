//! The undo of a decision takes lines out in order to hold them again. If it loses to another decision that has kept
//! those, it is no wish to be without them.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::iter::successors;

use ogv_core::{Conflict, Contender, Edit, EditId, FileView, Manner, OpId, Piece, Result, split_lines};
use rustc_hash::FxHashSet;

use crate::deciding::contest::{contenders, copied_lines, ends, in_tree, lines_by, sides};
use crate::deciding::decision::Treatment;
use crate::deciding::held_versions::Version;
use crate::text::line::{LineId, line_ids, lines_of};
use crate::{Case, Decision, Draft, UNDO_LABEL};

/// The held operations that may be such undos: they contend with a decision, or remove a line that still stands.
pub fn may_be_lost_undos(view: &FileView) -> impl Iterator<Item = OpId> {
    let removes = |each: &Contender| {
        !each.builds_on.is_empty() || sides(each).iter().any(|side| !side.base.origins.is_empty())
    };
    let standing = LazyCell::new(|| FxHashSet::from_iter(line_ids(view, &view.lines)));
    let mut found = Vec::new();
    for conflict in &view.conflicts {
        let has_decision = in_tree(conflict).any(|each| !each.settles.is_empty());
        let takes_out = |side| Version::of(view, side).difference()[1].iter().any(|id| standing.contains(id));
        let held =
            conflict.contenders.iter().filter(|it| !it.in_tree && it.settles.is_empty() && removes(it));
        found.extend(held.filter(|each| has_decision || sides(each).iter().any(takes_out)));
    }
    found.into_iter().map(|each| view.source(each.source).edit.op)
}

fn waits(edit: &Edit) -> bool {
    edit.terms().manner == Manner::Waits || !edit.keeps().is_empty()
}

/// Whether an undo's edit holds a settled one again. That of a held change waits by its claim, and names its original.
pub(crate) fn holds_again(edit: &Edit) -> bool {
    waits(edit) || held_again(edit).is_some()
}

/// The edit that an undo's copy stands for. That may be of a lost undo too.
pub fn held_again(edit: &Edit) -> Option<EditId> {
    edit.terms().after.get(1).copied()
}

fn copied<'a>(edits: impl Iterator<Item = &'a Edit>) -> FxHashSet<LineId> {
    let spans = edits
        .flat_map(Edit::pieces)
        .filter_map(|it| if let Piece::Copy(span) = it { Some(span) } else { None });
    spans.flat_map(|it| (it.start..it.start + it.count).map(|at| (it.edit, at))).collect()
}

impl Draft {
    /// Notes what is still held again in a file. The view must have all of the file's held edits that copy lines.
    pub fn note_waiting(&mut self, view: &FileView) {
        let held = contenders(view).filter(|each| !each.in_tree);
        self.findings.waiting.extend(held.flat_map(|each| copied_lines(view, each)));
    }

    /// Whether a merge of a held change leaves the lines that were kept meanwhile. That goes for all of its files,
    /// contested or not, since those lines are one change too.
    pub(crate) fn spares_what_was_kept(&self, case: &Case, decision: &Decision) -> Result<bool> {
        if self.findings.undos.is_empty() || matches!(decision, Decision::Keep(_) | Decision::Drop) {
            return Ok(false);
        }
        let mut is_given = false;
        for (view, conflict) in case.files() {
            let Some(Treatment::Write { merged, .. }) = case.merged(view, decision)? else { continue };
            let (kept, written) =
                (self.kept_despite(view, conflict), FxHashSet::from_iter(split_lines(merged)));
            for line in
                lines_of(view, &view.lines).iter().filter(|it| it.id().is_some_and(|id| kept.contains(&id)))
            {
                if written.contains(&line.text[..]) {
                    return Ok(true);
                }
                is_given = true;
            }
        }
        Ok(!is_given)
    }

    /// The lines that a conflict's held edits remove, and that were [kept meanwhile](Draft::kept_meanwhile).
    pub(crate) fn kept_despite(&self, view: &FileView, conflict: &Conflict) -> FxHashSet<LineId> {
        let (rivals, held): (Vec<_>, Vec<_>) = conflict.contenders.iter().partition(|it| it.in_tree);
        let kept = self.kept_meanwhile(view, &ends(&held), &rivals);
        let sides = held.iter().filter(|_| !kept.is_empty()).flat_map(|each| sides(each));
        sides.flat_map(|side| &Version::of(view, side).difference()[1] & &kept).collect()
    }

    /// The lines that an undo among `edits` holds again, and that a decision which it has not seen has put in the tree:
    /// a rival, or one that has closed their conflict. None of the others removes them.
    pub(crate) fn kept_meanwhile(
        &self,
        view: &FileView,
        edits: &[&Contender],
        rivals: &[&Contender],
    ) -> FxHashSet<LineId> {
        let op = |edit: &Contender| view.source(edit.source).edit.op;
        let (mut kept, mut undos) = (FxHashSet::default(), BTreeSet::new());
        let find = |id: EditId| {
            self.findings.undos.get(&id.op).map(|undo| (undo, undo.op.edits().get(id.index as usize)))
        };
        for edit in edits {
            let copies =
                successors(find(view.source(edit.source).edit), |(_, own)| find(held_again((*own)?)?));
            let Some((undo, own)) = copies.last() else { continue };
            let mut again = copied(undo.op.edits().iter().filter(|it| waits(it)));
            if own.is_some_and(|own| !holds_again(own)) {
                let mark = undo.op.labels.get(UNDO_LABEL);
                let apart = self
                    .findings
                    .undos
                    .values()
                    .filter(|it| mark.is_some() && it.op.labels.get(UNDO_LABEL) == mark);
                again.extend(copied(apart.flat_map(|it| it.op.edits()).filter(|it| holds_again(it))));
                kept.extend(again.difference(&self.findings.waiting));
            }
            let unseen =
                rivals.iter().filter(|it| !it.settles.is_empty() && !undo.op.parents.contains(&op(it)));
            let placed = unseen.flat_map(|rival| lines_by(view, rival)).filter_map(|line| line.id());
            kept.extend(placed.filter(|id| again.contains(id)));
            undos.extend((!again.is_empty()).then_some(op(edit)));
        }
        let others = edits.iter().filter(|edit| !undos.is_empty() && !undos.contains(&op(edit)));
        for side in others.flat_map(|edit| sides(edit)) {
            let [_, removed] = Version::of(view, side).difference();
            kept.retain(|id| !removed.contains(id));
        }
        kept
    }
}
