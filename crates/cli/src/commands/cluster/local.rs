//! A cluster on this machine.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use ogv_core::{Placement, fail};
use ogv_server::{ClusterDir, Host, Runner, Running};
use serde_json::json;

use super::found::{FirstRun, placements};
use crate::context::Context;
use crate::output;

/// How long nodes may take to catch up, unless `--timeout` says.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Start the nodes of a cluster on this machine that are not running
///
/// The first run creates the cluster, with your key as admin. Each node is a process of its own, and keeps
/// its address. One whose data directory is gone comes back as a replaced disk.
/// OGV_NODE_PROGRAM gives the path of another build to run as the nodes.
#[derive(clap::Args)]
pub struct Up {
    /// Where the cluster is kept
    dir: PathBuf,
    /// Delay traffic between regions 1-2, 1-3, 2-3 and so on, in milliseconds; 0 ends the delays
    #[arg(long, value_delimiter = ',', value_name = "MS,...")]
    round_trips: Option<Vec<u32>>,
    #[command(flatten)]
    first_run: FirstRun,
    /// How many nodes [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// How many regions: east, west, north, region4 and so on [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    regions: Option<u16>,
    /// Whether a write waits for another region, or only for its own [default: global]
    #[arg(long, value_parser = placements())]
    placement: Option<Placement>,
}

pub async fn up(args: Up, cx: &Context) -> Result<()> {
    let (nodes, regions) = (args.nodes.map(usize::from), args.regions.map(usize::from));
    let cluster = match args.first_run.existing(&args.dir)? {
        Some(cluster) => {
            let layout = &cluster.layout.layout;
            let found = (layout.members().count(), layout.regions().len(), layout.placement);
            if found
                != (nodes.unwrap_or(found.0), regions.unwrap_or(found.1), args.placement.unwrap_or(found.2))
            {
                let (nodes, regions, placement) = (found.0, found.1, json!(found.2));
                fail!(
                    Invalid,
                    "the cluster has {nodes} nodes in {regions} regions, with {placement} placement; \
                     leave those options out, or grow it with `ogv cluster add`"
                );
            }
            cluster
        }
        None => {
            let nodes = nodes.or(regions.filter(|&regions| regions > 3)).unwrap_or(3);
            if regions.is_some_and(|regions| regions > nodes) {
                fail!(Invalid, "each region needs a node; give more --nodes or fewer --regions");
            }
            let hosts = Host::local(nodes, &Host::regions(regions.unwrap_or(3)), None)?;
            args.first_run
                .found(&args.dir, args.placement.unwrap_or(Placement::Global), hosts, Runner::Up, cx)
                .await?
        }
    };
    if let Some(round_trips) = args.round_trips {
        cluster.delay(round_trips).await?;
    }
    start(&cluster, cx).await
}

pub async fn run_nodes(cluster: &ClusterDir, cx: &Context) -> Result<Vec<Running>> {
    let _bar = output::progress("Starting the nodes");
    let program = std::env::var_os("OGV_NODE_PROGRAM").filter(|it| !it.is_empty());
    let program = program.map_or_else(std::env::current_exe, std::path::absolute)?;
    cluster.up(&program, cx.timeout.unwrap_or(PATIENCE)).await
}

pub async fn start(cluster: &ClusterDir, cx: &Context) -> Result<()> {
    let nodes = run_nodes(cluster, cx).await?;
    cx.print(&json!({"nodes": nodes}), |out| {
        for Running { name, region, pid, url, .. } in &nodes {
            writeln!(out, "{name:12} {region:8} pid {pid:<8} {url}")?;
        }
        Ok(writeln!(out, "\nexport OGV_URL={}", nodes[0].url)?)
    })
}

pub async fn down(dir: &Path, cx: &Context) -> Result<()> {
    let stopped = ClusterDir::open(dir)?.down().await?;
    cx.print(&json!({"stopped": stopped}), |out| Ok(writeln!(out, "Stopped {stopped} nodes.")?))
}

pub async fn cut(dir: &Path, region: &str, cx: &Context) -> Result<()> {
    ClusterDir::open(dir)?.cut(region).await?;
    cx.print(&json!({"cut": region}), |out| {
        Ok(writeln!(out, "{region} is cut off until `ogv cluster heal`.")?)
    })
}

pub async fn heal(dir: &Path, cx: &Context) -> Result<()> {
    ClusterDir::open(dir)?.heal().await?;
    cx.print(&json!({"cut": null}), |out| Ok(writeln!(out, "No region is cut off.")?))
}
