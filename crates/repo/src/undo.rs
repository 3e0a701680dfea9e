//! Taking back one operation, one author's or one run's.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{Filter, OpKind, Target};
use ogv_core::{Body, Code, FileId, FileView, OpId, RepoPath, Result, Wanted, WantedConflicts, fail};
use ogv_edit::Draft;
use ogv_transport::in_order;
use serde::Serialize;

use crate::{Client, Landed, Plan};

/// Files whose histories are in memory at once.
const BATCH: usize = 256;

/// Which operations to take back.
#[derive(Clone, Debug)]
pub enum Undone {
    /// A part of a large change stands for all of it.
    Operation(OpId),
    Passing(Filter),
}

/// What to take back: an operation, or else all those of an author or with some labels.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Undo {
    /// The start of its id.
    pub op: Option<String>,
    /// A name, `SPONSOR/NAME` or a public key.
    pub author: Option<String>,
    pub labels: BTreeMap<String, String>,
    /// Only the files that are, or were last, within these. With none, all files.
    pub paths: Vec<RepoPath>,
}

impl Client {
    /// The plan that takes back what is left of some operations, and lists what it has to leave.
    pub async fn plan_undo(&self, undo: &Undo) -> Result<Plan> {
        let (undone, what) = match (&undo.op, undo.author.is_some() || !undo.labels.is_empty()) {
            (Some(prefix), false) => {
                let op = self.whole_of(self.find(prefix).await?).await?;
                (Undone::Operation(op), op.short())
            }
            (None, true) => {
                let by = undo.author.iter().map(|name| format!(" by {name}"));
                let with = undo.labels.iter().map(|(key, value)| format!(" with {key}={value}"));
                let filter =
                    Filter { author: undo.author.clone(), labels: undo.labels.clone(), ..Filter::default() };
                (Undone::Passing(filter), format!("the operations{}", String::from_iter(by.chain(with))))
            }
            _ => fail!(Invalid, "an undo takes either an operation, or an author or labels"),
        };
        Ok(Plan { summary: format!("Undo {what}"), ..self.undoing_within(undone, &undo.paths).await?.into() })
    }

    /// Lands one change that takes back what is left of some operations. Everyone else's later work
    /// stays, and restored lines have their earlier authors.
    pub async fn undo(&self, undone: Undone, message: &str) -> Result<Landed> {
        self.land(self.undoing(undone).await?, message).await
    }

    /// The draft that [`Client::undo`] lands. Unless the client reads at one cut, a filter fails rather than
    /// miss the operations of a group that is out of reach.
    pub async fn undoing(&self, undone: Undone) -> Result<Draft> {
        self.undoing_within(undone, &[]).await
    }

    async fn undoing_within(&self, undone: Undone, paths: &[RepoPath]) -> Result<Draft> {
        if matches!(undone, Undone::Passing(_)) && !self.is_exact() {
            self.everything().await?;
        }
        let exact = self.snapshot().await?;
        let (ops, files) = exact.select(undone).await?;
        if files.is_empty() {
            fail!(NotFound, "no operation that changes a file was chosen; `ogv log` lists them");
        }
        let is_chosen =
            |view: &FileView| paths.is_empty() || paths.iter().any(|it| view.last_entry.path.is_within(it));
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
            for (view, history) in files.iter().filter(|(view, _)| is_chosen(view)) {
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
