//! Takes a directory whole, byte for byte, as one change.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_client::{Client, Landed, Plan, Staged};
use ogv_core::api::Content;
use ogv_core::{Entry, RepoPath, Result, fail, limits};
use ogv_edit::Draft;
use rustc_hash::FxHashSet;

use crate::ignores::{Ignores, InGit};
use crate::scan::{AskGit, Scan};
use crate::tree::{Local, Tree};
use crate::upload::{self, unsent};
use crate::{GitRules, Progress, Skipped};

type AskGitAbout<'a> = &'a (dyn Fn(&Path) -> Result<Option<InGit>> + Sync);

/// What one task reads and signs, and how many such tasks run.
const BATCH_BYTES: u64 = 4 << 20;
const BATCHES_AT_ONCE: usize = 8;

pub struct Imported {
    pub landed: Landed,
    pub files: usize,
    pub skipped: Vec<Skipped>,
}

/// Nothing is visible until all of it is. If `client` has an earlier import of the very same files that was not
/// confirmed, it sends that.
///
/// An ignored file that is not committed, such as `.env`, was never meant to be
/// shared. `ask_git` is given `directory`, and each nested repository. Without it, everything is taken.
#[ogv_core::boxed(?Send)]
pub async fn import<'a>(
    client: &'a Client,
    directory: &Path,
    ask_git: Option<AskGitAbout<'a>>,
    git_rules: GitRules,
    message: &str,
    progress: Progress<'a>,
) -> Result<Imported> {
    let tree = Arc::new(Tree::open(&std::path::absolute(directory)?)?);
    let ask_git =
        ask_git.map(|ask| move |inner: &RepoPath| ask(&directory.join(OsStr::from_bytes(&inner.0))));
    let ask_git = ask_git.as_ref().map(|ask| ask as AskGit);
    let no_outer = BTreeMap::new();
    let ignores = Ignores::root(&tree, &no_outer, git_rules);
    let found = Scan::for_import(ignores, ask_git)?;
    if found.new.is_empty() {
        let skipped = found.skipped.iter().map(|it| format!("\n{:?}: {}", it.path, it.reason));
        let skipped = String::from_iter(skipped.take(5));
        fail!(Invalid, "there are no files in {directory:?} to import; check the path{skipped}");
    }
    let mut files = Vec::from_iter(found.new.iter().map(|(path, local)| (path, local.stamp)));
    files.sort_unstable_by_key(|(path, _)| *path);
    let client = &client.apart_for(&files);
    let landed = client.once(&"import", message, plan(client, &tree, &found.new, progress)).await?;
    Ok(Imported { landed, files: found.new.len(), skipped: found.skipped })
}

async fn plan(
    client: &Client,
    tree: &Arc<Tree>,
    files: &[(RepoPath, Local)],
    progress: Progress<'_>,
) -> Result<Plan> {
    let top = |path: &RepoPath| path.directories().next().unwrap_or_else(|| path.clone());
    let tops = FxHashSet::from_iter(files.iter().map(|(path, _)| top(path)));
    let listed = client.list(RepoPath::default(), false).map_ok(|listed| listed.path);
    if let Some(top) = listed.try_filter(|path| future::ready(tops.contains(path))).try_next().await? {
        fail!(Invalid, "the repository has {top:?} already"; "to change files, use `ogv clone` and `ogv land`");
    }
    // New names have no rivals to look for. But only a claim can hold a large text as lines.
    let mut large = files.iter().filter(|(_, local)| local.stamp.size > limits::TEXT_FILE_BYTES as u64);
    let each_file = !large.any(|(path, local)| upload::has_lines(tree, path, *local).unwrap_or(false));
    let batches = batches(files);
    if let [batch] = &batches[..] {
        return Ok(Plan::from(read(client, tree, batch, each_file).await?));
    }
    let staging = stream::iter(batches).map(|batch| {
        let (client, tree) = (client.clone(), tree.clone());
        let task = tokio::spawn(async move {
            let parts = client.stage(read(&client, &tree, &batch, each_file).await?).await.map_err(unsent)?;
            Result::<(usize, Vec<Staged>)>::Ok((batch.len(), parts))
        });
        async { task.await.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic())) }
    });
    let (mut staging, mut plan, mut done) = (staging.buffer_unordered(BATCHES_AT_ONCE), Plan::default(), 0);
    while let Some((count, parts)) = staging.try_next().await? {
        plan.staged.extend(parts);
        done += count;
        progress(done, files.len());
    }
    plan.each_file = each_file;
    Ok(plan)
}

fn batches(files: &[(RepoPath, Local)]) -> Vec<Vec<RepoPath>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (path, local) in files {
        match batches.last_mut() {
            Some(batch) if bytes < BATCH_BYTES => batch.push(path.clone()),
            _ => {
                bytes = 0;
                batches.push(vec![path.clone()]);
            }
        }
        bytes += local.stamp.size + 256;
    }
    batches
}

async fn read(client: &Client, tree: &Tree, paths: &[RepoPath], each_file: bool) -> Result<Draft> {
    let mut draft = Draft::new();
    draft.claiming.each_file = each_file;
    for path in paths {
        let (local, content) = upload::read(Some(client), tree, path).await?;
        let entry = Entry { path: path.clone(), mode: local.mode };
        match content {
            Content::Text(bytes) => draft.create(entry, bytes)?,
            Content::Blob(blob) => draft.create_blob(entry, blob)?,
        }
    }
    Ok(draft)
}
