//! Edits, of which a call mostly has one.

use std::sync::Arc;

use ogv_core::api::{Response, Saved};
use ogv_core::{Result, Signed};

use super::batch::{Admission, Batch};
use crate::work::boxed;

impl Admission {
    pub(super) async fn save_edits(&self, batch: &mut Batch<'_>) -> Result<Response> {
        let outcomes = self.enter_all(batch).await?;
        self.respond(batch, outcomes)
    }

    /// The same for one operation, which needs no lists and no order.
    pub(super) async fn save_lone(&self, mut batch: Batch<'_>, only: &Arc<Signed>) -> Result<Response> {
        self.await_rules(&batch).await?;
        let mut outcomes = vec![self.enter_lone(&batch, only).await];
        self.conclude(&mut batch, &mut outcomes).await;
        self.respond(&batch, outcomes)
    }

    async fn enter_lone(&self, batch: &Batch<'_>, only: &Arc<Signed>) -> Result<Saved> {
        let mut candidate = self.examine(batch, &batch.decoded[0], &batch.saving.ops[0].receipts).await?;
        // Taken before the rules are read, so those have all that is in it.
        let cut = batch.live.view.cut();
        if candidate.parents.missing.is_empty() && self.to_look_into(batch, only).is_none() {
            let needs = [&batch.token.packs, &candidate.parents.needs];
            let terms = (batch.if_stale, batch.is_checked);
            candidate.finding = self.checker.check_at_once(batch.live, only, terms, (&cut, needs))?;
        }
        if candidate.finding.is_none() {
            let mut candidates = [Ok(candidate)];
            boxed(|| self.prepare(batch, &mut candidates)).await;
            let [prepared] = candidates;
            candidate = prepared?;
        }
        self.enter(batch, candidate, batch.saving.pack_ends.contains(&0)).await
    }
}
