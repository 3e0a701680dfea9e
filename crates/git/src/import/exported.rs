//! Exports that come back, once Git has merged them.
//!
//! Their changes are in ogv already, and people may have gone on from them or taken them back. So they are not
//! imported. Instead, what Git has done to a file is measured from the exported version.

use std::collections::BTreeSet;

use gix::ObjectId;
use ogv_core::api::Target;
use ogv_core::{Code, Result, Token, Wanted};
use ogv_edit::{Grain, merge};

use super::Importer;
use super::combine::{Snapshot, pick};
use super::stretch::{Touched, path_of};
use crate::export::trailers::{cut_of_export, exports_in};
use crate::source::{Change, Commit, Git, Version};

/// One file in an export, and in the imported commit that the export was built on.
pub(super) struct Exported {
    pub base: Option<Version>,
    pub version: Option<Version>,
    /// It is no export, but a side commit that an interrupted import has brought, and that people have built on.
    pub is_left_over: bool,
}

impl Importer<'_> {
    /// The cut at which this commit's files are, if it is an export from this repository.
    pub(super) fn as_export(&mut self, commit: &Commit) -> Result<Option<Token>> {
        let repository = self.client.signer().repository;
        let is_listed = || {
            let exports = match &mut self.exports {
                Some(exports) => exports,
                unread => unread
                    .insert(exports_in(self.git, repository, self.tip)?.into_iter().map(|it| it.0).collect()),
            };
            Ok(exports.contains(&commit.id))
        };
        Ok(cut_of_export(commit, repository, is_listed)?.and_then(|(cut, _)| self.cut_here(cut)))
    }

    /// A cluster that was restored from a backup has the same packs.
    pub(super) fn cut_here(&self, cut: Token) -> Option<Token> {
        self.cut.covers(&cut.packs).then(|| Token { cluster: self.client.token().cluster, ..cut })
    }

    /// Brings the files that an export has changed into the stretch.
    pub(super) async fn absorb(&mut self, export: ObjectId, cut: Token) -> Result<()> {
        let base = self.last.map(|last| self.git.merge_base(last, export)).transpose()?.flatten();
        let changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(export))?)?.files;
        let paths = changes.iter().flat_map(|change| &change.after).map(path_of);
        let reads = paths.map(|path| (Target::Path(path), Wanted { lines: Some(0..0), ..Wanted::default() }));
        let mut views = self.client.at(cut).read_each(reads.collect()).await?.into_iter();
        self.find_owners(&changes).await?;
        let (mut left, mut arrived) = (Vec::new(), Vec::new());
        for Change { before, after } in changes {
            if let Some(old) = before {
                left.extend(self.owner(&old.entry.path).await?.map(|file| (file, old)));
            }
            match after.map(|new| (views.next().expect("each was read"), new)) {
                Some((Ok(view), new)) => arrived.push((view.file, new)),
                Some((Err(error), _)) if error.code != Code::NotFound => return Err(error),
                _ => {}
            }
        }
        self.touch(BTreeSet::from_iter(left.iter().chain(&arrived).map(|(file, _)| *file))).await?;
        self.stretch.files.values_mut().for_each(|file| _ = file.exported.take_if(|it| !it.is_left_over));
        for (id, old) in left {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            (file.path, file.is_diverged, file.exported) =
                (None, true, Some(Exported { base: Some(old), version: None, is_left_over: false }));
        }
        for (id, new) in arrived {
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            let base = file.exported.take().and_then(|it| it.base);
            self.stretch.named.insert(path_of(&new), id);
            (file.path, file.is_diverged, file.exported) =
                (Some(path_of(&new)), true, Some(Exported { base, version: Some(new), is_left_over: false }));
        }
        Ok(())
    }
}

impl Touched {
    pub fn is_left_over(&self) -> bool {
        self.exported.as_ref().is_some_and(|it| it.is_left_over)
    }

    /// The last version that both Git and ogv have had: the last exact commit's, with what an export has brought.
    pub fn shared(&self, git: &Git) -> Result<Snapshot> {
        let Some(Exported { base, version, .. }) = &self.exported else {
            return git.snapshot(self.before.as_ref());
        };
        let [old, imported, exported] = [base, &self.before, version].map(|it| git.snapshot(it.as_ref()));
        let (old, imported, exported) = (old?, imported?, exported?);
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
