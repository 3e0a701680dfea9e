//! A directory that is made equal to one tree after another, for tests to run in.
//!
//! It is no working copy: it has nothing but the tree's files, and is never flushed. Whatever a test has changed or left
//! behind is gone before the next, and only the files that differ are written again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::{Snapshot, TreeToTest};
use ogv_core::api::{Changed, Content, Listed};
use ogv_core::{Entry, FileId, Hash, Mode, RepoPath, Result, Token};
use rustix::fs::CWD;
use rustix::io::Errno;

use crate::checkout::{excuse, write_blob};
use crate::stamp::{DiskTime, Stamp};
use crate::tree::{self, Local, Tree, failed, join, split};
use crate::{blocking, linux, volumes};

type Files = BTreeMap<RepoPath, (FileId, Mode)>;

/// A file's stamp, and its hash too on a disk where it can change and keep that.
type Written = (Stamp, Option<Hash>);

pub struct Scratch {
    root: PathBuf,
    /// The cut of the last tree's base, and the files there.
    base: Option<(Token, Files)>,
    /// The files on the disk that were written as that base has them.
    plain: BTreeMap<RepoPath, Written>,
    /// The second of the disk's clock in which it last wrote, and the files that it may have written in that second.
    recent: (i64, BTreeSet<RepoPath>),
    /// How many directories it has given up.
    abandoned: u64,
}

impl Scratch {
    /// It takes over `root`, and removes whatever is there.
    pub fn new(root: PathBuf) -> Self {
        Self { root, base: None, plain: BTreeMap::new(), recent: Default::default(), abandoned: 0 }
    }

