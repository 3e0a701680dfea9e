//! What imports ask besides saving: see [`ImportTerms`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ogv_core::api::{ImportTerms, LogFilter, OpKind, Reply, Response, Saved, Target};
use ogv_core::{
    Body, Code, ConflictKind, Cut, Edit, EditId, Error, FileId, Held, OpId, Rename, Result, Signed, Token,
    TrackKind, Wanted, WantedConflicts,
};
use rustc_hash::FxHashSet;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};

use super::batch::{Admission, Batch, Candidate};
use crate::feed::Wait;
use crate::ingest::paths::Bounds;
use crate::ingest::rights::Context;
use crate::views::LiveView;

/// Operations of a series that are read at a time.
const PAGE: u32 = 256;
/// Longer than a claim stays pending after its driver has failed.
const CLAIM_WAIT: Duration = Duration::from_secs(3);
const CLAIM_PAUSE: Duration = Duration::from_millis(20);

fn may_vouch(live: &LiveView, caller: &Result<OpId>) -> bool {
    caller.as_ref().is_ok_and(|&grant| live.view.catalog().author(grant).is_some_and(|it| it.grant.vouch))
}

/// What it drops. `None` unless it is vouched for, and does nothing else.
pub(super) fn retracted_by(signed: &Signed) -> Option<Vec<Held>> {
    let dropped = signed.op.edits().iter().map(|edit| match edit {
        Edit::Content { file, hunks, settles, .. } if hunks.is_empty() && settles.len() == 1 => {
            Some(Held { file: FileId(*file), track: TrackKind::Content, edit: settles[0] })
        }
        Edit::Name { file, change: None, settles, .. } if settles.len() == 1 => {
            Some(Held { file: FileId(*file), track: TrackKind::Name, edit: settles[0] })
        }
        _ => None,
    });
    let dropped = dropped.collect::<Option<BTreeSet<_>>>()?;
    let is_plain = signed.op.vouched.is_some() && matches!(signed.op.body, Body::Edits(_));
    (is_plain && !dropped.is_empty()).then(|| dropped.into_iter().collect())
}

/// The answer for an operation that is not saved, and may have met this error.
fn unsaved(error: Option<&Error>) -> Result<Saved> {
    error.filter(|it| it.code == Code::Forbidden).cloned().map_or(Ok(Saved::Stale(Vec::new())), Err)
}

impl Admission {
    pub(super) async fn save_import(&self, batch: &mut Batch<'_>) -> Result<Response> {
        let (live, token) = (batch.live, batch.token);
        let unsaved = |outcomes| Ok(Response { token: token.clone(), reply: Reply::Save(outcomes) });
        match batch.saving.terms.as_deref() {
            Some(ImportTerms::History { is_trial: true, .. }) if batch.is_import() => {
                unsaved(self.try_history(batch).await)
            }
            Some(ImportTerms::LandAgain) if batch.is_import() => {
                live.reach(&token.packs).await?;
                for change in batch.ops.values().filter(|it| it.op.claim().is_some()) {
                    self.claims.land_again(live, change).await?;
                }
                let reply = Reply::Save(vec![Ok(Saved::Stale(Vec::new())); batch.decoded.len()]);
                Ok(Response { token: Token::clone(&live.view.now()?.token), reply })
            }
            Some(ImportTerms::Series { label, since, own, .. }) if may_vouch(live, &batch.caller) => {
                let Some(_turn) = self.begin_extending(live, label, since, own).await? else {
                    return unsaved(vec![Ok(Saved::Stale(Vec::new())); batch.decoded.len()]);
                };
                let response = self.save_catalog(batch).await?;
                live.reach(&response.token.packs).await.ok();
                if let Err(error) = self.hold_crossed_deletes(batch).await {
                    tracing::debug!(%error, "cannot tell whether an imported delete has crossed a change");
                }
                Ok(response)
            }
            _ => self.save_catalog(batch).await,
        }
    }

