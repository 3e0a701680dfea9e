//! What imports ask besides saving: see [`ImportTerms`](ogv_core::api::ImportTerms).

use std::sync::Arc;

use ogv_core::api::{LogFilter, OpKind, Saved};
use ogv_core::{Code, Error, OpId, Result, Signed, Token};
use rustc_hash::FxHashSet;
use tokio::sync::MutexGuard;

use super::batch::{Admission, Batch, Candidate};
use crate::feed::Wait;
use crate::ingest::paths::Bounds;
use crate::ingest::rights::Context;
use crate::views::LiveView;

/// Operations of a series that are read at a time.
const PAGE: u32 = 256;

pub(super) fn may_vouch(live: &LiveView, caller: &Result<OpId>) -> bool {
    caller.as_ref().is_ok_and(|&grant| live.view.catalog().author(grant).is_some_and(|it| it.grant.vouch))
}

/// The answer for an operation that is not saved, and may have met this error.
fn unsaved(error: Option<&Error>) -> Result<Saved> {
    error.filter(|it| it.code == Code::Forbidden).cloned().map_or(Ok(Saved::Stale(Vec::new())), Err)
}

impl Admission {
    /// Refuses the operations that a rule would stop, unless they are saved already.
    pub(super) async fn try_history(
        &self,
        batch: &Batch<'_>,
        decoded: &[Result<Arc<Signed>>],
    ) -> Vec<Result<Saved>> {
        let context = Context { live: batch.live, beside: &batch.ops, token: batch.token, is_import: true };
        let mut outcomes = Vec::with_capacity(decoded.len());
        for signed in decoded {
            outcomes.push(match signed {
                Ok(signed) => {
                    let bounds = Bounds::on_trial(batch.guard.as_ref(), signed);
                    unsaved(bounds.check(signed, &self.query, context).await.as_ref().err())
                }
                Err(error) => Err(error.clone()),
            });
        }
        self.acknowledge_saved(batch, decoded, &mut outcomes).await;
        outcomes
    }

    /// History keeps its order, so nothing is saved after a new operation that is forbidden.
    pub(super) async fn stop_at_a_rule(
        &self,
        batch: &Batch<'_>,
        decoded: &[Result<Arc<Signed>>],
        candidates: &mut [Result<Candidate>],
    ) {
        let mut outcomes = Vec::from_iter(candidates.iter().map(|it| unsaved(it.as_ref().err())));
        self.acknowledge_saved(batch, decoded, &mut outcomes).await;
        if let Some((place, refusal)) =
            outcomes.into_iter().enumerate().find_map(|(at, it)| Some((at, it.err()?)))
        {
            candidates[place..].fill_with(|| Err(refusal.clone()));
        }
    }

    /// Waits for the calls that are extending a series here, and learns what other nodes have saved. Gives no turn if
    /// someone else has extended this one.
    pub(super) async fn begin_extending(
        &self,
        live: &LiveView,
        label: &(String, String),
        since: &Token,
        own: &[OpId],
    ) -> Result<Option<MutexGuard<'_, ()>>> {
        let turn = self.extending.lock().await;
        live.reach(&since.packs).await?;
        live.reach(&self.feeds.latest(Wait::Briefly).await.cut).await?;
        let filter =
            LogFilter { labels: [label.clone()].into(), since: Some(since.clone()), ..LogFilter::default() };
        let (now, own, mut before) = (live.view.now()?, FxHashSet::from_iter(own), None);
        loop {
            let page = self.query.log(live, filter.clone(), before, PAGE, &now).await?;
            let new = page.items.iter().filter(|op| op.vouched.is_some() && op.kind != OpKind::Staged);
            let new = Vec::from_iter(new.map(|op| op.id).filter(|op| !own.contains(op)));
            // That cut may have another copy of one that was sent twice.
            for found in self.query.locate(&new, since, true).await {
                if found?.is_none() {
                    return Ok(None);
                }
            }
            before = page.next;
            if before.is_none() {
                return Ok(Some(turn));
            }
        }
    }
}
