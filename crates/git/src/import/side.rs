//! A commit that was made beside others that are already in. Its change is replayed on the files as they
//! stand, as far as it fits. The exact commit that ends the stretch puts right whatever did not.

use std::collections::{BTreeSet, VecDeque};

use ogv_core::{Entry, FileId, FileView, Result};
use ogv_edit::{About, Draft};

use super::blame::{Blame, has_text, is_text};
use super::importer::{DRAFT_BYTES, Importer};
use super::lines;
use super::touched::{Touched, path_of};
use crate::source::{Change, Commit, Version};

impl Importer<'_> {
    /// `changes` are from its first parent.
    pub(super) async fn side_commit(
        &mut self,
        commit: &Commit,
        mut changes: Vec<Change>,
        about: &About,
    ) -> Result<()> {
        if commit.parents.len() > 1 {
            changes = self.made_by_merge(commit, changes)?;
        }
        let changes = self.git.with_moves(changes)?;

        let versions = changes.iter().flat_map(|change| &change.after);
        self.stretch.versions.extend(versions.map(|new| (path_of(new), new.clone())));
        self.find_owners(&changes).await?;
        let mut targets = Vec::with_capacity(changes.len());
        for change in &changes {
            targets.push(self.target(change).await?);
        }
        self.touch(targets.iter().flatten().copied().collect()).await?;

        // The exact commit will hold these.
        let added = changes.iter().filter(|it| it.before.is_none()).flat_map(|it| &it.after);
        let repeated = self.repeated_files(added.collect()).await?;

        // Two of the commit's paths can lead to one file, and a draft takes one change to each.
        let mut drafted = BTreeSet::new();
        let (mut draft, mut bytes, start) = (Draft::new(), 0, self.outbox.signed());
        let (mut todo, mut put_off) = (VecDeque::from_iter(changes.iter().zip(targets)), 0);
        while let Some((change, file)) = todo.pop_front() {
            // Another of its changes may clear the way, as when a file becomes a directory.
            let is_new =
                |new: &&Version| change.before.as_ref().is_none_or(|old| old.entry.path != new.entry.path);
            if change.after.as_ref().filter(is_new).is_none_or(|new| self.is_free(&new.entry.path, file)) {
                put_off = 0;
            } else if put_off < todo.len() {
                todo.push_back((change, file));
                put_off += 1;
                continue;
            }
            bytes += match (file, change) {
                (Some(file), _) if drafted.insert(file) => self.replay(&mut draft, commit, file, change)?,
                (None, Change { before: None, after: Some(new) })
                    if self.is_free(&new.entry.path, None)
                        && !repeated.contains(&new.entry.path)
                        && self.in_other_parents(commit, new)?.is_empty() =>
                {
                    self.create(&mut draft, new)?
                }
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
            let others = self.in_other_parents(commit, after)?;
            own.extend(others.iter().all(|other| other.blob != after.blob).then_some(change));
        }
        Ok(own)
    }

    /// What a merge's parents after the first have at a file's path. If one has a file there, this is no new one.
    fn in_other_parents(&self, commit: &Commit, file: &Version) -> Result<Vec<Version>> {
        let find = |&parent| self.git.find(self.git.tree(Some(parent))?, &file.entry.path);
        commit.parents.iter().skip(1).map(find).filter_map(Result::transpose).collect()
    }

    /// The file that a change is to, unless it has been deleted.
    async fn target(&mut self, change: &Change) -> Result<Option<FileId>> {
        let file = match change {
            Change { before: Some(old), .. } => match self.stretch.named.get(&old.entry.path) {
                Some(&file) => Some(file),
                None => self.owner(&old.entry.path).await?,
            },
            Change { before: None, .. } => None,
        };
        Ok(file.filter(|&file| match self.stretch.files.get(&file) {
            Some(touched) => touched.known.view.entry.is_some(),
            None => self.files.path(file).is_some(),
        }))
    }

    /// Returns the size of what it read. A file that only shares a path with the commit's is left alone.
    fn replay(&mut self, draft: &mut Draft, commit: &Commit, id: FileId, change: &Change) -> Result<usize> {
        let Some(old) = &change.before else { return Ok(0) };
        let parent = self.blame_in(commit.parents[0], old)?;
        if !lines::is_related(&self.stretch.files[&id].known.blame, &parent)
            && is_text(&self.git.blob(old.blob)?)
        {
            return Ok(0);
        }
        let size = match &change.after {
            Some(new) if new.blob != old.blob && !self.stretch.files[&id].is_left_over() => {
                self.replay_content(draft, id, parent, new)?
            }
            _ => 0,
        };
        let is_taken = change.after.as_ref().is_some_and(|Version { entry: Entry { path, .. }, .. }| {
            self.files.standing_at(path).is_some() || !self.is_free(path, Some(id))
        });
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        let (Some(own), false) = (&file.known.view.entry, file.is_diverged) else {
            // The merge will move it, and must know where Git has taken it.
            if let Some(new) =
                change.after.as_ref().filter(|new| file.is_diverged && new.entry.path != old.entry.path)
            {
                file.path = Some(path_of(new));
                self.stretch.named.insert(path_of(new), id);
            }
            return Ok(size);
        };
        let entry = change.after.as_ref().map(|Version { entry: new, .. }| Entry {
            path: if new.path == old.entry.path || is_taken { &own.path } else { &new.path }.clone(),
            mode: if new.mode == old.entry.mode { own.mode } else { new.mode },
        });
        file.path = entry.as_ref().map(|entry| entry.path.clone());
        self.stretch.named.extend(change.after.as_ref().filter(|_| !is_taken).map(|new| (path_of(new), id)));
        self.files.stands(id, Some(own), entry.as_ref());
        match entry {
            Some(entry) => draft.restore(&file.known.view, entry)?,
            None => draft.delete(&file.known.view)?,
        }
        Ok(size)
    }

    fn replay_content(
        &mut self,
        draft: &mut Draft,
        id: FileId,
        first: Blame,
        new: &Version,
    ) -> Result<usize> {
        let parents =
            Some(self.parents_of(new)?).filter(|parents| parents.len() > 1).unwrap_or_else(|| vec![first]);
        let (after, file) = (self.traced(new)?, &self.stretch.files[&id]);
        let size = after.bytes.len();
        if file.known.view.entry.is_none() || file.is_diverged && file.before.is_none() {
            return Ok(size);
        }
        if file.known.goes_by_lines_to(&after) {
            // Where both sides have made the same change, the first keeps it.
            if file.known.view.lines.text != after.bytes {
                self.write(draft, id, lines::replay(&file.known.text(), &parents, &after), Some(new))?;
            }
        } else if !file.is_diverged && !has_peoples_content(&file.start.view) {
            self.write(draft, id, after, Some(new))?;
        }
        Ok(size)
    }

    pub(super) async fn sign_side(&mut self, draft: Draft, about: &About) -> Result<()> {
        let sealed = self.outbox.seal(draft, about, Draft::seal_unstaged)?;
        for known in self.predict(&sealed) {
            let (file, path) = (known.view.file, known.view.last_entry.path.clone());
            self.stretch.named.insert(path.clone(), file);
            self.stretch.files.insert(file, Touched::new(known, None, Some(path)));
        }
        self.outbox.follow(sealed).await
    }
}

/// The exact commit may have to hold a binary that replaces this, and could not put it back.
fn has_peoples_content(view: &FileView) -> bool {
    !has_text(view) && view.gaps.iter().any(|run| view.source(run.edit).vouched.is_none())
}
