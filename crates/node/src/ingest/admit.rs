//! Admission: an operation reaches the packer only with a right to be there, and with all its parents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::api::{Ack, Driving, Ending, IfStale, Reply, Response, Saved, Saving, Submission};
use ogv_core::{
    Body, ClaimKind, Code, Cut, Error, Level, OpId, Placement, Position, PublicKey, Purpose, Receipt,
    ReceiptKey,
};
use ogv_core::{NodeId, Result, Signed, Step, Token, error, fail, limits};
use ogv_net::Need;
use ogv_view::Standing;
use tokio::sync::{Mutex, MutexGuard, OnceCell};
use tokio::time::Instant;

use crate::cluster::Peers;
use crate::feed::{Entrant, Feeds, Wait};
use crate::ingest::claims::{Claims, Landing, Request, is_for_home};
use crate::ingest::earlier::{announce_refusals, may_be_refused, stalled_seats};
use crate::ingest::keys::Keys;
use crate::ingest::packer::{Packer, bad_signature, missing_parents};
use crate::ingest::parents::{Finder, Parents, built_on_loss};
use crate::ingest::paths::Bounds;
use crate::ingest::rights::{Context, Rights, fetch};
use crate::ingest::signer::Signer;
use crate::ingest::staleness::{Checker, Finding};
use crate::ingest::tuning::{BYTES_PER_EDIT, DECODED_RATIO, FRESH_CHECK_MS, LOOKS_AT_ONCE};
use crate::query::Query;
use crate::scheduler::{Scheduler, Work};
use crate::views::LiveView;
use crate::vitals::Vitals;
use crate::work::{INLINE_BYTES, sized};

pub struct Admission {
    finder: Finder,
    rights: Rights,
    checker: Checker,
    packer: Arc<Packer>,
    query: Arc<Query>,
    feeds: Arc<Feeds>,
    peers: Arc<Peers>,
    scheduler: Arc<Scheduler>,
    repository: OpId,
    receipts: ReceiptKey,
    claims: Arc<Claims>,
    /// Held from the check of a tag's name until the view has the tag.
    tagging: Mutex<()>,
    vitals: Arc<Vitals>,
}

/// An operation whose author may make it, on its way to the packer.
struct Candidate {
    signed: Arc<Signed>,
    key: PublicKey,
    parents: Parents,
    /// `None` until it has been vetted.
    finding: Option<Finding>,
}

