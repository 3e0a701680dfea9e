//! Reads the moves between files that a decision on a branch may take one half of.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, FileView, OpId, Piece, Result, split_lines};
use ogv_edit::branch::{Branch, WorkEdit};
use ogv_edit::predict::items;
use ogv_edit::{Draft, Step, edits_since, work_of};

use super::conflicts::Contest;
use crate::Snapshot;
use crate::history::steps::step;
use crate::history::trace::Tracer;

/// Which moves bear on a decision.
#[derive(Clone, Copy)]
struct Sought<'a> {
    contest: &'a Contest,
    /// Those whose lines it takes out.
    writers: &'a BTreeSet<OpId>,
    /// The held change writes a text that it gains in another file too, so a move within this one counts.
    is_wide: bool,
}

impl Snapshot {
    /// Refuses a decision that loses or doubles a line which has been moved between files. It reads nothing for a
    /// change to one file that meets only such work.
    pub(super) async fn tally(
        &self,
        contest: &Contest,
        rival: Option<&FileView>,
        draft: &mut Draft,
    ) -> Result<()> {
        let branch = contest.at.branch();
        let held = contest.file.stuck.iter().filter_map(|it| contest.at.edit(*it));
        let held = BTreeMap::from_iter(held.flat_map(|it| branch.change_of(it.work)).map(|it| (it.id, it)));
        let rest = held.into_values().filter(|it| contest.is_elsewhere(it) && writes_a_gain(it.edit, draft));
        let rest = self.steps_of_work(branch, rest.collect()).await?;
        let writers = BTreeSet::from_iter(draft.deciding.tally.writers().into_iter().map(|it| it.op));
        let mut rivals = writers.clone();
        if draft.deciding.tally.has_gains() {
            rivals.extend(contest.removers(rival));
        }
        let sought = Sought { contest, writers: &writers, is_wide: !rest.is_empty() };
        // A line that one of them has moved may have been moved on from there.
        if let Some(since) = self.trace_moves(sought, rivals.clone(), draft).await? {
            let later = contest.file.view.iter().flat_map(|view| edits_since(view, since));
            self.trace_moves(
                sought,
                later.map(|it| it.op).filter(|it| !rivals.contains(it)).collect(),
                draft,
            )
            .await?;
        }
        rest.iter().for_each(|step| draft.deciding.tally.add_applied(step));
        draft.check_tally()
    }

    /// Gives the draft the moves of some `rivals`, and the stamp of the first that writes a text which it gains.
    async fn trace_moves(
        &self,
        sought: Sought<'_>,
        mut rivals: BTreeSet<OpId>,
        draft: &mut Draft,
    ) -> Result<Option<u64>> {
        let Sought { contest, writers, is_wide } = sought;
        let (main, branch, mut stamps) = (contest.at.main(), contest.at.branch(), Vec::new());
        for work in branch.works().iter().filter(|it| rivals.remove(&it.id)) {
            let edits = Vec::from_iter(branch.change_of(work));
            let gains = edits.iter().any(|it| writes_a_gain(it.edit, draft));
            stamps.extend(gains.then_some(work.op.stamp));
            if (is_wide || edits.iter().any(|it| contest.is_elsewhere(it)))
                && (gains || writers.contains(&work.id))
            {
                draft.findings.moves.add(&Vec::from_iter(&self.steps_of_work(branch, edits).await?));
            }
        }
        for (op, signed) in main.by_id(rivals).await? {
            stamps.extend(
                signed.op.edits().iter().any(|it| writes_a_gain(it, draft)).then_some(signed.op.stamp),
            );
            let change = match signed.op.is_claimed() {
                true => main.change_with(signed).await?.operations,
                false if !is_wide => continue,
                false => vec![signed],
            };
            let edits = work_of(&change);
            if writers.contains(&op) || edits.values().any(|it| writes_a_gain(it, draft)) {
                draft.findings.moves.add(&Vec::from_iter(main.steps_of(edits).await?.values()));
            }
        }
        Ok(stamps.into_iter().min())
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
    fn is_elsewhere(&self, edit: &WorkEdit) -> bool {
        self.at.branch().on_main(edit.edit.file(edit.id)) != self.id
    }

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
