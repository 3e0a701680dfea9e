//! The Git repository that a working copy may have at its top.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use gix::bstr::ByteSlice;
use ogv_core::{Hash, RepoPath};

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

    /// `None` if it has no commit, or cannot be read.
    pub fn head(&self) -> Option<Head> {
        let repo = gix::open_opts(&self.directory, gix::open::Options::isolated()).ok()?;
        let commit = repo.head_id().ok()?.detach();
        Some(Head { repo, commit })
    }
}

pub struct Head {
    repo: gix::Repository,
    commit: gix::ObjectId,
}

impl Head {
    pub fn name(&self) -> Hash {
        Hash::of(self.commit.as_bytes())
    }

    /// Tells whether the commit has content with some hash at a path, or with `None`, that it has nothing there.
    /// A checkout may turn its line endings into CRLF.
    pub fn files(&self) -> Option<impl Fn(&RepoPath, Option<Hash>) -> bool> {
        let tree = self.repo.find_commit(self.commit).ok()?.tree().ok()?;
        let entries = tree.traverse().breadthfirst.files().ok()?.into_iter();
        let ids = BTreeMap::from_iter(entries.map(|it| (Vec::from(it.filepath), it.oid)));
        Some(move |path: &RepoPath, hash: Option<Hash>| match (ids.get(path.as_bytes()), hash) {
            (Some(&id), Some(hash)) => self.repo.find_blob(id).is_ok_and(|it| {
                Hash::of(&it.data) == hash || Hash::of(&it.data.replace("\n", "\r\n")) == hash
            }),
            (id, hash) => id.is_none() && hash.is_none(),
        })
    }
}
