//! A commit that descends from all that is already in. It ends a stretch, and leaves each file as Git has
//! it, together with what people have changed in ogv.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_core::{Edit, Entry, FileId, Level, OpId, RepoPath, Result};
use ogv_edit::{About, Draft, Sealed};
use sha2::{Digest, Sha256};

use super::blame::{Blame, Line, Text, has_lost, has_text, is_text, recall, trace};
use super::combine::{Outcome, Snapshot, combine, has_part, holds};
use super::files::Known;
use super::stretch::{Touched, path_of};
use super::{DRAFT_BYTES, Importer, rival};
use crate::source::{Change, Commit, Version};
use crate::{lfs, remote};

/// What each touched file is in the commit, and the commit's files that none of them becomes.
type Matched = (BTreeMap<FileId, Option<Version>>, Vec<Version>);

impl Importer<'_> {
    /// `part` describes the operations that go ahead of the one that completes the commit. With `may_revive`, a file
    /// that it adds is the one that last had that path.
    pub(super) async fn exact_commit(
        &mut self,
        commit: &Commit,
        may_revive: bool,
        about: &About,
        part: &About,
    ) -> Result<()> {
        let changes = self.git.changes(self.tree, commit.tree)?;
        self.report.note(&changes);
        let (fates, new) = self.match_files(changes.files, may_revive).await?;

        let (mut draft, mut bytes, mut staged) = (Draft::new(), 0, Vec::new());
        let mut clashed = Vec::new();
        let work = fates.iter().map(|(&file, after)| (Some(file), after.as_ref()));
        for (file, after) in work.chain(new.iter().map(|new| (None, Some(new)))) {
            if let Some(file) = file {
                let outcome = match self.outcome(file, after)? {
                    Err(versions) => self.despite_following(file, &versions).await?.ok_or(versions),
                    fitting => fitting,
                };
                let outcome = match outcome {
                    Ok(outcome) => match self.send_on_held(file, after, part).await? {
                        false => outcome,
                        true => {
                            clashed.push((file, None));
                            Outcome::unchanged(&self.stretch.files[&file].start.view)
                        }
                    },
                    Err([Some(before), None]) if self.is_in_lfs_as(file, &before).await? => {
                        Outcome::exactly(&None)
                    }
                    Err([before, after]) => {
                        let drafts = self.rivals(file, &before, &after, false).await?;
                        clashed.push((file, self.send_rivals(file, drafts, &before, &after, part).await?));
                        Outcome::unchanged(&self.stretch.files[&file].start.view)
                    }
                };
                bytes += self.settle(&mut draft, file, after, outcome).await?;
            } else if let Some(new) = after {
                bytes += self.create(&mut draft, new)?;
            }
            if bytes > DRAFT_BYTES && !draft.is_empty() {
                staged.extend(self.stage(std::mem::take(&mut draft), part).await?);
                bytes = 0;
            }
        }
        draft.claiming.each_file = true;
        if staged.is_empty() && !draft.is_claimed(about.level) {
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
        self.outbox.end_pack().await?;

        for (id, file) in std::mem::take(&mut self.stretch).files {
            let after = fates[&id].as_ref();
            // A file that Git never had keeps its place.
            if file.before.is_some() || after.is_some() {
                self.files.place(id, after.map(path_of));
            }
            let same = after.filter(|_| !file.is_diverged);
            same.iter().for_each(|after| self.tracing.set(after, file.known.blame.clone()));
            self.files.keep(Known { blob: same.map(|after| after.blob), ..file.known });
        }
        self.ancestry.need(commit.id);
        self.end_tracing(commit.id, None).await?;
        self.last.replace(commit.id).into_iter().for_each(|last| self.ancestry.release(last));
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

    async fn match_files(&mut self, changes: Vec<Change>, may_revive: bool) -> Result<Matched> {
        let (mut wanted, mut changed) = (BTreeSet::new(), BTreeSet::new());
        let mut open: BTreeMap<RepoPath, Version> = BTreeMap::new();
        self.find_owners(&changes).await?;
        for Change { before, after } in changes {
            if let Some(path) = before.as_ref().map(path_of) {
                wanted.extend(self.owner(&path).await?);
                wanted.extend(after.as_ref().and_then(|_| self.files.occupant(&path)));
                changed.insert(path);
            } else if let Some(new) = &after {
                let path = &new.entry.path;
                wanted.extend(self.files.occupant(path));
                if may_revive && !self.stretch.named.contains_key(path) {
                    wanted.extend(self.owner(path).await?.filter(|&file| self.files.path(file).is_none()));
                }
            }
            open.extend(after.map(|after| (path_of(&after), after)));
        }
        self.touch(wanted).await?;

        let files = &self.stretch.files;
        let kept = files.values().filter_map(|file| file.before.as_ref());
        open.extend(
            kept.filter(|old| !changed.contains(&old.entry.path)).map(|old| (path_of(old), old.clone())),
        );

        // A file goes where the side commits took it, or else stays, or else is the one that people put there, or
        // the one that was deleted there.
        let mut fates: BTreeMap<FileId, Option<Version>> = files.keys().map(|&file| (file, None)).collect();
        // But Git may have made the move that people made, and like them have put another file in its place.
        for (id, file) in files {
            if let Some((before, own)) = file.before.as_ref().zip(file.start.view.entry.as_ref())
                && own.path != before.entry.path
                && file.exported.is_empty()
                && changed.contains(&before.entry.path)
                && let Some(new) = open.get(&own.path)
                && self.git.find(self.tree, &own.path)?.is_none_or(|old| old.blob != new.blob)
                && (new.blob == before.blob || holds(&file.start.view, &self.git.blob(new.blob)?))
            {
                fates.insert(*id, open.remove(&own.path));
            }
        }
        let claims: [fn(&Touched) -> Option<&RepoPath>; 4] = [
            |file| file.path.as_ref(),
            |file| Some(&file.before.as_ref()?.entry.path),
            |file| Some(&file.start.view.entry.as_ref().filter(|_| file.is_diverged)?.path),
            |file| Some(&file.known.view.last_entry.path).filter(|_| file.can_be_revived()),
        ];
        for claim in claims {
            for (id, fate) in fates.iter_mut().filter(|(_, fate)| fate.is_none()) {
                *fate = claim(&files[id]).and_then(|path| open.remove(path));
            }
        }

        let left = fates.iter().filter(|(_, fate)| fate.is_none());
        let last_version = |file: &Touched| {
            let of_a_side = file.path.as_ref().and_then(|path| self.stretch.versions.get(path));
            of_a_side.filter(|_| !file.is_diverged).or(file.in_git()).cloned()
        };
        let left: BTreeMap<RepoPath, (FileId, Version)> = left
            .filter_map(|(id, _)| last_version(&files[id]).map(|old| (path_of(&old), (*id, old))))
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
        if file.is_diverged {
            let versions = [file.shared(self.git)?, self.git.snapshot(after)?];
            return Ok(combine(&file.start.view, &versions[0], &versions[1]).ok_or(versions));
        }
        Ok(Ok(Outcome { entry: after.map(|after| after.entry.clone()), content: None }))
    }

    /// Whether Git's version is the pointer that an export makes of this file.
    async fn is_in_lfs_as(&self, id: FileId, (entry, pointer): &(Entry, Bytes)) -> Result<bool> {
        let view = &self.stretch.files[&id].start.view;
        if !lfs::is_pointer(pointer) || view.entry.as_ref() != Some(entry) {
            return Ok(false);
        }
        let (mut hasher, mut size) = (Sha256::new_with_prefix(&view.lines.text), view.lines.text.len());
        if let Some(blob) = &view.lines.blob {
            let mut chunks = self.client.blob(blob);
            (hasher, size) = (Sha256::new(), blob.size as usize);
            while let Some(chunk) = chunks.try_next().await? {
                hasher.update(chunk);
            }
        }
        Ok(lfs::pointer(&hex::encode(hasher.finalize()), size).as_bytes() == pointer)
    }

    /// Returns the size of the file's new content.
    async fn settle(
        &mut self,
        draft: &mut Draft,
        id: FileId,
        after: Option<&Version>,
        outcome: Outcome,
    ) -> Result<usize> {
        let file = &self.stretch.files[&id];
        let Some(entry) = outcome.entry else { return draft.delete(&file.known.view).map(|()| 0) };
        draft.restore(&file.known.view, entry)?;
        let text = match after {
            Some(after) if !file.is_diverged => {
                let text = self.traced(after)?;
                self.report.note_content(&text.bytes);
                self.recalled(id, text).await?
            }
            _ => {
                let gits = after
                    .filter(|_| outcome.content.is_some())
                    .map(|after| self.traced(after))
                    .transpose()?;
                let Touched { start, known, .. } = &self.stretch.files[&id];
                match outcome.content {
                    // To keep the content is to take the side commits' lines out again.
                    None if has_text(&start.view) => start.text(),
                    None => return Ok(0),
                    // Where people have lines of their own in the file, those come before any of Git's.
                    Some(bytes) if is_text(&bytes) => {
                        let earlier = [&start.text(), &gits.unwrap_or_default(), &known.text()];
                        Text { blame: Blame::of(&trace(&bytes, &earlier, |_| Line::Lost)), bytes }
                    }
                    Some(bytes) => gits.unwrap_or_else(|| Text { blame: Blame::new(&bytes), bytes }),
                }
            }
        };
        let size = text.bytes.len();
        self.write(draft, id, text, after).map(|()| size)
    }

    /// Looks in the file's history for the writers of lines that had left the tree before this import.
    async fn recalled(&mut self, id: FileId, text: Text) -> Result<Text> {
        let is_lost = |(line, _): &(Line, u32)| matches!(line, Line::Lost);
        if !text.blame.runs().iter().any(is_lost) || !is_text(&text.bytes) {
            return Ok(text);
        }
        let file = &self.stretch.files[&id];
        let mut lines = trace(&text.bytes, &[&text, &file.start.text(), &file.known.text()], |_| Line::Lost);
        if has_lost(&text.bytes, &lines) && self.files.is_resumed {
            self.outbox.settle().await?;
            match remote::operations_on(self.client, id).await {
                Err(error) if error.code == ogv_core::Code::NotFound => {}
                history => recall(&text.bytes, &mut lines, id, &history?),
            }
        }
        Ok(Text { blame: Blame::of(&lines), ..text })
    }

    /// A change may fit the tree although it is to lines that are held: the tree lacks those that it removes, or has
    /// older ones with their text. It then waits with those. Returns whether so.
    async fn send_on_held(&mut self, id: FileId, after: Option<&Version>, about: &About) -> Result<bool> {
        let file = &self.stretch.files[&id];
        if !file.is_diverged || file.start.view.open_conflicts == 0 || after.is_none() {
            return Ok(false);
        }
        let (before, after) = (file.shared(self.git)?, self.git.snapshot(after)?);
        if !has_part(&file.start.view, &before, &after) {
            self.outbox.settle().await?;
            if !rival::meets_held(self.client, id, &before, &after).await? {
                return Ok(false);
            }
        }
        let drafts = self.rivals(id, &before, &after, true).await?;
        if drafts.is_empty() {
            return Ok(false);
        }
        self.send_rivals(id, drafts, &before, &after, about).await.map(|_| true)
    }

    /// See [`rival::drafts`].
    async fn rivals(
        &mut self,
        id: FileId,
        before: &Snapshot,
        after: &Snapshot,
        only_on_held: bool,
    ) -> Result<Vec<Draft>> {
        self.outbox.settle().await?;
        let export = match self.newest_export()? {
            Some(cut) => Some(self.client.at(cut).cut().await?.0),
            None => None,
        };
        let mut drafts = rival::drafts(self.client, id, export.as_ref(), before, after, only_on_held).await?;
        drafts.retain(|draft| !draft.is_empty());
        Ok(drafts)
    }

    /// Returns the file that stands for Git's from now on, if the rival had to be a new one.
    async fn send_rivals(
        &mut self,
        id: FileId,
        drafts: Vec<Draft>,
        before: &Snapshot,
        after: &Snapshot,
        about: &About,
    ) -> Result<Option<(FileId, RepoPath)>> {
        let path = after.as_ref().or(before.as_ref()).map(|(entry, _)| entry.path.clone());
        if drafts.is_empty() {
            self.report.not_deleted.extend(path.filter(|_| after.is_none()));
            return Ok(None);
        }
        self.report.clashes.extend(path);
        let mut successor = None;
        for mut draft in drafts {
            let waits = !draft.edits().any(|edit| matches!(edit, Edit::Create { .. }));
            if waits {
                draft.wait(id);
            }
            // What cannot be made to wait must not win by Git's date, which may be older than the edits that it meets.
            let waits = waits && about.level >= Level::FORMAT_2;
            let about = About {
                stamp: if waits { about.stamp } else { self.client.cluster().now() },
                ..about.clone()
            };
            let sealed = rival::seal(draft, &self.outbox.signer, &about)?;
            successor = successor.or(sealed.created().next().map(|(path, file)| (file, path.clone())));
            self.outbox.beside(sealed).await?;
        }
        Ok(successor)
    }

    /// Sends part of a commit that is too large to hold. Returns its staged operations.
    async fn stage(&mut self, draft: Draft, about: &About) -> Result<Vec<OpId>> {
        let sealed = self.outbox.seal(draft, about, Draft::seal_staged)?;
        self.keep_created(&sealed, false);
        self.outbox.stage(sealed).await
    }

    fn keep_created(&mut self, sealed: &Sealed, cache: bool) {
        for known in self.predict(sealed) {
            self.files.place(known.view.file, known.view.entry.as_ref().map(|entry| entry.path.clone()));
            if cache {
                self.files.keep(known);
            }
        }
    }
}

impl Touched {
    /// A deleted file may hold people's lines, in a conflict. One whose creation is held has no gaps.
    fn can_be_revived(&self) -> bool {
        let view = &self.known.view;
        !self.is_diverged && view.entry.is_none() && view.open_conflicts == 0 && !view.gaps.is_empty()
    }

    /// The last version of it that Git is known to have had.
    fn in_git(&self) -> Option<&Version> {
        self.exported.last().map_or(self.before.as_ref(), |exported| exported.version.as_ref())
    }
}
