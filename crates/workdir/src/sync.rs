//! Brings the working copy to the newest cut, file by file.
//!
//! A file whose local edits clash with what has arrived stays as it is, at the cut where it was last
//! seen. Landing it then records an ordinary conflict, so no marker is ever written into a file.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Landed};
use ogv_core::api::Target;
use ogv_core::{Entry, FileId, RepoPath, Result, Wanted};
use rayon::prelude::*;

use crate::apply::{Step, staged_name};
use crate::checkout::outer_ignores;
use crate::index::Updates;
use crate::stage::{Candidate, Verdict};
use crate::state::State;
use crate::tree::{join, split};
use crate::{IN_FLIGHT, Progress, STAGING, Skipped, Synced, WorkingCopy, ignores};

impl WorkingCopy {
    /// Also returns an earlier land, if it had to be sent again. Local changes to the tracked files within
    /// `discard` are thrown away.
    pub async fn sync(
        &mut self,
        client: &Client,
        discard: &[RepoPath],
        progress: Progress<'_>,
    ) -> Result<(Option<Landed>, Synced)> {
        let resent = self.resend(client).await?;
        client.latest().await?;
        let exact = client.at(client.token());
        let mut state = self.state.clone();
        let (mut candidates, ignores) =
            futures::try_join!(self.candidates(&exact, discard), outer_ignores(&exact, &state.scopes))?;
        if candidates.is_empty() && exact.token() == state.token {
            return Ok((resent, Synced::default()));
        }
        self.clear_staging()?;
        let (staging, total) = (self.staging()?, candidates.len());
        let mut arriving = exact
            .fetch(candidates.values().filter_map(|each| Some((each.file, each.entry.clone()?))).collect());
        let mut verdicts = Vec::with_capacity(total);
        while let Some(batch) = arriving.try_next().await? {
            let batch =
                batch.into_iter().filter_map(|each| Some((candidates.remove(&each.file)?, each.content)));
            verdicts.extend(self.stage(&exact, &staging, batch.collect()).await?);
            progress(verdicts.len(), total);
        }
        let gone = Vec::from_iter(candidates.into_values());
        let gone = gone
            .into_par_iter()
            .map(|candidate| self.judge_removal(&candidate).map(|verdict| (candidate, verdict)));
        verdicts.extend(gone.collect::<Result<Vec<_>>>()?);
        let (updates, left) = plan(&mut state, verdicts, &exact);
        let rules_change = state.outer_ignores != ignores
            || state.steps.iter().flat_map(Step::paths).any(|path| split(path).1 == ignores::FILE);
        if rules_change {
            self.withhold_ignored(RepoPath::clone)?;
        }
        state.outer_ignores = ignores;
        if !state.steps.is_empty() {
            // After a crash, a staged file that is missing counts as put in place. And one may replace the only other
            // copy of a local edit.
            let staged = state.steps.iter().map(|step| join(&STAGING.into(), &staged_name(step.file)));
            self.tree.flush(Vec::from_iter(staged).iter(), true)?;
        }
        self.commit(&updates, state)?;
        let mut synced = if self.state.steps.is_empty() { Synced::default() } else { self.take_steps()? };
        self.trim_withheld()?;
        synced.left.extend(left);
        synced.left.sort_by(|a, b| a.path.cmp(&b.path));
        synced.merged.sort();
        Ok((resent, synced))
    }

    /// The files that may differ between the index and the cut.
    async fn candidates(
        &mut self,
        exact: &Client,
        discard: &[RepoPath],
    ) -> Result<BTreeMap<FileId, Candidate>> {
        let mut places: BTreeMap<FileId, Option<RepoPath>> = BTreeMap::new();
        let mut entries: BTreeMap<FileId, Option<Entry>> = BTreeMap::new();
        let scopes = stream::iter(self.state.scopes.clone());
        let mut changed =
            scopes.flat_map_unordered(IN_FLIGHT, |scope| exact.changed(self.state.token.clone(), scope));
        while let Some(each) = changed.try_next().await? {
            places.insert(each.file, each.before.map(|entry| entry.path));
            entries.insert(each.file, each.after);
        }
        drop(changed);
        let discarded = if discard.is_empty() { Vec::new() } else { self.changes(discard)?.chosen().files };
        let discarded = discarded.into_iter().filter_map(|change| change.was);
        let discarded = BTreeMap::from_iter(discarded.map(|was| (was.tracked.file, Some(was.place))));
        places.extend(discarded.clone());
        places.extend(self.state.apart.iter().map(|(file, apart)| (*file, apart.place.clone())));
        let unknown = Vec::from_iter(places.keys().copied().filter(|file| !entries.contains_key(file)));
        let reads = stream::iter(unknown).map(|file| async move {
            let view =
                exact.read(Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() }).await?;
            Result::<_>::Ok((file, view.entry.filter(|_| view.in_tree)))
        });
        entries.extend(reads.buffer_unordered(IN_FLIGHT).try_collect::<Vec<_>>().await?);
        let tracked = self.index.get(places.values().flatten().cloned())?;
        let candidate = |(file, place): (FileId, Option<RepoPath>)| {
            let entry = entries.remove(&file).flatten().filter(|entry| self.state.covers(&entry.path));
            entry.as_ref().map_or(Ok(()), |entry| entry.path.check())?;
            let here = place
                .and_then(|place| Some((*tracked.get(&place)?, place)))
                .filter(|here| here.0.file == file);
            let discard = discarded.contains_key(&file);
            let moved_from = self.state.apart.get(&file).and_then(|apart| apart.moved_from.clone());
            Ok((file, Candidate { file, entry, here, moved_from: moved_from.filter(|_| !discard), discard }))
        };
        places.into_iter().map(candidate).collect()
    }
}

/// Moves `state` to the new cut. Until its step is taken, a file is on record as left alone.
fn plan(state: &mut State, verdicts: Vec<(Candidate, Verdict)>, exact: &Client) -> (Updates, Vec<Skipped>) {
    let (mut updates, mut left) = (Updates::new(), Vec::new());
    for (candidate, _) in &verdicts {
        state.set_apart(candidate.file, candidate.here.clone().map(|here| here.1));
    }
    (state.token, state.frontier) = (exact.token(), exact.token());
    for (Candidate { file, entry, here, .. }, verdict) in verdicts {
        let place = here.map(|here| here.1);
        match verdict {
            Verdict::Record { tracked, moved_from } => {
                state.apart.remove(&file);
                if moved_from.is_some() {
                    state.set_apart(file, place.clone()).moved_from = moved_from;
                }
                updates.extend(place.map(|place| (place, tracked)));
            }
            Verdict::Step(step) => {
                // A discarded delete leaves no old file for the step to take away with its record.
                if step.old.is_none() {
                    state.set_apart(file, None).moved_from = None;
                    updates.extend(place.map(|place| (place, None)));
                }
                state.steps.push(*step);
            }
            Verdict::Leave(reason) => {
                left.push(Skipped {
                    path: place.or(entry.map(|entry| entry.path)).unwrap_or_default(),
                    reason,
                });
            }
        }
    }
    (updates, left)
}
