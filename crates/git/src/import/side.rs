//! A commit that was made beside others that are already in. Its change is replayed on the files as they
//! stand, as far as it fits. The exact commit that ends the stretch puts right whatever did not.

use ogv_core::{Entry, FileId, RepoPath, Result};
use ogv_edit::{About, Draft};

use super::files::Known;
use super::stretch::{Touched, has_text, is_text, path_of};
use super::weave::Weave;
use super::{DRAFT_BYTES, Importer};
use crate::source::{Change, Commit, Version};

impl Importer<'_> {
    pub(super) async fn side_commit(&mut self, commit: &Commit, about: &About) -> Result<()> {
        let parent = self.git.tree(commit.parents.first().copied())?;
        let changes = self.git.changes(parent, commit.tree)?;
        self.report.note(self.git, &changes)?;
        let mut changes = changes.files;
        if commit.parents.len() > 1 {
            changes = self.made_by_merge(commit, changes)?;
        }
        let changes = self.git.with_moves(changes)?;

        let mut targets = Vec::with_capacity(changes.len());
        for change in &changes {
            targets.push(self.target(change).await?);
        }
        self.touch(targets.iter().flatten().copied().collect()).await?;

        // Two of the commit's paths can lead to one file, and a draft takes one change to each.
        let mut drafted = std::collections::BTreeSet::new();
        let (mut draft, mut bytes, start) = (Draft::new(), 0, self.outbox.signed());
        for (change, file) in changes.iter().zip(targets) {
            bytes += match (file, change) {
                (Some(file), _) if drafted.insert(file) => self.replay(&mut draft, commit, file, change)?,
                (None, Change { before: None, after: Some(new) }) => self.create(&mut draft, new)?,
                _ => 0,
            };
            if bytes > DRAFT_BYTES && !draft.is_empty() {
                self.sign_side(std::mem::take(&mut draft), about).await?;
                bytes = 0;
            }
        }
        if !draft.is_empty() || self.outbox.signed() == start {
            self.sign_side(draft, about).await?;
        }
        Ok(())
    }

    /// Leaves out what a merge took from its other parents, whose own commits have made those changes.
    fn made_by_merge(&self, commit: &Commit, changes: Vec<Change>) -> Result<Vec<Change>> {
        let mut own = Vec::new();
        for change in changes {
            let Some(after) = &change.after else { continue };
            let blobs = self.parent_blobs(commit, &after.entry.path, None)?;
            own.extend((!blobs.contains(&after.blob)).then_some(change));
        }
        Ok(own)
    }

    /// The file that a change is to, unless it has been deleted.
    async fn target(&mut self, change: &Change) -> Result<Option<FileId>> {
        let file = match change {
            Change { before: Some(old), .. } => match self.stretch.named.get(&old.entry.path) {
                Some(&file) => Some(file),
                None => self.owner(&old.entry.path).await?,
            },
            Change { before: None, after } => after.as_ref().and_then(|new| self.holder(&new.entry.path)),
        };
        Ok(file.filter(|&file| match self.stretch.files.get(&file) {
            Some(touched) => touched.known.view.entry.is_some(),
            None => self.files.path(file).is_some() || change.before.is_none(),
        }))
    }

    /// The file that has a path now, if any.
    fn holder(&self, path: &RepoPath) -> Option<FileId> {
        let is_there = |file: &FileId| match self.stretch.files.get(file) {
            Some(touched) => touched.known.view.entry.as_ref().is_some_and(|entry| entry.path == *path),
            None => true,
        };
        self.stretch.named.get(path).copied().into_iter().chain(self.files.occupant(path)).find(is_there)
    }

    /// Returns the size of what it read.
    fn replay(&mut self, draft: &mut Draft, commit: &Commit, id: FileId, change: &Change) -> Result<usize> {
        let size = match (&change.before, &change.after) {
            (Some(old), Some(new)) if old.blob == new.blob => 0,
            (old, Some(new)) => self.replay_content(draft, commit, id, old.as_ref(), new)?,
            (_, None) => 0,
        };
        let is_taken = change.after.as_ref().is_some_and(|new| self.holder(&new.entry.path).is_some());
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        let (Some(old), Some(own), None) = (&change.before, &file.known.view.entry, &file.diverged) else {
            return Ok(size);
        };
        let entry = change.after.as_ref().map(|Version { entry: new, .. }| Entry {
            path: if new.path == old.entry.path || is_taken { &own.path } else { &new.path }.clone(),
            mode: if new.mode == old.entry.mode { own.mode } else { new.mode },
        });
        file.path = entry.as_ref().map(|entry| entry.path.clone());
        self.stretch.named.extend(change.after.as_ref().filter(|_| !is_taken).map(|new| (path_of(new), id)));
        match entry {
            Some(entry) => draft.restore(&file.known.view, entry)?,
            None => draft.delete(&file.known.view)?,
        }
        Ok(size)
    }

    fn replay_content(
        &mut self,
        draft: &mut Draft,
        commit: &Commit,
        id: FileId,
        old: Option<&Version>,
        new: &Version,
    ) -> Result<usize> {
        let parents = self.texts(&self.parent_blobs(commit, &new.entry.path, old.map(|old| old.blob))?)?;
        let bytes = self.git.blob(new.blob)?;
        let (size, file) = (bytes.len(), self.stretch.files.get_mut(&id).expect("it was touched"));
        if file.known.view.entry.is_none() || (file.diverged.is_some() && file.before.is_none()) {
            return Ok(0);
        }
        if has_text(&file.known.view) && is_text(&bytes) {
            let weave = file.weave.get_or_insert_with(|| Weave::new(&file.known.view));
            draft.splice_pieces(&file.known.view, weave.replay(&parents, &(new.blob, bytes)))?;
            (file.drafted, file.known.blob) = (weave.text(), None);
        } else if file.diverged.is_none() {
            file.write(draft, bytes)?;
            file.known.blob = Some(new.blob);
        }
        Ok(size)
    }

    async fn sign_side(&mut self, draft: Draft, about: &About) -> Result<()> {
        let sealed = self.outbox.seal(draft, about, Draft::seal_unstaged)?;
        for view in self.predict(&sealed) {
            let (file, path) = (view.file, view.entry.as_ref().map(|entry| entry.path.clone()));
            self.stretch.named.extend(path.clone().map(|path| (path, file)));
            self.stretch.files.insert(file, Touched::new(Known { view, blob: None }, None, path));
        }
        self.outbox.follow(sealed).await
    }
}
