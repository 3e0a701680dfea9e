use std::io::Write;

use anyhow::{Result, bail};
use ogv_client::{Grain, Remedy, Resolver, Rule};
use ogv_core::fail;
use serde_json::json;

use crate::context::Context;
use crate::failure::is_closed_pipe;
use crate::merge_tool;
use crate::options::{LabelArgs, MainArgs};
use crate::output::{Safe, style, to_stderr};

/// With `--once`, so many rounds in a row may be overtaken by other work.
const TRIES: usize = 10;

/// Decide routine conflicts, by a rule for each path
///
/// Records ordinary signed decisions, and leaves what it cannot decide. Several may run at once. The first
/// rule whose glob matches a path applies; a glob with no `/` matches a file's name in any directory.
#[derive(clap::Args)]
#[command(after_help = "Rules:
  GLOB=all      keep every block, as in a changelog
  GLOB=lines    merge changes to different lines, even neighbouring ones
  GLOB=words    also merge changes to different words of a line
  GLOB=once     where several made the very same change, keep it once
  GLOB=run:CMD  CMD reads $BASE, $OURS and $THEIRS, and writes $MERGED or fails

Example:
  ogv resolve CHANGELOG.md=all '*.toml=words' '*.rs=run:merge-rust \"$BASE\" \"$OURS\" \"$THEIRS\" >\"$MERGED\"'")]
pub struct Args {
    #[arg(required = true, value_name = "GLOB=HOW", value_parser = rule)]
    rules: Vec<Rule>,
    /// Stop when there is nothing more to decide
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    main: MainArgs,
    #[command(flatten)]
    labels: LabelArgs,
}

fn rule(text: &str) -> Result<Rule> {
    let (glob, how) = text.split_once('=').unwrap_or((text, ""));
    let remedy = match (how, how.strip_prefix("run:")) {
        ("all", _) => Remedy::All,
        ("lines", _) => Remedy::Merge(Grain::Lines),
        ("words", _) => Remedy::Merge(Grain::Words),
        ("once", _) => Remedy::Once,
        (_, Some(command)) => Remedy::Tool(merge_tool::unattended(command)),
        _ => bail!("end a rule with =all, =lines, =words, =once or =run:COMMAND"),
    };
    Ok(Rule::new(glob, remedy)?)
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    args.main.require("resolve", cx)?;
    let (mut resolver, mut decisions, mut failure) = (Resolver::new(&client, args.rules), 0_u64, None);
    let mut stopped = std::pin::pin!(tokio::signal::ctrl_c());
    let (mut open, mut fruitless) = (0, 0);
    loop {
        let look = async { if args.once { resolver.round().await } else { resolver.next_round().await } };
        let round = tokio::select! {
            _ = &mut stopped => break,
            round = look => match round {
                Err(error) if error.retryable() && !args.once => {
                    to_stderr(style::BAD, "still trying", Safe::new(&error.message));
                    continue;
                }
                round => round?,
            },
        };
        (open, decisions) = (round.open, decisions + round.landed.len() as u64);
        for (path, error) in round.failed {
            to_stderr(style::BAD, "not decided", Safe::new(&format!("{path}: {error}")));
            failure = Some(error);
        }
        let tell = || -> Result<()> {
            let mut out = cx.out();
            for (path, landed) in round.landed.iter().filter(|_| !cx.json) {
                let op = out.palette.paint(style::ID, landed.op.short());
                writeln!(out, "Landed {op} in {}", Safe::new(path.as_bytes()))?;
            }
            out.finish()?;
            Ok(())
        };
        // A reader who has heard enough does not end work that has an end.
        tell()
            .or_else(|failure| if args.once && is_closed_pipe(&failure) { Ok(()) } else { Err(failure) })?;
        fruitless = if round.landed.is_empty() { fruitless + 1 } else { 0 };
        match round.overtaken.first() {
            _ if !args.once || fruitless == 0 => {}
            Some(_) if fruitless < TRIES => {}
            Some(path) => {
                fail!(Unavailable, "{path:?} changed each time that it was decided"; "run this again")
            }
            None => break failure.map_or(Ok(()), Err)?,
        }
    }
    cx.print(&json!({"decisions": decisions, "open": open, "token": client.token().to_string()}), |out| {
        Ok(writeln!(out, "Decisions landed: {decisions}. Conflicts left open: {open}.")?)
    })
}
