//! The Git repository that a working copy may have at its top.

use std::path::{Path, PathBuf};

use gix::ObjectId;
use gix::bstr::ByteSlice;
use ogv_core::{Hash, RepoPath};

/// The bytes of trees that are kept between the look-ups of paths.
const CACHE: usize = 16 << 20;

pub struct OwnGit {
    /// `.git`, or where that points if it is a file, as in a linked worktree.
    pub directory: PathBuf,
}

impl OwnGit {
    pub fn at(top: &Path) -> Option<Self> {
        let git = top.join(".git");
        let directory = gix::discover::path::from_gitdir_file(&git).unwrap_or(git);
        directory.join("HEAD").exists().then_some(Self { directory })
    }

    /// What all its worktrees share.
    pub fn common_directory(&self) -> PathBuf {
        let named = gix::discover::path::from_plain_file(&self.directory.join("commondir"));
        self.directory.join(named.and_then(Result::ok).unwrap_or_default())
    }

    /// Its index, and at most `depth` commits. What cannot be read counts as empty.
    pub fn contents(&self, depth: usize) -> GitContents {
        let Ok(mut repo) = gix::open_opts(&self.directory, gix::open::Options::isolated()) else {
            return GitContents::default();
        };
        repo.object_cache_size(CACHE);
        let line = std::iter::successors(repo.head_commit().ok(), |it| {
            repo.find_commit(it.parent_ids().next()?).ok()
        });
        let commits = line.take(depth).map(|it| it.id).collect();
        GitContents { index: repo.open_index().ok(), commits, repo: Some(repo) }
    }
}

#[derive(Default)]
pub struct GitContents {
    repo: Option<gix::Repository>,
    index: Option<gix::index::File>,
    /// `HEAD`, its first parent, and so on.
    pub commits: Vec<ObjectId>,
}

impl GitContents {
    pub fn staged(&self, path: &RepoPath) -> Option<ObjectId> {
        Some(self.index.as_ref()?.entry_by_path(path.as_bytes().as_bstr())?.id)
    }

    pub fn committed(&self, commit: ObjectId, path: &RepoPath) -> Option<ObjectId> {
        let tree = self.repo.as_ref()?.find_commit(commit).ok()?.tree().ok()?;
        let entry = tree.lookup_entry(path.as_bytes().split_str("/")).ok()??;
        (!entry.mode().is_tree()).then(|| entry.object_id())
    }

    /// Of a blob as it is stored, and as a checkout with CRLF writes it.
    pub fn hashes(&self, blob: ObjectId) -> Vec<Hash> {
        let Some(blob) = self.repo.as_ref().and_then(|it| it.find_blob(blob).ok()) else { return Vec::new() };
        vec![Hash::of(&blob.data), Hash::of(&blob.data.replace("\n", "\r\n"))]
    }
}
