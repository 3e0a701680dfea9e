//! An admin's calls about lost packs: giving them up, and reading what was given up with them and is still on disk.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use ogv_core::api::{Call, Reply, Request, Response};
use ogv_core::{Cut, Layout, OpId, Pack, Position, Result, StreamId, Token, fail};

use crate::feed::Wait;
use crate::rpc::Service;
use crate::views::LiveView;

const ANSWER_BYTES: usize = 4 << 20;

impl Service {
    /// An alarm outlasts its cause, so every holder is asked again before `next` gives anything up.
    pub(super) async fn check_losses(&self, next: &Layout) -> Result<()> {
        let topology = self.peers.topology();
        let present = topology.layout();
        for first @ Position { stream, number } in
            next.losses().filter(|&it| !present.losses().any(|old| old == it))
        {
            if let Some(holder) = self.store.holder_of(first).await? {
                fail!(
                    Invalid,
                    "{} has pack {number} of stream {stream:?}, so nothing is given up", present.node(holder).name;
                    "wait a few seconds for the alarm to clear, and list the losses again"
                );
            }
        }
        Ok(())
    }

    pub(super) async fn answer_about_losses(
        &self,
        live: &LiveView,
        caller: OpId,
        request: &Request,
    ) -> Result<Response> {
        if !live.view.catalog().author(caller).is_some_and(|it| it.grant.admin) {
            fail!(Forbidden, "only an admin may read what is given up");
        }
        let reply = match &request.call {
            Call::StrandedPacks { stream, packs } => {
                let packs = self.stranded_packs(*stream, packs.clone()).await?;
                self.duties.signer.save_spare_grant_for(live, &packs).await?;
                Reply::Packs(packs)
            }
            _ => Reply::Cut(self.stranded(live).await?),
        };
        Ok(Response { token: Token::clone(&live.snapshot(&request.token, false).await?.token), reply })
    }

    /// The packs that stores hold. By then `live` has all of them that are not given up.
    async fn stranded(&self, live: &LiveView) -> Result<Cut> {
        let topology = self.peers.topology();
        let held = Vec::from_iter(topology.layout().groups.iter().map(|group| self.feeds.held_by(group)));
        let held = try_join_all(held).await?;
        let latest = self.feeds.latest(Wait::WhileAlive).await;
        latest.require_complete()?;
        live.reach(&latest.cut).await?;
        Ok(held.iter().flat_map(Cut::iter).collect())
    }

    async fn stranded_packs(&self, stream: StreamId, packs: Range<u64>) -> Result<Vec<Pack>> {
        if self.store.frontier().get(stream) + 1 < packs.end {
            fail!(Unavailable, "this node does not have those packs"; "ask another");
        }
        let topology = self.peers.topology();
        let is_lost =
            |number| topology.layout().losses().any(|it| it.stream == stream && it.number <= number);
        for number in packs.clone() {
            match self.store.read(stream, number..packs.end, ANSWER_BYTES).await {
                // Damage takes the rest of its run with it, and no more.
                Err(_) if is_lost(number) => {}
                found => return Ok(found?.into_iter().map(Arc::unwrap_or_clone).collect()),
            }
        }
        Ok(Vec::new())
    }
}
