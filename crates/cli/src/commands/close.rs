use anyhow::Result;

use crate::context::Context;
use crate::options::LabelArgs;

/// Give up a branch's work
///
/// It stays in history: `--branch NAME --at CUT` reads it at any earlier cut.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv close retries -m 'Done another way'")]
pub struct Args {
    /// The branch
    name: String,
    /// Refuse unless it is in this state
    #[arg(long)]
    state: Option<String>,
    /// Why
    #[arg(short, long)]
    message: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect().await?.with_labels(args.labels.map());
    let (state, message) = (args.state.as_deref(), args.message.unwrap_or_default());
    super::branch::refuse_namesake(&args.name, state, &client, cx).await?;
    let close = async |client: &ogv_client::Client| client.close_branch(&args.name, state, &message).await;
    let acted = cx.repeatable(&client, &("close", &args.name, state), close).await?;
    super::branch::print_acted("Closed", &args.name, &acted, cx)
}
