//! One module for each command. Each has `pub struct Args`, whose doc comment is its help, and
//! `pub async fn run(args: Args, cx: &Context) -> anyhow::Result<()>`.

use crate::context::Context;

mod bench;
mod bundle;
mod cluster;
mod completions;
mod demo;
mod digest;
mod git;
mod key;
mod man;
mod node;
mod replay;
mod resolve;
mod serve;
mod sim;
mod undo;
mod verify;

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub async fn run(self, cx: &Context) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => Box::pin($module::run(args, cx)).await,)*
                }
            }
        }
    };
}

// In the order that `--help` lists them.
commands! {
    // Working in a repository.

    // Changing its history, and other ways in.
    Undo => undo,
    Resolve => resolve,
    Git => git,

    // Running one.
    Bench => bench,
    Demo => demo,
    Serve => serve,
    Cluster => cluster,
    Node => node,
    Key => key,
    Digest => digest,
    Verify => verify,
    Bundle => bundle,
    Replay => replay,
    Sim => sim,

    // The shell.
    Completions => completions,
    Man => man,
}
