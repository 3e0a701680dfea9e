use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_server::Config;
use serde_json::json;

use crate::context::Context;

/// Run one node of a cluster
///
/// It logs JSON lines to standard error; OGV_LOG sets the level. It is safe to kill at any time.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv node cluster/nodes/east-1 --data /var/lib/ogv --new-disk    Once\n  ogv node cluster/nodes/east-1 --data /var/lib/ogv"
)]
pub struct Args {
    /// A node.toml that `ogv cluster plan` wrote, or its folder
    config: PathBuf,
    /// Keep the data here, whatever the configuration says
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Say that the data directory is a new disk, and exit; run this once for each disk, by hand. The node may be running
    #[arg(long)]
    new_disk: bool,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
pub struct Overrides {
    /// Listen on this host:port; port 0 picks a free one
    #[arg(long, value_name = "ADDR")]
    pub listen: Option<String>,
    /// Serve /metrics, /livez, /readyz and /healthz on this host:port, over plain HTTP
    #[arg(long, value_name = "ADDR")]
    pub monitor: Option<String>,
    /// Memory for reduced files [default: a quarter to three eighths of the node's memory, up to 1536 a core]
    #[arg(long, env = "OGV_CACHE_MIB", value_name = "MIB")]
    pub cache_mib: Option<u32>,
    /// The most memory that the node may take [default: the machine's, or the limit on the process]
    #[arg(long, env = "OGV_MEMORY_MIB", value_name = "MIB")]
    pub memory_mib: Option<u32>,
}

impl Overrides {
    pub fn over(self, config: Config) -> Config {
        Config {
            listen: self.listen.unwrap_or(config.listen),
            monitor: self.monitor.or(config.monitor),
            cache_mib: self.cache_mib.or(config.cache_mib),
            memory_mib: self.memory_mib.or(config.memory_mib),
            ..config
        }
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let mut config = args.overrides.over(Config::load(&args.config)?);
    config.data = args.data.map_or(Ok(config.data), std::path::absolute)?;
    if args.new_disk {
        ogv_server::take_new_disk(&config)?;
        return cx.print(&json!({"data": config.data.to_string_lossy()}), |out| {
            Ok(writeln!(
                out,
                "{} is marked as a new disk. Unless the node is running, start it without --new-disk.",
                config.data.display()
            )?)
        });
    }
    match ogv_server::run_until_stopped(config, async |server| announce(server, cx)).await? {}
}

pub fn announce(server: &ogv_server::Server, cx: &Context) -> Result<()> {
    let ready = json!({"url": server.url.to_string(), "monitor": server.monitor});
    cx.print(&ready, |out| Ok(writeln!(out, "{}", server.url)?))
}
