use std::path::PathBuf;

use anyhow::Result;

use crate::context::Context;
use crate::options::TreeArgs;

/// Find the repository's files by name
///
/// The exit status is 1 if none is found.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv find parser\n  ogv find 'test_*.py' tests")]
pub struct Args {
    /// Part of a name in any case, or a glob. With a slash, it is compared with the path
    name: String,
    /// Look only here
    paths: Vec<PathBuf>,
    /// Stop after this many files
    #[arg(long, value_name = "N")]
    limit: Option<std::num::NonZero<usize>>,
    #[command(flatten)]
    tree: TreeArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let searching = ogv_client::by_name(&args.name, cx.paths(&args.paths)?);
    super::grep::print_all(
        &searching,
        args.limit.map_or(usize::MAX, Into::into),
        Default::default(),
        &args.tree,
        cx,
    )
    .await
}
