//! `ogv cluster`: making a cluster, running it on this machine, looking at it and changing it.

mod change;
mod found;
mod local;
mod loss;
mod plan;
mod rescue;
mod status;
mod upgrade;

pub use found::placements;
use std::path::{Path, PathBuf};

use anyhow::Result;
pub use found::FirstRun;
pub use local::PATIENCE;
use ogv_client::{Client, Home};
use ogv_core::{Layout, Placement};
use ogv_server::ClusterDir;
pub use upgrade::upgrade_served;

use crate::context::Context;
use crate::output;

/// Start, watch and change a cluster of nodes
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  ogv cluster up trial --nodes 9      Nine processes on this machine, in three regions
  ogv cluster status trial
  ogv cluster cut trial west          Try a partition
  ogv cluster plan hosts.txt          Write the folders for separate machines")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Up(local::Up),
    /// Stop the nodes of a cluster on this machine; its data stays
    Down {
        dir: PathBuf,
    },
    Status(status::Args),
    /// Drop a region's traffic with the others, on this machine; clients still reach every node
    Cut {
        dir: PathBuf,
        region: String,
    },
    /// End every cut
    Heal {
        dir: PathBuf,
    },
    Plan(plan::Args),
    Add(change::Add),
    Rebalance(change::Rebalance),
    Retire(change::Retire),
    Replace(change::Replace),
    Remove(change::Remove),
    Upgrade(upgrade::Args),
    AcceptLoss(loss::Args),
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.command {
        Command::Up(args) => local::up(args, cx).await,
        Command::Down { dir } => local::down(&dir, cx).await,
        Command::Status(args) => status::run(args, cx).await,
        Command::Cut { dir, region } => local::cut(&dir, &region, cx).await,
        Command::Heal { dir } => local::heal(&dir, cx).await,
        Command::Plan(args) => plan::run(args, cx).await,
        Command::Add(args) => change::add(args, cx).await,
        Command::Rebalance(args) => change::rebalance(args, cx).await,
        Command::Retire(args) => change::retire(args, cx).await,
        Command::Remove(args) => change::remove(args, cx).await,
        Command::Upgrade(args) => upgrade::run(args, cx).await,
        Command::AcceptLoss(args) => loss::run(args, cx).await,
        Command::Replace(args) => change::replace(args, cx).await,
    }
}

/// With `global` placement a write should outlive any one region. Seats never move, so a group's may not.
fn warn_of_groups_in_one_region(layout: &Layout) {
    let regions = layout.regions();
    if layout.placement != Placement::Global || regions.len() < 2 {
        return;
    }
    let cure = match regions.len() {
        2 => "it takes three regions to avoid that",
        _ => "add a node to each region that has none without a seat, `rebalance`, and `retire` that group",
    };
    for (index, group) in layout.groups.iter().enumerate().filter(|(_, group)| !group.retired) {
        let seats_in =
            |region| group.seats.iter().filter(|&&seat| layout.node(seat).region == region).count();
        if let Some(region) = regions.iter().find(|region| seats_in(region.as_str()) >= group.majority()) {
            output::warn(&format!(
                "group {index} has most of its seats in {region:?}, so its newest writes are lost if that region is destroyed; {cure}"
            ));
        }
    }
}

/// Connects to the cluster in `dir` if one is given, whatever OGV_URL says.
async fn connect(dir: Option<&Path>, cx: &Context) -> Result<Client> {
    match dir {
        Some(dir) => {
            let urls = ClusterDir::open(dir)?.urls();
            Ok(Home::locate()?.connect(&urls, cx.secret_key()?, cx.client_options()).await?)
        }
        None => cx.connect().await,
    }
}
