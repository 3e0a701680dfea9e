//! Throws local changes away, by putting back what was last seen or landed.

use ogv_client::Client;
use ogv_core::{RepoPath, Result};

use crate::apply::Synced;
use crate::changes::{Was, online};
use crate::index::Updates;
use crate::merging::Merging;
use crate::stage::{Candidate, Verdict};
use crate::state::State;
use crate::{Skipped, WorkingCopy};

impl WorkingCopy {
    /// Discards the changes to the tracked files within `scopes`. No file outside them is altered or removed. With no
    /// client it fails retryably, and changes nothing, if it needs one.
    pub async fn discard(&mut self, client: Option<&Client>, scopes: &[RepoPath]) -> Result<Synced> {
        if self.unconfirmed()?.is_some() {
            self.resend(online(client, &scopes[0])?).await?;
        }
        let is_named = |path: &RepoPath| scopes.iter().any(|scope| path.is_within(scope));
        let mut changes = self.survey(scopes, false)?.files;
        changes.retain(|change| change.entries().any(|entry| is_named(&entry.path)));
        let olds = Vec::from_iter(changes.iter().flat_map(|change| &change.was));
        let candidate = |was: &&Was| Candidate {
            file: was.tracked.file,
            entry: Some(was.entry.clone()),
            // Where only the start of a move is named, what stands at its end stays, as a new file.
            here: (was.place == was.entry.path || is_named(&was.place))
                .then(|| (was.tracked, was.place.clone())),
            discard: true,
            ..Candidate::default()
        };
        let batch = olds.iter().map(candidate).zip(self.bases(client, &olds).await?).collect();
        self.clear_staging()?;
        let mut verdicts = self.stage(client, &self.staging()?, batch, &Merging::Never).await?;
        let obstacles = self.obstacles(&mut verdicts)?;
        while obstacles.leave_blocked(&mut verdicts) {}

        let (mut state, mut left) = (State { steps_discard: true, ..self.state.clone() }, Vec::new());
        state.recalled.discard(is_named);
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
        Ok(synced)
    }
}
