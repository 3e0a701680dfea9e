//! Files that one side has added to a directory which the other has moved. Once the commits are in, they follow it.
//!
//! A run may be killed before that, and leaves no sign of it. So each looks again at the commits of the one before.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::{Client, Plan};
use ogv_core::api::{Changed, Target};
use ogv_core::{Code, DirectoryMove, Entry, FileId, FileView, RepoPath, Result, Token, Wanted};
use ogv_edit::Draft;

use super::combine::{Outcome, Snapshot, combine};
use super::importer::Importer;
use super::report::Imported;
use super::touched::path_of;
use crate::record::{self, Record};
use crate::remote;
use crate::source::{Change, Git};

/// So many of Git's older files in a directory are looked for in ogv.
const WITNESSES: usize = 8;
/// How often the change that moves them is made, if others' changes get in its way.
const TRIES: usize = 4;
/// That of this change. A later import knows by it that nobody has chosen the new paths.
const MESSAGE: &str = "Follow a directory that has been moved";

/// A file, and the path that it is to have.
type Stray = (FileView, RepoPath);

/// The commits that one run has brought.
pub(super) struct Run {
    /// The commit that it went on from, and its tree.
    since: ObjectId,
    start: ObjectId,
    /// The files that they add to directories, or remove from them.
    changes: Vec<Change>,
    /// The cut of the last of them, unless the run is this one.
    ended: Option<Token>,
}

impl Run {
    /// `None` if it can have left no strays.
    fn of(git: &Git, since: Option<ObjectId>, last: Option<ObjectId>) -> Result<Option<Self>> {
        let Some(since) = since.filter(|since| git.has(*since)) else {
            return Ok(None);
        };
        let start = git.tree(Some(since))?;
        let mut changes = git.changes(start, git.tree(last)?)?.files;
        changes.retain(|it| {
            it.before
                .as_ref()
                .xor(it.after.as_ref())
                .is_some_and(|it| it.entry.path.directories().count() > 0)
        });
        Ok((!changes.is_empty()).then_some(Self { since, start, changes, ended: None }))
    }

    /// The earlier run that brought this commit last.
    pub fn ending_with(client: &Client, git: &Git, last: Option<&Record>) -> Result<Option<Self>> {
        let run = Self::of(git, last.and_then(Record::since), last.map(|last| last.commit))?;
        Ok(run.map(|run| Self { ended: last.map(|last| last.token(client)), ..run }))
    }
}

