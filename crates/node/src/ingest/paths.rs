//! Which paths an operation may change, at the time when its edits come to count: those that its key is limited to, and
//! none that is protected unless it is a merge.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ogv_core::api::{Reading, Target};
use ogv_core::branch::{only_by_a_merge, scope_in_words};
use ogv_core::{
    Body, Code, Cut, Edit, EditId, Fate, FileId, Limits, Listing, Manner, OpId, RepoPath, Result, Signed,
    Wanted, fail,
};
use ogv_view::{Catalog, Guard, Snapshot};

use crate::ingest::OwnClients;
use crate::ingest::rights::{Context, fetch};
use crate::ingest::work_paths::paths_of_work;
use crate::query::Query;

/// What an operation's paths are held against.
pub struct Bounds {
    limits: Limits,
    guard: Option<Arc<Guard>>,
    is_trial: bool,
}

struct PathCheck<'a> {
    query: &'a Query,
    context: Context<'a>,
    author: OpId,
    bounds: Bounds,
    now: Snapshot,
    /// Some file has had a guarded path, or may get one.
    was_guarded: AtomicBool,
}

impl Bounds {
    /// For an operation that is new.
    pub fn of(catalog: &Catalog, signed: &Signed) -> Self {
        let writes_main = match &signed.op.body {
            Body::Edits(_) | Body::Staged(_) | Body::Publish(_) => true,
            Body::Claim(claim) => claim.driver.merging().is_none(),
            _ => false,
        };
        Self {
            limits: catalog.limits(signed.op.author),
            guard: catalog.guard().filter(|_| writes_main).cloned(),
            is_trial: false,
        }
    }

    /// For history. No gate has seen its merges here, and no driver its steps.
    pub fn of_imported(guard: Option<&Arc<Guard>>, signed: &Signed) -> Self {
        let is_free = matches!(signed.op.body, Body::Part(_) | Body::Branch(_));
        Self { limits: Limits::default(), guard: guard.filter(|_| !is_free).cloned(), is_trial: false }
    }

    /// For history whose earlier operations are not saved either. So a part answers for itself, and so does the creation
    /// of a file that is unknown here.
    pub fn on_trial(guard: Option<&Arc<Guard>>, signed: &Signed) -> Self {
        let is_free = matches!(signed.op.body, Body::Branch(_));
        Self { limits: Limits::default(), guard: guard.filter(|_| !is_free).cloned(), is_trial: true }
    }

    pub fn are_none(&self) -> bool {
        self.limits.write.is_none() && self.guard.is_none()
    }

    /// Work that its key could never merge would hold up all others on its branch, and no merge checks a release line.
    pub async fn check_work(
        self,
        work: &Arc<Signed>,
        clients: &OwnClients,
        context: Context<'_>,
    ) -> Result<()> {
        let Context { live, beside, token, .. } = context;
        let main =
            clients.under(live, OpId::default()).at((*live.snapshot(token, false).await?.token).clone());
        let paths = paths_of_work(&main, work, beside.values().cloned().collect()).await?;
        let name = live.view.catalog().name(work.op.author).unwrap_or_default();
        paths
            .iter()
            .find(|it| !self.limits.may_write(it))
            .map_or(Ok(()), |it| Err(self.limits.refusal(&name, it)))
    }

    /// Gives the packs that the operation must rest on. If a file has left a protected path, no cut may have a later
    /// edit of it without that move.
    pub async fn check(self, signed: &Signed, query: &Query, context: Context<'_>) -> Result<Cut> {
        let now = context.live.snapshot(context.token, false).await?;
        let check = PathCheck {
            query,
            context,
            author: signed.op.author,
            bounds: self,
            now,
            was_guarded: false.into(),
        };
        check.of(signed).await?;
        Ok(if check.was_guarded.into_inner() { check.now.token.packs.clone() } else { Cut::default() })
    }
}

