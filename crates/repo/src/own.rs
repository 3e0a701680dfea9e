//! What happens to one author's edits: as the nodes push it, or between two cuts.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{By, LogFilter, Notices, Subject, Summary, Target};
use ogv_core::{Cut, Fate, FileId, FileView, OpId, RepoPath, Result, Shard, Token, Wanted, WantedConflicts};

use crate::report::{Conflict, Credit};
use crate::{Client, Happened, Listing, Notice, Stream, Update, Watching};

/// An author hears that a decision has removed the lines of so many of its latest operations, in so many files.
const RECENT: usize = 256;

impl Client {
    pub(crate) fn pushed(&self, since: Token, author: OpId, scope: RepoPath) -> Stream<Update> {
        let (client, news) = (self.clone(), self.notices(Subject::Author(author), since.clone()));
        let updates = stream::try_unfold((since, news), move |(since, mut news)| {
            let (client, scope) = (client.clone(), scope.clone());
            async move {
                let Some(heard) = news.try_next().await? else { return Ok(None) };
                let update = client.told(since, author, &scope, heard).await?;
                Ok(Some((update.clone(), (update.token, news))))
            }
        });
        updates.boxed()
    }

    /// What one node has pushed. Other nodes may have more of the same packs, so the token moves only if there are none.
    pub(crate) async fn told(
        &self,
        since: Token,
        author: OpId,
        scope: &RepoPath,
        heard: Notices,
    ) -> Result<Update> {
        self.observe(&heard.cursor.since)?;
        if !heard.is_complete {
            return self.update_since(since, &Watching { scope: scope.clone(), author: Some(author) }).await;
        }
        let token =
            if heard.shards == Shard::all().collect() { heard.cursor.since.clone() } else { since.clone() };
        let (mut update, mut reads, mut decisions) =
            (Update { since, token, ..Update::default() }, BTreeMap::new(), BTreeMap::new());
        let notices = Vec::from_iter(heard.notices.iter().filter(|notice| notice.path.is_within(scope)));
        let deciders = Vec::from_iter(notices.iter().filter_map(|it| Some(&it.decision.as_ref()?.0)));
        // A notice may be newer than its cursor.
        let (mut newest, edits) = (self.token(), notices.iter().map(|notice| &notice.edit));
        newest.packs.extend(edits.chain(deciders.iter().copied()).map(|source| source.receipt.position));
        self.observe(&newest)?;
        let authors = self.authors(Vec::from_iter(deciders.iter().map(|source| source.author))).await?;
        let deciders = BTreeMap::from_iter(deciders.iter().map(|it| (it.edit.op, Credit::of(it, &authors))));
        for notice in notices {
            let (op, path, is_own) = (notice.edit.edit.op, notice.path.clone(), notice.edit.author == author);
            match notice.fate {
                Fate::Open(id) => {
                    reads.entry(notice.file).or_insert_with(Vec::new).push(op);
                    let held = Notice { op, path, happened: Happened::Held, conflict: Some(id), by: None };
                    update.notices.extend((is_own && notice.before.is_none()).then_some(held));
                }
                Fate::Settled(by) if !is_own && notice.decision.as_ref().is_some_and(|it| it.1) => {
                    decisions.entry(notice.file).or_insert_with(Vec::new).push(by.op)
                }
                fate if is_own && notice.before.is_some() => {
                    let by = if let Fate::Settled(by) = fate { deciders.get(&by.op).cloned() } else { None };
                    update.notices.push(Notice {
                        op,
                        path,
                        happened: Happened::Decided,
                        conflict: notice.before,
                        by,
                    });
                }
                _ => {}
            }
        }
        update.notices.dedup_by(|a, b| (a.op, a.happened, a.conflict) == (b.op, b.happened, b.conflict));
        let (views, shown) = self.read_at_one_cut(without_lines(reads, WantedConflicts::Own)).await?;
        let mut opened = BTreeMap::<_, Vec<&FileView>>::new();
        views.iter().for_each(|view| {
            view.conflicts.iter().for_each(|it| opened.entry(it.id).or_default().push(view))
        });
        for (id, files) in opened {
            let conflict = self.outline(id, &files, files.len(), &shown).await?;
            update
                .notices
                .extend(own_places(&conflict, author).filter(|it| it.happened == Happened::Contested));
            update.opened.push(conflict);
        }
        for view in self.read_all(without_lines(decisions, WantedConflicts::Undoing)).await? {
            let traced = view.trace.iter().flat_map(|trace| &trace.edits).map(|edit| edit.source);
            update.notices.extend(removals(&view, author, &traced.collect(), &deciders));
        }
        Ok(update)
    }

