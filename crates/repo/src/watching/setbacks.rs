//! The work that an author has lost to others' decisions and undos, between two cuts.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{LogFilter, Summary, Target};
use ogv_core::{Code, EditId, FileId, OpId, RepoPath, Result, Signed, Token};
use ogv_edit::{TARGETS_LABEL, TargetPage, UNDO_KIND, Why};
use serde::Serialize;

use crate::history::log::no_lines;
use crate::report::Credit;
use crate::{Client, Happened, Notice, Update, Watching};

/// A log is in order of stamps, which is only roughly that of landing. It is read until this many in a row are old.
const OLD_IN_A_ROW: usize = 32;
/// Undone operations that are in memory at once.
const BATCH: usize = 256;

/// Some of an operation's work on one file is out of the tree, and in no conflict.
#[derive(Clone, Debug)]
pub struct Setback {
    /// The author's operation.
    pub op: OpId,
    /// Its file.
    pub path: RepoPath,
    /// What was done to it.
    pub how: Taken,
    /// The decision or the undo.
    pub by: Option<Credit>,
}

/// How work is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Taken {
    /// A decision has taken lines of it out of the tree, or taken back its removal, move, mode or delete.
    Removed,
    /// It was held, and a decision has left it out.
    Dropped,
    /// It was held, and a decision has put text of its own in the file, which may or may not stand for it.
    MergedByHand,
    /// An undo has taken it back.
    Undone,
}

impl Client {
    /// What this client's key has lost after `since`, up to this client's cut.
    #[ogv_core::boxed]
    pub async fn setbacks_since(&self, since: Token) -> Result<Vec<Setback>> {
        let own = Watching { author: Some(self.signer().author), ..Watching::default() };
        self.setbacks_in(&self.update_since(since, &own).await?).await
    }

    /// The same, for an update about this key's edits.
    #[ogv_core::boxed]
    pub async fn setbacks_in(&self, update: &Update) -> Result<Vec<Setback>> {
        let exact = self.at(update.bookmark.cut.clone());
        let (mut all, decided) = futures::try_join!(
            Box::pin(exact.undone_since(&update.since)),
            Box::pin(exact.decided_against(update))
        )?;
        // An undo drops what was held, which is one event.
        let undone = BTreeSet::from_iter(all.iter().map(|it| (it.op, it.path.clone())));
        all.extend(decided.into_iter().filter(|it| !undone.contains(&(it.op, it.path.clone()))));
        Ok(all)
    }

