use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use futures::TryFutureExt;
use ogv_client::{Choice, Client, Plan, Seen, Sight};
use ogv_core::{Code, Error, error, fail};
use ogv_workdir::own_markers;

use crate::context::Context;
use crate::merge_tool;
use crate::options::{BranchArgs, LabelArgs};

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
    how: How,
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
    on: BranchArgs,
    #[command(flatten)]
    labels: LabelArgs,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct How {
    /// Keep this contender, given by the id that `conflicts` shows or its author's name, and drop the others
    #[arg(long, value_name = "OP")]
    keep: Option<String>,
    /// Keep every contender's lines, each block whole
    #[arg(long)]
    all: bool,
    /// Drop every held contender, and leave the tree as it is
    #[arg(long)]
    drop: bool,
    /// Record these bytes as the whole merged file; `-` is standard input
    #[arg(long)]
    file: Option<PathBuf>,
    /// For a held change with several contested files: take each, merged, from its path under this directory
    #[arg(long, value_name = "DIR")]
    files: Option<PathBuf>,
    /// Run a shell command that merges $BASE, $OURS and $THEIRS into $MERGED, once for each held edit
    #[arg(long, value_name = "CMD")]
    tool: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = args.on.aim(cx.connect_latest().await?.with_labels(args.labels.map()), cx)?;
    client.observe(&args.after.as_deref().map(str::parse).transpose()?.unwrap_or_default())?;
    let How { keep, all, drop, file, files, tool } = &args.how;
    let merged = file.as_deref().map(read).transpose()?;
    let mut choice = match (keep, &merged, tool) {
        (Some(name), ..) => Choice::Keep(name.clone()),
        (_, Some(merged), _) => Choice::File(merged.clone()),
        (.., Some(command)) => Choice::Tool(merge_tool::of(command)),
        _ if *drop => Choice::Drop,
        _ if files.is_some() => Choice::Files(Default::default()),
        _ => Choice::All,
    };
    let (mut sightings, mut decided) = (cx.sightings(&client)?, None);
    let plan = async {
        let seen = match &args.at {
            Some(at) => client.at_named(at).await?.conflict(&args.id).await?.seen,
            None => {
                let (file, id) = client.find_conflict(&args.id).await?;
                client.unchanged(file, id, sightings.last(id), &choice).await?
            }
        };
        decided = Some(seen.conflict);
        if let (Choice::Files(merged), Some(directory)) = (&mut choice, files) {
            for path in client.sides_as_seen(&seen).await?.paths {
                let file = directory.join(OsStr::from_bytes(path.as_bytes()));
                merged.insert(path, read(&file).map_err(|cause| error!(Io, "{cause:#}"))?);
            }
        }
        plan(&client, &seen, choice, &args, cx).await
    };
    let request = (
        "decide",
        &args.id,
        &args.at,
        keep,
        all,
        &merged,
        tool,
        (drop, files.as_deref().map(Path::as_os_str)),
    );
    let (landed, is_repeat) =
        cx.once(&client, &request, args.message.as_deref(), plan.map_err(in_our_words)).await?;
    if let Some(directory) = files.as_deref().filter(|_| is_repeat && !landed.held) {
        require_as_merged(&client, &landed, directory).await?;
    }
    decided.into_iter().filter(|_| landed.saved).for_each(|id| sightings.forget(id));
    cx.print_landed_aside(&landed)
}

/// An earlier decision was made of the files under `directory` as they were then.
async fn require_as_merged(client: &Client, landed: &ogv_client::Landed, directory: &Path) -> Result<()> {
    let then = client.at_named(&landed.op.to_string()).await?;
    for ogv_client::Outcome { path, view, .. } in landed.files.iter().filter(|it| it.view.in_tree) {
        let Ok(merged) = std::fs::read(directory.join(OsStr::from_bytes(path.as_bytes()))) else { continue };
        let decided = then.read(ogv_core::api::Target::File(view.file), Default::default()).await?;
        if then.bytes(&decided.lines).await? != merged {
            let op = landed.op.short();
            let error =
                error!(Invalid, "the earlier operation {op} has decided it, and gave {path:?} other text");
            return Err(error.with_hint("land your text as an edit").into());
        }
    }
    Ok(())
}

async fn plan(
    client: &Client,
    seen: &Seen,
    choice: Choice,
    args: &Args,
    cx: &Context,
) -> ogv_core::Result<Plan> {
    let sources = match (&choice, &args.how.file, &args.how.files) {
        (Choice::File(_), Some(file), _) => vec![file.clone()],
        (Choice::Files(all), _, Some(directory)) => {
            all.keys().map(|path| directory.join(OsStr::from_bytes(path.as_bytes()))).collect()
        }
        _ => Vec::new(),
    };
    refuse_markers(&choice, &sources, cx).await?;
    let in_copy = sources.iter().filter_map(|file| cx.home().ok().flatten().and(cx.path(file).ok()));
    let (in_copy, mut seen) = (BTreeSet::from_iter(in_copy), seen.clone());
    if seen.sight < Sight::File && !in_copy.is_empty() {
        let copy = cx.working_copy().await.map_err(|cause| error!(Io, "{cause:#}"))?;
        seen = client.merged_in_copy(&seen, &in_copy, |file| copy.version_of(file).cloned()).await?;
    }
    client.plan_decision(&seen, choice).await
}

/// In a working copy, a merge may still have the markers that `sync --merge` wrote.
async fn refuse_markers(choice: &Choice, sources: &[PathBuf], cx: &Context) -> ogv_core::Result<()> {
    let texts = match choice {
        Choice::File(text) => vec![text],
        Choice::Files(all) => all.values().collect(),
        _ => Vec::new(),
    };
    for (file, widths) in sources.iter().zip(texts.into_iter().map(|text| own_markers(text))) {
        if !widths.is_empty() && cx.home().is_ok_and(|home| home.is_some()) {
            let copy = cx.working_copy().await.map_err(|cause| error!(Io, "{cause:#}"))?;
            if copy.has_marked(&widths) {
                fail!(Invalid, "nothing was decided, as {file:?} still has conflict markers");
            }
        }
    }
    Ok(())
}

fn in_our_words(error: Error) -> Error {
    match (error.code, &error.hint) {
        (Code::NotFound, _) => error.with_hint("`ogv conflicts` lists the open ones, and their contenders"),
        (Code::Invalid, Some(hint)) => {
            let hint =
                format!("{hint}. `ogv conflicts` shows it, `ogv cat` gives the file, and --at takes a token");
            error.with_hint(hint)
        }
        _ => error,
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
