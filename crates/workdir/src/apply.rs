//! Puts a sync's files in place, so that a crash at any point loses nothing.
//!
//! Every new version is first written whole to `.ogv/staged`, and the steps are saved. From then on each
//! step is one or two renames, and the staging directory itself shows which have been made. The next
//! command carries on where a killed one stopped.
//!
//! No check can keep an editor from saving just before a rename. So the old file is never overwritten: it moves to
//! the staging directory, is checked again there, and goes back if it has changed or a program has it open
//! for writing. Nothing is ever renamed over a file of the user's.

use std::os::fd::OwnedFd;

use ogv_client::Setback;
use ogv_core::{FileId, Hash, Mode, RepoPath, Result, fail};
use rayon::prelude::*;
use rustix::fs;

use crate::index::Updates;
use crate::loose_ends::Settles;
use crate::state::State;
use crate::step::{Old, Step, staged_name};
use crate::tracked::Tracked;
use crate::tree::{self, GITIGNORE, Local, Tree, failed, join, split};
use crate::{STAGING, Skipped, WorkingCopy};

/// What a sync did.
#[derive(Default)]
pub struct Synced {
    /// Files added, changed, moved or removed.
    pub updated: usize,
    /// Those among them that keep local edits.
    pub merged: Vec<RepoPath>,
    /// Files that were not brought up to date. The next sync tries again.
    pub left: Vec<Skipped>,
    /// Those of them that were given up at the last moment, when others had been replaced.
    pub torn: Vec<FileId>,
    /// Files whose local changes clashed, and that the user has to look at, with what was done about it.
    pub to_merge: Vec<Skipped>,
    /// The user's work that others have removed, dropped or undone since the last sync.
    pub removed: Vec<Setback>,
    /// Files that had the user's held edits, which are now only in their conflicts.
    pub held: Vec<RepoPath>,
    /// New files in directories that others or the user have moved, with what became of each.
    pub strays: Vec<Skipped>,
    /// On a branch, the files that lack an edit of it, as that is stuck.
    pub stuck: Vec<Skipped>,
    /// The copy is on another branch now.
    pub has_switched: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// Whatever must be out of the way is.
    Cleared,
    Done,
    /// The user got there first.
    Changed,
    Blocked,
}

fn parked_name(file: FileId) -> Vec<u8> {
    format!("{file}.old").into_bytes()
}

struct Stage<'a> {
    tree: &'a Tree,
    handle: &'a OwnedFd,
    /// The directory that has its `.ogv`, and so is on its mount.
    top: RepoPath,
}

