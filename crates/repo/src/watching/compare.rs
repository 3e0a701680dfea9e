//! What has happened within a scope between two cuts: the files that changed, by whom, and the new conflicts.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Changed, FileChanges, Filter, OpKind, SetFacts, Subject, Summary, Target};
use ogv_core::{
    Code, ConflictId, ConflictKind, Entry, Fate, FileId, FileView, OpId, RepoPath, Result, Shard, Step,
    Wanted, WantedConflicts,
};
use ogv_transport::PARALLEL;

use crate::landing::operations::id_of;
use crate::report::Credit;
use crate::{Snapshot, Update};

/// Some operations on each file.
type ByFile = BTreeMap<FileId, BTreeSet<OpId>>;

/// The operations of a view's fates that have an edit whose fate passes `is`.
fn those(view: &FileView, is: fn(&Fate) -> bool) -> BTreeSet<OpId> {
    view.fates.iter().filter(|(_, fate)| is(fate)).map(|(edit, _)| edit.op).collect()
}

/// Whether these are all the files of a held change. To ask for the others costs more the older the cut is, so a watcher
/// that has fallen behind would fall further.
fn are_all_of_a_change(id: ConflictId, files: &[&FileView], log: &BTreeMap<OpId, Summary>) -> bool {
    let change = files[0].conflict(id).and_then(|it| it.change.as_ref()).filter(|it| it.attempts.len() == 1);
    let own = change.and_then(|it| log.get(&it.age.first)).filter(|it| it.kind != OpKind::Publish);
    own.is_some_and(|own| own.files.iter().all(|(file, _)| files.iter().any(|it| it.file == *file)))
}

impl Snapshot {
    /// Fills in `update`, whose later cut is this client's.
    pub(crate) async fn compare_files(&self, update: &mut Update, scope: &RepoPath) -> Result<()> {
        let (then, filter) =
            (self.at(update.since.clone()), Filter { scope: Some(scope.clone()), ..Filter::default() });
        let (changes, log, notices) = futures::try_join!(
            self.changes(update.since.clone(), scope.clone()).try_collect::<Vec<_>>(),
            self.log_since(update.since.clone(), filter).try_collect::<Vec<_>>(),
            self.happened(Subject::Scope(scope.clone()), update.since.clone(), Shard::all().collect()),
        )?;
        let mut edited = ByFile::new();
        for FileChanges { changed, operations } in &changes {
            edited.insert(changed.file, operations.iter().map(|(op, _)| *op).collect());
        }
        // The nodes name only a file's latest operations.
        for summary in log.iter().filter(|it| it.kind != OpKind::Staged) {
            for (file, _) in &summary.files {
                edited.entry(*file).and_modify(|ops| _ = ops.insert(summary.id));
            }
        }
        let mut touched = edited.clone();
        for notice in notices.iter().filter(|it| matches!(it.fate, Fate::Open(_))) {
            touched.entry(notice.file).or_default().insert(notice.edit.edit.op);
        }
        let log = BTreeMap::from_iter(log.into_iter().map(|it| (it.id, it)));
        // What the earlier cut has is a claim that has just ended, or has been stored again by a retry.
        let older =
            edited.iter().map(|(file, ops)| (*file, ops.iter().copied().filter(|op| !log.contains_key(op))));
        let older = ByFile::from_iter(older.map(|(file, ops)| (file, ops.collect())));
        let (mut views, earlier, credits) = futures::try_join!(
            self.with_fates(&touched, WantedConflicts::Naming),
            then.with_fates(&older, |_| WantedConflicts::None),
            self.credits(edited.values().flatten().copied().collect(), &log),
        )?;
        // All the conflicts of a file that has moved into the scope are new there.
        let is_within = |place: &Option<Entry>| place.as_ref().map(|it| it.path.is_within(scope));
        let has_come =
            |it: &&Changed| (is_within(&it.before), is_within(&it.after)) == (Some(false), Some(true));
        let arrived = changes.iter().map(|it| &it.changed).filter(has_come);
        let arrived = arrived.filter(|it| views.get(&it.file).is_some_and(|view| view.open_conflicts > 0));
        let arrived = ByFile::from_iter(arrived.map(|it| (it.file, touched[&it.file].clone())));
        views.extend(self.with_fates(&arrived, |_| WantedConflicts::Outline).await?);
        let ([_, unpublished], [published_then, _]) =
            futures::try_join!(self.listing_claims(&edited, &views), then.listing_claims(&older, &earlier))?;
        for FileChanges { changed, .. } in changes {
            let (all, view) = (&edited[&changed.file], views.get(&changed.file));
            // An edit that is held, settled or still landing has changed nothing. Nor has one that was in the tree before.
            let is_out = |fate: &Fate| !matches!(fate, Fate::Applied | Fate::Quiet(_));
            let applied = |view: &FileView| those(view, |fate| *fate == Fate::Applied);
            let mut idle = view.map(|view| &those(view, is_out) - &applied(view)).unwrap_or_default();
            let had = earlier.get(&changed.file).map(applied).unwrap_or_default();
            let taken_back = &idle & &had;
            idle.extend(had.into_iter().chain(all & &unpublished).chain(all & &published_then));
            let ops = &(all - &idle) | &taken_back;
            if ops.is_empty() && !self.differs_from(&then, &changed).await? {
                continue;
            }
            let mut ops = Vec::from_iter(ops.iter().map(|op| credits[op].clone()));
            ops.sort_by_key(|by| (by.stamp, by.op));
            let mut named = BTreeSet::new();
            ops.retain(|by| named.insert(by.op));
            update.ops.insert(changed.file, ops);
            update.changed.push(changed);
        }
        let mut opened = BTreeMap::<_, Vec<_>>::new();
        for view in views.values() {
            let retried =
                earlier.get(&view.file).map(|view| those(view, |fate| !matches!(fate, Fate::Pending(_))));
            let waits = |id| notices.iter().any(|it| it.file == view.file && it.fate == Fate::Open(id));
            let is_news = |conflict: &&ogv_core::Conflict| {
                let mut ops = conflict.contenders.iter().map(|each| view.source(each.source).edit.op);
                let is_new =
                    |op| touched[&view.file].contains(&op) && !retried.iter().any(|it| it.contains(&op));
                conflict.kind != ConflictKind::PendingChange
                    && (ops.any(is_new) || waits(conflict.id) || arrived.contains_key(&view.file))
            };
            view.conflicts.iter().filter(is_news).for_each(|it| opened.entry(it.id).or_default().push(view));
        }
        let (token, log) = (&update.token, &log);
        let outlines = opened.into_iter().map(|(id, files)| async move {
            match are_all_of_a_change(id, &files, log) {
                true => self.outline(id, &files, files.len(), token).await,
                false => self.outline_from_some(id, &files, files.len(), token, true).await,
            }
        });
        update.opened = stream::iter(Vec::from_iter(outlines)).buffered(PARALLEL).try_collect().await?;
        Ok(())
    }

