//! Follows a repository as it changes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Changed, Subject};
use ogv_core::{ConflictId, FileId, OpId, RepoPath, Result, Shard, Token};
use serde::{Deserialize, Serialize};

use crate::report::{Conflict, Credit};
use crate::{BranchEvent, Snapshot, Stream};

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
    /// Watching from this goes on with no gap.
    pub token: Token,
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

    /// As [`Snapshot::watch`], perhaps for one author's edits alone. The nodes then push each notice, and one who
    /// goes on from an update's token may hear some again.
    pub fn watch_for(&self, since: Token, watching: Watching) -> Stream<Update> {
        let client = self.live().with_timeout(Duration::MAX);
        let updates = match watching.author {
            Some(author) => client.pushed(since, author, watching.scope),
            None => {
                let next = move |since| {
                    let (client, watching) = (client.clone(), watching.clone());
                    async move {
                        let (update, ()) =
                            futures::join!(client.next_update(since, watching), tokio::time::sleep(PACE));
                        update.map(|update| Some((update.clone(), update.token)))
                    }
                };
                stream::try_unfold(since, next).boxed()
            }
        };
        updates.try_filter(|update| future::ready(!update.is_empty())).boxed()
    }

    /// Waits for something after `since`, and gives all that has happened by then. It may turn out to be nothing.
    pub async fn next_update(&self, since: Token, watching: impl Into<Watching>) -> Result<Update> {
        self.require_main("watching")?;
        let watching = watching.into();
        let Some(author) = watching.author else {
            return self.at(self.wait_past(since.clone()).await?).update_since(since, &watching).await;
        };
        self.notices(Subject::Author(author), since.clone()).try_next().await?;
        let client = self.live();
        client.observe(&since)?;
        client.update_since(since, &watching).await
    }

    /// What has happened after `since`, up to this client's cut. It does not wait.
    #[ogv_core::boxed]
    pub async fn update_since(&self, since: Token, watching: &Watching) -> Result<Update> {
        self.require_main("watching")?;
        let exact = self.snapshot().await?;
        let mut update = Update { since, token: exact.token(), ..Update::default() };
        match watching.author {
            Some(author) => {
                let notices = exact
                    .happened(Subject::Author(author), update.since.clone(), Shard::all().collect())
                    .await?;
                update = exact.told(update, author, &watching.scope, notices, None).await?;
            }
            None => exact.compare_files(&mut update, &watching.scope).await?,
        }
        self.observe(&update.token)?;
        Ok(update)
    }
}
