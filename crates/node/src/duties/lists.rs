//! Keeps every entry of the lists that `.ogvrules` names. When insertions race, the file's node decides for them all.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_core::api::{ConflictFilter, Notice, NoticeCursor, Subject, Subscription};
use ogv_core::{Fate, FileId, Level, OpId, Placement, RepoPath, Result, Shard, ShardSet};
use ogv_repo::{Client, RULES_PATH, Rules};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::duties::Duties;
use crate::duties::tuning::{LIST_FAILURES, LISTEN, ROUND, TIMEOUT};

/// The files that are being decided, each with whether a conflict has opened in it since it was read.
#[derive(Default)]
pub struct Lists(Mutex<BTreeMap<FileId, bool>>);

/// Files with new conflicts, which the rules did not name. Those rules may have been a moment out of date.
#[derive(Default)]
struct PassedOver {
    files: BTreeMap<FileId, RepoPath>,
    by: Arc<Rules>,
}

impl PassedOver {
    /// Once the rules have been read again, gives those that they name after all, and forgets the rest.
    fn review(&mut self, rules: Arc<Rules>) -> impl Iterator<Item = (FileId, RepoPath)> + use<> {
        let files =
            if Arc::ptr_eq(&rules, &self.by) { BTreeMap::new() } else { std::mem::take(&mut self.files) };
        self.by = rules.clone();
        files.into_iter().filter(move |(_, path)| rules.keeps_all(path))
    }
}

impl Duties {
    pub(super) async fn keep_lists(self: Arc<Self>) {
        let mut cursor = NoticeCursor::default();
        loop {
            if self.listen(&mut cursor).await.is_err() {
                sleep(ROUND).await;
            }
        }
    }

    /// Returns when this node's shards or its view have changed.
    async fn listen(self: &Arc<Self>, cursor: &mut NoticeCursor) -> Result<()> {
        let (live, topology) = (self.views.any()?, self.peers.topology());
        let own = topology.layout().node(self.peers.me);
        let reader = self.client(&live, OpId::default());
        drop(live);
        // Where several nodes of a region have a shard, the first decides.
        let has = |shard: Shard| {
            topology
                .layout()
                .in_region(&own.region)
                .find(|&id| topology.layout().node(id).shards.contains(shard))
        };
        let shards = own.shards.iter().filter(|&shard| has(shard) == Some(self.peers.me)).collect();
        let mut passed_over = PassedOver::default();
        while self.peers.topology().layout().version == topology.layout().version {
            if !passed_over.files.is_empty() {
                let rules = reader.rules().await?;
                passed_over.review(rules).for_each(|(file, path)| self.note_conflict(file, path));
            }
            let subscription =
                Subscription { subject: Subject::Scope(RepoPath::default()), shards, cursor: cursor.clone() };
            let Ok(heard) = timeout(LISTEN, self.query.notices(&subscription)).await else { continue };
            let heard = heard?;
            for Notice { file, path, .. } in
                heard.notices.into_iter().filter(|it| matches!(it.fate, Fate::Open(_)))
            {
                if topology.layout().placement == Placement::Regional {
                    self.splits.suspect(file);
                }
                let rules = reader.rules().await?;
                passed_over.review(rules.clone()).for_each(|(file, path)| self.note_conflict(file, path));
                if rules.keeps_all(&path) {
                    self.note_conflict(file, path);
                } else {
                    passed_over.files.insert(file, path);
                }
            }
            if !heard.is_complete {
                self.sweep_lists(&reader, shards).await?;
            }
            *cursor = heard.cursor;
            if heard.shards != shards {
                sleep(ROUND).await;
            }
        }
        Ok(())
    }

    /// Makes up for notices that the view has forgotten.
    async fn sweep_lists(self: &Arc<Self>, reader: &Client, shards: ShardSet) -> Result<()> {
        if !reader.has(&RULES_PATH.into()).await? {
            return Ok(());
        }
        let rules = reader.rules().await?;
        let mut conflicts =
            reader.open_conflicts(ConflictFilter { skips_closed: true, ..ConflictFilter::default() });
        while let Some(conflict) = conflicts.try_next().await? {
            for view in conflict.files.into_iter().filter(|view| shards.contains(Shard::of_file(view.file))) {
                if rules.keeps_all(&view.last_entry.path) {
                    self.note_conflict(view.file, view.last_entry.path);
                }
            }
        }
        Ok(())
    }

    fn note_conflict(self: &Arc<Self>, file: FileId, path: RepoPath) {
        match self.lists.0.lock().entry(file) {
            Entry::Occupied(mut is_due) => _ = is_due.insert(true),
            Entry::Vacant(new) => {
                new.insert(false);
                tokio::spawn(self.clone().keep_deciding(file, path));
            }
        }
    }

    /// One decision at a time, for all that is open, until nothing new is.
    async fn keep_deciding(self: Arc<Self>, file: FileId, path: RepoPath) {
        let mut failures = 0;
        loop {
            let goes_on = match self.decide(file, &path).await {
                Ok(has_decided) => has_decided,
                Err(error) => {
                    tracing::warn!(%path, %error, "cannot keep the entries of a list");
                    failures += 1;
                    sleep(ROUND).await;
                    error.retryable() && failures < LIST_FAILURES
                }
            };
            let mut lists = self.lists.0.lock();
            if lists.insert(file, false) != Some(true) && !goes_on {
                lists.remove(&file);
                return;
            }
        }
    }

    async fn decide(&self, file: FileId, path: &RepoPath) -> Result<bool> {
        let live = self.views.any()?;
        if live.view.catalog().features().level() < Level::FORMAT_2
            || self.ends_in_history(&live, file).await?
        {
            return Ok(false);
        }
        let client = self.client(&live, self.signer.grant(&live).await?);
        drop(live);
        let began = Instant::now();
        while began.elapsed() < TIMEOUT && self.has_entry_in_doubt(&client, file).await? {
            sleep(ROUND).await;
        }
        let decided = client.decide_by_rules(file, path).await?;
        // One that came too late met an edit that is about to be in the view.
        if decided.as_ref().is_some_and(|landed| !landed.saved) {
            sleep(self.feeds.tick()).await;
        }
        Ok(decided.is_some())
    }
}
