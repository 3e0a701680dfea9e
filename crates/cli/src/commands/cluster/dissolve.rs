//! Lets a retired group's seats go, in two changes of layout. What is left to do always follows from the present one.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use ogv_client::Client;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Code, Cut, Layout, NodeId, fail};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::change::{Force, await_ready, change, group_numbered};
use super::releases::release_of;
use super::{code_of, connect, local};
use crate::context::Context;
use crate::output;

/// A disk may have this many times as much data as free space.
const FULLEST: f64 = 4.0;
const REST: Duration = Duration::from_millis(300);

/// Move a retired group's history to other nodes, so that its seats can be removed
///
/// Other nodes of the same regions first copy all that the seats keep. It is refused if that would leave too few copies,
/// or fill a disk over 80%. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Its number, as `cluster status` shows
    #[arg(long)]
    group: usize,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (client, patience) = (connect(args.dir.as_deref(), cx).await?, cx.timeout.unwrap_or(local::PATIENCE));
    let seats = group_numbered(&client.cluster().layout().layout, args.group)?.seats.clone();
    hand_over(&client.without_retries(), args.group, patience).await?;
    // A node with an earlier layout would go on counting on the seats' disks.
    await_ready(&client, &seats, patience).await?;

    let layout = &client.cluster().layout().layout;
    let names = |ids: &[NodeId]| Vec::from_iter(ids.iter().map(|&id| &*layout.node(id).name));
    let holders = names(&Vec::from_iter(layout.groups[args.group].holders()));
    let seats = seats.into_iter().filter(|&id| !layout.node(id).is_removed());
    let (needed, removable): (Vec<_>, Vec<_>) = seats.partition(|&id| layout.kept_by(id).next().is_some());
    let (needed, removable) = (names(&needed), names(&removable));
    let value = json!({"layout_version": layout.version, "holders": holders, "removable": removable, "needed": needed});
    cx.print(&value, |out| {
        writeln!(out, "Group {} is dissolved. Its history is on {}.", args.group, holders.join(", "))?;
        for name in &needed {
            writeln!(out, "{name} must stay, as it keeps another group's copy in a second region.")?;
        }
        if !removable.is_empty() {
            writeln!(out, "`ogv cluster remove` can now take out {}.", removable.join(", "))?;
        }
        Ok(())
    })
}

/// Takes steps until the seats of `group` keep nothing that others could. It gives up when the copies have not grown for
/// so long.
async fn hand_over(client: &Client, group: usize, patience: Duration) -> Result<()> {
    let (bar, mut deadline) = (output::progress("Bytes copied"), Instant::now() + patience);
    loop {
        let layout = client.cluster().layout();
        if layout.layout.bequests(group).is_empty() {
            return Ok(());
        }
        let step = async {
            let statuses = client.status().await?;
            let (copied, all) = progress(&layout.layout, group, &statuses);
            if copied > bar.position() {
                deadline = Instant::now() + patience;
            }
            bar.set_length(all);
            bar.set_position(copied);
            take_step(client, group, &statuses).await
        };
        let Err(failure) = step.await else { continue };
        // The nodes may have changed the layout themselves, or taken a step whose answer was lost.
        client.welcome().await.ok();
        let is_overtaken = client.cluster().layout().layout.version > layout.layout.version;
        if !is_overtaken && !code_of(&failure).is_some_and(Code::retryable) {
            return Err(failure);
        } else if Instant::now() > deadline {
            return Err(failure)
                .context(format!("group {group} is not dissolved yet, so run this again later"));
        }
        sleep(REST).await;
    }
}

/// Names the heirs, or if they are named, asks for the seats to be let go.
async fn take_step(client: &Client, group: usize, statuses: &[NodeStatus]) -> Result<()> {
    if statuses.iter().filter_map(release_of).any(|release| release != ogv_net::release()) {
        fail!(Invalid, "the nodes run different releases"; "finish the upgrade first");
    }
    let step = |layout: &mut Layout| {
        let before = layout.clone();
        let sizes =
            BTreeMap::from_iter(layout.bequests(group).into_iter().map(|it| (it, size(it, statuses))));
        layout.name_heirs(group, &sizes, statuses.iter().filter_map(room).collect())?;
        if *layout == before {
            layout.dissolve(group, &Cut::from_iter(statuses.iter().flat_map(|it| it.cut.iter())));
        }
        Ok(())
    };
    // Of several nodes' errors, the last may only say that one is down.
    let ready = statuses.iter().filter(|it| it.health == Health::Ready).max_by_key(|it| it.layout_version);
    change(&ready.map_or_else(|| client.clone(), |it| client.on_node(it.node)), Force::default(), step)
        .await
        .map(drop)
}

/// How many more bytes a sound node may take.
fn room(status: &NodeStatus) -> Option<(NodeId, u64)> {
    let (used, free) = (status.metrics.get("disk_bytes")?, status.metrics.get("disk_free_bytes")?);
    let is_sound = status.health == Health::Ready && status.alarms.is_empty();
    is_sound.then_some((status.node, ((FULLEST * free - used) / (FULLEST + 1.0)) as u64))
}

fn held(group: usize, status: &NodeStatus) -> u64 {
    status.metrics.get(&format!("store_bytes_of_group_{group}")).map_or(0, |&bytes| bytes as u64)
}

fn size(group: usize, statuses: &[NodeStatus]) -> u64 {
    statuses.iter().map(|status| held(group, status)).max().unwrap_or(0)
}

/// The bytes that the copies have, and are to have.
fn progress(layout: &Layout, group: usize, statuses: &[NodeStatus]) -> (u64, u64) {
    let of_group = |index: usize| {
        let copies = statuses.iter().filter(move |it| layout.groups[index].copies.contains(&it.node));
        copies.map(move |it| (held(index, it), size(index, statuses)))
    };
    layout.bequests(group).into_iter().flat_map(of_group).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}
