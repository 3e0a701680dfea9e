//! `ogv git`: a history in, and commits out.

mod helper;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::TryStreamExt;
use ogv_client::{Client, Home};
use ogv_core::RepoPath;
use ogv_git::{Branches, Branching, Export, Exported, Git, Import, Imported, Mirror, Tagging, Tags};
use serde_json::json;
use tokio::time::Instant;

use crate::context::Context;
use crate::describe::count;
use crate::options::ReadArgs;
use crate::output::{Out, Safe, hint, progress, style, warn};

/// How many paths of each kind are printed. `--json` has them all.
const SHOWN: usize = 20;

/// Bring in a Git history, or write the tree as a Git commit
#[derive(clap::Args)]
#[command(after_help = "Examples:
  ogv git import ~/src/shop                 Bring in HEAD's history; run it again for newer commits
  ogv ls --at $(ogv git at 3f9c2ab)         Read the tree as an imported commit had it
  ogv git export ~/src/shop --at release    Write a tag's tree to the branch `ogv`
  ogv git export mirror.git --follow        Keep that branch up to date")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Bring in the commits that no import has brought yet. Your key vouches for their authors
    Import {
        /// A local Git repository
        repo: PathBuf,
        /// The branch, tag or commit whose history to bring
        #[arg(long, visible_alias = "branch", default_value = "HEAD")]
        rev: String,
        /// Bring the tags that it contains too
        #[arg(long)]
        tags: bool,
    },
    /// Write the tree as a commit on a branch, which only ever moves forward
    Export {
        /// A local Git repository; a bare one is made if there is none
        repo: PathBuf,
        /// The branch to add the commit to
        #[arg(long, default_value = "ogv")]
        branch: String,
        /// The commit's message
        #[arg(short, long, default_value = "Export from ogv", allow_hyphen_values = true)]
        message: String,
        /// Keep the branch up to date until stopped, with a commit for each change
        #[arg(long, conflicts_with = "at")]
        follow: bool,
        /// Write the tags too, but for those whose names Git has
        #[arg(long)]
        tags: bool,
        /// Write the open branches too, or those whose names start so: a release line as a branch, any other as refs/branches/NAME
        #[arg(long, value_name = "PREFIX", num_args = 0.., conflicts_with = "at")]
        open_branches: Option<Vec<String>>,
        #[command(flatten)]
        cut: ReadArgs,
    },
    /// Print the token of an imported commit, for `--at`
    At {
        /// The commit's id, or the start of it
        commit: String,
    },
    /// What Git runs, as `git-remote-ogv`, to push
    #[command(hide = true)]
    Helper(helper::Args),
}

impl Args {
    pub fn is_brief(&self) -> bool {
        matches!(self.command, Command::At { .. } | Command::Helper(_))
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.command {
        Command::Import { repo, rev, tags } => import(cx, &Git::open(&repo)?, &rev, tags).await,
        Command::Export { repo, branch, message, follow, tags, open_branches, cut } => {
            let to = Export { repository: &repo, branch: &branch, message: &message };
            let beside = Beside {
                tags: tags.then(Tags::default),
                owes_tags: true,
                branches: open_branches.map(Branches::new),
            };
            if follow { keep_up(cx, to, &cut, beside).await } else { export(cx, &to, &cut, beside).await }
        }
        Command::Helper(args) => helper::run(args, cx).await,
        Command::At { commit } => {
            let (commit, token) = ogv_git::token_of(&cx.connect_latest().await?, &commit).await?;
            let value = json!({"commit": commit.to_string(), "token": token.to_string()});
            cx.print(&value, |out| Ok(writeln!(out, "{token}")?))
        }
    }
}

fn counting(doing: &'static str) -> impl FnMut(u64, u64) {
    let bar = progress(doing);
    move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    }
}

/// Two imports that begin together would write every change twice. The lock ends with its process.
fn take_turn(client: &Client) -> Result<File> {
    let directory = Home::locate()?.0.join("imports");
    let open = || {
        std::fs::create_dir_all(&directory)?;
        let file =
            File::create(directory.join(format!("{:016x}", client.cluster().layout().layout.cluster.0)))?;
        if file.try_lock().is_err() {
            hint("waiting for another import from this machine to end");
            file.lock()?;
        }
        std::io::Result::Ok(file)
    };
    open().with_context(|| format!("cannot lock a file in {}", directory.display()))
}

