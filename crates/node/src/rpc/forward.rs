//! Passes on a call that this node cannot answer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ogv_core::api::{
    Aim, Call, Pace, Query, Reply, Request, Response, Saved, Target, no_home, too_far_behind,
};
use ogv_core::{Code, Error, NodeId, RepoPath, Result, Shard, fail};
use ogv_net::HEDGE_DELAY;

use crate::cluster::{PeerCall, SLOW_HEDGE_DELAY};
use crate::rpc::Service;
use crate::rpc::answer::Caller;

/// How many other nodes of each region are tried for a call that this one cannot answer.
const FORWARDS: usize = 3;

/// Whether it is aimed at one shard, though any node answers it by asking others. A change's attempts may be in any.
fn asks_other_shards(call: &Call) -> bool {
    matches!(
        call,
        Call::Contents { .. } | Call::Operations { .. } | Call::Query(Query::Set(_) | Query::Branch(_))
    )
}

impl Service {
    pub(super) async fn forward(&self, caller: Caller, mut request: Request, own: Error) -> Result<Response> {
        let Caller { key, hops, avoid } = caller;
        let ((mut route, is_aimed), topology) = (self.route_for(&request), self.peers.topology());
        route.retain(|&id| Some(id) != avoid);
        let (all, mut tried) = (route.clone(), BTreeMap::new());
        route.retain(|&id| {
            let region = tried.entry(&topology.layout().node(id).region).or_insert(0);
            *region += usize::from(id != self.peers.me);
            id != self.peers.me && *region <= FORWARDS
        });
        // It may be only this node's link that is down, so one other tries. If that fails too, the next call goes to another.
        let is_up = |id: &NodeId| *id != self.peers.me && !self.peers.is_down(*id);
        let (turn, mut is_detour) = (self.failed_detours.load(Relaxed), false);
        let mut in_turn = |nodes: &[NodeId]| {
            is_detour = true;
            let up = Vec::from_iter(nodes.iter().copied().filter(is_up));
            up.get(turn % up.len().max(1)).copied()
        };
        let mut onward = if is_aimed { 0 } else { hops - 1 };
        if own.code == Code::Unavailable && self.lacks_a_shard_for(&request.call) {
            route = Vec::from_iter(in_turn(&all));
        } else if hops > 1
            && matches!(request.call.aim().0, Aim::Shard(_) | Aim::Mailbox(_) | Aim::Path(_))
            && !route.iter().any(is_up)
        {
            route.extend(in_turn(&topology.nearest));
            onward = 1;
        }
        let is_quick = request.call.aim().1 <= Pace::Quick || request.call.submissions().is_some();
        if let Call::Save(saving) = &mut request.call {
            // It may go to several nodes.
            saving.note_attempt(true, 0);
        }
        let delay = if is_quick { HEDGE_DELAY } else { SLOW_HEDGE_DELAY };
        self.vitals.forwards.add(1);
        tracing::debug!(cause = own.message, "passing a call on");
        let (call, may_be_saved) = (PeerCall::Answer { key, request, hops: onward }, AtomicBool::new(false));
        let note = |error: &Error| _ = may_be_saved.fetch_or(*error != too_far_behind(), Relaxed);
        let mut answer: Result<Response> = self.peers.call_any_noting(&route, delay, &call, note).await;
        if is_detour && answer.as_ref().is_err_and(|error| error.code == Code::Unavailable) {
            self.failed_detours.fetch_max(turn + 1, Relaxed);
        }
        match &mut answer {
            Ok(Response { reply: Reply::Welcome(welcome), .. }) => welcome.node = self.peers.me,
            // That says that nothing is saved, but this node or another may have passed a copy to the home.
            Ok(Response { reply: Reply::Save(all), .. }) if all.contains(&Ok(Saved::NoHome)) => {
                return Err(no_home());
            }
            Err(error) if error.code == Code::Unavailable => *error = own,
            _ => {}
        }
        if may_be_saved.into_inner() && answer.as_ref().is_err_and(|error| *error == too_far_behind()) {
            fail!(Behind, "a node lacks what the token of the write names, and another may have taken it"; "send it again");
        }
        answer
    }

    /// Whether it is a call that may need any shard, and this node reaches no node of one of them.
    fn lacks_a_shard_for(&self, call: &Call) -> bool {
        let topology = self.peers.topology();
        let is_down = |&id: &NodeId| id != self.peers.me && self.peers.is_down(id);
        (matches!(call.aim(), (Aim::Any, Pace::Sweep)) || matches!(call, Call::Query(Query::Set(_))))
            && self.views.any().is_ok()
            && Shard::all().any(|shard| topology.serving(shard).iter().all(is_down))
    }

    /// Who else may answer, and whether they can do so without passing it on.
    fn route_for(&self, request: &Request) -> (Vec<NodeId>, bool) {
        let topology = self.peers.topology();
        let nearest = topology.nearest.iter().copied();
        let serving = |shard| (topology.serving(shard).to_vec(), true);
        match request.call.aim().0 {
            Aim::Shard(shard) if !asks_other_shards(&request.call) => serving(shard),
            Aim::Mailbox(shard) => serving(shard),
            Aim::Path(path) => {
                self.shard_of(path, request).map_or_else(|_| (nearest.collect(), false), serving)
            }
            Aim::Stream(stream) => {
                (topology.holding_stream(stream).map_or(Vec::new(), |route| route.to_vec()), true)
            }
            Aim::Writer => (nearest.filter(|&id| topology.layout().takes_writes(id)).collect(), true),
            Aim::Home if matches!(request.call, Call::OwnDigest) => {
                (nearest.filter(|&id| topology.is_near(id)).collect(), true)
            }
            Aim::Any | Aim::Home | Aim::Shard(_) => (nearest.collect(), true),
        }
    }

    fn shard_of(&self, path: &RepoPath, request: &Request) -> Result<Shard> {
        let view = &self.views.any()?.view;
        let moment = if request.exact { view.at(&request.token)? } else { view.now()? };
        view.resolve(&Target::Path(path.clone()), &moment).map(Shard::of_file)
    }
}
