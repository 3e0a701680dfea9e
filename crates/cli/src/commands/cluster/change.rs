//! Changes to the layout of a running cluster. Each signs the next version and hands it to a node.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::{Health, NodeStatus, Target};
use ogv_core::{Layout, NodeId, Outlive, SecretKey, Shard, SignedLayout, Wanted, fail};
use ogv_server::{ClusterDir, Config, Host, check_distinct, node_named};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{connect, local, marks, outlive, plan};
use crate::context::Context;
use crate::output;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Force {
    /// Make the change though most seats cannot vote on it. Only if they are gone for good, or two layouts may result
    #[arg(long)]
    force: bool,
}

/// Add nodes to the cluster
///
/// Once they are ready, `ogv cluster rebalance` gives them files, and seats in new replica groups if the cluster's size
/// calls for those. On this machine they are started and seated at once. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Add {
    /// The cluster's directory
    dir: PathBuf,
    /// The new machines, listed as for `cluster plan`
    #[arg(required_unless_present = "nodes")]
    hosts: Option<PathBuf>,
    /// Add this many to a cluster on this machine, and start them
    #[arg(long, conflicts_with = "hosts", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// What an acknowledged write must outlive. A second region of `global` placement needs this choice
    #[arg(long, value_parser = outlive::choices())]
    outlive: Option<Outlive>,
}

/// Share each region's files out among its nodes
///
/// A node serves its old share until the whole region has built the new ones. If the cluster's size calls for more
/// replica groups, nodes without a seat form them first.
#[derive(clap::Args)]
pub struct Rebalance {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Give these nodes no share
    #[arg(long, value_delimiter = ',', value_name = "NODE,...")]
    drain: Vec<String>,
    /// A file that takes hundreds of edits a second: its node gets few others. May be repeated
    #[arg(long, value_name = "PATH")]
    hot: Vec<String>,
}

/// Stop new writes to a replica group, as when its disks are full; it goes on serving what it has
///
/// Nodes without a seat form a new group in its place, if there are enough of them.
#[derive(clap::Args)]
pub struct Retire {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Its number, as `cluster status` shows
    #[arg(long)]
    group: usize,
    /// Retire it though a seat is down. Until all its seats have run together, a second that fails stops changes to several files
    #[arg(long)]
    force: bool,
}

/// Give a node's place to a machine at another address
///
/// A machine that takes over the old address needs only a copy of the node's folder.
#[derive(clap::Args)]
pub struct Replace {
    /// The cluster's directory
    dir: PathBuf,
    node: String,
    /// host:port
    address: String,
    /// Where the new machine serves its metrics
    #[arg(long, value_name = "ADDR")]
    monitor: Option<String>,
    #[command(flatten)]
    force: Force,
}

/// Take nodes out of the cluster, once the others serve their files
///
/// They may be running or dead. One that keeps a replica group's packs cannot be removed, only replaced.
#[derive(clap::Args)]
pub struct Remove {
    /// The cluster's directory
    dir: PathBuf,
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
}

