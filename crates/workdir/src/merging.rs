//! `sync --merge`: what becomes of local changes that clash with the tree's.
//!
//! Text gets conflict markers, which no land takes. Anything else gives way, and is kept beside the tree's version.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Content;
use ogv_core::{FileId, Mode, RepoPath, Result, fail, split_lines};
use ogv_edit::has_markers;

use crate::changes::{Change, Changes};
use crate::index::Updates;
use crate::loose_ends::Why;
use crate::obstacles::Obstacles;
use crate::stage::{Candidate, Trouble, Verdict, copy};
use crate::state::{LOST, State};
use crate::tree::{self, failed, join, split};
use crate::{STAGING, Skipped, WorkingCopy};

/// Ends the name of a version that is set aside.
pub const YOURS: &str = ".yours";
/// The longest name that most disks hold, in bytes.
const NAME_BYTES: usize = 255;
/// Where a version that is set aside is written, until it is whole.
const STAGED_ASIDE: &[u8] = b"aside";

/// The paths at which the tree has these files, apart from those that the copy has there or has moved from there.
pub fn arrivals(candidates: &BTreeMap<FileId, Candidate>) -> BTreeSet<RepoPath> {
    let is_new = |it: &Candidate, path: &RepoPath| {
        it.here.as_ref().is_none_or(|here| here.1 != *path) && it.moved_from.as_ref() != Some(path)
    };
    candidates
        .values()
        .filter_map(|it| Some(it.entry.clone()?.path).filter(|path| is_new(it, path)))
        .collect()
}

/// Whether a file at `path` is in the way of any of `paths`.
pub fn clashes(paths: &BTreeSet<RepoPath>, path: &RepoPath) -> bool {
    let beneath = paths.range(join(path, b"")..).next().is_some_and(|next| next.is_within(path));
    beneath || path.directories().chain([path.clone()]).any(|above| paths.contains(&above))
}

impl WorkingCopy {
    /// Moves each file back that the user has moved to where the tree has another, or aside if its old path is taken.
    pub(crate) fn undo_blocking_moves(
        &mut self,
        candidates: &BTreeMap<FileId, Candidate>,
    ) -> Result<Vec<Skipped>> {
        let (arrivals, mut notes) = (arrivals(candidates), Vec::new());
        for (file, from, place) in self.state.moves() {
            let stays =
                candidates.get(&file).and_then(|it| it.entry.as_ref()).is_some_and(|it| it.path == from);
            if !stays || !clashes(&arrivals, &place) {
                continue;
            }
            let is_free = self.index.within(&from)?.is_empty() && !self.tree.has(&from)?;
            let to = match is_free && self.tree.directory(&split(&from).0, true)?.is_some() {
                true => from.clone(),
                false => self.name_aside(
                    place.directories().find(|it| arrivals.contains(it)).as_ref().unwrap_or(&place),
                    ".moved",
                )?,
            };
            let tracked = self.index.get([place.clone()])?.remove(&place);
            if self.tree.look(&place)?.is_some() {
                self.move_file(&place, &to)?;
                self.tree.prune(&place)?;
                self.tree.flush([&place, &to].into_iter(), false)?;
            }
            let mut state = self.state.clone();
            state.set_apart(file, Some(to.clone())).moved_from = Some(from).filter(|from| *from != to);
            self.commit(&Updates::from([(place.clone(), None), (to.clone(), tracked)]), state)?;
            notes.push(Skipped {
                path: place,
                reason: format!("the tree has this path too; the file that you moved here is now {to:?}"),
            });
        }
        Ok(notes)
    }