async fn import(cx: &Context, git: &Git, revision: &str, tags: bool) -> Result<()> {
    let (tip, client) = (git.resolve(revision)?, cx.connect().await?);
    cx.require_main("git import")?;
    let _turn = take_turn(&client)?;
    let done = ogv_git::import(&client, git, &Import { tip, tags }, counting("Importing commits")).await?;
    let signer = client.welcome().await?.caller.grant.name;
    let names = |paths: &BTreeSet<RepoPath>| Vec::from_iter(paths.iter().map(RepoPath::to_string));
    let refused =
        done.refused.iter().map(|(path, why)| json!({"path": path.to_string(), "reason": why.message}));
    let value = json!({
        "commits": done.commits,
        "token": done.token.to_string(),
        "exact": done.exact,
        "authors": done.authors.len(),
        "vouched_by": signer,
        "clashes": names(&done.clashes),
        "not_deleted": names(&done.not_deleted),
        "followed": names(&done.followed),
        "not_followed": names(&done.not_followed),
        "squashed": names(&done.squashed),
        "submodules": names(&done.submodules),
        "refused": Vec::from_iter(refused),
        "shallow": done.shallow,
        "lfs": done.lfs,
        "tags": done.tags,
        "not_tagged": reasons(&done.not_tagged),
    });
    cx.print(&value, |out| describe(out, &done, &signer))?;
    warn_of_tags(&done.not_tagged);
    if done.lfs {
        warn(
            "files in Git LFS came in as their pointers; to have their contents, copy those into a working copy and land",
        );
    }
    if !done.clashes.is_empty() {
        hint("see the sides with `ogv conflicts`, then run `ogv decide`");
    }
    Ok(())
}

fn warn_of_tags(refused: &BTreeMap<String, String>) {
    refused.iter().for_each(|(name, why)| warn(&format!("the tag {name:?} was not made: {why}")));
}

fn reasons(refused: &BTreeMap<String, String>) -> serde_json::Value {
    refused.iter().map(|(name, why)| json!({"name": name, "reason": why})).collect()
}

fn describe(out: &mut Out, done: &Imported, signer: &str) -> Result<()> {
    if !done.tags.is_empty() {
        writeln!(out, "Made {}.", count(done.tags.len(), "tag"))?;
    }
    if done.commits == 0 {
        writeln!(out, "Nothing to import: every commit is already in.")?;
        return list_files(out, done);
    }
    let (commits, authors) = (count(done.commits as usize, "commit"), count(done.authors.len(), "author"));
    writeln!(out, "Imported {commits} by {authors}, as of {}", done.token)?;
    let signer = out.palette.paint(style::NAME, Safe::new(signer));
    writeln!(out, "The key of {signer} signed them, and vouches for the authors that Git names.")?;
    if done.shallow {
        writeln!(
            out,
            "This clone is shallow: its oldest commit stands as the author of every line before it."
        )?;
    }
    list_files(out, done)
}

fn list_files(out: &mut Out, done: &Imported) -> Result<()> {
    let refused = done.refused.keys().cloned().collect();
    for (title, paths) in [
        ("Not carried, as they are submodules", &done.submodules),
        ("Not carried, as they are private keys of ogv's, or their paths are unsafe or too long", &refused),
        ("Changed both in Git and in ogv", &done.clashes),
        ("Deleted in Git, and kept because ogv has other content there", &done.not_deleted),
        ("Moved with a directory that the other side has moved", &done.followed),
        ("Left in a directory that the other side has moved", &done.not_followed),
        ("Had an export's changes, as after a squash, which were not made again", &done.squashed),
    ] {
        if !paths.is_empty() {
            writeln!(out, "{}:", out.palette.paint(style::BAD, title))?;
        }
        for path in paths.iter().take(SHOWN) {
            writeln!(out, "  {}", Safe::new(path.as_bytes()))?;
        }
        if paths.len() > SHOWN {
            writeln!(out, "  and {} more", paths.len() - SHOWN)?;
        }
    }
    Ok(())
}

/// What an export writes besides its branch.
struct Beside {
    tags: Option<Tags>,
    owes_tags: bool,
    branches: Option<Branches>,
}

impl Beside {
    /// With `is_all`, it leaves nothing for a later round.
    async fn write(
        &mut self,
        exact: &Client,
        to: &Export<'_>,
        is_all: bool,
    ) -> ogv_core::Result<(Tagging, Branching)> {
        let done = match (self.tags.as_mut().filter(|_| self.owes_tags), &mut self.branches) {
            (Some(tags), Some(branches)) => tags.write_with(exact, to, branches).await?,
            (Some(tags), None) => (tags.write(exact, to).await?, Branching::default()),
            (None, Some(branches)) => (Tagging::default(), branches.write(exact, to, is_all).await?),
            (None, None) => Default::default(),
        };
        self.owes_tags = false;
        Ok(done)
    }
}

