//! Brings the working copy to another cut.
//!
//! A file whose local edits clash with what has arrived stays as it is, at the cut where it was last seen, and so do
//! the files that were changed together with it. Landing it then records an ordinary conflict.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Happened, Landed, Notice, Recall, Watching, is_version};
use ogv_core::api::Target;
use ogv_core::{Entry, FileId, RepoPath, Result, Token, Wanted};
use rayon::prelude::*;

use crate::apply::IN_THE_WAY;
use crate::checkout::outer_ignores;
use crate::index::{Tracked, Updates};
use crate::merging::Merging;
use crate::stage::{Candidate, Trouble, Verdict};
use crate::state::{Apart, State};
use crate::together::Together;
use crate::{IN_FLIGHT, Progress, Skipped, Synced, WorkingCopy};

const RETRIES: usize = 3;

#[derive(Default)]
pub struct SyncTo {
    /// `None` is the newest. From any other, nothing lands until the next sync.
    pub cut: Option<Token>,
    pub merging: Merging,
}

/// The client's own edits of which a decision has taken lines out of the tree, after `since`.
pub async fn removals_since(client: &Client, since: Token) -> Result<Vec<Notice>> {
    let own = Watching { author: Some(client.signer().author), ..Watching::default() };
    let notices = client.update_since(since, &own).await?.notices;
    Ok(notices.into_iter().filter(|notice| notice.happened == Happened::Removed).collect())
}

impl WorkingCopy {
    /// Also returns an earlier land, if it had to be sent again.
    pub async fn sync(
        &mut self,
        client: &Client,
        to: &SyncTo,
        progress: Progress<'_>,
    ) -> Result<(Option<Landed>, Synced)> {
        let resent = self.resend(client).await?;
        match &to.cut {
            Some(cut) => client.observe(cut)?,
            None => drop(client.latest().await?),
        }
        let exact = client.at(to.cut.clone().unwrap_or_else(|| client.token()));
        if to.cut.is_none() && !matches!(to.merging, Merging::Never) {
            self.recall(&exact, Recall::All).await?;
        }
        let held = self.held(&exact, Recall::All).await.unwrap_or_default();
        let places = held.keys().filter_map(|file| Some((*file, self.state.apart.get(file)?.place.clone()?)));
        let places = Vec::from_iter(places);
        let mut synced = self.sync_once(&exact, to, progress).await?;
        synced.held =
            places.into_iter().filter(|it| self.state.ahead(it.0).is_empty()).map(|it| it.1).collect();
        synced.held.sort();
        if to.cut.is_none() {
            self.forget_decided(&exact, &synced.left).await?;
        }
        // A file that was saved just as it was to be replaced must not stay behind the rest of its change.
        for _ in 0..RETRIES {
            if synced.torn.is_empty() {
                break;
            }
            let again = self.sync_once(&exact, to, progress).await?;
            synced.torn.retain(|file| self.state.seen(*file) != Some(&self.state.token));
            synced.torn.extend(again.torn);
            synced.merged.extend(again.merged);
            synced.to_merge.extend(again.to_merge);
            (synced.updated, synced.left) = (synced.updated + again.updated, again.left);
        }
        Ok((resent, synced))
    }

    async fn sync_once(&mut self, exact: &Client, to: &SyncTo, progress: Progress<'_>) -> Result<Synced> {
        let leaves_clashes = matches!(to.merging, Merging::Never);
        if !leaves_clashes {
            self.adopt_moves()?;
        }
        self.adopt_kept(exact).await?;
        let asks = self.has_landed() && to.cut.is_none() && exact.token() != self.state.token;
        let removed = async {
            if asks { removals_since(exact, self.state.token.clone()).await } else { Ok(Vec::new()) }
        };
        let (candidates, outer_ignores, removed) =
            futures::try_join!(self.candidates(exact), outer_ignores(exact, &self.state.scopes), removed)?;
        if candidates.is_empty()
            && exact.token() == self.state.token
            && self.state.is_pinned == to.cut.is_some()
        {
            return Ok(Synced::default());
        }
        let mut verdicts = self.judge_all(exact, candidates, &to.merging, progress).await?;
        let (mut obstacles, mut to_merge) = (self.obstacles(&mut verdicts)?, Vec::new());
        if !leaves_clashes {
            to_merge = self.clear_the_way(&obstacles, &verdicts)?;
            obstacles = self.obstacles(&mut verdicts)?;
        }
        let mut together = Together::default();
        while obstacles.leave_blocked(&mut verdicts)
            | together.leave_companions(self, exact, &mut verdicts).await?
        {}
        to_merge.extend(self.prepare_clashes(&verdicts)?);

        let mut state = State { outer_ignores, is_pinned: to.cut.is_some(), ..self.state.clone() };
        let (updates, left) = plan(&mut state, verdicts, exact.token());
        state.missed.paths = left.iter().map(|it| it.path.clone()).collect();
        state.frontier = if state.is_pinned { exact.live().token() } else { exact.token() };
        let mut synced = self.carry_out(&updates, state)?;
        self.tidy_bases();
        synced.left.extend(left);
        synced.left.sort_by(|a, b| a.path.cmp(&b.path));
        to_merge.sort_by(|a, b| a.path.cmp(&b.path));
        synced.merged.retain(|path| to_merge.binary_search_by_key(&path, |it| &it.path).is_err());
        synced.merged.sort();
        Ok(Synced { to_merge, removed, ..synced })
    }

