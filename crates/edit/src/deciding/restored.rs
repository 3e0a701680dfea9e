//! The old lines that an earlier keep has brought back, when a held edit is kept against that keep.
//!
//! A side starts from the file as it was just before its rival. Against a keep, that has the work which the keep overruled,
//! though the held author may never have seen it. So to put that side in would take out lines that both the file and its
//! author have. They stay, unless the held edit has changed what had replaced them.

use std::collections::BTreeSet;

use bytes::Bytes;
use ogv_core::{Contender, Edit, EditId, FileView, Hunk, OpId, Piece, Result, Source, fail};
use rustc_hash::FxHashSet;

use crate::counting::merged_file::{counted, quoted};
use crate::counting::torn::depth;
use crate::deciding::contest::{copied_lines, in_tree, sides, subjects};
use crate::deciding::held_versions::Version;
use crate::drafting::rewrite::Rewrite;
use crate::moves::company::{indent, pasted_in};
use crate::moves::elsewhere::{edit_in, taken};
use crate::plan::facts::{Facts, Planning, all};
use crate::predict::items;
use crate::text::line::{Line, LineId, ids, is_worded};
use crate::{Case, Change, Draft, UNDO_LABEL, diff};

/// One place where a keep among the rivals may have brought lines back.
pub(crate) struct Restoring<'a> {
    keep: EditId,
    subjects: Vec<EditId>,
    /// The lines that it has put there, but for its own and its subjects'.
    lines: Vec<Line<'a>>,
    /// The lines that it has taken out there.
    gone: Vec<Line<'a>>,
    /// The held edits that are taken.
    held: Vec<EditId>,
}

/// A row of lines that stays.
#[derive(Clone, Debug)]
pub(crate) struct Restored {
    lines: Vec<LineId>,
    /// The lines that had replaced it, which stay out.
    overruled: FxHashSet<LineId>,
    /// The edits that have inserted lines just below it, and those that have just above.
    beside: [FxHashSet<EditId>; 2],
}

fn writer<'a>(line: &Line<'a>) -> Option<&'a Source> {
    Some(line.origin?.0)
}

impl<'a> Restoring<'a> {
    /// For a decision that keeps the held operation `kept`.
    pub fn of(case: &Case<'a>, kept: OpId) -> Vec<Self> {
        let mut found = Vec::new();
        for (view, conflict) in case.files().filter(|it| in_tree(it.1).any(|it| !it.settles.is_empty())) {
            let [own, carried] = taken(view, conflict, Some(kept));
            if carried.iter().all(|it| it.settles.is_empty() && copied_lines(view, it).next().is_none()) {
                let keeps = in_tree(conflict).filter(|it| !it.settles.is_empty());
                found.extend(keeps.flat_map(|keep| Self::by(view, keep, [&own, &carried])));
            }
        }
        found
    }

