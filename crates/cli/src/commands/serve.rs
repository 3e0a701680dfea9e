use std::path::PathBuf;

use anyhow::Result;
use ogv_core::{Level, Placement, fail};
use ogv_server::{ClusterDir, Config, Host, Runner, SERVED, Server};

use super::cluster::{FirstRun, upgrade_served};
use super::node::{Overrides, announce};
use crate::context::Context;

/// Run a whole repository in one process
///
/// The first run creates it, with your key as admin. It prints its URL once it is ready, and comes back
/// at the same address. There is one copy of the data, so back it up with `ogv bundle export`.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv serve repo\n  ogv serve repo --listen 0.0.0.0:7420\n  ogv serve copy --restore backup.bundle"
)]
pub struct Args {
    /// Where the repository is kept
    dir: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    first_run: FirstRun,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let cluster = match args.first_run.existing(&args.dir)? {
        Some(cluster) => cluster,
        None => {
            let free = Host::local(1, &[SERVED.into()], None)?.remove(0).address;
            let host = Host::new(SERVED, SERVED, args.overrides.listen.as_ref().unwrap_or(&free), None)?;
            args.first_run.found(&args.dir, Placement::Global, vec![host], Runner::Here, cx).await?
        }
    };
    let [node] = cluster.nodes()[..] else {
        fail!(
            Invalid,
            "{} holds a cluster of several nodes; start it with `ogv cluster up`",
            args.dir.display()
        );
    };
    let config = args.overrides.over(Config::load(&cluster.folder(&node.name))?);
    let ready = async |server: &Server| {
        ClusterDir::remember_address(server)?;
        if server.node.news().level < Level::SUPPORTED.0.into() {
            upgrade_served(&args.dir, cx).await;
        }
        announce(server, cx)
    };
    match ogv_server::run_until_stopped(config, ready).await? {}
}
