use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::TryStreamExt;
use ogv_client::{Acted, BranchReport, BranchStatus, BranchSummary, Client, Home, MAIN, write_private};
use ogv_core::api::BranchFilter;
use ogv_core::{Code, Hash, codec};
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::{subject, time};
use crate::options::LabelArgs;
use crate::output::{Out, Safe, hint, style};

/// Start a branch or show it; or list those that are open
///
/// A branch holds work that main does not have yet. It follows main by itself, unless it starts from a tag.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  ogv branch
  ogv branch retries -m 'Retry failed uploads'
  ogv branch release/1.0 --from v1.0")]
pub struct Args {
    /// It is started if the name has never been used, and otherwise shown
    name: Option<String>,
    /// Start it even if it has been merged or closed, and refuse if it is open
    #[arg(long, requires = "name")]
    new: bool,
    /// Start a release line from this tag
    #[arg(long, value_name = "TAG", requires = "name")]
    from: Option<String>,
    /// What the new branch is for
    #[arg(short, long, requires = "name")]
    message: Option<String>,
    /// List only those on which this author has landed
    #[arg(long, value_name = "NAME", conflicts_with = "name")]
    author: Option<String>,
    /// List only those whose names start with this
    #[arg(long, conflicts_with = "name")]
    prefix: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    let Some(name) = args.name else {
        let filter = BranchFilter {
            prefix: args.prefix.unwrap_or_default(),
            author: args.author,
            ..Default::default()
        };
        return list(client.branches(filter, None).try_collect().await?, cx);
    };
    let must_start = args.new || args.from.is_some() || args.message.is_some();
    let known = match if must_start { None } else { Some(client.branch(&name).await) } {
        Some(Err(error)) if error.code == Code::NotFound => None,
        found => found.transpose()?,
    };
    if let Some(report) = known {
        // This may be the repeat of a start that was not confirmed.
        if report.files.is_empty() {
            client.confirm_seen().await?;
        }
        return cx.print(&as_json(&report), |out| write(out, &report));
    }
    let (from, message) = (args.from.as_deref(), args.message.unwrap_or_default());
    cx.repeatable(&client, &("start", &name, from), async |it| it.start_branch(&name, from, &message).await)
        .await?;
    let report = client.branch(&name).await?;
    cx.print(&as_json(&report), |out| {
        Ok(writeln!(out, "Started the branch {name} from {}", Safe::new(&report.base))?)
    })?;
    if !cx.json {
        hint(format!("work on it with `ogv switch {name}`"));
    }
    Ok(())
}

fn list(branches: Vec<BranchSummary>, cx: &Context) -> Result<()> {
    cx.print(&json!({"branches": branches}), |out| {
        for each in &branches {
            let mark = if cx.own_branch() == Some(&each.name) { '*' } else { ' ' };
            let standing = match () {
                () if each.release_line => " [release line]",
                () if !each.rejected_by.is_empty() => " [rejected]",
                () if !each.approved_by.is_empty() => " [approved]",
                () => "",
            };
            let (name, authors) = (out.palette.paint(style::BOLD, &each.name), each.authors.join(", "));
            let about = format!("{}{standing}  {}", Safe::new(&authors), subject(&each.title));
            writeln!(out, "{mark} {name:24} {} {}", time(each.stamp), about.trim_end())?;
        }
        if branches.is_empty() {
            writeln!(out, "No branch is open")?;
        }
        Ok(())
    })
}

fn as_json(report: &BranchReport) -> Value {
    let mut json = json!(report);
    json["conflicts"] = json!(Vec::from_iter(report.files.iter().filter_map(|it| it.conflict)));
    json
}

