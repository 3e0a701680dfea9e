//! A node's folder: `node.toml`, with its secrets and the layout beside it.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ogv_core::{Hash, Layout, NodeId, fail};
use ogv_net::Identity;
use serde::{Deserialize, Serialize};

use crate::files;

pub(crate) const CONFIG: &str = "node.toml";
pub(crate) const SECRETS: &str = "secrets.toml";
pub(crate) const LAYOUT: &str = "layout";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its name in the layout.
    pub name: String,
    /// `host:port`, for clients and other nodes.
    pub listen: String,
    /// `host:port`, for health and metrics over plain HTTP.
    pub monitor: Option<String>,
    /// The data directory. In the file it may be relative to the folder.
    pub data: PathBuf,
    /// Memory for reduced files, in MiB.
    pub cache_mib: Option<u32>,
    /// The most memory that the node may take, in MiB, if that is less than its machine and its limits allow.
    pub memory_mib: Option<u32>,
    /// Whether `cluster up` runs it, and may cut it off.
    #[serde(default)]
    pub local: bool,
    #[serde(skip)]
    pub folder: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Secrets {
    /// Shared by the cluster's nodes.
    pub secret: Hash,
    /// The operation that grants the nodes' key, in hexadecimal.
    pub grant: Option<String>,
    pub identity: Identity,
}

impl Config {
    /// Reads a `node.toml`, given the file or its folder.
    pub fn load(path: &Path) -> Result<Self> {
        let file = std::path::absolute(if path.is_dir() { path.join(CONFIG) } else { path.into() })?;
        let config: Self = files::read_toml(&file)?;
        let folder = file.parent().unwrap_or(&file).to_owned();
        Ok(Self { data: folder.join(&config.data), folder, ..config })
    }

    /// The bytes of the cache, and of the work in hand, for a process with this `limit`. The nodes of one host share
    /// it, unless each has been given its own.
    pub(crate) fn memory_shares(&self, limit: u64, layout: &Layout, id: NodeId) -> (u64, u64) {
        let host = |id| layout.node(id).address.rsplit_once(':').map(|(host, _)| host);
        let sharing = layout.ids().filter(|&other| host(other) == host(id)).count() as u64;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        let quarter = (cores << 30).min(limit / 4) / if self.memory_mib.is_some() { 1 } else { sharing };
        // What else a process needs does not grow with its memory, so a larger one can spare more.
        let cache = quarter + quarter.saturating_sub(1 << 30).min(quarter / 2);
        (self.cache_mib.map_or(cache, |mib| u64::from(mib) << 20), quarter)
    }
}

/// The node called `name`.
pub fn node_named(layout: &Layout, name: &str) -> Result<NodeId> {
    match layout.ids().find(|&id| layout.node(id).name == name) {
        Some(id) if layout.node(id).is_removed() => {
            fail!(
                NotFound,
                "node {name} has been removed from the cluster; its folder and data can be deleted"
            )
        }
        Some(id) => Ok(id),
        None => fail!(NotFound, "the cluster has no node {name:?}; `ogv cluster status` lists them"),
    }
}
