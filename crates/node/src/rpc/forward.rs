//! Passes on a call that this node cannot answer.

use std::collections::BTreeMap;

use ogv_core::api::{Call, Reply, Request, Response, Target};
use ogv_core::{Code, Error, NodeId, PublicKey, Result, Shard};
use ogv_net::HEDGE_DELAY;

use crate::cluster::{PeerCall, SLOW_HEDGE_DELAY};
use crate::rpc::Service;

/// How many other nodes of each region are tried for a call that this one cannot answer.
const FORWARDS: usize = 3;

impl Service {
    pub(super) async fn forward(
        &self,
        key: PublicKey,
        request: Request,
        hops: u8,
        own: Error,
    ) -> Result<Response> {
        let ((mut route, is_aimed), topology) = (self.route_for(&request), self.peers.topology());
        let mut tried = BTreeMap::new();
        route.retain(|&id| {
            let region = tried.entry(&topology.layout().node(id).region).or_insert(0);
            *region += usize::from(id != self.peers.me);
            id != self.peers.me && *region <= FORWARDS
        });
        let is_quick = matches!(
            request.call,
            Call::Read { .. } | Call::Submit(_) | Call::Welcome | Call::Authors { .. }
        );
        let hops = if is_aimed { 0 } else { hops - 1 };
        let delay = if is_quick { HEDGE_DELAY } else { SLOW_HEDGE_DELAY };
        self.vitals.forwards.add(1);
        let mut answer: Result<Response> =
            self.peers.call_any(&route, delay, &PeerCall::Answer { key, request, hops }).await;
        match &mut answer {
            Ok(Response { reply: Reply::Welcome(welcome), .. }) => welcome.node = self.peers.me,
            Err(error) if error.code == Code::Unavailable => *error = own,
            _ => {}
        }
        answer
    }

    /// Who else may answer, and whether they can do so without passing it on.
    fn route_for(&self, request: &Request) -> (Vec<NodeId>, bool) {
        let topology = self.peers.topology();
        let nearest = topology.nearest.iter().copied();
        let file = |target: &Target| match target {
            Target::File(file) => Ok(*file),
            Target::Path(_) => {
                let view = &self.views.any()?.view;
                view.resolve(target, &if request.exact { view.at(&request.token)? } else { view.now()? })
            }
        };
        match &request.call {
            Call::Read { target, .. } | Call::History { target, .. } => match file(target) {
                Ok(file) => (topology.serving(Shard::of_file(file)).to_vec(), true),
                Err(_) => (nearest.collect(), false),
            },
            Call::Scan { stream, .. } | Call::Packs { stream, .. } => {
                (topology.holding_stream(*stream).map_or(Vec::new(), |route| route.to_vec()), true)
            }
            Call::Submit(_) => (nearest.filter(|&id| topology.layout().takes_writes(id)).collect(), true),
            Call::OwnDigest => (nearest.filter(|&id| topology.is_near(id)).collect(), true),
            _ => (nearest.collect(), true),
        }
    }
}