    fn by(view: &'a FileView, keep: &'a Contender, [own, carried]: [&[&'a Contender]; 2]) -> Vec<Self> {
        let (id, subjects) = (view.source(keep.source).edit, Vec::from_iter(subjects(view, &[keep])));
        let ours = Vec::from_iter(own.iter().flat_map(|it| sides(it)).map(|it| Version::of(view, it)));
        let known = FxHashSet::from_iter(ours.iter().flat_map(|it| ids(&it.base).chain(ids(&it.lines))));
        let is_old = |line: &&Line| {
            line.id().is_some_and(|it| it.0 != id && !subjects.contains(&it.0) && !known.contains(&it))
        };
        let theirs = sides(keep).iter().map(|it| Version::of(view, it));
        let places = theirs.filter(|it| ours.iter().any(|own| own.touches(it))).flat_map(|version| {
            let Version { base, lines, .. } = version;
            let place = |Change { before, after }| Self {
                keep: id,
                subjects: subjects.clone(),
                lines: lines[after].iter().filter(is_old).cloned().collect(),
                gone: base[before].to_vec(),
                held: carried.iter().map(|it| view.source(it.source).edit).collect(),
            };
            Vec::from_iter(diff(base.iter().map(Line::id), lines.iter().map(Line::id)).into_iter().map(place))
        });
        places.filter(|it| !it.lines.is_empty()).collect()
    }

    /// Those who wrote the lines that have gone, and may have seen these.
    fn later_than(&self, lines: &[Line]) -> BTreeSet<EditId> {
        let is_later = |it: &&Source| {
            lines.iter().filter_map(writer).any(|old| old.edit != it.edit && old.stamp <= it.stamp)
        };
        let writers = self.gone.chunk_by(|a, b| writer(a) == writer(b)).filter_map(|row| writer(&row[0]));
        writers.filter(is_later).map(|it| it.edit).collect()
    }

    /// The operations that it needs first.
    pub fn operations(&self) -> impl Iterator<Item = OpId> {
        let own = self.subjects.iter().chain(&self.held).chain([&self.keep]).copied();
        own.chain(self.later_than(&self.lines)).map(|it| it.op)
    }

    pub fn staying(&self, facts: &Facts) -> Planning<Option<Restored>> {
        let edits = |ids: &[EditId]| all(ids.iter().map(|it| edit_in(facts, *it)));
        // An edit that an undo holds again has its first writer's lines.
        let copies = edits(&self.subjects)?.into_iter().flatten().flat_map(Edit::pieces);
        let copies = Vec::from_iter(
            copies.filter_map(|it| if let Piece::Copy(span) = it { Some(*span) } else { None }),
        );
        let copies = FxHashSet::from_iter(items(&copies));
        let mut lines = self.lines.clone();
        lines.retain(|it| it.id().is_some_and(|id| !copies.contains(&id)));
        if lines.is_empty() || facts.operation(self.keep.op)?.op.labels.contains_key(UNDO_LABEL) {
            return Ok(None);
        }
        let (mut rewriters, mut beside) = (Vec::new(), <[FxHashSet<EditId>; 2]>::default());
        for id in self.later_than(&lines) {
            let Some(edit) = edit_in(facts, id)?.filter(|it| it.hunks().iter().all(Hunk::has_one_gap)) else {
                rewriters.push(id);
                continue;
            };
            // An edit's gaps have the numbers of the lines below them.
            for (maker, gap) in edit.spends().map(|it| (it.edit, it.start)) {
                let numbers = Vec::from_iter(ids(&lines).filter(|it| it.0 == maker).map(|it| it.1));
                if let Some(middle) = numbers.get(numbers.len().saturating_sub(1) / 2) {
                    beside[usize::from(gap <= *middle)].insert(id);
                }
            }
        }
        let makers = |ids: &[EditId]| -> Planning<_> {
            Ok(BTreeSet::from_iter(
                edits(ids)?.into_iter().flatten().flat_map(Edit::spends).map(|it| it.edit),
            ))
        };
        // The held author had seen the edits whose gaps it spends.
        let seen = &makers(&self.held)? & &makers(std::slice::from_ref(&self.keep))?;
        if rewriters.iter().any(|it| seen.contains(it)) {
            return Ok(None);
        }
        let others = seen.iter().filter(|id| ids(&lines).all(|it| it.0 != **id));
        let removes = |edit: &Edit| !edit.hunks().iter().all(Hunk::has_one_gap);
        let removers = all(others.map(|id| Ok(edit_in(facts, *id)?.is_some_and(removes).then_some(*id))))?;
        let steps =
            all(rewriters.into_iter().chain(removers.into_iter().flatten()).map(|it| facts.step(it)))?;
        let texts = Vec::from_iter(lines.iter().map(|it| counted(&it.text)));
        let has_removed = |[removed, _]: &[Vec<Bytes>; 2]| {
            let removed = FxHashSet::from_iter(removed.iter().map(|it| counted(it)));
            pasted_in(texts.iter().copied(), |it| removed.contains(it)).is_some()
                || texts.iter().all(|it| removed.contains(it))
        };
        let replacers =
            Vec::from_iter(steps.iter().filter(|it| it.hunks.iter().any(has_removed)).map(|it| it.edit));
        if replacers.iter().any(|it| seen.contains(it)) {
            return Ok(None);
        }
        let overruled = ids(&self.gone).filter(|it| replacers.contains(&it.0)).collect();
        Ok(Some(Restored { lines: ids(&lines).collect(), overruled, beside }))
    }
}

/// Whether some lines start at the margin, go deeper, and close every brace that they open.
fn is_an_item(row: &[Line]) -> bool {
    let mut indents = row.iter().map(|it| counted(&it.text)).filter(|it| !it.is_empty()).map(indent);
    indents.next() == Some(0) && indents.any(|it| it > 0) && depth(row) == 0
}

impl Restored {
    /// How many of the lines that are `coming` go above a `row` of it. `old` tells those that have been in the file before.
    fn place(&self, row: &[Line], coming: &[Line], is_old: impl Fn(LineId) -> bool) -> Option<usize> {
        let (ids, is_blank) = (Vec::from_iter(ids(coming)), |line: &Line| counted(&line.text).is_empty());
        let is_beside = |id: &LineId, is_above: bool| {
            self.beside[usize::from(is_above)].contains(&id.0)
                || self.lines.iter().find(|it| it.0 == id.0).is_some_and(|it| (id.1 < it.1) == is_above)
        };
        let above = ids.iter().rposition(|it| is_beside(it, true)).map(|at| at + 1);
        let below = ids.iter().position(|it| is_beside(it, false));
        let own = ids.iter().position(|it| self.overruled.contains(it));
        own.or(above).or(below).or_else(|| match (row.first().map(is_blank), row.last().map(is_blank)) {
            // Whole paragraphs may stand in either order.
            (Some(true), Some(false)) => Some(coming.len()),
            (Some(false), Some(true)) => Some(0),
            _ if is_an_item(row) => Some(coming.len()),
            _ => (!ids.into_iter().any(is_old)).then_some(0),
        })
    }
}

impl Draft {
    /// Has a `rewrite` for the `carried` edits leave the [`Restored`] lines in their places, and names them.
    pub(crate) fn spare_restored(&mut self, rewrite: &mut Rewrite, carried: &[&Contender]) -> Result<()> {
        let (view, mut spared) = (rewrite.view, BTreeSet::new());
        let is_old = |id: LineId| carried.iter().all(|it| view.source(it.source).edit != id.0);
        for restored in &self.findings.restored {
            let going = FxHashSet::from_iter(rewrite.removed()?.into_iter().filter_map(Line::id));
            let going = restored.lines.iter().copied().filter(|it| going.contains(it)).collect();
            let places = rewrite.standing.places_of(&going);
            for at in places.chunk_by(|a, b| a + 1 == *b).map(|row| row[0]..row[0] + row.len()) {
                let row = rewrite.standing.within(at.clone()).to_vec();
                if !rewrite.spare_row(at, |coming| restored.place(&row, coming, is_old)) {
                    let line = row.iter().find(|it| is_worded(&it.text)).unwrap_or(&row[0]);
                    fail!(
                        Ambiguous, "this would lose the line {:?} of {:?}, which an earlier decision has brought back", quoted(counted(&line.text)), view.last_entry.path;
                        "give the merged file"
                    );
                }
            }
            if !places.is_empty() {
                rewrite.leave_out_all(&restored.overruled);
            }
            spared.extend(places);
        }
        self.name_staying(view, spared, "had been brought back by an earlier decision");
        Ok(())
    }
}
