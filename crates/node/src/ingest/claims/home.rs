//! Any two rivals must meet somewhere. With `regional` placement that is the home region, which saves every claim and step.
//!
//! Only a seat drives, so that it and a witness are not both down while their group has its majority.

use std::borrow::Cow;
use std::hash::BuildHasher;

use ogv_core::api::{Call, Reply, Request, Response, Saved, Saving, no_home, too_far_behind};
use ogv_core::{
    Body, Code, Cut, Edit, Error, Group, Layout, NodeId, Operation, PublicKey, Result, Token, error,
};
use ogv_store::Doubt;
use rustc_hash::FxBuildHasher;
use tokio::time::{Instant, sleep};

use super::tuning::{DRIVING, GROUP_STALLED, HOME_LOST, SEAT_REST, WITNESS_PAUSE};
use super::{Claims, reach};
use crate::cluster::{PeerCall, other_release};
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
            latest.check_doubts(Doubt::OldDisks, |group| {
                has_claims(layout, group) && !latest.unheard.contains(&group)
            })?;
            if latest.unheard.is_empty() {
                if !latest.has_heard_all() {
                    latest.require_complete()?;
                }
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
        live: &LiveView,
        key: PublicKey,
        (saving, may_drive): (&Saving, bool),
        token: &Token,
    ) -> Result<Option<Response>> {
        let (peers, topology) = (&self.query.peers, self.query.peers.topology());
        let layout = topology.layout();
        let began = Instant::now();
        let refusal = || {
            let reply = Reply::Save(vec![Ok(Saved::NoHome); saving.ops.len()]);
            Ok(Some(Response { token: token.clone(), reply }))
        };
        if let Some(home) = layout.home() {
            let hubs = layout.hubs(home);
            // A claim that is sent into a partition stays unconfirmed until the heal, whereas one that is not sent is refused.
            while hubs.iter().all(|&hub| peers.has_stopped(hub))
                && began.elapsed() < HOME_LOST
                && !self.is_home_lost(layout).await
            {
                sleep(WITNESS_PAUSE).await;
            }
            if self.is_home_lost(layout).await {
                return refusal();
            }
        } else if may_drive && self.feeds.has_stalled_group(GROUP_STALLED) {
            return refusal();
        }
        let is_at_home = layout.is_at_home(peers.me);
        if is_at_home && (!may_drive || layout.takes_writes(peers.me)) {
            return Ok(None);
        }
        let seats = layout.groups.iter().filter(|it| !it.retired).flat_map(|it| it.seats.iter().copied());
        // Keys are spread over the seats.
        let mut seats = Vec::from_iter(seats.filter(|&seat| layout.is_at_home(seat)));
        seats.sort_by_cached_key(|&seat| {
            (
                peers.is_down(seat),
                self.failed_seats.lock().get(&seat).is_some_and(|at| at.elapsed() < SEAT_REST),
                !topology.is_near(seat),
                peers.round_trip(seat),
                FxBuildHasher.hash_one((key.0, seat.0)),
            )
        });
        let ask = async |seat: NodeId, is_repeat: bool| {
            let answer = self.pass_to(seat, (key, token), saving, (is_repeat, began)).await;
            if finds_no_home(&answer) || may_go_elsewhere(&answer) {
                self.failed_seats.lock().insert(seat, Instant::now());
                return Err(answer);
            }
            Ok(answer)
        };
        // The sender knows of one copy. So a second is marked as a repeat, and its refusal does not speak for the first.
        let answer = match (ask(seats[0], false).await, seats.get(1)) {
            (Err(first), Some(&next)) if !is_all(&first, |it| it.code == Code::NotConfirmed) => {
                let may_be_saved = !finds_no_home(&first) && !is_all(&first, |it| *it == too_far_behind());
                match ask(next, may_be_saved).await {
                    Ok(second) if !is_all(&second, |_| true) => second,
                    _ if may_be_saved => first,
                    Ok(second) | Err(second) => second,
                }
            }
            (Ok(answer) | Err(answer), _) => answer,
        };
        let answer = if is_at_home { answer } else { heard_here(live, answer, saving, token).await };
        answer.map(Some).map_err(|cause| match cause.code {
            Code::Unavailable if !is_at_home => {
                error!(NoMajority, "the home region did not take the claim: {}", cause.message; "try again")
            }
            _ => cause,
        })
    }

    /// The answer to a call with a tag or with imported commits, unless this node is to save it. A node takes those one at
    /// a time, so they meet at the first that is in reach and can save them. Any before that which runs another release is
    /// named to `refused_by`.
    pub async fn pass_to_first(
        &self,
        live: &LiveView,
        (key, token): (PublicKey, &Token),
        saving: &mut Cow<'_, Saving>,
        refused_by: impl Fn(NodeId),
    ) -> Result<Option<Response>> {
        let (peers, topology, began) = (&self.query.peers, self.query.peers.topology(), Instant::now());
        let (layout, mut is_repeat) = (topology.layout(), false);
        let mut nodes = Vec::from_iter(layout.members());
        nodes.sort_by_key(|&node| (!layout.is_at_home(node), !layout.takes_writes(node)));
        for node in
            nodes.into_iter().take_while(|&node| node != peers.me).filter(|&node| !peers.has_stopped(node))
        {
            let answer = self.pass_to(node, (key, token), saving, (is_repeat, began)).await;
            if !may_go_elsewhere(&answer) {
                return heard_here(live, answer, saving, token).await.map(Some);
            } else if answer.is_err_and(|error| error == other_release()) {
                refused_by(node);
            }
            is_repeat = true;
        }
        if is_repeat {
            saving.to_mut().note_attempt(true, began.elapsed().as_millis() as u32);
        }
        Ok(None)
    }

    async fn pass_to(
        &self,
        node: NodeId,
        (key, token): (PublicKey, &Token),
        saving: &Saving,
        (is_repeat, began): (bool, Instant),
    ) -> Result<Response> {
        let (peers, mut saving) = (&self.query.peers, saving.clone());
        saving.note_attempt(is_repeat, began.elapsed().as_millis() as u32);
        let request = Request { token: token.clone(), exact: false, call: Call::Save(saving) };
        let call = PeerCall::Answer { key, request, hops: 0 };
        tokio::select! {
            biased;
            answer = peers.call(node, &call) => answer,
            () = peers.overdue(node, 4 * DRIVING) => {
                Err(error!(Unavailable, "node {} has stopped answering", peers.topology().layout().node(node).name))
            }
        }
    }
}

