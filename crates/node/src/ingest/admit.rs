//! Admission: an operation reaches the packer only with a right to be there, and with all its parents.
//!
//! This file is the plain path: decode, examine, vet, enter, acknowledge. The special cases are in the modules below.

mod batch;
mod catalog;
mod driving;
mod imports;
mod lineage;
mod repeats;
mod tagging;
mod vetting;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use ogv_core::api::{Ack, IfStale, ImportTerms, Reply, Response, Saved, Saving, Submission};
use ogv_core::branch::Act;
use ogv_core::periods::FRESH_CHECK;
use ogv_core::{Body, Code, Cut, OpId, Placement, Position, PublicKey, Receipt};
use ogv_core::{Result, Signed, Step, Token, fail, limits};
use ogv_net::Need;
use tokio::sync::Mutex;
use tokio::time::Instant;

pub use self::batch::Admission;
use self::batch::{Batch, Candidate};
use self::driving::refuse_copied_step;
use self::repeats::is_refused;
use crate::feed::{Entrant, Feeds};
use crate::ingest::binding::{await_binding, await_changes, await_merges};
use crate::ingest::claims::Claims;
use crate::ingest::keys::Keys;
use crate::ingest::parents::{Finder, Parents};
use crate::ingest::rights::Rights;
use crate::ingest::signer::Signer;
use crate::ingest::staleness::{Checker, Finding};
use crate::ingest::tuning::{BYTES_PER_EDIT, DECODED_RATIO};
use crate::query::Query;
use crate::scheduler::{Scheduler, Work};
use crate::views::LiveView;
use crate::work::{INLINE_BYTES, sized};

impl Admission {
    pub fn new(
        signer: Arc<Signer>,
        keys: Arc<Keys>,
        query: Arc<Query>,
        feeds: Arc<Feeds>,
        scheduler: Arc<Scheduler>,
        claims: Arc<Claims>,
    ) -> Self {
        let (packer, peers, vitals) = (signer.packer.clone(), query.peers.clone(), signer.vitals.clone());
        let clients = claims.gate.clients.clone();
        Self {
            finder: Finder { packer: packer.clone(), query: query.clone(), vitals: vitals.clone() },
            rights: Rights {
                keys,
                query: query.clone(),
                feeds: feeds.clone(),
                peers: peers.clone(),
                clients,
            },
            repository: signer.repository,
            receipts: query.receipts,
            tagging: Default::default(),
            under_way: Default::default(),
            extending: Mutex::default(),
            checker: Checker { signer, query: query.clone(), feeds: feeds.clone(), claims: claims.clone() },
            claims,
            packer,
            query,
            feeds,
            peers,
            scheduler,
            vitals,
        }
    }

    /// Whether the rules in `packs` bind every edit that this node has yet to seal or hand over.
    pub async fn is_bound_by(&self, live: &LiveView, packs: &Cut) -> bool {
        live.reach(packs).await.is_ok() && self.under_way.have_ended().await
    }

    async fn bind(&self, live: &LiveView, saved: &Signed, at: ogv_core::Position) -> Result<()> {
        match &saved.op.body {
            Body::Tag(tag) => self.check_no_rival(live, &tag.name, saved.id).await,
            Body::Protect(rule) if !rule.paths.is_empty() => {
                let rules = live.view.now().map(|now| live.view.catalog().rules(&now)).unwrap_or_default();
                if rules.iter().any(|it| rule.repeats_a_part_of(&it.rule)) {
                    return Ok(());
                }
                await_binding(&self.peers, Cut::from_iter([at])).await?;
                await_changes(&self.query, &self.feeds, live).await
            }
            Body::Branch(it) if matches!(it.act, Act::Close(_)) || it.act.objection().is_some() => {
                await_merges(&self.query, &self.feeds, live, &it.name).await
            }
            _ => Ok(()),
        }
    }

