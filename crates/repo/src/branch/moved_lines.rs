//! Reads the moves between files that a decision on a branch may take one half of.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, FileView, OpId, Piece, Result, split_lines};
use ogv_edit::branch::{Branch, WorkEdit};
use ogv_edit::predict::items;
use ogv_edit::{Draft, Step};

use super::conflicts::Contest;
use crate::Snapshot;
use crate::deciding::moved_lines::{step, work_of};
use crate::history::trace::Tracer;

impl Snapshot {
    /// Refuses a decision that loses or doubles a line which has been moved between files. It reads nothing for a
    /// change to one file that meets only such work.
    pub(super) async fn tally(
        &self,
        contest: &Contest,
        rival: Option<&FileView>,
        draft: &mut Draft,
    ) -> Result<()> {
        let (main, branch) = (contest.at.main(), contest.at.branch());
        let is_elsewhere = |it: &WorkEdit| branch.on_main(it.edit.file(it.id)) != contest.id;
        let held = contest.file.stuck.iter().filter_map(|it| contest.at.edit(*it));
        let held = BTreeMap::from_iter(held.flat_map(|it| branch.change_of(it.work)).map(|it| (it.id, it)));
        let rest = held.into_values().filter(|it| is_elsewhere(it) && writes_a_gain(it.edit, draft));
        let rest = self.steps_of_work(branch, rest.collect()).await?;
        let writers = BTreeSet::from_iter(draft.deciding.tally.writers().into_iter().map(|it| it.op));
        let mut rivals = if draft.deciding.tally.has_gains() {
            &writers | &contest.removers(rival)
        } else {
            writers.clone()
        };
        for work in branch.works().iter().filter(|it| rivals.remove(&it.id)) {
            let edits = Vec::from_iter(branch.change_of(work));
            if (!rest.is_empty() || edits.iter().any(is_elsewhere))
                && (writers.contains(&work.id) || edits.iter().any(|it| writes_a_gain(it.edit, draft)))
            {
                draft.findings.moves.add(&Vec::from_iter(&self.steps_of_work(branch, edits).await?));
            }
        }
        for (op, signed) in main.by_id(rivals).await? {
            let change = match signed.op.is_claimed() {
                true => main.change_with(signed).await?.operations,
                false if rest.is_empty() => continue,
                false => vec![signed],
            };
            let edits = work_of(&change);
            if writers.contains(&op) || edits.values().any(|it| writes_a_gain(it, draft)) {
                draft.findings.moves.add(&Vec::from_iter(main.steps_of(edits).await?.values()));
            }
        }
        rest.iter().for_each(|step| draft.deciding.tally.add_applied(step));
        draft.check_tally()
    }

    async fn steps_of_work(&self, branch: &Branch, edits: Vec<WorkEdit<'_>>) -> Result<Vec<Step>> {
        let (mut tracer, mut steps) = (Tracer::new(self), Vec::new());
        for it in edits {
            let own = step(it.id, it.edit, tracer.anchored_hunks(it.edit, it.anchor).await?);
            steps.push(Step { file: branch.on_main(own.file), ..own });
        }
        Ok(steps)
    }
}

/// Whether an edit writes a text of which the decision leaves more than it was asked to.
fn writes_a_gain(edit: &Edit, draft: &Draft) -> bool {
    edit.pieces().any(
        |it| matches!(it, Piece::Text(text) if split_lines(text).any(|it| draft.deciding.tally.gains(it))),
    )
}

impl Contest {
    /// Those who may have removed lines that the stuck edits were made on. `rival` is the file as the first one left it.
    fn removers(&self, rival: Option<&FileView>) -> BTreeSet<OpId> {
        let (all, mut found) = (|| self.stuck.iter().flat_map(|it| &it.sides), BTreeSet::new());
        for view in self.file.view.iter().chain(rival) {
            let makers = Vec::from_iter(items(&view.gaps).map(|(maker, _)| view.source(maker).edit));
            let stretches = all().flat_map(|it| it.contested(view));
            let last = stretches.flat_map(|at| makers.get(at.start..=at.end).unwrap_or_default());
            found.extend(last.filter(|it| **it != view.file.0).map(|it| it.op));
        }
        // Work names the lines that it removes, whatever has happened there since.
        let read = all().flat_map(|it| &it.base).flat_map(|view| {
            items(&view.lines.origins).map(|(writer, number)| (view.source(writer).edit, number))
        });
        let read = BTreeSet::from_iter(read);
        let removes = |it: &WorkEdit| {
            it.anchor.rows.iter().any(|row| items(&row.removes).any(|line| read.contains(&line)))
        };
        let applied = self.at.branch().edits(self.id).filter(|it| !self.file.stuck.contains(&it.id));
        found.extend(applied.filter(removes).map(|it| it.id.op));
        found
    }
}
