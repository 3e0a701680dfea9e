//! What must happen before a tag or a revocation is saved.

use ogv_core::{Body, Result, Signed};

use super::batch::{Admission, Batch};
use super::tagging::Reserved;
use crate::feed::Wait;

impl Admission {
    /// A call with a tag waits for those of its name that are being saved here, and learns of those that other nodes have saved.
    pub(super) async fn begin_tagging(&self, batch: &Batch<'_>) -> Option<Reserved<'_>> {
        let tags = Vec::from_iter(batch.ops.values().filter_map(|it| match &it.op.body {
            Body::Tag(tag) => Some((tag.name.clone(), it.id)),
            _ => None,
        }));
        tags.first()?;
        let waiting = async {
            let turn = self.tagging.reserve(tags).await;
            batch.live.reach(&self.feeds.latest(Wait::Briefly).await.cut).await.ok();
            turn
        };
        Some(Box::pin(waiting).await)
    }

    /// The first admin has signed the nodes' grant, which would be refused once that key is revoked.
    pub(super) async fn keep_nodes_granted(&self, batch: &Batch<'_>, signed: &Signed) -> Result<()> {
        if let Body::Revoke(revoked) = signed.op.body
            && batch.live.view.catalog().author(self.repository).is_some_and(|it| it.grant.key == revoked)
        {
            Box::pin(self.checker.signer.save_spare_grant(batch.live)).await?;
        }
        Ok(())
    }
}
