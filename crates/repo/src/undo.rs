//! Taking back one operation, one author's or one run's.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{Filter, OpKind, Target};
use ogv_core::{Body, Code, FileId, FileView, OpId, Result, Wanted, WantedConflicts, fail};
use ogv_edit::Draft;
use ogv_transport::in_order;

use crate::{Client, Landed};

/// Files whose histories are in memory at once.
const BATCH: usize = 256;

/// Which operations to take back.
#[derive(Clone, Debug)]
pub enum Undone {
    /// A part of a large change stands for all of it.
    Operation(OpId),
    Passing(Filter),
}

impl Client {
    /// Lands one change that takes back what is left of some operations. Everyone else's later work
    /// stays, and restored lines have their earlier authors.
    pub async fn undo(&self, undone: Undone, message: &str) -> Result<Landed> {
        self.land(self.undoing(undone).await?, message).await
    }

    /// The draft that [`Client::undo`] lands. Unless the client reads at one cut, a filter fails rather than
    /// miss the operations of a group that is out of reach.
    pub async fn undoing(&self, undone: Undone) -> Result<Draft> {
        if matches!(undone, Undone::Passing(_)) && !self.is_exact() {
            self.everything().await?;
        }
        let exact = self.snapshot().await?;
        let (ops, files) = exact.select(undone).await?;
        if files.is_empty() {
            fail!(NotFound, "no operation that changes a file was chosen; `ogv log` lists them");
        }
        let mut draft = Draft::new();
        for batch in Vec::from_iter(files).chunks(BATCH) {
            let reads = batch.iter().enumerate().map(|(place, &file)| {
                let exact = exact.clone();
                async move { Ok(Vec::from_iter(exact.with_history(file).await?.map(|read| (place, read)))) }
            });
            let files = in_order(reads.collect()).await?;
            let ids = BTreeSet::from_iter(files.iter().flat_map(|(_, history)| history).copied());
            let fetched = exact.operations(&Vec::from_iter(ids)).await?;
            let signed = BTreeMap::from_iter(fetched.iter().map(|(signed, _)| (signed.id, signed)));
            for (view, history) in &files {
                draft.undo(view, history.iter().map(|id| signed[id]), &ops)?;
            }
        }
        if draft.is_empty() {
            fail!(Invalid, "nothing is left to undo: it was undone or replaced already; see `ogv blame`");
        }
        Ok(draft)
    }

    /// The operations, with the parts that they publish, and the files that those change.
    async fn select(&self, undone: Undone) -> Result<(BTreeSet<OpId>, BTreeSet<FileId>)> {
        let (mut ops, mut files, mut unread) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        match undone {
            Undone::Operation(op) => unread.push(self.whole_of(op).await?),
            Undone::Passing(filter) => {
                let mut log = self.log(filter);
                while let Some(summary) = log.try_next().await? {
                    ops.insert(summary.id);
                    files.extend(summary.files.iter().map(|(file, _)| file));
                    unread.extend((summary.kind == OpKind::Publish).then_some(summary.id));
                }
            }
        }
        while !unread.is_empty() {
            let batch = unread.split_off(unread.len().saturating_sub(BATCH));
            for (signed, _) in self.operations(&batch).await? {
                ops.insert(signed.id);
                files.extend(signed.op.files(signed.id));
                if let Body::Publish(parts) = signed.op.body {
                    unread.extend(parts.into_iter().filter(|part| !ops.contains(part)));
                }
            }
        }
        Ok((ops, files))
    }

    /// `None` for a file that a staged part created, and that was never published.
    async fn with_history(&self, file: FileId) -> Result<Option<(FileView, Vec<OpId>)>> {
        let view = self
            .read(Target::File(file), Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() });
        let history = self.history(Target::File(file)).map_ok(|summary| summary.id).try_collect();
        match futures::try_join!(view, history) {
            Err(error) if error.code == Code::NotFound => Ok(None),
            read => read.map(Some),
        }
    }
}
