//! Follows a repository as it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::Fate;
use ogv_core::api::{Changed, FileChanges, Filter, OPERATIONS_PER_CHANGE, OpKind, Subject, Summary, Target};
use ogv_core::{
    Code, ConflictId, ConflictKind, FileId, FileView, OpId, RepoPath, Result, Shard, Token, Wanted,
    WantedConflicts,
};
use serde::{Deserialize, Serialize};

use crate::outcome::files_of;
use crate::report::{Conflict, Credit};
use crate::{Client, Stream, wrong_reply};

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
}

/// Something that happened to an edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The edit's operation.
    pub op: OpId,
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
    /// A decision has taken lines of it out of the tree.
    Removed,
}

impl Update {
    /// An edit that is held, or still landing, has changed nothing. `views` have the fates of the update's operations.
    fn leave_out_held(&mut self, views: &[FileView]) {
        let mut untouched = BTreeSet::new();
        for view in views {
            let Some(ops) = self.ops.get_mut(&view.file) else { continue };
            let those = |is: fn(&Fate) -> bool| {
                BTreeSet::from_iter(view.fates.iter().filter(|(_, fate)| is(fate)).map(|(edit, _)| edit.op))
            };
            let out = those(|fate| matches!(fate, Fate::Open(_) | Fate::Pending(_) | Fate::Withdrawn));
            let applied = those(|fate| *fate == Fate::Applied);
            let is_whole = (1..OPERATIONS_PER_CHANGE).contains(&ops.len());
            ops.retain(|by| !out.contains(&by.op) || applied.contains(&by.op));
            untouched.extend((is_whole && ops.is_empty()).then_some(view.file));
        }
        self.changed.retain(|it| it.before != it.after || !untouched.contains(&it.file));
    }

    /// Whether it has no news.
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

    /// As [`Client::watch`], perhaps for one author's edits alone. The nodes then push each notice, and one who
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
        let watching = watching.into();
        let Some(author) = watching.author else {
            return self.at(self.wait_past(since.clone()).await?).update_since(since, &watching).await;
        };
        let heard = self.notices(Subject::Author(author), since.clone()).try_next().await?;
        let client = self.live();
        client.observe(&since)?;
        client.take_in(&heard.ok_or_else(wrong_reply)?)?;
        client.update_since(since, &watching).await
    }

    /// What has happened after `since`, up to this client's cut. It does not wait.
    pub async fn update_since(&self, since: Token, watching: &Watching) -> Result<Update> {
        let exact = self.snapshot().await?;
        let mut update = Update { since, token: exact.token(), ..Update::default() };
        match watching.author {
            Some(author) => {
                let notices = exact.happened(author, update.since.clone(), Shard::all().collect()).await?;
                update = exact.told(update, author, &watching.scope, notices).await?;
            }
            None => exact.compare_files(&mut update, &watching.scope).await?,
        }
        self.observe(&update.token)?;
        Ok(update)
    }

    async fn compare_files(&self, update: &mut Update, scope: &RepoPath) -> Result<()> {
        let changes: Vec<FileChanges> =
            self.changes(update.since.clone(), scope.clone()).try_collect().await?;
        let filter = Filter { scope: Some(scope.clone()), ..Filter::default() };
        let log: Vec<Summary> = self.log_since(update.since.clone(), filter).try_collect().await?;
        let mut touched = self.touched(&log).await?;
        let mut known =
            BTreeMap::from_iter(log.into_iter().map(|it| (it.id, (it.author, it.vouched, it.stamp))));
        // A claim that has just ended may have been saved long before.
        let older = changes
            .iter()
            .flat_map(|file| &file.operations)
            .map(|(op, _)| *op)
            .filter(|op| !known.contains_key(op));
        let older = self.by_id(older.collect()).await?;
        known.extend(older.into_iter().map(|(id, it)| (id, (it.op.author, it.op.vouched, it.op.stamp))));
        let authors = self.authors(Vec::from_iter(known.values().map(|it| it.0))).await?;
        for FileChanges { changed, operations } in changes {
            let ops = Vec::from_iter(operations.iter().rev().map(|(op, _)| *op));
            let credit =
                |op: &OpId| Credit::new(*op, authors.get(known[op].0), known[op].1.as_deref(), known[op].2);
            update.ops.insert(changed.file, ops.iter().map(credit).collect());
            touched.insert(changed.file, ops);
            update.changed.push(changed);
        }
        let read = |(file, ops): (FileId, Vec<OpId>)| {
            // A file that nobody has touched can still lose its path.
            let conflicts =
                if ops.is_empty() { WantedConflicts::Outline } else { WantedConflicts::Naming(ops.clone()) };
            (Target::File(file), Wanted { lines: Some(0..0), conflicts, fates: ops })
        };
        // A part may name a file that no claim has listed yet, and so is not found.
        let mut views = Vec::new();
        for view in self.read_each(touched.into_iter().map(read).collect()).await? {
            match view {
                Err(error) if error.code == Code::NotFound => {}
                view => views.push(view?),
            }
        }
        let mut opened = BTreeMap::<_, Vec<_>>::new();
        for view in &views {
            let open = view.conflicts.iter().filter(|it| it.kind != ConflictKind::PendingChange);
            open.for_each(|conflict| opened.entry(conflict.id).or_default().push(view));
        }
        for (id, files) in opened {
            let conflict = self.outline(id, &files, files.len(), &update.token).await?;
            let paths = files.iter().map(|view| &view.last_entry.path);
            let is_moved = |view: &&FileView| update.ops.contains_key(&view.file);
            if paths.chain(&conflict.paths).any(|path| path.is_within(scope)) || files.iter().any(is_moved) {
                update.opened.push(conflict);
            }
        }
        update.leave_out_held(&views);
        Ok(())
    }

    /// The operations of `log` on each file. What is held changes no file, so only the log tells of it.
    async fn touched(&self, log: &[Summary]) -> Result<BTreeMap<FileId, Vec<OpId>>> {
        let mut touched = BTreeMap::<_, Vec<_>>::new();
        for summary in log {
            summary.files.iter().for_each(|(file, _)| touched.entry(*file).or_default().push(summary.id));
        }
        let voids = log.iter().filter(|it| it.kind == OpKind::Void).map(|void| self.change_of(void.id));
        for change in future::try_join_all(Vec::from_iter(voids)).await? {
            for signed in &change.operations {
                files_of(signed).for_each(|file| touched.entry(file).or_default().push(signed.id));
            }
        }
        Ok(touched)
    }
}
