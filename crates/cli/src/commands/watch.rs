use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use ogv_client::report::Credit;
use ogv_client::{Bookmark, Happened, Notice, Update, WatchedBranches, Watching};
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Names, Who};
use crate::output::{Out, Safe, hint, style};

/// Print changes and conflicts, or the events of branches, as they happen, until stopped or until --timeout
///
/// With --json, each update is one line, and has the token from which to go on with no gap.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv watch src\n  ogv watch --branch fix\n  ogv watch --after TOKEN --json"
)]
pub struct Args {
    /// Watch only here
    path: Option<PathBuf>,
    /// Only what happens to your edits: held, contested, decided or removed. With --branches, only those with your work
    #[arg(long)]
    mine: bool,
    /// Start from this token or tag [default: now]
    #[arg(long, value_name = "TOKEN|TAG")]
    after: Option<String>,
    /// Stop after this many updates
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
    /// Follow this branch's work, reviews, tests and merge. `main` is main, although the working copy is on a branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Follow every branch
    #[arg(long)]
    branches: bool,
    /// With --branches, only those whose names start with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let client = cx.connect_latest().await?;
    let author = args.mine.then_some(client.signer().author);
    let branches =
        WatchedBranches::asked(args.branch.as_deref(), args.branches, args.prefix.as_deref(), author)?;
    if branches.is_some() && args.path.is_some() {
        return Err(ogv_core::error!(Invalid, "a watch of branches takes no path"; "leave it out").into());
    } else if branches.is_none() && args.branch.is_none() {
        let hint = "give `--branch main` if you mean main, or `--branch NAME` for a branch's events";
        cx.require_main("watch").map_err(|it| it.with_hint(hint))?;
    }
    let mut since = if let Some(after) = &args.after {
        Bookmark::named(after, crate::options::at_cut(&client, after).await?.token())?
    } else {
        client.token().into()
    };
    hint(format!("watching from {since}"));
    let watching = Watching { scope, author };
    let (mut out, began, timeout) = (cx.out(), Instant::now(), cx.timeout.unwrap_or(Duration::MAX));
    for _ in 0..args.limit.unwrap_or(usize::MAX) {
        let left = timeout.saturating_sub(began.elapsed());
        let update = match &branches {
            Some(branches) => client.branch_news_within(since.cut, branches, left).await?,
            None => client.news_within(since, &watching, left).await?,
        };
        if update.is_empty() {
            break;
        }
        write(&mut out, &update, cx.json)?;
        out.flush()?;
        since = update.bookmark;
        if left.is_zero() {
            break;
        }
    }
    Ok(())
}

fn write(out: &mut Out, update: &Update, as_json: bool) -> Result<()> {
    let changes =
        update.changed.iter().filter(|each| each.before.is_some() || each.after.is_some()).map(|each| {
            (
                Names(each.before.as_ref(), each.after.as_ref()),
                update.ops.get(&each.file).map_or(&[][..], |ops| ops),
            )
        });
    let mut changes = Vec::from_iter(changes);
    changes.sort_by_key(|(names, _)| &names.entry().path);
    if as_json {
        let by = |credit: &Credit| Who(credit).json(json!({}));
        let changes = changes.iter().map(|(names, ops)| {
            describe::joined(names.json(), json!({"ops": Vec::from_iter(ops.iter().map(by))}))
        });
        let conflicts = update.opened.iter().map(|each| {
            let contenders = each.contenders.iter().map(|it| Who(&it.credit).json(json!({"in_tree": it.in_tree})));
            json!({"id": each.id, "path": each.path.to_string(), "kind": each.kind.name(), "contenders": Vec::from_iter(contenders)})
        });
        let notices = update.notices.iter().map(|Notice { op, path, happened, conflict, by: decider, .. }| {
            json!({"op": op, "path": path.to_string(), "happened": happened, "conflict": conflict, "by": decider.as_ref().map(by)})
        });
        return out.json(&json!({
            "changes": Vec::from_iter(changes), "conflicts": Vec::from_iter(conflicts),
            "notices": Vec::from_iter(notices), "branches": update.branches, "token": update.bookmark.to_string(),
        }));
    }
    let palette = out.palette;
    for (names, ops) in changes {
        write!(out, "{}", names.line(palette))?;
        if let [earlier @ .., last] = ops {
            let more =
                if earlier.is_empty() { String::new() } else { format!(", and {} before", earlier.len()) };
            write!(
                out,
                "  {}",
                palette.paint(style::DIM, format!("{} by {}{more}", last.op.short(), Who(last)))
            )?;
        }
        writeln!(out)?;
    }
    for conflict in &update.opened {
        let (word, id) =
            (palette.paint(style::BAD, "conflict"), palette.paint(style::ID, conflict.id.short()));
        writeln!(out, "{word:9} {}: {id}, {}", Safe::new(&conflict.path.0), describe::dispute(conflict))?;
    }
    for Notice { op, path, happened, by, .. } in &update.notices {
        let (word, sentence) = match happened {
            Happened::Held => ("held", "is out of the tree"),
            Happened::Contested => ("contested", "is in the tree, and has a rival"),
            Happened::Decided => ("decided", "is no longer held"),
            Happened::Removed => ("removed", "has been overruled"),
        };
        let by = String::from_iter(by.iter().map(|by| format!(", by {} of {}", by.op.short(), Who(by))));
        writeln!(out, "{word:9} {}: your edit {} {sentence}{by}", Safe::new(&path.0), op.short())?;
    }
    for event in &update.branches {
        writeln!(out, "{:9} {}", "branch", Safe::new(&event.to_string()))?;
    }
    Ok(())
}
