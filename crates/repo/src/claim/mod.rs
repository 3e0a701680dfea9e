//! Landing a change whole. That is one call, in which a node drives the change to its end, unless some of its files must be
//! made again.

mod replacing;

use ogv_core::api::{Ack, Call, Driving, Ending, Response, Saved, Saving, no_home};
use ogv_core::{Body, ClaimKind, Code, Error, FileId, OpId, Result, Step, fail};
use ogv_edit::{About, Sealed};
use tokio::time::Instant;

use crate::landing::attempt::Attempts;
use crate::landing::land::{Sent, with_receipts};
use crate::landing::outcome::ReadBack;
use crate::{Client, Plan, Standing, wrong_reply};

/// How often a change's stale files are made again before it is left to be held.
const REMAKES: usize = 24;

/// A node's answer to a change.
struct Driven {
    ending: Ending,
    /// To the call that went with it.
    reply: Option<Result<Response>>,
}

impl Client {
    /// `saving` has the claim, whose parts are saved.
    pub(crate) async fn land_claim(
        &self,
        sealed: &Sealed,
        saving: Saving,
        mut read_back: ReadBack<'_>,
        plan: Option<&Plan>,
    ) -> Result<Sent> {
        let (signed, notes) = (sealed.claim().ok_or_else(wrong_reply)?, read_back.notes);
        let condition = signed.op.claim().ok_or_else(wrong_reply)?.read.as_ref();
        let (mut attempts, began) = (Attempts::new(sealed, notes, plan), Instant::now());
        let remakes = condition.is_none() && !notes.is_decision && attempts.are_possible();
        let only_follows = plan.is_none_or(|plan| plan.remake.is_none());
        let mut driving =
            Driving { is_new: read_back.is_new, remakes, only_follows, pauses: false, publishes: true };
        if !notes.says_again.is_empty() {
            let withdrawing = self.withdraw_earlier(signed.id, &saving, driving.is_new, &notes.says_again);
            if let Some(stale) = Box::pin(withdrawing).await? {
                return Ok(Sent::Stale(stale));
            }
            driving.is_new = false;
        }
        let reads = read_back.prepare(self);
        let mut driven = match self.send_claim(&saving, driving, reads.as_ref().map(|it| it.call())).await {
            Ok(Ok(driven)) => driven,
            Ok(Err(stale)) => return Ok(Sent::Stale(stale)),
            Err(error) if notes.says_again.is_empty() => return Err(error),
            Err(error) => return Err(unconfirmed(error)),
        };
        let (mut last, mut remade, mut count) = (signed.id, None, 0);
        while driven.ending.step.is_none() {
            let read = Instant::now();
            let next = match attempts.next(self, &driven.ending.obstacles).await {
                // It is saved, so a change that cannot be made again is held.
                Err(error) if !error.retryable() => None,
                next => next.map_err(unconfirmed)?,
            };
            count += 1;
            driving.is_new = next.is_some();
            driving.remakes = next.is_some() && count < REMAKES && began.elapsed() < self.timeout();
            if let Some(next) = next {
                let (own, earlier) = next.stages.split_last().ok_or_else(wrong_reply)?;
                let receipts = self.save_stages(earlier).await.map_err(unconfirmed)?;
                let ops = own.iter().map(|outgoing| with_receipts(outgoing, &receipts)).collect();
                let checked_ms_ago = Some(read.elapsed().as_millis() as u32);
                (remade, last) = (Some(Saving { ops, checked_ms_ago, ..Saving::default() }), next.op);
            }
            let mut again = self.send_claim(remade.as_ref().unwrap_or(&saving), driving, None).await;
            // What an earlier call had made again may have landed meanwhile. The first form tells how it has ended.
            if driving.is_new && again.as_ref().is_err_and(|it| it.code == Code::Invalid) {
                (attempts, last, remade) = (Attempts::new(sealed, notes, plan), signed.id, None);
                (driving.is_new, driving.remakes) = (false, false);
                again = self.send_claim(&saving, driving, None).await;
            }
            driven = again.map_err(unconfirmed)?.map_err(|_| wrong_reply())?;
        }
        let Driven { ending: Ending { step, obstacles, receipt, refusal }, reply } = driven;
        refusal.map_or(Ok(()), Err)?;
        *self.session.previous.lock() = Some(Ack { op: last, receipt });
        // While it was held, someone may have kept it.
        if step == Some(Step::Withdraw) && !(condition.is_some() && Box::pin(self.is_kept(signed)).await?) {
            return Ok(Sent::Withdrawn(match condition.filter(|_| obstacles.is_empty()) {
                Some(basis) => Box::pin(self.changed_within(basis)).await.map_err(unconfirmed)?,
                None => obstacles.into_iter().map(|(file, _)| file).collect(),
            }));
        }
        read_back.add(&attempts);
        read_back.has_landed_whole = read_back.is_new && step == Some(Step::Publish);
        read_back.obstacles = obstacles.into_iter().collect();
        let mut landed = self.read_back(read_back, reads.zip(reply)).await;
        landed.held &= landed.read_back || step != Some(Step::Publish);
        Ok(Sent::Landed(Box::new(landed)))
    }

    /// Or else it names the files for which the node has not saved the claim.
    async fn send_claim(
        &self,
        saving: &Saving,
        driving: Driving,
        then: Option<Call>,
    ) -> Result<Result<Driven, Vec<FileId>>> {
        let saving = Saving { driving: Some(driving), ..saving.clone() };
        let (results, reply) = self.save_then(saving, then).await;
        match results.into_iter().collect::<Result<Vec<_>>>().map_err(unconfirmed)?.pop() {
            Some(Saved::Driven(_, ending)) => Ok(Ok(Driven { ending: *ending, reply })),
            Some(Saved::Stale(files)) => Ok(Err(files)),
            Some(Saved::NoHome) => Err(no_home()),
            Some(Saved::Acked(_)) => {
                fail!(Forbidden, "an earlier release has signed this change, so only its author's key can land it"; "send it with that key")
            }
            None => Err(wrong_reply()),
        }
    }

    async fn withdraw_claim(&self, claim: OpId) -> Result<()> {
        let about = About { after: vec![Ack { op: claim, receipt: Default::default() }], ..self.about("") };
        let withdrawal = self.signer().sign(Body::Step { claim, step: Step::Withdraw }, &about)?;
        self.submit(vec![withdrawal.submission()]).await.map(drop).map_err(unconfirmed)
    }

    /// Only a conditional change that an earlier release has signed is ever held. It is for its author to withdraw.
    async fn is_kept(&self, change: &ogv_core::Signed) -> Result<bool> {
        if change.op.claim_kind() != Some(ClaimKind::Author) {
            return Ok(false);
        }
        self.withdraw_claim(change.id).await?;
        let outcome = self.outcome(change.id).await.map_err(unconfirmed)?;
        Ok(outcome.files.iter().any(|file| file.fate == Standing::Settled) && !outcome.is_dropped())
    }
}

/// The claim may be saved, so its caller must send the same change again rather than make another.
fn unconfirmed(cause: Error) -> Error {
    if !cause.retryable() || cause.code == Code::NotConfirmed {
        return cause;
    }
    let message = format!("the change is not confirmed ({})", cause.message);
    Error::new(Code::NotConfirmed, message)
        .with_hint("it may still land: send the same change again, as it cannot apply twice")
}
