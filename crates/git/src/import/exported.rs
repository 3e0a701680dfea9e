//! Exports that come back, once Git has merged them.
//!
//! Their changes are in ogv already, and people may have gone on from them or taken them back. So they are not
//! imported. Instead, what Git has done to a file is measured from the exported version.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use gix::ObjectId;
use ogv_core::api::Target;
use ogv_core::{Code, OpId, Result, Token, Wanted};
use ogv_edit::{Grain, merge};

use super::Importer;
use super::combine::{Snapshot, pick};
use super::owners::last_holder;
use super::stretch::{Touched, path_of};
use crate::export::trailers::{cut_of_export, exports_in, operations_of};
use crate::remote;
use crate::source::{Change, Commit, Git, Version};

/// One file in an export, and in the imported commit that the export was built on.
pub(super) struct Exported {
    pub commit: ObjectId,
    pub base: Option<Version>,
    pub version: Option<Version>,
    /// It is no export, but a side commit that an interrupted import has brought, and that people have built on.
    pub is_left_over: bool,
}

impl Importer<'_> {
    /// Notes this commit if it is an export from this repository, whose changes are here. Returns whether so.
    pub(super) async fn note_export(&mut self, commit: &Commit) -> Result<bool> {
        let repository = self.client.signer().repository;
        let is_listed = || {
            let exports = match &mut self.exports {
                Some(exports) => exports,
                unread => unread
                    .insert(exports_in(self.git, repository, self.tip)?.into_iter().map(|it| it.0).collect()),
            };
            Ok(exports.contains(&commit.id))
        };
        let Some((cut, _)) = cut_of_export(commit, repository, is_listed)? else { return Ok(false) };
        let cut = self.cut_here(cut);
        // Operations that came in a bundle are in other packs.
        if cut.is_none() && !self.has_all(operations_of(commit)).await? {
            return Ok(false);
        }
        for (earlier, cut) in std::mem::take(&mut self.passed) {
            let is_within = commit.parents.contains(&earlier) || self.git.is_ancestor(earlier, commit.id)?;
            self.passed.extend((!is_within).then_some((earlier, cut)));
        }
        self.export = cut.clone().or(self.export.take());
        self.passed.push((commit.id, cut));
        Ok(true)
    }

    /// False if there are none.
    async fn has_all(&self, ops: Vec<OpId>) -> Result<bool> {
        let found = try_join_all(ops.iter().map(|&op| remote::has(self.client, op))).await?;
        Ok(!found.is_empty() && !found.contains(&false))
    }

    /// A cluster that was restored from a backup has the same packs.
    pub(super) fn cut_here(&self, cut: Token) -> Option<Token> {
        self.cut.covers(&cut.packs).then(|| Token { cluster: self.client.token().cluster, ..cut })
    }

    /// Brings the files that an export has changed into the stretch. Without its cut, they are found by their paths.
    pub(super) async fn absorb(&mut self, export: ObjectId, cut: Option<Token>) -> Result<()> {
        let base = self.last.map(|last| self.git.merge_base(last, export)).transpose()?.flatten();
        let changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(export))?)?.files;
        let changes = if cut.is_some() { changes } else { self.git.with_moves(changes)? };
        let paths = changes.iter().flat_map(|change| &change.after).map(path_of);
        let reads = paths.map(|path| (Target::Path(path), Wanted { lines: Some(0..0), ..Wanted::default() }));
        let reader = cut.clone().map_or(self.client.clone(), |cut| self.client.at(cut));
        let mut views = reader.read_each(reads.collect()).await?.into_iter();
        self.find_owners(&changes).await?;
        let (mut left, mut arrived) = (Vec::new(), Vec::new());
        for Change { before, after } in changes {
            let owner = match &before {
                Some(old) => self.owner(&old.entry.path).await?,
                None => None,
            };
            left.extend(owner.zip(before));
            let Some(new) = after else { continue };
            let file = match views.next().expect("each was read") {
                _ if cut.is_none() && owner.is_some() => owner,
                Ok(view) => Some(view.file),
                Err(error) if error.code != Code::NotFound => return Err(error),
                Err(_) if cut.is_none() => last_holder(self.client, &new.entry.path).await?,
                Err(_) => None,
            };
            arrived.extend(file.map(|file| (file, new)));
        }
        self.touch(BTreeSet::from_iter(left.iter().chain(&arrived).map(|(file, _)| *file))).await?;
        let earlier =
            self.stretch.files.values().flat_map(|file| &file.exported).filter(|it| !it.is_left_over);
        for earlier in BTreeSet::from_iter(earlier.map(|it| it.commit)) {
            if self.git.is_ancestor(earlier, export)? {
                self.stretch
                    .files
                    .values_mut()
                    .for_each(|file| file.exported.retain(|it| it.commit != earlier));
            }
        }
        for (id, old) in left {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            (file.path, file.is_diverged) = (None, true);
            file.exported.push(Exported {
                commit: export,
                base: Some(old),
                version: None,
                is_left_over: false,
            });
        }
        for (id, new) in arrived {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            let base = file.exported.pop_if(|it| it.commit == export).and_then(|it| it.base);
            self.stretch.named.insert(path_of(&new), id);
            (file.path, file.is_diverged) = (Some(path_of(&new)), true);
            file.exported.push(Exported { commit: export, base, version: Some(new), is_left_over: false });
        }
        Ok(())
    }
}

impl Touched {
    pub fn is_left_over(&self) -> bool {
        self.exported.iter().any(|it| it.is_left_over)
    }

    /// The last version that both Git and ogv have had: the last exact commit's, with what exports have brought.
    pub fn shared(&self, git: &Git) -> Result<Snapshot> {
        self.exported
            .iter()
            .try_fold(git.snapshot(self.before.as_ref())?, |shared, it| it.merged_with(git, shared))
    }
}

impl Exported {
    fn merged_with(&self, git: &Git, imported: Snapshot) -> Result<Snapshot> {
        let (old, exported) = (git.snapshot(self.base.as_ref())?, git.snapshot(self.version.as_ref())?);
        let (Some(old), Some(imported), Some((entry, bytes))) = (old, imported, &exported) else {
            return Ok(exported);
        };
        let path = pick(&old.0.path, &imported.0.path, &entry.path).unwrap_or(&entry.path).clone();
        let mode = *pick(&old.0.mode, &imported.0.mode, &entry.mode).unwrap_or(&entry.mode);
        let merged =
            merge(&old.1, &imported.1, bytes, Grain::Apart).map_or_else(|| bytes.clone(), Into::into);
        Ok(Some((ogv_core::Entry { path, mode }, merged)))
    }
}
