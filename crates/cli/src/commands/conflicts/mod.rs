mod text;

use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::report::{Conflict, Contender, Side};
use ogv_client::{Listing, Seen, Sight};
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::Who;
use crate::failure::WithinObject;
use crate::landed::deciding;
use crate::options::{BranchArgs, ReadArgs};
use crate::output::hint;
use crate::session::hint_if_absent;

/// So many conflicts are put in the order of their paths at a time, so that the first show before all are listed.
const PAGE: usize = 200;

/// Show the open conflicts, with the base and each side
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv conflicts\n  ogv conflicts src/limits.rs --full")]
pub struct Args {
    /// Look only here
    path: Option<PathBuf>,
    /// Only those that name an edit of yours
    #[arg(long)]
    mine: bool,
    /// Show only the conflict with this id, or this start of one
    #[arg(long, conflicts_with_all = ["path", "mine"])]
    id: Option<String>,
    /// Show every contender and every line, however many
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    on: BranchArgs,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scope = cx.scope(args.path.as_deref())?;
    let client = &args.cut.aim(args.on.aim(cx.connect().await?, cx)?).await?.snapshot().await?;
    let me = client.signer().author;
    let listed = match &args.id {
        Some(id) => stream::iter([client.conflict(id).await]).boxed(),
        None => client.list_conflicts(Listing { scope: scope.clone(), author: args.mine.then_some(me) }),
    };
    let pages = listed.try_chunks(PAGE).map_err(|it| it.1).map_ok(|mut page| {
        page.sort_by(|a, b| a.path.cmp(&b.path));
        stream::iter(page).map(Ok)
    });
    let sides = async |outline: Conflict| client.sides(&outline.seen).await;
    let mut reports = pin!(pages.try_flatten().map_ok(sides).try_buffered(16));
    let (mut out, mut shown, mut advice) = (cx.paged(), Vec::new(), None);
    let printing = async {
        while let Some(conflict) = reports.try_next().await? {
            advice.get_or_insert_with(|| deciding(&conflict));
            if cx.json {
                let start = if shown.is_empty() { r#"{"conflicts":["# } else { "," };
                write!(out, "{start}{}", as_json(&conflict))?;
            } else {
                text::write(&mut out, &conflict, client.own_in(&conflict).await?, args.full)?;
            }
            shown.push(Seen::at(conflict.id, client.token()).with_sight(Sight::Sides));
            // The first screen does not wait for a full buffer.
            if shown.len().is_power_of_two() {
                out.flush()?;
            }
        }
        anyhow::Ok(())
    };
    let printed = printing.await;
    cx.sightings(client)?.note(&shown);
    let token = json!(client.token().to_string());
    match (printed, cx.json, shown.is_empty()) {
        (Ok(()), true, true) => out.json(&json!({"conflicts": [], "token": token}))?,
        (Ok(()), true, false) => writeln!(out, r#"],"token":{token}}}"#)?,
        (Ok(()), false, true) => writeln!(out, "No open conflicts")?,
        (Err(failure), true, false) => {
            write!(out, "]")?;
            return Err(WithinObject(failure).into());
        }
        (printed, ..) => printed?,
    }
    out.finish()?;
    match advice {
        Some(_) if cx.json => {}
        Some(command) => {
            hint(format!("run `{command}`; it takes --keep OP, --all, --drop, --file FILE or --tool CMD"))
        }
        None => hint_if_absent(client, &scope).await?,
    }
    Ok(())
}

fn as_json(conflict: &Conflict) -> Value {
    let text =
        |bytes: &Option<Bytes>| bytes.as_ref().map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    let side = |side: &Side| {
        let rewritten_by = Vec::from_iter(side.rewritten_by.iter().map(|credit| Who(credit).json(json!({}))));
        json!({
            "path": side.path.to_string(), "line": side.start + 1, "base": text(&side.base), "text": text(&side.text),
            "now": text(&side.now), "rewritten_by": rewritten_by,
        })
    };
    let contender = |Contender { edit, credit, in_tree, message, labels, does, sides, .. }: &Contender| {
        let sides = Vec::from_iter(sides.iter().map(side));
        Who(credit).json(
            json!({"edit": edit.to_string(), "in_tree": in_tree, "message": message, "labels": labels, "does": does, "sides": sides}),
        )
    };
    json!({
        "id": conflict.id, "path": conflict.path.to_string(), "kind": conflict.kind.name(), "suggested": conflict.suggested,
        "paths": Vec::from_iter(conflict.paths.iter().map(ToString::to_string)),
        "files": conflict.files,
        "contenders": Vec::from_iter(conflict.contenders.iter().map(contender)),
    })
}
