//! Reads the lines that some edits remove and add.

use std::collections::BTreeMap;
use std::slice::from_ref;

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, Exchanged, Result, Wanted, WantedConflicts, split_lines};
use ogv_edit::{Step, Work, deletes};

use crate::Snapshot;
use crate::history::trace::{TracedHunk, Tracer};

impl Snapshot {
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

pub(crate) fn step(id: EditId, edit: &Edit, hunks: Vec<TracedHunk>) -> Step {
    Step {
        edit: id,
        file: edit.file(id),
        hunks: hunks.into_iter().map(|it| [it.removed, it.added]).collect(),
    }
}
