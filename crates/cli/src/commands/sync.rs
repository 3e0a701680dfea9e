use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use ogv_client::{Client, Landed, MAIN};
use ogv_core::{RepoPath, Token, fail};
use ogv_workdir::{Merging, SyncTo, Synced, WorkingCopy};
use serde_json::json;

use super::clone::PINNED;
use super::status::{removals_as_json, within, write_removals};
use crate::context::Context;
use crate::output::{Safe, follow, hint, progress, style, warn, warn_skipped};
use crate::{describe, merge_tool};

/// A discard is worth having offline, so it does not wait long for the cluster unless told to.
const PATIENCE: Duration = Duration::from_secs(5);

/// Bring the working copy up to date, keeping every local edit
///
/// Edits are merged with what arrives. A file in which they clash is left as it is, with the files that were changed
/// together with it. Landing it then records the conflict, and --merge lets you merge it here first. After a land
/// that was held, --merge merges that change here too.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv sync\n  ogv sync --merge\n  ogv sync --discard src/main.rs")]
pub struct Args {
    /// Go at least as far as this token
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Go exactly to this cut. Nothing lands from there until the next sync
    #[arg(long, value_name = "CUT", conflicts_with = "after")]
    at: Option<String>,
    /// Bring in everything, and write conflict markers where your edits clash
    #[arg(long)]
    merge: bool,
    /// As --merge, but first run this shell command, which merges $BASE, $OURS and $THEIRS into $MERGED
    #[arg(long, value_name = "CMD")]
    tool: Option<String>,
    /// Throw away your changes to the tracked files here. This needs no server
    #[arg(long, value_name = "PATH", num_args = 1..)]
    discard: Vec<PathBuf>,
    /// From now on, use this cluster, which was restored from a backup of the old one
    #[arg(long, value_name = "URL")]
    restored: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let after = args.after.as_deref().map(str::parse::<Token>).transpose()?;
    let discard = cx.paths(&args.discard)?;
    let mut copy = cx.working_copy().await?;
    copy.check_known(&discard)?;
    let (mut sent_first, mut discarded) = (None, Synced::default());
    let client = match &args.restored {
        Some(url) => {
            let client = cx.connect_to(url).await?;
            let unrepeated = cx.unrepeated(&client, copy.synced_to().cluster)?;
            for op in copy.move_to(&client.with_outbox(&ogv_client::Home::locate()?.0), url).await? {
                let op = op.short();
                warn(&format!(
                    "the unconfirmed operation {op} needs work that the backup lacks, so it is not sent"
                ));
            }
            for what in unrepeated {
                warn(&format!(
                    "{what} was never confirmed, and is not sent; if it is missing, run its command again"
                ));
            }
            cx.follow_token(&client)?;
            Ok(client)
        }
        None if discard.is_empty() || after.is_some() || args.at.is_some() => {
            Ok(cx.connect_for(&copy).await?)
        }
        None => reach(cx).await?,
    };
    if !discard.is_empty() {
        (sent_first, discarded) = copy.discard(client.as_ref().ok(), &discard).await?;
    }
    if let Some(landed) = &sent_first {
        let op = landed.op.short();
        warn(&format!(
            "land {op} had been signed, so it is saved and not discarded; `ogv undo {op}` takes it back"
        ));
    }
    let client = match client {
        Ok(client) => client,
        Err(cause) => {
            warn(&format!("your changes are discarded, but nothing new was brought: {cause}"));
            return report(cx, &copy, discarded, None, true);
        }
    };
    client.observe(&after.unwrap_or_default())?;
    cx.resend(&client).await?;
    // A tag names the tree of one branch, or main's.
    let named = cut(&client.following(copy.branch().unwrap_or(MAIN))?, args.at.as_deref()).await?;
    let (cut, merging) = (named.as_ref().map(|it| it.token()), merging(args.merge, args.tool));
    let (to, client) =
        (SyncTo { cut, merging, switches: named.is_some() }, named.map_or(client, |it| it.live()));
    let (resent, mut synced) = copy.sync(&client, &to, &follow(&progress("Syncing"))).await?;
    synced.updated += discarded.updated;
    discarded.left.retain(|left| synced.left.iter().all(|other| other.path != left.path));
    synced.left.extend(discarded.left);
    if let Some(name) = copy.branch().filter(|_| !cx.json && !copy.is_pinned())
        && client.following(name)?.branch_at().await.is_ok_and(|at| at.facts().open.is_none())
    {
        hint(format!(
            "the branch {name} has been merged, so these are main's files; leave it with `ogv switch main`"
        ));
    }
    report(cx, &copy, synced, sent_first.or(resent), false)
}

