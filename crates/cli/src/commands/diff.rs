use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use ogv_client::Snapshot;
use ogv_core::api::{Changed, Content};
use ogv_core::{FileId, RepoPath};
use ogv_workdir::Change;
use serde_json::json;

use crate::context::Context;
use crate::describe::joined;
use crate::options::{BranchArgs, at_cut, from_cut};
use crate::output::{Safe, warn};
use crate::patch::{self, FileDiff};

/// Show the working copy's changes line by line, or a branch's, or those between two cuts
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv diff\n  ogv diff --branch retries\n  ogv diff --from v1.0 --to v1.1 src"
)]
pub struct Args {
    /// Look only here
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Show what this branch changes; with --from, compare its cuts
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Compare this cut with another, and not the working copy
    #[arg(long, value_name = "TOKEN|TAG")]
    from: Option<String>,
    /// The other cut [default: the newest]
    #[arg(long, visible_alias = "at", value_name = "TOKEN|TAG", requires = "from")]
    to: Option<String>,
    /// Count the changed lines of each file, and do not show them
    #[arg(long)]
    stat: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scopes = cx.paths(&args.paths)?;
    let (on, mut state) = (BranchArgs { branch: args.branch.clone() }, None);
    let mut shown = None;
    let files = match &args.from {
        Some(from) => {
            let client = on.aim(cx.connect_latest().await?, cx)?;
            let (from, to) = match &args.to {
                Some(to) => (at_cut(&client, from).await?, at_cut(&client, to).await?),
                None => (from_cut(&client, from).await?, client.at(client.token())),
            };
            between(&from, &to, scopes).await?
        }
        None if on.branch.is_some() => {
            let client = on.aim(cx.connect_latest().await?, cx)?;
            let at = client.branch_at().await?;
            state = Some(at.open().await?.state);
            let is_narrowed = !scopes.is_empty();
            let files = between(&at.base, &client.at(at.token().clone()), scopes).await?;
            // A patch has no form for these.
            for moved in at.bare_moves().await? {
                let [from, to] =
                    [moved.from().unwrap_or(&moved.path), &moved.path].map(|it| Safe::new(&it.0));
                warn(&format!("the branch also moves whatever main has in {from} by its merge to {to}"));
            }
            let has_all = !is_narrowed || files.len() >= at.changes().await?.len();
            shown = Some((client, at.name().to_owned(), has_all && !args.stat));
            files
        }
        None => local(cx, &scopes).await?,
    };
    if let Some(((client, name, is_whole), state)) = shown.zip(state) {
        super::branch::note_shown(&client, &name, state, is_whole);
    }
    let mut out = cx.paged();
    if cx.json {
        let each = |file: &FileDiff| {
            let details = match args.stat.then(|| file.counts()) {
                Some(counts) => json!({"added": counts.map(|it| it[0]), "removed": counts.map(|it| it[1])}),
                None => json!({"patch": String::from_utf8_lossy(&file.patch())}),
            };
            joined(file.names().json(), details)
        };
        let state = state.map(|state| json!({"state": state})).unwrap_or_default();
        out.json(&joined(json!({"files": Vec::from_iter(files.iter().map(each))}), state))?;
    } else if args.stat {
        patch::write_counts(&mut out, &files)?;
    } else {
        files.iter().try_for_each(|file| patch::write(&mut out, &file.patch()))?;
    }
    out.finish()
}

async fn local(cx: &Context, scopes: &[RepoPath]) -> Result<Vec<FileDiff>> {
    let mut copy = cx.working_copy_to_show()?;
    copy.check_known(scopes)?;
    let (mut survey, mut client) = (copy.survey(scopes, false)?, None);
    if survey.may_hide_moves {
        copy.find_moves(client.insert(cx.connect_origin().await?), &mut survey).await?;
    }
    let changes = copy.choose(survey)?;
    let olds = Vec::from_iter(changes.files.iter().filter(|it| it.changes_bytes()).flat_map(|it| &it.was));
    let bases = match copy.bases(client.as_ref(), &olds).await {
        Err(_) if client.is_none() => copy.bases(Some(&cx.connect_origin().await?), &olds).await,
        bases => bases,
    };
    let mut bases = bases?.into_iter();
    let diff = |change: Change| {
        let mut texts = None;
        if change.changes_bytes() {
            let before = change.was.as_ref().map_or(Some(Bytes::new()), |_| text(bases.next()?));
            texts = Some([before, change.now.as_ref().map_or(Ok(Some(Bytes::new())), |now| copy.text(now))?]);
        }
        Ok(FileDiff {
            before: change.was.map(|was| was.entry),
            after: change.now.map(|now| now.entry),
            texts,
        })
    };
    changes.files.into_iter().map(diff).collect()
}

async fn between(from: &Snapshot, to: &Snapshot, mut scopes: Vec<RepoPath>) -> Result<Vec<FileDiff>> {
    scopes.extend(scopes.is_empty().then(RepoPath::default));
    let mut changed: BTreeMap<FileId, Changed> = BTreeMap::new();
    for scope in scopes {
        changed.extend(to.changed_from(from, scope).await?.into_iter().map(|each| (each.file, each)));
    }
    let old = Vec::from_iter(changed.values().filter(|each| each.before.is_some()).map(|each| each.file));
    let new = Vec::from_iter(changed.values().filter(|each| each.after.is_some()).map(|each| each.file));
    let (old, new) = futures::try_join!(from.contents(&old), to.contents(&new))?;
    let (mut old, mut new, mut files) = (old.into_iter(), new.into_iter(), Vec::new());
    for Changed { before, after, .. } in changed.into_values() {
        let contents = [before.as_ref().and_then(|_| old.next()), after.as_ref().and_then(|_| new.next())];
        let differ = match &contents {
            [Some(Content::Blob(old)), Some(Content::Blob(new))] => old.hash != new.hash,
            [old, new] => old != new,
        };
        if differ || before != after {
            let texts = differ.then(|| contents.map(|content| content.map_or(Some(Bytes::new()), text)));
            files.push(FileDiff { before, after, texts });
        }
    }
    files.sort_by(|a, b| {
        (&a.names().entry().path, a.after.is_some()).cmp(&(&b.names().entry().path, b.after.is_some()))
    });
    Ok(files)
}

fn text(content: Content) -> Option<Bytes> {
    match content {
        Content::Text(text) => Some(text),
        Content::Blob(_) => None,
    }
}
