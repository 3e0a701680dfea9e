//! Gives up saved work that no disk has any more.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_core::api::Health;
use ogv_core::{Position, StreamId, fail};
use serde_json::json;

use super::change::{Force, change};
use crate::context::Context;
use crate::output;

/// Give up packs that no node has any more, so that the cluster can go on
///
/// Without --yes it only lists them. Later packs that rest on them are given up too. Tokens that name any of that work
/// are then refused, and nodes whose views have it rebuild them. It cannot be undone, even if the packs turn up.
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
    let lost =
        firsts.iter().map(|(stream, first)| json!({"stream": format!("{stream:?}"), "from_pack": first}));
    cx.print(&json!({"lost": Vec::from_iter(lost), "accepted": is_accepted}), |out| {
        for (stream, first) in &firsts {
            writeln!(out, "Stream {stream:?} is lost from pack {first} on.")?;
        }
        match (firsts.is_empty(), is_accepted) {
            (true, _) => writeln!(out, "No node has found anything to be lost.")?,
            (_, true) => writeln!(
                out,
                "That work is given up. `ogv cluster status` names any node that must restart."
            )?,
            _ => output::hint("if no disk or snapshot has those packs, run this again with --yes"),
        }
        Ok(())
    })
}