impl Stage<'_> {
    fn holds(&self, name: &[u8]) -> Result<bool> {
        Ok(tree::stat(self.handle, name).map_err(failed("read", ".ogv/staged"))?.is_some())
    }

    /// `None` unless it is a file or a link, and can be read.
    fn version(&self, name: &[u8]) -> Option<(Mode, Hash)> {
        let mode = Local::of(&tree::stat(self.handle, name).ok()??)?.mode;
        Some((mode, tree::reader(self.handle, name, mode).and_then(tree::hash).ok()?))
    }

    fn is_old(&self, name: &[u8], old: &Old) -> bool {
        !tree::has_writer(self.handle, name)
            && self
                .version(name)
                .is_some_and(|(mode, hash)| (self.tree.mode(mode, old.mode), hash) == (old.mode, old.hash))
    }

    fn still(&self, path: &RepoPath, mode: Mode, hash: Hash) -> Result<Option<Local>> {
        Ok(self
            .tree
            .hash(path)?
            .filter(|now| (self.tree.mode(now.0.mode, mode), now.1) == (mode, hash))
            .map(|now| now.0))
    }

    fn clear(&self, step: &Step) -> Result<Progress> {
        if step.new.is_some() && !self.holds(&staged_name(step.file))? {
            return Ok(Progress::Done);
        }
        let parked = parked_name(step.file);
        if let Some(old) = step.leaving()
            && !self.holds(&parked)?
        {
            let Some(local) = self.still(&old.path, old.mode, old.hash)? else {
                return Ok(Progress::Changed);
            };
            if !self.tree.take(&old.path, local, self.handle, &parked)? {
                return Ok(Progress::Changed);
            }
            self.tree.prune(&old.path)?;
        }
        if step.leaving().is_some_and(|old| !self.is_old(&parked, old)) {
            return Ok(Progress::Changed);
        }
        Ok(if step.new.is_some() { Progress::Cleared } else { Progress::Done })
    }

    fn place(&self, step: &Step, path: &RepoPath) -> Result<Progress> {
        if let Some(old) = step.old.as_ref().filter(|old| old.path == *path) {
            return self.replace(step, old);
        }
        Ok(if self.add(step, path)? { Progress::Done } else { Progress::Blocked })
    }

    /// Gives a staged file the present time. It may have been written long before, and would then look older than
    /// what has been built from the file that it replaces.
    fn touched<'n>(&self, name: &'n [u8]) -> &'n [u8] {
        let now = fs::Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
        let times = fs::Timestamps { last_access: now, last_modification: now };
        fs::utimensat(self.handle, name, &times, fs::AtFlags::SYMLINK_NOFOLLOW).ok();
        name
    }

    /// Whether the staged bytes are at `path` afterwards.
    fn add(&self, step: &Step, path: &RepoPath) -> Result<bool> {
        Ok(self.tree.add(self.handle, self.touched(&staged_name(step.file)), path)?
            || self.tree.hash(path)?.is_some_and(|now| Some(now.1) == step.staged))
    }

    /// Exchanges the old file with the staged one, unless a killed command has. On a disk that cannot, the old
    /// file is parked first.
    fn replace(&self, step: &Step, old: &Old) -> Result<Progress> {
        let (staged, parked) = (staged_name(step.file), parked_name(step.file));
        if !self.holds(&parked)?
            && let Some(local) = self.still(&old.path, old.mode, old.hash)?
            && !self.tree.exchange(self.handle, self.touched(&staged), &old.path, local)?
        {
            self.tree.take(&old.path, local, self.handle, &parked)?;
        }
        if self.holds(&parked)? {
            let is_done = self.is_old(&parked, old) && self.add(step, &old.path)?;
            return Ok(if is_done { Progress::Done } else { Progress::Changed });
        }
        if self.is_old(&staged, old) || !self.holds(&staged)? {
            return Ok(Progress::Done);
        }
        if self.has_displaced(step)?
            && let Some((local, _)) = self.tree.hash(&old.path)?.filter(|now| Some(now.1) == step.staged)
        {
            self.tree.exchange(self.handle, &staged, &old.path, local)?;
        }
        Ok(Progress::Changed)
    }

    /// Whether something that the user wrote has the staged file's name.
    fn has_displaced(&self, step: &Step) -> Result<bool> {
        let staged = staged_name(step.file);
        Ok(step.leaving().is_none()
            && step.old.as_ref().is_some_and(|old| !self.is_old(&staged, old))
            && self.holds(&staged)?
            && self.version(&staged).map(|found| found.1) != step.staged)
    }

    /// Brings back an edited file: where it was, or if that is taken under a name of its own.
    fn put_back(&self, name: &[u8], old: &Old) -> Result<RepoPath> {
        let spare = |number| RepoPath::new(format!("kept-{}-{number}", old.hash.short()));
        let beside = join(&split(&old.path).0, &spare(1).0);
        for path in
            [old.path.clone(), beside].into_iter().chain((1..).map(|it| join(&self.top, &spare(it).0)))
        {
            if self.tree.add(self.handle, name, &path)? {
                return Ok(path);
            }
        }
        unreachable!("the spare names never end")
    }
}

