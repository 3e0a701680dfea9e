//! An admin's calls about lost packs: giving them up, and reading what was given up with them and is still on disk.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use ogv_core::api::{Call, IfStale, Reply, Request, Response, Stored};
use ogv_core::{Cut, Layout, OpId, Pack, Position, PublicKey, Receipt, Result, StreamId, Token, fail};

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

    /// Until a rescue has ended, the view lacks work that is not lost, and revocations with it. So only its admin may read
    /// and save history. One who was an admin at the vote may take over, by a change of layout.
    pub(super) fn check_not_closed(&self, key: PublicKey, call: &Call) -> Result<()> {
        let Some(rescuer) = self.peers.topology().rescuer else { return Ok(()) };
        let is_allowed = match call {
            Call::Welcome | Call::Status | Call::SetLayout(_) => {
                self.peers.topology().layout().rescuers().contains(&key)
            }
            Call::Save(saving) => key == rescuer && saving.if_stale == IfStale::Ignore,
            Call::Acknowledged | Call::Everything => false,
            _ => key == rescuer,
        };
        if !is_allowed {
            fail!(
                Unavailable,
                "the cluster is closed while the work after a loss is saved again";
                "wait, or have an admin run `ogv cluster accept-loss --yes` to its end"
            );
        }
        Ok(())
    }

    /// A rescuer was an admin at the vote, but that grant may be among what has to be saved again. Until then it has
    /// the rights of the first admin.
    pub(super) fn as_rescuer(&self, live: &LiveView, key: PublicKey, found: Result<OpId>) -> Result<OpId> {
        let is_admin = |&id: &OpId| live.view.catalog().author(id).is_some_and(|it| it.grant.admin);
        let topology = self.peers.topology();
        let is_rescuer = topology.rescuer.is_some() && topology.layout().rescuers().contains(&key);
        match is_rescuer && !found.as_ref().is_ok_and(is_admin) {
            true => Ok(self.query.genesis.id),
            false => found,
        }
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
                Reply::Packs(self.stranded_packs(*stream, packs.clone()).await?)
            }
            Call::KeptGrants => {
                let stored = |op| Stored { op, receipt: Receipt::default() };
                Reply::Operations(self.duties.kept_grants().await?.into_iter().map(stored).collect())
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
        self.feeds.before_loss().await?;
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
