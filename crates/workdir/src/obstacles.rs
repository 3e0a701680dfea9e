//! Finds, before any file is touched, the steps that the disk would not let happen.

use std::collections::BTreeSet;

use ogv_core::{RepoPath, Result};
use rayon::prelude::*;

use crate::WorkingCopy;
use crate::apply::IN_THE_WAY;
use crate::masks::MOUNTED;
use crate::stage::{Candidate, Verdict};
use crate::step::Step;
use crate::tree::split;
use crate::volumes::Volumes;

const HAS_WRITER: &str =
    "a program has it open for writing, and would go on writing to the old file; close it first";

/// The files that must be gone before each step, by its place among the verdicts.
pub struct Obstacles(Vec<(usize, Vec<RepoPath>)>);

impl WorkingCopy {
    /// Also leaves each file that a program is writing, or that no rename can reach.
    pub(crate) fn obstacles(&self, verdicts: &mut [(Candidate, Verdict)]) -> Result<Obstacles> {
        let arriving = verdicts.iter().filter_map(|(_, verdict)| Some(verdict.step()?.arriving()?.clone()));
        let tracked = self.index.get(arriving)?;
        let (volumes, own_mount) = (Volumes::of(&self.tree), self.tree.mount_of(&".ogv".into()));
        let look = |(at, (candidate, verdict)): (usize, &mut (Candidate, Verdict))| {
            if let Some(reason) = self.kept_by_a_mount(&volumes, own_mount, candidate, verdict)? {
                *verdict = Verdict::Leave(reason.into());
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

    /// Why a mount keeps the verdict from being carried out, if one does. `own` is the mount of `.ogv`.
    fn kept_by_a_mount(
        &self,
        volumes: &Volumes,
        own: Option<u64>,
        candidate: &Candidate,
        verdict: &Verdict,
    ) -> Result<Option<&'static str>> {
        if let Some((was, place)) = &candidate.here
            && !matches!(verdict, Verdict::Record { tracked: Some(new), .. } if new.hash == was.hash)
            && let Some(reason) = self.hides(volumes, place, candidate.discard)
        {
            return Ok(Some(reason));
        }
        let Some(step) = verdict.step() else { return Ok(None) };
        let is_masked = step.arriving().map_or(Ok(false), |path| self.is_masked(volumes, path))?;
        let is_out_of_reach = step.paths().any(|path| self.tree.is_elsewhere(path, own))
            && self.mounted_place(step, own).is_none();
        Ok((is_masked || is_out_of_reach).then_some(MOUNTED))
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
