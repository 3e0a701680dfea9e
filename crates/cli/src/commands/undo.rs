use anyhow::Result;
use ogv_client::{Client, Undone};
use ogv_core::api::Filter;
use ogv_edit::Draft;

use crate::context::Context;
use crate::options::{ReadArgs, label};
use crate::outbox::Outbox;

/// Take back an operation, an author's work or a run
///
/// Lands one new change that removes what is left of them. Everyone else's later work stays, and restored
/// lines get their earlier authors back. The undo can itself be undone.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv undo 3fa9c1\n  ogv undo --author refactor-bot --label run=42")]
#[command(group = clap::ArgGroup::new("undone").required(true).multiple(true))]
pub struct Args {
    /// The operation, or any unique prefix of its id
    #[arg(group = "undone", conflicts_with_all = ["author", "labels"])]
    op: Option<String>,
    /// Every operation by this author
    #[arg(long, group = "undone", value_name = "NAME")]
    author: Option<String>,
    /// Every operation with this label
    #[arg(long = "label", group = "undone", value_name = "K=V", value_parser = label)]
    labels: Vec<(String, String)>,
    /// Go on with this token's work and all within reach, even if a replica group does not answer
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Why [default: what is undone]
    #[arg(short, long)]
    message: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let cut = ReadArgs { after: args.after.clone(), at: None };
    let client = if args.op.is_none() { cx.read_everything(&cut).await? } else { cx.read(&cut).await? };
    if args.after.is_some() {
        client.latest().await?;
    }
    let request = ("undo", &args.op, &args.author, &args.labels);
    cx.print_landed_aside(&Outbox::of(&client)?.land(&request, async || draft(&args, &client).await).await?)
}

/// The undo, and its message.
async fn draft(args: &Args, client: &Client) -> Result<(Draft, String)> {
    let (undone, what) = match &args.op {
        Some(prefix) => {
            let op = client.whole_of(client.find(prefix).await?).await?;
            (Undone::Operation(op), op.short())
        }
        None => {
            let by = args.author.iter().map(|name| format!(" by {name}"));
            let with = args.labels.iter().map(|(key, value)| format!(" with {key}={value}"));
            let what = format!("the operations{}", String::from_iter(by.chain(with)));
            let labels = args.labels.iter().cloned().collect();
            (Undone::Passing(Filter { author: args.author.clone(), labels, ..Filter::default() }), what)
        }
    };
    Ok((
        client.snapshot().await?.undoing(undone).await?,
        args.message.clone().unwrap_or(format!("Undo {what}")),
    ))
}