/// One call's operations, and what they are judged by.
struct Batch<'a> {
    live: &'a LiveView,
    began: Instant,
    ops: BTreeMap<OpId, Arc<Signed>>,
    token: &'a Token,
    if_stale: IfStale,
    overrides_rules: bool,
    /// The packs by which its files are outside protected paths.
    rests_on: parking_lot::Mutex<Cut>,
    is_checked: bool,
    /// Until when its sender's own check holds.
    checked_until: Option<Instant>,
    driving: Driving,
    /// The key that sends it.
    sender: PublicKey,
    /// Asked only if some grant has ended.
    stalled: OnceCell<Vec<(NodeId, Duration)>>,
}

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
        Self {
            finder: Finder { packer: packer.clone(), query: query.clone(), vitals: vitals.clone() },
            rights: Rights { keys, query: query.clone(), peers: peers.clone() },
            repository: signer.repository,
            receipts: query.receipts,
            tagging: Mutex::default(),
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

    /// Saves operations for a `caller`. One whose key has stopped working hears only of those that are saved already.
    pub async fn save(
        &self,
        live: &LiveView,
        (sender, caller): (PublicKey, Result<OpId>),
        saving: &Saving,
        token: &Token,
    ) -> Result<Response> {
        let topology = self.peers.topology();
        if saving.ops.len() > limits::SUBMISSIONS {
            fail!(TooLarge, "one call carries at most {} operations", limits::SUBMISSIONS; "split it");
        }
        let is_import = saving.if_stale == IfStale::Ignore;
        if is_import && !live.view.catalog().author(caller.clone()?).is_some_and(|it| it.grant.admin) {
            fail!(Forbidden, "only an admin may save operations without their checks");
        }
        if topology.layout().placement == Placement::Regional {
            // Both sides of a cut take writes, and no region could serve a token with packs of both.
            let unsaved = |cause: ogv_core::Error| match cause.code {
                ogv_core::Code::Behind => ogv_core::api::too_far_behind(),
                _ => cause,
            };
            live.reach(&token.packs).await.map_err(unsaved)?;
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
        let may_drive =
            decoded.iter().flatten().any(|it| matches!(it.op.body, Body::Claim(_) | Body::Step { .. }));
        if !is_import
            && decoded.iter().flatten().any(|it| is_for_home(&it.op))
            && let Some(response) =
                Box::pin(self.claims.pass_home(sender, (saving, may_drive), token)).await?
        {
            return Ok(response);
        }
        let ops = decoded.iter().flatten().map(|signed| (signed.id, signed.clone())).collect();
        let is_checked = saving.checked_ms_ago.is_some_and(|age| age <= FRESH_CHECK_MS);
        let mut driving = saving.driving.unwrap_or_default();
        // An attempt that lingers keeps rivals out, and can be asked for again and again.
        driving.pauses &= caller.is_ok();
        driving.remakes &= caller.is_ok();
        let batch = Batch {
            live,
            began: Instant::now(),
            ops,
            token,
            if_stale: saving.if_stale,
            overrides_rules: saving.overrides_rules,
            rests_on: Default::default(),
            is_checked,
            checked_until: (saving.checked_ms_ago)
                .map(|age| Instant::now() + Duration::from_millis(FRESH_CHECK_MS.saturating_sub(age).into())),
            driving: Driving { is_new: driving.is_new && !saving.is_repeat, ..driving },
            sender,
            stalled: OnceCell::new(),
        };

        let has_tag = batch.ops.values().any(|it| matches!(it.op.body, Body::Tag(_)));
        let tagging = if has_tag { Some(Box::pin(self.begin_tagging(live)).await) } else { None };

        let mut candidates = Vec::with_capacity(decoded.len());
        for (signed, submission) in decoded.iter().zip(&saving.ops) {
            candidates.push(match caller.as_ref().and(signed.as_ref()) {
                Ok(signed) => self.examine(&batch, signed.clone(), &submission.receipts).await,
                Err(error) => Err(error.clone()),
            });
        }
        self.prepare(&batch, &mut candidates).await;
        let pack_ends = BTreeSet::from_iter(saving.pack_ends.iter().map(|&end| end as usize));
        let entering = candidates.into_iter().enumerate();
        let mut outcomes = join_all(
            entering.map(async |(place, it)| self.enter(&batch, it?, pack_ends.contains(&place)).await),
        )
        .await;
        if outcomes.iter().any(is_refused) {
            Box::pin(self.acknowledge_saved(&batch, &decoded, &mut outcomes)).await;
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
        if outcomes.iter().any(|it| matches!(it, Ok(Saved::Driven(..)))) {
            token.packs.join(&live.view.now()?.token.packs);
        }
        if tagging.is_some() {
            live.reach(&token.packs).await.ok();
        }
        self.vitals.acknowledged.add(saved.clone().count());
        self.vitals.refused.add(outcomes.len() - saved.count());
        Ok(Response { token, reply: Reply::Save(outcomes) })
    }

    /// Waits for the tags that are being saved here, and learns of those that other nodes have saved.
    async fn begin_tagging(&self, live: &LiveView) -> MutexGuard<'_, ()> {
        let turn = self.tagging.lock().await;
        live.reach(&self.feeds.latest(Wait::Briefly).await.cut).await.ok();
        turn
    }

    /// Everything that needs no other node, but for the signature, which the packer checks in a batch.
    async fn examine(
        &self,
        batch: &Batch<'_>,
        signed: Arc<Signed>,
        receipts: &[Receipt],
    ) -> Result<Candidate> {
        let (op, is_import) = (&signed.op, batch.if_stale == IfStale::Ignore);
        let (key, granted_at) = self.rights.of_author(batch.live, &signed, is_import).await?;
        // A copy of a step that was never saved would go round its witnesses.
        let is_a_nodes = || batch.live.view.catalog().node_key(op.author).is_some();
        if !is_import
            && matches!(op.body, Body::Claim(_) | Body::Step { .. } | Body::Refuse { .. })
            && is_a_nodes()
        {
            fail!(Forbidden, "only the node that has signed an attempt or a step may save it");
        }
        if !is_import {
            self.check_outlived(batch, &signed).await?;
        }
        // A `Renew` of an earlier release carried such a step, and anyone can read it out of that.
        if matches!(op.body, Body::Step { step: Step::Withdraw, .. })
            && op.labels.contains_key("ogv.spare")
            && !is_import
        {
            fail!(Forbidden, "the spare withdrawal of a claim is not taken"; "sign another");
        }
        let mut parents = Parents::default();
        parents.needs.add(granted_at);
        for (&parent, receipt) in
            op.parents.iter().zip(receipts.iter().map(Some).chain(std::iter::repeat(None)))
        {
            match receipt {
                // It may have been saved again elsewhere.
                Some(receipt) if self.feeds.losses.is_void(receipt.position) => {
                    parents.missing.push(parent);
                    parents.given_up.push(parent);
                }
                Some(receipt) if self.receipts.accepts(parent, receipt) => {
                    parents.needs.add(receipt.position)
                }
                _ => parents.missing.push(parent),
            }
        }
        let tagged = if let Body::Tag(tag) = &op.body { Some(&tag.cut) } else { None };
        for cut in tagged.into_iter().chain([&op.rests_on]) {
            match is_import {
                // The packs that it names may be another cluster's.
                true => parents.needs.join(&cut.meet(&batch.live.view.cut())),
                false if self.feeds.losses.void_in(cut).is_some() => return Err(built_on_loss(signed.id)),
                false => parents.needs.join(cut),
            }
        }
        parents.earlier = self.packer.take_known(&mut parents.missing);
        Ok(Candidate { signed, key, parents, finding: None })
    }

    /// A change whose grant has been renewed since it ended is taken only while a seat may hold an earlier copy, as it
    /// could then not be made again. Otherwise it is refused, and so is any copy that comes after a refusal.
    async fn check_outlived(&self, batch: &Batch<'_>, signed: &Signed) -> Result<()> {
        match &signed.op.body {
            // These change no tree, or go on with a claim that is saved.
            Body::Chunk(_) | Body::Part(_) | Body::Staged(_) | Body::Step { .. } => return Ok(()),
            Body::Claim(claim) if claim.first.is_some() => return Ok(()),
            _ => {}
        }
        let Some((age, expired)) = self.rights.keys.ages_if_expired(&batch.live.view.catalog(), signed)
        else {
            return Ok(());
        };
        let stalled = batch.stalled.get_or_init(|| Box::pin(stalled_seats(&self.peers))).await;
        if !stalled.iter().any(|(_, idle)| *idle <= age)
            || Box::pin(may_be_refused(&self.peers, signed.id, expired)).await?
        {
            fail!(Forbidden, "the grant that signed this change has expired"; "make it again under the key's new grant");
        }
        Ok(())
    }

    /// Looks up parents, and vets together the operations that lack none, so that they enter in the call's order.
    async fn prepare(&self, batch: &Batch<'_>, candidates: &mut [Result<Candidate>]) {
        let missing = candidates.iter().flatten().flat_map(|it| &it.parents.missing);
        let unknown = BTreeSet::from_iter(missing.filter(|id| !batch.ops.contains_key(id)).copied());
        if !unknown.is_empty() {
            let located =
                Box::pin(self.finder.look_up(unknown.into_iter().collect(), &Token::default())).await;
            candidates.iter_mut().flatten().for_each(|it| it.parents.take_located(&it.signed, &located));
        }
        let is_ready = |it: &Candidate| it.parents.missing.iter().all(|id| batch.ops.contains_key(id));
        let mut ready = Vec::from_iter(candidates.iter_mut().filter(|it| it.as_ref().is_ok_and(is_ready)));
        let findings = self.vet(batch, &Vec::from_iter(ready.iter().flat_map(|it| it.as_ref())), &[]).await;
        for (candidate, finding) in ready.iter_mut().zip(findings) {
            match (candidate.as_mut(), finding) {
                (Ok(candidate), Ok(finding)) => candidate.finding = Some(finding),
                (_, finding) => **candidate = Err(finding.err().expect("only candidates are vetted")),
            }
        }
        // A step that comes with its claim would wait for that in vain.
        if let [.., Err(refusal), last] = candidates
            && last.as_ref().is_ok_and(
                |it| matches!(it.signed.op.body, Body::Step { claim, .. } if batch.ops.contains_key(&claim)),
            )
        {
            *last = Err(refusal.clone());
        }
    }

    /// For one whose parents were found late. It may only seem stale, as the view can lack others of its call, such as one
    /// that restores its file.
    async fn vet_late(&self, batch: &Batch<'_>, candidate: &Candidate) -> Result<Finding> {
        match self.vet(batch, &[candidate], &[]).await.remove(0)? {
            Finding::Held(_) | Finding::Stale(_) if !candidate.parents.earlier.is_empty() => {
                let others = batch.ops.values().filter(|it| it.id != candidate.signed.id).map(Arc::as_ref);
                self.vet(batch, &[candidate], &Vec::from_iter(others)).await.remove(0)
            }
            finding => Ok(finding),
        }
    }

    /// The checks that need the parents. `others` come with the candidates, and their findings come last.
    async fn vet(
        &self,
        batch: &Batch<'_>,
        candidates: &[&Candidate],
        others: &[&Signed],
    ) -> Vec<Result<Finding>> {
        let (live, mut token) = (batch.live, batch.token.clone());
        token.cluster = self.peers.topology().layout().cluster;
        candidates.iter().for_each(|it| token.packs.join(&it.parents.needs));
        let context =
            Context { live, beside: &batch.ops, token: &token, is_import: batch.if_stale == IfStale::Ignore };
        let ops = Vec::from_iter(candidates.iter().map(|it| &*it.signed).chain(others.iter().copied()));
        let mut findings = self.checker.check(&ops, batch.if_stale, batch.is_checked, context).await;
        let mut looks = Vec::new();
        for (Candidate { signed, .. }, finding) in candidates.iter().zip(&mut findings) {
            let bounds = match context.is_import {
                true => Bounds::of_imported(&live.view.catalog(), signed, batch.overrides_rules),
                false => Bounds::of(&live.view.catalog(), signed),
            };
            if Rights::must_look(signed) || !bounds.are_none() {
                looks.push(Box::pin(async move {
                    if let Err(error) = self.look_into(batch, signed, bounds, context).await {
                        *finding = Err(error);
                    }
                }));
            }
        }
        for some in looks.chunks_mut(LOOKS_AT_ONCE) {
            join_all(some).await;
        }
        drop(looks);
        findings
    }

    async fn look_into(
        &self,
        batch: &Batch<'_>,
        signed: &Arc<Signed>,
        bounds: Bounds,
        context: Context<'_>,
    ) -> Result<()> {
        if Rights::must_look(signed) {
            Box::pin(self.rights.of_body(signed, context)).await?;
        }
        if !bounds.are_none() {
            let moves = bounds.check(signed, &self.query, context).await?;
            batch.rests_on.lock().join(&moves);
        }
        Ok(())
    }

    /// What to ask of the driver, if `signed` is a change that is to land now.
    fn request(&self, batch: &Batch<'_>, signed: &Arc<Signed>) -> Result<Option<Request>> {
        let catalog = || batch.live.view.catalog();
        let is_own = || catalog().author(signed.op.author).is_some_and(|it| it.grant.key == batch.sender);
        match signed.op.claim_kind().filter(|_| batch.if_stale != IfStale::Ignore) {
            Some(ClaimKind::Change | ClaimKind::Node) => {}
            Some(ClaimKind::Author) if batch.driving.publishes && is_own() => {}
            _ => return Ok(None),
        }
        catalog().features().reaches(Level::FORMAT_3)?;
        let Batch { driving, checked_until, .. } = *batch;
        Ok(Some(Request { change: signed.clone(), driving, checked_until, has_publish: false }))
    }

    fn driven(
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
    async fn land_before(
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

    async fn enter(&self, batch: &Batch<'_>, mut candidate: Candidate, ends_pack: bool) -> Result<Saved> {
        let Candidate { signed, parents, key, finding, .. } = &mut candidate;
        if !parents.missing.is_empty() {
            let are_expected = parents.missing.iter().all(|id| batch.ops.contains_key(id));
            let vetted_with = parents.needs.clone();
            Box::pin(self.finder.await_parents(batch.live, signed, parents, are_expected)).await;
            // A parent that another node has saved may have a `Hold` there.
            finding.take_if(|it| matches!(it, Finding::Compared) && parents.needs != vetted_with);
        }
        if !parents.missing.is_empty() {
            Box::pin(self.finder.check_none_lost(batch.live, signed, parents)).await?;
            return Err(match key.verifies(Purpose::Operation, &signed.id.0, &signed.signature) {
                true => missing_parents(signed.id, std::mem::take(&mut parents.missing)),
                false => bad_signature(signed.id),
            });
        }
        let mut finding = match candidate.finding.take() {
            Some(finding) => finding,
            None => Box::pin(self.vet_late(batch, &candidate)).await?,
        };
        let Candidate { signed, key, parents: Parents { mut needs, earlier, .. }, .. } = candidate;
        if let Body::Revoke(revoked) = signed.op.body
            && batch.live.view.catalog().author(self.repository).is_some_and(|it| it.grant.key == revoked)
        {
            // The first admin has signed the nodes' grant, which would be refused afterwards.
            Box::pin(self.checker.signer.save_spare_grant(batch.live)).await?;
        }
        if !earlier.is_empty() {
            finding = finding.with_stale(self.packer.held.dependents_in(&signed), batch.if_stale);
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
        let mut seen = batch.live.reach(&needs).await?;
        if let Body::Step { claim, step: Step::Publish } = signed.op.body
            && batch.if_stale != IfStale::Ignore
        {
            Box::pin(self.land_before(batch, &signed, key, claim)).await?;
            seen = batch.live.view.cut();
            needs.join(&seen);
        }
        let (Signed { id: op, signature, .. }, bytes, body) =
            (&*signed, signed.bytes.clone(), &signed.op.body);
        let (op, signature, is_chunk) = (*op, *signature, matches!(body, Body::Chunk(_)));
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
            is_chunk,
            ends_pack,
            riders,
            needs,
            seen,
            earlier,
            is_imported: batch.if_stale == IfStale::Ignore,
        };
        if let Some(request) = self.request(batch, &signed)? {
            batch.live.reach(&batch.token.packs).await?;
            return Ok(match Box::pin(self.claims.land(request, entrant, batch.began)).await? {
                Ok((position, landing)) => self.driven(&signed, position, landing),
                Err(changed) => Saved::Stale(changed),
            });
        }
        let position = self.packer.enter(entrant, batch.began).await?;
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

    /// An operation that is saved is acknowledged again, whatever has changed since. One that has outlived its key is
    /// refused for good only if no earlier copy can be saved later.
    async fn acknowledge_saved(
        &self,
        batch: &Batch<'_>,
        decoded: &[Result<Arc<Signed>>],
        outcomes: &mut [Result<Saved>],
    ) {
        let live = batch.live;
        let refused = decoded.iter().zip(outcomes).filter(|(_, outcome)| is_refused(outcome));
        let refused =
            Vec::from_iter(refused.filter_map(|(signed, outcome)| Some((signed.as_ref().ok()?, outcome))));
        if refused.is_empty() {
            return;
        }
        let age_of = |signed: &Signed| self.rights.keys.age_if_outlived(&live.view.catalog(), signed);
        let has_outlived = refused.iter().any(|(signed, _)| age_of(signed).is_some());
        let stalled = if has_outlived { stalled_seats(&self.peers).await } else { Vec::new() };
        let seat_of = |age: Duration| stalled.iter().find(|(_, idle)| *idle <= age).map(|(seat, _)| *seat);
        let is_final = |signed: &&Arc<Signed>| {
            let ages = self.rights.keys.ages_if_expired(&live.view.catalog(), signed);
            age_of(signed).is_some() && ages.is_some_and(|(age, _)| seat_of(age).is_none())
        };
        let finals = refused.iter().map(|(signed, _)| *signed).filter(is_final).map(|signed| signed.id);
        let in_doubt = announce_refusals(&self.peers, finals.collect()).await;
        let latest = self.feeds.latest(Wait::Briefly).await;
        let has_all = live.reach(&latest.cut).await.is_ok() && latest.is_complete;
        let holder_of = |signed: &Signed| match seat_of(age_of(signed)?) {
            Some(seat) => Some(self.peers.topology().layout().node(seat).name.clone()),
            None => (!has_all || in_doubt.contains(&signed.id)).then(|| "another node".into()),
        };
        let token = live.view.now().map(|now| now.token).unwrap_or_default();
        let ids = Vec::from_iter(refused.iter().map(|(signed, _)| signed.id));
        for ((signed, outcome), found) in
            refused.into_iter().zip(self.query.locate(&ids, &token, false).await)
        {
            match found {
                Ok(Some(found)) => {
                    let position =
                        if let Standing::Counts(counts) = found.standing { counts } else { found.position };
                    *outcome = match self.request(batch, signed) {
                        // Its driver checks the key again, and so lands it only if the author still may.
                        Ok(Some(request)) => self
                            .claims
                            .land_saved(request, position)
                            .await
                            .map(|it| self.driven(signed, position, it)),
                        _ => Ok(self.ack(signed, position)),
                    };
                }
                Ok(None) => {
                    if let (Err(refusal), Some(node)) = (&outcome, holder_of(signed)) {
                        *outcome = Err(error!(
                            NotConfirmed, "{}, but {node} may have taken this write before, and is out of reach", refusal.message;
                            "send it again once that node is back or replaced, or the key is renewed"
                        ));
                    }
                }
                Err(error) => *outcome = Err(error),
            }
        }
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

/// Whether it is refused for good, for a reason that an earlier copy may not have met.
fn is_refused(outcome: &Result<Saved>) -> bool {
    use Code::*;
    matches!(
        outcome,
        Err(Error { code: RevokedKey | Forbidden | Invalid | UnsupportedVersion | ForeignToken, .. })
    )
}