    /// Refuses the operations that a rule would stop, unless they are saved already.
    async fn try_history(&self, batch: &Batch<'_>) -> Vec<Result<Saved>> {
        let context = Context { live: batch.live, beside: &batch.ops, token: batch.token, is_import: true };
        let mut outcomes = Vec::with_capacity(batch.decoded.len());
        for signed in batch.decoded {
            outcomes.push(match signed {
                Ok(signed) => {
                    let bounds = Bounds::on_trial(batch.guard.as_ref(), signed);
                    unsaved(bounds.check(signed, &self.query, context).await.as_ref().err())
                }
                Err(error) => Err(error.clone()),
            });
        }
        self.acknowledge_saved(batch, &mut outcomes).await;
        outcomes
    }

    /// History keeps its order, so nothing is saved after a new operation that is forbidden.
    pub(super) async fn stop_at_a_rule(&self, batch: &Batch<'_>, candidates: &mut [Result<Candidate>]) {
        let mut outcomes = Vec::from_iter(candidates.iter().map(|it| unsaved(it.as_ref().err())));
        self.acknowledge_saved(batch, &mut outcomes).await;
        if let Some((place, refusal)) =
            outcomes.into_iter().enumerate().find_map(|(at, it)| Some((at, it.err()?)))
        {
            candidates[place..].fill_with(|| Err(refusal.clone()));
        }
    }

    /// A delete is checked before it is saved, so it can miss a change that misses it. After a look, one has seen the other.
    async fn hold_crossed_deletes(&self, batch: &Batch<'_>) -> Result<()> {
        let (live, mut deletes) = (batch.live, BTreeMap::new());
        for signed in batch.ops.values().filter(|it| matches!(it.op.body, Body::Edits(_))) {
            for (index, edit) in (0..).zip(signed.op.edits()) {
                if let Edit::Name { file, change: Some(Rename { entry: None, .. }), .. } = edit
                    && !batch.ops.contains_key(&file.op)
                {
                    deletes.insert(EditId { op: signed.id, index }, FileId(*file));
                }
            }
        }
        let (mut files, began) = (BTreeSet::from_iter(deletes.values().copied()), Instant::now());
        while !files.is_empty() && began.elapsed() < CLAIM_WAIT {
            live.reach(&self.feeds.latest(Wait::Briefly).await.cut).await?;
            let now = live.view.now()?;
            let client = self.claims.gate.clients.under(live, OpId::default()).at(Token::clone(&now.token));
            let wanted =
                Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
            for view in client
                .read_files(files.iter().map(|&it| (Target::File(it), wanted.clone())).collect())
                .await?
            {
                let view = view?;
                let (has, edit) =
                    (|kind| view.conflicts.iter().any(|it| it.kind == kind), view.source(view.named_by).edit);
                if deletes.contains_key(&edit) && has(ConflictKind::DeletedAndEdited) {
                    let (signer, held) =
                        (&self.checker.signer, Held { file: view.file, track: TrackKind::Name, edit });
                    let (hold, _) = signer.sign(live, Body::Hold(vec![held]), &[edit.op]).await?;
                    self.vitals.holds.add(1);
                    signer.save(live, hold, Cut::clone(&now.cut)).await?;
                } else if deletes.contains_key(&edit) && has(ConflictKind::PendingChange) {
                    continue;
                }
                files.remove(&view.file);
            }
            if !files.is_empty() {
                sleep(CLAIM_PAUSE).await;
            }
        }
        Ok(())
    }

    /// Waits for the calls that are extending a series, and learns what other nodes have saved. Gives no turn if
    /// someone else has extended this one.
    async fn begin_extending(
        &self,
        live: &LiveView,
        label: &(String, String),
        since: &Token,
        own: &[OpId],
    ) -> Result<Option<MutexGuard<'_, ()>>> {
        let turn = self.extending.turn(&self.peers).await;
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
