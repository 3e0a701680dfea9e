//! Admission: an operation reaches the packer only with a right to be there, and with all its parents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all, select_all};
use ogv_core::api::{Ack, Reply, Response, Submission};
use ogv_core::{
    Body, Code, Cut, Error, OpId, Position, PublicKey, Purpose, Receipt, ReceiptKey, Result, Signed, Token,
    fail, limits,
};
use ogv_view::{Located, Standing};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::cluster::Peers;
use crate::feed::Entrant;
use crate::ingest::keys::Keys;
use crate::ingest::packer::{Packer, bad_signature, missing_parents};
use crate::query::Query;
use crate::views::LiveView;
use crate::vitals::Vitals;
use crate::work::sized;

/// How long an operation that came before its parents waits for them, unacknowledged.
const PARENTS_WAIT: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(160);
/// The staged parts that this node has let in and not yet applied cost no more than this, as small packs wait
/// behind them in every view. An edit costs as much to apply as some bytes of text.
pub const STAGING_BYTES: usize = 4 << 20;
const BYTES_PER_EDIT: usize = 1 << 10;

/// An operation whose author may make it, on its way to having all its parents.
struct Candidate {
    signed: Signed,
    edits: usize,
    key: PublicKey,
    /// Where the parents that have been found are stored.
    needs: Cut,
    /// The parents that are, or are about to be, earlier in this node's stream.
    earlier: Vec<OpId>,
    missing: Vec<OpId>,
}

impl Candidate {
    fn take_located(&mut self, located: &BTreeMap<OpId, Located>) {
        let published: &[OpId] = if let Body::Publish(parts) = &self.signed.op.body { parts } else { &[] };
        self.missing.retain(|parent| {
            let position = located.get(parent).and_then(|found| match found.standing {
                Standing::Counts(position) => Some(position),
                Standing::Unpublished => published.binary_search(parent).is_ok().then_some(found.position),
            });
            position.inspect(|&position| self.needs.add(position)).is_none()
        });
    }

    fn refusal(self) -> Error {
        if !self.key.verifies(Purpose::Operation, &self.signed.id.0, &self.signed.signature) {
            return bad_signature(self.signed.id);
        }
        missing_parents(self.signed.id, self.missing)
    }
}

/// An operation within the limits, less its edits: admission is done with those, and they can take fifty
/// times their bytes. Gives their number too.
fn outline(bytes: bytes::Bytes) -> Result<(Signed, usize)> {
    let mut signed = Signed::decode(bytes)?;
    signed.op.check_limits()?;
    let count = signed.op.edits().len();
    if let Body::Edits(edits) | Body::Staged(edits) = &mut signed.op.body {
        *edits = Vec::new();
    }
    Ok((signed, count))
}

pub struct Admission {
    pub packer: Arc<Packer>,
    pub keys: Arc<Keys>,
    pub query: Arc<Query>,
    pub peers: Arc<Peers>,
    pub repository: OpId,
    pub receipts: ReceiptKey,
    pub vitals: Arc<Vitals>,
    pub staging: Semaphore,
}

impl Admission {
    pub async fn submit(
        &self,
        live: &LiveView,
        submissions: &[Submission],
        token: &Token,
    ) -> Result<Response> {
        let topology = self.peers.topology();
        if submissions.len() > limits::SUBMISSIONS {
            fail!(TooLarge, "one call carries at most {} operations; split it", limits::SUBMISSIONS);
        }
        if topology.layout().placement == ogv_core::Placement::Regional {
            // Both sides of a cut take writes, and no region could serve a token with packs of both.
            live.reach(&token.packs).await?;
        }
        let mut candidates = Vec::with_capacity(submissions.len());
        for submission in submissions {
            candidates.push(self.examine(live, submission).await);
        }
        // One look-up serves the whole call. Parents within it are found as they enter the packer's queue.
        let own: BTreeSet<OpId> = candidates.iter().flatten().map(|it| it.signed.id).collect();
        let unknown = candidates.iter().flatten().flat_map(|it| &it.missing).filter(|id| !own.contains(id));
        let unknown: BTreeSet<OpId> = unknown.copied().collect();
        if !unknown.is_empty() {
            let located = Box::pin(self.look_up(unknown.into_iter().collect(), &Token::default())).await;
            candidates.iter_mut().flatten().for_each(|candidate| candidate.take_located(&located));
        }
        let outcomes =
            join_all(candidates.into_iter().map(async |it| self.save(live, it?, &own).await)).await;

        if let [Err(error), ..] = &outcomes[..]
            && outcomes.iter().all(|it| it.as_ref().is_err_and(|error| error.code == Code::Unavailable))
        {
            return Err(error.clone());
        }
        let mut token = Token { cluster: topology.layout().cluster, packs: token.packs.clone() };
        token.packs.extend(outcomes.iter().flatten().map(|ack| ack.receipt.position));
        let saved = outcomes.iter().flatten().count();
        self.vitals.acknowledged.add(saved);
        self.vitals.refused.add(outcomes.len() - saved);
        Ok(Response { token, reply: Reply::Submit(outcomes) })
    }

