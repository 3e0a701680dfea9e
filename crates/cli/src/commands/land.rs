use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_client::Landed;
use ogv_core::{RepoPath, error};
use ogv_workdir::{Change, Land, Landing};
use serde_json::json;

use crate::context::Context;
use crate::describe::Names;
use crate::failure::Held;
use crate::landed::as_json;
use crate::options::LabelArgs;
use crate::output::{Safe, follow, hint, progress, warn, warn_skipped};

/// How many files are named in one line.
const NAMED: usize = 8;

/// Sign the working copy's changes, and wait until they are saved
///
/// All of the change lands, or none of it. If it meets someone else's, it is saved but held: the command succeeds,
/// and names the conflict. Your files are not touched.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  ogv land -m 'Raise the limit'
  ogv land -m 'Fix a typo' docs --label run=42
  ogv land -m 'Try a longer wait' --branch retries
  ogv sync && make test && ogv land -m 'Rename the option' --if-unchanged")]
pub struct Args {
    /// Why
    #[arg(short, long, allow_hyphen_values = true, required_unless_present = "dry_run")]
    message: Option<String>,
    /// Land only the changes here
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Also take the files there that an ignore rule hides, or that look like secrets
    #[arg(long, requires = "paths")]
    ignored: bool,
    /// Let each file land or be held alone
    // One contested file then holds up no other, and landing takes one call where a claim takes two. The gain in time
    // was not measured by itself. It is off because half of a change can break the tree. Use it for edits that do
    // not depend on each other, such as a reformat. See `journal/driving-a-claim.md`.
    #[arg(long, conflicts_with = "if_unchanged")]
    each_file: bool,
    /// Land only if nobody else has changed anything there, or in this copy, since its last sync
    // What lands is then what was tested. It gains no speed, and is off because any other change there makes it fail,
    // so in a busy tree it may never land. Use it after tests, with narrow paths. See `journal/driving-a-claim.md`.
    #[arg(long, value_name = "PATH,...", num_args = 0.., require_equals = true, value_delimiter = ',')]
    if_unchanged: Option<Vec<PathBuf>>,
    /// Land on this branch, which is started if need be. The working copy is on it from then on
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Exit with 3 if any of the change is held
    #[arg(long)]
    fail_if_held: bool,
    /// Say what would happen, and save nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (scopes, read) =
        (cx.paths(&args.paths)?, args.if_unchanged.map(|paths| cx.paths(&paths)).transpose()?);
    let mut copy = cx.working_copy().await?;
    copy.refuse_nested_git(&std::env::current_dir()?)?;
    copy.check_known(&scopes)?;
    copy.check_known(read.as_deref().unwrap_or_default())?;
    let client = cx.connect_for(&copy).await?.with_labels(args.labels.map());
    if !args.dry_run {
        cx.resend(&client).await?;
    }
    let how = Land {
        message: args.message.as_deref().unwrap_or_default(),
        scopes: &scopes,
        even_ignored: args.ignored,
        each_file: args.each_file,
        dry_run: args.dry_run,
        if_unchanged: read.as_deref(),
        branch: args.branch.as_deref(),
    };
    let was_on = copy.branch().map(String::from);
    let Landing { resent, landed, apart, changes, skipped, gone_back, missed, is_refused, withdrawn, .. } =
        copy.land(&client, &how, &follow(&progress("Landing"))).await?;
    warn_skipped("skipped", &skipped);
    if copy.branch() != was_on.as_deref() && !cx.json {
        hint(match copy.branch() {
            Some(name) => {
                format!("this copy is on the branch {name} now; `ogv switch main` leaves the work there")
            }
            None => "this copy is on main now".into(),
        });
    }
    if is_refused {
        let why = match &missed[..] {
            [] => "another change was landing at the same moment".into(),
            _ => format!("these have changed since your last sync: {}", named(&missed)),
        };
        let more = if resent.is_some() { " more" } else { "" };
        let refusal =
            error!(Invalid, "nothing{more} has landed, as {why}"; "run `ogv sync`, test, and land again");
        return Err(ogv_client::after_landing(resent.as_slice(), refusal).into());
    }
    match withdrawn {
        Some(Ok(paths)) => {
            hint(format!("your held change to {} is withdrawn, as you took it back", named(&paths)))
        }
        Some(Err(cause)) if resent.is_none() && landed.is_none() => return Err(cause.into()),
        Some(Err(cause)) => warn(&format!(
            "a held change that you took back may still be held, so run `ogv land` again: {}",
            cause.message
        )),
        None => {}
    }
    let Some(landed) = joined(resent, landed.map(|landed| apart.into_iter().fold(landed, with_apart))) else {
        let nothing = json!({"op": null, "token": client.token().to_string(), "conflicts": [], "held": false, "skipped": crate::describe::skipped(&skipped)});
        return cx.print(&nothing, |out| Ok(writeln!(out, "Nothing to land")?));
    };
    if !gone_back.is_empty() {
        warn(&format!("this takes back what earlier work did to {}", named(&gone_back)));
    }
    let ending = if args.fail_if_held && landed.held { Err(Held.into()) } else { Ok(()) };
    if cx.json {
        let paths = Vec::from_iter(missed.iter().map(ToString::to_string));
        cx.sightings(&client)?.note(landed.met.iter().map(|conflict| &conflict.seen));
        let changes = Vec::from_iter(changes.iter().map(|change| Names::of(change).json()));
        let more = json!({"changes": changes, "others_changed": paths, "skipped": crate::describe::skipped(&skipped)});
        return cx.print(&crate::describe::joined(as_json(&landed), more), |_| Ok(())).and(ending);
    }
    if args.dry_run {
        cx.print_foreseen(&landed)?
    } else {
        cx.print_landed(&landed)?;
        tell_of(&changes);
    }
    if landed.saved && landed.held {
        hint("or merge it here with `ogv sync --merge`, test, and land again");
    }
    if !missed.is_empty() {
        hint(format!(
            "since your last sync, others have changed {}; `ogv sync` brings that in",
            named(&missed)
        ));
    }
    ending
}

