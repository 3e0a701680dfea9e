use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use ogv_client::report::{Conflict, Contender};
use ogv_client::{BranchStatus, Client, Listing, MAIN, Setback, Taken};
use ogv_core::{RepoPath, Token};
use ogv_workdir::Change;
use serde_json::{Value, json};

use super::clone::PINNED;
use crate::context::Context;
use crate::describe::{self, Names, Who};
use crate::landed::deciding;
use crate::output::{Out, Safe, hint, style, warn_skipped};

/// `status` is worth having offline, so it does not wait long for the cluster unless told to.
const PATIENCE: Duration = Duration::from_secs(2);

/// Show what differs from what the working copy last saw, and what has become of your edits
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv status\n  ogv status -s src")]
pub struct Args {
    /// Look only here
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// One short line for each changed file, as in Git, and nothing else
    #[arg(short, long, visible_alias = "porcelain")]
    short: bool,
    /// Ask no server, so conflicts are not shown
    // It saves a connection and a call, which was not measured by itself. It is off because held work would go unseen.
    // Use it in a shell's prompt, or with no network. See `journal/working-copy-index.md`.
    #[arg(long)]
    offline: bool,
}

/// What the cluster says of the user's edits.
#[derive(Default)]
struct Fates {
    client: Option<Client>,
    /// Each conflict, with the user's edit in it: a held one if there is any.
    contested: Vec<(Conflict, Contender)>,
    removed: Vec<Setback>,
    /// What has become of the copy's branch, unless that is open.
    end: &'static str,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scopes = cx.paths(&args.paths)?;
    let mut copy = cx.working_copy_to_show()?;
    copy.check_known(&scopes)?;
    let (unconfirmed, is_pinned) = (copy.unconfirmed()?, copy.is_pinned());
    let asks = !args.offline && (cx.json || !args.short) && (copy.has_landed() || copy.branch().is_some());
    let branch = copy.branch().unwrap_or(MAIN).to_owned();
    let (patience, synced) = (cx.timeout.unwrap_or(PATIENCE), copy.synced_to().clone());
    let asking = within(patience, async {
        if asks {
            fates(cx.connect_latest().await?.following(&branch)?, synced, &scopes).await
        } else {
            Ok(Fates::default())
        }
    });
    let wanted = scopes.clone();
    let scanning =
        tokio::task::spawn_blocking(move || copy.survey(&wanted, false).map(|found| (copy, found)));
    let (mut asked, scanned) = tokio::join!(asking, scanning);
    let (mut copy, mut survey) = scanned??;
    if let (Ok(Fates { client, .. }), true) = (&asked, !args.offline && survey.may_hide_moves) {
        let pairing = within(patience, async {
            let client = if let Some(client) = client { client.clone() } else { cx.connect().await? };
            Ok(copy.find_moves(&client, &mut survey).await?)
        });
        asked = pairing.await.and(asked);
    }
    let changes = copy.choose(survey)?;
    let unmerged = copy.unmerged(&changes)?;
    drop(copy);

    let nothing = Fates::default();
    let (fates, mut out) = (asked.as_ref().unwrap_or(&nothing), cx.out());
    if cx.json {
        let contested = fates.contested.iter().map(|(conflict, own)| {
            json!({"id": conflict.id, "path": conflict.path.to_string(), "op": own.edit.op, "in_tree": own.in_tree})
        });
        out.json(&json!({
            "changes": Vec::from_iter(changes.files.iter().map(|change| Names::of(change).json())),
            "conflicts": Vec::from_iter(contested),
            "removed": removals_as_json(&fates.removed),
            "merge": Vec::from_iter(unmerged.iter().map(ToString::to_string)),
            "unconfirmed": unconfirmed,
            "pinned": is_pinned,
            "branch": branch,
            "offline": args.offline || asked.is_err(),
            "skipped": describe::skipped(&changes.skipped),
        }))?;
    } else if args.short {
        changes.files.iter().try_for_each(|it| write_short(&mut out, it, unmerged.contains(&it.path())))?;
    } else {
        if branch != MAIN {
            writeln!(out, "On the branch {branch}{}", fates.end)?;
        }
        write_long(&mut out, &changes.files, &unmerged, fates)?;
    }
    out.finish()?;
    warn_skipped("skipped", &changes.skipped);
    if let Some(op) = unconfirmed {
        hint(format!(
            "land {} is not confirmed, so its changes still show; `ogv sync` sends it again",
            op.short()
        ));
    }
    if is_pinned {
        hint(PINNED);
    }
    if let Err(cause) = &asked {
        hint(format!("conflicts were not checked: {cause:#}"));
    } else if let Some((first, _)) = fates.contested.first() {
        let whose = if branch == MAIN { " --mine" } else { "" };
        hint(format!("see the sides with `ogv conflicts{whose}`, then run `{}`", deciding(first)));
    }
    Ok(())
}

pub async fn within<T>(patience: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| ogv_core::error!(Unavailable, "no answer in {patience:?}"; "allow longer with --timeout");
    tokio::time::timeout(patience, work).await.map_err(late)?
}

