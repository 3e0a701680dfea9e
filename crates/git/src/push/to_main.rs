//! The last step of a push to main, whose work is on a branch of its own by then.

use std::collections::BTreeSet;

use ogv_client::BranchAt;
use ogv_core::api::Whose;
use ogv_core::branch::hash_of_state;
use ogv_core::{OpId, RepoPath, Result, error};

use super::{Pusher, Refusal, Step};

/// The files in which a branch has a conflict.
pub async fn clashes(at: &BranchAt) -> Result<Vec<RepoPath>> {
    Ok(at.changes().await?.into_iter().filter(|it| it.conflict.is_some()).map(|it| it.path).collect())
}

fn clashing<T>(path: &RepoPath) -> Step<T> {
    fail_with!(
        Some(Refusal::Behind), "it clashes with what main has in {path:?}";
        "run `git pull --rebase origin main`, or push to a branch, where a clash is saved"
    )
}

fn needing<T>(need: &str) -> Step<T> {
    fail_with!(None, "main takes it only from a branch: {need}"; "push to a branch, as with `git push origin HEAD:NAME`")
}

impl Pusher<'_> {
    /// For a dry run: refuses what the merge of a branch that is not saved would.
    pub(super) async fn try_merge(&self, at: &BranchAt) -> Step<()> {
        if let Some(path) = clashes(at).await?.first() {
            return clashing(path);
        }
        for key in self.client.keys(Whose::Grant(self.client.signer().author)).await? {
            key.limits.require_writer(&key.author.grant.name, true)?;
        }
        at.need_of_rules().await?.map_or(Ok(()), |need| needing(&need.to_string()))
    }

    /// Submits the branch of a push to main, and closes it if that is refused.
    pub(super) async fn merge(
        &self,
        at: &BranchAt,
        works: &BTreeSet<OpId>,
        clashes: &[RepoPath],
        message: &str,
    ) -> Step<Option<OpId>> {
        let (client, name) = (&self.client, at.name());
        let state = hash_of_state(at.branch().works().iter().map(|it| it.id)).to_string();
        let is_open =
            at.facts().open.as_ref().is_some_and(|open| works.iter().all(|it| open.works.contains(it)));
        let cause = match clashes {
            _ if !is_open => {
                Some(error!(Invalid, "another push has taken its place on the branch {name}"; "push again"))
            }
            [] if at.changes().await?.is_empty() => None,
            [] => match client.submit_branch(name, Some(&state), message).await {
                Ok(landed) => return Ok(Some(landed.op)),
                Err(cause) if cause.retryable() => return Err(cause.into()),
                Err(cause) => Some(cause),
            },
            _ => None,
        };
        let report = client.branch(name).await?;
        if let Some(work) = works.first()
            && let Some(merge) = client.merge_of_work(name, *work).await?
        {
            return Ok(Some(merge));
        } else if report.state.is_some() && is_open {
            client.close_branch(name, None, "").await?;
        }
        let clash =
            report.files.iter().find(|it| it.conflict.is_some()).map(|it| &it.path).or(clashes.first());
        match (clash, report.needs.iter().find(|it| it.kind != "push"), cause) {
            (Some(path), ..) => clashing(path),
            (None, _, None) => Ok(None),
            (None, Some(need), _) => needing(&need.message),
            (None, None, Some(cause)) => Err(cause.into()),
        }
    }
}
