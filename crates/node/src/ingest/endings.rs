//! A node's `Void` must not cross a `Publish`, however late either is saved.
//!
//! A node that means to void a claim first tells most seats of every group. One that is sent the `Publish` of a claim
//! which may have been idle first tells most seats of one group. So some seat hears of both, and warns the second.

use futures::future::join_all;
use ogv_core::api::Hindrance;
use ogv_core::{Body, Cut, Driver, Group, OpId, Placement, Result, Signed, Step, Token, fail};
use ogv_view::PendingClaim;

use crate::cluster::PeerCall;
use crate::feed::{Feeds, Latest, Wait};
use crate::ingest::Signer;
use crate::query::Query;
use crate::views::LiveView;

pub struct Endings<'a> {
    pub signer: &'a Signer,
    pub query: &'a Query,
    pub feeds: &'a Feeds,
    pub live: &'a LiveView,
}

impl Endings<'_> {
    /// A complete `latest`, which the view then has. With `regional` placement, a region that is cut off does with its
    /// own groups.
    pub async fn look(&self) -> Result<Latest> {
        let (latest, topology) = (self.feeds.latest(Wait::Briefly).await, self.query.peers.topology());
        if latest.unheard.is_empty() || !latest.unheard.iter().all(|&group| topology.is_abroad(group)) {
            latest.require_complete()?;
        }
        self.live.reach(&latest.cut).await?;
        Ok(latest)
    }

    /// Voids each of `claims`, unless it has ended or is being published. The `unheard` groups are beyond a cut.
    pub async fn void(&self, mut claims: Vec<OpId>, unheard: &[usize]) -> Result<()> {
        let (topology, call) = (self.query.peers.topology(), PeerCall::Voiding(claims.clone()));
        let groups = topology.layout().groups.iter().enumerate();
        let told = groups
            .filter(|(index, group)| !group.retired && !unheard.contains(index))
            .map(|(_, group)| self.query.peers.ask_most::<Vec<OpId>>(group, &call));
        for answers in join_all(Vec::from_iter(told)).await {
            let published = answers?.concat();
            claims.retain(|claim| !published.contains(claim));
        }
        let latest = self.look().await?;
        if !latest.unheard.iter().all(|group| unheard.contains(group)) {
            latest.require_complete()?;
        }
        let now = self.live.view.now()?;
        join_all(claims.into_iter().map(|claim| self.end(claim, &now.token, &now.cut)))
            .await
            .into_iter()
            .collect()
    }

    async fn end(&self, claim: OpId, token: &Token, cut: &Cut) -> Result<()> {
        if self.has_ended(claim, token).await? {
            return Ok(());
        }
        // A claim that cannot be withdrawn must end all the same.
        if let Ok(Some(withdrawal)) = self.withdrawal(claim, token).await
            && self.signer.save(self.live, withdrawal, cut.clone()).await.is_ok()
        {
            self.signer.vitals.voided_claims.add(1);
            return Ok(());
        }
        let (signed, _) = self.signer.sign(self.live, Body::Step { claim, step: Step::Void }, &[]).await?;
        self.signer.vitals.voided_claims.add(1);
        self.signer.save(self.live, signed, cut.clone()).await
    }

    /// A change whose condition has failed leaves no conflict, as if its driver had ended it.
    async fn withdrawal(&self, claim: OpId, token: &Token) -> Result<Option<Signed>> {
        if !self.live.watch(self.live.view.is_conditional(claim))? {
            return Ok(None);
        }
        let pending = self.live.view.pending_claims().into_iter().find(|it| it.id == claim);
        let Some(PendingClaim { driver, first_renewal, .. }) = pending else { return Ok(None) };
        let has_failed = self
            .query
            .trial(claim, None, token)
            .await?
            .obstacles
            .iter()
            .any(|(_, it)| *it == Hindrance::Changed);
        Ok(match (driver, first_renewal) {
            (Driver::Node, _) if has_failed => {
                Some(self.signer.sign(self.live, Body::Step { claim, step: Step::Withdraw }, &[]).await?.0)
            }
            (Driver::Author, Some(renewal)) if has_failed => {
                let stored = self.query.operations(&[renewal], &self.live.view.at(token)?).await?;
                Signed::decode(stored[0].op.clone())?.op.signed_spare()
            }
            _ => None,
        })
    }

    async fn has_ended(&self, claim: OpId, token: &Token) -> Result<bool> {
        Ok(self.query.set(claim, token).await?.is_some_and(|facts| !facts.steps.is_empty()))
    }

    /// In a cut, the region that has saved a claim voids it if it is idle there. It would not hear of a `Publish` that
    /// another had saved just before. So this refuses that, or else gives the group that must be told of it.
    pub async fn check_region(&self, claim: OpId, token: &Token) -> Result<Option<usize>> {
        let topology = self.query.peers.topology();
        let layout = topology.layout();
        if layout.placement == Placement::Global {
            return Ok(None);
        }
        self.live.reach(&token.packs).await?;
        let found = self.query.locate(&[claim], token, false).await.remove(0)?;
        let group =
            found.and_then(|it| layout.group_of(it.position.stream)).filter(|&it| topology.is_abroad(it));
        let writes_here = |(index, group): (usize, &Group)| !group.retired && !topology.is_abroad(index);
        // One with a condition cannot be listed again, and its `Publish` takes word of every group anyway.
        if group.is_some()
            && layout.groups.iter().enumerate().any(writes_here)
            && !self.live.watch(self.live.view.is_conditional(claim))?
        {
            fail!(Unavailable, "another region has saved the claim"; "send its last step there");
        }
        Ok(group.filter(|&it| !layout.groups[it].retired))
    }

    /// If a `Void` may be on its way, this node saves one at once. The `Publish` then puts nothing in the tree.
    /// `group` is the one to tell, if not just any.
    pub async fn before_publish(&self, claim: OpId, needs: &Cut, group: Option<usize>) -> Result<()> {
        let (peers, call) = (&self.query.peers, PeerCall::Publishing(claim));
        let warnings: Vec<bool> = match group {
            Some(group) => peers.ask_most(&peers.topology().layout().groups[group], &call).await?,
            None => peers.ask_a_group(&call).await?,
        };
        if !warnings.contains(&true) {
            return Ok(());
        }
        self.live.reach(needs).await?;
        if !self.has_ended(claim, &self.live.view.now()?.token).await? {
            self.void(vec![claim], &self.look().await?.unheard).await?;
        }
        if !self.has_ended(claim, &self.live.view.now()?.token).await? {
            fail!(Behind, "the claim has been idle, and a node is about to void it"; "try again");
        }
        Ok(())
    }
}