    /// Saves operations for a `caller`. One whose key has stopped working hears only of those that are saved already.
    pub async fn save(
        &self,
        live: &LiveView,
        (sender, caller): (PublicKey, Result<OpId>),
        saving: &Saving,
        token: &Token,
    ) -> Result<Response> {
        let topology = self.peers.topology();
        check_call(live, &caller, saving)?;
        if topology.layout().placement == Placement::Regional {
            reach_own_side(live, token).await?;
        }
        let bytes: usize = saving.ops.iter().map(|it| it.op.len()).sum();
        let _room = match bytes {
            ..=INLINE_BYTES => None,
            _ => Some(self.scheduler.room(Need::Decoded, DECODED_RATIO * bytes).await?),
        };
        let mut decoded = Vec::with_capacity(saving.ops.len());
        for Submission { op, .. } in &saving.ops {
            let (op, repository) = (op.clone(), self.repository);
            decoded.push(sized(op.len(), move || decode(op, repository)).await);
        }
        let saving = &mut Cow::Borrowed(saving);
        if let Some(response) = self.pass_on(live, sender, saving, &decoded, token).await? {
            return Ok(response);
        }
        let lands_at_once = |it: &Arc<Signed>| matches!(it.op.body, Body::Edits(_) | Body::Publish(_));
        let under_way = decoded.iter().flatten().any(lands_at_once).then(|| self.under_way.begin());
        let batch = Batch::new(live, (sender, caller.is_ok()), saving, &decoded, token);
        let unsaved = |outcomes| Ok(Response { token: token.clone(), reply: Reply::Save(outcomes) });
        let extending = match saving.terms.as_deref() {
            Some(ImportTerms::History { is_trial: true, .. }) if batch.is_import() => {
                return unsaved(Box::pin(self.try_history(&batch, &decoded)).await);
            }
            Some(ImportTerms::Series { label, since, own, .. }) if imports::may_vouch(live, &caller) => {
                match Box::pin(self.begin_extending(live, label, since, own)).await? {
                    None => return unsaved(vec![Ok(Saved::Stale(Vec::new())); decoded.len()]),
                    turn => turn,
                }
            }
            _ => None,
        };
        // Its sender's word spares it the check for staleness, but not the newest rules.
        if batch.is_checked {
            live.reach(&*self.feeds.news_of_rules().await?).await?;
        }
        let tagging = self.begin_tagging(&batch).await;

        let mut candidates = Vec::with_capacity(decoded.len());
        for (signed, submission) in decoded.iter().zip(&saving.ops) {
            candidates.push(match caller.as_ref().and(signed.as_ref()) {
                Ok(_) if saving.is_given_up => Err(ogv_core::error!(Invalid, "the write comes too late")),
                Ok(signed) => self.examine(&batch, signed.clone(), &submission.receipts).await,
                Err(error) => Err(error.clone()),
            });
        }
        self.prepare(&batch, &mut candidates).await;
        if batch.guard.is_some() {
            Box::pin(self.stop_at_a_rule(&batch, &decoded, &mut candidates)).await;
        }
        let pack_ends = BTreeSet::from_iter(saving.pack_ends.iter().map(|&end| end as usize));
        let entering = candidates.into_iter().enumerate();
        let mut outcomes = join_all(
            entering.map(async |(place, it)| self.enter(&batch, it?, pack_ends.contains(&place)).await),
        )
        .await;
        drop(under_way);
        if outcomes.iter().any(is_refused) {
            Box::pin(self.acknowledge_saved(&batch, &decoded, &mut outcomes)).await;
        }
        for (signed, outcome) in decoded.iter().zip(&mut outcomes) {
            if let (Ok(signed), Ok(Saved::Acked(ack))) = (signed, &*outcome)
                && matches!(signed.op.body, Body::Protect(_) | Body::Branch(_) | Body::Tag(_))
                && !batch.is_import()
                && let Err(unbound) = Box::pin(self.bind(live, signed, ack.receipt.position)).await
            {
                *outcome = Err(unbound);
            }
        }

        let is_unavailable =
            |it: &Result<Saved>| it.as_ref().is_err_and(|error| error.code == Code::Unavailable);
        match (&outcomes[..], caller) {
            ([Err(error), ..], _) if outcomes.iter().all(is_unavailable) => return Err(error.clone()),
            (_, Err(error)) if outcomes.iter().all(is_refused) => return Err(error),
            _ => {}
        }
        let saved = outcomes.iter().flatten().filter_map(Saved::ack);
        let mut token = Token { cluster: topology.layout().cluster, packs: token.packs.clone() };
        token.packs.extend(saved.clone().map(|ack| ack.receipt.position));
        // A rule's token has the merges that it has waited for.
        if decoded.iter().flatten().any(|it| matches!(it.op.body, Body::Protect(_)))
            && let Ok(now) = live.view.now()
        {
            token.packs.join(&now.token.packs);
        }
        if outcomes.iter().any(|it| matches!(it, Ok(Saved::Driven(..)))) {
            token.packs.join(&live.view.now()?.token.packs);
        }
        if tagging.is_some() || extending.is_some() {
            live.reach(&token.packs).await.ok();
        }
        if extending.is_some()
            && let Err(error) = Box::pin(self.hold_crossed_deletes(&batch)).await
        {
            tracing::debug!(%error, "cannot tell whether an imported delete has crossed a change");
        }
        self.vitals.acknowledged.add(saved.clone().count());
        self.vitals.refused.add(outcomes.len() - saved.count());
        Ok(Response { token, reply: Reply::Save(outcomes) })
    }