fn write(out: &mut Out, report: &BranchReport) -> Result<()> {
    let (palette, name) = (out.palette, &report.name);
    let Some(state) = report.state.filter(|_| report.status == BranchStatus::Open) else {
        let end = report.status.in_words(report.merged_as);
        return Ok(writeln!(
            out,
            "The branch {name} has been {end}. `ogv branch {name} --new` starts it again"
        )?);
    };
    let base = if report.base == MAIN {
        "follows main".into()
    } else {
        format!("starts from {}", Safe::new(&report.base))
    };
    writeln!(
        out,
        "Branch {} {base}, in state {}",
        palette.paint(style::BOLD, name),
        palette.paint(style::ID, state.short())
    )?;
    if !report.title.is_empty() {
        writeln!(out, "  {}", subject(&report.title))?;
    }
    writeln!(out, "  by {}\n", Safe::new(&report.authors.join(", ")))?;
    for file in &report.files {
        let from = String::from_iter(file.from().map(|old| format!("{} -> ", Safe::new(&old.0))));
        let conflict = String::from_iter(file.conflict.map(|id| format!(" (conflict {})", id.short())));
        writeln!(
            out,
            "  {:9} {from}{}{}",
            file.change(),
            Safe::new(&file.path.0),
            palette.paint(style::BAD, conflict)
        )?;
    }
    // Later lines are indented, so that none can pass for a review.
    let why = |message: &str| match message.trim_end() {
        "" => String::new(),
        all => format!(": {}", Safe::lines(all)).replace('\n', "\n    "),
    };
    writeln!(out, "{}", if report.files.is_empty() { "  It changes nothing\n" } else { "" })?;
    for review in &report.reviews {
        let verb = if review.approves { "Approved" } else { "Rejected" };
        let age = if review.current { "" } else { " (outdated)" };
        writeln!(out, "{verb} by {}{age}{}", Safe::new(&review.author), why(&review.message))?;
    }
    for test in &report.tests {
        let verb = if test.passed { "passed" } else { "failed" };
        writeln!(
            out,
            "Test {} {verb}, says {}{}",
            Safe::new(&test.name),
            Safe::new(&test.author),
            why(&test.message)
        )?;
    }
    for need in &report.needs {
        let title = palette.paint(style::BAD, "Cannot be submitted");
        writeln!(out, "{title}: {}\n  {}", Safe::new(&need.message), Safe::new(&need.hint))?;
    }
    if report.needs.is_empty() && !report.files.is_empty() {
        writeln!(out, "{} for `ogv submit {name}`", palette.paint(style::GOOD, "Ready"))?;
    }
    Ok(())
}

/// The branch that is named, or else the working copy's.
pub fn named(name: Option<String>, cx: &Context) -> Result<String> {
    match name.or(cx.own_branch().map(Into::into)) {
        Some(name) => Ok(name),
        None => {
            ogv_core::fail!(Invalid, "no branch is named, and this is no working copy of one"; "`ogv branch` lists them")
        }
    }
}

/// In a working copy, the name of its branch means that one, unless a `state` says which is meant.
pub async fn refuse_namesake(
    name: &str,
    state: Option<&str>,
    client: &ogv_client::Client,
    cx: &Context,
) -> Result<()> {
    if let Some(home) = cx.home()?.filter(|_| state.is_none() && cx.own_branch() == Some(name)) {
        client.latest().await?;
        ogv_workdir::require_same_branch(home, client).await?;
    }
    Ok(())
}

pub fn print_acted(verb: &str, name: &str, Acted { op, state, token }: &Acted, cx: &Context) -> Result<()> {
    cx.print(&json!({"op": op, "state": state, "token": token.to_string()}), |out| {
        Ok(writeln!(out, "{verb} the branch {name}, in state {}", state.short())?)
    })
}

/// Where the state is kept that `diff` last showed this key.
fn record_of(client: &Client, name: &str) -> Result<PathBuf> {
    let whose = (client.cluster().repository(), client.signer().key.public(), name);
    Ok(Home::locate()?.0.join("shown-branches").join(Hash::of(&codec::encode(&whose)).to_string()))
}

/// A part of a branch can begin a review. Only all of it replaces what was shown of another state.
pub fn note_shown(client: &Client, name: &str, state: Hash, is_whole: bool) {
    // A branch can still be read on a read-only disk, and reviewed with `--state`.
    let Ok(file) = record_of(client, name) else { return };
    match std::fs::read_to_string(&file) {
        Ok(earlier) if !is_whole && earlier != state.to_string() => hint(format!(
            "the branch has changed since you saw it; before you review it, run `ogv diff --branch {name}` for all of it"
        )),
        _ => _ = write_private(&file, state.to_string().as_bytes()),
    }
}

/// What `approve` and `reject` take.
#[derive(clap::Args)]
pub struct ReviewArgs {
    /// The branch
    name: String,
    /// Refuse unless it is in this state [default: the one that `ogv diff --branch` last showed you, if any]
    #[arg(long)]
    state: Option<String>,
    #[command(flatten)]
    labels: LabelArgs,
}

impl ReviewArgs {
    pub async fn run(self, approves: bool, message: &str, cx: &Context) -> Result<()> {
        let client = cx.connect().await?.with_labels(self.labels.map());
        let state = self.state.or(std::fs::read_to_string(record_of(&client, &self.name)?).ok());
        let acted = client.review(&self.name, approves, state.as_deref(), message).await?;
        print_acted(if approves { "Approved" } else { "Rejected" }, &self.name, &acted, cx)?;
        if approves && !cx.json {
            let needs = client.branch(&self.name).await.into_iter().flat_map(|report| report.needs);
            needs.for_each(|need| hint(format!("{}; {}", need.message, need.hint)));
        }
        Ok(())
    }
}
