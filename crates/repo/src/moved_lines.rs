//! Finds the lines that were moved or only added into the stretches which a decision replaces, where no side shows that.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{
    Contender, Edit, EditId, Exchanged, OpId, Result, Signed, Wanted, WantedConflicts, split_lines,
};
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
        let operations = self.operations_for(reading, writers.iter().map(|it| it.op).collect()).await?;
        let edit_of = |writer: &EditId| operations[&writer.op].op.edits().get(writer.index as usize);
        let mut changes = Vec::new();
        for (op, signed) in &operations {
            let own = writers.iter().filter(|it| it.op == *op);
            let own = own.filter_map(|it| Some((*it, edit_of(it).filter(|edit| adds(edit))?.file(*it))));
            let own = Vec::from_iter(own);
            if own.is_empty() {
                continue;
            }
            let change = match signed.op.is_claimed() {
                true => self.change_with(signed.clone()).await?.operations,
                false => vec![signed.clone()],
            };
            let edits = Vec::from_iter(change.iter().flat_map(|it| it.op.edits()).filter(|it| is_source(it)));
            if !matches!(edits[..], [only] if only.hunks().len() == 1) {
                changes.push((own, change));
            }
        }
        let inserting = later.iter().filter_map(|it| Some((*it, edit_of(it).filter(|edit| inserts(edit))?)));
        let inserting = BTreeMap::from_iter(inserting);
        let scaffolds = match inserting.is_empty() {
            true => BTreeMap::new(),
            false => Box::pin(self.scaffolds_under(reading, decision)).await?,
        };
        let scaffolding = scaffolds.values().flat_map(numbered).filter(|(_, it)| !it.hunks().is_empty());
        let scaffolding = BTreeMap::from_iter(scaffolding);
        let mut wanted = BTreeMap::from_iter(inserting.iter().chain(&scaffolding).map(|(id, it)| (*id, *it)));
        for (own, change) in &changes {
            let is_wanted =
                |(id, edit): &(EditId, &Edit)| is_source(edit) || own.iter().any(|it| it.0 == *id);
            wanted.extend(change.iter().flat_map(numbered).filter(is_wanted));
        }
        let traced = Box::pin(self.hunks_and_deletes(wanted)).await?;

        let met =
            BTreeSet::from_iter(scaffolding.keys().flat_map(|it| &traced[it]).flat_map(|it| &it.removed));
        let named = BTreeSet::from_iter(contenders(reading).filter(|it| it.1.in_tree).map(|it| it.0.author));
        for writer in inserting.keys() {
            // A scaffold names one rival for all the edits of that author's that it has met.
            let is_rivals = named.contains(&operations[&writer.op].op.author);
            let is_new = |text: &&Bytes| !(is_rivals && met.contains(text));
            for hunk in traced[writer].iter().filter(|it| it.removed.is_empty()) {
                draft.inserted.entry(*writer).or_default().extend(hunk.added.iter().filter(is_new).cloned());
            }
        }
        for (own, change) in &changes {
            let (ids, edits): (Vec<EditId>, Vec<&Edit>) =
                change.iter().flat_map(numbered).filter(|it| is_source(it.1)).unzip();
            let sources = Vec::from_iter(ids.iter().map(|it| exchanges(&traced[it])));
            let added = own.iter().filter_map(|&(writer, file)| Some((writer, file, traced.get(&writer)?)));
            for (writer, file, hunks) in added {
                let to = Arrivals::of(&exchanges(hunks));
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

fn adds(edit: &Edit) -> bool {
    matches!(edit, Edit::Create { content: Some(_), .. })
        || edit.hunks().iter().any(|it| !it.lines.is_empty())
}

/// Whether it has a hunk that removes nothing, and so spends only one gap.
fn inserts(edit: &Edit) -> bool {
    matches!(edit, Edit::Create { content: Some(_), .. })
        || edit.hunks().iter().any(|it| it.spends.iter().map(|span| span.count).sum::<u32>() <= 1)
}

/// Whether lines may have left by it.
fn is_source(edit: &Edit) -> bool {
    !edit.hunks().is_empty() || deletes(edit)
}

fn exchanges(hunks: &[TracedHunk]) -> Vec<Exchange<'_>> {
    hunks.iter().map(|it| Exchange::new(&it.removed, &it.added)).collect()
}
