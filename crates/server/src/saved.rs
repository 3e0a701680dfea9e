//! A note in the node's folder that its replica groups have saved something.
//!
//! Empty disks look like a new cluster, and so do volumes that are not mounted yet. The note is not on those disks. It
//! names one saved pack of each group, which the store then misses like any other.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ogv_core::{Cut, Layout, NodeId, Token, fail};
use ogv_node::Node;
use serde::{Deserialize, Serialize};

use crate::{Config, files};

const FILE: &str = "saved.toml";
const RETRY: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Note {
    token: String,
}

/// Empty if the node has seen nothing saved in this cluster.
pub fn read(folder: &Path, layout: &Layout) -> Result<Cut> {
    let path = folder.join(FILE);
    if !path.try_exists()? {
        return Ok(Cut::default());
    }
    let token = files::read_toml::<Note>(&path)?.token.parse::<Token>();
    let token = token.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(if token.cluster == layout.cluster { token.packs } else { Cut::default() })
}

/// That a folder has no note proves nothing if it cannot take one. Its seat then starts only on a directory that is its own.
pub fn check_may_be_new(config: &Config, layout: &Layout, id: NodeId, noted: &Cut) -> Result<()> {
    let Some(group) = layout.seat_of(id) else { return Ok(()) };
    if !noted.iter().any(|it| layout.group_of(it.stream) == Some(group))
        && (!config.data.try_exists()? || files::is_blank(&config.data)?)
        && let Err(cause) = tempfile::tempfile_in(&config.folder)
    {
        let (data, folder) = (config.data.display(), config.folder.display());
        fail!(
            Invalid, "{data} is empty, and {folder} can keep no note of whether it should be: {cause}";
            "mount the node's volume; if the disk really is new, make the folder writable, or run this command once with --new-disk"
        );
    }
    Ok(())
}

/// Writes the note when a group saves its first pack, or the pack that it names is given up.
pub async fn keep(node: Arc<Node>, folder: PathBuf, mut kept: Cut) {
    loop {
        let packs = node.next_proof_of_saving(&kept).await;
        let token = Token { cluster: node.layout().layout.cluster, packs: packs.clone() };
        let (path, note) = (folder.join(FILE), Note { token: token.to_string() });
        match ogv_disk::blocking(move || files::write_toml(&path, &note)).await {
            Ok(()) => {
                node.set_noted(Some(packs.clone()));
                kept = packs;
            }
            Err(cause) => {
                node.set_noted(None);
                tracing::warn!(
                    cause = format!("{cause:#}"),
                    "this node cannot note that the cluster has saved work"
                );
                tokio::time::sleep(RETRY).await;
            }
        }
    }
}
