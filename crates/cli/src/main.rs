//! The `ogv` command. This is the only crate that prints.

mod commands;
mod context;
mod describe;
mod failure;
mod landed;
mod merge_tool;
mod options;
mod outbox;
mod output;
mod patch;
mod session;
mod shown;
mod startup;
mod stdio;

use std::process::ExitCode;

use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches, Parser};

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

/// A message may start with a dash, as a list does.
fn with_free_messages(command: clap::Command) -> clap::Command {
    let free = |arg: clap::Arg| if arg.get_id() == "message" { arg.allow_hyphen_values(true) } else { arg };
    command.mut_args(free).mut_subcommands(with_free_messages)
}

fn parse() -> Result<Cli, clap::Error> {
    let matches = with_free_messages(Cli::command()).try_get_matches()?;
    let mut cli = Cli::from_arg_matches(&matches)?;
    cli.context.url_is_inherited = matches.value_source("url") == Some(ValueSource::EnvVariable);
    cli.context.key_is_given = matches.value_source("key") == Some(ValueSource::CommandLine);
    Ok(cli)
}

fn main() -> ExitCode {
    startup::allow_huge_pages(false);
    let Cli { command, context } = match parse() {
        Ok(cli) => cli,
        Err(usage) => return failure::report_usage(&usage),
    };
    let runtime = startup::runtime(command.network_threads()).map_err(Into::into);
    let outcome = runtime.and_then(|runtime| runtime.block_on(command.run(&context)));
    context.remember_token();
    if context.connected().is_some_and(|client| !client.is_complete()) {
        output::warn(ogv_client::INCOMPLETE);
    }
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => failure::report(&failure, context.json),
    }
}
