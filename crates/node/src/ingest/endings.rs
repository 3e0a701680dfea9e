//! A node's `Void` must not cross a `Publish`, however late either is saved.
//!
//! A node that means to void a claim first tells most seats of every group. One that is sent the `Publish` of a claim
//! which may have been idle first tells most seats of one group. So some seat hears of both, and warns the second.

use futures::future::join_all;
use ogv_core::{Body, Cut, OpId, Result, Step, Token, fail};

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
        let (signed, _) = self.signer.sign(self.live, Body::Step { claim, step: Step::Void }, &[]).await?;
        self.signer.vitals.voided_claims.add(1);
        self.signer.save(self.live, signed, cut.clone()).await
    }

    async fn has_ended(&self, claim: OpId, token: &Token) -> Result<bool> {
        Ok(self.query.set(claim, token).await?.is_some_and(|facts| !facts.steps.is_empty()))
    }

    /// If a `Void` may be on its way, this node saves one at once. The `Publish` then puts nothing in the tree.
    pub async fn before_publish(&self, claim: OpId, needs: &Cut) -> Result<()> {
        if !self.query.peers.ask_a_group::<bool>(&PeerCall::Publishing(claim)).await?.contains(&true) {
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
