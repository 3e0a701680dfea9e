use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_git::Git;
use serde_json::json;

use crate::context::Context;
use crate::describe;
use crate::output::{follow, progress, style, warn_skipped};
use crate::session::LabelArgs;

/// Add a directory's files, as the base of a repository
///
/// Takes every file and link byte for byte, and names what it skips. In a Git working tree, it skips the files
/// that .gitignore hides and that are not committed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv import ~/src/project --url URL")]
pub struct Args {
    dir: PathBuf,
    /// Also take the files that Git ignores
    #[arg(long)]
    ignored: bool,
    /// Why
    #[arg(short, long, default_value = "Import")]
    message: String,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    let in_git = if args.ignored { None } else { Git::committed_in(&args.dir)? };
    let imported = ogv_workdir::import(
        &client,
        &args.dir,
        in_git.as_deref(),
        &args.message,
        &follow(&progress("Importing")),
    )
    .await?;
    warn_skipped("skipped", &imported.skipped);
    let (token, skipped) = (client.token().to_string(), describe::skipped(&imported.skipped));
    cx.print(
        &json!({"files": imported.files, "token": token, "op": imported.op, "skipped": skipped}),
        |out| {
            let op = out.palette.paint(style::ID, imported.op.short());
            Ok(writeln!(out, "Imported {} as {op}", describe::count(imported.files, "file"))?)
        },
    )
}
