//! Claims and their steps, which go to a driver and not straight to the packer.

use std::borrow::Cow;
use std::sync::Arc;

use ogv_core::api::{Ack, Driving, Ending, IfStale, ImportTerms, Response, Saved, Saving};
use ogv_core::{
    Body, ClaimKind, Level, OpId, Operation, Position, PublicKey, Purpose, Result, Signed, Step, Token, fail,
};

use super::batch::{Admission, Batch, Decoded};
use crate::ingest::claims::{Landing, Request, is_for_home};
use crate::ingest::packer::bad_signature;
use crate::ingest::rights::{Context, fetch};
use crate::views::LiveView;

impl Admission {
    /// The answer of the first node or of the home region, if the call has operations that are to be saved there.
    pub(super) async fn pass_on(
        &self,
        live: &LiveView,
        sender: PublicKey,
        saving: &mut Cow<'_, Saving>,
        decoded: &[Decoded],
        token: &Token,
    ) -> Result<Option<Response>> {
        let ops = || decoded.iter().flatten().map(|signed| &signed.op);
        if saving.if_stale == IfStale::Ignore {
            return Ok(None);
        }
        let is_series = matches!(saving.terms.as_deref(), Some(ImportTerms::Series { .. }));
        let refused_by = |node| self.extending.note_rival(node);
        if (is_series || ops().any(|op| matches!(op.body, Body::Tag(_))))
            && let Some(response) =
                Box::pin(self.claims.pass_to_first(live, (sender, token), saving, refused_by)).await?
        {
            return Ok(Some(response));
        }
        if !ops().any(is_for_home) {
            return Ok(None);
        }
        let may_drive = ops().any(|op| matches!(op.body, Body::Claim(_) | Body::Step { .. }));
        Box::pin(self.claims.pass_home(live, sender, (saving, may_drive), token)).await
    }

    /// What to ask of the driver, if `signed` is a change that is to land now.
    pub(super) fn request(&self, batch: &Batch<'_>, signed: &Arc<Signed>) -> Result<Option<Request>> {
        let catalog = || batch.live.view.catalog();
        let is_own = || catalog().author(signed.op.author).is_some_and(|it| it.grant.key == batch.sender);
        match signed.op.claim_kind().filter(|_| !batch.is_import()) {
            Some(ClaimKind::Change | ClaimKind::Node) => {}
            Some(ClaimKind::Author) if batch.driving.publishes && is_own() => {}
            _ => return Ok(None),
        }
        catalog().features().reaches(Level::FORMAT_3)?;
        let Batch { driving, checked_until, .. } = *batch;
        Ok(Some(Request { change: signed.clone(), driving, checked_until, has_publish: false }))
    }

    pub(super) fn driven(
        &self,
        signed: &Signed,
        position: Position,
        Landing { step, obstacles, ended_at, refusal }: Landing,
    ) -> Saved {
        let [own, receipt] =
            [position, ended_at.unwrap_or(position)].map(|at| self.receipts.issue(signed.id, at));
        Saved::Driven(
            Ack { op: signed.id, receipt: own },
            Box::new(Ending { step, obstacles, receipt, refusal }),
        )
    }

    /// An author's own `Publish` has had no look that a node could vouch for. So it only asks for an attempt, and is saved
    /// once it can change nothing: after that has landed the same edits, or the claim is voided.
    pub(super) async fn land_before(
        &self,
        batch: &Batch<'_>,
        publish: &Signed,
        key: PublicKey,
        claim: OpId,
    ) -> Result<()> {
        let live = batch.live;
        if !key.verifies(Purpose::Operation, &publish.id.0, &publish.signature) {
            return Err(bad_signature(publish.id));
        }
        live.view.catalog().features().reaches(Level::FORMAT_3)?;
        self.claims.look(live, false).await?;
        let token = &live.view.now()?.token;
        let Some(found) = self.query.locate(&[claim], token, false).await.remove(0)? else {
            fail!(Behind, "the claim is still being saved"; "try again");
        };
        let context = Context { live, beside: &batch.ops, token, is_import: false };
        let change = Arc::new(fetch(&self.query, &[claim], context).await?.remove(0));
        let request = Request { change, driving: Driving::default(), checked_until: None, has_publish: true };
        if self.claims.land_saved(request, found.position).await?.step == Some(Step::Withdraw) {
            fail!(Invalid, "the claim {claim} is withdrawn, or its condition has failed"; "withdraw it, and make another");
        }
        Ok(())
    }
}

/// Refuses attempts and steps that anyone could have copied.
pub(super) fn refuse_copied_step(live: &LiveView, op: &Operation) -> Result<()> {
    // A copy of a step that was never saved would go round its witnesses.
    if matches!(op.body, Body::Claim(_) | Body::Step { .. } | Body::Refuse { .. })
        && live.view.catalog().node_key(op.author).is_some()
    {
        fail!(Forbidden, "only the node that has signed an attempt or a step may save it");
    }
    // A `Renew` of an earlier release carried such a step, and anyone can read it out of that.
    if matches!(op.body, Body::Step { step: Step::Withdraw, .. }) && op.labels.contains_key("ogv.spare") {
        fail!(Forbidden, "the spare withdrawal of a claim is not taken"; "sign another");
    }
    Ok(())
}
