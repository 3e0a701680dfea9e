//! Holds back an acknowledgement until a second region has the write, where most seats of some group are in one.

use futures::future::{select_ok, try_join_all};
use ogv_core::{Cut, NodeId, Result, Token, error};
use parking_lot::Mutex;

use crate::cluster::{Pact, Peers};
use crate::ingest::tuning::ABROAD_WAIT;
use crate::views::LiveView;

/// The packs of such groups that are known to be on a disk in another region.
#[derive(Default)]
pub struct Abroad(Mutex<Cut>);

impl Abroad {
    /// Waits until no region's loss could take the packs of `token`, or any that they rest on.
    pub async fn await_copies(&self, peers: &Peers, live: &LiveView, token: &Token) -> Result<()> {
        let topology = peers.topology();
        if topology.awaited_holders.iter().all(Vec::is_empty) {
            return Ok(());
        }
        live.reach(&token.packs).await?;
        let whole = live.watch(live.view.at(token))?.cut;
        let new = whole.beyond(&self.0.lock());
        let of_group = async |(group, holders): (usize, &Vec<NodeId>)| {
            let packs =
                Cut::from_iter(new.iter().filter(|it| topology.layout().group_of(it.stream) == Some(group)));
            if !holders.is_empty() && !packs.is_empty() {
                let call = Pact::Synced(packs.clone()).into();
                let asked = holders
                    .iter()
                    .map(|&holder| Box::pin(peers.call_within::<()>(ABROAD_WAIT, holder, &call)));
                select_ok(Vec::from_iter(asked)).await.map_err(|_| {
                    error!(NoMajority, "no second region has confirmed the write"; "it may still land; send it again")
                })?;
                self.0.lock().join(&packs);
            }
            Ok(())
        };
        try_join_all(Vec::from_iter(topology.awaited_holders.iter().enumerate().map(of_group)))
            .await
            .map(drop)
    }
}
