use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use ogv_client::Update;
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Names};
use crate::output::{Out, Safe, hint, style};

/// Print changes and conflicts as they happen, until stopped or until --timeout
///
/// With --json, each update is one line, and has the token from which to go on with no gap.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv watch src\n  ogv watch --after TOKEN --json")]
pub struct Args {
    /// Watch only here
    path: Option<PathBuf>,
    /// Start from this token or tag [default: now]
    #[arg(long, value_name = "TOKEN|TAG")]
    after: Option<String>,
    /// Stop after this many updates
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<usize>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let client = cx.connect_latest().await?;
    let since =
        if let Some(after) = &args.after { client.at_named(after).await?.token() } else { client.token() };
    hint(format!("watching from {since}"));
    let updates = client.watch(since, scope).take(args.limit.unwrap_or(usize::MAX));
    let mut updates = std::pin::pin!(
        updates.take_until(tokio::time::sleep(cx.timeout.unwrap_or(std::time::Duration::MAX)))
    );
    let mut out = cx.out();
    while let Some(update) = updates.try_next().await? {
        write(&mut out, &update, cx.json)?;
        out.flush()?;
    }
    Ok(())
}

fn write(out: &mut Out, update: &Update, as_json: bool) -> Result<()> {
    let names = update.changed.iter().map(|each| Names(each.before.as_ref(), each.after.as_ref()));
    let mut names = Vec::from_iter(names.filter(|names| names.0.or(names.1).is_some()));
    names.sort_by_key(|names| &names.entry().path);
    let conflicts =
        update.conflicts.iter().flat_map(|file| file.view.conflicts.iter().map(|each| (&file.path, each)));
    if as_json {
        let conflicts =
            Vec::from_iter(conflicts.map(|(path, each)| json!({"id": each.id, "path": path.to_string()})));
        let changes = Vec::from_iter(names.into_iter().map(Names::json));
        return out
            .json(&json!({"changes": changes, "conflicts": conflicts, "token": update.token.to_string()}));
    }
    let palette = out.palette;
    names.into_iter().try_for_each(|names| writeln!(out, "{}", names.line(palette)))?;
    for (path, conflict) in conflicts {
        let (word, id) =
            (palette.paint(style::BAD, "conflict"), palette.paint(style::ID, conflict.id.short()));
        writeln!(
            out,
            "{word:9} {}: {id}, {}",
            Safe::new(&path.0),
            describe::count(conflict.contenders.len(), "edit")
        )?;
    }
    Ok(())
}
