//! `ogv cluster`: making a cluster, running it on this machine, looking at it and changing it.

mod change;
mod found;
mod local;
mod loss;
mod marks;
mod outlive;
mod plan;
mod releases;
mod rescue;
mod status;
mod upgrade;

#[cfg(feature = "sim")]
pub use found::placements;
use std::path::{Path, PathBuf};

use anyhow::Result;
pub use found::FirstRun;
pub use local::PATIENCE;
use ogv_client::{Client, Home};
use ogv_server::ClusterDir;
pub use upgrade::upgrade_served;

use crate::context::Context;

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
    /// End every partition
    Heal {
        dir: PathBuf,
    },
    Plan(plan::Args),
    Add(change::Add),
    Rebalance(change::Rebalance),
    Retire(change::Retire),
    Replace(change::Replace),
    Remove(change::Remove),
    Outlive(outlive::Args),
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
        Command::Outlive(args) => outlive::run(args, cx).await,
        Command::Upgrade(args) => upgrade::run(args, cx).await,
        Command::AcceptLoss(args) => loss::run(args, cx).await,
        Command::Replace(args) => change::replace(args, cx).await,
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
