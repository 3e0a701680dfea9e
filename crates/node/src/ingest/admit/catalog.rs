//! What must happen around the saving of a tag, a rule or a revocation.

use ogv_core::api::Response;
use ogv_core::{Body, Cut, OpId, Position, Result, Signed, fail};

use super::batch::{Admission, Batch};
use super::tagging::Reserved;
use crate::feed::Wait;
use crate::ingest::binding::{await_binding, await_changes};
use crate::views::LiveView;

impl Admission {
    pub(super) async fn save_catalog(&self, batch: &mut Batch<'_>) -> Result<Response> {
        let (live, tagging) = (batch.live, self.begin_tagging(batch).await);
        let mut outcomes = self.enter_all(batch).await?;
        self.bind_acts(batch, &mut outcomes).await;
        for (signed, at, outcome) in Vec::from_iter(batch.acknowledged(&mut outcomes)) {
            if let Err(unbound) = self.bind(live, signed, at).await {
                *outcome = Err(unbound);
            }
        }
        let mut response = self.respond(batch, outcomes)?;
        // A rule's token has the merges that it has waited for.
        if batch.ops.values().any(|it| matches!(it.op.body, Body::Protect(_)))
            && let Ok(now) = live.view.now()
        {
            response.token.packs.join(&now.token.packs);
        }
        if tagging.is_some() {
            live.reach(&response.token.packs).await.ok();
        }
        Ok(response)
    }

    async fn bind(&self, live: &LiveView, saved: &Signed, at: Position) -> Result<()> {
        match &saved.op.body {
            Body::Tag(tag) => self.check_no_rival(live, &tag.name, saved.id).await,
            Body::Protect(rule) if !rule.paths.is_empty() => {
                let rules = live.view.now().map(|now| live.view.catalog().rules(&now)).unwrap_or_default();
                if rules.iter().any(|it| rule.repeats_a_part_of(&it.rule)) {
                    return Ok(());
                }
                await_binding(&self.peers, Cut::from_iter([at])).await?;
                await_changes(&self.query, &self.feeds, live).await
            }
            _ => Ok(()),
        }
    }

    /// A call with a tag waits for those of its name that are being saved here, and learns of those that other nodes have saved.
    /// A tag that is saved already does neither. It is sent again because its answer took too long, so the next must be quicker.
    async fn begin_tagging(&self, batch: &Batch<'_>) -> Option<Reserved<'_>> {
        let is_saved = |name, op| tags_named(batch.live, name).is_ok_and(|tags| tags.contains(&op));
        let tags = Vec::from_iter(batch.ops.values().filter_map(|it| match &it.op.body {
            Body::Tag(tag) if !is_saved(&tag.name, it.id) => Some((tag.name.clone(), it.id)),
            _ => None,
        }));
        tags.first()?;
        let turn = self.tagging.reserve(tags).await;
        batch.live.reach(&self.feeds.latest(Wait::Briefly).await.cut).await.ok();
        Some(turn)
    }

    /// Two nodes that cannot reach each other may each save a tag of one name. Both look afterwards, so one finds the other.
    async fn check_no_rival(&self, live: &LiveView, name: &str, saved: OpId) -> Result<()> {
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
