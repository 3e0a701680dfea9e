//! Chains an import's operations, and sends one batch while the next is being made.

use ogv_client::Client;
use ogv_core::api::Ack;
use ogv_core::{Body, OpId, Receipt, Result};
use ogv_edit::{About, Draft, Outgoing, Sealed, Signer};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

/// A stretch that is larger than this goes in several batches.
const BATCH_BYTES: usize = 8 << 20;
/// A receipt only spares the node a look-up, so old ones may be forgotten.
const RECEIPTS: usize = 1 << 19;

pub(super) struct Outbox {
    client: Client,
    pub signer: Signer,
    /// The operations that the next one follows.
    heads: Vec<OpId>,
    signed: u64,
    batch: Vec<Outgoing>,
    batch_bytes: usize,
    in_flight: Option<JoinHandle<Result<Vec<Ack>>>>,
    receipts: FxHashMap<OpId, Receipt>,
}

impl Outbox {
    pub fn new(client: &Client, heads: Vec<OpId>) -> Self {
        Self {
            client: client.clone(),
            signer: client.signer().clone(),
            heads,
            signed: 0,
            batch: Vec::new(),
            batch_bytes: 0,
            in_flight: None,
            receipts: FxHashMap::default(),
        }
    }

    /// How many operations it has been given.
    pub fn signed(&self) -> u64 {
        self.signed
    }

    /// Signs a draft to follow all so far. A commit that changes no file still has its message and author.
    pub fn seal(
        &self,
        draft: Draft,
        about: &About,
        seal: fn(Draft, &Signer, &About) -> Result<Sealed>,
    ) -> Result<Sealed> {
        let about = self.following(about);
        if draft.is_empty() {
            return self.signer.sign(Body::Edits(Vec::new()), &about).map(alone);
        }
        seal(draft, &self.signer, &about)
    }

    pub async fn follow(&mut self, sealed: Sealed) -> Result<()> {
        self.heads = self.stage(sealed).await?;
        Ok(())
    }

    /// Queues operations that follow none of the others. The next one follows them too.
    pub async fn beside(&mut self, sealed: Sealed) -> Result<()> {
        let last = self.stage(sealed).await?;
        self.heads.extend(last);
        Ok(())
    }

    /// Queues operations, and returns those of the last stage.
    pub async fn stage(&mut self, sealed: Sealed) -> Result<Vec<OpId>> {
        let last = sealed.stages.last().into_iter().flatten().map(|outgoing| outgoing.signed.id).collect();
        for outgoing in sealed.stages.into_iter().flatten() {
            if self.batch_bytes > BATCH_BYTES {
                self.send().await?;
            }
            self.signed += 1;
            self.batch_bytes += outgoing.signed.bytes.len();
            self.batch.push(outgoing);
        }
        Ok(last)
    }

    pub async fn publish(&mut self, parts: Vec<OpId>, about: &About) -> Result<()> {
        self.follow(alone(self.signer.publish(parts, &self.following(about))?)).await
    }

    /// Sends what is queued, once the batch before it is acknowledged.
    pub async fn send(&mut self) -> Result<()> {
        self.wait().await?;
        let (client, mut batch) = (self.client.clone(), std::mem::take(&mut self.batch));
        self.batch_bytes = 0;
        for Outgoing { signed, receipts } in &mut batch {
            for (parent, receipt) in signed.op.parents.iter().zip(receipts) {
                *receipt = self.receipts.get(parent).copied().unwrap_or(*receipt);
            }
        }
        if !batch.is_empty() {
            let batch = batch.iter().map(Outgoing::submission).collect();
            self.in_flight = Some(tokio::spawn(async move { client.submit(batch).await }));
        }
        Ok(())
    }

    /// Waits for what has been sent.
    pub async fn wait(&mut self) -> Result<()> {
        let Some(sending) = self.in_flight.take() else { return Ok(()) };
        let acks = sending.await.expect("sending does not panic")?;
        if self.receipts.len() > RECEIPTS {
            self.receipts.clear();
        }
        self.receipts.extend(acks.into_iter().map(|ack| (ack.op, ack.receipt)));
        Ok(())
    }

    pub async fn drain(&mut self) -> Result<()> {
        self.send().await?;
        self.wait().await
    }

    fn following(&self, about: &About) -> About {
        let after = self.heads.iter().map(|&op| Ack { op, receipt: Receipt::default() }).collect();
        About { after, ..about.clone() }
    }
}

fn alone(outgoing: Outgoing) -> Sealed {
    Sealed { op: outgoing.signed.id, stages: vec![vec![outgoing]] }
}
