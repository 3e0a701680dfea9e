//! Throws local changes away, by putting back what was last seen or landed.

use std::collections::BTreeSet;

use ogv_client::{Client, Landed};
use ogv_core::{FileId, RepoPath, Result};

use crate::apply::Synced;
use crate::changes::{Change, Survey, Was, online};
use crate::index::Updates;
use crate::stage::{Candidate, Verdict};
use crate::state::State;
use crate::volumes::Volumes;
use crate::{Skipped, SyncTo, WorkingCopy};

impl WorkingCopy {
    /// Discards the changes to the tracked files within `scopes`. No file outside them is altered or removed. With no
    /// client it fails retryably, and changes nothing, if it needs one.
    ///
    /// A land that is not confirmed may be in the tree already, so it is sent again first, and returned.
    #[ogv_core::boxed(?Send)]
    pub async fn discard(
        &mut self,
        client: Option<&Client>,
        scopes: &[RepoPath],
    ) -> Result<(Option<Landed>, Synced)> {
        let resent = match self.unconfirmed()? {
            Some(_) => self.resend(online(client, &scopes[0])?).await?,
            None => None,
        };
        let is_named = |path: &RepoPath| scopes.iter().any(|scope| path.is_within(scope));
        let Survey { files: mut changes, masked, .. } = self.survey(scopes, false)?;
        let (volumes, moved) = (Volumes::of(&self.tree), changes.iter().flat_map(|it| &it.was));
        let moved = BTreeSet::from_iter(moved.map(|was| was.tracked.file));
        let unmounted = masked.into_iter().filter(|was| self.hides(&volumes, &was.place, true).is_none());
        let unmounted = unmounted.filter(|was| !moved.contains(&was.tracked.file));
        changes.extend(unmounted.map(|was| Change { was: Some(was), now: None }));
        changes.retain(|change| change.entries().any(|entry| is_named(&entry.path)));
        let olds = Vec::from_iter(changes.iter().flat_map(|change| &change.was));
        let candidate = |was: &&Was| Candidate {
            file: was.tracked.file,
            entry: Some(was.entry.clone()),
            // Where only the start of a move is named, or the move is a guess, what stands at its end stays, as a new file.
            here: (was.place == was.entry.path
                || is_named(&was.place) && !self.state.guessed.contains(&was.tracked.file))
            .then(|| (was.tracked, was.place.clone())),
            discard: true,
            ..Candidate::default()
        };
        let batch = olds.iter().map(candidate).zip(self.bases(client, &olds).await?).collect();
        self.clear_staging()?;
        let mut verdicts = self.stage(client, &self.staging()?, batch, &SyncTo::default()).await?;
        let obstacles = self.obstacles(&mut verdicts)?;
        while obstacles.leave_blocked(&mut verdicts) {}
        self.note_lost_markers(&verdicts)?;

        let (mut state, mut left) = (State { steps_discard: true, ..self.state.clone() }, Vec::new());
        let ends = BTreeSet::from_iter(changes.iter().flat_map(Change::entries).map(|entry| &entry.path));
        state.recalled.discard(|path| is_named(path) || ends.contains(path));
        let is_discarded = |file: &FileId| olds.iter().any(|was| was.tracked.file == *file);
        state.branching.settles.retain(|file, it| !is_named(&it.path) && !is_discarded(file));
        for (candidate, verdict) in verdicts {
            match verdict {
                Verdict::Step(step) => state.steps.push(*step),
                Verdict::Leave(reason) | Verdict::Unfit(reason) => {
                    left.push(Skipped { path: candidate.path(), reason })
                }
                Verdict::Record { .. } => unreachable!("a discard always writes the file"),
            }
        }
        let mut synced = self.carry_out(&Updates::new(), state)?;
        synced.left.extend(left);
        Ok((resent, synced))
    }
}
