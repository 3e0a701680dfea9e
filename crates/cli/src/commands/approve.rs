use anyhow::Result;

use super::branch::ReviewArgs;
use crate::context::Context;

/// Approve a branch as it is now
///
/// The approval lapses when anything more lands on the branch.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv diff --branch retries && ogv approve retries")]
pub struct Args {
    #[command(flatten)]
    review: ReviewArgs,
    /// A remark for its authors
    #[arg(short, long)]
    message: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    args.review.run(true, &args.message.unwrap_or_default(), cx).await
}
