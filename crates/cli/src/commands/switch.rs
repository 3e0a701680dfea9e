use anyhow::Result;
use ogv_client::MAIN;
use ogv_core::fail;
use ogv_workdir::SyncTo;

use super::sync::{merging, report};
use crate::context::Context;
use crate::output::{follow, progress};

/// Take the working copy to a branch, or back to `main`
///
/// Your local changes come along. If any is in the way, no file is touched, unless you give --merge.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv switch retries --new\n  ogv switch main")]
pub struct Args {
    /// The branch, or `main`
    name: String,
    /// Start the branch first
    #[arg(short = 'c', long)]
    new: bool,
    /// Write conflict markers where your changes clash with the branch, or its edits with main
    #[arg(long)]
    merge: bool,
    /// As --merge, but first run this shell command, which merges $BASE, $OURS and $THEIRS into $MERGED
    #[arg(long, value_name = "CMD")]
    tool: Option<String>,
}

pub async fn run(Args { name, new, merge, tool }: Args, cx: &Context) -> Result<()> {
    let mut copy = cx.working_copy().await?;
    let client = cx.connect_for(&copy).await?.following(&name)?;
    cx.resend(&client).await?;
    if new {
        client.latest().await?;
        if name != MAIN && client.branch_at().await?.branch().files().next().is_some() {
            fail!(Invalid, "the branch {name} exists already"; "join it without --new, or choose another name");
        }
        cx.repeatable(&client, &("start", &name, None::<&str>), async |it| {
            it.start_branch(&name, None, "").await
        })
        .await?;
    }
    let to = SyncTo { cut: None, merging: merging(merge, tool), switches: true };
    let (resent, synced) = copy.sync(&client, &to, &follow(&progress("Switching"))).await?;
    report(cx, &copy, synced, resent, false)
}
