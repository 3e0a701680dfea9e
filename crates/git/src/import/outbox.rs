//! Chains an import's operations, and sends one batch while the next is being made.

use ogv_client::Client;
use ogv_core::api::{Ack, ImportTerms, Saved, Saving};
use ogv_core::{
    Body, Edit, Error, FileId, Held, Level, OpId, Receipt, Result, Signed, Token, TrackKind, error, limits,
};
use ogv_edit::{About, Draft, Outgoing, Sealed, Signer};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::record;

/// A stretch that is larger than this goes in several batches.
const BATCH_BYTES: usize = 8 << 20;
/// Once a batch has this many operations, it waits for the one before it.
const BATCH_OPERATIONS: usize = limits::SUBMISSIONS / 4;
/// A receipt only spares the node a look-up, so old ones may be forgotten.
const RECEIPTS: usize = 1 << 19;
const RETRACTED_AT_ONCE: usize = 4096;

pub(super) struct Outbox {
    client: Client,
    /// What imports had brought when this one began, and what it has saved. Anything more is another import's.
    known: Token,
    pub signer: Signer,
    pub level: Level,
    /// An import passes every note, as its paths are those of Git.
    pub notes: ogv_core::NoteSet,
    /// The operations that the next one follows.
    heads: Vec<OpId>,
    signed: u64,
    batch: Vec<Outgoing>,
    batch_bytes: usize,
    /// The places in the batch after which a pack must end.
    pack_ends: Vec<u32>,
    /// Those that are not sent yet. See [`ImportTerms::Series`].
    retractions: Vec<OpId>,
    in_flight: Option<JoinHandle<Result<Vec<Saved>>>>,
    receipts: FxHashMap<OpId, Receipt>,
}

impl Outbox {
    pub fn new(client: &Client, known: Token, heads: Vec<OpId>) -> Self {
        Self {
            client: client.clone(),
            known,
            signer: client.signer().clone(),
            level: Level::SUPPORTED,
            notes: Default::default(),
            heads,
            signed: 0,
            batch: Vec::new(),
            batch_bytes: 0,
            pack_ends: Vec::new(),
            retractions: Vec::new(),
            in_flight: None,
            receipts: FxHashMap::default(),
        }
    }

    /// How many operations it has been given.
    pub fn signed(&self) -> u64 {
        self.signed
    }

    /// Whether this is one of the last operations that it has saved.
    pub fn has_saved(&self, op: OpId) -> bool {
        self.receipts.contains_key(&op)
    }

    pub fn at_level(&self, about: About) -> About {
        About { level: self.level, ..about }
    }

    /// Signs a draft to follow all so far. A commit that changes no file still has its message and author.
    pub fn seal(
        &self,
        mut draft: Draft,
        about: &About,
        seal: fn(Draft, &Signer, &About) -> Result<Sealed>,
    ) -> Result<Sealed> {
        let about = self.following(about);
        if draft.is_empty() {
            return self.signer.sign(Body::Edits(Vec::new()), &about).map(alone);
        }
        unclaim(&mut draft);
        draft.pass(&self.notes);
        seal(draft, &self.signer, &about)
    }

    pub async fn follow(&mut self, sealed: Sealed) -> Result<()> {
        self.heads = self.stage(sealed).await?;
        Ok(())
    }

    /// Takes some of its own edits out of the tree, as if they had never been made.
    pub async fn retract(&mut self, edits: &[Held], about: &About) -> Result<()> {
        let drop = |&Held { file: FileId(file), track, edit }: &Held| {
            let (settles, (keeps, terms)) = (vec![edit], Default::default());
            match track {
                TrackKind::Content => Edit::Content { file, hunks: Vec::new(), settles, keeps, terms },
                TrackKind::Name => Edit::Name { file, change: None, settles, keeps, terms },
            }
        };
        for some in edits.chunks(RETRACTED_AT_ONCE) {
            let signed =
                self.signer.sign(Body::Edits(some.iter().map(drop).collect()), &self.following(about))?;
            self.retractions.push(signed.signed.id);
            self.follow(alone(signed)).await?;
        }
        Ok(())
    }

    /// Queues operations that follow none of the others. The next one follows them too.
    pub async fn beside(&mut self, sealed: Sealed) -> Result<()> {
        let last = self.stage(sealed).await?;
        self.heads.extend(last);
        Ok(())
    }

