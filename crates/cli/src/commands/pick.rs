use anyhow::Result;

use crate::context::Context;
use crate::merge_tool;
use crate::options::{BranchArgs, LabelArgs};

/// Make a change again on a branch, such as a hotfix on a release line
///
/// Its lines keep their authors. If it clashes with the branch, nothing is saved, unless --tool merges it.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv branch release-1 --from v1.0\n  ogv pick 3fa9c1 --branch release-1")]
pub struct Args {
    /// A change of main, or work on any branch: its id, or the start of it
    op: String,
    #[command(flatten)]
    on: BranchArgs,
    /// For each file that clashes, run a shell command that merges $BASE, $OURS and $THEIRS into $MERGED
    #[arg(long, value_name = "CMD")]
    tool: Option<String>,
    /// Say what would happen, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Why [default: the change's own message]
    #[arg(short, long)]
    message: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = args.on.aim(cx.connect_latest().await?.with_labels(args.labels.map()), cx)?;
    let plan = client.plan_pick(&args.op, args.tool.as_deref().map(merge_tool::of));
    if args.dry_run {
        return cx.print_foreseen(&client.dry_run(plan.await?).await?);
    }
    let request = ("pick", &args.op, client.branch_name());
    cx.print_landed_aside(&cx.once(&client, &request, args.message.as_deref(), plan).await?.0)
}
