use std::io::Write;

use anyhow::Result;
use clap::CommandFactory;

use crate::context::Context;

/// Print a shell's completion script
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(ogv completions bash)")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "ogv", &mut script);
    cx.print(&String::from_utf8_lossy(&script), |out| Ok(out.write_all(&script)?))
}
