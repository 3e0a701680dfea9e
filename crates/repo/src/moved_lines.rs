//! Finds the lines that were moved into the stretches which a decision replaces, where no side shows the move.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, Result, Wanted, split_lines};
use ogv_edit::{Decision, MovedLines, later_writers, texts_taken_over};
use ogv_transport::PARALLEL;

use crate::Snapshot;
use crate::decide::contenders;
use crate::reading::Reading;
use crate::trace::Tracer;
use crate::undone_paths::deletes;

type Texts = BTreeSet<Vec<u8>>;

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
                    let texts = hunks.iter().flat_map(|it| &it.added).map(|it| it.trim_ascii_end().to_vec());
                    added.push((*writer, edit.file(*writer), Texts::from_iter(texts)));
                }
            }
            let sought = Texts::from_iter(added.iter().flat_map(|(.., texts)| texts).cloned());
            let change = match signed.op.is_claimed() && !sought.is_empty() {
                true => self.change_of(op).await?.operations,
                false => vec![signed],
            };
            let mut edits = Vec::from_iter(change.iter().flat_map(|it| it.op.edits()));
            edits.retain(|edit| !edit.hunks().is_empty() || deletes(edit));
            if sought.is_empty() || matches!(edits[..], [only] if only.hunks().len() == 1) {
                continue;
            }
            let shares = Vec::from_iter(
                edits.chunks(edits.len() / PARALLEL + 1).map(|it| self.removed_among(it, &sought)),
            );
            let removed = Vec::from_iter(edits.iter().zip(try_join_all(shares).await?.concat()));
            for (writer, file, texts) in added {
                for (edit, gone) in removed.iter().filter(|(_, gone)| !gone.is_disjoint(&texts)) {
                    let from = edit.file(EditId::default());
                    let mut found = gone & &texts;
                    if from == file {
                        found.retain(|_| later.contains(&writer) && edit.hunks().len() > 1);
                    } else if let Some((_, conflict)) = reading.case().files().find(|it| it.0.file == from) {
                        texts_taken_over(conflict).for_each(|text| _ = found.remove(text));
                    }
                    moved.entry(writer).or_default().extend(found);
                }
            }
        }
        Ok(moved)
    }

    /// Which of the `sought` texts each edit removes, by its hunks or with its file.
    async fn removed_among(&self, edits: &[&Edit], sought: &Texts) -> Result<Vec<Texts>> {
        let (mut tracer, mut found) = (Tracer::new(self), Vec::new());
        let among = |line: &[u8]| sought.get(line.trim_ascii_end()).cloned();
        for edit in edits {
            found.push(if deletes(edit) {
                let view = self.read(Target::File(edit.file(EditId::default())), Wanted::default()).await?;
                split_lines(&view.lines.text).filter(|_| view.entry.is_none()).filter_map(among).collect()
            } else {
                let hunks = Box::pin(tracer.hunks(edit)).await?;
                hunks.iter().flat_map(|it| &it.removed).filter_map(|line| among(line)).collect()
            });
        }
        Ok(found)
    }
}