pub async fn add(args: Add, cx: &Context) -> Result<()> {
    let (mut cluster, client) = open(&args.dir, cx).await?;
    let old = cluster.layout.layout.clone();
    let hosts = match (args.hosts, args.nodes) {
        (Some(file), _) => Host::read_all(&file)?,
        (_, Some(_)) if cluster.is_local() && !cluster.unfinished().is_empty() => cluster.unfinished(),
        (_, Some(count)) if cluster.is_local() => Host::local(count.into(), &old.regions(), Some(&old))?,
        _ => fail!(Invalid, "this cluster is not run by `ogv cluster up`; list the new machines in a file"),
    };
    // An earlier run may have got this far.
    let is_new = |Host { name, region, address, .. }: &Host| {
        !old.nodes.iter().any(|node| (&node.name, &node.region, &node.address) == (name, region, address))
    };
    let layout = change(&client, Force::default(), |layout| {
        layout.add_nodes(Host::entries(&Vec::from_iter(hosts.iter().filter(|it| is_new(it)).cloned())));
        // Everything waits for a group, so none opens before its seats run.
        layout.groups.truncate(old.groups.len());
        // A new region has no old shares to keep.
        let mut spread = layout.clone();
        spread.spread_shards();
        let shares = layout.nodes.iter_mut().zip(spread.nodes);
        shares
            .filter(|(node, _)| !old.regions().contains(&node.region))
            .for_each(|(node, shared)| *node = shared);
        outlive::grow(layout, &old, args.outlive)
    })
    .await?;
    let unwritten = hosts.iter().filter(|host| is_new(host) || !cluster.has_folder(&host.name));
    cluster.adopt(layout, &Vec::from_iter(unwritten.cloned()))?;
    if cluster.is_local() {
        cluster.set_adding(&hosts, true)?;
        cluster.renew_faults().await?;
        local::run_nodes(&cluster, cx).await?;
        let (_, client) = open(&args.dir, cx).await?;
        let layout =
            seat_ready(&client, |layout, id| hosts.iter().any(|host| host.name == layout.node(id).name))
                .await?;
        cluster.adopt(layout, &[])?;
    }
    hand_over(&cluster, &hosts, cx).await?;
    if cluster.is_local() {
        cluster.set_adding(&hosts, false)?;
    }
    outlive::explain(&cluster.layout.layout);
    output::hint("once the new nodes are ready, `ogv cluster rebalance` gives them their share of the work");
    Ok(())
}

/// Opens the groups that the cluster's size calls for, on nodes that are ready and `is_free`.
async fn seat_ready(client: &Client, is_free: impl Fn(&Layout, NodeId) -> bool) -> Result<SignedLayout> {
    let (statuses, old) = (client.status().await?, client.cluster().layout());
    let is_ready = |id| statuses.iter().any(|it| it.node == id && it.health == Health::Ready);
    change(client, Force::default(), |layout| {
        marks::open_groups(layout, &statuses, |id| is_free(&old.layout, id));
        if layout.outlive() == Outlive::Growing && old.layout.members().all(is_ready) {
            layout.set_outlive(Outlive::Region);
        }
        Ok(())
    })
    .await
}

pub async fn replace(args: Replace, cx: &Context) -> Result<()> {
    let (mut cluster, client) = match args.force.force {
        true => (ClusterDir::open(&args.dir)?, None),
        false => open(&args.dir, cx).await.map(|(cluster, client)| (cluster, Some(client)))?,
    };
    if client.is_none() {
        cluster.learn_layout().await?;
    }
    let id = node_named(&cluster.layout.layout, &args.node)?;
    // Only a wildcard or the standard loopback is of use on another machine.
    let host_of = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let (old_host, new_host) = (host_of(&cluster.layout.layout.node(id).address), host_of(&args.address));
    let kept = Config::load(&cluster.folder(&args.node)).ok().and_then(|old| old.monitor);
    let fits_any = |host: Option<String>| {
        host != old_host
            && matches!(host.as_deref(), Some("0.0.0.0" | "[::]" | "127.0.0.1" | "[::1]" | "localhost"))
    };
    let kept = kept.filter(|monitor| old_host == new_host || fits_any(host_of(monitor)));
    let region = &cluster.layout.layout.node(id).region;
    let hosts = [Host::reachable(&args.node, region, &args.address, args.monitor.or(kept).as_deref())?];
    let edit = |layout: &mut Layout| {
        layout.nodes[usize::from(id.0)].address = args.address;
        Ok(())
    };
    let layout = match client {
        Some(client) => change(&client, args.force, edit).await?,
        None => {
            let layout = successor(&cluster.layout, args.force, &cx.secret_key()?, edit)?;
            cluster.force(&layout).await?;
            layout
        }
    };
    cluster.kill(&args.node).await?;
    cluster.adopt(layout, &hosts)?;
    hand_over(&cluster, &hosts, cx).await
}