    /// Compares the author's conflicts at two cuts, which costs what there are of them.
    pub(crate) async fn compare_own(
        &self,
        update: &mut Update,
        author: OpId,
        scope: &RepoPath,
    ) -> Result<()> {
        let (listing, then) =
            (Listing { scope: scope.clone(), author: Some(author) }, self.at(update.since.clone()));
        let lists =
            [&then, self].map(|client| client.list_conflicts(listing.clone()).try_collect::<Vec<_>>());
        let [before, now] = lists;
        let (before, now, (cut, _)) = futures::try_join!(before, now, then.cut())?;
        let places = |all: &[Conflict]| -> BTreeSet<_> {
            all.iter()
                .flat_map(|it| it.contenders.iter().map(|each| (it.id, each.edit, each.in_tree)))
                .collect()
        };
        let (was, is) = (places(&before), places(&now));
        let held = |places: &BTreeSet<_>| -> BTreeSet<OpId> {
            places.iter().filter(|it: &&(_, ogv_core::EditId, bool)| !it.2).map(|it| it.1.op).collect()
        };
        let (was_held, is_held) = (held(&was), held(&is));
        for conflict in now {
            if conflict.contenders.iter().any(|each| !was.contains(&(conflict.id, each.edit, each.in_tree))) {
                let is_news = |it: &Notice| it.happened == Happened::Contested || !was_held.contains(&it.op);
                update.notices.extend(own_places(&conflict, author).filter(is_news));
                update.opened.push(conflict);
            }
        }
        let own = before.iter().flat_map(|it| it.contenders.iter().map(move |each| (it, each)));
        let decided = Vec::from_iter(own.filter(|(_, each)| {
            each.credit.grant == author && !each.in_tree && !is_held.contains(&each.edit.op)
        }));
        let fates = decided.iter().map(|(conflict, each)| {
            (
                Target::File(conflict.file),
                Wanted { lines: Some(0..0), fates: vec![each.edit.op], ..Wanted::default() },
            )
        });
        let settler = |view: &FileView| {
            view.fates.iter().find_map(|it| if let Fate::Settled(by) = it.1 { Some(by.op) } else { None })
        };
        let settlers = Vec::from_iter(self.read_all(fates.collect()).await?.iter().map(settler));
        let deciders = self.credits(settlers.iter().flatten().copied().collect()).await?;
        for ((conflict, each), by) in decided.into_iter().zip(settlers) {
            let (op, path, by) =
                (each.credit.op, conflict.path.clone(), by.and_then(|op| deciders.get(&op).cloned()));
            update.notices.push(Notice {
                op,
                path,
                happened: Happened::Decided,
                conflict: Some(conflict.id),
                by,
            });
        }
        update.notices.extend(self.removed_since(&cut, author, scope).await?);
        Ok(())
    }