    /// Queues an operation that none follows, unless it refers to it.
    pub async fn aside(&mut self, body: Body, about: &About) -> Result<Signed> {
        let outgoing = self.signer.sign(body, about)?;
        let signed = outgoing.signed.clone();
        self.stage(alone(outgoing)).await.map(|_| signed)
    }

    /// Queues operations, and returns those of the last stage.
    pub async fn stage(&mut self, sealed: Sealed) -> Result<Vec<OpId>> {
        let last = sealed.stages.last().into_iter().flatten().map(|outgoing| outgoing.signed.id).collect();
        for outgoing in sealed.stages.into_iter().flatten() {
            // A node checks its parts apart from the rest of their batch, blind to the paths that either frees.
            let goes_alone = matches!(outgoing.signed.op.body, Body::Publish(_));
            if goes_alone || self.batch_bytes > BATCH_BYTES || self.batch.len() == limits::SUBMISSIONS {
                self.send().await?;
            }
            self.signed += 1;
            self.batch_bytes += outgoing.signed.bytes.len();
            self.batch.push(outgoing);
            if goes_alone {
                self.send().await?;
            }
        }
        Ok(last)
    }

    pub async fn publish(&mut self, parts: Vec<OpId>, about: &About) -> Result<()> {
        self.follow(alone(self.signer.publish(parts, &self.following(about))?)).await
    }

    /// Gives what has been queued a token of its own. It goes at once if nothing else is on its way.
    pub async fn end_pack(&mut self) -> Result<()> {
        self.pack_ends.extend(self.batch.len().checked_sub(1).map(|last| last as u32));
        let is_full = self.batch.len() >= BATCH_OPERATIONS || self.batch_bytes > BATCH_BYTES / 2;
        if is_full || self.in_flight.as_ref().is_none_or(JoinHandle::is_finished) {
            self.send().await?;
        }
        Ok(())
    }

    /// Sends what is queued, once the batch before it is acknowledged.
    async fn send(&mut self) -> Result<()> {
        let (client, mut batch) = (self.client.clone(), std::mem::take(&mut self.batch));
        let pack_ends = std::mem::take(&mut self.pack_ends);
        self.batch_bytes = 0;
        self.wait().await?;
        for Outgoing { signed, receipts } in &mut batch {
            for (parent, receipt) in signed.op.parents.iter().zip(receipts) {
                *receipt = self.receipts.get(parent).copied().unwrap_or(*receipt);
            }
        }
        if !batch.is_empty() {
            let own = Vec::from_iter(batch.iter().map(|it| it.signed.id));
            let retractions = self.retractions.extract_if(.., |op| own.contains(op)).collect();
            let series = ImportTerms::Series {
                label: record::label_import(),
                since: self.known.clone(),
                own,
                retractions,
            };
            // The node compares each edit with the tree, and holds one that would displace someone's.
            let saving = Saving {
                ops: batch.iter().map(Outgoing::submission).collect(),
                pack_ends,
                terms: Some(Box::new(series)),
                ..Saving::default()
            };
            self.in_flight =
                Some(tokio::spawn(async move { client.save(saving).await.into_iter().collect() }));
        }
        Ok(())
    }

    async fn wait(&mut self) -> Result<()> {
        let Some(sending) = self.in_flight.take() else { return Ok(()) };
        let saved = sending.await.expect("sending does not panic")?;
        if saved.iter().any(|it| matches!(it, Saved::Stale(_))) {
            return Err(another_import());
        }
        if self.receipts.len() > RECEIPTS {
            self.receipts.clear();
        }
        for ack in saved.iter().map(Saved::acked) {
            let Ack { op, receipt } = ack?;
            self.receipts.insert(op, receipt);
            self.known.packs.add(receipt.position);
        }
        Ok(())
    }

    /// Waits until every whole stretch is saved, and leaves the rest queued.
    pub async fn settle(&mut self) -> Result<()> {
        let rest = self.batch.split_off(self.pack_ends.last().map_or(0, |&last| last as usize + 1));
        self.drain().await?;
        (self.batch_bytes, self.batch) = (rest.iter().map(|it| it.signed.bytes.len()).sum(), rest);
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

pub(super) fn another_import() -> Error {
    error!(Unavailable, "another import is running, and the two would contend"; "try again when it ends")
}

/// A claim would take several round trips for each commit, and would land after the commit's own pack.
pub(super) fn unclaim(draft: &mut Draft) {
    (draft.claiming.each_file, draft.claiming.is_import) = (true, true);
}

fn alone(outgoing: Outgoing) -> Sealed {
    Sealed { op: outgoing.signed.id, stages: vec![vec![outgoing]] }
}
