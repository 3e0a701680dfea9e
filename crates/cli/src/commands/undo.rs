use std::path::PathBuf;

use anyhow::Result;
use ogv_client::{Home, Undo};

use crate::context::Context;
use crate::describe::parse_time;
use crate::options::{BranchArgs, ReadArgs, agents_of, label};

/// Take back an operation, an author's work or a run
///
/// Lands one new change that removes what is left of them. Everyone else's later work stays, and restored
/// lines get their earlier authors back. The undo can itself be undone. What it has to leave is listed.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv undo 3fa9c1\n  ogv undo --author refactor-bot --label run=42\n  ogv undo --author fixer --since 10m\n  ogv undo 3fa9c1 docs --dry-run",
    override_usage = "ogv undo <OP|--author WHO|--label K=V> [PATH]... [OPTIONS]"
)]
#[command(group = clap::ArgGroup::new("undone").required(true).multiple(true))]
pub struct Args {
    /// The operation, or the start of its id, unless --author, --sponsor or --label is given; then the only paths to take back
    #[arg(group = "undone", value_name = "OP|PATH")]
    targets: Vec<PathBuf>,
    /// Every operation by this author: a name, SPONSOR/NAME or a public key
    #[arg(long, group = "undone", value_name = "WHO")]
    author: Option<String>,
    /// Every operation by this person's agents
    #[arg(long, group = "undone", value_name = "WHO", conflicts_with = "author")]
    sponsor: Option<String>,
    /// Every operation with this label
    #[arg(long = "label", group = "undone", value_name = "K=V", value_parser = label)]
    labels: Vec<(String, String)>,
    /// Of those, only the ones from this time on: a date such as 2026-01-31, or an age such as 10m
    #[arg(long, value_name = "TIME", value_parser = zoned)]
    since: Option<String>,
    /// Go on with this token's work and all within reach, even if a replica group does not answer
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Say what would happen, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Why [default: what is undone]
    #[arg(short, long)]
    message: Option<String>,
    #[command(flatten)]
    on: BranchArgs,
}

/// An age stays as it is, so that a repeat of the command is the same request.
fn zoned(text: &str) -> Result<String> {
    let time = jiff::Timestamp::from_millisecond(parse_time(text)? as i64)?;
    Ok(if text.parse::<jiff::Span>().is_ok() { text.into() } else { time.to_string() })
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let Args { targets, author, sponsor, labels, since, after, dry_run, message, on } = args;
    let (op, paths) =
        targets.split_at(usize::from(author.is_none() && sponsor.is_none() && labels.is_empty()));
    let op = op.first().map(|op| op.to_string_lossy().into());
    let mut undo = Undo { op, author, labels: labels.into_iter().collect(), since, paths: cx.paths(paths)? };
    let cut = ReadArgs { after, at: None };
    let client = if undo.op.is_none() { cx.read_everything(&cut).await? } else { cx.read(&cut).await? };
    let client = on.aim(client, cx)?;
    if cut.after.is_some() {
        client.latest().await?;
    }
    undo.author = agents_of(&client, sponsor).await?.or(undo.author);
    let plan = async || client.snapshot().await?.plan_undo(&undo).await;
    if dry_run {
        return cx.print_foreseen(&client.dry_run(plan().await?).await?);
    }
    let (request, message) = (
        (client.branch_name().map_or("undo".into(), |name| format!("undo on {name}")), &undo),
        message.as_deref(),
    );
    let (mut landed, is_repeat) = cx.once(&client, &request, message, plan()).await?;
    // More operations may have been chosen since that was signed.
    if is_repeat && undo.op.is_none() && !landed.held {
        let rest = client.plan_rest_of(&undo, landed.op);
        match client.with_outbox(&Home::locate()?.0).finish(landed.op, rest).await {
            Ok(rest) if !rest.is_empty() => {
                landed = cx.once(&client, &request, message, async { Ok(rest) }).await?.0
            }
            Err(error) if error.retryable() => return Err(error.into()),
            _ => {}
        }
    }
    cx.print_landed_aside(&landed)
}
