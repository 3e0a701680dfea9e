//! The main job: sign a change, have it acknowledged, and read back what became of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::Ack;
use ogv_core::{Body, FileId, Grant, Hash, PublicKey, Result};
use ogv_edit::{About, Draft, Sealed};
use rustc_hash::FxHashMap;

use crate::outbox::Unconfirmed;
use crate::plan::Notes;
use crate::{Client, Landed, Parcel, Plan, Staged, wrong_reply};

/// The last acknowledged operation of a session, and the files that it changed.
pub(crate) type Previous = Option<(Ack, BTreeSet<FileId>)>;

impl Client {
    /// The time, `message` and this client's labels.
    pub fn about(&self, message: &str) -> About {
        let (stamp, labels) = (self.cluster().now(), (*self.labels).clone());
        About { stamp, message: message.into(), labels, ..About::default() }
    }

    /// Lands a [`Plan`] or a [`Draft`], and reads back its outcome. An empty message stands for the plan's own.
    ///
    /// After `NotConfirmed` the client keeps the signed bytes: call [`Client::resend`], and do not make the
    /// change again. The next `land` does so first.
    pub async fn land(&self, plan: impl Into<Plan>, message: &str) -> Result<Landed> {
        self.unless_sent(None, self.land_plan(plan.into(), message, None)).await
    }

    pub(crate) async fn land_plan(
        &self,
        mut plan: Plan,
        message: &str,
        request: Option<Hash>,
    ) -> Result<Landed> {
        if let Some(refusal) = self.refresh(&mut plan).await? {
            return Ok(refusal);
        }
        self.send_kept(Unconfirmed { parcel: Arc::new(self.sign(plan, message)?), request }).await
    }

    /// Signs a plan as it is, for a caller that keeps the bytes and gives them to [`Client::deliver`].
    /// If it is stale by then, it is held.
    pub fn sign(&self, plan: impl Into<Plan>, message: &str) -> Result<Parcel> {
        let Plan { mut draft, summary, reads_lines, staged, sweeps, .. } = plan.into();
        let mut about = self.about(if message.is_empty() { &summary } else { message });
        // If both change one file, the draft's view may be the older, and must not borrow its depth.
        if let Some((ack, files)) = &*self.session.previous.lock() {
            about.after.extend((!files.iter().any(|&file| draft.changes(file))).then_some(*ack));
        }
        let account = std::mem::take(&mut draft.account);
        let sealed = match &staged[..] {
            [] => draft.seal(self.signer(), &about)?,
            _ => {
                let last =
                    (!draft.is_empty()).then(|| draft.seal_staged(self.signer(), &about)).transpose()?;
                let mut stages = last.map(|it| it.stages).unwrap_or_default();
                let parts = stages.last().into_iter().flatten().map(|part| part.signed.id);
                let publish = self.signer().publish(parts.chain(staged.iter().map(|it| it.op)), &about)?;
                let op = publish.signed.id;
                stages.push(vec![publish]);
                Sealed { op, stages }
            }
        };
        Ok(Parcel { sealed, notes: Notes { account, reads_lines, staged, sweeps } })
    }

    /// The operations of [`Client::sign`].
    pub fn seal(&self, plan: impl Into<Plan>, message: &str) -> Result<Sealed> {
        Ok(self.sign(plan, message)?.sealed)
    }

    /// Saves a part of a change outside the tree. It counts once a plan that lists it in `staged` lands.
    pub async fn stage(&self, draft: Draft) -> Result<Vec<Staged>> {
        let sealed = draft.seal_staged(self.signer(), &self.about(""))?;
        self.send(&sealed).await?;
        let parts = sealed.operations().filter(|signed| !signed.op.edits().is_empty());
        Ok(parts
            .map(|part| Staged { op: part.id, files: crate::outcome::files_of(part).collect() })
            .collect())
    }

    /// Lands a signed change, and reads back its outcome. After a retryable error, call it again.
    pub async fn deliver(&self, parcel: &Parcel) -> Result<Landed> {
        self.deliver_with(&parcel.sealed, &parcel.notes).await
    }

    /// As [`Client::deliver`].
    pub async fn land_sealed(&self, sealed: &Sealed) -> Result<Landed> {
        self.deliver_with(sealed, &Notes::default()).await
    }

    async fn deliver_with(&self, sealed: &Sealed, notes: &Notes) -> Result<Landed> {
        let ack = self.send(sealed).await?;
        let files = sealed.operations().last().map(|last| last.op.files(last.id)).unwrap_or_default();
        *self.session.previous.lock() = Some((ack, files));
        let unread =
            || Landed { op: sealed.op, token: self.live().token(), saved: true, ..Landed::default() };
        Ok(self.live().read_back(sealed, notes).await.unwrap_or_else(|_| unread()))
    }

    /// Saves a sealed draft stage by stage, and gives the acknowledgement of [`Sealed::op`].
    pub async fn send(&self, sealed: &Sealed) -> Result<Ack> {
        let mut receipts = FxHashMap::default();
        for stage in &sealed.stages {
            let submissions = stage.iter().map(|outgoing| {
                let mut submission = outgoing.submission();
                for (receipt, parent) in submission.receipts.iter_mut().zip(&outgoing.signed.op.parents) {
                    *receipt = receipts.get(parent).copied().unwrap_or(*receipt);
                }
                submission
            });
            let acks = self.submit_unordered(submissions.collect()).await?;
            receipts.extend(acks.into_iter().map(|ack| (ack.op, ack.receipt)));
        }
        Ok(Ack { op: sealed.op, receipt: *receipts.get(&sealed.op).ok_or_else(wrong_reply)? })
    }

    /// Binds a key to a name. The new key's client needs no token to start.
    pub async fn grant(&self, grant: Grant) -> Result<Ack> {
        self.write(Body::Grant(grant)).await
    }

    /// Stops a key's new reads and writes. What it wrote stays.
    pub async fn revoke(&self, key: PublicKey) -> Result<Ack> {
        self.write(Body::Revoke(key)).await
    }

    pub(crate) async fn write(&self, body: Body) -> Result<Ack> {
        let outgoing = self.signer().sign(body, &self.about(""))?;
        Ok(self.submit(vec![outgoing.submission()]).await?[0])
    }
}