    async fn decided_against(&self, update: &Update) -> Result<Vec<Setback>> {
        let deciders = update.notices.iter().filter_map(|it| Some(it.by.as_ref()?.grant));
        let own = self.of_same_key(self.signer().author, deciders.collect()).await?;
        let (mut found, mut asked) = (Vec::new(), BTreeSet::new());
        for Notice { op, path, happened, by, .. } in &update.notices {
            let setback = |path, how| Setback { op: *op, path, how, by: by.clone() };
            let is_by_another = by.as_ref().is_some_and(|by| !own.contains(&by.grant));
            match happened {
                Happened::Removed => found.push(setback(path.clone(), Taken::Removed)),
                Happened::Decided if is_by_another && asked.insert(*op) => {
                    for file in self.outcome_then(*op).await?.files {
                        match file.why {
                            Some(Why::Dropped) => found.push(setback(file.path, Taken::Dropped)),
                            Some(Why::MergedByHand) => found.push(setback(file.path, Taken::MergedByHand)),
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(found)
    }

    async fn undone_since(&self, since: &Token) -> Result<Vec<Setback>> {
        let mut found = Vec::new();
        for (page, mut undo) in self.undos_by_others(since).await? {
            let parents = Vec::from_iter(undo.iter().flat_map(|op| &op.parents).copied());
            let mut targets = self.own_targets(page, &parents).await?;
            if targets.is_empty() || self.is_withdrawn(undo[0].id).await? {
                continue;
            }
            let mut is_held = BTreeMap::new();
            for op in &undo {
                for file in self.outcome_then(op.id).await?.files {
                    *is_held.entry(file.view.file).or_insert(true) &= file.is_held();
                }
            }
            targets.retain(|(_, file)| is_held.get(file) != Some(&true));
            let op = self.whole_of(undo[0].id).await?;
            let by = Some(Credit { op, ..self.credited(undo.swap_remove(0)).await?.credit });
            let reads = targets.iter().map(|(_, file)| (Target::File(*file), no_lines())).collect();
            for ((op, _), view) in targets.iter().zip(self.read_each(reads).await?) {
                let view = match view {
                    // The list names work that was never merged.
                    Err(error) if error.code == Code::NotFound => continue,
                    view => view?,
                };
                found.push(Setback {
                    op: *op,
                    path: view.last_entry.path,
                    how: Taken::Undone,
                    by: by.clone(),
                });
            }
        }
        Ok(found)
    }

    /// The operations of each undo that `since` lacks, by the first page of its list of targets.
    async fn undos_by_others(&self, since: &Token) -> Result<BTreeMap<OpId, Vec<Summary>>> {
        let labels = BTreeMap::from([(UNDO_KIND.0.into(), UNDO_KIND.1.into())]);
        let mut log = self.indexed(LogFilter { labels, ..LogFilter::default() });
        let (mut undos, mut cut, mut old) = (BTreeMap::new(), None, 0);
        while old < OLD_IN_A_ROW
            && let Some(undo) = log.try_next().await?
        {
            let cut = match &cut {
                Some(cut) => cut,
                None => cut.insert(self.at(since.clone()).cut().await?.0),
            };
            old = if cut.contains(undo.position) { old + 1 } else { 0 };
            if let Some(page) =
                undo.labels.get(TARGETS_LABEL).filter(|_| old == 0).and_then(|it| it.parse().ok())
            {
                undos.entry(page).or_insert_with(Vec::new).push(undo);
            }
        }
        let own =
            self.of_same_key(self.signer().author, undos.values().map(|it| it[0].author).collect()).await?;
        undos.retain(|_, undo| !own.contains(&undo[0].author));
        Ok(undos)
    }

    /// This key's changes among an undo's targets, each with a file. Anyone can write such a list, so what it names
    /// need not exist.
    async fn own_targets(&self, first: OpId, parents: &[OpId]) -> Result<BTreeSet<(OpId, FileId)>> {
        let (mut next, mut files) = (Some(first), BTreeMap::<OpId, BTreeSet<FileId>>::new());
        while let Some(id) = next.filter(|page| parents.contains(page))
            && let Some(page) = TargetPage::of(&self.operation(id).await?)
        {
            page.targets.iter().for_each(|it| _ = files.entry(it.op).or_default().insert(it.file));
            next = page.next;
        }
        let mut found = BTreeSet::new();
        for ops in Vec::from_iter(files.keys().copied()).chunks(BATCH) {
            let ops = match self.operations(ops).await {
                Err(error) if !error.retryable() => continue,
                ops => ops?,
            };
            let own =
                self.of_same_key(self.signer().author, ops.iter().map(|it| it.0.op.author).collect()).await?;
            for (signed, _) in &ops {
                let edited = self.own_work_in(signed, own.contains(&signed.op.author)).await?;
                found.extend(edited.into_iter().filter(|(_, file)| files[&signed.id].contains(file)));
            }
        }
        Ok(found)
    }

    /// This key's changes that an operation holds or has merged, each with a file of main.
    async fn own_work_in(&self, signed: &Signed, is_own: bool) -> Result<Vec<(OpId, FileId)>> {
        let (op, edits) = (signed.id, signed.op.body.written());
        if !is_own {
            let works = self.works_merged_by(signed, self.signer().author).await?.into_iter();
            return Ok(works.map(|(id, work)| (work.op, edits[id.index as usize].file(id))).collect());
        }
        let (change, made) = match signed.op.branch() {
            Some(branch) => (op, self.files_made_by(&branch.name).await?),
            None => (self.whole_of(op).await?, BTreeMap::new()),
        };
        let files = (0..).zip(edits).map(|(index, edit)| edit.file(EditId { op, index }));
        Ok(files.map(|file| (change, *made.get(&file).unwrap_or(&file))).collect())
    }
}