async fn fates(client: Client, synced: Token, scopes: &[RepoPath]) -> Result<Fates> {
    let is_wanted = |path: &RepoPath| scopes.is_empty() || scopes.iter().any(|scope| path.is_within(scope));
    if client.branch_name().is_some() {
        let mut removed = client.on_main().setbacks_since(synced).await?;
        removed.retain(|notice| is_wanted(&notice.path));
        return Ok(Fates { removed, ..fates_on_branch(client, is_wanted).await? });
    }
    let me = client.signer().author;
    let listing = client.list_conflicts(Listing { author: Some(me), ..Listing::default() });
    let (conflicts, mut removed): (Vec<Conflict>, _) =
        futures::try_join!(listing.try_collect(), client.setbacks_since(synced))?;
    let mut contested = Vec::new();
    for conflict in conflicts.into_iter().filter(|it| it.paths.iter().any(is_wanted)) {
        let own = client.contenders_of(me, &conflict).await?.into_iter().min_by_key(|it| it.in_tree);
        contested.extend(own.map(|own| (conflict, own)));
    }
    contested.sort_by(|a, b| a.0.path.cmp(&b.0.path));
    removed.retain(|notice| is_wanted(&notice.path));
    Ok(Fates { client: Some(client), contested, removed, end: "" })
}

/// Any conflict keeps a branch from being merged, whoever has made the edit.
async fn fates_on_branch(client: Client, is_wanted: impl Fn(&RepoPath) -> bool) -> Result<Fates> {
    let at = client.branch_at().await?;
    let end = match at.facts().open {
        Some(_) => "",
        None => match at.ending().await?.0 {
            BranchStatus::Merged => ", which has been merged",
            BranchStatus::Held => ", whose merge is held in a conflict on main",
            _ => ", which has been closed",
        },
    };
    let mut all: Vec<Conflict> =
        client.at(at.token().clone()).list_conflicts(Listing::default()).try_collect().await?;
    all.retain(|conflict| is_wanted(&conflict.path));
    all.sort_by(|a, b| a.path.cmp(&b.path));
    let contested =
        all.into_iter().filter_map(|it| it.contenders.last().cloned().map(|held| (it, held))).collect();
    Ok(Fates { client: Some(client), contested, removed: Vec::new(), end })
}

fn write_long(out: &mut Out, changes: &[Change], unmerged: &[&RepoPath], fates: &Fates) -> Result<()> {
    let palette = out.palette;
    for change in changes {
        let note = if unmerged.contains(&change.path()) { ": has conflict markers" } else { "" };
        writeln!(out, "{}{}", Names::of(change).line(palette), palette.paint(style::BAD, note))?;
    }
    if changes.is_empty() {
        writeln!(out, "No changes")?;
    }
    for (conflict, own) in &fates.contested {
        let (word, fate) = if own.in_tree {
            ("contested", "is in the tree, and in")
        } else {
            ("held     ", "is out of the tree, in")
        };
        let (word, id) = (palette.paint(style::BAD, word), palette.paint(style::ID, conflict.id.short()));
        let (path, op) = (Safe::new(&conflict.path.0), own.edit.op.short());
        let is_on_branch = fates.client.as_ref().is_some_and(|it| it.branch_name().is_some());
        let whose = if is_on_branch { format!("{}'s", Safe::new(&own.credit.author)) } else { "your".into() };
        writeln!(out, "{word} {path}: {whose} {op} {fate} conflict {id}")?;
    }
    write_removals(out, &fates.removed)
}

fn write_short(out: &mut Out, change: &Change, is_unmerged: bool) -> Result<()> {
    let (path, from) = (change.path(), change.was.as_ref().map(|was| &was.entry.path));
    let letters = match (from, &change.now) {
        _ if is_unmerged => "UU",
        (None, _) => "??",
        (_, None) => " D",
        _ if from != Some(path) => " R",
        _ => " M",
    };
    let from = String::from_iter(
        from.filter(|&from| from != path).map(|from| format!("{} -> ", Safe::new(&from.0))),
    );
    Ok(writeln!(out, "{letters} {from}{}", Safe::new(&path.0))?)
}

pub fn write_removals(out: &mut Out, removed: &[Setback]) -> Result<()> {
    for Setback { op, path, how, by } in removed {
        let (by, op) =
            (String::from_iter(by.iter().map(|by| format!(" {} by {}", by.op.short(), Who(by)))), op.short());
        let (word, what) = match how {
            Taken::Removed => ("removed  ", format!("the decision{by} took back some of your {op}")),
            Taken::Dropped => {
                ("dropped  ", format!("the decision{by} left out your {op}, which `ogv show` still has"))
            }
            Taken::MergedByHand => (
                "merged   ",
                format!(
                    "your {op} was merged in the decision{by}, perhaps by hand, so see what is left of it"
                ),
            ),
            Taken::Undone => ("undone   ", format!("the undo{by} took back your {op}")),
        };
        writeln!(out, "{} {}: {what}", out.palette.paint(style::BAD, word), Safe::new(&path.0))?;
    }
    Ok(())
}

pub fn removals_as_json(removed: &[Setback]) -> Value {
    let each = |Setback { op, path, how, by }: &Setback| {
        let by = by.as_ref().map(|by| Who(by).json(json!({})));
        json!({"path": path.to_string(), "op": op, "how": how, "by": by})
    };
    removed.iter().map(each).collect()
}
