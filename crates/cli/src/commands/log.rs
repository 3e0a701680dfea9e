use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future};
use ogv_client::{Client, Logged, Search, Telling, ToldEdit};
use ogv_core::RepoPath;
use ogv_core::api::{Filter, OpKind};
use serde_json::{Value, json};

use super::show;
use crate::context::Context;
use crate::describe::{self, Who, parse_time};
use crate::options::{TreeArgs, agents_of, from_cut, label};
use crate::output::{Out, Safe, hint, style};
use crate::session::hint_if_absent;

/// Of an operation's files, those that are named.
const FILES_SHOWN: usize = 5;
/// Of the newest imported operations, those that a hint looks at.
const IMPORTS_SEARCHED: usize = 1000;

/// List operations, newest first; for a file, across its renames
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv log -n 10\n  ogv log src/main.rs --author fixer --label run=42 --since 2h"
)]
pub struct Args {
    /// Only those that changed this file or directory
    path: Option<PathBuf>,
    /// Only those by this author: a name, SPONSOR/NAME or a public key
    #[arg(long, value_name = "WHO")]
    author: Option<String>,
    /// Only those by this person's agents
    #[arg(long, value_name = "WHO", conflicts_with = "author")]
    sponsor: Option<String>,
    /// Only those with this label
    #[arg(long = "label", value_name = "K=V", value_parser = label)]
    labels: Vec<(String, String)>,
    /// Only those from this time on: a date such as 2026-01-31, or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Only those before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Only those whose message matches this regular expression
    #[arg(long, value_name = "PATTERN")]
    grep: Option<String>,
    /// Let --grep ignore case
    #[arg(short, long, requires = "grep")]
    ignore_case: bool,
    /// Only those that this token or tag lacks
    #[arg(long, value_name = "CUT")]
    from: Option<String>,
    /// Only those that this token or tag has
    #[arg(long, value_name = "CUT", conflicts_with_all = ["at", "after"])]
    to: Option<String>,
    /// Show each one's lines too
    #[arg(short, long)]
    patch: bool,
    /// Stop after this many; -3 means -n 3
    #[arg(short = 'n', long, alias = "max-count", value_name = "N")]
    limit: Option<usize>,
    /// Print one line for each
    #[arg(long)]
    oneline: bool,
    #[command(flatten)]
    tree: TreeArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let mut tree = args.tree;
    tree.cut.at = args.to.or(tree.cut.at);
    let client = &cx.read_tree(&tree).await?.snapshot().await?;
    let search = Search {
        scope: scope.clone(),
        author: agents_of(client, args.sponsor).await?.or(args.author),
        labels: args.labels.into_iter().collect(),
        stamps: Search::between(args.since, args.until),
        grep: args.grep,
        ignore_case: args.ignore_case,
        ..match &args.from {
            Some(from) => client.search_beyond(&*from_cut(client, from).await?).await?,
            None => Search::default(),
        }
    };
    let is_filtered = search.author.is_some() || !search.labels.is_empty() || search.stamps.is_some();
    let log = client.search_log(search).take(args.limit.unwrap_or(usize::MAX));
    let mut log = log.map_ok(|op| explained(client, op, &scope, args.patch, cx.json)).try_buffered(16);
    let (mut out, mut listed, mut is_empty) = (cx.paged(), Vec::new(), true);
    while let Some((op, edits)) = log.try_next().await? {
        is_empty = false;
        if cx.json {
            let edits = args.patch.then(|| json!({"edits": Vec::from_iter(edits.iter().map(show::as_json))}));
            listed.push(describe::joined(as_json(&op), edits.unwrap_or_default()));
        } else {
            write(&mut out, &op, args.oneline)?;
            edits.iter().try_for_each(|edit| show::write(&mut out, edit))?;
            out.write_all(if args.oneline { b"" } else { b"\n" })?;
        }
    }
    if cx.json {
        out.json(&json!({"operations": listed, "token": client.token().to_string()}))?;
    }
    out.finish()?;
    if let Some(since) = args.since
        && has_older_imports(client, since).await?
    {
        hint(
            "some commits were imported since then with older dates; to list all that came in, give `--from` a token or a tag",
        );
    }
    if is_empty && args.limit != Some(0) {
        if is_filtered {
            hint("no operation passes the filters; names and labels must match exactly");
        }
        hint_if_absent(client, &scope).await?;
    }
    Ok(())
}

/// Whether an import has, from `since` on, brought a commit that was made before then.
async fn has_older_imports(client: &Client, since: u64) -> Result<bool> {
    let imported =
        client.log(Filter { labels: [("git.import".into(), "1".into())].into(), ..Filter::default() });
    let recent = imported.take(IMPORTS_SEARCHED).try_take_while(|op| future::ok(op.listed.time >= since));
    Ok(recent.try_any(|op| future::ready(op.stamp < since)).await?)
}

/// With its edits within `scope`, if they are wanted. A grant or a tag has no message, so people are shown what it does.
async fn explained(
    client: &Client,
    mut op: Logged,
    scope: &RepoPath,
    with_edits: bool,
    as_signed: bool,
) -> ogv_core::Result<(Logged, Vec<ToldEdit>)> {
    if !as_signed && op.message.is_empty() && op.files.is_empty() {
        op.message = client.operation(op.credit.op).await?.op.purpose().unwrap_or_default();
    }
    let mut edits = Vec::new();
    if with_edits {
        edits = client.tell(&op.credit.op.to_string(), Telling::whole(true)).await?.edits;
        edits.retain(|edit| edit.path.is_within(scope));
    }
    Ok((op, edits))
}

pub fn as_json(Logged { credit, kind, message, labels, parents, files, withdrawn }: &Logged) -> Value {
    let paths = Vec::from_iter(files.iter().map(|(_, path)| path.to_string()));
    Who(credit).json(json!({
        "type": kind, "message": message, "labels": labels, "parents": parents, "paths": paths,
        "withdrawn": withdrawn,
    }))
}

pub fn write(out: &mut Out, summary: &Logged, oneline: bool) -> Result<()> {
    let (palette, credit) = (out.palette, &summary.credit);
    let (op, time) = (palette.paint(style::ID, credit.op.short()), describe::time(credit.stamp));
    write!(out, "{op} {time} {}", palette.paint(style::NAME, Who(credit)))?;
    if !matches!(summary.kind, OpKind::Edits | OpKind::Staged | OpKind::Publish) {
        write!(out, " [{}]", json!(summary.kind).as_str().unwrap_or_default())?;
    }
    if summary.withdrawn {
        write!(out, " [withdrawn]")?;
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
    Ok(())
}
