use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::context::Context;

/// Move a file or a directory, so that it keeps its authors however much it changes
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv mv src/util.rs src/text.rs")]
pub struct Args {
    from: PathBuf,
    /// The new path, or a directory to move it into
    to: PathBuf,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (from, to) = (cx.path(&args.from)?, cx.path(&args.to)?);
    let to = cx.working_copy().await?.rename(&from, &to)?;
    cx.print(&json!({"from": from.to_string(), "to": to.to_string()}), |_| Ok(()))
}
