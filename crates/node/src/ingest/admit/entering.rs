//! The steps that every operation takes: it is examined, vetted, entered and acknowledged.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use ogv_core::api::{Ack, Reply, Response, Saved};
use ogv_core::periods::FRESH_CHECK;
use ogv_core::{Body, Code, Cut, Position, Receipt, Result, Signed, Step, Token, fail};
use tokio::time::Instant;

use super::batch::{Admission, Batch, Candidate, Decoded};
use super::changes::refuse_copied_step;
use super::imports;
use super::repeats::is_refused;
use crate::feed::Entrant;
use crate::ingest::parents::Parents;
use crate::ingest::room::Room;
use crate::ingest::staleness::Finding;
use crate::ingest::tuning::BYTES_PER_EDIT;
use crate::scheduler::Work;
use crate::work::boxed;

impl Admission {
    /// An outcome for each of a call's operations.
    pub(super) async fn enter_all(&self, batch: &mut Batch<'_>) -> Result<Vec<Result<Saved>>> {
        self.await_rules(batch).await?;
        let mut candidates = Vec::with_capacity(batch.decoded.len());
        for (signed, submission) in batch.decoded.iter().zip(&batch.saving.ops) {
            candidates.push(self.examine(batch, signed, &submission.receipts).await);
        }
        self.prepare(batch, &mut candidates).await;
        if batch.guard.is_some() {
            Box::pin(self.stop_at_a_rule(batch, &mut candidates)).await;
        }
        let pack_ends = BTreeSet::from_iter(batch.saving.pack_ends.iter().map(|&end| end as usize));
        let (entering, shared) = (candidates.into_iter().enumerate(), &*batch);
        let mut outcomes = join_all(
            entering.map(async |(place, it)| self.enter(shared, it?, pack_ends.contains(&place)).await),
        )
        .await;
        self.conclude(batch, &mut outcomes).await;
        Ok(outcomes)
    }

    /// Its sender's word spares a call the check for staleness, but not the newest rules.
    pub(super) async fn await_rules(&self, batch: &Batch<'_>) -> Result<()> {
        if batch.checked_until.is_some() {
            batch.live.reach(&*self.feeds.news_of_rules().await?).await?;
        }
        Ok(())
    }

    /// Everything that needs no parent, but for the signature, which the packer checks in a batch. Only the room for a very
    /// large operation takes other nodes to tell.
    pub(super) async fn examine(
        &self,
        batch: &Batch<'_>,
        decoded: &Decoded,
        receipts: &[Receipt],
    ) -> Result<Candidate> {
        let signed: &Arc<Signed> = batch.caller.as_ref().and(decoded.as_ref()).map_err(Clone::clone)?;
        if batch.saving.is_given_up {
            fail!(Invalid, "the write comes too late");
        }
        let (key, granted_at) = self.rights.of_author(batch.live, signed, batch.is_import()).await?;
        if !batch.is_import() {
            refuse_copied_step(batch.live, &signed.op)?;
            self.check_outlived(batch, signed).await?;
        }
        let parents = self.place_parents(batch, signed, receipts, granted_at)?;
        if Room::must_look(batch.live, &signed.op) {
            boxed(|| self.room.check(batch.live, signed, [&batch.token.packs, &parents.needs])).await?;
        }
        Ok(Candidate { signed: signed.clone(), key, parents, finding: None })
    }

