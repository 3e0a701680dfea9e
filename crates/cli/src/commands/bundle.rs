use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use ogv_bundle::Writer;
use ogv_client::Client;
use ogv_core::api::Submission;
use ogv_core::{Body, Cut, Signed, Tag, fail};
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
        Command::Export { file, read } => {
            export(&cx.read_everything(&read).await?.snapshot().await?, &file, cx).await
        }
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
    let mut sender = Sender { client, batch: Vec::new(), bytes: 0, revocations: Vec::new() };
    for pack in packs.filter(|pack| !pack.as_ref().is_ok_and(|pack| present.contains(pack.position))) {
        for encoded in pack?.ops {
            let signed = Signed::decode(encoded)?;
            if let Body::Tag(Tag { name, cut, .. }) = &signed.op.body
                && !present.covers(cut)
            {
                output::hint(format!(
                    "the tag {name:?} names another cluster's packs; to read at it, use --restore"
                ));
            }
            sender.add(signed).await?;
            bar.inc(1);
        }
    }
    sender.flush_with_revocations().await?;
    let (sent, token) = (bar.position(), client.token().to_string());
    drop(bar);
    cx.print(&json!({"sent": sent, "token": token}), |out| Ok(writeln!(out, "Sent {sent} operations.")?))
}

/// Takes operations parents first, and sends them in batches.
struct Sender<'a> {
    client: &'a Client,
    batch: Vec<Signed>,
    bytes: usize,
    /// Held back as long as they can be, since each shuts out what its key did at the same time.
    revocations: Vec<Signed>,
}

impl Sender<'_> {
    async fn add(&mut self, signed: Signed) -> Result<()> {
        if self.revocations.iter().any(|revocation| signed.op.parents.contains(&revocation.id)) {
            self.flush_with_revocations().await?;
        }
        // A key counts only once its grant is saved.
        let awaits_grant = self.batch.iter().any(|earlier| earlier.id == signed.op.author);
        if awaits_grant || self.batch.len() >= BATCH_OPERATIONS || self.bytes >= BATCH_BYTES {
            self.flush().await?;
        }
        self.bytes += signed.bytes.len();
        match signed.op.body {
            Body::Revoke(_) => self.revocations.push(signed),
            _ => self.batch.push(signed),
        }
        Ok(())
    }

    async fn flush_with_revocations(&mut self) -> Result<()> {
        self.flush().await?;
        self.batch.append(&mut self.revocations);
        self.flush().await
    }

    async fn flush(&mut self) -> Result<()> {
        let submissions =
            self.batch.iter().map(|it| Submission { op: it.bytes.clone(), receipts: Vec::new() });
        let answers = self.client.submit_each(submissions.collect()).await;
        self.bytes = 0;
        for (Signed { id, .. }, answer) in self.batch.drain(..).zip(answers) {
            // What a key wrote before it was revoked is refused now, and may well be there.
            if let Err(refusal) = answer
                && (refusal.retryable() || self.client.operation(id).await.is_err())
            {
                return Err(refusal).context(format!("the import stopped at operation {}", id.short()));
            }
        }
        Ok(())
    }
}