/// The inner error says why the cluster is out of reach.
async fn reach(cx: &Context) -> Result<Result<Client, ogv_core::Error>> {
    let reaching = within(cx.timeout.unwrap_or(PATIENCE), async {
        let client = cx.connect_origin().await?;
        Ok(client.cut().await.map(|_| client)?)
    });
    match reaching.await {
        Ok(client) => Ok(Ok(client)),
        Err(failure) => match failure.downcast_ref::<ogv_core::Error>() {
            Some(cause) if cause.retryable() => Ok(Err(cause.clone())),
            _ => Err(failure),
        },
    }
}

async fn cut(client: &Client, name: Option<&str>) -> Result<Option<Client>> {
    let Some(name) = name else { return Ok(None) };
    client.latest().await?;
    Ok(Some(crate::options::at_cut(client, name).await?))
}

pub fn merging(merge: bool, tool: Option<String>) -> Merging {
    match tool {
        Some(tool) => Merging::Tool(Box::new(move |path, versions| merge_tool::run(&tool, path, versions))),
        None if merge => Merging::Markers,
        None => Merging::Never,
    }
}

pub fn report(
    cx: &Context,
    copy: &WorkingCopy,
    synced: Synced,
    resent: Option<Landed>,
    is_offline: bool,
) -> Result<()> {
    if let Some(landed) = resent.as_ref().filter(|_| !cx.json) {
        cx.print_landed(landed)?;
    }
    warn_skipped("left as it is", &synced.left);
    warn_skipped("new file", &synced.strays);
    warn_skipped("stuck", &synced.stuck);
    if !is_offline && !synced.torn.is_empty() {
        fail!(
            Unavailable, "some files changed as they were to be replaced, after others had been, so you may have half of a change";
            "run `ogv sync --merge`"
        );
    }
    let names = |paths: Vec<&RepoPath>| Vec::from_iter(paths.iter().map(ToString::to_string));
    let value = json!({
        "updated": synced.updated,
        "merged": names(synced.merged.iter().collect()),
        "merge": names(synced.to_merge.iter().map(|it| &it.path).collect()),
        "held": names(synced.held.iter().collect()),
        "left": describe::skipped(&synced.left),
        "removed": removals_as_json(&synced.removed),
        "resent": resent.map(|landed| json!({"op": landed.op, "conflicts": landed.conflicts})),
        "offline": is_offline,
        "branch": copy.branch().unwrap_or(MAIN),
        "stuck": describe::skipped(&synced.stuck),
        "token": copy.synced_to().to_string(),
    });
    cx.print(&value, |out| {
        for path in &synced.merged {
            writeln!(out, "Merged your changes to {}", Safe::new(&path.0))?;
        }
        for each in &synced.to_merge {
            let (word, path) = (out.palette.paint(style::BAD, "To merge"), Safe::new(&each.path.0));
            writeln!(out, "{word} {path}: {}", Safe::new(&each.reason))?;
        }
        write_removals(out, &synced.removed)?;
        if synced.has_switched {
            writeln!(out, "Switched to {}", copy.branch().unwrap_or(MAIN))?;
        }
        Ok(match (synced.updated, synced.left.len()) {
            (0, 0) if synced.has_switched => Ok(()),
            (0, 0) if !is_offline => writeln!(out, "Already up to date"),
            (updated, 0) => writeln!(out, "Updated {}", describe::count(updated, "file")),
            (updated, left) => writeln!(out, "Updated {}, and left {left}", describe::count(updated, "file")),
        }?)
    })?;
    if !synced.held.is_empty() && !cx.json {
        let files = describe::count(synced.held.len(), "file");
        hint(format!(
            "your held work in {files} is now only in its conflict, which `ogv conflicts --mine` shows"
        ));
    }
    if synced.updated > 0 && !cx.json && copy.has_git() {
        hint(
            "Git's HEAD here does not follow a sync, so `git checkout` would bring back old files; export and reset first",
        );
    }
    if copy.is_pinned() && !cx.json {
        hint(PINNED);
    }
    Ok(())
}