    /// The author's recent operations of which a decision beyond `since` has taken lines out of the tree.
    async fn removed_since(&self, since: &Cut, author: OpId, scope: &RepoPath) -> Result<Vec<Notice>> {
        let by = Some(By { grants: vec![author], vouched: None });
        let recent: Vec<Summary> =
            self.indexed(LogFilter { by, ..LogFilter::default() }).take(RECENT).try_collect().await?;
        let mut files = BTreeMap::<FileId, Vec<OpId>>::new();
        let edits = recent.iter().flat_map(|it| {
            it.files.iter().filter(|(_, path)| path.is_within(scope)).map(|file| (file.0, it.id))
        });
        edits.take(RECENT).for_each(|(file, op)| files.entry(file).or_default().push(op));
        let views = Vec::from_iter(
            self.read_each(without_lines(files, WantedConflicts::Undoing)).await?.into_iter().flatten(),
        );
        let removers = |view: &FileView| -> BTreeSet<_> {
            let gone = view
                .trace
                .iter()
                .flat_map(|trace| &trace.gone)
                .filter(|it| view.source(it.lines.edit).author == author);
            gone.map(|it| it.by).filter(|&by| !since.contains(view.source(by).receipt.position)).collect()
        };
        let mut operations = self
            .by_id(
                views
                    .iter()
                    .flat_map(|view| removers(view).into_iter().map(|by| view.source(by).edit.op))
                    .collect(),
            )
            .await?;
        operations.retain(|_, signed| {
            signed.op.edits().iter().any(|edit| !edit.settles().is_empty() && !edit.hunks().is_empty())
        });
        let deciders = self.credits(operations.into_keys().collect()).await?;
        Ok(views.iter().flat_map(|view| removals(view, author, &removers(view), &deciders)).collect())
    }

    async fn credits(&self, ops: BTreeSet<OpId>) -> Result<BTreeMap<OpId, Credit>> {
        let operations = self.by_id(ops).await?;
        let authors =
            self.authors(Vec::from_iter(operations.values().map(|signed| signed.op.author))).await?;
        let credit = |(id, signed): (OpId, ogv_core::Signed)| {
            (
                id,
                Credit::new(id, authors.get(signed.op.author), signed.op.vouched.as_deref(), signed.op.stamp),
            )
        };
        Ok(operations.into_iter().map(credit).collect())
    }
}

fn without_lines(
    files: BTreeMap<FileId, Vec<OpId>>,
    conflicts: fn(Vec<OpId>) -> WantedConflicts,
) -> Vec<(Target, Wanted)> {
    let read = |(file, ops)| {
        (Target::File(file), Wanted { lines: Some(0..0), conflicts: conflicts(ops), fates: Vec::new() })
    };
    files.into_iter().map(read).collect()
}

/// Where the author's edits stand in a conflict.
fn own_places(conflict: &Conflict, author: OpId) -> impl Iterator<Item = Notice> {
    conflict.contenders.iter().filter(move |each| each.credit.grant == author).map(|each| Notice {
        op: each.credit.op,
        path: conflict.path.clone(),
        happened: if each.in_tree { Happened::Contested } else { Happened::Held },
        conflict: Some(conflict.id),
        by: None,
    })
}

/// The author's operations that have lost lines to someone else's decision, among the edits `by`.
fn removals(
    view: &FileView,
    author: OpId,
    by: &BTreeSet<u32>,
    deciders: &BTreeMap<OpId, Credit>,
) -> Vec<Notice> {
    let gone = view.trace.iter().flat_map(|trace| &trace.gone).filter(|gone| by.contains(&gone.by));
    let pairs = gone.map(|gone| (view.source(gone.lines.edit), view.source(gone.by)));
    let pairs = pairs.filter(|(writer, remover)| writer.author == author && remover.author != author);
    let notice = |(op, decision)| {
        let (path, by) = (view.last_entry.path.clone(), Some(deciders.get(&decision)?.clone()));
        Some(Notice { op, path, happened: Happened::Removed, conflict: None, by })
    };
    BTreeSet::from_iter(pairs.map(|(writer, remover)| (writer.edit.op, remover.edit.op)))
        .into_iter()
        .filter_map(notice)
        .collect()
}
