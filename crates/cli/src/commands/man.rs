use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::CommandFactory;

use crate::context::Context;

/// Print the manual page, or write a page for every command
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv man | man -l -\n  ogv man ~/.local/share/man/man1")]
pub struct Args {
    /// Where to write the pages
    dir: Option<PathBuf>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let command = crate::Cli::command();
    let Some(dir) = args.dir else {
        let mut out = cx.out();
        clap_mangen::Man::new(command).render(&mut out)?;
        return out.finish();
    };
    let written = std::fs::create_dir_all(&dir).and_then(|()| clap_mangen::generate_to(command, &dir));
    written.with_context(|| format!("cannot write the pages to {}", dir.display()))
}