    /// If that cannot be cleared, the next tree goes in a new directory beside it.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The bases of all its trees must be of the same branch.
    ///
    /// It leaves out the files of the base that this disk cannot hold, and gives each with why.
    #[ogv_core::boxed(?Send)]
    pub async fn fill(
        &mut self,
        TreeToTest { base, changes }: &TreeToTest,
    ) -> Result<Vec<(RepoPath, String)>> {
        // If this fails or is dropped, the next starts afresh.
        let mut plain = std::mem::take(&mut self.plain);
        let files = match self.base.take() {
            Some((since, files)) => moved_on(base, since, files, &mut plain).await?,
            None => {
                let listed: Vec<Listed> = base.list(RepoPath::default(), true).try_collect().await?;
                listed.into_iter().filter_map(|it| Some((it.path, it.file?))).collect()
            }
        };
        plain.retain(|path, _| !changes.contains_key(path));
        let mut plain = self.clear(plain).await?;

        let (tree, clock) = (Arc::new(Tree::open(&self.root)?), fs::File::open(&self.root)?);
        let missing =
            files.iter().filter(|(path, _)| !plain.contains_key(*path) && !changes.contains_key(*path));
        let mut paths =
            BTreeSet::from_iter(missing.clone().map(|(path, _)| path).chain(changes.keys()).cloned());
        // Some caches, such as Python's, take two versions of a file for one if they have the same size and second.
        if !paths.is_disjoint(&self.recent.1) {
            while DiskTime::now(&clock)?.second() == self.recent.0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        let mut fetched = base
            .fetch(missing.map(|(path, &(file, mode))| (file, Entry { path: path.clone(), mode })).collect());
        let (mut left_out, hides_writes) =
            (Vec::new(), linux::hides_writes(&clock, Some(&tree.locate(&RepoPath::default()))));
        while let Some(some) = fetched.try_next().await? {
            for (path, stamp) in
                write(base, &tree, some.into_iter().map(|it| (it.entry, it.content)).collect()).await?
            {
                match stamp {
                    Ok(stamp) => {
                        let hash = if hides_writes { tree.hash(&path)?.map(|it| it.1) } else { None };
                        plain.insert(path, (stamp, hash));
                    }
                    Err(cause) => left_out.push((path.clone(), excuse(cause, &path)?)),
                }
            }
        }
        let own = changes.iter().filter_map(|(path, file)| {
            file.clone().map(|(mode, it)| (Entry { path: path.clone(), mode }, it))
        });
        for (path, stamp) in write(base, &tree, own.collect()).await? {
            stamp.map_err(failed("write", &path))?;
        }

        // A change within the same tick of the disk's clock would leave a stamp as it is.
        let written = DiskTime::now(&clock)?;
        while DiskTime::now(&clock)? == written {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if written.second() == self.recent.0 {
            paths.append(&mut self.recent.1);
        }
        (self.base, self.plain, self.recent) =
            (Some((base.token(), files)), plain, (written.second(), paths));
        Ok(left_out)
    }

    /// As [`swept`]. A test may leave what cannot be removed, such as a container's files.
    async fn clear(&mut self, stamps: BTreeMap<RepoPath, Written>) -> Result<BTreeMap<RepoPath, Written>> {
        let root = self.root.clone();
        let sweep = move || swept(&root, &stamps).inspect_err(|_| _ = swept(&root, &BTreeMap::new()));
        if let Ok(kept) = blocking(sweep).await {
            return Ok(kept);
        }
        loop {
            self.abandoned += 1;
            self.root.set_extension(self.abandoned.to_string());
            if self.root.symlink_metadata().is_err() {
                fs::create_dir_all(&self.root).map_err(failed("make", self.root.display()))?;
                return Ok(BTreeMap::new());
            }
        }
    }
}

async fn moved_on(
    base: &Snapshot,
    since: Token,
    mut files: Files,
    plain: &mut BTreeMap<RepoPath, Written>,
) -> Result<Files> {
    let changed: Vec<Changed> = base.changed(since, RepoPath::default()).try_collect().await?;
    for Entry { path, .. } in changed.iter().filter_map(|it| it.before.as_ref()) {
        files.remove(path);
        plain.remove(path);
    }
    files.extend(
        changed.into_iter().filter_map(|it| it.after.map(|entry| (entry.path, (it.file, entry.mode)))),
    );
    Ok(files)
}

/// Removes all beneath `root` but the files that still have these stamps, which it gives.
fn swept(root: &Path, stamps: &BTreeMap<RepoPath, Written>) -> io::Result<BTreeMap<RepoPath, Written>> {
    if root.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
        fs::remove_file(root)?;
    }
    fs::create_dir_all(root)?;
    let (mut kept, mut directories) = (BTreeMap::new(), vec![(root.to_owned(), RepoPath::default())]);
    let (mut next, mut outcome) = (0, Ok(()));
    while let Some((directory, above)) = directories.get(next).cloned() {
        let mut sweep = || {
            if volumes::is_mount(CWD, directory.as_os_str().as_bytes()) {
                return Err(Errno::BUSY.into());
            }
            // Some tools leave directories that cannot be written.
            fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?;
            for entry in fs::read_dir(&directory)? {
                let entry = entry?;
                let (file, path) = (entry.path(), join(&above, entry.file_name().as_bytes()));
                match stamps.get(&path) {
                    _ if entry.file_type()?.is_dir() => directories.push((file, path)),
                    Some(&written) if is_as_written(&file, written)? => _ = kept.insert(path, written),
                    _ => fs::remove_file(file)?,
                }
            }
            Ok(())
        };
        (next, outcome) = (next + 1, outcome.and(sweep()));
    }
    // Only the empty ones go.
    directories[1..].iter().rev().for_each(|(directory, _)| _ = fs::remove_dir(directory));
    outcome.map(|()| kept)
}

fn is_as_written(file: &Path, (stamp, hash): Written) -> io::Result<bool> {
    let stat = rustix::fs::lstat(file)?;
    let has = |hash, local: Local| {
        tree::reader(CWD, file.as_os_str().as_bytes(), local.mode).and_then(tree::hash).map(|it| it == hash)
    };
    Ok(stamp == Stamp::of(&stat)
        && hash.zip(Local::of(&stat)).map_or(Ok(true), |(hash, local)| has(hash, local))?)
}

async fn write(
    base: &Snapshot,
    tree: &Arc<Tree>,
    files: Vec<(Entry, Content)>,
) -> Result<Vec<(RepoPath, io::Result<Stamp>)>> {
    let parent = |tree: &Tree, path: &RepoPath| {
        path.check()?;
        tree.directory(&split(path).0, true)?.ok_or_else(|| failed("write", path)(Errno::NOTDIR))
    };
    let (mut texts, mut stamps) = (Vec::new(), Vec::new());
    for (Entry { path, mode }, content) in files {
        match content {
            Content::Text(text) => texts.push((path, mode, text)),
            Content::Blob(blob) => {
                let stamp = write_blob(base, &parent(tree, &path)?, split(&path).1, mode, &blob).await?;
                stamps.push((path, stamp));
            }
        }
    }
    let tree = tree.clone();
    blocking(move || {
        for (path, mode, text) in texts {
            let stamp = tree::write(parent(&tree, &path)?, split(&path).1, mode, &text);
            stamps.push((path, stamp));
        }
        Ok(stamps)
    })
    .await
}
