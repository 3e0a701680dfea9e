//! Finds the lines that were moved into the stretches which a decision replaces, where no side shows the move.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, Result, Wanted, split_lines};
use ogv_edit::{Arrivals, Decision, Exchange, MovedLines, Sign, later_writers, texts_taken_over};
use ogv_transport::PARALLEL;

use crate::Snapshot;
use crate::decide::contenders;
use crate::reading::Reading;
use crate::trace::{TracedHunk, Tracer};
use crate::undone_paths::deletes;

impl Snapshot {
    /// As a rule nobody else has written there and the rival has changed one file, and then this reads nothing.
    pub(crate) async fn moved_lines(&self, reading: &Reading, decision: &Decision) -> Result<MovedLines> {
        let mut moved = MovedLines::new();
        if !contenders(reading).any(|(source, it)| !it.in_tree && *decision == Decision::Keep(source.edit)) {
            return Ok(moved);
        }
        let later =
            BTreeSet::from_iter(reading.case().files().flat_map(|(view, it)| later_writers(view, it)));
        let rivals = contenders(reading).filter(|(_, it)| it.in_tree && it.claimed);
        let writers = &later | &rivals.map(|(source, _)| source.edit).collect();
        let (operations, mut tracer) =
            (self.by_id(writers.iter().map(|it| it.op).collect()).await?, Tracer::new(self));
        for (op, signed) in operations {
            let mut added = Vec::new();
            for writer in Vec::from_iter(writers.iter().filter(|it| it.op == op)) {
                if let Some(edit) = signed.op.edits().get(writer.index as usize) {
                    let hunks = Box::pin(tracer.hunks(edit)).await?;
                    added.push((*writer, edit.file(*writer), hunks));
                }
            }
            added.retain(|(.., hunks)| hunks.iter().any(|it| !it.added.is_empty()));
            let change = match signed.op.is_claimed() && !added.is_empty() {
                true => self.change_of(op).await?.operations,
                false => vec![signed],
            };
            let mut edits = Vec::from_iter(change.iter().flat_map(|it| it.op.edits()));
            edits.retain(|edit| !edit.hunks().is_empty() || deletes(edit));
            if matches!(edits[..], [only] if only.hunks().len() == 1) {
                continue;
            }
            for (writer, file, hunks) in added {
                let to = Arrivals::of(&exchanges(&hunks));
                let shares =
                    Vec::from_iter(edits.chunks(edits.len() / PARALLEL + 1).map(|it| self.signs_in(it, &to)));
                for (edit, mut found) in edits.iter().zip(try_join_all(shares).await?.concat()) {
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
                        let best = moved.entry(writer).or_default().entry(text).or_insert(sign);
                        *best = sign.max(*best);
                    }
                }
            }
        }
        Ok(moved)
    }

    /// For each edit, the texts that `to` adds and it removes, by its hunks or with its file.
    async fn signs_in(&self, edits: &[&Edit], to: &Arrivals<'_>) -> Result<Vec<BTreeMap<Vec<u8>, Sign>>> {
        let (mut tracer, mut found) = (Tracer::new(self), Vec::new());
        for edit in edits {
            found.push(if deletes(edit) {
                let view = self.read(Target::File(edit.file(EditId::default())), Wanted::default()).await?;
                let lines = Vec::from_iter(split_lines(&view.lines.text).filter(|_| view.entry.is_none()));
                to.signs(&[Exchange::new(&lines, &[])])
            } else {
                to.signs(&exchanges(&Box::pin(tracer.hunks(edit)).await?))
            });
        }
        Ok(found)
    }
}

fn exchanges(hunks: &[TracedHunk]) -> Vec<Exchange<'_>> {
    hunks.iter().map(|it| Exchange::new(&it.removed, &it.added)).collect()
}
