use anyhow::Result;

use crate::context::Context;
use crate::options::LabelArgs;

/// Merge a branch into main
///
/// All of it lands or none of it, and each line keeps its author. If the branch has a conflict, or lacks an approval or
/// a test, the command fails and says so.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv submit retries")]
pub struct Args {
    /// The branch [default: the working copy's]
    name: Option<String>,
    /// Refuse unless it is in this state
    #[arg(long)]
    state: Option<String>,
    /// The merge's message [default: the branch's name and title]
    #[arg(short, long)]
    message: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (name, message) = (super::branch::named(args.name, cx)?, args.message.unwrap_or_default());
    let client = cx.connect().await?.with_labels(args.labels.map());
    super::branch::refuse_namesake(&name, args.state.as_deref(), &client, cx).await?;
    let submit = async |client: &ogv_client::Client| {
        client.submit_branch(&name, args.state.as_deref(), &message).await
    };
    cx.print_landed_aside(&cx.repeatable(&client, &("submit", &name, &args.state), submit).await?)
}
