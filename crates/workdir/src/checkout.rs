//! Makes a working copy.
//!
//! The tree is built in `.ogv/incoming`, and moved out of there once it is on the disk and in the index. So a file is
//! whole or absent whenever the clone stops, and that costs one rename for each name at the top.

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
use ogv_core::{Blob, Code, Entry, FileId, Hash, Mode, RepoPath, Result, error, fail};
use rustix::io::Errno;

use crate::apply::IN_THE_WAY;
use crate::bases::Bases;
use crate::changes::Survey;
use crate::flush::{WriteBehind, joined};
use crate::index::{Index, Updates};
use crate::resume::{Earlier, Goal, JOURNAL, Journal};
use crate::stamp::{DiskTime, Stamp};
use crate::state::{Branching, State};
use crate::tracked::{Tracked, hash_of};
use crate::tree::{self, GITIGNORE, Tree, failed, join, split};
use crate::{Home, LOCK, Progress, Skipped, SyncTo, WorkingCopy, blocking, linux};

const INCOMING: &str = ".ogv/incoming";
const BLOBS_AT_ONCE: usize = 4;

/// What to check out.
#[derive(Default)]
pub struct Checkout {
    /// Empty for everything.
    pub scopes: Vec<RepoPath>,
    /// Whether the user chose the client's cut. Nothing then lands until the copy has been synced.
    pub is_pinned: bool,
}

pub struct Cloned {
    pub files: usize,
    /// Files that this disk cannot hold. They are not tracked, so no land takes them for deleted.
    pub skipped: Vec<Skipped>,
}

/// A file, and its record or why it is not there.
type Written = (FileId, RepoPath, Result<Tracked, String>);

/// Checks out into `home.root`. That must be empty or missing, or hold a clone that was cut short, which this
/// finishes. A new clone that fails for good leaves the directory as it was.
#[ogv_core::boxed(?Send)]
pub async fn clone<'a>(
    client: &'a Client,
    home: &Home,
    what: Checkout,
    progress: Progress<'a>,
) -> Result<Cloned> {
    let root = &home.root;
    let existed = root.exists();
    fs::create_dir_all(root).map_err(failed("create", root.display()))?;
    // Until its journal is there, a clone has written nothing that is worth keeping.
    let is_fresh = || -> Result<bool> {
        let mut entries = fs::read_dir(root).map_err(failed("list", root.display()))?.flatten();
        let has_begun = ["index", JOURNAL].iter().any(|name| home.file(name).exists());
        Ok(entries.all(|entry| entry.file_name() == ".ogv") && !has_begun)
    };
    let is_unfinished =
        || home.file(JOURNAL).exists() && (root.join(INCOMING).exists() || home.file("index").exists());
    let refusal = || error!(Invalid, "{root:?} is not empty"; "clone into a new directory");
    if !is_unfinished() && !is_fresh()? {
        return Err(refusal());
    }
    fs::create_dir_all(home.file("")).map_err(failed("create", home.file("").display()))?;
    let lock = home.lock(LOCK, Duration::ZERO)?;
    let branching = Branching { name: client.branch_name().map(Into::into), ..Branching::default() };
    let state = |token| State {
        is_pinned: what.is_pinned,
        branching: branching.clone(),
        ..State::new(token, what.scopes.clone())
    };
    if is_fresh()? {
        let filling = async {
            let exact = client.snapshot().await?;
            fill(&exact, home, lock, state(exact.token()), None, progress).await
        };
        let cloned = filling.await.map(|(_, cloned)| cloned);
        if cloned.as_ref().is_err_and(|error| !error.retryable() || !is_unfinished())
            && !home.file("index").exists()
        {
            fs::remove_dir_all(home.file("")).ok();
            (!existed).then(|| fs::remove_dir(root));
        }
        return cloned;
    }
    let (earlier, wanted) = (Journal::read(home)?.ok_or_else(refusal)?, client.snapshot().await?);
    let Goal { token, scopes, branch } = &earlier.goal;
    if token.cluster != wanted.token().cluster
        || *scopes != state(wanted.token()).scopes
        || *branch != branching.name
    {
        fail!(Invalid, "{root:?} holds part of a clone of something else"; "finish that one, or remove it");
    }
    let mut copy = if home.file("index").exists() {
        drop(lock);
        WorkingCopy::open(home.clone(), Duration::ZERO, no_rules)?
    } else {
        fill(&client.at(token.clone()), home, lock, state(token.clone()), Some(&earlier), progress).await?.0
    };
    let to = SyncTo { cut: what.is_pinned.then(|| wanted.token()), ..SyncTo::default() };
    let (_, synced) = copy.sync(&wanted.live(), &to, progress).await?;
    home.remember(token, &copy.state.frontier)?;
    let mut files = 0;
    copy.index.for_each(&RepoPath::default(), |_, _, _| files += 1)?;
    Ok(Cloned { files, skipped: synced.left })
}

fn no_rules(_: &std::path::Path) -> Result<Vec<std::path::PathBuf>> {
    Ok(Vec::new())
}