    /// A decision that keeps a held new file makes another with its bytes. From then on, that is the copy's file.
    async fn adopt_kept(&mut self, exact: &Client) -> Result<()> {
        let created = self.state.apart.values().filter(|it| it.seen.is_none() && it.moved_from.is_none());
        let tracked = self.index.get(created.filter_map(|it| it.place.clone()))?;
        let reads = tracked.keys().map(|path| (Target::Path(path.clone()), Wanted::default()));
        let (mut state, mut updates) = (self.state.clone(), Updates::new());
        for ((path, own), view) in tracked.iter().zip(exact.read_each(reads.collect()).await?) {
            let entry = Entry { path: path.clone(), mode: own.mode };
            if let Some(view) =
                view.ok().filter(|it| it.file != own.file && is_version(it, Some((&entry, own.hash))))
                && view.sources.iter().any(|source| source.edit == own.file.0)
                && !state.apart.contains_key(&view.file)
            {
                let seen = Some(state.name(&exact.token()));
                state.apart.remove(&own.file);
                state.apart.insert(view.file, Apart { place: Some(path.clone()), seen, ..Apart::default() });
                updates.insert(path.clone(), Some(Tracked { file: view.file, ..*own }));
            }
        }
        if updates.is_empty() { Ok(()) } else { self.commit(&updates, state) }
    }

    async fn judge_all(
        &self,
        exact: &Client,
        mut candidates: BTreeMap<FileId, Candidate>,
        merging: &Merging,
        progress: Progress<'_>,
    ) -> Result<Vec<(Candidate, Verdict)>> {
        self.clear_staging()?;
        let (staging, total) = (self.staging()?, candidates.len());
        let mut arriving = exact
            .fetch(candidates.values().filter_map(|each| Some((each.file, each.entry.clone()?))).collect());
        let mut verdicts = Vec::with_capacity(total);
        while let Some(batch) = arriving.try_next().await? {
            let batch =
                batch.into_iter().filter_map(|each| Some((candidates.remove(&each.file)?, each.content)));
            verdicts.extend(self.stage(Some(exact), &staging, batch.collect(), merging).await?);
            progress(verdicts.len(), total);
        }
        self.bases.finish();
        let gone = Vec::from_iter(candidates.into_values()).into_par_iter();
        let gone = gone.map(|mut each| self.judge_removal(&mut each, merging).map(|verdict| (each, verdict)));
        verdicts.extend(gone.collect::<Result<Vec<_>>>()?);
        Ok(verdicts)
    }

    /// The files that may differ between the index and the cut.
    async fn candidates(&self, exact: &Client) -> Result<BTreeMap<FileId, Candidate>> {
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
        places.extend(self.state.apart.iter().map(|(file, apart)| (*file, apart.place.clone())));
        let unknown = places.keys().filter(|file| !entries.contains_key(file));
        let reads =
            unknown.map(|&file| (Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() }));
        let reads = Vec::from_iter(reads);
        for view in exact.read_each(reads).await? {
            match view {
                Ok(view) => drop(entries.insert(view.file, view.entry.filter(|_| view.in_tree))),
                // It was created after this cut.
                Err(error) if error.code == ogv_core::Code::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        let tracked = self.index.get(places.values().flatten().cloned())?;
        let candidate = |(file, place): (FileId, Option<RepoPath>)| {
            let (entry, elsewhere) = match entries.remove(&file).flatten() {
                Some(entry) if !self.state.covers(&entry.path) => (None, Some(entry.path)),
                entry => (entry, None),
            };
            entry.as_ref().map_or(Ok(()), |entry| entry.path.check())?;
            let here = place
                .and_then(|place| Some((*tracked.get(&place)?, place)))
                .filter(|here| here.0.file == file);
            let moved_from = self.state.apart.get(&file).and_then(|apart| apart.moved_from.clone());
            Ok((file, Candidate { file, entry, elsewhere, here, moved_from, ..Candidate::default() }))
        };
        places.into_iter().map(candidate).collect()
    }
}

/// Moves `state` to the new cut. Until its step is taken, a file is on record as left alone.
fn plan(state: &mut State, verdicts: Vec<(Candidate, Verdict)>, cut: Token) -> (Updates, Vec<Skipped>) {
    let (mut updates, mut left) = (Updates::new(), Vec::new());
    for (candidate, _) in &verdicts {
        state.set_apart(candidate.file, candidate.here.clone().map(|here| here.1));
    }
    (state.token, state.missed, state.moved_at) = (cut, Default::default(), None);
    for (candidate, verdict) in verdicts {
        let (file, place) = (candidate.file, candidate.here.clone().map(|here| here.1));
        match verdict {
            Verdict::Record { tracked, moved_from } => {
                state.apart.remove(&file);
                if moved_from.is_some() {
                    state.set_apart(file, place.clone()).moved_from = moved_from;
                }
                updates.extend(place.map(|place| (place, tracked)));
            }
            Verdict::Step(step) => {
                // There is no old file for the step to take away with its record.
                if step.old.is_none() {
                    state.set_apart(file, None).moved_from = None;
                    updates.extend(place.map(|place| (place, None)));
                }
                if let Some(Trouble::Marked(width)) = candidate.trouble {
                    state.marked.entry(file).or_insert(width);
                }
                state.steps.push(*step);
            }
            Verdict::Leave(reason) | Verdict::Unfit(reason) => {
                let wanted =
                    candidate.entry.as_ref().filter(|_| reason == IN_THE_WAY).map(|it| it.path.clone());
                left.push(Skipped { path: wanted.unwrap_or_else(|| candidate.path()), reason });
            }
        }
    }
    (updates, left)
}
