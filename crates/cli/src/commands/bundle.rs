use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use ogv_bundle::Writer;
use ogv_client::Client;
use ogv_core::api::Submission;
use ogv_core::{Body, Cut, Signed, fail};
use serde_json::json;

use crate::context::Context;
use crate::output;
use crate::session::ReadArgs;

const BATCH_OPERATIONS: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;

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
        Command::Export { file, read } => export(&cx.read(&read).await?.snapshot().await?, &file, cx).await,
        Command::Import { files } => import(&cx.connect_latest().await?, &files, cx).await,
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

async fn import(client: &Client, files: &[PathBuf], cx: &Context) -> Result<()> {
    let (genesis, packs) = super::replay::open(files)?;
    if genesis.id != client.cluster().repository() {
        fail!(WrongRepository, "the bundle is of another repository; make a new one of it with --restore");
    }
    let (present, _) = client.cut().await?;
    let bar = output::progress("Sending operations");
    let (mut batch, mut bytes, mut revocations) = (Vec::new(), 0, Vec::<Signed>::new());
    for pack in packs.filter(|pack| !pack.as_ref().is_ok_and(|pack| present.contains(pack.position))) {
        for encoded in pack?.ops {
            bar.inc(1);
            let signed = Signed::decode(encoded)?;
            // A revocation waits as long as it can, since it shuts out what its key did at the same time.
            if revocations.iter().any(|revocation| signed.op.parents.contains(&revocation.id)) {
                batch.append(&mut revocations);
            }
            match &signed.op.body {
                Body::Revoke(_) => {
                    revocations.push(signed);
                    continue;
                }
                Body::Tag(tag) if !present.covers(&tag.cut) => output::hint(format!(
                    "the tag {:?} names another cluster's packs; to read at it, use --restore",
                    tag.name
                )),
                _ => {}
            }
            bytes += signed.bytes.len();
            batch.push(signed);
            if batch.len() >= BATCH_OPERATIONS || bytes >= BATCH_BYTES {
                send(client, std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
        }
    }
    send(client, batch).await?;
    for revocation in revocations {
        send(client, vec![revocation]).await?;
    }
    let (sent, token) = (bar.position(), client.token().to_string());
    drop(bar);
    cx.print(&json!({"sent": sent, "token": token}), |out| Ok(writeln!(out, "Sent {sent} operations.")?))
}

async fn send(client: &Client, batch: Vec<Signed>) -> Result<()> {
    let submissions =
        batch.iter().map(|signed| Submission { op: signed.bytes.clone(), receipts: Vec::new() });
    for (Signed { id, .. }, answer) in batch.iter().zip(client.submit_each(submissions.collect()).await) {
        // What a key wrote before it was revoked is refused now, and may well be there.
        if let Err(refusal) = answer
            && (refusal.retryable() || client.operation(*id).await.is_err())
        {
            return Err(refusal).context(format!("the import stopped at operation {}", id.short()));
        }
    }
    Ok(())
}
