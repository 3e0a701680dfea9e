//! A cluster whose disks were put back voids the attempts that were pending on them. If a backup then brings the `Publish`
//! of one, that change had landed. A `Void` always wins, so it takes another attempt to put it in the tree again.

use std::sync::atomic::Ordering::Relaxed;

use ogv_core::{Attempt, Body, Cut, OpId, Result, Signed, Step, Token};
use tokio::time::Instant;

use super::driver::NO_SEAT;
use super::{Claims, reach};
use crate::ingest::rights::{Context, fetch};
use crate::views::LiveView;

/// How an attempt that has a `Publish` stands.
#[derive(PartialEq)]
enum Published {
    VoidedByNodes,
    /// It is in the tree, or an admin's import has taken it out.
    Settled,
}

impl Claims {
    /// Publishes a change anew if every attempt at it that has a `Publish` was voided, and only by nodes. Like all history it
    /// is saved with no trial, and the importer then holds whatever clashes.
    pub async fn land_again(&self, live: &LiveView, change: &Signed) -> Result<()> {
        let token = &live.view.now()?.token;
        let mut published = Vec::new();
        for attempt in self.query.set_alone(change.id, token).await?.into_iter().flat_map(|it| it.attempts) {
            published.extend(self.published(live, attempt, token).await?);
        }
        if published.is_empty() || published.contains(&Published::Settled) {
            return Ok(());
        }
        let (peers, signer, cut) = (&self.query.peers, &self.signer, Cut::clone(&live.view.cut()));
        let attempt = Attempt {
            change: change.id,
            author: change.op.author,
            withdraws: false,
            cluster: token.cluster,
            driver: peers.me,
            witnesses: [NO_SEAT; 2],
            nonce: self.query.store.stream().0.wrapping_add(self.signed.fetch_add(1, Relaxed)),
        };
        let attempt = signer.sign(live, Body::Claim(attempt.claim(change).into()), &[]).await?.0;
        let publish = Body::Step { claim: attempt.id, step: Step::Publish };
        let publish = signer.sign_on(live, publish, &[], cut.clone()).await?.0;
        // In one pack, so that it is never pending.
        let mut entrant = signer.entrant(live, attempt, cut).await?;
        entrant.riders.push(publish.bytes);
        reach(live, &Cut::from_iter([signer.packer.enter(entrant, Instant::now()).await?])).await
    }

    async fn published(&self, live: &LiveView, attempt: OpId, token: &Token) -> Result<Option<Published>> {
        let steps = self.query.set_alone(attempt, token).await?.map(|it| it.steps).unwrap_or_default();
        let (publishes, endings): (Vec<_>, Vec<_>) = steps.into_iter().partition(|it| it.0 == Step::Publish);
        if publishes.is_empty() {
            return Ok(None);
        }
        let mut is_by_nodes = !endings.is_empty();
        for (_, ending) in endings {
            let context = Context { live, beside: &Default::default(), token, is_import: true };
            let author = fetch(&self.query, &[ending], context).await?.remove(0).op.author;
            is_by_nodes &= live.view.catalog().node_key(author).is_some();
        }
        Ok(Some(if is_by_nodes { Published::VoidedByNodes } else { Published::Settled }))
    }
}
