//! Real nodes in memory, on a clock that skips every wait.

use std::future::Future;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ogv_core::api::{
    Call, Envelope, Frame, Health, IfStale, Proof, Reply, Request, Response, Saved, Saving, Submission,
};
use ogv_core::{
    Body, ClusterId, Code, Error, Layout, NodeId, OpId, Operation, Placement, Receipt, Result, SecretKey,
    Signature, Signed, Token,
};
use ogv_disk::MemoryDisk;
use ogv_net::{Connection, Network, Receiver, Sender};
use ogv_node::{Config, Node, Tuning};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

pub static ADMIN: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([1; 32]));
pub static GENESIS: LazyLock<Signed> =
    LazyLock::new(|| Operation::genesis(ADMIN.public(), "admin", 0, 0).sign(&ADMIN).unwrap());

/// Runs `work` on a runtime of its own, and fails if it waits for ever.
pub fn simulate<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(async { timeout(Duration::from_secs(3600), work).await.expect("it hangs") })
}

pub fn sign(stamp: u64, body: Body, others: &[OpId]) -> Result<Signed> {
    Operation::new(GENESIS.id, GENESIS.id, stamp, body, others).sign(&ADMIN)
}

/// Says that they have just been checked, as any key may, so that the node holds none of them.
pub fn unchecked(ops: Vec<Submission>) -> Call {
    Call::Save(Saving { ops, checked_ms_ago: Some(0), if_stale: IfStale::Hold, ..Saving::default() })
}

/// A request in the admin's name, with this for its proof.
pub fn frame(proof: Signature, request: Request) -> Frame {
    let (approach, is_repeat, avoid) = Default::default();
    Frame(
        Envelope { key: ADMIN.public(), proof: Proof::Signature(proof), approach, is_repeat, avoid },
        request.into(),
    )
}

pub fn layout(nodes: usize) -> Layout {
    let nodes = (0..nodes).map(|node| (format!("n{node}"), format!("r{}", node % 3), node.to_string()));
    Layout::plan(ClusterId(1), GENESIS.bytes.clone(), Placement::Global, nodes)
}

/// As a network, it is the one between its nodes. An address is a node's number.
#[derive(Clone, Default)]
pub struct Cluster {
    nodes: Arc<Mutex<Vec<Arc<Node>>>>,
    /// All that nodes have sent on connections that they made, and on those that they accepted.
    pub asked: Overheard,
    pub answered: Overheard,
}

type Overheard = Arc<Mutex<Vec<Bytes>>>;

impl Network for Cluster {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let Some(node) = address.parse().ok().and_then(|at: usize| self.nodes.lock().get(at).cloned()) else {
            return Box::pin(async { Err(Error::new(Code::Unavailable, "nothing listens there")) });
        };
        let ((caller, tap), (onward, callee)) = (Connection::pair([0; 32]), Connection::pair([0; 32]));
        let (to_caller, from_caller) = tap.split();
        let (to_callee, from_callee) = onward.split();
        tokio::spawn(async move { node.serve_peer(callee).await });
        tokio::spawn(relay(from_caller, to_callee, self.asked.clone()));
        tokio::spawn(relay(from_callee, to_caller, self.answered.clone()));
        Box::pin(async { Ok(caller) })
    }
}

async fn relay(mut from: Receiver, mut to: Sender, overheard: Overheard) {
    while let Some(message) = from.recv().await {
        overheard.lock().push(message.clone());
        if to.send(message).await.is_err() {
            break;
        }
    }
}

/// The network of a node's clients.
pub struct Door(pub Arc<Node>);

impl Network for Door {
    fn connect(&self, _: &str) -> BoxFuture<'static, Result<Connection>> {
        let ((near, far), node) = (Connection::pair([0; 32]), self.0.clone());
        tokio::spawn(async move { node.serve_client(far).await });
        Box::pin(async { Ok(near) })
    }
}

/// Keeps the nodes, which refer to their network, from outliving it.
pub struct Running(pub Cluster);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.nodes.lock().clear();
    }
}

impl Running {
    pub async fn new(nodes: usize) -> Self {
        let running = Self::on(&Vec::from_iter((0..nodes).map(|_| MemoryDisk::new(0))), 0).await.unwrap();
        while (0..nodes).any(|node| running.node(node).status().health != Health::Ready) {
            sleep(Duration::from_millis(20)).await;
        }
        running
    }

    /// Starts a node on each disk. `start` must differ from that of earlier starts on them.
    pub async fn on(disks: &[MemoryDisk], start: u8) -> Result<Self> {
        let (running, layout) = (Self(Cluster::default()), layout(disks.len()).sign(&ADMIN));
        let (first, grant) =
            (Signed::decode(layout.layout.genesis.clone()).unwrap().id, ogv_node::node_grant(&[0; 32]));
        let grant = Operation::new(first, first, 0, Body::Grant(grant), &[]).sign(&ADMIN).unwrap().bytes;
        for (id, disk) in (0..).zip(disks) {
            let (commit_interval, audit_interval) = (Duration::from_secs(1), Duration::from_secs(2));
            let node = Node::start(Config {
                is_new_disk: true,
                memory: None,
                id: NodeId(id.into()),
                layout: layout.clone(),
                secret: [0; 32],
                grant: Some(grant.clone()),
                disk: Arc::new(disk.clone()),
                network: Arc::new(running.0.clone()),
                seed: [id + 16 * start; 32],
                clock: Arc::new(|| 0),
                tuning: Tuning {
                    checkpoint_patches: 2,
                    commit_interval,
                    audit_interval,
                    ..Tuning::default()
                },
                gauges: Arc::new(Vec::new),
            });
            let node = node.await?;
            running.0.nodes.lock().push(node);
        }
        Ok(running)
    }

    pub fn node(&self, number: usize) -> Arc<Node> {
        self.0.nodes.lock()[number].clone()
    }

    /// Asks the first node, as the admin.
    pub async fn ask(&self, token: &Token, call: Call) -> Result<Response> {
        self.node(0).answer(ADMIN.public(), Request { token: token.clone(), exact: false, call }).await
    }

    /// Saves an operation, and gives a token for it.
    pub async fn save(&self, signed: &Signed) -> Result<Token> {
        Ok(self.submit(signed, Vec::new()).await?.0)
    }

    pub async fn submit(&self, signed: &Signed, receipts: Vec<Receipt>) -> Result<(Token, Receipt)> {
        let call = unchecked(vec![Submission { op: signed.bytes.clone(), receipts }]);
        let Response { token, reply: Reply::Save(mut outcomes) } = self.ask(&Token::default(), call).await?
        else {
            panic!("a submission is answered as one");
        };
        let Saved::Acked(ack) = outcomes.remove(0)? else { panic!("what is not checked is not stale") };
        Ok((token, ack.receipt))
    }

    pub async fn save_all(&self, ops: &[Signed]) -> Token {
        let mut token = Token::default();
        for signed in ops {
            token = self.save(signed).await.unwrap();
        }
        token
    }
}
