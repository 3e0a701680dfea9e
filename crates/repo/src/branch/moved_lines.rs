//! Reads the moves between files that a decision on a branch may take one half of.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::MOST_FILES_NEARBY;
use ogv_core::{Edit, FileView, OpId, Piece, Result, Signed, split_lines};
use ogv_edit::branch::{Branch, WorkEdit};
use ogv_edit::predict::items;
use ogv_edit::{Draft, MOST_ENDS, NEAREST_WORKS, Step, Work, edits_since, may_cut_or_paste, work_of};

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
    /// change to one file that meets only such work, unless that looks like a cut or a paste.
    pub(super) async fn tally(
        &self,
        contest: &Contest,
        rival: Option<&FileView>,
        draft: &mut Draft,
    ) -> Result<()> {
        let branch = contest.at.branch();
        if let Some(now) = &contest.file.view {
            draft.refuse_pasting_again(branch, now, &contest.file.stuck)?;
        }
        let held = contest.file.stuck.iter().filter_map(|it| contest.at.edit(*it));
        let held = BTreeMap::from_iter(held.flat_map(|it| branch.change_of(it.work)).map(|it| (it.id, it)));
        let rest = held.into_values().filter(|it| contest.is_elsewhere(it) && writes_a_gain(it.edit, draft));
        let rest = self.steps_of_work(branch, rest.collect()).await?;
        let writers = BTreeSet::from_iter(draft.deciding.tally.writers().into_iter().map(|it| it.op));
        let mut rivals = writers.clone();
        if draft.deciding.tally.has_gains() {
            rivals.extend(contest.removers(rival));
        }
        self.trace_other_ends(contest, rivals.clone(), draft).await?;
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

    /// Gives the draft the moves that some `rivals` have begun or ended in another change.
    async fn trace_other_ends(
        &self,
        contest: &Contest,
        mut rivals: BTreeSet<OpId>,
        draft: &mut Draft,
    ) -> Result<()> {
        let (main, branch) = (contest.at.main(), contest.at.branch());
        let works = branch.works().iter().filter(|it| rivals.remove(&it.id));
        let edits = works.flat_map(|work| branch.change_of(work).filter(|it| it.id.op == work.id));
        let ends = Vec::from_iter(edits.filter(|it| !contest.is_elsewhere(it) && it.may_cut_or_paste()));
        for end in ends.into_iter().take(MOST_ENDS) {
            // A key that has been renewed has several grants.
            let authors =
                self.authors(BTreeSet::from_iter(branch.works().iter().map(|it| it.op.author))).await?;
            let by = |it: &'_ Signed| (authors.get(it.op.author).grant.key, it.op.vouched.clone());
            let own = Vec::from_iter(branch.works().iter().filter(|it| by(it) == by(end.work)));
            let at = own.iter().position(|it| it.id == end.id.op).unwrap_or_default();
            let near = own[at.saturating_sub(NEAREST_WORKS)..own.len().min(at + NEAREST_WORKS + 1)].iter();
            let near = near.filter(|it| it.id != end.id.op).map(|it| Vec::from_iter(branch.change_of(it)));
            let mut near = Vec::from_iter(near.filter(|it| it.len() <= MOST_FILES_NEARBY).flatten());
            if near.iter().any(|it| contest.is_elsewhere(it)) {
                let step = self.steps_of_work(branch, vec![end]).await?.remove(0);
                let wanted = step.other_ends(near.iter().map(|it| (it.id, it.edit)).collect());
                near.retain(|it| wanted.contains_key(&it.id) && contest.is_elsewhere(it));
                draft.findings.moves.add_in_two_changes(&step, &self.steps_of_work(branch, near).await?);
            }
        }
        let signed = main.by_id(rivals).await?;
        let ends = work_of(signed.values()).into_iter();
        let ends = ends.filter(|(id, edit)| edit.file(*id) == contest.id && may_cut_or_paste(edit));
        for (id, step) in main.steps_of(Work::from_iter(ends.take(MOST_ENDS))).await? {
            let near = main.changes_around(&signed[&id.op]).await?;
            let others = main.live().steps_of(step.other_ends(work_of(&near))).await?;
            draft.findings.moves.add_in_two_changes(&step, others.values());
        }
        Ok(())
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
