use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::TryStreamExt;
use ogv_core::api::Listed;
use ogv_core::fail;
use serde_json::json;

use crate::context::Context;
use crate::describe;
use crate::options::TreeArgs;
use crate::output::Safe;

/// List the repository's files, by their paths from its root
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv ls src\n  ogv ls --shallow --at v1.0")]
pub struct Args {
    /// List only what is here
    path: Option<PathBuf>,
    /// Show each directory as one line, ending in a slash
    #[arg(short, long)]
    shallow: bool,
    /// End each path with a NUL, and print its bytes exactly
    #[arg(short)]
    zero: bool,
    #[command(flatten)]
    tree: TreeArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let client = cx.read_tree(&args.tree).await?;
    client.require_whole_tree().await?;
    let client = client.snapshot().await?;
    let (mut listing, mut out) = (client.list(scope.clone(), !args.shallow), cx.paged());
    let (mut files, mut found) = (Vec::new(), scope.0.is_empty());
    while let Some(Listed { path, file }) = listing.try_next().await? {
        found = true;
        let slash = if file.is_some() { "" } else { "/" };
        if cx.json {
            files.push(Item {
                path: path.to_string(),
                mode: file.map_or("directory", |(_, mode)| describe::mode(mode)),
            });
        } else if args.zero && !out.terminal {
            out.write_all(&[&path.0, slash.as_bytes(), b"\0"].concat())?;
        } else {
            writeln!(out, "{}{slash}", Safe::new(&path.0))?;
        }
    }
    if !found {
        fail!(NotFound, "the repository has nothing at {scope:?}; check its spelling");
    }
    if cx.json {
        out.json(&json!({"files": files, "token": client.token().to_string()}))?;
    }
    out.finish()
}

#[derive(serde::Serialize)]
struct Item {
    path: String,
    mode: &'static str,
}
