//! Calls between nodes. Whoever holds the cluster's certificate is trusted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use ogv_core::api::Request;
use ogv_core::{
    Code, Cut, Error, FileId, NodeId, OpId, Position, PublicKey, Result, ShardSet, SignedLayout, Token,
    codec, fail, limits,
};
use ogv_net::{Connection, Link, Network, hedged};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Node;
use crate::cluster::status::Counter;
use crate::cluster::topology::Topology;
use crate::feed::source::FeedRequest;
use crate::read::gather::Question;

/// The silence after which a call that may take long anywhere is also sent elsewhere.
pub const SLOW_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A link to or from a follower, or for bulk, is closed when it has had no call for this long.
const IDLE_TIME: Duration = Duration::from_secs(20);

/// Each is answered with a `Result` of what its handler in [`Node::handle`] returns.
#[derive(Serialize, Deserialize)]
pub enum PeerCall {
    Store(Bytes),
    Feed(FeedRequest),
    /// The same packs, whole.
    Packs(FeedRequest),
    /// How far a stand-in has got.
    Borrowed,
    /// A client's request, which may be passed on `hops` more times.
    Answer {
        key: PublicKey,
        request: Request,
        hops: u8,
    },
    Locate {
        ops: Vec<OpId>,
        token: Token,
        exact: bool,
    },
    Find {
        first: OpId,
        last: OpId,
        token: Token,
    },
    Fetch(Vec<(OpId, Position)>),
    Summarise(Vec<(OpId, Position)>),
    Contents {
        files: Vec<FileId>,
        token: Token,
    },
    Part {
        shards: ShardSet,
        token: Token,
        question: Question,
    },
    Frontier,
    Serves(ShardSet),
    Audited {
        shards: ShardSet,
        fault: Option<String>,
    },
    Status,
    GetLayout,
    PutLayout(Box<SignedLayout>),
    Relay {
        shards: ShardSet,
        cut: Cut,
    },
    Latest,
}

/// Each has its own connection, so that votes never queue behind megabytes of history.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Usual,
    Bulk,
}

pub struct Peers {
    me: NodeId,
    network: Arc<dyn Network>,
    topology: RwLock<Arc<Topology>>,
    /// Each with the time of its last call.
    links: Mutex<BTreeMap<(NodeId, Lane), (Link, Instant)>>,
    /// The bytes of calls and answers that went to other nodes.
    pub sent_bytes: Counter,
    /// The quickest answer so far from each region.
    round_trips: RwLock<BTreeMap<String, Duration>>,
}

impl Peers {
    pub fn new(me: NodeId, network: Arc<dyn Network>, topology: Topology) -> Self {
        Self {
            me,
            network,
            topology: RwLock::new(Arc::new(topology)),
            links: Mutex::default(),
            sent_bytes: Counter::default(),
            round_trips: RwLock::default(),
        }
    }

    pub fn topology(&self) -> Arc<Topology> {
        self.topology.read().clone()
    }

    pub fn set_topology(&self, topology: Arc<Topology>) {
        let mut links = self.links.lock();
        links.retain(|(id, _), (link, _)| link.address() == topology.layout().node(*id).address);
        *self.topology.write() = topology;
    }

    pub fn close_idle_links(&self) {
        let topology = self.topology();
        let is_kept = |id| !topology.is_follower(self.me) && !topology.is_follower(id);
        self.links.lock().retain(|&(id, lane), (_, used)| {
            (lane == Lane::Usual && is_kept(id)) || used.elapsed() < IDLE_TIME
        });
    }

    /// Whether `node` has calls to answer, and has sent not even a heartbeat.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.links.lock().get(&(node, Lane::Usual)).is_some_and(|(link, _)| link.is_silent())
    }

    /// For how long, across attempts to connect.
    pub fn silence(&self, node: NodeId) -> Option<Duration> {
        self.links.lock().get(&(node, Lane::Usual))?.0.silence()
    }

    pub fn note_round_trip(&self, node: NodeId, time: Duration) {
        let region = self.topology().layout().node(node).region.clone();
        self.round_trips.write().entry(region).and_modify(|least| *least = time.min(*least)).or_insert(time);
    }

    /// The quickest so far to the region of `node`.
    pub fn round_trip(&self, node: NodeId) -> Option<Duration> {
        self.round_trips.read().get(&self.topology().layout().node(node).region).copied()
    }

    /// `route`, with the other regions in the order of their distance.
    pub fn by_distance(&self, route: &[NodeId]) -> Vec<NodeId> {
        let (topology, mut route) = (self.topology(), route.to_vec());
        route.sort_by_cached_key(|&id| {
            (!topology.is_near(id)).then(|| self.round_trip(id).unwrap_or(Duration::MAX))
        });
        route
    }

    fn send<T: DeserializeOwned>(
        &self,
        to: NodeId,
        lane: Lane,
        call: &PeerCall,
    ) -> impl Future<Output = Result<T>> + use<T> {
        let connect = || Link::new(self.network.clone(), &self.topology().layout().node(to).address);
        let now = Instant::now();
        let (link, _) = self
            .links
            .lock()
            .entry((to, lane))
            .and_modify(|it| it.1 = now)
            .or_insert_with(|| (connect(), now))
            .clone();
        let message = codec::encode(&(self.me, to, call));
        self.sent_bytes.add(message.len());
        async move { codec::decode(&link.call(message.into()).await?)? }
    }
}

