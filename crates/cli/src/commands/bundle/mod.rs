mod import;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use ogv_bundle::Writer;
use ogv_client::Client;
use ogv_core::{Cut, Signed};
use serde_json::json;

use crate::context::Context;
use crate::options::ReadArgs;
use crate::output;

/// Save a repository's operations as a file, or send them from one
///
/// To make a new repository of a backup, give it to `serve` or `cluster up` as --restore.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv bundle export backup.bundle && ogv replay backup.bundle")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write every operation to a file, which replaces an older one only when it is whole
    Export {
        file: PathBuf,
        #[command(flatten)]
        read: ReadArgs,
    },
    /// Send bundles' operations to a running cluster of the same repository; it is safe to repeat
    Import {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.command {
        Command::Export { file, read } => {
            export(&cx.read_everything(&read).await?.snapshot().await?, &file, cx).await
        }
        Command::Import { files } => import::run(&cx.connect_latest().await?, &files, cx).await,
    }
}

async fn export(client: &Client, file: &Path, cx: &Context) -> Result<()> {
    let writing = || format!("cannot write {}", file.display());
    let genesis = Signed::decode(client.cluster().layout().layout.genesis.clone())?;
    let (mut writer, mut packs) =
        (Writer::create(file, &genesis).with_context(writing)?, client.packs(Cut::default()));
    let bar = output::progress("Exporting packs");
    bar.set_length(client.cut().await?.0.iter().map(|last| last.number).sum());
    while let Some(pack) = packs.try_next().await? {
        writer.add(pack).with_context(writing)?;
        bar.inc(1);
    }
    let (bytes, token) = (writer.finish().with_context(writing)?, client.token().to_string());
    drop(bar);
    cx.print(&json!({"bytes": bytes, "token": token}), |out| {
        Ok(writeln!(out, "Wrote {}, at {token}.", HumanBytes(bytes))?)
    })
}