impl Importer<'_> {
    /// Moves what an earlier run has left, before any commit is brought.
    pub(super) async fn complete(&mut self, earlier: Run) -> Result<()> {
        match (self.move_strays(&earlier).await?, earlier.ended) {
            (true, Some(ended)) => self.reload(ended).await,
            _ => Ok(()),
        }
    }

    pub(super) async fn move_own_strays(&mut self) -> Result<()> {
        match Run::of(self.git, self.since, self.last)? {
            Some(own) => self.move_strays(&own).await.map(drop),
            None => Ok(()),
        }
    }

    /// Lands one change that moves them, and leaves a note for each directory that Git has moved. Says whether it did.
    async fn move_strays(&mut self, run: &Run) -> Result<bool> {
        for _ in 0..TRIES {
            let (mut draft, mut strays) = (Draft::new(), self.added_by_git(run.start, &run.changes).await?);
            for moved in self.moved_by_git(run).await? {
                strays.extend(self.left_by_git(run, &moved, &mut draft).await?);
                self.client.leave_notes(&mut draft, vec![moved]).await?;
            }
            let sought = BTreeSet::from_iter(strays.iter().map(|(view, _)| view.last_entry.path.clone()));
            self.client.take_along(&mut draft, strays).await?;
            let paths = Vec::from_iter(draft.account.left.iter().map(|(left, _)| left.path.clone()));
            let is_idle = draft.is_empty();
            let is_done = is_idle || !self.client.apart().land(Plan::routine(draft), MESSAGE).await?.held;
            let Imported { followed, not_followed, .. } = &mut self.report;
            if is_done {
                not_followed.retain(|path| !sought.contains(path));
                for path in paths {
                    if sought.contains(&path) { &mut *not_followed } else { &mut *followed }.insert(path);
                }
                return Ok(!is_idle);
            }
            not_followed.extend(sought);
        }
        Ok(false)
    }

    /// What Git's delete or rename makes of a file that has only followed its directory. Nobody chose that path, so it
    /// is no rival. If the new one is in the old directory, the file follows once more.
    pub(super) async fn despite_following(
        &self,
        id: FileId,
        [before, after]: &[Snapshot; 2],
    ) -> Result<Option<Outcome>> {
        let view = &self.stretch.files[&id].start.view;
        let (Some((old, bytes)), Some(own)) = (before, &view.entry) else { return Ok(None) };
        let namer = view.source(view.named_by);
        if own.path == old.path
            || namer.vouched.is_some()
            || after.as_ref().is_some_and(|(new, _)| new.path == old.path)
        {
            return Ok(None);
        }
        let before = Some((Entry { path: own.path.clone(), mode: old.mode }, bytes.clone()));
        let Some(outcome) = combine(view, &before, after) else { return Ok(None) };
        let follow = self.client.operation(namer.edit.op).await?;
        let has_its_name =
            own.path.0.rsplit(|&byte| byte == b'/').next() == old.path.0.rsplit(|&byte| byte == b'/').next();
        Ok((follow.op.message == MESSAGE && has_its_name).then_some(outcome))
    }

    /// Git's new files in directories that people have moved, and that Git still has.
    async fn added_by_git(&mut self, start: ObjectId, changes: &[Change]) -> Result<Vec<Stray>> {
        let added = changes.iter().filter(|it| it.before.is_none()).flat_map(|it| &it.after);
        let (added, mut groups) = (BTreeSet::from_iter(added.map(path_of)), BTreeMap::<_, Vec<_>>::new());
        for path in &added {
            for directory in Vec::from_iter(path.directories()).into_iter().rev() {
                if groups.contains_key(&directory) || self.git.has_path(start, &directory)? {
                    groups.entry(directory).or_default().push(path.clone());
                    break;
                }
            }
        }
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let notes = self.client.notes(&Vec::from_iter(groups.keys().cloned())).await?;
        let missed = self.client.notes_after(&self.newest_export()?.unwrap_or_default(), &notes).await?;
        let moved = groups.into_iter().filter_map(|(from, paths)| {
            let to = notes
                .follow(&RepoPath::new([from.as_bytes(), b"/-"].concat()), |note| missed.contains(note))?;
            Some(((from, paths), to.directories().last()?))
        });
        let (mut strays, mut older) = (Vec::new(), None::<Vec<RepoPath>>);
        for ((from, paths), to) in moved {
            let older = match &mut older {
                Some(older) => older,
                unread => {
                    let all = self.git.changes(self.git.tree(None)?, self.tree)?.files;
                    let all = all.iter().flat_map(|it| &it.after).map(path_of);
                    unread.insert(all.filter(|path| !added.contains(path)).collect())
                }
            };
            // Git may have made the same move, and then another directory of that name.
            let mut has_missed = false;
            for old in older.iter().filter(|path| path.is_within(&from)).take(WITNESSES) {
                has_missed = has_missed
                    || self.outline(old).await?.is_none()
                        && self.outline(&old.moved(&from, &to)).await?.is_some();
            }
            for at in paths.into_iter().filter(|_| has_missed) {
                let Some(view) = self.outline(&at).await? else { continue };
                if view.source(view.named_by).vouched.is_some() {
                    strays.push((view, at.moved(&from, &to)));
                }
            }
        }
        Ok(strays)
    }

    /// The directories that Git has moved whole, each to a new one, and that lack their notes. Git's trees do not show that:
    /// the move may have come from an export, or be none. So this import must have taken most of the files there.
    async fn moved_by_git(&self, run: &Run) -> Result<Vec<DirectoryMove>> {
        let start = run.start;
        let removed = run.changes.iter().filter(|it| it.after.is_none()).flat_map(|it| &it.before);
        let (removed, mut gone) = (Vec::from_iter(removed.map(path_of)), BTreeSet::new());
        for directory in BTreeSet::from_iter(removed.iter().flat_map(RepoPath::directories)) {
            if !directory.directories().any(|above| gone.contains(&above))
                && !self.git.has_path(self.tree, &directory)?
            {
                gone.insert(directory);
            }
        }
        if gone.is_empty() {
            return Ok(Vec::new());
        }
        let began = match &run.ended {
            Some(_) => record::token_of(self.client, &run.since.to_string()).await?.1,
            None => Token { packs: self.cut.clone(), ..self.client.token() },
        };
        let notes = self.client.notes(&Vec::from_iter(gone.iter().cloned())).await?;
        let noted = self.client.notes_after(&began, &notes).await?;
        gone.retain(|from| noted.at(from).is_empty());
        let (changed, mut moves) = (remote::changed(self.client, &began).await?, Vec::new());
        for from in gone {
            let mut places = BTreeMap::<_, Vec<_>>::new();
            for Changed { before, after, .. } in &changed {
                if let (Some(old), Some(new)) = (before, after)
                    && old.path.is_within(&from)
                    && let Some(place) = new.path.0.strip_suffix(&old.path.0[from.0.len()..])
                    && self.git.has_path(start, &old.path)?
                    && self.git.has_path(self.tree, &new.path)?
                {
                    places.entry(RepoPath::new(place)).or_default().push(&new.path);
                }
            }
            let [(to, moved)] = &Vec::from_iter(places)[..] else { continue };
            // Those that a later commit has deleted there went along too.
            let was_here = |it: &&Changed| it.before.as_ref().is_some_and(|old| old.path.is_within(&from));
            let deleted = changed.iter().filter(|it| it.after.is_none()).filter(was_here);
            let reads =
                deleted.map(|it| (Target::File(it.file), Wanted { lines: Some(0..0), ..Wanted::default() }));
            let mut count = moved.len();
            for view in self.client.read_each(reads.collect()).await? {
                count += usize::from(view?.last_entry.path.is_within(to));
            }
            if 2 * count <= removed.iter().filter(|path| path.is_within(&from)).count()
                || self.git.has_path(start, to)?
                || self
                    .outline(moved[0])
                    .await?
                    .is_none_or(|view| view.source(view.named_by).vouched.is_none())
            {
                continue;
            }
            moves.push(DirectoryMove { from, to: to.clone() });
        }
        Ok(moves)
    }

    /// People's files in such a directory. The draft leaves any other there.
    async fn left_by_git(&self, run: &Run, moved: &DirectoryMove, draft: &mut Draft) -> Result<Vec<Stray>> {
        let ended = match &run.ended {
            Some(ended) => Some(self.client.at(ended.clone()).cut().await?.0),
            None => None,
        };
        let mut strays = Vec::new();
        for view in self.client.left_in(draft, &moved.from).await? {
            // Whoever has put one there since has seen the move. One that Git has had is in a conflict, or has been kept
            // from Git's delete.
            let (path, named_at) =
                (view.last_entry.path.clone(), view.source(view.named_by).receipt.position);
            if ended.as_ref().is_some_and(|it| !it.contains(named_at))
                || self.git.has_path(run.start, &path)?
            {
                draft.leave_in_place(&view)?;
            } else {
                strays.push((view, path.moved(&moved.from, &moved.to)));
            }
        }
        Ok(strays)
    }

    async fn outline(&self, path: &RepoPath) -> Result<Option<FileView>> {
        let wanted = Wanted { lines: Some(0..0), ..Wanted::default() };
        match self.client.read(Target::Path(path.clone()), wanted).await {
            Err(error) if error.code == Code::NotFound => Ok(None),
            view => view.map(Some),
        }
    }
}