pub async fn retire(args: Retire, cx: &Context) -> Result<()> {
    let client = connect(args.dir.as_deref(), cx).await?;
    let (before, statuses) = (client.cluster().layout().layout.groups.len(), client.status().await?);
    let old = client.cluster().layout();
    let Some(group) = old.layout.groups.get(args.group) else {
        fail!(NotFound, "the cluster has no group {}; `ogv cluster status` lists them", args.group);
    };
    let is_down =
        |id: &&NodeId| statuses.iter().any(|it| it.node == **id && it.health == Health::Unreachable);
    let down = Vec::from_iter(group.seats.iter().filter(is_down).map(|&id| &old.layout.node(id).name));
    for name in &down {
        let risk = format!(
            "{name} is down; until all seats of group {} have run together, changes to several files need most of them",
            args.group
        );
        if !args.force && !group.retired {
            fail!(Invalid, "nothing is retired, as {risk}"; "start or replace it first, or give --force");
        }
        output::warn(&risk);
    }
    let layout = change(&client, Force::default(), |layout| {
        layout.groups[args.group].retired = true;
        marks::open_groups(layout, &statuses, |_| true);
        Ok(())
    })
    .await?;
    let opened = Vec::from_iter(before..layout.layout.groups.len());
    cx.print(&json!({"layout_version": layout.layout.version, "opened": opened, "down": down}), |out| {
        writeln!(out, "Group {} takes no more writes. Keep its nodes running.", args.group)?;
        for group in &opened {
            writeln!(
                out,
                "Group {group} is new. Run `ogv cluster rebalance` to lighten its nodes' share of the files."
            )?;
        }
        Ok(())
    })
}

pub async fn rebalance(args: Rebalance, cx: &Context) -> Result<()> {
    let client = connect(args.dir.as_deref(), cx).await?;
    let old = client.cluster().layout();
    let drained = args.drain.iter().map(|name| node_named(&old.layout, name)).collect::<Result<Vec<_>>>()?;
    let mut hot = BTreeSet::new();
    client.latest().await?;
    for path in &args.hot {
        let name_only = Wanted { lines: Some(0..0), ..Wanted::default() };
        hot.insert(Shard::of_file(client.read(Target::Path(path.as_str().into()), name_only).await?.file));
    }
    await_ready(&client, Spared::Drained(&drained), cx.timeout.unwrap_or(local::PATIENCE)).await?;
    let mut wanted = seat_ready(&client, |_, id| !drained.contains(&id)).await?.layout;
    wanted.spread_shards_with(&drained, &hot);
    wanted.check()?;
    move_shards(&client, &wanted, Spared::Drained(&drained), cx).await?;
    outlive::explain(&wanted);
    let value = json!({"layout_version": client.cluster().layout().layout.version});
    cx.print(&value, |out| Ok(writeln!(out, "Every node serves its share.")?))
}

pub async fn remove(args: Remove, cx: &Context) -> Result<()> {
    let (mut cluster, client) = open(&args.dir, cx).await?;
    let old = cluster.layout.layout.clone();
    let leaving = args.nodes.iter().map(|name| node_named(&old, name)).collect::<Result<Vec<_>>>()?;
    let mut wanted = old.clone();
    leaving.iter().for_each(|&id| wanted.remove(id));
    // Shares stay as they are where other nodes have the same files.
    let mut spread = wanted.clone();
    spread.spread_shards();
    let short = Vec::from_iter(old.regions().into_iter().filter(|region| !wanted.is_covered(region)));
    let shares = wanted.nodes.iter_mut().zip(spread.nodes);
    shares.filter(|(node, _)| short.contains(&node.region)).for_each(|(node, shared)| *node = shared);
    wanted.check()?;
    move_shards(&client, &wanted, Spared::Leaving(&leaving), cx).await?;
    let layout = change(&client, Force::default(), |layout| {
        leaving.iter().for_each(|&id| layout.remove(id));
        Ok(())
    })
    .await?;
    let value = json!({"layout_version": layout.layout.version, "removed": args.nodes});
    cluster.adopt(layout, &[])?;
    for name in &args.nodes {
        cluster.kill(name).await?;
    }
    cx.print(&value, |out| {
        let names = args.nodes.join(", ");
        Ok(writeln!(out, "Removed {names}. Disable the service there; its folder and data can be deleted.")?)
    })
}