async fn fill(
    exact: &Client,
    home: &Home,
    lock: fs::File,
    mut state: State,
    earlier: Option<&Earlier>,
    progress: Progress<'_>,
) -> Result<(WorkingCopy, Cloned)> {
    home.save()?;
    let (tree, bases) =
        (Arc::new(Tree::open(&home.root)?.beneath(&INCOMING.into())?), Arc::new(Bases::of(home)));
    state.outer_ignores = outer_ignores(exact, &state.scopes).await?;
    let mut written: Vec<Written> = Vec::new();
    let batches = match earlier {
        None => stream::iter(state.scopes.clone()).flat_map(|scope| exact.packed().checkout(scope)).boxed(),
        Some(earlier) => {
            let mut missing = Vec::new();
            for (file, entry, whole) in earlier.survey(exact, &tree).await? {
                match whole {
                    Some(tracked) => written.push((file, entry.path, Ok(tracked))),
                    None => missing.push((file, entry)),
                }
            }
            exact.packed().fetch(missing)
        }
    };
    let goal =
        Goal { token: exact.token(), scopes: state.scopes.clone(), branch: state.branching.name.clone() };
    let mut journal = Journal::begin(home, &goal, &hashes(&written))?;
    let writing = batches.map_ok(|batch| write_batch(exact, &tree, &bases, batch));
    let mut writing = writing.try_buffer_unordered(rayon::current_num_threads().max(2));
    let mut behind = WriteBehind::default();
    while let Some(batch) = writing.try_next().await? {
        journal.note(&hashes(&batch))?;
        written.extend(batch);
        behind.keep_up(&tree, written.len())?;
        progress(written.len(), 0);
    }
    drop(writing);
    bases.finish();
    for scope in state.scopes.iter().filter(|scope| !scope.0.is_empty()) {
        if !written.iter().any(|(_, path, _)| path.is_within(scope)) {
            fail!(NotFound, "the repository has nothing at {scope:?}; see what there is with `ogv ls`");
        }
    }
    let (now, mut files, mut skipped) = (DiskTime::now(&lock)?, Vec::new(), Vec::new());
    for (file, path, outcome) in written {
        match outcome {
            Ok(tracked) => {
                let stamp = tracked.stamp.and_then(|stamp| stamp.settled(now));
                files.push((path, Some(Tracked { stamp, ..tracked })));
            }
            Err(reason) => {
                state.set_apart(file, None);
                state.missed.paths.insert(path.clone());
                skipped.push(Skipped { path, reason });
            }
        }
    }
    let files = Updates::from_iter(files);
    let index = std::thread::scope(|scope| {
        let flushing = scope.spawn(|| tree.flush(files.keys(), true));
        Index::create(&home.file("index"), &files, &state, || behind.finish().and(joined(flushing.join())))
    })?;
    home.remember(&Default::default(), &state.token)?;
    home.mark_for_tools(files.keys());
    let mut copy = WorkingCopy::of(home.clone(), index, lock, no_rules)?;
    copy.show_cut();
    let blocked = copy.move_in()?;
    let files = files.len() - blocked.len();
    skipped.extend(blocked.into_iter().map(|path| Skipped { path, reason: IN_THE_WAY.into() }));
    Ok((copy, Cloned { files, skipped }))
}

impl WorkingCopy {
    /// Fetches the `.gitignore` files above the new files that lie outside a partial clone's part. Returns whether
    /// any was unknown.
    pub(crate) async fn fetch_rules(&mut self, client: &Client, survey: &Survey) -> Result<bool> {
        let new = survey.files.iter().flat_map(|change| &change.now).map(|now| &now.entry.path);
        let outside = Vec::from_iter(new.filter(|path| !self.state.covers(path)).cloned());
        let mut rules = outer_ignores(&client.at(self.state.token.clone()), &outside).await?;
        rules.extend(self.state.outer_ignores.clone());
        if rules == self.state.outer_ignores {
            return Ok(false);
        }
        self.commit(&Updates::new(), State { outer_ignores: rules, ..self.state.clone() }).map(|()| true)
    }

    /// Ends a clone. Returns the files whose paths the user has taken meanwhile, which it stops tracking.
    pub(crate) fn move_in(&mut self) -> Result<Vec<RepoPath>> {
        let (incoming, mut moved) = (self.tree.beneath(&INCOMING.into())?, Vec::new());
        let mut open = vec![RepoPath::default()];
        while let Some(path) = open.pop() {
            let (from, to) = (incoming.directory(&path, false)?, self.tree.directory(&path, false)?);
            let Some((from, to)) = from.zip(to) else { continue };
            for tree::Listed { name, .. } in tree::list(&from).map_err(failed("list", &path))? {
                let (path, is_free) =
                    (join(&path, &name), tree::stat(&to, &name).is_ok_and(|it| it.is_none()));
                let is_moved = is_free
                    && tree::rename_to_free(&from, &name, &to, &name).map_err(failed("write", &path))?;
                if is_moved { &mut moved } else { &mut open }.push(path);
            }
        }
        self.tree.flush(moved.iter(), false)?;
        let blocked = self.index.get(incoming.files_beneath(&RepoPath::default())?)?;
        if !blocked.is_empty() {
            let mut state = self.state.clone();
            blocked.values().for_each(|tracked| _ = state.set_apart(tracked.file, None));
            state.missed.paths.extend(blocked.keys().cloned());
            self.commit(&blocked.keys().map(|path| (path.clone(), None)).collect(), state)?;
        }
        fs::remove_dir_all(self.home.root.join(INCOMING)).map_err(failed("remove", INCOMING))?;
        Journal::end(&self.home)?;
        Ok(blocked.into_keys().collect())
    }
}

