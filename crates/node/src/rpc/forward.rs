//! Passes on a call that this node cannot answer.

use std::collections::BTreeMap;

use ogv_core::api::{Aim, Call, Pace, Reply, Request, Response, Target};
use ogv_core::{Code, Error, NodeId, RepoPath, Result, Shard};
use ogv_net::HEDGE_DELAY;

use crate::cluster::{PeerCall, SLOW_HEDGE_DELAY};
use crate::rpc::Service;
use crate::rpc::answer::Caller;

/// How many other nodes of each region are tried for a call that this one cannot answer.
const FORWARDS: usize = 3;

impl Service {
    pub(super) async fn forward(&self, caller: Caller, mut request: Request, own: Error) -> Result<Response> {
        if own.code == Code::Unavailable && self.would_fail_anywhere(&request.call) {
            return Err(own);
        }
        let Caller { key, hops, avoid } = caller;
        let ((mut route, is_aimed), topology) = (self.route_for(&request), self.peers.topology());
        let mut tried = BTreeMap::new();
        route.retain(|&id| {
            let region = tried.entry(&topology.layout().node(id).region).or_insert(0);
            *region += usize::from(id != self.peers.me);
            id != self.peers.me && *region <= FORWARDS
        });
        route.retain(|&id| Some(id) != avoid);
        let is_quick = request.call.aim().1 <= Pace::Quick || request.call.submissions().is_some();
        if let Call::Save(saving) = &mut request.call {
            // It may go to several nodes.
            saving.note_attempt(true, 0);
        }
        let hops = if is_aimed { 0 } else { hops - 1 };
        let delay = if is_quick { HEDGE_DELAY } else { SLOW_HEDGE_DELAY };
        self.vitals.forwards.add(1);
        tracing::debug!(cause = own.message, "passing a call on");
        let mut answer: Result<Response> =
            self.peers.call_any(&route, delay, &PeerCall::Answer { key, request, hops }).await;
        match &mut answer {
            Ok(Response { reply: Reply::Welcome(welcome), .. }) => welcome.node = self.peers.me,
            Ok(Response { reply, .. }) => reply.note_other_copy(),
            Err(error) if error.code == Code::Unavailable => *error = own,
            Err(_) => {}
        }
        answer
    }

    /// Whether it is a call about all shards, of which one has no node left. Each other node would ask those in vain too.
    fn would_fail_anywhere(&self, call: &Call) -> bool {
        let topology = self.peers.topology();
        let is_down = |&id: &NodeId| id != self.peers.me && self.peers.is_down(id);
        matches!(call.aim(), (Aim::Any, Pace::Sweep))
            && self.views.any().is_ok()
            && Shard::all().any(|shard| topology.serving(shard).iter().all(is_down))
    }

    /// Who else may answer, and whether they can do so without passing it on.
    fn route_for(&self, request: &Request) -> (Vec<NodeId>, bool) {
        let topology = self.peers.topology();
        let nearest = topology.nearest.iter().copied();
        let serving = |shard| (topology.serving(shard).to_vec(), true);
        match request.call.aim().0 {
            Aim::Shard(shard) if !matches!(request.call, Call::Contents { .. } | Call::Operations { .. }) => {
                serving(shard)
            }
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