    /// The files with no lines, and the fates of their operations. Those that do not exist here are left out.
    async fn with_fates(
        &self,
        files: &ByFile,
        conflicts: fn(Vec<OpId>) -> WantedConflicts,
    ) -> Result<BTreeMap<FileId, FileView>> {
        let read = |(file, ops): (&FileId, &BTreeSet<OpId>)| {
            let fates = Vec::from_iter(ops.iter().copied());
            (Target::File(*file), Wanted { lines: Some(0..0), conflicts: conflicts(fates.clone()), fates })
        };
        let views =
            self.read_each(files.iter().filter(|(_, ops)| !ops.is_empty()).map(read).collect()).await?;
        let found =
            views.into_iter().filter(|view| !view.as_ref().is_err_and(|it| it.code == Code::NotFound));
        found.map(|view| view.map(|view| (view.file, view))).collect()
    }

    /// The claims that only list edits of a file and so have no fate there: those that count, and those that do not.
    async fn listing_claims(
        &self,
        edited: &ByFile,
        views: &BTreeMap<FileId, FileView>,
    ) -> Result<[BTreeSet<OpId>; 2]> {
        let listing =
            views.values().filter_map(|view| Some(edited.get(&view.file)? - &those(view, |_| true)));
        let listing = Vec::from_iter(BTreeSet::from_iter(listing.flatten()));
        let sets = future::try_join_all(Vec::from_iter(listing.iter().map(|&op| self.set(op)))).await?;
        let (mut published, mut others) = (BTreeSet::new(), BTreeSet::new());
        for (op, set) in listing.into_iter().zip(sets) {
            let Some(SetFacts { age: Some(_), steps, .. }) = set else { continue };
            let counts = !steps.is_empty() && steps.iter().all(|(step, _)| *step == Step::Publish);
            if counts { &mut published } else { &mut others }.insert(op);
        }
        Ok([published, others])
    }

    /// Each under the id that its landing gave, though it may be a part or a later attempt.
    async fn credits(
        &self,
        ops: BTreeSet<OpId>,
        log: &BTreeMap<OpId, Summary>,
    ) -> Result<BTreeMap<OpId, Credit>> {
        let is_whole = |op: &OpId| log.get(op).is_some_and(|it| it.kind != OpKind::Staged);
        let (plain, others): (BTreeSet<_>, _) = ops.into_iter().partition(is_whole);
        let plain =
            plain.into_iter().map(|op| (op, op, log[&op].author, log[&op].vouched.clone(), log[&op].stamp));
        let mut all = Vec::from_iter(plain);
        for (op, signed) in self.by_id(others).await? {
            let whole = id_of(&self.head_with(signed.clone()).await?);
            all.push((op, whole, signed.op.author, signed.op.vouched, signed.op.stamp));
        }
        let authors = self.authors(Vec::from_iter(all.iter().map(|it| it.2))).await?;
        let credit = |(op, whole, author, vouched, stamp): (_, _, _, Option<String>, _)| {
            (op, Credit::new(whole, authors.get(author), vouched.as_deref(), stamp))
        };
        Ok(all.into_iter().map(credit).collect())
    }

    async fn differs_from(&self, then: &Snapshot, changed: &Changed) -> Result<bool> {
        if changed.before != changed.after {
            return Ok(true);
        }
        let [before, now] =
            [then, self].map(|client| client.read(Target::File(changed.file), Wanted::default()));
        let (before, now) = futures::try_join!(before, now)?;
        Ok((before.lines.text, before.lines.blob) != (now.lines.text, now.lines.blob))
    }
}