    /// Everything that needs no other node, but for the signature, which the packer checks in a batch.
    async fn examine(&self, live: &LiveView, submission: &Submission) -> Result<Candidate> {
        let bytes = submission.op.clone();
        let (signed, edits) = sized(bytes.len(), || outline(bytes)).await?;
        if signed.op.repository != self.repository {
            let (theirs, ours) = (signed.op.repository, self.repository);
            fail!(WrongRepository, "the operation is for repository {theirs}, and this is {ours}");
        }
        ogv_core::Features::default().admits(&signed.op)?;
        let is_known = || live.view.catalog().name(signed.op.author).is_some();
        if !is_known() {
            Box::pin(self.keys.learn(live, is_known)).await?;
        }
        let (key, granted_at) = live.view.catalog().authorise(&signed)?;
        let (mut needs, mut missing) = (Cut::from_iter([granted_at]), Vec::new());
        let receipts = submission.receipts.iter().map(Some).chain(std::iter::repeat(None));
        for (&parent, receipt) in signed.op.parents.iter().zip(receipts) {
            match receipt.filter(|receipt| self.receipts.accepts(parent, receipt)) {
                Some(receipt) => needs.add(receipt.position),
                None => missing.push(parent),
            }
        }
        if let Body::Tag(tag) = &signed.op.body {
            needs.join(&tag.cut.meet(&live.view.cut()));
        }
        let earlier = self.packer.take_known(&mut missing);
        Ok(Candidate { signed, edits, key, needs, earlier, missing })
    }

    /// What the index has of `ops`, at `token` or later. A shard that cannot be reached leaves its operations missing,
    /// and a lone one that meanwhile comes to this node is not waited for.
    async fn look_up(&self, ops: Vec<OpId>, token: &Token) -> BTreeMap<OpId, Located> {
        self.vitals.look_ups.add(ops.len());
        let arrival = if let [only] = ops[..] { Some(self.packer.arrival(only)) } else { None };
        let located = tokio::select! {
            biased;
            Some(_) = OptionFuture::from(arrival) => Vec::new(),
            located = timeout(PARENTS_WAIT, self.query.locate(&ops, token, false)) => located.unwrap_or_default(),
        };
        ops.into_iter().zip(located).filter_map(|(op, found)| Some((op, found.ok()??))).collect()
    }

    async fn save(&self, live: &LiveView, mut candidate: Candidate, own: &BTreeSet<OpId>) -> Result<Ack> {
        if !candidate.missing.is_empty() {
            Box::pin(self.await_parents(live, &mut candidate, own)).await;
        }
        if !candidate.missing.is_empty() {
            return Err(candidate.refusal());
        }
        let Candidate { signed, edits, key, needs, earlier, .. } = candidate;
        let seen = live.reach(&needs).await?;
        let (op, is_staged) = (signed.id, matches!(signed.op.body, Body::Staged(_)));
        let is_chunk = matches!(signed.op.body, Body::Chunk(_));
        let Signed { bytes, signature, .. } = signed;
        let cost = STAGING_BYTES.min(bytes.len() + edits * BYTES_PER_EDIT) as u32;
        let _room = if is_staged { Some(self.staging.acquire_many(cost).await) } else { None };
        let position: Position = self
            .packer
            .enter(Entrant {
                op,
                bytes,
                signature,
                key,
                is_staged,
                is_chunk,
                ends_pack: false,
                riders: Vec::new(),
                needs,
                seen,
                earlier,
            })
            .await?;
        if is_staged {
            live.reach(&Cut::from_iter([position])).await.ok();
        }
        let receipt = if is_staged { Receipt::unsealed(position) } else { self.receipts.issue(op, position) };
        Ok(Ack { op, receipt })
    }

    /// A parent that comes to this node wakes its children at once. One that goes elsewhere is polled for, at
    /// this view's cut: an index that has fallen behind would go on saying that it is not there.
    async fn await_parents(&self, live: &LiveView, candidate: &mut Candidate, own: &BTreeSet<OpId>) {
        let deadline = Instant::now() + PARENTS_WAIT;
        let mut pause =
            if candidate.missing.iter().all(|id| own.contains(id)) { LONGEST_PAUSE } else { FIRST_PAUSE };
        let mut next_poll = Instant::now() + pause;
        while Instant::now() < deadline {
            let arrivals: Vec<_> =
                candidate.missing.iter().take(4).map(|&id| self.packer.arrival(id)).collect();
            candidate.earlier.extend(self.packer.take_known(&mut candidate.missing));
            if candidate.missing.is_empty() {
                return;
            }
            if timeout_at(next_poll, select_all(arrivals)).await.is_err() {
                let token = live.view.now().map(|now| now.token).unwrap_or_default();
                candidate.take_located(&self.look_up(candidate.missing.clone(), &token).await);
                pause = LONGEST_PAUSE.min(2 * pause);
                next_poll = Instant::now() + pause;
            }
        }
    }
}
