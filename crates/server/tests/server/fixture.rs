//! A cluster in this process.

use std::sync::Arc;

use ogv_client::{Client, Landed, Options};
use ogv_core::{Entry, Grant, Kind, Mode, Placement, SecretKey};
use ogv_edit::Draft;
use ogv_net::Tls;
use ogv_server::{ClusterDir, Config, Founding, Host, Origin, Runner, Server};
use tempfile::TempDir;

use crate::http::Http;

pub struct Fixture {
    pub servers: Vec<Server>,
    pub admin: Client,
    _dir: TempDir,
}

impl Fixture {
    pub async fn start(nodes: usize, regions: usize) -> Self {
        let (dir, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([1; 32]));
        let hosts = Host::local(nodes, &Host::regions(regions), None).unwrap();
        let (origin, placement) = (Origin::New("admin".into()), Placement::Global);
        let founding = Founding {
            origin,
            key: key.clone(),
            placement,
            outlive: Default::default(),
            hosts,
            runner: Runner::Here,
        };
        let cluster = ClusterDir::found(dir.path(), founding).await.unwrap();
        let mut servers = Vec::new();
        for node in cluster.nodes() {
            servers.push(Server::start(Config::load(&cluster.folder(&node.name)).unwrap()).await.unwrap());
        }
        futures::future::join_all(servers.iter().map(Server::serving)).await;
        let url = servers[0].url.clone();
        let network = Arc::new(Tls::client(url.pin.unwrap()));
        let admin = Client::connect(network, &[url.address], key, Options::default()).await.unwrap();
        Self { servers, admin, _dir: dir }
    }

    pub async fn agent(&self, name: &str) -> Client {
        let key = SecretKey::from_seed(ogv_core::Hash::of(name.as_bytes()).0);
        let grant =
            Grant { key: key.public(), name: name.into(), kind: Kind::Agent, admin: false, vouch: false };
        self.admin.grant(grant).await.unwrap();
        let agent = self.admin.cluster().client(key).await.unwrap();
        agent.observe(&self.admin.token()).unwrap();
        agent
    }

    pub async fn http(&self, node: usize, client: &Client, protocol: &str) -> Http {
        Http::connect(&self.servers[node].url, client.signer().key.clone(), protocol).await
    }
}

pub fn entry(path: &str) -> Entry {
    Entry { path: path.into(), mode: Mode::File }
}

pub async fn create(client: &Client, path: &str, bytes: impl Into<bytes::Bytes>) -> Landed {
    let mut draft = Draft::new();
    draft.create(entry(path), bytes).unwrap();
    client.land(draft, path).await.unwrap()
}

/// Bytes that are binary and do not compress.
pub fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    rand::RngCore::fill_bytes(
        &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1),
        &mut bytes[1..],
    );
    bytes
}
