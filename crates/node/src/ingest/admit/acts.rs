//! Acts on branches. A close or an objection is acknowledged only once no merge can have missed it.

use ogv_core::api::{Response, Saved};
use ogv_core::branch::Act;
use ogv_core::{Body, Result};

use super::batch::{Admission, Batch};
use crate::ingest::binding::await_merges;

impl Admission {
    pub(super) async fn save_acts(&self, batch: &mut Batch<'_>) -> Result<Response> {
        let mut outcomes = self.enter_all(batch).await?;
        self.bind_acts(batch, &mut outcomes).await;
        self.respond(batch, outcomes)
    }

    pub(super) async fn bind_acts(&self, batch: &Batch<'_>, outcomes: &mut [Result<Saved>]) {
        for (signed, _, outcome) in Vec::from_iter(batch.acknowledged(outcomes)) {
            if let Body::Branch(it) = &signed.op.body
                && (matches!(it.act, Act::Close(_)) || it.act.objection().is_some())
                && let Err(unbound) = await_merges(&self.query, &self.feeds, batch.live, &it.name).await
            {
                *outcome = Err(unbound);
            }
        }
    }
}
