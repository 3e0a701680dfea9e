//! A cluster's directory: its certificate authority, its layout, and a folder for each node.

mod faults;
mod forcing;
mod found;
mod hosts;
mod local;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
pub(crate) use faults::Faults;
pub use found::{Founding, Origin, Runner};
pub use hosts::{Host, check_distinct};
pub use local::Running;
use ogv_core::{Grant, Hash, NodeInfo, SignedLayout, fail};
use ogv_net::{Authority, Pin, Tls, Url};
use serde::{Deserialize, Serialize};

use crate::config::{CONFIG, LAYOUT, SECRETS, Secrets};
use crate::{Config, Server, data, files, node_named};

const AUTHORITY: &str = "authority.toml";
const CERTIFICATE: &str = "ca.pem";
const NODES: &str = "nodes";
/// In a node's folder until the `cluster add` that made it has ended.
const ADDING: &str = "adding";
const DATA: &str = "data";
/// The name and the region of the node of `ogv serve`.
pub const SERVED: &str = "main";

/// All that it takes to let another node in.
#[derive(Serialize, Deserialize)]
struct Root {
    local: bool,
    secret: Hash,
    grant: Option<String>,
    authority: Authority,
}

pub struct ClusterDir {
    pub path: PathBuf,
    /// The newest that was made or seen from here.
    pub layout: SignedLayout,
    root: Root,
    pin: Pin,
}

impl ClusterDir {
    pub fn exists(path: &Path) -> bool {
        path.join(NODES).is_dir() && path.join(LAYOUT).is_file()
    }

    pub fn open(path: &Path) -> Result<Self> {
        if ![AUTHORITY, LAYOUT].iter().all(|name| path.join(name).is_file()) {
            fail!(
                NotFound,
                "{} holds no cluster; give one that `ogv cluster up` or `plan` made",
                path.display()
            );
        }
        let root: Root = files::read_secret(&path.join(AUTHORITY))?;
        let layout = files::read_layout(&path.join(LAYOUT))?;
        Ok(Self { path: path.canonicalize()?, layout, pin: root.authority.pin()?, root })
    }

    /// Those that have not been removed.
    pub fn nodes(&self) -> Vec<&NodeInfo> {
        self.layout.layout.nodes.iter().filter(|node| !node.is_removed()).collect()
    }

    /// Whether `cluster up` runs its nodes.
    pub fn is_local(&self) -> bool {
        self.root.local
    }

    /// All that one machine needs in order to be the node `name`.
    pub fn folder(&self, name: &str) -> PathBuf {
        self.path.join(NODES).join(name)
    }

    pub fn url(&self, node: &NodeInfo) -> Url {
        Url { pin: Some(self.pin), address: node.address.clone() }
    }

    /// How a client reaches the nodes' addresses.
    pub fn network(&self) -> Arc<Tls> {
        Arc::new(Tls::client(self.pin))
    }

    /// Every node's URL, with commas between them.
    pub fn urls(&self) -> String {
        // A lone node listens where its folder says. If that is a copy, the layout has the original's address.
        if let Some(Config { listen: address, .. }) = self.served_here() {
            return Url { pin: Some(self.pin), address }.to_string();
        }
        Vec::from_iter(self.nodes().iter().map(|node| self.url(node).to_string())).join(",")
    }

    /// The settings of the only node, if it runs from this directory and not from a copy on another machine.
    fn served_here(&self) -> Option<Config> {
        let [only] = self.nodes()[..] else { return None };
        let config = Config::load(&self.folder(&only.name)).ok()?;
        (only.name == SERVED || data::has_served(&config.data)).then_some(config)
    }

    /// Fails if a lone node has run from this directory and does not now. Whatever has its address is another.
    pub fn check_running(&self) -> Result<()> {
        if self.served_here().is_some_and(|it| data::has_served(&it.data) && !data::is_claimed(&it.data)) {
            fail!(Unavailable, "no server is running on the data in {}", self.path.display(); "start it first");
        }
        Ok(())
    }

    /// What an admin grants the nodes, so that they can sign their own work.
    pub fn node_grants(&self) -> impl Iterator<Item = Grant> {
        ogv_node::node_grants(&self.root.secret.0)
    }

