//! Finds the lines that were moved or only added into the stretches which a decision replaces, where no side shows that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Contender, Edit, EditId, Result, Wanted, split_lines};
use ogv_edit::{
    Arrivals, Decision, Draft, Exchange, SCAFFOLD_LABEL, Sign, later_movers, later_writers, texts_taken_over,
};

use crate::Snapshot;
use crate::decide::contenders;
use crate::reading::Reading;
use crate::trace::{TracedHunk, Tracer};
use crate::undone_paths::deletes;

impl Snapshot {
    /// As a rule nobody else has written there and the rival has changed one file, and then this reads nothing.
    pub(crate) async fn trace_later_lines(
        &self,
        draft: &mut Draft,
        reading: &Reading,
        decision: &Decision,
    ) -> Result<()> {
        if !contenders(reading).any(|(source, it)| !it.in_tree && *decision == Decision::Keep(source.edit)) {
            return Ok(());
        }
        let later = BTreeSet::from_iter(
            reading.case().files().flat_map(|(view, it)| &later_writers(view, it) | &later_movers(view, it)),
        );
        let rivals = contenders(reading).filter(|(_, it)| it.in_tree && it.claimed);
        let writers = &later | &rivals.map(|(source, _)| source.edit).collect();
        let (operations, mut tracer) =
            (self.by_id(writers.iter().map(|it| it.op).collect()).await?, Tracer::new(self));
        let edit_of = |writer: &EditId| operations[&writer.op].op.edits().get(writer.index as usize);
        let (writers, written): (Vec<EditId>, Vec<&Edit>) =
            writers.iter().filter_map(|it| Some((*it, edit_of(it)?))).unzip();
        let (traced, mut by_op) =
            (Box::pin(tracer.hunks_of_each(&written)).await?, BTreeMap::<_, Vec<_>>::new());
        let scaffold = match later.is_empty() {
            true => Vec::new(),
            false => Box::pin(self.scaffold_under(&mut tracer, reading, decision)).await?,
        };
        let met = BTreeSet::from_iter(scaffold.iter().flat_map(|it| &it.removed));
        let named = BTreeSet::from_iter(contenders(reading).filter(|it| it.1.in_tree).map(|it| it.0.author));
        for ((writer, edit), hunks) in writers.into_iter().zip(written).zip(traced) {
            // A scaffold names one rival for all the edits of that author's that it has met.
            let is_rivals = named.contains(&operations[&writer.op].op.author);
            let is_new = |text: &&Bytes| !(is_rivals && met.contains(text));
            for hunk in hunks.iter().filter(|it| it.removed.is_empty() && later.contains(&writer)) {
                draft.inserted.entry(writer).or_default().extend(hunk.added.iter().filter(is_new).cloned());
            }
            if hunks.iter().any(|it| !it.added.is_empty()) {
                by_op.entry(writer.op).or_default().push((writer, edit.file(writer), hunks));
            }
        }
        for (op, added) in by_op {
            let change = match operations[&op].op.is_claimed() {
                true => self.change_with(operations[&op].clone()).await?.operations,
                false => vec![operations[&op].clone()],
            };
            let mut edits = Vec::from_iter(change.iter().flat_map(|it| it.op.edits()));
            edits.retain(|edit| !edit.hunks().is_empty() || deletes(edit));
            if matches!(edits[..], [only] if only.hunks().len() == 1) {
                continue;
            }
            let traced = Box::pin(self.hunks_and_deletes(&mut tracer, &edits)).await?;
            let sources = Vec::from_iter(traced.iter().map(|it| exchanges(it)));
            for (writer, file, hunks) in added {
                let to = Arrivals::of(&exchanges(&hunks));
                for (edit, mut found) in edits.iter().zip(sources.iter().map(|it| to.signs(it))) {
                    let from = edit.file(EditId::default());
                    if from == file {
                        found.retain(|_, _| later.contains(&writer) && edit.hunks().len() > 1);
                    } else {
                        // That one file has a text once says nothing of another.
                        found.retain(|_, sign| *sign > Sign::Replaced);
                        found
                            .values_mut()
                            .filter(|it| **it == Sign::Swapped)
                            .for_each(|it| *it = Sign::Traded);
                        if let Some((_, conflict)) = reading.case().files().find(|it| it.0.file == from) {
                            texts_taken_over(conflict).for_each(|text| _ = found.remove(text));
                        }
                    }
                    for (text, sign) in found {
                        let best = draft.moved.entry(writer).or_default().entry(text).or_insert(sign);
                        *best = sign.max(*best);
                    }
                }
            }
        }
        Ok(())
    }

    /// The hunks of the scaffold that a kept edit of Git's is built on, if it has one.
    async fn scaffold_under(
        &self,
        tracer: &mut Tracer<'_>,
        reading: &Reading,
        decision: &Decision,
    ) -> Result<Vec<TracedHunk>> {
        let mut under = Vec::new();
        for (view, conflict) in reading.case().files() {
            let is_kept = |it: &&Contender| *decision == Decision::Keep(view.source(it.source).edit);
            let bases = conflict.contenders.iter().filter(is_kept).flat_map(|it| &it.builds_on);
            under.extend(
                bases.map(|it| view.source(*it)).filter(|it| it.vouched.is_some()).map(|it| it.edit.op),
            );
        }
        let operations = self.by_id(under.into_iter().collect()).await?;
        let scaffolds = operations.values().filter(|it| it.op.labels.contains_key(SCAFFOLD_LABEL));
        Ok(tracer.hunks_of_each(&Vec::from_iter(scaffolds.flat_map(|it| it.op.edits()))).await?.concat())
    }

    /// The hunks of each edit. A delete has one, which removes all of its file's lines.
    async fn hunks_and_deletes(
        &self,
        tracer: &mut Tracer<'_>,
        edits: &[&Edit],
    ) -> Result<Vec<Vec<TracedHunk>>> {
        let mut traced = tracer.hunks_of_each(edits).await?;
        let deleting = Vec::from_iter((0..edits.len()).filter(|&at| deletes(edits[at])));
        let read = |&at: &usize| (Target::File(edits[at].file(EditId::default())), Wanted::default());
        let views = self.read_all(deleting.iter().map(read).collect()).await?;
        for (at, view) in deleting.into_iter().zip(views).filter(|(_, view)| view.entry.is_none()) {
            let removed = split_lines(&view.lines.text).map(|it| view.lines.text.slice_ref(it)).collect();
            traced[at] = vec![TracedHunk { removed, ..TracedHunk::default() }];
        }
        Ok(traced)
    }
}

fn exchanges(hunks: &[TracedHunk]) -> Vec<Exchange<'_>> {
    hunks.iter().map(|it| Exchange::new(&it.removed, &it.added)).collect()
}
