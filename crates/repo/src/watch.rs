//! Follows a repository as it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Changed, Conflicted, Filter, OpKind};
use ogv_core::{ConflictId, FileId, OpId, RepoPath, Result, Token};
use serde::{Deserialize, Serialize};

use crate::report::{Conflict, Credit};
use crate::{Client, Listing, Stream};

/// The least time between two looks, so that a busy repository gives larger updates rather than more.
pub(crate) const PACE: Duration = Duration::from_millis(50);

/// What to watch.
#[derive(Clone, Debug, Default)]
pub struct Watching {
    pub scope: RepoPath,
    /// Only what happens to this grant's edits.
    pub author: Option<OpId>,
}

/// What happened between two cuts.
#[derive(Clone, Debug, Default)]
pub struct Update {
    pub since: Token,
    /// Watching from this goes on with no gap.
    pub token: Token,
    /// By ascending file.
    pub changed: Vec<Changed>,
    /// Who changed each of those files, oldest first.
    pub ops: BTreeMap<FileId, Vec<Credit>>,
    /// Those of the changed files that have open conflicts, in outline.
    pub conflicts: Vec<Conflicted>,
    /// The conflicts that have opened or gained a contender, in outline.
    pub opened: Vec<Conflict>,
    /// With an author: what has happened to its edits.
    pub notices: Vec<Notice>,
}

/// Something that happened to an edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub op: OpId,
    pub path: RepoPath,
    pub happened: Happened,
    pub conflict: Option<ConflictId>,
    /// The decision, if one did it.
    pub by: Option<Credit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happened {
    /// It is out of the tree, in a conflict.
    Held,
    /// It is in the tree, and another edit contends with it.
    Contested,
    /// It was held, and is no longer in a conflict.
    Decided,
    /// A decision has taken lines of it out of the tree.
    Removed,
}

impl Update {
    pub fn is_empty(&self) -> bool {
        self.changed.is_empty() && self.opened.is_empty() && self.notices.is_empty()
    }
}

impl From<RepoPath> for Watching {
    fn from(scope: RepoPath) -> Self {
        Self { scope, author: None }
    }
}

impl Client {
    /// Every change within `scope` after `since`. It waits out outages, and ends only at a final error.
    pub fn watch(&self, since: Token, scope: RepoPath) -> Stream<Update> {
        self.watch_for(since, scope.into())
    }

    /// As [`Client::watch`], perhaps for one author's edits alone.
    pub fn watch_for(&self, since: Token, watching: Watching) -> Stream<Update> {
        let client = self.with_timeout(Duration::MAX);
        let updates = stream::try_unfold(since, move |since| {
            let (client, watching) = (client.clone(), watching.clone());
            async move {
                let (update, ()) =
                    futures::join!(client.next_update(since, watching), tokio::time::sleep(PACE));
                let token = update.as_ref().map_err(Clone::clone)?.token.clone();
                update.map(|update| Some((update, token)))
            }
        });
        updates.try_filter(|update| future::ready(!update.is_empty())).boxed()
    }

    /// Waits a few seconds at most for anything after `since`.
    pub async fn next_update(&self, since: Token, watching: impl Into<Watching>) -> Result<Update> {
        let watching = watching.into();
        let token = self.wait_past(since.clone()).await?;
        self.at(token).update_since(since, &watching).await
    }

    /// What has happened after `since`, up to this client's cut. It does not wait.
    pub async fn update_since(&self, since: Token, watching: &Watching) -> Result<Update> {
        let (exact, Watching { scope, author }) = (self.snapshot().await?, watching.clone());
        let mut update = Update { since: since.clone(), token: exact.token(), ..Update::default() };
        let filter = Filter { scope: Some(scope.clone()), ..Filter::default() };
        let mut ops: Vec<_> = exact.log_since(since.clone(), filter).try_collect().await?;
        if ops.is_empty() {
            return Ok(update);
        }
        ops.reverse();
        let authors = self.authors(Vec::from_iter(ops.iter().map(|op| op.author))).await?;
        let mut decisions = BTreeMap::new();
        for op in &ops {
            let credit = Credit::new(op.id, authors.get(op.author), op.vouched.as_deref(), op.stamp);
            for (file, _) in &op.files {
                update.ops.entry(*file).or_default().push(credit.clone());
                decisions.extend((op.kind == OpKind::Decision).then(|| (*file, credit.clone())));
            }
        }
        let listing = Listing { scope: scope.clone(), author };
        let before: Vec<Conflict> =
            self.at(since.clone()).list_conflicts(listing.clone()).try_collect().await?;
        let now: Vec<Conflict> = exact.list_conflicts(listing).try_collect().await?;
        let places = |all: &[Conflict]| -> BTreeSet<_> {
            all.iter()
                .flat_map(|it| it.contenders.iter().map(|each| (it.id, each.edit, each.in_tree)))
                .collect()
        };
        let (was, is) = (places(&before), places(&now));
        for conflict in now {
            let new = conflict
                .contenders
                .iter()
                .filter(|each| !was.contains(&(conflict.id, each.edit, each.in_tree)));
            let own = new.clone().filter(|each| Some(each.credit.grant) == author);
            update.notices.extend(own.map(|each| Notice {
                op: each.edit.op,
                path: conflict.path.clone(),
                happened: if each.in_tree { Happened::Contested } else { Happened::Held },
                conflict: Some(conflict.id),
                by: None,
            }));
            if new.count() > 0 {
                update.opened.push(conflict);
            }
        }
        let held = BTreeSet::from_iter(is.iter().filter(|(.., in_tree)| !in_tree).map(|(_, edit, _)| *edit));
        for conflict in &before {
            let own =
                conflict.contenders.iter().filter(|each| Some(each.credit.grant) == author && !each.in_tree);
            update.notices.extend(own.filter(|each| !held.contains(&each.edit)).map(|each| Notice {
                op: each.edit.op,
                path: conflict.path.clone(),
                happened: Happened::Decided,
                conflict: Some(conflict.id),
                by: decisions.get(&conflict.file).cloned(),
            }));
        }
        if author.is_none() {
            update.changed = exact.changed(since, scope.clone()).try_collect().await?;
            update.conflicts = exact.conflicted(scope, None).try_collect().await?;
            let changed = &update.changed;
            update
                .conflicts
                .retain(|each| changed.binary_search_by_key(&each.view.file, |it| it.file).is_ok());
        }
        self.observe(&update.token)?;
        Ok(update)
    }
}
