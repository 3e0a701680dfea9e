//! Only the node and the load, so that a change can be timed soon after an edit. `CONTRIBUTING.md` has the steps.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use ogv_bench::{Outcome, Watcher};
use ogv_client::{Home, Options};
use ogv_server::Config;
use serde_json::json;

/// Stands in for `ogv` in benchmarks. Any other command goes to the `ogv` on the PATH, which then starts this as its nodes.
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// The output is JSON anyway
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run the node that this folder describes, with no HTTP interface
    Node { folder: PathBuf },
    /// Run a load, and check every answer
    Bench {
        /// A node of the repository; several, comma-separated, for failover
        #[arg(long, env = "OGV_URL", hide_env_values = true)]
        url: Option<String>,
        #[command(flatten)]
        args: Box<ogv_bench::Args>,
    },
    #[command(external_subcommand)]
    Other(Vec<OsString>),
}

async fn bench(url: Option<String>, args: ogv_bench::Args) -> Result<()> {
    let connect = async {
        let (url, home) =
            (url.context("no repository is named; give --url or set OGV_URL")?, Home::locate()?);
        let sponsor = home.connect(&url, home.key()?, Options::default()).await?;
        Ok((sponsor, url, Arc::new(|_: ogv_bench::Event| ()) as Watcher))
    };
    match args.run(connect).await? {
        Outcome::SetUp(load) => println!("{}", json!({"load": load})),
        Outcome::Searched(search) => {
            println!("{}", serde_json::to_string(&search)?);
            ensure!(search.missing == 0, "acknowledged operations are missing");
        }
        Outcome::Ran(summary) => {
            println!("{}", serde_json::to_string(&summary)?);
            ensure!(summary.whole.wrong == 0, "{} answers were wrong", summary.whole.wrong);
        }
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    ogv_server::Heavy::switch_by(ogv_allocator::switch_arena);
    match Cli::parse().command {
        Command::Node { folder } => {
            match ogv_server::run_until_stopped(Config::load(&folder)?, async |_| Ok(())).await? {}
        }
        Command::Bench { url, args } => bench(url, *args).await,
        Command::Other(words) => {
            let mut ogv = std::process::Command::new("ogv");
            let failure = ogv.args(words).env("OGV_NODE_PROGRAM", std::env::current_exe()?).exec();
            Err(failure).context("that command needs `ogv` on the PATH")
        }
    }
}