    /// Takes a candidate to the packer, or to a driver.
    pub(super) async fn enter(
        &self,
        batch: &Batch<'_>,
        mut candidate: Candidate,
        ends_pack: bool,
    ) -> Result<Saved> {
        let entered = Instant::now();
        self.await_parents(batch, &mut candidate).await?;
        let Signed { bytes, op, .. } = &*candidate.signed;
        let turn = self.packer.turn(bytes.len(), !matches!(op.body, Body::Chunk(_))).await;
        // Others may have landed while it waited.
        if entered.elapsed() > FRESH_CHECK && !op.is_claimed() {
            candidate.finding.take_if(|_| matches!(op.body, Body::Edits(_) | Body::Publish(_)));
        }
        let mut finding = match candidate.finding.take() {
            Some(finding) => finding,
            None => boxed(|| self.vet_late(batch, &candidate)).await?,
        };
        let Candidate { signed, key, parents: Parents { mut needs, earlier, .. }, .. } = candidate;
        self.keep_nodes_granted(batch, &signed).await?;
        if !earlier.is_empty() {
            finding = finding.with_stale(self.packer.held.dependents_in(&signed), batch.if_stale);
        }
        if batch.retractions.contains(&signed.id) {
            finding = imports::retracted_by(&signed).map_or(finding, Finding::Held);
        }
        let riders = match finding {
            Finding::Current | Finding::Compared => Vec::new(),
            Finding::Stale(files) => return Ok(Saved::Stale(files)),
            Finding::Held(holds) => {
                let (riders, granted_at) =
                    boxed(|| self.checker.sign_holds(batch.live, signed.id, holds)).await?;
                self.vitals.holds.add(1);
                needs.add(granted_at);
                riders
            }
        };
        needs.join(&batch.rests_on.lock());
        batch.live.view.pack_ahead_of(self.query.clock.now()).into_iter().for_each(|pack| needs.add(pack));
        let mut seen = batch.live.reach(&needs).await?;
        if let Body::Step { claim, step: Step::Publish } = signed.op.body
            && !batch.is_import()
        {
            boxed(|| self.land_before(batch, &signed, key, claim)).await?;
            seen = batch.live.view.cut();
            needs.join(&seen);
        }
        let (Signed { id: op, signature, .. }, bytes, body) =
            (&*signed, signed.bytes.clone(), &signed.op.body);
        let (op, signature) = (*op, *signature);
        let (is_staged, is_part) =
            (matches!(body, Body::Staged(_)), matches!(body, Body::Staged(_) | Body::Part(_)));
        let cost = bytes.len() + body.edits().len() * BYTES_PER_EDIT;
        let _room =
            if is_part { Some(Box::pin(self.scheduler.turn(Work::Stage(cost))).await?) } else { None };
        let entrant = Entrant {
            op,
            bytes,
            signature,
            key,
            is_staged,
            ends_pack,
            riders,
            needs,
            seen,
            earlier,
            age: 0,
            is_imported: batch.is_import(),
            is_merge: !batch.is_import() && signed.op.merging().is_some(),
        };
        if let Some(request) = self.request(batch, &signed)? {
            batch.live.reach(&batch.token.packs).await?;
            // It may wait long for its rivals.
            drop(turn);
            return Ok(match boxed(|| self.claims.land(request, entrant, batch.began)).await? {
                Ok((position, landing)) => self.driven(&signed, position, landing),
                Err(changed) => Saved::Stale(changed),
            });
        }
        let position = self.packer.enter(entrant, batch.began).await?;
        drop(turn);
        if is_part {
            batch.live.reach(&Cut::from_iter([position])).await.ok();
        }
        Ok(self.ack(&signed, position))
    }

    /// Call it once no more of the call can enter.
    pub(super) async fn conclude(&self, batch: &mut Batch<'_>, outcomes: &mut [Result<Saved>]) {
        batch.under_way = None;
        if outcomes.iter().any(is_refused) {
            boxed(|| self.acknowledge_saved(batch, outcomes)).await;
        }
    }

    pub(super) fn respond(&self, batch: &Batch<'_>, outcomes: Vec<Result<Saved>>) -> Result<Response> {
        let is_unavailable =
            |it: &Result<Saved>| it.as_ref().is_err_and(|error| error.code == Code::Unavailable);
        match (&outcomes[..], &batch.caller) {
            ([Err(error), ..], _) if outcomes.iter().all(is_unavailable) => return Err(error.clone()),
            (_, Err(error)) if outcomes.iter().all(is_refused) => return Err(error.clone()),
            _ => {}
        }
        let saved = outcomes.iter().flatten().filter_map(Saved::ack);
        let cluster = self.peers.topology().layout().cluster;
        let mut token = Token { cluster, packs: batch.token.packs.clone() };
        token.packs.extend(saved.clone().map(|ack| ack.receipt.position));
        if outcomes.iter().any(|it| matches!(it, Ok(Saved::Driven(..)))) {
            token.packs.join(&batch.live.view.now()?.token.packs);
        }
        self.vitals.acknowledged.add(saved.clone().count());
        self.vitals.refused.add(outcomes.len() - saved.count());
        Ok(Response { token, reply: Reply::Save(outcomes) })
    }

    pub(super) fn ack(&self, signed: &Signed, position: Position) -> Saved {
        let receipt = match &signed.op.body {
            Body::Staged(_) => Receipt::unsealed(position),
            _ => self.receipts.issue(signed.id, position),
        };
        Saved::Acked(Ack { op: signed.id, receipt })
    }
}
