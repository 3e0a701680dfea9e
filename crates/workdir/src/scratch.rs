//! A directory that is made equal to one tree after another, for tests to run in.
//!
//! It is no working copy: it has nothing but the tree's files, and is never flushed. Whatever a test has changed or left
//! behind is gone before the next, and only the files that differ are written again.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::{Snapshot, TreeToTest};
use ogv_core::api::{Changed, Content, Listed};
use ogv_core::{Entry, FileId, Mode, RepoPath, Result, Token};
use rustix::io::Errno;

use crate::blocking;
use crate::checkout::write_blob;
use crate::stamp::{DiskTime, Stamp};
use crate::tree::{self, Tree, failed, join, split};

type Files = BTreeMap<RepoPath, (FileId, Mode)>;

pub struct Scratch {
    root: PathBuf,
    /// The cut of the last tree's base, and the files there.
    base: Option<(Token, Files)>,
    /// The files on the disk that were written as that base has them.
    plain: BTreeMap<RepoPath, Stamp>,
}

impl Scratch {
    /// It takes over `root`, and removes whatever is there.
    pub fn new(root: PathBuf) -> Self {
        Self { root, base: None, plain: BTreeMap::new() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The bases of all its trees must be of the same branch.
    pub async fn fill(&mut self, TreeToTest { base, changes }: &TreeToTest) -> Result<()> {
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
        let root = self.root.clone();
        let mut plain =
            blocking(move || swept(&root, &plain).map_err(failed("clear", root.display()))).await?;

        let tree = Arc::new(Tree::open(&self.root)?);
        let missing =
            files.iter().filter(|(path, _)| !plain.contains_key(*path) && !changes.contains_key(*path));
        let mut fetched = base
            .fetch(missing.map(|(path, &(file, mode))| (file, Entry { path: path.clone(), mode })).collect());
        while let Some(some) = fetched.try_next().await? {
            plain.extend(
                write(base, &tree, some.into_iter().map(|it| (it.entry, it.content)).collect()).await?,
            );
        }
        let own = changes.iter().filter_map(|(path, file)| {
            file.clone().map(|(mode, it)| (Entry { path: path.clone(), mode }, it))
        });
        write(base, &tree, own.collect()).await?;

        // A change within the same tick of the disk's clock would leave a stamp as it is.
        let clock = fs::File::open(&self.root)?;
        let written = DiskTime::now(&clock)?;
        while DiskTime::now(&clock)? == written {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        (self.base, self.plain) = (Some((base.token(), files)), plain);
        Ok(())
    }
}

async fn moved_on(
    base: &Snapshot,
    since: Token,
    mut files: Files,
    plain: &mut BTreeMap<RepoPath, Stamp>,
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
fn swept(root: &Path, stamps: &BTreeMap<RepoPath, Stamp>) -> std::io::Result<BTreeMap<RepoPath, Stamp>> {
    if root.symlink_metadata().is_ok_and(|it| !it.is_dir()) {
        fs::remove_file(root)?;
    }
    fs::create_dir_all(root)?;
    let (mut kept, mut directories, mut next) =
        (BTreeMap::new(), vec![(root.to_owned(), RepoPath::default())], 0);
    while let Some((directory, above)) = directories.get(next).cloned() {
        // Some tools leave directories that cannot be written.
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let (file, path) = (entry.path(), join(&above, entry.file_name().as_bytes()));
            match stamps.get(&path) {
                _ if entry.file_type()?.is_dir() => directories.push((file, path)),
                Some(&stamp) if stamp == Stamp::of(&rustix::fs::lstat(&file)?) => {
                    _ = kept.insert(path, stamp)
                }
                _ => fs::remove_file(file)?,
            }
        }
        next += 1;
    }
    // Only the empty ones go.
    directories[1..].iter().rev().for_each(|(directory, _)| _ = fs::remove_dir(directory));
    Ok(kept)
}

async fn write(
    base: &Snapshot,
    tree: &Arc<Tree>,
    files: Vec<(Entry, Content)>,
) -> Result<Vec<(RepoPath, Stamp)>> {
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
                stamps.push((path.clone(), stamp.map_err(failed("write", &path))?));
            }
        }
    }
    let tree = tree.clone();
    blocking(move || {
        for (path, mode, text) in texts {
            let stamp = tree::write(parent(&tree, &path)?, split(&path).1, mode, &text)
                .map_err(failed("write", &path))?;
            stamps.push((path, stamp));
        }
        Ok(stamps)
    })
    .await
}
