//! Where a pick puts a new file, if its directory has another name in the tree that takes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use ogv_core::api::{Listed, Target};
use ogv_core::{Edit, FileId, FileView, OpId, RepoPath, Result, Signed};
use ogv_edit::branch::{Sides, WorkEdit};

use super::at::if_found;
use super::pick::Changes;
use super::renewed::Renewals;
use crate::history::log::no_lines;
use crate::{Left, Snapshot};

/// How many files of a directory are asked where they are.
const NEIGHBOURS: usize = 64;

impl Snapshot {
    /// Has each new path of the changes of `op` follow the files that were beside it. Gives those whose neighbours are apart here.
    pub(super) async fn place_beside(&self, op: OpId, changes: &mut Changes) -> Result<Vec<Left>> {
        let (mut homes, mut left) = (BTreeMap::new(), Vec::new());
        let mut renewals = Renewals::in_tree(self);
        if !changes.values().any(|it| it.changes_name()) {
            return Ok(left);
        }
        let Some(source) = self.tree_before(op).await? else { return Ok(left) };
        let reads = Vec::from_iter(changes.keys().map(|file| (Target::File(*file), no_lines())));
        for (Sides { base, ours }, here) in changes.values_mut().zip(self.read_each(reads).await?) {
            let here = if_found(here)?.and_then(|it| it.entry);
            let is_here = |path: &RepoPath| here.as_ref().is_some_and(|it| it.path == *path);
            if let Some(new) = ours.as_mut().filter(|it| it.entry.is_some()) {
                let path = new.last_entry.path.clone();
                if is_here(&path)
                    || base.as_ref().is_some_and(|old| old.entry.is_some() && old.last_entry.path == path)
                {
                    continue;
                }
                if let Some(directory) = self.put_in_home(new, &source, &mut homes, &mut renewals).await? {
                    let reason = format!(
                        "the other files of {directory:?} are in several directories here; move it to one"
                    );
                    left.push(Left { path, line: None, reason });
                }
            }
            // A move or a delete starts from where the file is here, if that differs only by its directory's name.
            if let Some(old) = base.as_mut().filter(|it| it.entry.is_some() && !is_here(&it.last_entry.path))
            {
                let mut beside = old.clone();
                self.put_in_home(&mut beside, &source, &mut homes, &mut renewals).await?;
                let home = &beside.last_entry.path;
                if *home != old.last_entry.path
                    && (here.is_some() || Box::pin(self.has_at(home, old, &source, &mut renewals)).await?)
                {
                    *old = beside;
                }
            }
        }
        Ok(left)
    }

    /// Whether a file of `source`, whose id this tree lacks, is at `home` here and not at its own path.
    async fn has_at(
        &self,
        home: &RepoPath,
        view: &FileView,
        source: &Snapshot,
        renewals: &mut Renewals<'_>,
    ) -> Result<bool> {
        if let Some(earlier) = renewals.earlier(view.file).await? {
            return Ok(earlier.last_entry.path == *home);
        }
        // An empty file has no line to tell it from the pick of another.
        let may_be_another =
            view.total_lines == 0 && source.file(Target::Path(home.clone())).await?.is_some();
        Ok(!may_be_another
            && !self.has_own_file(&view.last_entry.path, source).await?
            && self.has_own_file(home, source).await?)
    }

    /// Whether a file is at `path` that `source` does not have, there or elsewhere.
    async fn has_own_file(&self, path: &RepoPath, source: &Snapshot) -> Result<bool> {
        let Some(file) = self.file(Target::Path(path.clone())).await? else { return Ok(false) };
        Ok(source.file(Target::File(file)).await?.is_none())
    }

    /// `None` if it is deleted or unknown.
    async fn file(&self, target: Target) -> Result<Option<FileId>> {
        Ok(if_found(self.read(target, no_lines()).await)?.filter(|it| it.entry.is_some()).map(|it| it.file))
    }

    /// Gives a file of `source` its path in this tree, or else gives the directory whose files are apart here.
    async fn put_in_home(
        &self,
        view: &mut FileView,
        source: &Snapshot,
        homes: &mut BTreeMap<RepoPath, Vec<RepoPath>>,
        renewals: &mut Renewals<'_>,
    ) -> Result<Option<RepoPath>> {
        for directory in Vec::from_iter(view.last_entry.path.directories()).into_iter().rev() {
            if !homes.contains_key(&directory) {
                homes.insert(directory.clone(), self.homes_of(&directory, source, renewals).await?);
            }
            match &homes[&directory][..] {
                [] => continue,
                [home] => view.last_entry.path = view.last_entry.path.moved(&directory, home),
                _ => return Ok(Some(directory)),
            }
            view.entry = Some(view.last_entry.clone());
            break;
        }
        Ok(None)
    }

    /// The tree that a change was made on.
    async fn tree_before(&self, op: OpId) -> Result<Option<Snapshot>> {
        let (main, signed) = (self.on_main(), self.operation(op).await?);
        let Some((of, edit)) = signed.op.branch().zip(WorkEdit::of(&signed, 0)) else {
            return Ok(main.cuts_around(main.change_of(op).await?.id).await?.into_iter().next());
        };
        let Some(then) = self.as_left_by(&[edit]).await? else { return Ok(None) };
        let first = self.works_of_change(&signed).await?.first().map_or(op, |it| it.id);
        let branch =
            main.at_packs(&main.packs_before(main.counts_from(first).await?).await?).following(&of.name)?;
        // Its base stands in for a branch that has moved nothing, or that has no tree here.
        let moves = |it: &Arc<Signed>| {
            it.op.body.written().iter().any(|it| matches!(it, Edit::Name { .. }) && it.entry().is_some())
        };
        match branch.branch_at().await {
            Ok(at) if at.branch().works().iter().any(moves) => Ok(Some(branch)),
            Err(error) if error.retryable() => Err(error),
            _ => Ok(Some(then.base)),
        }
    }

    /// The directories of this tree that stand for one of `source`.
    async fn homes_of(
        &self,
        directory: &RepoPath,
        source: &Snapshot,
        renewals: &mut Renewals<'_>,
    ) -> Result<Vec<RepoPath>> {
        let listed: Vec<Listed> = source.list(directory.clone(), true).take(NEIGHBOURS).try_collect().await?;
        let files = Vec::from_iter(listed.into_iter().filter_map(|it| Some((it.file?.0, it.path))));
        let reads = Vec::from_iter(files.iter().map(|it| (Target::File(it.0), no_lines())));
        let mut homes = BTreeSet::new();
        for (view, (file, path)) in self.read_each(reads).await?.into_iter().zip(files) {
            let view = match if_found(view)? {
                None => Box::pin(renewals.earlier(file)).await?,
                found => found,
            };
            let (entry, rest) = (view.and_then(|it| it.entry), &path.0[directory.0.len()..]);
            let home =
                entry.as_ref().filter(|_| !rest.is_empty()).and_then(|it| it.path.0.strip_suffix(rest));
            homes.extend(home.map(RepoPath::new));
        }
        Ok(if homes.contains(directory) { vec![directory.clone()] } else { Vec::from_iter(homes) })
    }
}