impl PathCheck<'_> {
    /// Files may have moved since an edit was saved, so what lists or publishes it answers for it again.
    async fn of(&self, signed: &Signed) -> Result<()> {
        self.edits(signed, |_| true).await?;
        let mut others = match &signed.op.body {
            Body::Publish(parts) => parts.clone(),
            Body::Claim(claim) => claim.lists.iter().map(|Listing { op, .. }| *op).collect(),
            Body::Step { claim, .. } if self.bounds.guard.is_some() => vec![*claim],
            Body::Hold(held) => {
                return held.iter().try_for_each(|it| self.path(&self.present_path(it.file)?));
            }
            _ => return Ok(()),
        };
        others.dedup();
        let (beside, mut stored): (Vec<OpId>, Vec<OpId>) =
            others.into_iter().partition(|id| self.context.beside.contains_key(id));
        for id in beside {
            self.named(signed, &self.context.beside[&id]).await?;
        }
        if self.bounds.is_trial {
            let mut found = self.query.locate(&stored, &self.now.token, false).await.into_iter();
            stored.retain(|_| matches!(found.next(), Some(Ok(Some(_)))));
        }
        while !stored.is_empty() {
            let fetched = Box::pin(fetch(self.query, &stored, self.context)).await?;
            stored.drain(..fetched.len());
            for other in &fetched {
                self.named(signed, other).await?;
            }
        }
        Ok(())
    }

    async fn named(&self, by: &Signed, other: &Signed) -> Result<()> {
        match &by.op.body {
            Body::Step { .. } if other.op.claim().is_some() => Box::pin(self.of(other)).await,
            Body::Publish(_) if other.op.author != self.author && self.bounds.limits.write.is_some() => {
                fail!(Forbidden, "the key of {:?} may publish only its own parts", self.name())
            }
            _ => self.edits(other, |edit| by.op.claim().is_none_or(|claim| claim.lists(edit))).await,
        }
    }

    async fn edits(&self, signed: &Signed, counts: impl Fn(EditId) -> bool) -> Result<()> {
        for (index, edit) in (0..).zip(signed.op.edits()) {
            let id = EditId { op: signed.id, index };
            if counts(id)
                && let Err(refusal) = self.edit(edit.file(id), edit)
                && !(refusal.code == Code::Behind && self.bounds.is_trial)
                && !(refusal.code == Code::Forbidden
                    && Box::pin(self.is_an_admins_drop(edit.file(id), edit)).await?)
            {
                return Err(refusal);
            }
        }
        Ok(())
    }

    fn edit(&self, file: FileId, edit: &Edit) -> Result<()> {
        let live = self.context.live;
        edit.entry().map_or(Ok(()), |entry| self.place(&entry.path))?;
        // Others' new files will follow a note.
        edit.leads_to().map_or(Ok(()), |to| self.path(&to))?;
        if matches!(edit, Edit::Create { .. }) {
            return Ok(());
        }
        if let Some(guard) = &self.bounds.guard
            && !live.watch(live.view.is_clear_of(guard, file))?
        {
            self.was_guarded.store(true, Relaxed);
        } else if self.bounds.limits.write.is_none() {
            return Ok(());
        }
        self.place(&self.present_path(file)?)?;
        if let Edit::Name { settles, keeps, .. } = edit
            && !(settles.is_empty() && keeps.is_empty())
        {
            let names = live.watch(live.view.name_edits(file))?;
            let restored = restored(&names, settles, keeps).filter_map(|it| names.get(&it)?.entry());
            restored.into_iter().try_for_each(|entry| self.place(&entry.path))?;
        }
        Ok(())
    }

    /// Conflicts from before a rule must be able to close. So an admin may give up what is not in the tree.
    async fn is_an_admins_drop(&self, file: FileId, edit: &Edit) -> Result<bool> {
        let live = self.context.live;
        let is_admin = live.view.catalog().author(self.author).is_some_and(|it| it.grant.admin);
        if !(is_admin && edit.hunks().is_empty()) || matches!(edit, Edit::Create { .. }) {
            return Ok(false);
        }
        let fates = edit.settles().iter().chain(edit.keeps()).map(|it| it.op).collect();
        let wanted = Wanted { lines: Some(0..0), fates, ..Wanted::default() };
        let reading = Reading { target: Target::File(file), wanted, known: None };
        let answer = self.query.some_files(live, self.context.token, &[reading]).await?.remove(0)?;
        let view = answer.head();
        let is_applied = |edit: &EditId| {
            view.fates.contains(&(*edit, Fate::Applied))
                || *edit == view.source(view.named_by).edit && view.entry.is_some()
        };
        Ok(match edit {
            // A decision over a path names its holder again.
            Edit::Name { change: Some(change), terms, .. } if change.entry.is_some() => {
                view.in_tree && change.entry == view.entry && terms.manner == Manner::Plain
            }
            Edit::Name { change: Some(_), .. } => !view.in_tree && !view.last_entry.is_note(),
            _ => edit.keeps().iter().all(is_applied) && !edit.settles().iter().any(is_applied),
        })
    }

    fn present_path(&self, file: FileId) -> Result<RepoPath> {
        let Context { live, beside, .. } = self.context;
        let created = beside.get(&file.0.op).and_then(|it| it.op.edits().get(file.0.index as usize)?.entry());
        match (live.view.whereabouts(file, &RepoPath::default(), &self.now), created) {
            (Ok((path, _)), _) if !path.0.is_empty() => Ok(path),
            (_, Some(entry)) => Ok(entry.path.clone()),
            _ => {
                fail!(Behind, "this node does not know the path of a file that the operation changes"; "try again")
            }
        }
    }

    /// A file at `path` would also push out one that has the path of any directory above it.
    fn place(&self, path: &RepoPath) -> Result<()> {
        let is_file =
            |it: &RepoPath| self.context.live.view.resolve(&Target::Path(it.clone()), &self.now).is_ok();
        self.path(path)?;
        let above = path.directories().find(|it| !self.bounds.limits.may_write(it) && is_file(it));
        above.map_or(Ok(()), |above| self.path(&above))
    }

    fn path(&self, path: &RepoPath) -> Result<()> {
        if !self.bounds.limits.may_write(path) {
            return Err(self.bounds.limits.refusal(&self.name(), path));
        }
        let Some(protected) = self.bounds.guard.as_ref().and_then(|guard| guard.over(path)) else {
            return Ok(());
        };
        if self.context.is_import {
            let protected = scope_in_words(protected);
            fail!(Forbidden, "it changes {path:?}, and {protected} is protected"; "to take it unreviewed, give --override-rules");
        }
        Err(only_by_a_merge(path, protected))
    }

    fn name(&self) -> String {
        self.context.live.view.catalog().name(self.author).unwrap_or_default()
    }
}

/// The edits that may come to name a file by a decision: those that it keeps and, for each that it settles, the one
/// that that replaced, its rivals, and what it had settled.
fn restored<'a>(
    names: &'a BTreeMap<EditId, Edit>,
    settles: &'a [EditId],
    keeps: &'a [EditId],
) -> impl Iterator<Item = EditId> {
    let slot = |edit: &Edit| {
        if let Edit::Name { change: Some(change), .. } = edit { Some(change.spends) } else { None }
    };
    let settled = settles.iter().filter_map(|id| names.get(id));
    let freed = BTreeSet::from_iter(settled.clone().filter_map(slot));
    let rivals = names.iter().filter(|(_, edit)| slot(edit).is_some_and(|it| freed.contains(&it)));
    let mut found = Vec::from_iter(rivals.map(|(id, _)| *id));
    found.extend(freed.iter().chain(settled.flat_map(Edit::settles)));
    found.into_iter().filter(|id| !settles.contains(id)).chain(keeps.iter().copied())
}
