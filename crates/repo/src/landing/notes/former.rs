//! Version 0.3 left no notes. Its claims list their moves, and a change that missed one was held.

use futures::TryStreamExt;
use ogv_core::api::LogFilter;
use ogv_core::{Format, OpId, RepoPath, Result, Signed, Step};

use crate::Snapshot;

/// On the step that held a claim for missing a move.
const MOVED_LABEL: &str = "ogv.moved";

impl Snapshot {
    /// Where the moves of version 0.3 lead a path of a held operation that has missed them.
    pub(super) async fn moved_without_note(
        &self,
        held: &Signed,
        path: &RepoPath,
    ) -> Result<Option<RepoPath>> {
        if held.op.format >= Format::Three {
            return Ok(None);
        }
        let steps = self.set(held.id).await?.into_iter().flat_map(|it| it.steps).map(|(_, step)| step);
        let steps = self.by_id(steps.collect()).await?;
        let has_missed =
            !held.op.is_claimed() || steps.values().any(|it| it.op.labels.contains_key(MOVED_LABEL));
        let (mut since, mut moved) = (if has_missed { 0 } else { held.op.stamp }, None);
        while let Some((stamp, to)) = self.last_move(moved.as_ref().unwrap_or(path)).await?
            && stamp > since
        {
            (since, moved) = (stamp, Some(to));
        }
        let Some(moved) = moved else { return Ok(None) };
        Ok(self.notes_over([&moved]).await?.follow(&moved, |_| true).or(Some(moved)))
    }

    /// The last of a directory above `path` that has no files now: its stamp, and what it makes of the path.
    async fn last_move(&self, path: &RepoPath) -> Result<Option<(u64, RepoPath)>> {
        for directory in Vec::from_iter(path.directories()).into_iter().rev() {
            if self.has(&directory).await? {
                break;
            }
            let mut log = self.indexed(LogFilter { scope: directory, ..LogFilter::default() });
            while let Some(logged) = log.try_next().await? {
                if logged.is_claimed
                    && let Some(found) = self.move_by(logged.id, path).await?
                {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }

    async fn move_by(&self, op: OpId, path: &RepoPath) -> Result<Option<(u64, RepoPath)>> {
        for signed in self.change_of(op).await?.operations {
            let moved =
                signed.op.claim().and_then(|claim| claim.moves.iter().find(|it| path.is_within(&it.from)));
            if let Some(moved) = moved
                && self
                    .set(signed.id)
                    .await?
                    .is_some_and(|it| it.steps.iter().any(|it| it.0 == Step::Publish))
            {
                return Ok(Some((signed.op.stamp, path.moved(&moved.from, &moved.to))));
            }
        }
        Ok(None)
    }
}
