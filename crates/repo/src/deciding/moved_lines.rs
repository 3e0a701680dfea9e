//! Reads what a decision on main must know of others' edits, where no side shows it: the lines that they moved or only added.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use bytes::Bytes;
use futures::future::try_join_all;
use ogv_core::api::Target;
use ogv_core::{
    Contender, Edit, EditId, Exchanged, OpId, Result, Signed, Wanted, WantedConflicts, split_lines,
};
use ogv_edit::{Decision, Draft, Elsewhere, SCAFFOLD_LABEL, Step, later_writers, movers_to_trace};

use crate::Snapshot;
use crate::deciding::decide::contenders;
use crate::deciding::reading::Reading;
use crate::history::trace::{TracedHunk, Tracer};
use crate::landing::operations::parts_of;
use crate::undoing::undone_paths::deletes;

const FILES_AT_ONCE: usize = 32;

/// Some edits that may have the two ends of a move.
type Work<'a> = BTreeMap<EditId, &'a Edit>;

impl Snapshot {
    /// As a rule nobody else has written there and the rival has changed one file, and then this reads nothing.
    pub(crate) async fn trace_later_lines(
        &self,
        draft: &mut Draft,
        reading: &Reading,
        decision: &Decision,
    ) -> Result<()> {
        let kept =
            contenders(reading).find(|(source, it)| !it.in_tree && *decision == Decision::Keep(source.edit));
        let (case, keeps) = (reading.case(), kept.is_some());
        if !keeps && !matches!(decision, Decision::All | Decision::Merge(_)) {
            return Ok(());
        }
        let later = case.files().filter(|_| keeps).flat_map(|(view, it)| later_writers(view, it));
        let later = BTreeSet::from_iter(later);
        let writers = &later | &movers_to_trace(&case, keeps);
        let doubts = Elsewhere::of(&case, kept.map(|it| it.0.edit.op));
        let (series, takers) = self.cutters(draft, reading, &doubts).await?;
        let is_taken_to = |edit: &Edit| doubts.iter().any(|it| it.is_taken_to(edit));
        let ops = writers.iter().chain(series.iter().flatten()).map(|it| it.op).chain(takers.iter().copied());
        let operations = self.operations_for(reading, ops.collect()).await?;
        let edit_of = |id: &EditId| Some((*id, operations[&id.op].op.edits().get(id.index as usize)?));
        let mut changes = BTreeMap::new();
        let ops = BTreeSet::from_iter(writers.iter().map(|it| it.op));
        let may_have_one = |signed: &Signed| {
            signed.op.claim().is_none()
                || !parts_of(signed).is_empty()
                || signed.op.edits().iter().any(is_taken_to)
        };
        for op in &ops | &takers.into_iter().filter(|op| may_have_one(&operations[op])).collect() {
            let change = match operations[&op].clone() {
                signed if signed.op.is_claimed() => self.change_with(signed).await?.operations,
                signed => vec![signed],
            };
            changes.insert(op, change);
        }
        let changes = changes.iter().map(|(op, change)| (*op, work_of(change)));
        let changes =
            changes.filter(|(op, work)| ops.contains(op) || work.values().any(|it| is_taken_to(it)));
        let changes = BTreeMap::from_iter(changes.filter(|(_, work)| may_move(work)));
        let series = Vec::from_iter(series.iter().map(|it| Work::from_iter(it.iter().filter_map(edit_of))));
        let inserting = Work::from_iter(later.iter().filter_map(edit_of).filter(|(_, edit)| inserts(edit)));
        let scaffolds = match inserting.is_empty() {
            true => Vec::new(),
            false => Vec::from_iter(Box::pin(self.scaffolds_under(reading, decision)).await?.into_values()),
        };
        let scaffolding = work_of(&scaffolds);
        let wanted = changes.values().chain(&series).chain([&inserting, &scaffolding]).flatten();
        let steps = self.steps_of(wanted.map(|(id, edit)| (*id, *edit)).collect()).await?;

        let met = scaffolding.keys().flat_map(|it| &steps[it].hunks).flat_map(|[removed, _]| removed);
        let met = BTreeSet::from_iter(met);
        let named = BTreeSet::from_iter(contenders(reading).filter(|it| it.1.in_tree).map(|it| it.0.author));
        for writer in inserting.keys() {
            // A scaffold names one rival for all the edits of that author's that it has met.
            let is_rivals = named.contains(&operations[&writer.op].op.author);
            let is_new = |text: &&Bytes| !(is_rivals && met.contains(text));
            for [_, added] in steps[writer].hunks.iter().filter(|[removed, _]| removed.is_empty()) {
                draft
                    .findings
                    .inserted
                    .entry(*writer)
                    .or_default()
                    .extend(added.iter().filter(is_new).cloned());
            }
        }
        let steps_of = |work: &Work| Vec::from_iter(work.keys().map(|id| &steps[id]));
        changes.values().chain(&series).for_each(|work| draft.findings.moves.add(&steps_of(work)));
        let rivals = contenders(reading).filter(|(_, it)| keeps && it.in_tree && it.claimed);
        for writer in &later | &rivals.map(|(source, _)| source.edit).collect() {
            if let Some((own, change)) = steps.get(&writer).zip(changes.get(&writer.op)) {
                draft.findings.moves.add_brought(&case, (own, later.contains(&writer)), &steps_of(change));
            }
        }
        Ok(())
    }

