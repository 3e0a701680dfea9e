use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future};
use ogv_client::Client;
use ogv_core::api::{Filter, OpKind, Summary};
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::{self, Who, parse_time};
use crate::options::{ReadArgs, label};
use crate::output::{Out, Safe, hint, style};
use crate::session::hint_if_absent;

/// Of an operation's files, those that are named.
const FILES_SHOWN: usize = 5;

/// List operations, newest first; for a file, across its renames
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv log -n 10\n  ogv log src/main.rs --author fixer --label run=42 --since 2h"
)]
pub struct Args {
    /// Only those that changed this file or directory
    path: Option<PathBuf>,
    /// Only those by this author
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only those with this label
    #[arg(long = "label", value_name = "K=V", value_parser = label)]
    labels: Vec<(String, String)>,
    /// Only those from this time on: a date such as 2026-01-31, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Only those before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Stop after this many
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Print one line for each
    #[arg(long)]
    oneline: bool,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let filter = Filter {
        author: args.author,
        labels: args.labels.into_iter().collect(),
        stamps: args.since.or(args.until).map(|_| args.since.unwrap_or(0)..args.until.unwrap_or(u64::MAX)),
        scope: args.path.as_deref().map(|path| cx.path(path)).transpose()?,
    };
    let is_filtered = filter.author.is_some() || !filter.labels.is_empty() || filter.stamps.is_some();
    let client = cx.read(&args.cut).await?.snapshot().await?;
    // A large change is listed once: as what publishes it or, in one file's history, as its part.
    let scope = filter.scope.clone().unwrap_or_default();
    let whole = scope.0.is_empty();
    let log = client.log(filter).try_filter(|each| future::ready(!whole || each.kind != OpKind::Staged));
    let log = log.take(args.limit.unwrap_or(usize::MAX));
    let mut log = log.map_ok(|summary| with_purpose(&client, summary, cx.json)).try_buffered(16);
    let (mut out, mut listed, mut is_empty) = (cx.paged(), Vec::new(), true);
    while let Some(summary) = log.try_next().await? {
        is_empty = false;
        let authors = client.authors([summary.author]).await?;
        let who = Who { signer: authors.get(summary.author), vouched: summary.vouched.as_deref() };
        if cx.json {
            listed.push(as_json(&summary, who));
        } else {
            write(&mut out, &summary, who, args.oneline)?;
        }
    }
    if cx.json {
        out.json(&json!({"operations": listed, "token": client.token().to_string()}))?;
    }
    out.finish()?;
    if is_empty && args.limit != Some(0) {
        if is_filtered {
            hint("no operation passes the filters; names and labels must match exactly");
        }
        hint_if_absent(&client, &scope).await?;
    }
    Ok(())
}

/// A grant or a tag has no message, so people are shown what it does.
async fn with_purpose(client: &Client, mut summary: Summary, as_signed: bool) -> ogv_core::Result<Summary> {
    use OpKind::{Genesis, Grant, Revoke, Tag};
    if !as_signed && summary.message.is_empty() && matches!(summary.kind, Genesis | Grant | Revoke | Tag) {
        summary.message = client.operations(&[summary.id]).await?[0].0.op.purpose().unwrap_or_default();
    }
    Ok(summary)
}

fn as_json(summary: &Summary, who: Who) -> Value {
    let Summary { id, kind, stamp, message, labels, parents, files, .. } = summary;
    let paths = Vec::from_iter(files.iter().map(|(_, path)| path.to_string()));
    let rest = json!({"type": kind, "stamp": stamp, "message": message, "labels": labels, "parents": parents, "paths": paths});
    describe::joined(json!({"op": id}), who.json(rest))
}

fn write(out: &mut Out, summary: &Summary, who: Who, oneline: bool) -> Result<()> {
    let palette = out.palette;
    let (op, time) = (palette.paint(style::ID, summary.id.short()), describe::time(summary.stamp));
    write!(out, "{op} {time} {}", palette.paint(style::NAME, who))?;
    if !matches!(summary.kind, OpKind::Edits | OpKind::Staged | OpKind::Publish) {
        write!(out, " [{}]", json!(summary.kind).as_str().unwrap_or_default())?;
    }
    if oneline {
        return Ok(writeln!(out, " {}", describe::subject(&summary.message))?);
    }
    if !summary.labels.is_empty() {
        write!(out, " {}", palette.paint(style::DIM, describe::brief_labels(&summary.labels)))?;
    }
    writeln!(out)?;
    summary.message.lines().try_for_each(|line| writeln!(out, "    {}", Safe::lines(line)))?;
    let mut paths = Vec::from_iter(
        summary.files.iter().take(FILES_SHOWN).map(|(_, path)| Safe::new(&path.0).to_string()),
    );
    paths.extend(
        (summary.files.len() > FILES_SHOWN)
            .then(|| format!("and {} more", summary.files.len() - FILES_SHOWN)),
    );
    if !paths.is_empty() {
        writeln!(out, "    {}", palette.paint(style::DIM, paths.join(", ")))?;
    }
    Ok(writeln!(out)?)
}
