//! The nodes, and operations made by hand.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ogv_core::api::*;
use ogv_core::*;
use ogv_disk::MemoryDisk;
use ogv_net::{Connection, Network};
use ogv_node::{Config, Node, Tuning, node_grant};
use ogv_transport::{Client, Options};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const EPOCH: u64 = 1_000_000_000;

/// An address is a node's number.
#[derive(Clone)]
struct Wire {
    nodes: Arc<Mutex<Vec<Arc<Node>>>>,
    is_for_peers: bool,
}

impl Network for Wire {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let ((near, far), is_for_peers) = (Connection::pair([0; 32]), self.is_for_peers);
        let node = self.nodes.lock().get(address.parse::<usize>().unwrap()).cloned();
        Box::pin(async move {
            let node = node.ok_or_else(|| error!(Unavailable, "nothing listens there"))?;
            tokio::spawn(async move {
                if is_for_peers { node.serve_peer(far).await } else { node.serve_client(far).await }
            });
            Ok(near)
        })
    }
}

pub struct Cluster {
    pub nodes: Vec<Arc<Node>>,
    pub admin: Client,
}

impl Cluster {
    pub async fn at(level: Level) -> Self {
        Self::with_clocks(level, [0; 3]).await
    }

    /// Each node's clock is so many milliseconds fast.
    pub async fn with_clocks(level: Level, leads: [u64; 3]) -> Self {
        let (key, began) = (SecretKey::from_seed([1; 32]), Instant::now());
        let genesis = Operation::genesis_at(level, key.public(), "ada", 0, 0).sign(&key).unwrap();
        let grant = Operation::new(genesis.id, genesis.id, 0, Body::Grant(node_grant(&[0; 32])), &[]);
        let hosts = (0..3).map(|n| (format!("n{n}"), format!("r{n}"), n.to_string()));
        let layout = Layout::plan(ClusterId(1), genesis.bytes, Placement::Global, hosts).sign(&key);
        let wire = Wire { nodes: Arc::default(), is_for_peers: true };
        for (id, lead) in (0..).zip(leads) {
            let node = Node::start(Config {
                is_new_disk: true,
                memory: None,
                id: NodeId(id.into()),
                layout: layout.clone(),
                secret: [0; 32],
                grant: Some(grant.clone().sign(&key).unwrap().bytes),
                disk: Arc::new(MemoryDisk::new(0)),
                network: Arc::new(wire.clone()),
                seed: [id; 32],
                clock: Arc::new(move || EPOCH + lead + began.elapsed().as_millis() as u64),
                tuning: Tuning::default(),
                gauges: Arc::new(Vec::new),
            });
            let node = node.await.unwrap();
            wire.nodes.lock().push(node);
        }
        let nodes = wire.nodes.lock().clone();
        while nodes.iter().any(|node| node.status().health != Health::Ready) {
            sleep(Duration::from_millis(20)).await;
        }
        let options = Options {
            clock: Arc::new(move || began.elapsed().as_millis() as u64),
            seed: 1,
            ..Options::default()
        };
        let network = Arc::new(Wire { is_for_peers: false, ..wire });
        Self { nodes, admin: Client::connect(network, &["0".into()], key, options).await.unwrap() }
    }

    pub async fn agent(&self, name: &str) -> Client {
        self.limited(name, None).await
    }

    pub async fn limited(&self, name: &str, limits: Option<Limits>) -> Client {
        let (key, grant) = agent_grant(name);
        let body = limits.map_or(Body::Grant(grant.clone()), |limits| Body::LimitedGrant(grant, limits));
        let agent = self.admin.cluster().client_for(key, land(&self.admin, body).await.unwrap().op);
        agent.observe(&self.admin.token()).unwrap();
        agent
    }

    /// Makes a file of three lines, and reads it.
    pub async fn file(&self, path: &str) -> FileView {
        land(&self.admin, Body::Edits(vec![creation(path)])).await.unwrap();
        self.admin.read_path(path).await.unwrap()
    }

    pub async fn text(&self, path: &str) -> String {
        self.admin.latest().await.unwrap();
        String::from_utf8(self.admin.cat(path).await.unwrap().into()).unwrap()
    }

    pub async fn operations(&self) -> u64 {
        self.admin.latest().await.unwrap();
        self.admin.digest().await.unwrap().0.operations
    }
}

pub fn agent_grant(name: &str) -> (SecretKey, Grant) {
    let key = SecretKey::from_seed(Hash::of(name.as_bytes()).0);
    let grant = Grant { key: key.public(), name: name.into(), kind: Kind::Agent, admin: false, vouch: false };
    (key, grant)
}

pub fn creation(path: &str) -> Edit {
    let (entry, content) = (Entry { path: path.into(), mode: Mode::File }, Piece::Text("a\nb\nc\n".into()));
    Edit::Create { entry, content: Some(content), terms: Terms::default() }
}

/// Replaces the second line that `file` was made with.
pub fn rewrite(file: &FileView, line: &str) -> Edit {
    let spends = vec![Span { edit: file.file.0, start: 1, count: 2 }];
    let hunks = vec![Hunk { spends, lines: vec![Piece::Text(format!("{line}\n").into())] }];
    Edit::Content {
        file: file.file.0,
        hunks,
        settles: Vec::new(),
        keeps: Vec::new(),
        terms: Terms::default(),
    }
}

pub fn operation(client: &Client, body: Body) -> Operation {
    let op =
        Operation::new(client.cluster().repository(), client.author(), client.cluster().now(), body, &[]);
    op.at_level(Level(client.level() as u8))
}

pub fn sign(client: &Client, body: Body) -> Signed {
    operation(client, body).sign(client.key()).unwrap()
}

pub fn saving(signed: &Signed) -> Saving {
    vec![Submission { op: signed.bytes.clone(), receipts: Vec::new() }].into()
}

pub async fn send(client: &Client, signed: &Signed) -> Result<Ack> {
    client.submit_each(saving(signed).ops).await.remove(0)
}

pub async fn land(client: &Client, body: Body) -> Result<Ack> {
    send(client, &sign(client, body)).await
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(outcome: Result<T>, code: Code, words: &str) {
    let error = outcome.unwrap_err();
    assert!(error.code == code && error.to_string().contains(words), "{error:?}");
}