    /// Asks the files' nodes. Gives the [series](Elsewhere::series) and the [takers](Elsewhere::takers) of all.
    async fn cutters(
        &self,
        draft: &mut Draft,
        reading: &Reading,
        doubts: &[Elsewhere<'_>],
    ) -> Result<(Vec<BTreeSet<EditId>>, BTreeSet<OpId>)> {
        let mut operations = BTreeMap::new();
        while let lacking = BTreeSet::from_iter(doubts.iter().flat_map(|it| it.lacking(&operations)))
            && !lacking.is_empty()
        {
            operations.extend(self.operations_for(reading, lacking).await?);
        }
        let asked = Vec::from_iter(doubts.iter().filter_map(|it| Some((it, it.question(&operations)?))));
        let (mut series, mut takers) = (Vec::new(), BTreeSet::new());
        for some in asked.chunks(FILES_AT_ONCE) {
            let answers =
                try_join_all(Vec::from_iter(some.iter().map(|it| self.removers(it.1.clone())))).await?;
            for ((doubt, question), removers) in some.iter().zip(answers) {
                series.extend(doubt.series(&removers.edits));
                takers.extend(doubt.takers(&removers.edits));
                if removers.is_partial {
                    draft.findings.unsearched.insert(question.file);
                }
            }
        }
        Ok((series, takers))
    }

    /// The scaffold that a kept edit of Git's is built on, if it has one.
    async fn scaffolds_under(
        &self,
        reading: &Reading,
        decision: &Decision,
    ) -> Result<BTreeMap<OpId, Signed>> {
        let mut under = Vec::new();
        for (view, conflict) in reading.case().files() {
            let is_kept = |it: &&Contender| *decision == Decision::Keep(view.source(it.source).edit);
            let bases = conflict.contenders.iter().filter(is_kept).flat_map(|it| &it.builds_on);
            under.extend(
                bases.map(|it| view.source(*it)).filter(|it| it.vouched.is_some()).map(|it| it.edit.op),
            );
        }
        let mut operations = self.by_id(under.into_iter().collect()).await?;
        operations.retain(|_, it| it.op.labels.contains_key(SCAFFOLD_LABEL));
        Ok(operations)
    }

    pub(crate) async fn steps_of(&self, edits: Work<'_>) -> Result<BTreeMap<EditId, Step>> {
        let traced = Box::pin(self.hunks_and_deletes(edits.clone())).await?;
        Ok(traced.into_iter().map(|(id, hunks)| (id, step(id, edits[&id], hunks))).collect())
    }

    /// The hunks of each edit, in one call to each node that has any of their files. A delete has one, which removes all of
    /// its file's lines.
    async fn hunks_and_deletes(
        &self,
        edits: BTreeMap<EditId, &Edit>,
    ) -> Result<BTreeMap<EditId, Vec<TracedHunk>>> {
        let (mut traced, mut by_file) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (id, edit) in edits.iter().filter(|(_, edit)| !edit.hunks().is_empty()) {
            by_file.entry(edit.file(*id)).or_default().push(*id);
        }
        let deleting = Vec::from_iter(edits.iter().filter(|(_, edit)| deletes(edit)));
        let wanted =
            |ids| Wanted { lines: Some(0..0), conflicts: WantedConflicts::Exchanges(ids), fates: Vec::new() };
        let whole = deleting.iter().map(|(id, edit)| (Target::File(edit.file(**id)), Wanted::default()));
        let reads = whole.chain(by_file.into_iter().map(|(file, ids)| (Target::File(file), wanted(ids))));
        let mut views = self.read_each(reads.collect()).await?.into_iter();
        let lines = |runs: &[Bytes]| {
            Vec::from_iter(runs.iter().flat_map(|run| split_lines(run).map(|it| run.slice_ref(it))))
        };
        for ((id, _), view) in deleting.iter().zip(&mut views) {
            let view = view?;
            let hunk = || TracedHunk { removed: lines(from_ref(&view.lines.text)), ..TracedHunk::default() };
            traced.insert(**id, Vec::from_iter(view.entry.is_none().then(hunk)));
        }
        for (id, hunks) in views.flatten().flat_map(|view| view.trace).flat_map(|trace| trace.exchanges) {
            let hunk = |it: &Exchanged| TracedHunk {
                removed: lines(&it.removed),
                added: lines(&it.added),
                ..TracedHunk::default()
            };
            traced.insert(id, hunks.iter().map(hunk).collect());
        }
        // What the nodes have left out is worked out from the operations, as is a new file, which needs no other.
        let (ids, rest): (Vec<EditId>, Vec<&Edit>) =
            edits.into_iter().filter(|(id, _)| !traced.contains_key(id)).unzip();
        traced.extend(ids.into_iter().zip(Tracer::new(self).hunks_of_each(&rest).await?));
        Ok(traced)
    }
}

fn numbered(signed: &Signed) -> impl Iterator<Item = (EditId, &Edit)> {
    (0..).zip(signed.op.edits()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
}

/// The edits by which lines may have left or come.
pub(crate) fn work_of(operations: &[Signed]) -> Work<'_> {
    let has_lines = |edit: &Edit| {
        !edit.hunks().is_empty() || deletes(edit) || matches!(edit, Edit::Create { content: Some(_), .. })
    };
    operations.iter().flat_map(numbered).filter(|(_, edit)| has_lines(edit)).collect()
}

/// Whether it writes lines, and changes more than one place.
fn may_move(work: &Work) -> bool {
    work.values().any(|edit| edit.pieces().next().is_some())
        && (work.len() > 1 || work.values().any(|edit| edit.hunks().len() > 1))
}

/// Whether it has a hunk that removes nothing, and so spends only one gap.
fn inserts(edit: &Edit) -> bool {
    matches!(edit, Edit::Create { content: Some(_), .. })
        || edit.hunks().iter().any(|it| it.spends.iter().map(|span| span.count).sum::<u32>() <= 1)
}

pub(crate) fn step(id: EditId, edit: &Edit, hunks: Vec<TracedHunk>) -> Step {
    Step {
        edit: id,
        file: edit.file(id),
        hunks: hunks.into_iter().map(|it| [it.removed, it.added]).collect(),
    }
}