    /// Everything that needs no other node, but for the signature, which the packer checks in a batch.
    async fn examine(
        &self,
        batch: &Batch<'_>,
        signed: Arc<Signed>,
        receipts: &[Receipt],
    ) -> Result<Candidate> {
        let (op, is_import) = (&signed.op, batch.is_import());
        let (key, granted_at) = self.rights.of_author(batch.live, &signed, is_import).await?;
        if !is_import {
            refuse_copied_step(batch.live, op)?;
            self.check_outlived(batch, &signed).await?;
        }
        let parents = self.place_parents(batch, &signed, receipts, granted_at)?;
        Ok(Candidate { signed, key, parents, finding: None })
    }

    async fn enter(&self, batch: &Batch<'_>, mut candidate: Candidate, ends_pack: bool) -> Result<Saved> {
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
            None => Box::pin(self.vet_late(batch, &candidate)).await?,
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
                    Box::pin(self.checker.sign_holds(batch.live, signed.id, holds)).await?;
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
            Box::pin(self.land_before(batch, &signed, key, claim)).await?;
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
        };
        if let Some(request) = self.request(batch, &signed)? {
            batch.live.reach(&batch.token.packs).await?;
            // It may wait long for its rivals.
            drop(turn);
            return Ok(match Box::pin(self.claims.land(request, entrant, batch.began)).await? {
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

    fn ack(&self, signed: &Signed, position: Position) -> Saved {
        let receipt = match &signed.op.body {
            Body::Staged(_) => Receipt::unsealed(position),
            _ => self.receipts.issue(signed.id, position),
        };
        Saved::Acked(Ack { op: signed.id, receipt })
    }
}

fn decode(bytes: bytes::Bytes, repository: OpId) -> Result<Arc<Signed>> {
    let signed = Signed::decode(bytes)?;
    signed.op.check_limits()?;
    if signed.op.repository != repository {
        let theirs = signed.op.repository;
        fail!(WrongRepository, "the operation is for repository {theirs}, and this is {repository}");
    }
    Ok(Arc::new(signed))
}

fn check_call(live: &LiveView, caller: &Result<OpId>, saving: &Saving) -> Result<()> {
    if saving.ops.len() > limits::SUBMISSIONS {
        fail!(TooLarge, "one call carries at most {} operations", limits::SUBMISSIONS; "split it");
    }
    let is_import = saving.if_stale == IfStale::Ignore;
    if is_import && !live.view.catalog().author(caller.clone()?).is_some_and(|it| it.grant.admin) {
        fail!(Forbidden, "only an admin may save operations without their checks");
    }
    Ok(())
}

/// With `regional` placement both sides of a partition take writes, and no region could serve a token with packs of both.
async fn reach_own_side(live: &LiveView, token: &Token) -> Result<()> {
    live.reach(&token.packs).await.map(drop).map_err(|cause| match cause.code {
        Code::Behind => ogv_core::api::too_far_behind(),
        _ => cause,
    })
}
