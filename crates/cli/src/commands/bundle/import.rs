//! Sends bundles' operations to a running cluster.
//!
//! They get other positions there, so a tag's cut means nothing. Instead its operations go first, and the tag
//! straight after them: readers find its cut just before the tag's own pack.

use std::collections::VecDeque;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use ogv_client::Client;
use ogv_core::api::{IfStale, Saving, Submission};
use ogv_core::{Body, Code, Cut, Pack, Position, Signed, Tag, fail};
use serde_json::json;

use crate::commands::replay;
use crate::context::Context;
use crate::output;

const BATCH_OPERATIONS: usize = 1024;
const BATCH_BYTES: usize = 1 << 20;
/// The most that is held back while a tag's operations go ahead. Past it, that tag is given up.
const WAITING_BYTES: usize = 256 << 20;

pub async fn run(client: &Client, files: &[PathBuf], cx: &Context) -> Result<()> {
    let (genesis, packs) = replay::open(files)?;
    if genesis.id != client.cluster().repository() {
        fail!(WrongRepository, "the bundle is of another repository; make a new one of it with --restore");
    }
    let (present, _) = client.cut().await?;
    let is_new =
        |pack: &ogv_core::Result<Pack>| !pack.as_ref().is_ok_and(|pack| present.contains(pack.position));
    let tags = tags_in(replay::open(files)?.1.filter(is_new))?;
    let (mut stops, mut packs) = (stops(&tags), packs.filter(is_new));
    let bar = output::progress("Sending operations");
    let mut sender = Sender { client, batch: Vec::new(), bytes: 0, revocations: Vec::new() };
    let (mut sent, mut waiting, mut later, mut held) = (present.clone(), VecDeque::new(), VecDeque::new(), 0);
    loop {
        while let Some(stop) = stops.pop_front_if(|stop| sent.covers(stop.cut) || held > WAITING_BYTES) {
            sender.flush().await?;
            // If it is refused now, it is sent again in its turn.
            client.submit_each(stop.tags.into_iter().map(submission).collect()).await;
            later.append(&mut waiting);
            (waiting, held) = (std::mem::take(&mut later), 0);
        }
        let Some(pack) = waiting.pop_front().map(Ok).or_else(|| packs.next()).transpose()? else {
            // What is still missing is in none of the bundles.
            if stops.is_empty() {
                break;
            }
            held = usize::MAX;
            continue;
        };
        if stops.front().is_some_and(|stop| !stop.cut.contains(pack.position)) {
            held += pack.ops.iter().map(|op| op.len()).sum::<usize>();
            later.push_back(pack);
            continue;
        }
        sent.add(pack.position);
        for encoded in pack.ops {
            sender.add(Signed::decode(encoded)?).await?;
            bar.inc(1);
        }
    }
    sender.flush_with_revocations().await?;
    let (sent, token) = (bar.position(), client.token().to_string());
    drop(bar);
    for Found { tag, .. } in &tags {
        match client.at_named(&tag.name).await {
            Err(cause) if matches!(cause.code, Code::NotFound | Code::Ambiguous) => {
                output::hint(cause.message)
            }
            _ => {}
        }
    }
    cx.print(&json!({"sent": sent, "token": token}), |out| Ok(writeln!(out, "Sent {sent} operations.")?))
}

struct Found {
    tag: Tag,
    signed: Signed,
    position: Position,
}

/// Smallest first.
fn tags_in(packs: impl Iterator<Item = ogv_core::Result<Pack>>) -> Result<Vec<Found>> {
    let mut tags = Vec::new();
    for pack in packs {
        let Pack { position, ops, .. } = pack?;
        for signed in ops.into_iter().map(Signed::decode) {
            let signed = signed?;
            if let Body::Tag(tag) = &signed.op.body {
                tags.push(Found { tag: tag.clone(), signed, position });
            }
        }
    }
    tags.sort_by_cached_key(|found| found.tag.cut.iter().map(|last| u128::from(last.number)).sum::<u128>());
    Ok(tags)
}

/// Tags to send as soon as all of a cut is sent.
struct Stop<'a> {
    cut: &'a Cut,
    tags: Vec<&'a Signed>,
}

/// Each holds the one before, and its tags. A tag that would break that is left to its turn.
fn stops(tags: &[Found]) -> VecDeque<Stop<'_>> {
    let mut stops = VecDeque::<Stop>::new();
    for Found { tag, signed, position } in tags.iter().rev() {
        match stops.front_mut() {
            Some(next) if *next.cut == tag.cut => next.tags.push(signed),
            Some(next) if !(next.cut.covers(&tag.cut) && next.cut.contains(*position)) => {}
            _ => stops.push_front(Stop { cut: &tag.cut, tags: vec![signed] }),
        }
    }
    stops
}

fn submission(signed: &Signed) -> Submission {
    Submission { op: signed.bytes.clone(), receipts: Vec::new() }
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
        // History must arrive as it was, so no node may hold an edit of it. Only an admin can ask for that.
        let is_admin = self.client.welcome().await?.caller.grant.admin;
        let if_stale = if is_admin { IfStale::Ignore } else { IfStale::Hold };
        let ops = self.batch.iter().map(submission).collect();
        let answers = self.client.save(Saving { ops, if_stale, ..Saving::default() }).await;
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
