use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::{ConflictId, OpId, RepoPath};
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Names};
use crate::output::{Safe, hint, style, warn_skipped};

/// `status` is worth having offline, so it does not wait long for the cluster unless told to.
const PATIENCE: Duration = Duration::from_secs(2);

/// Show what differs from what the working copy last saw, and your edits that are contested
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv status\n  ogv status src --json")]
pub struct Args {
    /// Look only here
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Ask no server: conflicts are not shown, and a moved file that also changed shows as two
    #[arg(long)]
    offline: bool,
}

/// An open conflict that names an edit of the user's.
struct Contested {
    id: ConflictId,
    path: RepoPath,
    op: OpId,
    in_tree: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scopes = cx.paths(&args.paths)?;
    let mut copy = cx.working_copy().await?;
    copy.check_known(&scopes)?;
    let (unconfirmed, has_landed) = (copy.unconfirmed()?, copy.has_landed());
    let patience = cx.timeout.unwrap_or(PATIENCE);
    let asking = within(patience, async {
        if args.offline || !has_landed {
            return Ok((None, Vec::new()));
        }
        let client = cx.connect_latest().await?;
        Ok((Some(client.clone()), contested(&client).await?))
    });
    let scanning = tokio::task::spawn_blocking(move || copy.changes(&scopes).map(|changes| (copy, changes)));
    let (mut asked, scanned) = tokio::join!(asking, scanning);
    let (copy, mut changes) = scanned??;
    if let (Ok((client, _)), true) = (&asked, !args.offline && changes.may_hide_moves()) {
        let pairing = within(patience, async {
            let client = if let Some(client) = client { client.clone() } else { cx.connect().await? };
            Ok(copy.find_moves(&client, &mut changes).await?)
        });
        asked = pairing.await.and(asked);
    }
    let changes = changes.chosen();
    drop(copy);

    let contested = asked.as_ref().map_or(&[][..], |asked| &asked.1);
    let as_json = |each: &Contested| json!({"id": each.id, "path": each.path.to_string(), "op": each.op, "in_tree": each.in_tree});
    let mut out = cx.out();
    if cx.json {
        out.json(&json!({
            "changes": Vec::from_iter(changes.files.iter().map(|change| Names::of(change).json())),
            "conflicts": Vec::from_iter(contested.iter().map(as_json)),
            "unconfirmed": unconfirmed,
            "offline": args.offline || asked.is_err(),
            "skipped": describe::skipped(&changes.skipped),
        }))?;
    } else {
        let palette = out.palette;
        for change in &changes.files {
            writeln!(out, "{}", Names::of(change).line(palette))?;
        }
        if changes.files.is_empty() {
            writeln!(out, "No changes")?;
        }
        for Contested { id, path, op, in_tree } in contested {
            let (word, fate) = if *in_tree {
                ("contested", "is in the tree, and in")
            } else {
                ("held     ", "is out of the tree, in")
            };
            let (word, path, id) =
                (palette.paint(style::BAD, word), Safe::new(&path.0), palette.paint(style::ID, id.short()));
            writeln!(out, "{word} {path}: your {} {fate} conflict {id}", op.short())?;
        }
    }
    out.finish()?;
    warn_skipped("skipped", &changes.skipped);
    if let Some(op) = unconfirmed {
        hint(format!(
            "land {} is not confirmed, so its changes still show; `ogv sync` sends it again",
            op.short()
        ));
    }
    match &asked {
        Err(cause) => hint(format!("conflicts and moves were not checked: {cause:#}")),
        Ok(_) if !contested.is_empty() => hint("see the sides with `ogv conflicts --mine`"),
        Ok(_) => {}
    }
    Ok(())
}

async fn within<T>(patience: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| anyhow::anyhow!("no answer in {patience:?}; allow longer with --timeout");
    tokio::time::timeout(patience, work).await.map_err(late)?
}

async fn contested(client: &Client) -> Result<Vec<Contested>> {
    let me = client.signer().author;
    let (mut files, mut found) = (client.contested(RepoPath::default(), Some(me)), Vec::new());
    while let Some(file) = files.try_next().await? {
        for conflict in &file.view.conflicts {
            let sources =
                conflict.contenders.iter().map(|each| (each.in_tree, file.view.source(each.source)));
            if let Some((in_tree, source)) =
                sources.filter(|each| each.1.author == me).min_by_key(|each| each.0)
            {
                found.push(Contested {
                    id: conflict.id,
                    path: file.path.clone(),
                    op: source.edit.op,
                    in_tree,
                });
            }
        }
    }
    found.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(found)
}
