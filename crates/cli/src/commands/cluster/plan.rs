//! Folders for nodes on separate machines.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_core::Placement;
use ogv_server::{ClusterDir, Host, Runner};
use serde_json::json;

use super::found::{FirstRun, placements};
use crate::context::Context;
use crate::output;

/// Write each machine's configuration and certificates
///
/// Copy a node's folder to its machine, and run `ogv node FOLDER --data DATA --new-disk` there once, and then
/// `ogv node FOLDER --data DATA`. Keep the directory: it takes that to add or replace a machine.
#[derive(clap::Args)]
#[command(after_help = "\
A line of HOSTS is a name, a region, an address and, if you like, an address for metrics:
  east-1   east   10.0.1.5:7420   10.0.1.5:7421
  west-1   west   10.0.2.5:7420
  north-1  north  db3.example.net:7420")]
pub struct Args {
    hosts: PathBuf,
    /// The directory to make
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    out: PathBuf,
    /// Whether a write waits for another region, or only for its own
    #[arg(long, value_parser = placements(), default_value = "global")]
    placement: Placement,
    #[command(flatten)]
    first_run: FirstRun,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let hosts = Host::read_all(&args.hosts)?;
    let cluster =
        args.first_run.found(&args.out, args.placement, hosts.clone(), Runner::Machines, cx).await?;
    if !cluster.layout.layout.adopted.is_empty() {
        output::hint(
            "the restored data is in each folder's `data`: move it there if a node is to have another data directory",
        );
    }
    print_folders(&cluster, &hosts, cx)
}

pub fn print_folders(cluster: &ClusterDir, hosts: &[Host], cx: &Context) -> Result<()> {
    let nodes = || cluster.nodes().into_iter().filter(|node| hosts.iter().any(|host| host.name == node.name));
    let described = nodes().map(|node| {
        let (url, folder) = (cluster.url(node).to_string(), cluster.folder(&node.name));
        json!({"name": node.name, "region": node.region, "url": url, "config": folder.join("node.toml")})
    });
    cx.print(&json!({"nodes": Vec::from_iter(described)}), |out| {
        output::hint("copy each folder to its machine, keeping its modes, and run `ogv node FOLDER --data DATA --new-disk` there once, then `ogv node FOLDER --data DATA`");
        nodes().try_for_each(|node| {
            Ok(writeln!(out, "{}  {}", cluster.folder(&node.name).display(), cluster.url(node))?)
        })
    })
}