/// A token that is ahead of this region would stop all its client's calls here, if a partition came now.
async fn heard_here(
    live: &LiveView,
    answer: Result<Response>,
    saving: &Saving,
    token: &Token,
) -> Result<Response> {
    let response = answer?;
    if live.reach(&response.token.packs).await.is_ok() {
        return Ok(response);
    }
    let unheard =
        error!(NotConfirmed, "what another region has saved has not reached this one"; "send it again");
    Ok(Response { token: token.clone(), reply: Reply::Save(vec![Err(unheard); saving.ops.len()]) })
}

fn may_go_elsewhere(answer: &Result<Response>) -> bool {
    is_all(answer, |it| it.retryable() && it.code != Code::Overloaded)
}

fn finds_no_home(answer: &Result<Response>) -> bool {
    matches!(answer, Ok(Response { reply: Reply::Save(all), .. }) if matches!(all[..], [Ok(Saved::NoHome), ..]))
}

/// Whether a call, or each of its operations, has failed in this way.
fn is_all(answer: &Result<Response>, is_such: impl Fn(&Error) -> bool) -> bool {
    match answer {
        Ok(Response { reply: Reply::Save(all), .. }) => all.iter().all(|it| it.as_ref().is_err_and(&is_such)),
        other => other.as_ref().is_err_and(is_such),
    }
}