    /// Moves untracked files that stand where the tree has something else.
    pub(crate) fn clear_the_way(
        &mut self,
        obstacles: &Obstacles,
        verdicts: &[(Candidate, Verdict)],
    ) -> Result<Vec<Skipped>> {
        let mut tops = BTreeMap::<RepoPath, BTreeSet<RepoPath>>::new();
        for (at, path) in obstacles.standing(verdicts) {
            let wanted =
                verdicts[at].1.step().and_then(|step| step.arriving()).expect("only arrivals are stopped");
            tops.entry(if path.is_within(wanted) { wanted } else { &path }.clone()).or_default().insert(path);
        }
        if !tops.is_empty() {
            // One of them may be a `.gitignore`.
            self.withhold_ignored(RepoPath::clone)?;
        }
        let mut moved = Vec::new();
        for (path, standing) in tops {
            let tracked = self.index.within(&path)?;
            if standing.iter().any(|it| tracked.contains_key(it)) {
                continue;
            }
            let aside = self.place_aside(None, &path)?;
            // Tracked files in a directory leave by their own steps.
            for each in if tracked.is_empty() { BTreeSet::from([path.clone()]) } else { standing } {
                self.move_file(&each, &RepoPath::new([&aside.0, &each.0[path.0.len()..]].concat()))?;
            }
            moved.push(Skipped {
                path,
                reason: format!("the tree has this path too; yours is now {aside:?}"),
            });
        }
        Ok(moved)
    }

    pub(crate) fn move_file(&self, from: &RepoPath, to: &RepoPath) -> Result<()> {
        let parents =
            self.tree.directory(&split(from).0, false)?.zip(self.tree.directory(&split(to).0, true)?);
        let moved = parents
            .map_or(Ok(false), |(old, new)| tree::rename_to_free(&old, split(from).1, &new, split(to).1));
        if !moved.map_err(failed("move", from))? {
            fail!(Unavailable, "{from:?} or {to:?} changed during the sync"; "sync again");
        }
        Ok(())
    }

    /// Does what the steps that meet a clash need beforehand, and says what the user will find.
    pub(crate) fn prepare_clashes(&mut self, verdicts: &[(Candidate, Verdict)]) -> Result<Vec<Skipped>> {
        let mut notes = Vec::new();
        for (candidate, verdict) in verdicts {
            let Some((step, trouble)) = verdict.step().zip(candidate.trouble) else { continue };
            let path = step.paths().next().expect("a step has a path").clone();
            let reason = match (trouble, &step.old) {
                (Trouble::Marked(_), _) => "it has conflict markers".into(),
                (Trouble::Renamed, _) => {
                    "you and others both moved it, and it has the path that they gave it".into()
                }
                (Trouble::GivesWay, None) => {
                    self.state.recalled.give_way(Some(step.file), &path, None);
                    "you deleted it, and it is back because others changed it".into()
                }
                (Trouble::GivesWay, Some(old)) => {
                    let what =
                        if step.new.is_some() { "it cannot be merged" } else { "it is gone from the tree" };
                    let aside = self.place_aside(Some((step.file, &path)), &old.path)?;
                    self.copy_to(&old.path, old.mode, &aside)?;
                    format!("{what}; your version is in {aside:?}")
                }
            };
            notes.push(Skipped { path, reason });
        }
        Ok(notes)
    }

    /// A free name beside `path`, with this ending.
    pub(crate) fn name_aside(&self, path: &RepoPath, ending: &str) -> Result<RepoPath> {
        let (directory, name) = split(path);
        for suffix in [ending.into()].into_iter().chain((2..).map(|number| format!("{ending}-{number}"))) {
            let room = NAME_BYTES - suffix.len();
            let length =
                str::from_utf8(name).map_or(name.len().min(room), |name| name.floor_char_boundary(room));
            let aside = join(&directory, &[&name[..length], suffix.as_bytes()].concat());
            if !self.tree.has(&aside)? && self.index.within(&aside)?.is_empty() {
                return Ok(aside);
            }
        }
        unreachable!("the names never end")
    }

    /// The same, which no land takes. A tracked file comes with its id, and the path that it has after the sync.
    fn place_aside(&mut self, tracked: Option<(FileId, &RepoPath)>, path: &RepoPath) -> Result<RepoPath> {
        let (aside, mut state) = (self.name_aside(path, YOURS)?, self.state.clone());
        state.withheld.add([aside.clone()], Why::SetAside);
        state.recalled.give_way(tracked.map(|it| it.0), tracked.map_or(path, |it| it.1), Some(aside.clone()));
        self.commit(&Updates::new(), state).map(|()| aside)
    }

