use anyhow::Result;

use super::branch::ReviewArgs;
use crate::context::Context;

/// Reject a branch as it is now
///
/// That keeps it out of the protected paths that you may review, until it changes or you approve it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv reject retries -m 'It never gives up'")]
pub struct Args {
    #[command(flatten)]
    review: ReviewArgs,
    /// Why
    #[arg(short, long)]
    message: String,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    args.review.run(false, &args.message, cx).await
}
