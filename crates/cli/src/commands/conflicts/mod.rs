mod text;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Conflicts;
use ogv_core::api::{Conflicted, Target};
use ogv_core::{Conflict, Contender, Lines, Operation, Proposal, Side};
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::ReadArgs;
use crate::output::hint;
use crate::session::hint_if_absent;
use crate::shown::{Shown, Sighting};

/// Show the open conflicts, with the base and each side
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv conflicts\n  ogv conflicts src/limits.rs --full")]
pub struct Args {
    /// Look only here
    path: Option<PathBuf>,
    /// Only those that name an edit of yours
    #[arg(long)]
    mine: bool,
    /// Show every contender and every line, however many
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let client = &cx.read(&args.cut).await?.snapshot().await?;
    let me = client.signer().author;
    let mut files: Vec<Conflicted> =
        client.conflicted(scope.clone(), args.mine.then_some(me)).try_collect().await?;
    files.sort_by(|a, b| a.path.cmp(&b.path));
    let mut files =
        stream::iter(files).map(|file| client.conflicts(Target::File(file.view.file), None)).buffered(16);
    let (mut out, mut listed, mut first) = (cx.paged(), Vec::new(), None);
    let mut shown = BTreeSet::new();
    while let Some(file) = files.try_next().await? {
        let is_mine = |contender: &Contender| file.view.source(contender.source).author == me;
        let wanted = |conflict: &&Conflict| !args.mine || conflict.contenders.iter().any(is_mine);
        for conflict in file.view.conflicts.iter().filter(wanted) {
            first.get_or_insert(conflict.id);
            shown.insert(conflict.id);
            if cx.json {
                listed.push(as_json(&file, conflict));
            } else {
                text::write(&mut out, &file, conflict, me, args.full)?;
            }
        }
    }
    Shown::of(client, cx)?.add(Sighting { token: client.token(), has_sides: true, conflicts: shown });
    if cx.json {
        out.json(&json!({"conflicts": listed, "token": client.token().to_string()}))?;
    } else if first.is_none() {
        writeln!(out, "No open conflicts")?;
    }
    out.finish()?;
    if let Some(id) = first.filter(|_| !cx.json) {
        hint(format!("run `ogv decide {}` with --keep OP, --all, --file FILE or --tool CMD", id.short()));
    } else if first.is_none() {
        hint_if_absent(client, &scope).await?;
    }
    Ok(())
}

fn author<'a>(file: &'a Conflicts, contender: &Contender) -> (Who<'a>, &'a Operation) {
    let source = file.view.source(contender.source);
    let who = Who { signer: file.authors.get(source.author), vouched: source.vouched.as_deref() };
    (who, &file.operations[&source.edit.op].op)
}

fn sides(contender: &Contender) -> &[Side] {
    if let Proposal::Hunks(sides) = &contender.proposal { sides } else { &[] }
}

/// What a contender does, where its lines do not say.
fn proposal(file: &Conflicts, contender: &Contender) -> Option<String> {
    let settled = contender.settles.iter().map(|(source, _)| file.view.source(*source).edit.op.short());
    match &contender.proposal {
        Proposal::Hunks(sides) => sides.is_empty().then(|| "changed".into()),
        Proposal::Name(entry) => Some(describe::naming(entry.as_ref())),
        Proposal::Drop => Some(format!("a decision to drop {}", Vec::from_iter(settled).join(", "))),
        Proposal::Malformed => Some("malformed, so it can only be dropped".into()),
        Proposal::Omitted => Some("too large to show beside the others; see `ogv show`".into()),
    }
}

fn as_json(file: &Conflicts, conflict: &Conflict) -> Value {
    let text =
        |lines: &Lines| lines.blob.is_none().then(|| String::from_utf8_lossy(&lines.text).into_owned());
    let side =
        |side: &Side| json!({"line": side.at.start + 1, "base": text(&side.base), "text": text(&side.lines)});
    let contender = |contender: &Contender| {
        let (who, Operation { stamp, message, labels, .. }) = author(file, contender);
        let (does, sides) = (proposal(file, contender), Vec::from_iter(sides(contender).iter().map(side)));
        let rest = json!({"in_tree": contender.in_tree, "stamp": stamp, "message": message, "labels": labels, "does": does, "sides": sides});
        describe::joined(json!({"op": file.view.source(contender.source).edit.op}), who.json(rest))
    };
    let kind = conflict.kind.name();
    let (path, contenders) =
        (file.view.last_entry.path.to_string(), conflict.contenders.iter().map(contender));
    json!({"id": conflict.id, "path": path, "kind": kind, "contenders": Vec::from_iter(contenders)})
}