impl ogv_store::Peers for Peers {
    fn reconnect(&self, to: NodeId) {
        self.links.lock().retain(|(id, _), _| *id != to);
    }

    fn call(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        Box::pin(self.send(to, Lane::Usual, &PeerCall::Store(message)))
    }

    fn call_for_bulk(&self, to: NodeId, message: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        Box::pin(self.send(to, Lane::Bulk, &PeerCall::Store(message)))
    }
}

impl Node {
    pub async fn serve_peer(self: &Arc<Self>, connection: Connection) {
        let _open = self.vitals.peer_connections.open();
        ogv_net::serve(connection, |message| {
            let (peers, answer) = (self.peers.clone(), self.clone().handle_message(message));
            answer.inspect(move |answer| peers.sent_bytes.add(answer.len()))
        })
        .await;
    }

    fn handle_message(self: Arc<Self>, message: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            match codec::decode::<(NodeId, NodeId, PeerCall)>(&message) {
                Ok((from, to, call)) if to == self.id => self.handle(from, call).await,
                Ok(_) => reply::<()>(Err(Error::new(Code::Unavailable, "another node has this address now"))),
                Err(error) => reply::<()>(Err(error)),
            }
        })
    }

    async fn handle(self: &Arc<Self>, from: NodeId, call: PeerCall) -> Bytes {
        match call {
            PeerCall::Store(message) => reply(self.store.handle(from, message).await),
            PeerCall::Feed(request) => reply(self.feed(request).await),
            PeerCall::Packs(request) => reply(self.whole_packs(&request).await.map(|(packs, _)| packs)),
            PeerCall::Borrowed => reply(Ok(self.stand_in.known())),
            PeerCall::Answer { key, request, hops } => {
                reply(Box::pin(self.answer_for_peer(key, request, hops)).await)
            }
            PeerCall::Locate { ops, token, exact } => reply(self.locate_here(ops, &token, exact).await),
            PeerCall::Find { first, last, token } => reply(self.find_here(first, last, &token).await),
            PeerCall::Fetch(wanted) => reply(self.fetch_here(wanted).await),
            PeerCall::Summarise(wanted) => reply(self.summarise_here(wanted).await),
            PeerCall::Contents { files, token } => reply(self.contents_here(files, &token).await),
            PeerCall::Part { shards, token, question } => {
                reply(self.part_here(shards, &token, question).await)
            }
            PeerCall::Relay { shards, cut } => reply(self.relay(from, shards, cut).await),
            PeerCall::Frontier => reply(Ok(self.frontier_here())),
            PeerCall::Latest => reply(Ok(self.latest_for_follower().await)),
            PeerCall::Serves(shards) => reply(self.views.exactly(shards).map(drop)),
            PeerCall::Audited { shards, fault } => reply(self.audited(shards, fault)),
            PeerCall::Status => reply(Ok(self.status())),
            PeerCall::GetLayout => reply(Ok(self.layout())),
            PeerCall::PutLayout(layout) => reply(self.adopt(*layout).await),
        }
    }

    /// Calls one node, which may be this one.
    pub(crate) async fn call<T: DeserializeOwned>(
        self: &Arc<Self>,
        to: NodeId,
        call: &PeerCall,
    ) -> Result<T> {
        self.call_in(Lane::Usual, to, call).await
    }

    pub(crate) async fn call_in<T: DeserializeOwned>(
        self: &Arc<Self>,
        lane: Lane,
        to: NodeId,
        call: &PeerCall,
    ) -> Result<T> {
        if to == self.id {
            return codec::decode(&self.clone().handle_message(codec::encode(&(to, to, call)).into()).await)?;
        }
        self.peers.send(to, lane, call).await
    }

    pub(crate) async fn call_within<T: DeserializeOwned>(
        self: &Arc<Self>,
        limit: Duration,
        to: NodeId,
        call: &PeerCall,
    ) -> Result<T> {
        match tokio::time::timeout(limit, self.call(to, call)).await {
            Ok(answer) => answer,
            Err(_) => fail!(Unavailable, "node {} did not answer in time; try again", to.0),
        }
    }

    /// Calls the nodes of `route` in turn, the next after a retryable error or `delay` of silence.
    pub(crate) async fn call_any<T: DeserializeOwned>(
        self: &Arc<Self>,
        route: &[NodeId],
        delay: Duration,
        call: &PeerCall,
    ) -> Result<T> {
        hedged(self.peers.by_distance(route), delay, |to| self.call(to, call)).await
    }
}

pub fn reply<T: Serialize>(answer: Result<T>) -> Bytes {
    // Growing the buffer would take longer than measuring first.
    let bytes = codec::append(&answer, Vec::with_capacity(codec::size(&answer)));
    // One that does not fit a frame would close a connection that other calls are using.
    if bytes.len() > limits::FRAME_BYTES - 8 {
        let message = format!("the answer has {} bytes, too many for one message; ask for less", bytes.len());
        return reply::<()>(Err(Error::new(Code::TooLarge, message)));
    }
    bytes.into()
}