    /// The nodes that an interrupted change has left with no folder, or on this machine, has not started and seated.
    pub fn unfinished(&self) -> Vec<Host> {
        let is_written = |node: &&NodeInfo| {
            let has = |file| self.folder(&node.name).join(file).exists();
            // One that has a share was finished by a rebalance.
            let is_being_added = has(ADDING) && node.shards.iter().next().is_none();
            has(if self.is_local() { local::LOG } else { CONFIG }) && !is_being_added
        };
        let host = |NodeInfo { name, region, address, .. }: NodeInfo| Host {
            name,
            region,
            address,
            monitor: self.is_local().then(|| "127.0.0.1:0".into()),
        };
        self.nodes().into_iter().filter(|node| !is_written(node)).cloned().map(host).collect()
    }

    /// Marks nodes of this machine as [unfinished](Self::unfinished), or takes the mark away.
    pub fn set_adding(&self, hosts: &[Host], is_adding: bool) -> Result<()> {
        for path in hosts.iter().map(|host| self.folder(&host.name).join(ADDING)) {
            let done = if is_adding { std::fs::write(&path, "") } else { std::fs::remove_file(&path) };
            done.with_context(|| format!("cannot change {}", path.display()))?;
        }
        Ok(())
    }

    /// Notes a layout that the cluster has accepted, and writes the folders of `hosts`, which it added or moved.
    pub fn adopt(&mut self, layout: SignedLayout, hosts: &[Host]) -> Result<()> {
        layout.layout.check_follows(&self.layout.layout).with_context(|| {
            let path = self.path.join(LAYOUT);
            format!(
                "the cluster's layout does not follow {}; if the cluster is right, copy a node's over it",
                path.display()
            )
        })?;
        self.layout = layout;
        for Host { name, .. } in hosts.iter().filter(|it| self.is_local() && !self.has_folder(&it.name)) {
            let layout = &self.layout.layout;
            data::call_new(&self.folder(name).join(DATA), layout, node_named(layout, name)?)?;
        }
        self.write_folders(hosts)?;
        // A machine may be set up from its folder when no address of an older layout works any more.
        for path in self.nodes().iter().map(|node| self.folder(&node.name).join(LAYOUT)) {
            if files::read_layout(&path).is_ok_and(|old| old.layout.version < self.layout.layout.version) {
                files::write_layout(&path, &self.layout)?;
            }
        }
        files::write_layout(&self.path.join(LAYOUT), &self.layout)
    }

    /// Whether the folder of the node `name` is whole.
    pub fn has_folder(&self, name: &str) -> bool {
        self.folder(name).join(CONFIG).exists()
    }

    /// Records where the only node of a repository listens, so that it comes back there.
    pub fn remember_address(server: &Server) -> Result<()> {
        let path = server.config.folder.join(CONFIG);
        let stored: Config = files::read_toml(&path)?;
        // A full disk must not stop a start.
        if stored.listen == server.url.address {
            return Ok(());
        }
        files::write_toml(&path, &Config { listen: server.url.address.clone(), ..stored })
    }

    fn write_folders(&self, hosts: &[Host]) -> Result<()> {
        for Host { name, address, monitor, .. } in hosts.iter().cloned() {
            let folder = self.folder(&name);
            files::make_private_directory(&folder)?;
            let secrets = Secrets {
                secret: self.root.secret,
                grant: self.root.grant.clone(),
                identity: self.root.authority.issue(&address)?,
            };
            files::write_toml(&folder.join(SECRETS), &secrets)?;
            files::write_layout(&folder.join(LAYOUT), &self.layout)?;
            // A node that moves keeps its other settings.
            let config = match folder.join(CONFIG).try_exists()? {
                true => {
                    let old: Config = files::read_toml(&folder.join(CONFIG))?;
                    Config { listen: address, monitor, folder, ..old }
                }
                false => Config {
                    name,
                    listen: address,
                    monitor,
                    data: DATA.into(),
                    cache_mib: None,
                    memory_mib: None,
                    local: self.root.local,
                    folder,
                },
            };
            files::write_toml(&config.folder.join(CONFIG), &config)?;
        }
        Ok(())
    }
}
