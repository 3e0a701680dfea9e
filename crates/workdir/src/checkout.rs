//! Makes a working copy.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_client::{CheckedOut, Client};
use ogv_core::api::Content;
use ogv_core::{Blob, Code, Entry, Error, FileId, Hash, Mode, RepoPath, Result, fail};
use rustix::io::Errno;

use crate::apply::IN_THE_WAY;
use crate::changes::hash_of;
use crate::flush::{WriteBehind, joined};
use crate::index::{Index, Tracked, Updates};
use crate::resume::{Earlier, Goal, JOURNAL, Journal, clear_remains};
use crate::stamp::{DiskTime, Stamp};
use crate::state::State;
use crate::tree::{self, Tree, failed, join, split};
use crate::{Home, Progress, Skipped, WorkingCopy, blocking, ignores, lock};

const BLOBS_AT_ONCE: usize = 4;

pub struct Cloned {
    pub files: usize,
    /// Files that this disk cannot hold. They are not tracked, so no land takes them for deleted.
    pub skipped: Vec<Skipped>,
}

/// A file, and its record or why it is not there.
type Written = (FileId, RepoPath, Result<Tracked, String>);

/// Checks out `scopes`, or with none everything, into `home.root`. That must be empty or missing, or hold a clone
/// that was cut short, which this finishes. A new clone that fails for good leaves the directory as it was.
pub async fn clone(
    client: &Client,
    home: &Home,
    scopes: Vec<RepoPath>,
    progress: Progress<'_>,
) -> Result<Cloned> {
    let root = &home.root;
    let existed = root.exists();
    fs::create_dir_all(root).map_err(failed("create", root.display()))?;
    let entries = || fs::read_dir(root).map(Iterator::flatten).map_err(failed("list", root.display()));
    // Until its journal is there, a clone has written nothing but `.ogv`.
    let is_fresh = || -> Result<bool> {
        Ok(entries()?.all(|entry| entry.file_name() == ".ogv") && !home.file("index").exists())
    };
    let refusal = || Error::new(Code::Invalid, format!("{root:?} is not empty; clone into a new directory"));
    if !home.file(JOURNAL).exists() && !is_fresh()? {
        return Err(refusal());
    }
    fs::create_dir_all(home.file("")).map_err(failed("create", home.file("").display()))?;
    let lock = lock(home, Duration::ZERO).await?;
    let is_finished = home.file("index").exists() && Index::open(&home.file("index"))?.state()?.is_some();
    let earlier = if is_fresh()? {
        None
    } else {
        Some(Journal::read(home)?.filter(|_| !is_finished).ok_or_else(refusal)?)
    };
    let Some(earlier) = earlier else {
        let cloned =
            async { fill(&client.snapshot().await?, home, &lock, scopes, None, progress).await }.await;
        if cloned.as_ref().is_err_and(|error| !error.retryable() || is_fresh().unwrap_or(false)) {
            for entry in entries()? {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path())).ok();
            }
            (!existed).then(|| fs::remove_dir(root));
        }
        return cloned;
    };
    let (wanted, goal) = (client.snapshot().await?, &earlier.goal);
    if goal.token.cluster != wanted.token().cluster
        || goal.scopes != State::new(wanted.token(), scopes.clone()).scopes
    {
        fail!(Invalid, "{root:?} holds part of a clone of something else; finish that one, or remove it");
    }
    let cloned = fill(&client.at(goal.token.clone()), home, &lock, scopes, Some(&earlier), progress).await?;
    if goal.token == wanted.token() {
        return Ok(cloned);
    }
    drop(lock);
    let mut copy = WorkingCopy::open(home.clone(), Duration::ZERO, || Ok(None)).await?;
    let (_, synced) = copy.sync(&wanted, &[], progress).await?;
    home.remember(&goal.token, &wanted.token())?;
    Ok(Cloned { files: copy.index.count_files(&RepoPath::default())?, skipped: synced.left })
}

