use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_core::Token;
use serde_json::json;

use crate::context::Context;
use crate::describe;
use crate::output::{Safe, follow, progress, warn_skipped};

/// Bring the working copy up to date, keeping every local edit
///
/// Edits are merged with what arrives. A file in which they clash is left as it is, and landing it records
/// the conflict.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv sync\n  ogv sync --discard src/main.rs")]
pub struct Args {
    /// Go at least as far as this token
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Throw away your changes to the tracked files here, and take the tree's
    #[arg(long, value_name = "PATH", num_args = 1..)]
    discard: Vec<PathBuf>,
    /// From now on, use this cluster, which was restored from a backup of the old one
    #[arg(long, value_name = "URL")]
    restored: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let after = args.after.as_deref().map(str::parse::<Token>).transpose()?;
    let discard = cx.paths(&args.discard)?;
    let mut copy = cx.working_copy().await?;
    copy.check_known(&discard)?;
    let client = match &args.restored {
        Some(url) => {
            let client = cx.connect_to(url).await?;
            copy.move_to(&client, url).await?;
            cx.follow_token(&client)?;
            client
        }
        None => cx.connect_origin().await?,
    };
    client.observe(&after.unwrap_or_default())?;
    cx.resend(&client).await?;
    let (resent, synced) = copy.sync(&client, &discard, &follow(&progress("Syncing"))).await?;
    if let Some(landed) = resent.as_ref().filter(|_| !cx.json) {
        cx.print_landed(landed)?;
    }
    warn_skipped("left as it is", &synced.left);
    let value = json!({
        "updated": synced.updated,
        "merged": Vec::from_iter(synced.merged.iter().map(ToString::to_string)),
        "left": describe::skipped(&synced.left),
        "resent": resent.map(|landed| json!({"op": landed.op, "conflicts": landed.conflicts})),
        "token": client.token().to_string(),
    });
    cx.print(&value, |out| {
        for path in &synced.merged {
            writeln!(out, "Merged your changes to {}", Safe::new(&path.0))?;
        }
        Ok(match (synced.updated, synced.left.len()) {
            (0, 0) => writeln!(out, "Already up to date"),
            (updated, 0) => writeln!(out, "Updated {}", describe::count(updated, "file")),
            (updated, left) => writeln!(out, "Updated {}, and left {left}", describe::count(updated, "file")),
        }?)
    })
}
