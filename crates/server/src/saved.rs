//! A note in the node's folder that its replica groups have saved something.
//!
//! Empty disks look like a new cluster, and so do volumes that are not mounted yet. The note is not on those disks. It
//! names one saved pack of each group, which the store then misses like any other.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ogv_core::{Cut, Layout, Token};
use ogv_node::Node;
use serde::{Deserialize, Serialize};

use crate::files;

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

/// Writes the note when a group saves its first pack, or the pack that it names is given up.
pub async fn keep(node: Arc<Node>, folder: PathBuf, mut kept: Cut) {
    loop {
        let packs = node.next_proof_of_saving(&kept).await;
        let token = Token { cluster: node.layout().layout.cluster, packs: packs.clone() };
        let (path, note) = (folder.join(FILE), Note { token: token.to_string() });
        match ogv_disk::blocking(move || files::write_toml(&path, &note)).await {
            Ok(()) => kept = packs,
            Err(cause) => {
                tracing::warn!(cause = format!("{cause:#}"), "empty disks would be taken for a new cluster");
                tokio::time::sleep(RETRY).await;
            }
        }
    }
}