/// The nodes that are to serve no files, and so need not be ready.
#[derive(Clone, Copy)]
enum Spared<'a> {
    /// They must answer, but may stay `recovering`, as on a full disk.
    Drained(&'a [NodeId]),
    Leaving(&'a [NodeId]),
}

/// Gives the nodes their `wanted` shards, and waits until they serve them.
async fn move_shards(client: &Client, wanted: &Layout, spared: Spared<'_>, cx: &Context) -> Result<()> {
    let patience = cx.timeout.unwrap_or(local::PATIENCE);
    // One region at a time, so that the others have their whole strength.
    for region in wanted.regions() {
        await_ready(client, spared, patience).await?;
        change(client, Force::default(), |layout| {
            let moved = layout.nodes.iter_mut().zip(&wanted.nodes).filter(|(node, _)| node.region == region);
            moved.for_each(|(node, wanted)| node.shards = wanted.shards);
            Ok(())
        })
        .await?;
    }
    await_ready(client, spared, patience).await
}

/// The directory, brought up to the running cluster's layout. Nodes that were put back from snapshots are brought up to
/// the directory's instead, unless that would give up packs.
async fn open(dir: &Path, cx: &Context) -> Result<(ClusterDir, Client)> {
    let (mut cluster, client) = (ClusterDir::open(dir)?, connect(Some(dir), cx).await?);
    let (own, running) = (&cluster.layout.layout, &client.cluster().layout().layout);
    if own.version > running.version && own.losses().eq(running.losses()) {
        cluster.force(&cluster.layout).await?;
        client.welcome().await?;
    }
    cluster.adopt(SignedLayout::clone(&client.cluster().layout()), &[])?;
    Ok((cluster, client))
}

/// Makes the next layout the cluster's, unless `edit` changes nothing.
pub async fn change(
    client: &Client,
    force: Force,
    edit: impl FnOnce(&mut Layout) -> Result<()>,
) -> Result<SignedLayout> {
    let old = client.cluster().layout();
    let layout = successor(&old, force, &client.signer().key, edit)?;
    if layout != *old {
        client.set_layout(layout.clone()).await?;
    }
    Ok(layout)
}

/// The next layout, or `old` if `edit` changes nothing.
fn successor(
    old: &SignedLayout,
    Force { force }: Force,
    key: &SecretKey,
    edit: impl FnOnce(&mut Layout) -> Result<()>,
) -> Result<SignedLayout> {
    let mut layout = old.layout.clone();
    edit(&mut layout)?;
    if layout == old.layout {
        return Ok(old.clone());
    }
    // Two forced changes get different versions, so that nodes can at least tell them apart.
    let spread = u64::from(layout.hash().0[0]);
    layout.version += if force { Layout::FORCING_STEP + spread } else { 1 };
    layout.check_follows(&old.layout)?;
    // What an earlier release let in must not block every change.
    if check_distinct(&old.layout).is_ok() {
        check_distinct(&layout)?;
    }
    Ok(layout.sign(key))
}

async fn hand_over(cluster: &ClusterDir, hosts: &[Host], cx: &Context) -> Result<()> {
    if !cluster.is_local() {
        return plan::print_folders(cluster, hosts, cx);
    }
    cluster.renew_faults().await?;
    local::start(cluster, cx).await
}

/// Waits until every node has the newest layout, and serves its own shards.
async fn await_ready(client: &Client, spared: Spared<'_>, patience: Duration) -> Result<()> {
    let (drained, leaving) = match spared {
        Spared::Drained(nodes) => (nodes, &[][..]),
        Spared::Leaving(nodes) => (&[][..], nodes),
    };
    let serves = |it: &NodeStatus| {
        it.health == Health::Ready || it.health == Health::Recovering && drained.contains(&it.node)
    };
    let (layout, started) = (&client.cluster().layout().layout, Instant::now());
    let bar = output::progress("Nodes that serve their share");
    let staying = BTreeSet::from_iter(layout.members().filter(|id| !leaving.contains(id)));
    bar.set_length(staying.len() as u64);
    loop {
        let mut late = client.status().await?;
        late.retain(|status| staying.contains(&status.node));
        late.retain(|status| !serves(status) || status.layout_version < layout.version);
        bar.set_position((staying.len() - late.len()) as u64);
        match late.first() {
            None => return Ok(()),
            Some(NodeStatus { node, .. }) if started.elapsed() > patience => {
                let name = &layout.node(*node).name;
                fail!(
                    Unavailable,
                    "{name} is not ready yet; see `ogv cluster status`, then run this again to go on"
                );
            }
            Some(_) => sleep(Duration::from_millis(200)).await,
        }
    }
}
