//! Gives up saved work that no disk has any more.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use ogv_client::Client;
use ogv_core::api::Health;
use ogv_core::{Code, Position, StreamId, fail};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::change::{Force, change};
use super::rescue::{self, Rescue};
use crate::context::Context;
use crate::output;

const UNFINISHED: &str = "the loss is accepted, but later work is not saved again yet; \
    restart any node whose alarm says so, and run this again";

/// Give up packs that no node has any more, so that the cluster can go on
///
/// Without --yes it only lists them. Later packs that rest on them are given up too, and each of their operations that
/// needs no lost one is saved again. Tokens that name any of those packs are then refused, and nodes whose views have
/// them rebuild those. It cannot be undone, even if the packs turn up. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Give them up
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    force: Force,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = super::connect(args.dir.as_deref(), cx).await?;
    let (statuses, layout) = (client.status().await?, client.cluster().layout());
    let mut firsts = BTreeMap::<StreamId, u64>::new();
    for (name, &number) in statuses.iter().flat_map(|status| &status.metrics) {
        if let Some(Ok(stream)) = name.strip_prefix("lost_from_").map(|hex| u64::from_str_radix(hex, 16)) {
            // A node that has asked later may have found more of the stream.
            firsts
                .entry(StreamId(stream))
                .and_modify(|it| *it = (*it).max(number as u64))
                .or_insert(number as u64);
        }
    }
    let holders = firsts
        .keys()
        .filter_map(|&it| layout.layout.group_of(it))
        .flat_map(|it| layout.layout.groups[it].holders());
    let is_silent = |id: &_| statuses.iter().any(|it| it.node == *id && it.health == Health::Unreachable);
    if let Some(holder) = Vec::from_iter(holders).into_iter().find(is_silent) {
        let name = &layout.layout.node(holder).name;
        fail!(Unavailable, "{name} does not answer, and may have the packs"; "start it, on an empty disk if its own is gone");
    }
    let is_accepted = args.yes && !firsts.is_empty();
    if is_accepted {
        change(&client, args.force, |layout| {
            firsts.iter().for_each(|(&stream, &number)| layout.accept_loss(Position { stream, number }));
            Ok(())
        })
        .await?;
    }
    let rescue = match args.yes && client.cluster().layout().layout.losses().next().is_some() {
        true => rescue(&client).await.context(UNFINISHED)?,
        false => Rescue::default(),
    };
    let lost =
        firsts.iter().map(|(stream, first)| json!({"stream": format!("{stream:?}"), "from_pack": first}));
    let left = rescue
        .left
        .iter()
        .map(|(op, (author, message))| json!({"op": op, "grant": author, "message": message}));
    let value = json!({
        "lost": Vec::from_iter(lost), "accepted": is_accepted, "saved_again": rescue.sent, "given_up": Vec::from_iter(left),
    });
    cx.print(&value, |out| {
        for (stream, first) in &firsts {
            writeln!(out, "Stream {stream:?} is lost from pack {first} on.")?;
        }
        match (firsts.is_empty(), is_accepted) {
            (true, _) => writeln!(out, "No node has found anything to be lost.")?,
            (_, true) => writeln!(
                out,
                "That work is given up. `ogv cluster status` names any node that must restart."
            )?,
            _ => output::hint("if no disk or snapshot has those packs, run this again with --yes; later work that needs none of their operations is kept"),
        }
        if rescue.sent > 0 {
            writeln!(out, "{} later operations are saved again.", rescue.sent)?;
        }
        for (op, (_, message)) in &rescue.left {
            writeln!(out, "Operation {} needs a lost one, and is given up: {message:?}", op.short())?;
        }
        Ok(())
    })
}

/// Until every view has dropped what is given up, a token may name some of it. Such a session is begun again.
async fn rescue(admin: &Client) -> Result<Rescue> {
    let deadline = Instant::now() + admin.timeout();
    loop {
        let fresh = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        let is_foreign = |failure: &anyhow::Error| {
            failure.downcast_ref().is_some_and(|error: &ogv_core::Error| error.code == Code::ForeignToken)
        };
        match rescue::run(&fresh).await {
            Err(failure) if is_foreign(&failure) && Instant::now() < deadline => {
                sleep(Duration::from_millis(250)).await
            }
            outcome => return outcome,
        }
    }
}
