//! A commit that descends from all that is already in. It ends a stretch, and leaves each file as Git has
//! it, together with what people have changed in ogv.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileId, FileView, OpId, RepoPath, Result};
use ogv_edit::{About, Draft, Sealed};

use super::combine::{Outcome, Snapshot, combine};
use super::files::Known;
use super::stretch::{Touched, is_text, path_of};
use super::{DRAFT_BYTES, Importer, rival, weave};
use crate::remote;
use crate::source::{Change, Commit, Version};

/// What each touched file is in the commit, and the commit's files that none of them becomes.
type Matched = (BTreeMap<FileId, Option<Version>>, Vec<Version>);

impl Importer<'_> {
    /// `part` describes the operations that go ahead of the one that completes the commit.
    pub(super) async fn exact_commit(&mut self, commit: &Commit, about: &About, part: &About) -> Result<()> {
        let changes = self.git.changes(self.tree, commit.tree)?;
        self.report.note(self.git, &changes)?;
        let (fates, new) = self.match_files(changes.files).await?;

        let (mut draft, mut bytes, mut staged) = (Draft::new(), 0, Vec::new());
        let mut clashed = Vec::new();
        let work = fates.iter().map(|(&file, after)| (Some(file), after.as_ref()));
        for (file, after) in work.chain(new.iter().map(|new| (None, Some(new)))) {
            if let Some(file) = file {
                let outcome = match self.outcome(file, after)? {
                    Ok(outcome) => outcome,
                    Err([before, after]) => {
                        clashed.push((file, self.send_rival(file, &before, &after, part).await?));
                        Outcome::unchanged(self.stretch.files[&file].start())
                    }
                };
                bytes += self.settle(&mut draft, commit, file, after, outcome).await?;
            } else if let Some(new) = after {
                bytes += self.create(&mut draft, new)?;
            }
            if bytes > DRAFT_BYTES && !draft.is_empty() {
                staged.extend(self.stage(std::mem::take(&mut draft), part).await?);
                bytes = 0;
            }
        }
        if staged.is_empty() {
            let sealed = self.outbox.seal(draft, about, Draft::seal)?;
            self.keep_created(&sealed, true);
            self.outbox.follow(sealed).await?;
        } else {
            if !draft.is_empty() {
                staged.extend(self.stage(draft, part).await?);
            }
            self.outbox.publish(staged, about).await?;
            // Its new files are too many to cache, and will be read back when they are needed.
            self.outbox.drain().await?;
        }
        self.outbox.send().await?;

        for (id, file) in std::mem::take(&mut self.stretch).files {
            let after = fates[&id].as_ref();
            // A file that Git never had keeps its place.
            if file.before.is_some() || after.is_some() {
                self.files.place(id, after.map(path_of));
            }
            let blob = after.filter(|_| file.diverged.is_none()).map(|after| after.blob);
            self.files.keep(Known { blob, ..file.known });
        }
        self.tree = commit.tree;
        // Only the cluster can say which side of a clash is in the tree.
        if !clashed.is_empty() {
            self.outbox.drain().await?;
        }
        for (file, successor) in clashed {
            self.files.take(file);
            if let Some((successor, path)) = successor {
                self.files.place(file, None);
                self.files.place(successor, Some(path));
            }
        }
        Ok(())
    }

    async fn match_files(&mut self, changes: Vec<Change>) -> Result<Matched> {
        let (mut wanted, mut changed) = (BTreeSet::new(), BTreeSet::new());
        let mut open: BTreeMap<RepoPath, Version> = BTreeMap::new();
        for Change { before, after } in changes {
            if let Some(path) = before.as_ref().map(path_of) {
                wanted.extend(self.owner(&path).await?);
                changed.insert(path);
            } else {
                wanted.extend(after.as_ref().and_then(|new| self.files.occupant(&new.entry.path)));
            }
            open.extend(after.map(|after| (path_of(&after), after)));
        }
        self.touch(wanted).await?;

        let files = &self.stretch.files;
        let kept = files.values().filter_map(|file| file.before.as_ref());
        open.extend(
            kept.filter(|old| !changed.contains(&old.entry.path)).map(|old| (path_of(old), old.clone())),
        );

        // A file goes where the side commits took it, or else stays, or else is the one that people put there.
        let mut fates: BTreeMap<FileId, Option<Version>> = files.keys().map(|&file| (file, None)).collect();
        let claims: [fn(&Touched) -> Option<&RepoPath>; 3] = [
            |file| file.path.as_ref(),
            |file| Some(&file.before.as_ref()?.entry.path),
            |file| Some(&file.diverged.as_ref()?.entry.as_ref()?.path),
        ];
        for claim in claims {
            for (id, fate) in fates.iter_mut().filter(|(_, fate)| fate.is_none()) {
                *fate = claim(&files[id]).and_then(|path| open.remove(path));
            }
        }

        let left = fates.iter().filter(|(_, fate)| fate.is_none());
        let left: BTreeMap<RepoPath, (FileId, Version)> = left
            .filter_map(|(id, _)| files[id].before.clone().map(|old| (path_of(&old), (*id, old))))
            .collect();
        let removed = left.values().map(|(_, old)| Change { before: Some(old.clone()), after: None });
        let added = open.into_values().map(|new| Change { before: None, after: Some(new) });
        let mut new = Vec::new();
        for Change { before, after } in self.git.with_moves(removed.chain(added).collect())? {
            match before {
                Some(old) => drop(fates.insert(left[&old.entry.path].0, after)),
                None => new.extend(after),
            }
        }
        Ok((fates, new))
    }

    /// What a file becomes, or Git's two versions of it if their difference clashes with people's work.
    fn outcome(&self, id: FileId, after: Option<&Version>) -> Result<Result<Outcome, [Snapshot; 2]>> {
        let file = &self.stretch.files[&id];
        let snapshot = |version: Option<&Version>| {
            version
                .map(|version| self.git.blob(version.blob).map(|bytes| (version.entry.clone(), bytes)))
                .transpose()
        };
        let Some(start) = &file.diverged else {
            return Ok(Ok(match after {
                Some(after) if file.known.blob == Some(after.blob) => {
                    Outcome { entry: Some(after.entry.clone()), content: None }
                }
                _ => Outcome::exactly(&snapshot(after)?),
            }));
        };
        let versions = [snapshot(file.before.as_ref())?, snapshot(after)?];
        Ok(combine(start, &versions[0], &versions[1]).ok_or(versions))
    }

    /// Returns the size of the file's new content.
    async fn settle(
        &mut self,
        draft: &mut Draft,
        commit: &Commit,
        id: FileId,
        after: Option<&Version>,
        outcome: Outcome,
    ) -> Result<usize> {
        // Where people have lines of their own in the file, those come before any of Git's.
        let file = &self.stretch.files[&id];
        let parents = match after.filter(|_| file.weave.is_some() && file.diverged.is_none()) {
            Some(after) => self.texts(&self.parent_blobs(commit, &after.entry.path, None)?)?,
            None => Vec::new(),
        };
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        let Some(entry) = outcome.entry else { return draft.delete(&file.known.view).map(|()| 0) };
        draft.restore(&file.known.view, entry)?;
        // To keep the content is to take the side commits' lines out again.
        let kept =
            file.diverged.as_ref().filter(|_| file.weave.is_some()).map(|start| start.lines.text.clone());
        let Some(bytes) = outcome.content.or(kept) else { return Ok(0) };
        let size = bytes.len();
        match &mut file.weave {
            Some(weave) if is_text(&bytes) => {
                let target = weave.target(&parents, &bytes);
                if file.before.is_some() && weave.revives(&target) {
                    self.outbox.wait().await?;
                    let history = remote::operations_on(self.client, id).await?;
                    weave.recall(&target, &weave::written(id, &history));
                }
                draft.splice_pieces(&file.known.view, weave.finish(target))?;
                file.drafted = bytes;
            }
            _ => file.write(draft, bytes)?,
        }
        Ok(size)
    }

    /// Returns the file that stands for Git's from now on, if the rival had to be a new one.
    async fn send_rival(
        &mut self,
        id: FileId,
        before: &Snapshot,
        after: &Snapshot,
        about: &About,
    ) -> Result<Option<(FileId, RepoPath)>> {
        self.outbox.wait().await?;
        let draft = rival::draft(self.client, id, before, after).await?;
        let path = after.as_ref().or(before.as_ref()).map(|(entry, _)| entry.path.clone());
        if draft.is_empty() {
            self.report.not_deleted.extend(path.filter(|_| after.is_none()));
            return Ok(None);
        }
        self.report.clashes.extend(path);
        // Between equals the earlier stamp wins, and Git's date may be older than the edits that it meets.
        let about = About { stamp: self.client.cluster().now(), ..about.clone() };
        let sealed = draft.seal(&self.outbox.signer, &about)?;
        let successor = sealed.created().next().map(|(path, file)| (file, path.clone()));
        self.outbox.beside(sealed).await?;
        Ok(successor)
    }

    /// Sends part of a commit that is too large to hold. Returns its staged operations.
    async fn stage(&mut self, draft: Draft, about: &About) -> Result<Vec<OpId>> {
        let sealed = self.outbox.seal(draft, about, Draft::seal_staged)?;
        self.keep_created(&sealed, false);
        self.outbox.stage(sealed).await
    }

    fn keep_created(&mut self, sealed: &Sealed, cache: bool) {
        for view in self.predict(sealed) {
            self.files.place(view.file, view.entry.as_ref().map(|entry| entry.path.clone()));
            if cache {
                self.files.keep(Known { view, blob: None });
            }
        }
    }
}

impl Touched {
    fn start(&self) -> &FileView {
        self.diverged.as_ref().unwrap_or(&self.known.view)
    }
}
