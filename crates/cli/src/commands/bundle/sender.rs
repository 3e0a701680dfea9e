//! Sends operations that were saved once, in another cluster or in packs that are given up.

use std::collections::HashSet;

use anyhow::{Context as _, Result};
use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::{IfStale, ImportTerms, Saving, Submission};
use ogv_core::{Body, Code, Grant, OpId, Pack, Signed, fail};

use crate::output;

const BATCH_OPERATIONS: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
/// A node saves a batch's packs one after another, and all must be saved before the call times out.
const BATCH_PACKS: usize = 32;

/// Takes operations parents first, and sends them in batches. They arrive as they were: no node holds an edit of them.
pub struct Sender<'a> {
    client: &'a Client,
    overrides_rules: bool,
    /// The rules that do not bind it, as it brings them.
    pub own_rules: Vec<OpId>,
    batch: Vec<Signed>,
    bytes: usize,
    /// The places in the batch after which a pack must end.
    pack_ends: Vec<u32>,
    /// Tags whose names are taken.
    refused: HashSet<OpId>,
    /// The operations that follow from those.
    pub orphans: HashSet<OpId>,
}

impl<'a> Sender<'a> {
    /// With `overrides_rules`, what it sends may change protected paths.
    pub async fn new(client: &'a Client, overrides_rules: bool) -> Result<Self> {
        if !client.welcome().await?.caller.grant.admin {
            fail!(Forbidden, "only an admin may bring in history"; "use an admin's key");
        }
        let (own_rules, batch, bytes, pack_ends, refused, orphans) = Default::default();
        Ok(Self { client, overrides_rules, own_rules, batch, bytes, pack_ends, refused, orphans })
    }

    /// Whether `op` was added, and cannot be saved.
    pub fn has_left_out(&self, op: &OpId) -> bool {
        self.refused.contains(op) || self.orphans.contains(op)
    }

    pub async fn add(&mut self, signed: Signed) -> Result<()> {
        if signed.op.parents.iter().chain([&signed.op.author]).any(|op| self.has_left_out(op)) {
            self.orphans.insert(signed.id);
            return Ok(());
        }
        // A key can act, or be revoked, only once its grant is saved.
        let is_revoked = |grant: &Grant| signed.op.body == Body::Revoke(grant.key);
        let awaits_grant =
            self.batch.iter().any(|it| it.id == signed.op.author || it.op.grant().is_some_and(is_revoked));
        let is_full = self.batch.len() >= BATCH_OPERATIONS
            || self.bytes >= BATCH_BYTES
            || self.pack_ends.len() >= BATCH_PACKS;
        if awaits_grant || is_full {
            self.flush().await?;
        }
        // What follows depends on these, or may have to be left out with them.
        let ends_batch = matches!(signed.op.body, Body::Tag(_) | Body::Level(_));
        self.bytes += signed.bytes.len();
        self.batch.push(signed);
        if ends_batch { self.flush().await } else { Ok(()) }
    }

    /// Call it at the end of each pack. A cut can only end with one, and cuts say what the tree was at an operation or
    /// a time, what an author had seen, and what people have done since a commit from Git.
    pub fn end_pack(&mut self) {
        self.pack_ends.extend(self.batch.len().checked_sub(1).map(|last| last as u32));
        self.pack_ends.dedup();
    }

    pub async fn flush(&mut self) -> Result<()> {
        let pack_ends = std::mem::take(&mut self.pack_ends);
        let answers = self.save(self.batch.iter(), pack_ends).await;
        self.bytes = 0;
        for (Signed { id, op, .. }, answer) in self.batch.drain(..).zip(answers) {
            match answer {
                Err(refusal) if refusal.code == Code::Invalid && matches!(op.body, Body::Tag(_)) => {
                    output::hint(format!("left out: {}", refusal.message));
                    self.refused.insert(id);
                }
                answer => {
                    answer.with_context(|| format!("the import stopped at operation {}", id.short()))?
                }
            }
        }
        Ok(())
    }

    /// Fails if a rule would stop any of these. It saves none.
    pub async fn try_rules(&self, packs: impl Iterator<Item = ogv_core::Result<Pack>>) -> Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for pack in packs {
            for op in pack?.ops {
                if batch.len() >= BATCH_OPERATIONS || bytes >= BATCH_BYTES {
                    self.try_batch(std::mem::take(&mut batch)).await?;
                    bytes = 0;
                }
                bytes += op.len();
                batch.push(op);
            }
        }
        self.try_batch(batch).await
    }

    async fn try_batch(&self, batch: Vec<Bytes>) -> Result<()> {
        let answers = self.client.save(self.saving(batch.iter().cloned(), true)).await;
        for (op, answer) in batch.into_iter().zip(answers) {
            if let Err(refusal) = answer {
                let id = Signed::decode(op)?.id.short();
                return Err(refusal).context(format!("nothing is imported, because of operation {id}"));
            }
        }
        Ok(())
    }

    fn saving(&self, operations: impl Iterator<Item = Bytes>, is_trial: bool) -> Saving {
        Saving {
            ops: operations.map(|op| Submission { op, receipts: Vec::new() }).collect(),
            if_stale: IfStale::Ignore,
            overrides_rules: self.overrides_rules,
            terms: Some(Box::new(ImportTerms::History { own_rules: self.own_rules.clone(), is_trial })),
            ..Saving::default()
        }
    }

    /// Sends these now, ahead of the batch.
    pub async fn save(
        &self,
        operations: impl Iterator<Item = &Signed>,
        pack_ends: Vec<u32>,
    ) -> Vec<ogv_core::Result<()>> {
        let saving = self.saving(operations.map(|signed| signed.bytes.clone()), false);
        let answers = self.client.save(Saving { pack_ends, ..saving }).await;
        answers.into_iter().map(|answer| answer.map(drop)).collect()
    }
}
