//! What must happen around the saving of a tag or a revocation.

use ogv_core::{Body, OpId, Result, Signed, fail};

use super::batch::{Admission, Batch};
use super::tagging::Reserved;
use crate::feed::Wait;
use crate::views::LiveView;

impl Admission {
    /// A call with a tag waits for those of its name that are being saved here, and learns of those that other nodes have saved.
    /// A tag that is saved already does neither. It is sent again because its answer took too long, so the next must be quicker.
    pub(super) async fn begin_tagging(&self, batch: &Batch<'_>) -> Option<Reserved<'_>> {
        let is_saved = |name, op| tags_named(batch.live, name).is_ok_and(|tags| tags.contains(&op));
        let tags = Vec::from_iter(batch.ops.values().filter_map(|it| match &it.op.body {
            Body::Tag(tag) if !is_saved(&tag.name, it.id) => Some((tag.name.clone(), it.id)),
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

    /// Two nodes that cannot reach each other may each save a tag of one name. Both look afterwards, so one finds the other.
    pub(super) async fn check_no_rival(&self, live: &LiveView, name: &str, saved: OpId) -> Result<()> {
        live.reach(&self.feeds.latest(Wait::WhileAlive).await.cut).await?;
        if tags_named(live, name)?.iter().any(|&op| op != saved) {
            fail!(
                Ambiguous, "the tag is saved, but so is another named {name:?}, which was made at the same time";
                "tag it again under another name"
            );
        }
        Ok(())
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

/// The first two, which are enough to show a rival.
fn tags_named(live: &LiveView, name: &str) -> Result<Vec<OpId>> {
    let now = live.watch(live.view.now())?;
    Ok(live.view.catalog().tags(Some(name), None, 2, &now).items.iter().map(|it| it.op).collect())
}