fn hashes(written: &[Written]) -> Vec<(FileId, Hash)> {
    written.iter().filter_map(|(file, _, outcome)| Some((*file, outcome.as_ref().ok()?.hash))).collect()
}

async fn write_batch(
    client: &Client,
    tree: &Arc<Tree>,
    bases: &Arc<Bases>,
    batch: Vec<CheckedOut>,
) -> Result<Vec<Written>> {
    let (texts, blobs): (Vec<_>, Vec<_>) =
        batch.into_iter().partition(|each| matches!(each.content, Content::Text(_)));
    let shared = (tree.clone(), bases.clone());
    let mut written = blocking(move || write_texts(&shared.0, &shared.1, &texts)).await?;
    let blobs = stream::iter(blobs).map(|each| async move {
        let (Some(parent), Content::Blob(blob)) = (parent_of(tree, &each.entry)?, &each.content) else {
            return outcome(bases, &each, Err(ErrorKind::AlreadyExists.into()));
        };
        outcome(
            bases,
            &each,
            write_blob(client, &parent, split(&each.entry.path).1, each.entry.mode, blob).await?,
        )
    });
    written.extend(blobs.buffer_unordered(BLOBS_AT_ONCE).try_collect::<Vec<_>>().await?);
    Ok(written)
}

fn write_texts(tree: &Tree, bases: &Bases, files: &[CheckedOut]) -> Result<Vec<Written>> {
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
            written.push(outcome(bases, each, stamp)?);
        }
    }
    Ok(written)
}

/// Nodes refuse unsafe paths, but it is this disk that would suffer.
fn parent_of(tree: &Tree, entry: &Entry) -> Result<Option<OwnedFd>> {
    entry.path.check()?;
    tree.directory(&split(&entry.path).0, true)
}

fn outcome(bases: &Bases, each: &CheckedOut, stamp: io::Result<Stamp>) -> Result<Written> {
    let (file, Entry { path, mode }, hash) = (each.file, each.entry.clone(), hash_of(&each.content));
    bases.keep(&hash, each.content.clone());
    let record = match stamp {
        Ok(stamp) => Ok(Tracked { file, mode, hash, stamp: Some(stamp) }),
        Err(cause) => Err(excuse(cause, &path)?),
    };
    Ok((file, path, record))
}

/// Why this one file cannot be on this disk, or an error if the trouble is wider, such as a full disk.
pub fn excuse(cause: io::Error, path: &RepoPath) -> Result<String> {
    match Errno::from_io_error(&cause) {
        _ if cause.kind() == ErrorKind::AlreadyExists => Ok(IN_THE_WAY.into()),
        _ if cause.kind() == ErrorKind::InvalidData => Ok(cause.to_string()),
        Some(
            Errno::INVAL | Errno::ILSEQ | Errno::NAMETOOLONG | Errno::NOENT | Errno::PERM | Errno::NOSYS,
        ) => Ok(format!("this disk cannot hold such a name or link ({cause})")),
        _ => Err(failed("write", path)(cause)),
    }
}

/// The outer error is the network's, and the inner is the disk's, or says that the blob is false.
pub async fn write_blob(
    client: &ogv_client::Snapshot,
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
    while let Some(chunk) = chunks.next().await {
        match chunk {
            Err(cause) if cause.code == Code::Corrupt => {
                rustix::fs::unlinkat(parent, name, rustix::fs::AtFlags::empty()).map_err(io::Error::from)?;
                return Ok(Err(io::Error::new(ErrorKind::InvalidData, cause.to_string())));
            }
            chunk => file.write_all(&chunk?)?,
        }
        linux::prepare_flush(&file);
    }
    Ok(rustix::fs::fstat(file).map(|stat| Stamp::of(&stat)).map_err(Into::into))
}

/// The `.gitignore` files above `scopes`, without which a partial clone would land build outputs.
pub async fn outer_ignores(exact: &Client, scopes: &[RepoPath]) -> Result<BTreeMap<RepoPath, Bytes>> {
    let partial = scopes.iter().filter(|scope| !scope.0.is_empty());
    let directories = partial.flat_map(|scope| scope.directories().chain([RepoPath::default()]));
    let paths =
        std::collections::BTreeSet::from_iter(directories.map(|directory| join(&directory, GITIGNORE)));
    let reads = stream::iter(paths).map(|path| async move {
        match exact.cat(path.clone()).await {
            Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => Ok(None),
            read => read.map(|bytes| Some((path, bytes))),
        }
    });
    reads.buffer_unordered(crate::IN_FLIGHT).try_filter_map(future::ok).try_collect().await
}
