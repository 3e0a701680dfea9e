//! A commit that descends from all that is already in. It ends a stretch, and leaves each file as Git has
//! it, together with what people have changed in ogv.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::{Edit, Entry, FileId, Mode, OpId, RepoPath, Result, TrackKind};
use ogv_edit::{About, Draft, Sealed};

use super::blame::{Blame, Line, Text, has_lost, has_text, is_text, recall, trace};
use super::combine::{Outcome, Snapshot, combine, holds};
use super::files::Known;
use super::importer::{DRAFT_BYTES, Importer};
use super::outbox::unclaim;
use super::touched::{Touched, path_of};
use super::{lines, rival};
use crate::source::{Change, Commit, Version};
use crate::{lfs, record, remote};

/// What each touched file is in the commit, and the commit's files that none of them becomes.
type Matched = (BTreeMap<FileId, Option<Version>>, Vec<Version>);

/// The file that stands for Git's from now on, with its path, if Git's side of a clash had to be a new file.
type Successor = Option<(FileId, RepoPath)>;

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
        let repeated = self.repeated_files(new.iter().collect()).await?;

        let (mut draft, mut bytes, mut staged) = (Draft::new(), 0, Vec::new());
        let mut successors = Vec::new();
        let work = fates.iter().map(|(&file, after)| (Some(file), after.as_ref()));
        for (file, after) in work.chain(new.iter().map(|new| (None, Some(new)))) {
            if let Some(file) = file {
                let (size, successor) = self.bring(&mut draft, file, after, part).await?;
                successors.extend(successor.map(|successor| (file, successor)));
                bytes += size;
            } else if let Some(new) = after.filter(|new| repeated.contains(&new.entry.path)) {
                self.hold_new(new, part).await?;
            } else if let Some(new) = after {
                bytes += self.create(&mut draft, new)?;
            }
            if bytes > DRAFT_BYTES && !draft.is_empty() {
                staged.extend(self.stage(std::mem::take(&mut draft), part).await?);
                bytes = 0;
            }
        }
        unclaim(&mut draft);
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

        let mut contested = Vec::new();
        for (id, file) in std::mem::take(&mut self.stretch).files {
            contested.extend(file.is_contested.then_some(id));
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
        if !contested.is_empty() {
            self.outbox.drain().await?;
        }
        contested.into_iter().for_each(|file| drop(self.files.take(file)));
        for (file, (successor, path)) in successors {
            self.files.place(file, None);
            self.files.place(successor, Some(path));
        }
        Ok(())
    }

    /// Drafts what the commit does to a touched file, and sends what clashes. Returns the size of the new content.
    async fn bring(
        &mut self,
        draft: &mut Draft,
        id: FileId,
        after: Option<&Version>,
        about: &About,
    ) -> Result<(usize, Successor)> {
        let file = &self.stretch.files[&id];
        // People have chosen their own file over Git's, so its next version contends for the path afresh.
        if let Some(new) = after
            .filter(|new| file.in_git() != Some(new) && new.entry.path == file.start.view.last_entry.path)
            && self.winner_over(&file.start.view).await?.is_some()
        {
            let mut rival = Draft::new();
            rival.create(new.entry.clone(), self.git.blob(new.blob)?)?;
            return Ok((0, self.send_held(id, path_of(new), rival, about).await?));
        }
        let mut held = self.held_in(id).await?;
        let is_changed = self.stretch.files[&id].in_git() != after;
        let repeats = is_changed && self.is_discarded(id).await? || self.repeats_whole(id, after).await?;
        self.stretch.files.get_mut(&id).expect("it was touched").is_diverged |= repeats;
        let lines = match after {
            Some(after) => self.meet_lines(draft, (id, after), held.as_mut(), about).await?,
            None => None,
        };
        let file = &self.stretch.files[&id];
        let is_renamed = file.in_git().map(|it| &it.entry) != after.map(|it| &it.entry);
        let is_replaced =
            lines.is_none() && file.before.as_ref().map(|it| it.blob) != after.map(|it| it.blob);
        let is_new = file.in_git().is_none();
        let tracks = [is_renamed.then_some(TrackKind::Name), is_replaced.then_some(TrackKind::Content)];
        let replaced = tracks.into_iter().filter_map(|track| held.as_ref().zip(track));
        let replaced = Vec::from_iter(replaced.filter(|(held, track)| held.has(*track)));
        let first = replaced.iter().filter_map(|(held, track)| held.first_commit(*track)).min();
        let outcome = match self.outcome(id, after, lines.is_some())? {
            _ if repeats => Err(self.versions(id, after, lines.is_some())?),
            Err(versions) => self.despite_following(id, &versions).await?.ok_or(versions),
            fitting => fitting,
        };
        let (outcome, successor) = match outcome {
            Ok(outcome) => (outcome, None),
            Err([Some(before), None]) if self.is_in_lfs_as(id, &before).await? => {
                (Outcome::exactly(&None), None)
            }
            Err(versions) => {
                let mut about = about.clone();
                about.labels.extend(first.map(record::label_first_held));
                let successor = self.send_rival(id, &versions, repeats, &about).await?;
                (Outcome::unchanged(&self.stretch.files[&id].start.view), successor)
            }
        };
        // Another file at its path takes back no delete.
        if !is_new || successor.is_none() {
            replaced.into_iter().for_each(|(held, track)| held.drop_in(draft, track));
        }
        Ok((self.settle(draft, (id, after), outcome, lines, about).await?, successor))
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
        // An entry that is still on its way would spoil a link or a binary. So those are new files, and it meets a delete.
        for (id, fate) in &mut fates {
            let Touched { start: Known { view, .. }, is_diverged, .. } = &files[id];
            if let Some(after) =
                fate.as_ref().filter(|it| !is_diverged && self.rules.keeps_all(&it.entry.path))
                && has_text(view)
                && view.last_entry.mode != Mode::Symlink
                && (after.entry.mode == Mode::Symlink || !is_text(&self.git.blob(after.blob)?))
            {
                new.extend(fate.take());
            }
        }
        Ok((fates, new))
    }

    /// What a file becomes, or Git's two versions of it if their difference clashes with people's work. With
    /// `only_name`, its lines have been seen to.
    fn outcome(
        &self,
        id: FileId,
        after: Option<&Version>,
        only_name: bool,
    ) -> Result<Result<Outcome, [Snapshot; 2]>> {
        let file = &self.stretch.files[&id];
        if file.is_diverged {
            let versions = self.versions(id, after, only_name)?;
            return Ok(combine(&file.start.view, &versions[0], &versions[1]).ok_or(versions));
        }
        Ok(Ok(Outcome { entry: after.map(|after| after.entry.clone()), content: None }))
    }

    fn versions(&self, id: FileId, after: Option<&Version>, only_name: bool) -> Result<[Snapshot; 2]> {
        let mut versions = [self.stretch.files[&id].shared(self.git, after)?, self.git.snapshot(after)?];
        if let ([Some((_, old)), Some((_, new))], true) = (&mut versions, only_name) {
            old.clone_from(new);
        }
        Ok(versions)
    }

    /// Whether Git's version is the pointer that an export makes of this file.
    async fn is_in_lfs_as(&self, id: FileId, (entry, pointer): &(Entry, Bytes)) -> Result<bool> {
        let view = &self.stretch.files[&id].start.view;
        Ok(view.entry.as_ref() == Some(entry) && lfs::points_to(self.client, pointer, view).await?)
    }

    /// Returns the size of the file's new content.
    async fn settle(
        &mut self,
        draft: &mut Draft,
        (id, after): (FileId, Option<&Version>),
        outcome: Outcome,
        lines: Option<Text>,
        about: &About,
    ) -> Result<usize> {
        let file = &self.stretch.files[&id];
        let Some(entry) = outcome.entry else { return draft.delete(&file.known.view).map(|()| 0) };
        draft.restore(&file.known.view, entry)?;
        let text = match (lines, after) {
            (Some(lines), _) => lines,
            (_, Some(after)) if !file.is_diverged => {
                let text = self.traced(after)?;
                self.report.note_content(&text.bytes);
                let text = self.recalled(id, text).await?;
                self.approach((id, after), text, about).await?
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
        self.write(draft, id, text, after)?;
        if after.is_some_and(|it| self.rules.keeps_all(&it.entry.path)) {
            draft.keep_below(id);
        }
        Ok(size)
    }

    /// Signs all but the last step of a change that one edit may not hold. Returns `text` with the writers of those steps.
    async fn approach(&mut self, (id, after): (FileId, &Version), text: Text, about: &About) -> Result<Text> {
        let known = &self.stretch.files[&id].known;
        let is_large = [&known.view.lines.text, &text.bytes].iter().any(|it| ogv_edit::outgrows_an_edit(it));
        let has_writers = || text.blame.runs().iter().any(|(line, _)| line.key().is_some());
        if !is_large || known.view.entry.is_none() || !known.goes_by_lines_to(&text) || !has_writers() {
            return Ok(text);
        }
        let standing = known.text();
        let (old, mut new) = (standing.lines(), text.lines());
        for (replaced, written) in lines::stops(&known.view, &standing, &text) {
            let mut step = Draft::new();
            self.write(&mut step, id, Text::of(&[&new[..written], &old[replaced..]].concat()), Some(after))?;
            self.sign_side(step, about).await?;
            let signed = self.stretch.files[&id].known.text();
            if !signed.is_usable() {
                return Ok(text);
            }
            new[..written].iter_mut().zip(signed.blame.lines()).for_each(|((_, line), by)| *line = by);
        }
        Ok(Text::of(&new))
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

    /// See [`rival::draft`]. A change that `repeats` one of people's is made on the present view, if it fits that.
    async fn send_rival(
        &mut self,
        id: FileId,
        versions: &[Snapshot; 2],
        repeats: bool,
        about: &About,
    ) -> Result<Successor> {
        self.outbox.settle().await?;
        let (view, mut draft) = (&self.stretch.files[&id].start.view, Draft::new());
        match repeats.then(|| combine(view, &versions[0], &versions[1])).flatten() {
            Some(outcome) => outcome.draft(&mut draft, view)?,
            None => {
                draft = rival::draft(self.client, id, self.exported_cut().await?.as_ref(), versions).await?
            }
        }
        let path = versions.iter().flatten().last().expect("they differ").0.path.clone();
        if draft.is_empty() {
            self.report.not_deleted.extend(versions[1].is_none().then_some(path));
            return Ok(None);
        }
        // No node would hold the next version of a held new file, if its path is free.
        if self.stretch.files[&id].start.view.gaps.is_empty() && self.files.is_free(&path) {
            draft.wait_created();
        }
        self.send_held(id, path, draft, about).await
    }

    async fn send_held(
        &mut self,
        id: FileId,
        path: RepoPath,
        mut draft: Draft,
        about: &About,
    ) -> Result<Successor> {
        self.report.clashes.insert(path);
        self.stretch.files.get_mut(&id).expect("it was touched").is_contested = true;
        // A node holds a new file whose path is taken.
        if !draft.edits().any(|edit| matches!(edit, Edit::Create { .. })) {
            draft.wait(id);
        }
        let sealed = rival::seal(draft, &self.outbox.signer, about)?;
        let successor = sealed.created().next().map(|(path, file)| (file, path.clone()));
        self.outbox.beside(sealed).await.map(|()| successor)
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