async fn export(cx: &Context, to: &Export<'_>, cut: &ReadArgs, mut beside: Beside) -> Result<()> {
    let client = cx.read_whole_tree(cut).await?.snapshot().await?;
    cx.require_main("git export")?;
    let done = ogv_git::export(&client, to, counting("Writing files")).await?;
    print_exported(cx, to.branch, &done, &beside.write(&client, to, true).await?)?;
    if let Ok(Some(_)) = client.conflicted(RepoPath::default(), None).try_next().await {
        hint("this cut has open conflicts, and the commit lacks their held edits; see `ogv conflicts`");
    }
    Ok(())
}

/// Only a failure of the first round ends it. What stops a later one may well be put right while it runs.
async fn keep_up(cx: &Context, to: Export<'_>, cut: &ReadArgs, mut beside: Beside) -> Result<()> {
    let (client, mut mirror) = (cx.read_everything(cut).await?, Mirror::new(to));
    cx.require_main("git export")?;
    let round = async |mirror: &mut Mirror<'_>, beside: &mut Beside, client: &Client, is_first| {
        let done = mirror.catch_up(client).await?;
        beside.owes_tags |= mirror.has_met_tags();
        let rest = beside.write(&client.at(done.token.clone()), &to, is_first).await?;
        ogv_core::Result::<_>::Ok((done, rest))
    };
    let mut began = Instant::now();
    let (done, rest) = round(&mut mirror, &mut beside, &client, true).await?;
    print_exported(cx, to.branch, &done, &rest)?;
    let (patient, mut seen, mut trouble) = (client.with_timeout(Duration::MAX), done.token, None);
    loop {
        // The newer its cut, the fewer files a round reads from the past.
        tokio::time::sleep_until(began + mirror.pace()).await;
        let owes = trouble.is_none() && beside.branches.as_ref().is_some_and(|it| it.owes(&seen));
        let now = match owes {
            true => patient.live().snapshot().await?.token(),
            false => patient.wait_past(seen.clone()).await?,
        };
        if std::mem::replace(&mut seen, now) == seen && trouble.is_none() && !owes {
            continue;
        }
        began = Instant::now();
        match round(&mut mirror, &mut beside, &patient.at(seen.clone()), false).await {
            Ok((done, rest))
                if done.commits == 0 && done.rejected.is_empty() && rest == Default::default() =>
            {
                trouble = None
            }
            Ok((done, rest)) => trouble = print_exported(cx, to.branch, &done, &rest).map(|()| None)?,
            Err(error) if trouble.as_ref() == Some(&error) => {}
            Err(error) => warn(&format!("the branch is falling behind: {}", trouble.insert(error))),
        }
    }
}

fn print_exported(
    cx: &Context,
    branch: &str,
    done: &Exported,
    (tagging, branching): &(Tagging, Branching),
) -> Result<()> {
    branching
        .refused
        .iter()
        .for_each(|(name, why)| warn(&format!("the branch {name} is not exported: {why}")));
    let moved = branching
        .moved
        .iter()
        .map(|(name, commit)| json!({"name": name, "commit": commit.map(|it| it.to_string())}));
    warn_of_tags(&tagging.refused);
    for path in &done.false_blobs {
        warn(&format!("{path:?} is left out, as its bytes lack the size and hash that its author gave"));
    }
    for cause in done.rejected.values() {
        warn(&format!("{}; the branch lacks its changes until that is put right", cause.message));
    }
    let rejected =
        done.rejected.iter().map(|(path, why)| json!({"path": path.to_string(), "reason": why.message}));
    let value = json!({
        "commit": done.commit.to_string(),
        "branch": branch,
        "token": done.token.to_string(),
        "new": done.commits > 0,
        "commits": done.commits,
        "tags": tagging.made,
        "not_tagged": reasons(&tagging.refused),
        "branches": Vec::from_iter(moved),
        "not_exported": reasons(&branching.refused),
        "rejected": Vec::from_iter(rejected),
        "false_blobs": Vec::from_iter(done.false_blobs.iter().map(ToString::to_string)),
    });
    cx.print(&value, |out| {
        let (commit, branch) = (out.palette.paint(style::ID, done.commit), Safe::new(branch));
        match done.commits {
            0 => write!(out, "The branch {branch} already has this tree, in {commit}"),
            1 => write!(out, "Wrote {commit} to the branch {branch}"),
            commits => write!(out, "Wrote {commits} commits to the branch {branch}, up to {commit}"),
        }?;
        if !branching.moved.is_empty() {
            write!(out, "; updated {}", count(branching.moved.len(), "other reference"))?;
        }
        Ok(match tagging.made.len() {
            0 => writeln!(out),
            made => writeln!(out, "; made {}", count(made, "tag")),
        }?)
    })
}
