//! A key that is limited to paths changes only files that are under them, at the time when its edits come to count.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::{Body, Edit, EditId, FileId, Limits, Listing, OpId, RepoPath, Result, Signed, fail};
use ogv_view::Snapshot;

use crate::ingest::rights::{Context, fetch};
use crate::query::Query;

pub struct PathCheck<'a> {
    pub query: &'a Query,
    pub context: Context<'a>,
    pub name: &'a str,
    pub limits: Limits,
    pub now: Snapshot,
}

impl PathCheck<'_> {
    /// Files may have moved since an edit was saved, so what lists or publishes it answers for it again.
    pub async fn of(&self, signed: &Signed) -> Result<()> {
        self.edits(signed, |_| true)?;

        let mut parts = match &signed.op.body {
            Body::Publish(parts) => parts.clone(),
            Body::Claim(claim) => claim.lists.iter().map(|Listing { op, .. }| *op).collect(),
            _ => Vec::new(),
        };
        parts.dedup();
        let of_part = |part: &Signed| {
            if part.op.author != signed.op.author && signed.op.claim().is_none() {
                fail!(Forbidden, "the key of {:?} may publish only its own parts", self.name);
            }
            self.edits(part, |edit| signed.op.claim().is_none_or(|claim| claim.lists(edit)))
        };
        let (beside, mut stored): (Vec<OpId>, Vec<OpId>) =
            parts.into_iter().partition(|id| self.context.beside.contains_key(id));
        beside.iter().try_for_each(|id| of_part(&self.context.beside[id]))?;
        while !stored.is_empty() {
            let fetched = fetch(self.query, &stored, self.context).await?;
            stored.drain(..fetched.len());
            fetched.iter().try_for_each(of_part)?;
        }
        Ok(())
    }

    fn edits(&self, signed: &Signed, counts: impl Fn(EditId) -> bool) -> Result<()> {
        for (id, edit) in (0..).map(|index| EditId { op: signed.id, index }).zip(signed.op.edits()) {
            if !counts(id) {
                continue;
            }
            edit.entry().map_or(Ok(()), |entry| self.place(&entry.path))?;
            // Others' new files will follow a note.
            edit.leads_to().map_or(Ok(()), |to| self.path(&to))?;
            if !matches!(edit, Edit::Create { .. }) {
                self.place(&self.present_path(edit.file(id))?)?;
            }
            if let Edit::Name { settles, keeps, .. } = edit
                && !(settles.is_empty() && keeps.is_empty())
            {
                let names = self.context.live.watch(self.context.live.view.name_edits(edit.file(id)))?;
                let restored = restored(&names, settles, keeps).filter_map(|it| names.get(&it)?.entry());
                restored.into_iter().try_for_each(|entry| self.place(&entry.path))?;
            }
        }
        Ok(())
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
        let above = path.directories().find(|it| !self.limits.may_write(it) && is_file(it));
        above.map_or(Ok(()), |above| self.path(&above))
    }

    fn path(&self, path: &RepoPath) -> Result<()> {
        if self.limits.may_write(path) { Ok(()) } else { Err(self.limits.refusal(self.name, path)) }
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