impl WorkingCopy {
    /// Records `state`, whose steps are staged, and takes those steps.
    pub(crate) fn carry_out(&mut self, updates: &Updates, mut state: State) -> Result<Synced> {
        let rules_change = state.outer_ignores != self.state.outer_ignores
            || state.steps.iter().flat_map(Step::paths).any(|path| split(path).1 == GITIGNORE);
        if rules_change {
            self.withhold_ignored(RepoPath::clone)?;
        }
        state.withheld = self.state.withheld.clone();
        state.steps_discard &= !state.steps.is_empty();
        self.stage_on_mounts(&mut state)?;
        // After a crash, a staged file that is missing counts as put in place. And one may replace the only other
        // copy of a local edit.
        let staged = state.steps.iter().map(|step| join(&STAGING.into(), &staged_name(step.file)));
        self.tree.flush(Vec::from_iter(staged).iter(), true)?;
        self.commit(updates, state)?;
        let synced = self.take_steps()?;
        self.trim_withheld()?;
        Ok(synced)
    }

    /// Takes the saved steps, or what is left of them.
    pub(crate) fn take_steps(&mut self) -> Result<Synced> {
        let (staging, on_mounts) = (self.staging()?, self.stagings_on_mounts()?);
        let handle_of = |step: &Step| {
            self.state.staged_on_mounts.get(&step.file).map_or(Some(&staging), |it| on_mounts.get(it))
        };
        let stage_of = |step: &Step| Stage {
            tree: &self.tree,
            handle: handle_of(step).unwrap_or(&staging),
            top: self
                .state
                .staged_on_mounts
                .get(&step.file)
                .map(|it| split(&split(it).0).0)
                .unwrap_or_default(),
        };
        let clear = |step: &Step| match handle_of(step) {
            Some(_) => stage_of(step).clear(step),
            None => {
                fail!(Io, "a sync was killed, and the mount that it was writing to is gone"; "sync again")
            }
        };
        let steps = &self.state.steps;
        // A file that cannot be touched, in a read-only directory say, must not stop every later command.
        let mut progress: Vec<Result<Progress>> = steps.iter().map(clear).collect();
        let mut updates = Updates::new();
        for (step, progress) in steps.iter().zip(&progress) {
            if let (Some(old), Ok(Progress::Cleared | Progress::Done)) = (step.leaving(), progress) {
                updates.insert(old.path.clone(), None);
            }
        }
        let tracked = self.index.get(steps.iter().flat_map(Step::paths).cloned())?;
        let stepping = rustc_hash::FxHashSet::from_iter(steps.iter().map(|step| step.file));
        steps.par_iter().zip(&mut progress).for_each(|(step, progress)| {
            if let (Some((path, _)), Ok(Progress::Cleared)) = (&step.new, &progress) {
                let stays = |other: &Tracked| {
                    other.file != step.file && step.arriving().is_some() && !updates.contains_key(path)
                };
                let taken = tracked.get(path).is_some_and(stays);
                *progress = if taken { Ok(Progress::Blocked) } else { stage_of(step).place(step, path) };
            }
        });
        let done = steps.iter().zip(&progress).filter(|(_, progress)| **progress == Ok(Progress::Done));
        let olds = done.filter_map(|(step, _)| Some((step.file, step.old.as_ref()?)));
        self.keep_unsure(
            &staging,
            olds.flat_map(|(file, old)| [(staged_name(file), old), (parked_name(file), old)]).collect(),
        )?;
        let (mut state, mut synced) = (self.state.clone(), Synced::default());
        let (mut returned, mut moves) = (Vec::new(), Vec::new());
        (state.steps, state.steps_discard, state.staged_on_mounts) = Default::default();
        let mut merging = std::mem::take(&mut state.branching.merging);
        for (step, progress) in steps.iter().zip(progress) {
            let path = step.paths().next().cloned().unwrap_or_default();
            let is_changed = progress == Ok(Progress::Changed);
            let mut reason = match progress {
                Ok(Progress::Done) if self.state.steps_discard => {
                    if let Some(apart) = state.apart.get_mut(&step.file) {
                        let place = apart.place.replace(path);
                        place.into_iter().for_each(|place| _ = updates.entry(place).or_default());
                        apart.moved_from = None;
                    }
                    updates.extend(step.new.clone().map(|(path, new)| (path, Some(new))));
                    state.marked.retain(|(file, _)| *file != step.file);
                    state.dropped.remove(&step.file);
                    synced.updated += 1;
                    continue;
                }
                Ok(Progress::Done) => {
                    updates.extend(step.new.clone().map(|(path, new)| (path, Some(new))));
                    state.apart.remove(&step.file);
                    // A merge of its branch may have given it another id.
                    let replaced = step.old.as_ref().and_then(|old| tracked.get(&old.path)).map(|it| it.file);
                    let was = replaced.filter(|file| !stepping.contains(file)).unwrap_or(step.file);
                    state.apart.remove(&was);
                    if let Some(more) = merging.remove(&step.file) {
                        let earlier =
                            state.branching.settles.remove(&was).into_iter().flat_map(|it| it.edits);
                        if !more.is_empty() {
                            let edits = earlier.chain(more).collect();
                            state.branching.settles.insert(step.file, Settles { edits, path: path.clone() });
                        }
                    }
                    moves.extend(step.leaving().map(|old| &old.path).zip(step.arriving()));
                    // If the user has moved it too, what is recalled knows it by its path in the tree.
                    let was = self.state.apart.get(&step.file).and_then(|it| it.moved_from.as_ref());
                    moves.extend(was.zip(step.moved_from.as_ref().or(step.new.as_ref().map(|new| &new.0))));
                    if step.moved_from.is_some() {
                        state
                            .set_apart(step.file, Some(path.clone()))
                            .moved_from
                            .clone_from(&step.moved_from);
                    }
                    synced.updated += 1;
                    synced.merged.extend(step.old.as_ref().filter(|old| old.edited).map(|_| path));
                    continue;
                }
                Ok(Progress::Changed) => "it changed during the sync; sync again".into(),
                Ok(Progress::Cleared | Progress::Blocked) => IN_THE_WAY.into(),
                Err(error) => error.to_string(),
            };
            state.missed.paths.extend(step.paths().filter(|_| !self.state.steps_discard).cloned());
            let (stage, parked, mut kept) = (stage_of(step), parked_name(step.file), None);
            if let Some(old) = step.old.as_ref().filter(|_| stage.holds(&parked) != Ok(false)) {
                let leaves_a_hole = step.leaving().is_none() && self.tree.look(&old.path)?.is_none();
                let is_wanted = leaves_a_hole || old.edited || !stage.is_old(&parked, old);
                kept = is_wanted.then(|| stage.put_back(&parked, old)).transpose()?;
                if kept.as_ref() == Some(&old.path) && !matches!(updates.get(&old.path), Some(Some(_))) {
                    updates.remove(&old.path);
                } else if !is_changed && step.leaving().is_some() {
                    state.set_apart(step.file, None).moved_from = None;
                }
            } else if let (Some(old), true) = (&step.old, stage.has_displaced(step)?) {
                kept = Some(stage.put_back(&staged_name(step.file), old)?);
            }
            reason.extend(kept.as_ref().map(|kept| format!("; your version is in {kept:?}")));
            returned.extend(kept.into_iter().chain(step.paths().filter(|_| is_changed).cloned()));
            synced.torn.extend((!self.tree.folds_case() || reason != IN_THE_WAY).then_some(step.file));
            synced.left.push(Skipped { path, reason });
        }
        synced.torn.retain(|_| synced.updated > 0);
        state.recalled.follow(moves);
        if !self.state.steps.is_empty() {
            self.tree.flush(updates.keys().chain(&returned), false)?;
            let mounted = steps.iter().filter(|step| self.state.staged_on_mounts.contains_key(&step.file));
            self.tree.flush_each(mounted.flat_map(Step::paths), false)?;
            if !self.state.steps_discard {
                self.note_former(&updates)?;
            }
            self.commit(&updates, state)?;
        }
        self.clear_staging()?;
        Ok(synced)
    }
}

pub const IN_THE_WAY: &str = "another file, a link or a name that differs only in case is in its way";
