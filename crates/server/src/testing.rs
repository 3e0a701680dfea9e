//! A whole repository inside a test's own process.

use anyhow::Result;
use ogv_core::{Placement, SecretKey};
use tempfile::TempDir;

use crate::{ClusterDir, Config, Founding, Host, Origin, Runner, Server};

/// One node, with real TLS and a temporary directory. Its admin is called `admin`.
pub struct TestServer {
    pub url: String,
    pub admin: SecretKey,
    pub server: Server,
    pub dir: TempDir,
}

impl TestServer {
    pub async fn start() -> Result<Self> {
        Self::found(Origin::New("admin".into()), SecretKey::from_seed(rand::random())).await
    }

    pub async fn found(origin: Origin, admin: SecretKey) -> Result<Self> {
        let (dir, hosts) = (tempfile::tempdir()?, Host::local(1, &Host::regions(1), None)?);
        let name = hosts[0].name.clone();
        let founding = Founding {
            origin,
            key: admin.clone(),
            placement: Placement::Global,
            outlive: Default::default(),
            hosts,
            runner: Runner::Here,
        };
        let cluster = ClusterDir::found(dir.path(), founding).await?;
        let server = Server::start(Config::load(&cluster.folder(&name))?).await?;
        server.serving().await;
        Ok(Self { url: server.url.to_string(), admin, server, dir })
    }
}
