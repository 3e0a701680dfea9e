//! Follows a repository as it changes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use ogv_core::api::Changed;
use ogv_core::{ConflictId, FileId, OpId, RepoPath, Result, Token};
use serde::{Deserialize, Serialize};

use crate::report::{Conflict, Credit};
use crate::watching::hearing::Hearing;
use crate::{Bookmark, BranchEvent, Snapshot, Stream};

/// The least time between two looks, so that a busy repository gives larger updates rather than more.
pub(crate) const PACE: Duration = Duration::from_millis(50);

/// What to watch.
#[derive(Clone, Debug, Default)]
pub struct Watching {
    /// A file or a directory. The empty path is the whole tree.
    pub scope: RepoPath,
    /// Only what happens to this grant's edits.
    pub author: Option<OpId>,
}

/// What happened between two cuts.
#[derive(Clone, Debug, Default)]
pub struct Update {
    /// The earlier cut.
    pub since: Token,
    /// Watching from this goes on with no gap. An author may then hear its last few notices again.
    pub token: Token,
    /// Watching from this also repeats nothing.
    pub bookmark: Bookmark,
    /// By ascending file.
    pub changed: Vec<Changed>,
    /// Who changed each of those files, oldest first.
    pub ops: BTreeMap<FileId, Vec<Credit>>,
    /// The conflicts that have opened or gained a contender, in outline.
    pub opened: Vec<Conflict>,
    /// With an author: what has happened to its edits.
    pub notices: Vec<Notice>,
    /// In a watch of branches: what has happened to them, by name and then in order.
    pub branches: Vec<BranchEvent>,
}

/// Something that happened to an edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The edit's operation.
    pub op: OpId,
    /// Its file's id.
    pub file: FileId,
    /// Its file.
    pub path: RepoPath,
    /// What happened.
    pub happened: Happened,
    /// The conflict, if one is known.
    pub conflict: Option<ConflictId>,
    /// The decision, if one did it.
    pub by: Option<Credit>,
}

/// What can happen to an edit after it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happened {
    /// It is out of the tree, in a conflict.
    Held,
    /// It is in the tree, and another edit contends with it.
    Contested,
    /// It was held, and is no longer in a conflict.
    Decided,
    /// A decision has taken lines of it out of the tree, or taken back its removal, move, mode or delete.
    Removed,
}

impl Update {
    /// One with no news yet.
    pub(super) fn between(since: Token, token: Token) -> Self {
        Self { since, bookmark: token.clone().into(), token, ..Self::default() }
    }

    /// Whether it has no news.
    pub fn is_empty(&self) -> bool {
        self.changed.is_empty()
            && self.opened.is_empty()
            && self.notices.is_empty()
            && self.branches.is_empty()
    }
}

impl From<RepoPath> for Watching {
    fn from(scope: RepoPath) -> Self {
        Self { scope, author: None }
    }
}

impl Snapshot {
    /// Every change within `scope` after `since`. It waits out outages, and ends only at a final error.
    pub fn watch(&self, since: Token, scope: RepoPath) -> Stream<Update> {
        self.watch_for(since, scope.into())
    }

    /// As [`Snapshot::watch`], perhaps for one author's edits alone. Each update is from [`Snapshot::news_within`].
    pub fn watch_for(&self, since: impl Into<Bookmark>, watching: Watching) -> Stream<Update> {
        let next = async |(client, since, watching): (Snapshot, Bookmark, Watching)| {
            let update = client.news_within(since, &watching, Duration::MAX).await?;
            let bookmark = update.bookmark.clone();
            Ok(Some((update, (client, bookmark, watching))))
        };
        stream::try_unfold((self.clone(), since.into(), watching), next).boxed()
    }

    /// Waits for something after `since`, and gives all that has happened by then, or of a scope the next step of it. It may turn out to be nothing.
    pub async fn next_update(
        &self,
        since: impl Into<Bookmark>,
        watching: impl Into<Watching>,
    ) -> Result<Update> {
        self.require_main("watching")?;
        let (since, watching) = (since.into(), watching.into());
        match watching.author {
            Some(author) => self.notices_within(since, author, &watching, Duration::MAX).await,
            None => self.at(self.next_step(&since.cut).await?).update_since(since, &watching).await,
        }
    }

    /// What has happened after `since`, up to this client's cut. It does not wait.
    pub async fn update_since(&self, since: impl Into<Bookmark>, watching: &Watching) -> Result<Update> {
        self.update_from(since.into(), watching).await
    }

    #[ogv_core::boxed]
    async fn update_from(&self, since: Bookmark, watching: &Watching) -> Result<Update> {
        self.require_main("watching")?;
        if let Some(author) = watching.author {
            return Hearing::new(self, author, &watching.scope, since).look(self).await;
        }
        let exact = self.snapshot().await?;
        let mut update = Update::between(since.cut, exact.token());
        exact.compare_files(&mut update, &watching.scope).await?;
        self.observe(&update.token)?;
        Ok(update)
    }
}
