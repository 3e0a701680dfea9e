//! `sync --merge`: what becomes of local changes that clash with the tree's.
//!
//! Text gets conflict markers, which no land takes. Anything else gives way, and is kept beside the tree's version.

use bytes::Bytes;
use ogv_core::{Mode, RepoPath, Result};
use ogv_edit::{Versions, has_markers};
use rustix::fs::{self, AtFlags};

use crate::changes::Change;
use crate::index::Updates;
use crate::obstacles::Obstacles;
use crate::stage::{Candidate, Trouble, Verdict, copy};
use crate::tree::{self, failed, split};
use crate::withheld::Why;
use crate::{Skipped, WorkingCopy};

/// Gives the merged file, or `None` if it gives up.
pub type MergeTool = Box<dyn Fn(&RepoPath, &Versions) -> Result<Option<Bytes>> + Sync>;

#[derive(Default)]
pub enum Merging {
    /// The file stays as it is.
    #[default]
    Never,
    Markers,
    /// With markers where it gives up.
    Tool(MergeTool),
}

impl WorkingCopy {
    /// Records each plain `mv` as if it were ours, so that what arrives for the file is merged into it.
    pub(crate) fn adopt_moves(&mut self) -> Result<()> {
        let survey = self.survey(&[], false)?;
        let (mut state, mut left, mut arrived) = (self.state.clone(), Updates::new(), Updates::new());
        for Change { was, now } in self.choose(survey)?.files {
            if let Some((was, now)) = was.zip(now).filter(|(was, now)| was.place != now.entry.path) {
                let path = now.entry.path;
                state.set_apart(was.tracked.file, Some(path.clone())).moved_from =
                    Some(was.entry.path).filter(|first| *first != path);
                left.insert(was.place, None);
                arrived.insert(path, Some(was.tracked));
            }
        }
        state.withheld = self.state.withheld.clone();
        left.append(&mut arrived);
        if left.is_empty() { Ok(()) } else { self.commit(&left, state) }
    }

    /// Moves untracked files that stand where the tree has something else.
    pub(crate) fn clear_the_way(
        &mut self,
        obstacles: &Obstacles,
        verdicts: &[(Candidate, Verdict)],
    ) -> Result<Vec<Skipped>> {
        let mut tops = std::collections::BTreeSet::new();
        for (at, path) in obstacles.standing(verdicts) {
            let wanted =
                verdicts[at].1.step().and_then(|step| step.arriving()).expect("only arrivals are stopped");
            tops.insert(if path.is_within(wanted) { wanted.clone() } else { path });
        }
        let mut moved = Vec::new();
        for path in tops {
            let Some(parent) = self.tree.directory(&split(&path).0, false)? else { continue };
            if self.index.within(&path)?.is_empty() {
                let aside = self.place_aside(&path)?;
                let (from, to) = (split(&path).1, split(&aside).1);
                tree::rename_to_free(&parent, from, &parent, to).map_err(failed("move", &path))?;
                moved.push(Skipped {
                    path,
                    reason: format!("the tree has this path too; yours is now {aside:?}"),
                });
            }
        }
        Ok(moved)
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
                    "you deleted it, and it is back because others changed it".into()
                }
                (Trouble::GivesWay, Some(old)) => {
                    let what =
                        if step.new.is_some() { "it cannot be merged" } else { "it is gone from the tree" };
                    format!("{what}; your version is in {:?}", self.copy_aside(&old.path, old.mode)?)
                }
            };
            notes.push(Skipped { path, reason });
        }
        Ok(notes)
    }

    /// A free name beside `path`, which no land takes.
    fn place_aside(&mut self, path: &RepoPath) -> Result<RepoPath> {
        for suffix in [".yours".into()].into_iter().chain((2..).map(|number| format!(".yours-{number}"))) {
            let aside = RepoPath::new([&path.0, suffix.as_bytes()].concat());
            if self.tree.look(&aside)?.is_none() && self.tree.directory(&aside, false)?.is_none() {
                return self.withhold([aside.clone()], Why::SetAside).map(|()| aside);
            }
        }
        unreachable!("the names never end")
    }

    fn copy_aside(&mut self, path: &RepoPath, mode: Mode) -> Result<RepoPath> {
        let aside = self.place_aside(path)?;
        if let Some(((_, reader), parent)) =
            self.tree.reader(path)?.zip(self.tree.directory(&split(path).0, false)?)
        {
            copy(reader, &parent, split(&aside).1, mode).map_err(failed("write", &aside))?;
            if let Some(kept) = self.tree.permissions(path, mode)? {
                fs::chmodat(&parent, split(&aside).1, kept, AtFlags::empty()).ok();
            }
        }
        self.tree.flush([&aside].into_iter(), true).map(|()| aside)
    }

    /// The files among `changes` that still have the markers that a sync wrote.
    pub fn unmerged<'c>(&self, changes: &'c [Change]) -> Result<Vec<&'c RepoPath>> {
        let mut paths = Vec::new();
        for change in changes {
            if let Some(&width) = change.was.as_ref().and_then(|was| self.state.marked.get(&was.tracked.file))
            {
                let bytes = self.tree.read(change.path())?.unwrap_or_default();
                paths.extend(has_markers(&bytes, width).then(|| change.path()));
            }
        }
        Ok(paths)
    }
}
