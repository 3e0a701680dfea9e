use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context as _, Result, bail};
use ogv_client::BlameLine;
use ogv_client::report::Credit;
use ogv_core::api::Target;
use ogv_core::{Kind, OpId, Source};
use serde::Serialize;

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::TreeArgs;
use crate::output::style;

/// Show who wrote each line of a file, and in which operation
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv blame src/main.rs\n  ogv blame src/main.rs -L 10,40 --labels")]
pub struct Args {
    path: PathBuf,
    /// Only these lines, counted from 1
    #[arg(short = 'L', long, value_name = "FIRST,LAST", value_parser = line_range)]
    lines: Option<Range<u32>>,
    /// Also show each operation's labels, such as model and run
    #[arg(long)]
    labels: bool,
    #[command(flatten)]
    tree: TreeArgs,
}

fn line_range(text: &str) -> Result<Range<u32>> {
    let (first, last) = text.split_once([',', '-', ':']).unwrap_or((text, text));
    let range = || Some(first.trim().parse::<u32>().ok()?.checked_sub(1)?..last.trim().parse().ok()?);
    range().filter(|range| !range.is_empty()).context("write two line numbers from 1 up, as in 10,40")
}

#[derive(Serialize)]
struct Line<'a> {
    author: &'a str,
    op: OpId,
    text: std::borrow::Cow<'a, str>,
    line: u32,
    kind: Kind,
    sponsor: Option<&'a str>,
    vouched_by: Option<&'a str>,
    stamp: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    labels: Option<&'a BTreeMap<String, String>>,
}

#[derive(Serialize)]
struct Lines<'a> {
    lines: Vec<Line<'a>>,
    token: String,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let path = cx.path(&args.path)?;
    let client = cx.read_tree(&args.tree).await?;
    let blame = client.blame(Target::Path(path), args.lines.clone()).await?;
    let total = blame.view.total_lines;
    if args.lines.is_some_and(|lines| lines.start >= total) {
        bail!("the file has only {}; give -L a line that it has", describe::count(total as usize, "line"));
    }
    let ops = BTreeSet::from_iter(
        blame.view.authors(&blame.view.lines).filter(|_| args.labels).map(|it| it.edit.op),
    );
    let operations = client.operations(&Vec::from_iter(ops)).await?;
    let labels = BTreeMap::from_iter(operations.iter().map(|(signed, _)| (signed.id, &signed.op.labels)));
    let mut out = cx.paged();
    if cx.json {
        let lines = blame.lines().map(|BlameLine { number, text, name, source, signer }| Line {
            author: name,
            op: source.edit.op,
            text: String::from_utf8_lossy(text),
            line: number + 1,
            kind: signer.grant.kind,
            sponsor: signer.sponsor.as_deref(),
            vouched_by: source.vouched.as_ref().map(|_| &*signer.grant.name),
            stamp: source.stamp,
            labels: labels.get(&source.edit.op).copied(),
        });
        out.json(&Lines { lines: lines.collect(), token: blame.token.to_string() })?;
        return out.finish();
    }
    // Thousands of lines share a few authors and minutes, so each of those is spelled out once.
    let (lines, mut names, mut times) = (Vec::from_iter(blame.lines()), HashMap::new(), HashMap::new());
    let whose =
        |source: &'_ Source| (source.author, source.vouched.clone(), labels.get(&source.edit.op).copied());
    for &BlameLine { source, signer, .. } in &lines {
        names.entry(whose(source)).or_insert_with_key(|(_, vouched, labels)| {
            let labels = labels.map(|labels| format!(" {}", describe::brief_labels(labels)));
            format!(
                "{}{}",
                Who(&Credit::new(source.edit.op, signer, vouched.as_deref(), source.stamp)),
                labels.unwrap_or_default()
            )
        });
    }
    let wide = names.values().map(|who| who.chars().count()).max().unwrap_or(0).min(80);
    let (palette, digits) = (out.palette, blame.view.total_lines.to_string().len());
    names.values_mut().for_each(|who| *who = format!("{:wide$}", palette.paint(style::NAME, &*who)));
    for BlameLine { number, text, source, .. } in lines {
        let time = times.entry(source.stamp / 60_000).or_insert_with(|| describe::time(source.stamp));
        let (op, who) = (palette.paint(style::ID, source.edit.op.short()), &names[&whose(source)]);
        write!(out, "{op} {time} {who} {:digits$} ", number + 1)?;
        match &blame.view.lines.blob {
            Some(blob) => write!(out, "(a large or binary file of {} bytes)", blob.size)?,
            None => out.content(text.strip_suffix(b"\r\n").or(text.strip_suffix(b"\n")).unwrap_or(text))?,
        }
        writeln!(out)?;
    }
    out.finish()
}