async fn fill(
    exact: &Client,
    home: &Home,
    lock: &fs::File,
    scopes: Vec<RepoPath>,
    earlier: Option<&Earlier>,
    progress: Progress<'_>,
) -> Result<Cloned> {
    home.save()?;
    let (tree, mut state) = (Arc::new(Tree::open(&home.root)?), State::new(exact.token(), scopes));
    state.outer_ignores = outer_ignores(exact, &state.scopes).await?;
    let mut written: Vec<Written> = Vec::new();
    let batches = match earlier {
        None => stream::iter(state.scopes.clone()).flat_map(|scope| exact.checkout(scope)).boxed(),
        Some(earlier) => {
            let mut missing = Vec::new();
            for (file, entry, whole) in earlier.survey(exact, &tree).await? {
                match whole {
                    Some(tracked) => written.push((file, entry.path, Ok(tracked))),
                    None => missing.push((file, entry)),
                }
            }
            exact.fetch(missing)
        }
    };
    let goal = Goal { token: exact.token(), scopes: state.scopes.clone() };
    let mut journal = Journal::begin(home, &goal, &hashes(&written))?;
    let writing = batches.map_ok(|batch| async {
        for each in batch.iter().filter(|_| earlier.is_some()) {
            clear_remains(exact, &tree, each).await?;
        }
        write_batch(exact, &tree, batch).await
    });
    let mut writing = writing.try_buffer_unordered(rayon::current_num_threads().max(2));
    let mut behind = WriteBehind::default();
    while let Some(batch) = writing.try_next().await? {
        journal.note(&hashes(&batch))?;
        written.extend(batch);
        behind.keep_up(&tree, written.len())?;
        progress(written.len(), 0);
    }
    drop(writing);
    for scope in state.scopes.iter().filter(|scope| !scope.0.is_empty()) {
        if !written.iter().any(|(_, path, _)| path.is_within(scope)) {
            fail!(NotFound, "the repository has nothing at {scope:?}; see what there is with `ogv ls`");
        }
    }
    let (now, mut files, mut skipped) = (DiskTime::now(lock)?, Vec::new(), Vec::new());
    for (file, path, outcome) in written {
        match outcome {
            Ok(tracked) => {
                let stamp = tracked.stamp.and_then(|stamp| stamp.settled(now));
                files.push((path, Some(Tracked { stamp, ..tracked })));
            }
            Err(reason) => {
                state.set_apart(file, None);
                skipped.push(Skipped { path, reason });
            }
        }
    }
    let files = Updates::from_iter(files);
    std::thread::scope(|scope| {
        let flushing = scope.spawn(|| tree.flush(files.keys(), true));
        let flushed = || behind.finish().and(joined(flushing.join()));
        Index::open(&home.file("index"))?.commit_after(&files, &state, flushed)
    })?;
    home.remember(&Default::default(), &state.token)?;
    Journal::end(home)?;
    Ok(Cloned { files: files.len(), skipped })
}

fn hashes(written: &[Written]) -> Vec<(FileId, Hash)> {
    written.iter().filter_map(|(file, _, outcome)| Some((*file, outcome.as_ref().ok()?.hash))).collect()
}

async fn write_batch(client: &Client, tree: &Arc<Tree>, batch: Vec<CheckedOut>) -> Result<Vec<Written>> {
    let (texts, blobs): (Vec<_>, Vec<_>) =
        batch.into_iter().partition(|each| matches!(each.content, Content::Text(_)));
    let shared = tree.clone();
    let mut written = blocking(move || write_texts(&shared, &texts)).await?;
    let blobs = stream::iter(blobs).map(|each| async move {
        let (Some(parent), Content::Blob(blob)) = (parent_of(tree, &each.entry)?, &each.content) else {
            return outcome(&each, Err(ErrorKind::AlreadyExists.into()));
        };
        outcome(&each, write_blob(client, &parent, split(&each.entry.path).1, each.entry.mode, blob).await?)
    });
    written.extend(blobs.buffer_unordered(BLOBS_AT_ONCE).try_collect::<Vec<_>>().await?);
    Ok(written)
}

