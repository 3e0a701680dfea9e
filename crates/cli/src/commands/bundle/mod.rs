mod export;
mod import;
mod rules;
mod sender;

use std::path::PathBuf;

use anyhow::Result;
pub use import::tell_of_held;
pub use sender::Sender;

use crate::context::Context;
use crate::options::ReadArgs;

/// Save a repository's operations as a file, or send them from one
///
/// To make a new repository of a backup, give it to `serve` or `cluster up` as --restore.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv bundle export backup.bundle && ogv replay backup.bundle\n  ogv bundle export later.bundle --base backup.bundle"
)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write every operation to a file, which replaces an older one only when it is whole and has all of that
    Export {
        file: PathBuf,
        /// Write only what this earlier backup, with those that it goes on from, lacks
        #[arg(long, value_name = "EARLIER")]
        base: Option<PathBuf>,
        /// Replace the file even if it has operations that this export lacks
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        read: ReadArgs,
    },
    /// Send bundles' operations to a running cluster of the same repository, as an admin; it is safe to repeat
    Import {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Take what they do to protected paths too, although nobody has reviewed that here
        #[arg(long)]
        override_rules: bool,
    },
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.command {
        Command::Export { file, base, force, read } => {
            export::run(
                &cx.read_everything(&read).await?.snapshot().await?,
                &file,
                base.as_deref(),
                force,
                cx,
            )
            .await
        }
        Command::Import { files, override_rules } => {
            import::run(&cx.connect_latest().await?, &files, override_rules, cx).await
        }
    }
}
