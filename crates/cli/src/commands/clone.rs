use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_workdir::{Checkout, Home, Settings};
use serde_json::json;

use crate::context::Context;
use crate::describe;
use crate::options::ReadArgs;
use crate::output::{Safe, follow, hint, progress, warn_skipped};

pub const PINNED: &str = "this copy is at a chosen cut, so nothing lands from it until you run `ogv sync`";

/// Make a working copy of all or part of the tree
///
/// It holds no history, and remembers the URL and the key. If it is cut short, run it again: it goes on from there.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv clone URL work\n  ogv clone URL work --only services/billing docs")]
pub struct Args {
    /// A node of the repository; several, comma-separated, for failover
    #[arg(value_name = "URL")]
    source: String,
    /// A new or empty directory
    dir: PathBuf,
    /// Check out only these directories or files
    #[arg(long, value_name = "PATH", num_args = 1..)]
    only: Vec<PathBuf>,
    /// Check out this branch [default: main]
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scopes = args.only.iter().map(|path| ogv_workdir::from_root(path)).collect::<Result<_, _>>()?;
    let key = cx.key_file()?.map(std::path::absolute).transpose()?;
    let client = cx.connect_to(&args.source).await?;
    let client = args.branch.as_ref().map_or(Ok(client.clone()), |name| client.on_branch(name))?;
    let client = args.cut.aim(client).await?;
    let home = Home { root: std::path::absolute(&args.dir)?, settings: Settings { url: args.source, key } };
    let is_pinned = args.cut.at.is_some();
    let cloned = ogv_workdir::clone(
        &client,
        &home,
        Checkout { scopes, is_pinned },
        &follow(&progress("Checking out")),
    )
    .await?;
    warn_skipped("not checked out", &cloned.skipped);
    if is_pinned && !cx.json {
        hint(PINNED);
    }
    let skipped = describe::skipped(&cloned.skipped);
    cx.print(&json!({"files": cloned.files, "token": home.token().to_string(), "skipped": skipped}), |out| {
        let dir = args.dir.to_string_lossy();
        Ok(writeln!(out, "Cloned {} into {}", describe::count(cloned.files, "file"), Safe::new(&*dir))?)
    })
}