    /// The copy has its name only once it is whole.
    fn copy_to(&self, path: &RepoPath, mode: Mode, aside: &RepoPath) -> Result<()> {
        let Some((_, reader)) = self.tree.reader(path)? else { return Ok(()) };
        let staging = self.staging()?;
        copy(reader, &staging, STAGED_ASIDE, mode).map_err(failed("write", aside))?;
        if let Some(access) = self.tree.access(path, mode)? {
            access.give(&staging, STAGED_ASIDE).map_err(failed("write", aside))?;
        }
        self.tree.flush([&join(&STAGING.into(), STAGED_ASIDE)].into_iter(), true)?;
        if !self.tree.add(&staging, STAGED_ASIDE, aside)? {
            fail!(Unavailable, "{aside:?} was made during the sync"; "sync again");
        }
        self.tree.flush([aside].into_iter(), false)
    }

    /// The files among `changes` that still have the markers that a sync wrote.
    pub fn unmerged<'c>(&self, changes: &'c Changes) -> Result<Vec<&'c RepoPath>> {
        let mut paths = Vec::new();
        for change in changes.files.iter().filter(|change| change.changes_bytes()) {
            let own =
                Vec::from_iter(change.was.iter().flat_map(|was| self.state.marker_widths(was.tracked.file)));
            if let Some(now) =
                change.now.as_ref().filter(|_| !own.is_empty() || !changes.lost_markers.is_empty())
            {
                let bytes = self.text(now)?.unwrap_or_default();
                // Another file may well have lines like markers, so there only our very own count.
                let is_marked = own.iter().any(|&width| has_markers(&bytes, width))
                    || !own_markers(&bytes).is_disjoint(&changes.lost_markers)
                        && !self.had_as_many_markers(change, &bytes);
                paths.extend(is_marked.then(|| change.path()));
            }
        }
        Ok(paths)
    }

    /// A file that shows markers as an example may be changed like any other.
    fn had_as_many_markers(&self, change: &Change, now: &[u8]) -> bool {
        let count = |text: &[u8]| split_lines(text).filter(|line| !own_markers(line).is_empty()).count();
        let base = self.bases.find(change.was.as_ref().map(|was| was.tracked.hash)).into_values().next();
        matches!(base, Some(Content::Text(base)) if count(&base) >= count(now))
    }

    /// A marked file that is missing may be under any other name, also once these verdicts have brought it back.
    pub(crate) fn note_lost_markers(&mut self, verdicts: &[(Candidate, Verdict)]) -> Result<()> {
        for (Candidate { file, here, .. }, _) in verdicts {
            for width in Vec::from_iter(self.state.marker_widths(*file)) {
                if here.as_ref().map_or(Ok(None), |(_, place)| self.tree.look(place))?.is_none() {
                    self.state.marked.insert((LOST, width));
                }
            }
        }
        Ok(())
    }

    /// Call it once a land has found no markers in any file.
    pub(crate) fn forget_lost_markers(&mut self) -> Result<()> {
        if self.state.marker_widths(LOST).next().is_none() {
            return Ok(());
        }
        let marked = self.state.marked.iter().copied().filter(|(file, _)| *file != LOST).collect();
        self.commit(&Updates::new(), State { marked, ..self.state.clone() })
    }

    /// Whether a sync has written markers of one of these widths into a file that has not been landed since.
    pub fn has_marked(&self, widths: &BTreeSet<usize>) -> bool {
        self.state.marked.iter().any(|(_, width)| widths.contains(width))
    }
}

/// The widths of the lines that are just like the first or last marker that a sync writes.
pub fn own_markers(text: &[u8]) -> BTreeSet<usize> {
    let width = |line: &[u8]| {
        let ends = [(b'<', " yours"), (b'>', " theirs")];
        ends.into_iter().find_map(|(sign, label)| {
            let signs = line.trim_ascii_end().strip_suffix(label.as_bytes())?;
            (!signs.is_empty() && signs.iter().all(|&byte| byte == sign)).then_some(signs.len())
        })
    };
    split_lines(text).filter_map(width).collect()
}
