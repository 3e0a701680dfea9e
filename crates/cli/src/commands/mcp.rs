use anyhow::Result;
use ogv_client::Home;

use crate::context::Context;
use crate::options::{BranchArgs, LabelArgs};
use crate::stdio;

/// Serve an agent's tools over the Model Context Protocol, on standard input and output
///
/// An agent host starts this. Each operation gets the labels `model` and `run`. Without --key, it signs as an
/// agent that you sponsor, which is granted on first use.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv mcp --url URL --key fixer.key --model MODEL")]
pub struct Args {
    /// The model that calls the tools [default: what it says it is]
    #[arg(long, env = "OGV_MODEL")]
    model: Option<String>,
    /// A name for this run, by which it can be listed or undone [default: a random one]
    #[arg(long, env = "OGV_RUN")]
    run: Option<String>,
    /// The name of that agent [default: yours, with -mcp]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    on: BranchArgs,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let mut labels = args.labels.map();
    labels.extend(args.model.map(|model| ("model".into(), model)));
    labels.extend(args.run.map(|run| ("run".into(), run)));
    labels.entry("run".into()).or_insert_with(|| format!("{:012x}", rand::random::<u64>() >> 16));
    let options = cx.client_options();
    let (home, url, key) = (Home::locate()?, cx.repository_url()?.into(), cx.secret_key()?);
    let vet = Box::new(cx.stray_url_guard()?);
    let (signs_as_given, agent) = (cx.key_is_given && args.name.is_none(), args.name);
    let branch = args.on.branch.or(cx.own_branch().map(Into::into));
    let config = ogv_mcp::Config { home, url, key, signs_as_given, agent, options, vet, labels, branch };
    let (host, output) = stdio::as_socket()?;
    ogv_mcp::serve(config, host).await?;
    Ok(output.await??)
}
