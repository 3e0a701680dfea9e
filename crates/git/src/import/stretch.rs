//! The commits from one exact commit to the next, and the files that they touch.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gix::ObjectId;
use ogv_core::{Edit, FileId, FileView, RepoPath, Result};
use ogv_edit::predict;
use ogv_edit::{Draft, Sealed, is_binary, is_blob};

use super::Importer;
use super::combine::holds;
use super::files::Known;
use super::weave::{Text, Weave};
use crate::remote;
use crate::source::{Commit, Version};

const READS_AT_ONCE: usize = 32;

#[derive(Default)]
pub(super) struct Stretch {
    pub files: BTreeMap<FileId, Touched>,
    /// The paths that side commits have given to files.
    pub named: BTreeMap<RepoPath, FileId>,
}

pub(super) struct Touched {
    pub known: Known,
    /// The file in the last exact commit.
    pub before: Option<Version>,
    /// Its path in Git's terms, after the side commits so far.
    pub path: Option<RepoPath>,
    /// Its view when the stretch began, if people had made that differ from `before`.
    pub diverged: Option<FileView>,
    pub weave: Option<Weave>,
    /// The bytes that the open draft gives it.
    pub drafted: Bytes,
}

pub(super) fn is_text(bytes: &[u8]) -> bool {
    !is_binary(bytes) && !is_blob(bytes, bytes.len() as u64)
}

pub(super) fn has_text(view: &FileView) -> bool {
    view.lines.blob.is_none() && is_text(&view.lines.text)
}

impl Touched {
    pub fn new(known: Known, before: Option<Version>, path: Option<RepoPath>) -> Self {
        Self { known, before, path, diverged: None, weave: None, drafted: Bytes::new() }
    }

    /// Drafts new bytes by a plain diff, which ends the weave.
    pub fn write(&mut self, draft: &mut Draft, bytes: Bytes) -> Result<()> {
        (self.weave, self.drafted) = (None, bytes.clone());
        draft.write(&self.known.view, bytes)
    }
}

impl Importer<'_> {
    /// The file that has one of Git's paths, or was the last to have it.
    pub(super) async fn owner(&mut self, path: &RepoPath) -> Result<Option<FileId>> {
        let (git, tree) = (self.git, self.tree);
        self.files.owner(self.client, path, |path| Ok(git.find(tree, path)?.is_some())).await
    }

    /// Brings files into the stretch.
    pub(super) async fn touch(&mut self, mut wanted: BTreeSet<FileId>) -> Result<()> {
        wanted.retain(|file| !self.stretch.files.contains_key(file));
        let (client, cached) =
            (self.client, Vec::from_iter(wanted.iter().map(|&file| self.files.take(file))));
        let read = |(file, cached)| async move {
            match cached {
                Some(known) => Ok(known),
                None => remote::view(client, file).await.map(|view| Known { view, blob: None }),
            }
        };
        let reads = stream::iter(wanted.into_iter().zip(cached)).map(read).buffered(READS_AT_ONCE);
        for mut known in reads.try_collect::<Vec<Known>>().await? {
            let file = known.view.file;
            let before =
                self.files.path(file).map(|path| self.git.find(self.tree, path)).transpose()?.flatten();
            let mut same = false;
            if let Some(Version { entry, blob }) = &before {
                if known.blob != Some(*blob) {
                    known.blob = holds(&known.view, &self.git.blob(*blob)?).then_some(*blob);
                }
                same = known.blob.is_some() && known.view.entry.as_ref() == Some(entry);
            }
            let (diverged, path) = ((!same).then(|| known.view.clone()), before.as_ref().map(path_of));
            self.stretch.files.insert(file, Touched { diverged, ..Touched::new(known, before, path) });
        }
        Ok(())
    }

    /// Brings the views up to what was signed, and returns the files that it creates.
    pub(super) fn predict(&mut self, sealed: &Sealed) -> Vec<FileView> {
        let mut created = Vec::new();
        for (id, edit) in sealed.edits() {
            created.extend(predict::created(id, edit));
            let Some(file) = self.stretch.files.get_mut(&edit.file(id)) else { continue };
            predict::apply(&mut file.known.view, id, edit, &file.drafted);
            if let (Some(weave), Edit::Content { .. }, [_, ..]) = (&mut file.weave, edit, edit.hunks()) {
                weave.learn(&file.known.view);
            }
        }
        created
    }

    /// The versions at `path` in those of the commit's parents that have one, where the first parent's
    /// is `first`, if that is given.
    pub(super) fn parent_blobs(
        &self,
        commit: &Commit,
        path: &RepoPath,
        first: Option<ObjectId>,
    ) -> Result<Vec<ObjectId>> {
        let mut blobs = Vec::from_iter(first);
        for &parent in &commit.parents[blobs.len()..] {
            blobs.extend(self.git.find(self.git.tree(Some(parent))?, path)?.map(|version| version.blob));
        }
        Ok(blobs)
    }

    /// Reads the blobs that are text.
    pub(super) fn texts(&self, blobs: &[ObjectId]) -> Result<Vec<Text>> {
        let mut texts =
            blobs.iter().map(|&blob| Ok((blob, self.git.blob(blob)?))).collect::<Result<Vec<_>>>()?;
        texts.retain(|(_, bytes)| is_text(bytes));
        Ok(texts)
    }
}

pub(super) fn path_of(version: &Version) -> RepoPath {
    version.entry.path.clone()
}