/// There is no `add`, so a land takes whatever it finds. A change that was not meant should be noticed.
fn tell_of(changes: &[Change]) {
    for kind in ["added", "modified", "renamed", "deleted"] {
        let such = changes.iter().filter(|change| Names::of(change).kind() == kind);
        let paths = Vec::from_iter(such.map(|change| change.path().clone()));
        if !paths.is_empty() {
            hint(format!(
                "{}: {}",
                if kind == "added" { "new in the repository" } else { kind },
                named(&paths)
            ));
        }
    }
}

/// An earlier land that has only now been confirmed is reported with this one.
fn joined(earlier: Option<Landed>, landed: Option<Landed>) -> Option<Landed> {
    let (earlier, landed) = match (earlier, landed) {
        (Some(earlier), Some(landed)) => (earlier, landed),
        (earlier, landed) => return earlier.or(landed),
    };
    hint(format!(
        "the earlier land {} is confirmed too{}",
        earlier.op.short(),
        if earlier.held { ", and is held" } else { "" }
    ));
    Some(landed.with(earlier))
}

fn with_apart(landed: Landed, apart: Landed) -> Landed {
    let paths = Vec::from_iter(apart.files.iter().map(|file| file.path.clone()));
    hint(format!("{} needed a land of its own, {}", named(&paths), apart.op.short()));
    let mut token = apart.token.clone();
    token.packs.join(&landed.token.packs);
    Landed { token, ..landed }.with(apart)
}

fn named(paths: &[RepoPath]) -> String {
    let mut names = Vec::from_iter(paths.iter().take(NAMED).map(|path| Safe::new(&path.0).to_string()));
    names.extend((paths.len() > NAMED).then(|| format!("and {} more", paths.len() - NAMED)));
    names.join(", ")
}
