//! Where an operation's parents are stored.

use ogv_core::{Body, Position, Purpose, Receipt, Result, Signed};

use super::batch::{Admission, Batch, Candidate};
use crate::ingest::packer::{bad_signature, missing_parents};
use crate::ingest::parents::{Parents, built_on_loss};
use crate::ingest::staleness::Finding;

impl Admission {
    /// The packs that an operation rests on, as far as its receipts show, and the parents that are still to be found.
    pub(super) fn place_parents(
        &self,
        batch: &Batch<'_>,
        signed: &Signed,
        receipts: &[Receipt],
        granted_at: Position,
    ) -> Result<Parents> {
        let op = &signed.op;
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
            match batch.is_import() {
                // The packs that it names may be another cluster's.
                true => parents.needs.join(&cut.meet(&batch.live.view.cut())),
                false if self.feeds.losses.void_in(cut).is_some() => return Err(built_on_loss(signed.id)),
                false => parents.needs.join(cut),
            }
        }
        parents.earlier = self.packer.take_known(&mut parents.missing);
        Ok(parents)
    }

    /// Waits a while for the parents that are missing, and refuses the operation if one still is.
    pub(super) async fn await_parents(&self, batch: &Batch<'_>, candidate: &mut Candidate) -> Result<()> {
        let Candidate { signed, parents, key, finding, .. } = candidate;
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
        Ok(())
    }
}
