mod stale;

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Conflict, ConflictId, ConflictKind, FileView, TrackKind, Wanted, WantedConflicts, fail};
use ogv_edit::{Decision, Draft, Versions, edits_to_merge, versions};

use self::stale::{refuse_stale_merge, refuse_unseen};
use crate::context::Context;
use crate::merge_tool;
use crate::options::LabelArgs;
use crate::outbox::Outbox;
use crate::shown::Shown;

/// Close a conflict, with a signed decision
///
/// It is refused if the contenders have changed since `ogv conflicts` last showed them to you.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  ogv decide 7c41 --keep 3fa9
  ogv decide 7c41 --all
  ogv decide 7c41 --tool 'meld \"$OURS\" \"$BASE\" \"$THEIRS\" -o \"$MERGED\"'")]
pub struct Args {
    /// The conflict's id, or the start of it
    id: String,
    #[command(flatten)]
    choice: Choice,
    /// Why
    #[arg(short, long)]
    message: Option<String>,
    /// See at least this token first
    #[arg(long, value_name = "TOKEN")]
    after: Option<String>,
    /// Decide it as it was at this token, such as the one from `conflicts`; later work is left alone
    #[arg(long, value_name = "TOKEN|TAG", conflicts_with = "after")]
    at: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Choice {
    /// Keep this contender, given by its operation or its author's name, and drop the others
    #[arg(long, value_name = "OP")]
    keep: Option<String>,
    /// Keep every contender's lines, each block whole
    #[arg(long)]
    all: bool,
    /// Record these bytes as the whole merged file; `-` is standard input
    #[arg(long)]
    file: Option<PathBuf>,
    /// Run a shell command that merges $BASE, $OURS and $THEIRS into $MERGED, once for each held edit
    #[arg(long, value_name = "CMD")]
    tool: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    client.observe(&args.after.as_deref().map(str::parse).transpose()?.unwrap_or_default())?;
    let Choice { keep, all, file, tool } = &args.choice;
    let merged = file.as_deref().map(read).transpose()?;
    let request = ("decide", &args.id, &args.at, keep, all, &merged, tool);
    let mut decided = None;
    let drafting = async || {
        let (id, draft, message) = draft(&args, merged.clone(), &client, cx).await?;
        decided = Some(id);
        Ok((draft, message))
    };
    let landed = Outbox::of(&client)?.land(&request, drafting).await?;
    if let Some(id) = decided {
        Shown::of(&client, cx)?.forget(id);
    }
    cx.print_landed_aside(&landed)
}

/// The conflict, the decision, and its message.
async fn draft(
    args: &Args,
    merged: Option<Bytes>,
    client: &Client,
    cx: &Context,
) -> Result<(ConflictId, Draft, String)> {
    let client = &match &args.at {
        Some(at) => client.at_named(at).await?,
        None => client.clone(),
    };
    let (file, id) = client.find_conflict(&args.id).await?;
    let mut view = client.read(Target::File(file), whole()).await?;
    // A tool is shown each held edit as it is now.
    if args.at.is_none() && args.choice.tool.is_none() {
        let seen = refuse_unseen(client, &view, id, &args.choice, cx).await?;
        // Keeping a held edit takes out later rewrites of its rival, so it must contend with any that were not seen.
        view = seen.filter(|_| args.choice.keep.is_some()).unwrap_or(view);
    }
    let conflict = open(&view, id)?;
    let (decision, how) = match (&args.choice.keep, merged, &args.choice.tool) {
        (Some(name), ..) => {
            let kept = client.contender(&view, conflict, name).await?;
            (Decision::Keep(kept), format!("Keep {}", kept.op.short()))
        }
        (_, Some(merged), _) => {
            let source =
                args.choice.file.as_deref().and_then(|file| cx.home().ok().flatten().and(cx.path(file).ok()));
            if args.at.is_none() {
                refuse_stale_merge(&view, id, &merged, source.as_ref() == Some(&view.last_entry.path))?;
            }
            (Decision::File(merged), "Merge".into())
        }
        (.., Some(tool)) => (Decision::File(merge_with(tool, &view, conflict)?), "Merge".into()),
        _ => (Decision::All, "Keep every block".into()),
    };
    let message = args.message.clone().unwrap_or_else(|| format!("{how} in {}", view.last_entry.path));
    Ok((id, client.deciding(&view, id, &decision).await?, message))
}

fn whole() -> Wanted {
    Wanted { conflicts: WantedConflicts::All, ..Wanted::default() }
}

fn open(view: &FileView, id: ConflictId) -> Result<&Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} has just been decided; see `ogv conflicts`", id.short()),
    }
}

fn read(file: &Path) -> Result<Bytes> {
    let mut bytes = Vec::new();
    let read = match file.to_str() {
        Some("-") => crate::stdio::Patient(std::io::stdin()).read_to_end(&mut bytes),
        _ => fs::File::open(file).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    read.with_context(|| format!("cannot read {}", file.display()))?;
    Ok(bytes.into())
}

fn merge_with(tool: &str, view: &FileView, conflict: &Conflict) -> Result<Bytes> {
    let on_lines = conflict.kind == ConflictKind::Contended(TrackKind::Content);
    let held = if on_lines { edits_to_merge(view, conflict.id)? } else { Vec::new() };
    if held.is_empty() {
        bail!("this conflict has no lines for a tool to merge; use --keep or --file");
    }
    let mut merged = view.lines.text.clone();
    for edit in held {
        let versions = Versions { ours: merged, ..versions(view, edit)? };
        let result = merge_tool::run(tool, &view.last_entry.path, &versions)?;
        merged =
            result.context("the merge tool failed, so nothing was decided; run it again, or use --keep")?;
    }
    Ok(merged)
}
