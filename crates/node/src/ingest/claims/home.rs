//! Any two rivals must meet somewhere. With `regional` placement that is the home region, which saves every claim and step.
//!
//! Only a seat drives, so that it and a witness are not both down while their group has its majority.

use std::hash::BuildHasher;

use ogv_core::api::{Call, Reply, Request, Response, Saved, Saving, no_home};
use ogv_core::{
    Body, Code, Cut, Edit, Error, Group, Layout, NodeId, Operation, PublicKey, Result, Token, error,
};
use rustc_hash::FxBuildHasher;
use tokio::time::{Instant, sleep};

use super::tuning::{DRIVING, HOME_LOST, WITNESS_PAUSE};
use super::{Claims, reach};
use crate::cluster::PeerCall;
use crate::feed::Wait;
use crate::views::LiveView;

/// Whether a group may have saved an attempt or a step: it is of the home, or of a region that was the home before.
fn has_claims(layout: &Layout, group: usize) -> bool {
    let is_left = |it: &Group| it.seats.iter().any(|&seat| !layout.node(seat).is_removed());
    let was_home = |it: &Group| layout.homes().any(|home| layout.node(it.seats[0]).region == home);
    layout.groups.get(group).is_none_or(|it| was_home(it) && is_left(it))
}

/// Whether only the home may save an operation. A move or a delete with no claim could split a change that lands there.
pub fn is_for_home(op: &Operation) -> bool {
    let renames = |edit: &Edit| matches!(edit, Edit::Name { change: Some(_), .. });
    matches!(op.body, Body::Claim(_) | Body::Step { .. })
        || !op.is_claimed() && op.edits().iter().any(renames)
}

impl Claims {
    /// Brings the view to a cut with every attempt and step that has been acknowledged, and all else that is in reach.
    /// With `everywhere`, no group may be out of reach.
    pub async fn look(&self, live: &LiveView, everywhere: bool) -> Result<()> {
        let (topology, began) = (self.query.peers.topology(), Instant::now());
        let layout = topology.layout();
        if everywhere || layout.home().is_none() {
            let latest = self.feeds.latest(Wait::ForRivals).await;
            latest.require_complete().map_err(|cause| Error { code: Code::NoMajority, ..cause })?;
            return reach(live, &latest.cut).await;
        }
        loop {
            let latest = self.feeds.latest(Wait::InReach).await;
            if latest.unheard.is_empty() {
                latest.require_complete()?;
                return reach(live, &latest.cut).await;
            }
            if !latest.unheard.iter().any(|&group| has_claims(layout, group)) {
                // Another region's pack may rest on that of a third, which is cut off from here.
                live.reach(&latest.cut).await.ok();
                let is_own = |stream| layout.group_of(stream).is_none_or(|group| has_claims(layout, group));
                return reach(live, &Cut::from_iter(latest.cut.iter().filter(|last| is_own(last.stream))))
                    .await;
            }
            if began.elapsed() > HOME_LOST {
                return Err(no_home());
            }
            sleep(WITNESS_PAUSE).await;
        }
    }

    async fn is_home_lost(&self, layout: &Layout) -> bool {
        let lacks_one = |unheard: Vec<usize>| unheard.into_iter().any(|group| has_claims(layout, group));
        // This node may only have stood still, or just started.
        lacks_one(self.feeds.unheard_for(HOME_LOST))
            && lacks_one(self.feeds.latest(Wait::Briefly).await.unheard)
    }

    /// The answer to a call with something [for the home](is_for_home), unless this node is to save it. Any region is the
    /// home with `global` placement.
    pub async fn pass_home(
        &self,
        key: PublicKey,
        (saving, may_drive): (&Saving, bool),
        token: &Token,
    ) -> Result<Option<Response>> {
        let (peers, topology) = (&self.query.peers, self.query.peers.topology());
        let layout = topology.layout();
        if let Some(home) = layout.home() {
            let (hubs, began) = (layout.hubs(home), Instant::now());
            // A claim that is sent into a partition stays unconfirmed until the heal, whereas one that is not sent is refused.
            while hubs.iter().all(|&hub| peers.has_stopped(hub))
                && began.elapsed() < HOME_LOST
                && !self.is_home_lost(layout).await
            {
                sleep(WITNESS_PAUSE).await;
            }
            if self.is_home_lost(layout).await {
                let reply = Reply::Save(vec![Ok(Saved::NoHome); saving.ops.len()]);
                return Ok(Some(Response { token: token.clone(), reply }));
            }
        }
        let is_at_home = layout.is_at_home(peers.me);
        if is_at_home && (!may_drive || layout.takes_writes(peers.me)) {
            return Ok(None);
        }
        let seats = layout.groups.iter().filter(|it| !it.retired).flat_map(|it| it.seats.iter().copied());
        // It goes to one only, as the sender must know how many copies there are. Keys are spread over the seats.
        let rank = |seat: NodeId| {
            (
                peers.is_down(seat),
                !topology.is_near(seat),
                peers.round_trip(seat),
                FxBuildHasher.hash_one((key.0, seat.0)),
            )
        };
        let hub = seats
            .filter(|&seat| layout.is_at_home(seat))
            .min_by_key(|&seat| rank(seat))
            .expect("the home has a seat");
        let request = Request { token: token.clone(), exact: false, call: Call::Save(saving.clone()) };
        let call = PeerCall::Answer { key, request, hops: 0 };
        let answer = tokio::select! {
            biased;
            answer = peers.call(hub, &call) => answer,
            () = peers.overdue(hub, 4 * DRIVING) => Err(error!(Unavailable, "node {} has stopped answering", layout.node(hub).name)),
        };
        answer.map(Some).map_err(|cause| match cause.code {
            Code::Unavailable if !is_at_home => {
                error!(NoMajority, "the home region did not take the claim: {}", cause.message; "try again")
            }
            _ => cause,
        })
    }
}