fn write_texts(tree: &Tree, files: &[CheckedOut]) -> Result<Vec<Written>> {
    let mut written = Vec::with_capacity(files.len());
    for group in files.chunk_by(|a, b| split(&a.entry.path).0 == split(&b.entry.path).0) {
        let parent = parent_of(tree, &group[0].entry)?;
        for each in group {
            each.entry.path.check()?;
            let stamp = match (&parent, &each.content) {
                (Some(parent), Content::Text(text)) => {
                    tree::write(parent, split(&each.entry.path).1, each.entry.mode, text)
                }
                _ => Err(ErrorKind::AlreadyExists.into()),
            };
            written.push(outcome(each, stamp)?);
        }
    }
    Ok(written)
}

/// Nodes refuse unsafe paths, but it is this disk that would suffer.
fn parent_of(tree: &Tree, entry: &Entry) -> Result<Option<OwnedFd>> {
    entry.path.check()?;
    tree.directory(&split(&entry.path).0, true)
}

fn outcome(each: &CheckedOut, stamp: io::Result<Stamp>) -> Result<Written> {
    let (file, Entry { path, mode }) = (each.file, each.entry.clone());
    let record = match stamp {
        Ok(stamp) => Ok(Tracked { file, mode, hash: hash_of(&each.content), stamp: Some(stamp) }),
        Err(cause) => Err(excuse(cause, &path)?),
    };
    Ok((file, path, record))
}

/// Why this one file cannot be on this disk, or an error if the trouble is wider, such as a full disk.
pub fn excuse(cause: io::Error, path: &RepoPath) -> Result<String> {
    match Errno::from_io_error(&cause) {
        _ if cause.kind() == ErrorKind::AlreadyExists => Ok(IN_THE_WAY.into()),
        Some(
            Errno::INVAL | Errno::ILSEQ | Errno::NAMETOOLONG | Errno::NOENT | Errno::PERM | Errno::NOSYS,
        ) => Ok(format!("this disk cannot hold such a name or link ({cause})")),
        _ => Err(failed("write", path)(cause)),
    }
}

/// The outer error is the network's, and the inner the disk's.
pub async fn write_blob(
    client: &Client,
    parent: &OwnedFd,
    name: &[u8],
    mode: Mode,
    blob: &Blob,
) -> Result<io::Result<Stamp>> {
    let created =
        if mode == Mode::Symlink { Err(Errno::NAMETOOLONG.into()) } else { tree::create(parent, name, mode) };
    let mut file = match created {
        Ok(file) => file,
        Err(cause) => return Ok(Err(cause)),
    };
    let mut chunks = client.blob(blob);
    while let Some(chunk) = chunks.try_next().await? {
        file.write_all(&chunk)?;
    }
    Ok(rustix::fs::fstat(file).map(|stat| Stamp::of(&stat)).map_err(Into::into))
}

/// The `.gitignore` files above `scopes`, without which a partial clone would land build outputs.
pub async fn outer_ignores(exact: &Client, scopes: &[RepoPath]) -> Result<BTreeMap<RepoPath, Bytes>> {
    let partial = scopes.iter().filter(|scope| !scope.0.is_empty());
    let directories = partial.flat_map(|scope| scope.directories().chain([RepoPath::default()]));
    let paths =
        std::collections::BTreeSet::from_iter(directories.map(|directory| join(&directory, ignores::FILE)));
    let reads = stream::iter(paths).map(|path| async move {
        match exact.cat(path.clone()).await {
            Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => Ok(None),
            read => read.map(|bytes| Some((path, bytes))),
        }
    });
    reads.buffer_unordered(crate::IN_FLIGHT).try_filter_map(future::ok).try_collect().await
}
