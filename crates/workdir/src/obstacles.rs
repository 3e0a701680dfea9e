//! Finds, before any file is touched, the steps that the disk would not let happen.

use std::collections::BTreeSet;

use ogv_core::{RepoPath, Result};
use rayon::prelude::*;

use crate::WorkingCopy;
use crate::apply::IN_THE_WAY;
use crate::stage::{Candidate, GONE_HERE, Verdict};
use crate::step::Step;
use crate::tree::split;

const HAS_WRITER: &str =
    "a program has it open for writing, and would go on writing to the old file; close it first";
const MOUNTED: &str = "a mount hides it or keeps it from being replaced, as in a sandbox; sync outside that";

/// The files that must be gone before each step, by its place among the verdicts.
pub struct Obstacles(Vec<(usize, Vec<RepoPath>)>);

impl WorkingCopy {
    /// Also leaves each file that a program is writing, or that no rename can reach.
    pub(crate) fn obstacles(&self, verdicts: &mut [(Candidate, Verdict)]) -> Result<Obstacles> {
        let arriving = verdicts.iter().filter_map(|(_, verdict)| Some(verdict.step()?.arriving()?.clone()));
        let tracked = self.index.get(arriving)?;
        let own_mount = self.tree.mount_of(&".ogv".into());
        let look = |(at, (candidate, verdict)): (usize, &mut (Candidate, Verdict))| {
            // A file that a mount hides looks deleted, and so may have no step.
            let forgets = matches!(verdict, Verdict::Record { tracked: None, .. } | Verdict::Step(_))
                || matches!(verdict, Verdict::Leave(reason) if reason == GONE_HERE);
            let place = candidate.here.iter().filter(|_| forgets).map(|here| &here.1);
            let arriving = verdict.step().and_then(Step::arriving);
            if place.chain(arriving).any(|path| self.tree.is_elsewhere(path, own_mount))
                && verdict
                    .step()
                    .filter(|step| step.old.is_some() || candidate.here.is_none())
                    .and_then(|step| self.mounted_place(step, own_mount))
                    .is_none()
            {
                *verdict = Verdict::Leave(MOUNTED.into());
            }
            let Some(step) = verdict.step() else { return Ok(None) };
            if step.old.as_ref().map_or(Ok(false), |old| self.tree.has_writer(&old.path))? {
                *verdict = Verdict::Leave(HAS_WRITER.into());
                return Ok(None);
            }
            let Some(path) = step.arriving() else { return Ok(None) };
            let is_anothers = tracked.get(path).is_some_and(|other| other.file != step.file);
            let paths = if is_anothers { vec![path.clone()] } else { self.in_the_way(step, path)? };
            Ok((!paths.is_empty()).then_some((at, paths)))
        };
        let found = verdicts.par_iter_mut().enumerate().map(look).filter_map(Result::transpose);
        found.collect::<Result<_>>().map(Obstacles)
    }

    fn in_the_way(&self, step: &Step, path: &RepoPath) -> Result<Vec<RepoPath>> {
        if self.tree.directory(&split(path).0, false)?.is_none() {
            let file = |above: RepoPath| self.tree.look(&above).map(|found| found.map(|_| above)).transpose();
            return path.directories().filter_map(file).collect();
        }
        let Some((local, hash)) = self.tree.hash(path)? else { return self.tree.files_beneath(path) };
        let has_mode =
            step.new.as_ref().is_some_and(|(_, new)| self.tree.mode(local.mode, new.mode) == new.mode);
        Ok(Vec::from_iter((!has_mode || step.staged != Some(hash)).then(|| path.clone())))
    }
}

impl Obstacles {
    /// Those that no step takes away, each with the step that it stops.
    pub fn standing(&self, verdicts: &[(Candidate, Verdict)]) -> Vec<(usize, RepoPath)> {
        let vacated = verdicts.iter().filter_map(|(candidate, verdict)| match verdict {
            Verdict::Step(step) if step.old.is_some() => Some(&step.leaving()?.path),
            Verdict::Step(_) | Verdict::Record { tracked: None, .. } => Some(&candidate.here.as_ref()?.1),
            _ => None,
        });
        let vacated = BTreeSet::from_iter(vacated.filter(|_| !self.0.is_empty()));
        let of_steps = self.0.iter().filter(|(at, _)| verdicts[*at].1.step().is_some());
        let all = of_steps.flat_map(|(at, paths)| paths.iter().map(|path| (*at, path)));
        all.filter(|(_, path)| !vacated.contains(path)).map(|(at, path)| (at, path.clone())).collect()
    }

    /// Leaves the files whose steps are stopped. Returns whether there were any.
    pub fn leave_blocked(&self, verdicts: &mut [(Candidate, Verdict)]) -> bool {
        let standing = self.standing(verdicts);
        standing.iter().for_each(|(at, _)| verdicts[*at].1 = Verdict::Leave(IN_THE_WAY.into()));
        !standing.is_empty()
    }
}
