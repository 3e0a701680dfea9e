//! Takes a directory whole, byte for byte, as one change.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_client::Client;
use ogv_core::{Entry, OpId, RepoPath, Result, fail};
use ogv_edit::{About, Draft, Sealed};
use rustc_hash::FxHashSet;

use crate::ignores::{GitRules, Ignores, InGit};
use crate::scan::{AskGit, Scan};
use crate::tree::{Local, Tree};
use crate::upload::{Upload, unsent};
use crate::{Progress, Skipped};

/// What one task reads and signs, and how many such tasks run.
const BATCH_BYTES: u64 = 4 << 20;
const BATCHES_AT_ONCE: usize = 8;

pub struct Imported {
    pub op: OpId,
    pub files: usize,
    pub skipped: Vec<Skipped>,
}

/// Nothing is visible until all of it is. An ignored file that is not committed, such as `.env`, was never meant to be
/// shared. `ask_git` is given `directory`, and each nested repository. Without it, everything is taken.
pub async fn import(
    client: &Client,
    directory: &Path,
    ask_git: Option<impl Fn(&Path) -> Result<Option<InGit>> + Sync>,
    git_rules: GitRules,
    message: &str,
    progress: Progress<'_>,
) -> Result<Imported> {
    let tree = Arc::new(Tree::open(&std::path::absolute(directory)?)?);
    let ask_git =
        ask_git.map(|ask| move |inner: &RepoPath| ask(&directory.join(OsStr::from_bytes(&inner.0))));
    let ask_git = ask_git.as_ref().map(|ask| ask as AskGit);
    let no_outer = BTreeMap::new();
    let ignores = Ignores::root(&tree, &no_outer, git_rules);
    let found = Scan::for_import(ignores, ask_git)?;
    let Some(stamp) = found.new.iter().map(|(_, local)| local.stamp.changed_at()).max() else {
        let skipped = found.skipped.iter().map(|it| format!("\n{:?}: {}", it.path, it.reason));
        let skipped = String::from_iter(skipped.take(5));
        fail!(Invalid, "there are no files in {directory:?} to import; check the path{skipped}");
    };
    let top = |path: &RepoPath| path.directories().next().unwrap_or_else(|| path.clone());
    let tops = FxHashSet::from_iter(found.new.iter().map(|(path, _)| top(path)));
    if let Some(top) = first_taken(client, &tops).await? {
        fail!(Invalid, "the repository has {top:?} already; to change files, use `ogv clone` and `ogv land`");
    }
    // Stamped by the files and not the clock, a repeated import is the same operations, and counts once.
    let mut about = client.about(message);
    about.stamp = stamp.min(about.stamp);
    let (files, batches) = (found.new.len(), batches(found.new));
    loop {
        let op = send(client, &tree, &batches, &about, |done| progress(done, files)).await?;
        if first_taken(client, &tops).await?.is_some() {
            return Ok(Imported { op, files, skipped: found.skipped });
        }
        // That was an earlier import, whose files have since been undone, deleted or moved.
        about.stamp += 1;
    }
}

async fn first_taken(client: &Client, tops: &FxHashSet<RepoPath>) -> Result<Option<RepoPath>> {
    let listed = client.list(RepoPath::default(), false).map_ok(|listed| listed.path);
    listed.try_filter(|path| future::ready(tops.contains(path))).try_next().await
}

async fn send(
    client: &Client,
    tree: &Arc<Tree>,
    batches: &[Vec<RepoPath>],
    about: &About,
    progress: impl Fn(usize),
) -> Result<OpId> {
    if let [batch] = batches {
        let sealed = read(client, tree, batch).await?.seal(client.signer(), about)?;
        return Ok(client.send(&sealed).await?.op);
    }
    let staging = stream::iter(batches.to_vec()).map(|batch| {
        let (client, tree, about) = (client.clone(), tree.clone(), about.clone());
        let task = tokio::spawn(async move {
            let mut sealed = read(&client, &tree, &batch).await?.seal_staged(client.signer(), &about)?;
            client.send(&sealed).await.map_err(unsent)?;
            let parts = sealed.stages.pop().into_iter().flatten().map(|part| part.signed.id);
            Result::<_>::Ok((batch.len(), Vec::from_iter(parts)))
        });
        async { task.await.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic())) }
    });
    let (mut staged, mut parts, mut done) = (staging.buffer_unordered(BATCHES_AT_ONCE), Vec::new(), 0);
    while let Some((count, ids)) = staged.try_next().await? {
        parts.extend(ids);
        done += count;
        progress(done);
    }
    let publish = client.signer().publish(parts, about)?;
    Ok(client.send(&Sealed { op: publish.signed.id, stages: vec![vec![publish]] }).await?.op)
}

fn batches(files: Vec<(RepoPath, Local)>) -> Vec<Vec<RepoPath>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (path, local) in files {
        match batches.last_mut() {
            Some(batch) if bytes < BATCH_BYTES => batch.push(path),
            _ => {
                bytes = 0;
                batches.push(vec![path]);
            }
        }
        bytes += local.stamp.size + 256;
    }
    batches
}

async fn read(client: &Client, tree: &Tree, paths: &[RepoPath]) -> Result<Draft> {
    let mut draft = Draft::new();
    for path in paths {
        let (local, upload) = Upload::read(client, tree, path).await?;
        upload.create(&mut draft, Entry { path: path.clone(), mode: local.mode })?;
    }
    Ok(draft)
}
