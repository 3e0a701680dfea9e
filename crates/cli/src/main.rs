//! The `ogv` command. This is the only crate that prints.

mod commands;
mod context;
mod describe;
mod failure;
mod landed;
mod merge_tool;
mod output;
mod patch;
mod session;

use std::process::ExitCode;

use clap::Parser;

use crate::context::Context;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Version control for fleets of coding agents.
#[derive(Parser)]
#[command(name = "ogv", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    context: Context,
}

const EXAMPLES: &str = "\
Examples:
  ogv serve repo &                 Start a repository, and print its URL
  ogv import src --url URL         Put a directory in it
  ogv clone URL work && cd work    Make a working copy
  ogv land -m 'Raise the limit'    Save your changes

Exit status: 0 done, 1 failed, 2 wrong usage, 75 try again.";

#[tokio::main]
async fn main() -> ExitCode {
    let Cli { command, context } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(usage) => return failure::report_usage(&usage),
    };
    let outcome = command.run(&context).await;
    context.remember_token();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => failure::report(&failure, context.json),
    }
}
