//! Knows what Git has put back, even a delete or the copy's own land, which [`crate::outdated`] does not.
//!
//! A Git repository at the top of a working copy does not follow its syncs and lands. So `git checkout`, `stash` or
//! `clean` takes out all that has come since, and that looks like the user's own edit. In such a copy, this records what
//! each of Git's blobs stood for when its path moved on.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_core::api::Content;
use ogv_core::{Hash, Mode, RepoPath, Result};

use crate::WorkingCopy;
use crate::changes::{Change, Now, Was};
use crate::index::Updates;
use crate::outdated::is_made_from;
use crate::own_git::{GitContents, OwnGit};
use crate::sealed::{seal, unseal};

const FILE: &str = "former";
/// A file that Git has put back may have been edited and committed since. This many commits are searched for its origin.
const DEPTH: usize = 64;

/// What a path holds, if anything.
type Version = Option<(Mode, Hash)>;
/// The versions that each path has left behind, each with the [`source`] from which Git could put it back.
type Former = BTreeMap<RepoPath, Vec<(Hash, Version)>>;
/// The same on disk, where the source comes first.
type Stored = Vec<(Hash, Vec<(RepoPath, Version)>)>;

/// Stands for a path's blob, for a commit that lacks the path, or with `None` for a repository without commits.
fn source(object: Option<ObjectId>) -> Hash {
    Hash::of(object.as_ref().map_or(&[], |it| it.as_bytes()))
}

/// The source of a version that only Git had. It may have work that is yet to land, so an edit of it is no step back.
fn only_in_git() -> Hash {
    Hash::default()
}

/// The former versions that a path's file may have been made from. It is `tracked` here.
fn origins(git: &GitContents, former: &Former, path: &RepoPath, tracked: Hash) -> Vec<Version> {
    let Some(had) = former.get(path) else { return Vec::new() };
    let of = |object| {
        let source = source(Some(object));
        had.iter().filter(move |it| it.0 == source).map(|it| it.1)
    };
    let is_current = |blob: &ObjectId| git.hashes(*blob).contains(&tracked);
    let mut found = Vec::from_iter(git.staged(path).into_iter().filter(|it| !is_current(it)).flat_map(of));
    let mut was_committed = false;
    let is_known = git.commits.iter().any(|&commit| {
        let blob = git.committed(commit, path);
        was_committed |= blob.is_some();
        blob.as_ref().is_some_and(is_current) || {
            let versions = Vec::from_iter(of(blob.unwrap_or(commit)));
            found.extend(&versions);
            !versions.is_empty()
        }
    });
    found.extend(had.iter().filter(|it| !is_known && it.0 != only_in_git()).map(|it| it.1));
    found.retain(|it| it.is_some() || !was_committed);
    found
}

impl WorkingCopy {
    /// Whether the copy is a working tree of Git's too.
    pub fn has_git(&self) -> bool {
        OwnGit::at(&self.home.root).is_some()
    }

    fn former(&self) -> Result<Former> {
        let stored = if self.has_git() { self.home.read(FILE)? } else { None };
        let stored: Stored = stored.as_deref().map(unseal).transpose()?.unwrap_or_default();
        let mut former = Former::new();
        for (source, paths) in stored {
            for (path, version) in paths {
                former.entry(path).or_default().push((source, version));
            }
        }
        Ok(former)
    }

    /// The contents that the records need.
    pub(crate) fn former_hashes(&self) -> Result<Vec<Hash>> {
        Ok(self.former()?.values().flatten().filter_map(|it| Some(it.1?.1)).collect())
    }

    /// Call it before the index gets what a sync has brought, or what has landed.
    pub(crate) fn note_former(&self, updates: &Updates) -> Result<()> {
        let Some(git) = OwnGit::at(&self.home.root).map(|git| git.contents(1)) else { return Ok(()) };
        let (mut former, tracked) = (self.former()?, self.index.get(updates.keys().cloned())?);
        let head = git.commits.first().copied();
        for (path, now) in updates {
            let [was, now] = [tracked.get(path), now.as_ref()].map(|it| it.map(|it| (it.mode, it.hash)));
            if was == now {
                continue;
            }
            let had = former.entry(path.clone()).or_default();
            let committed = head.and_then(|head| git.committed(head, path));
            let staged = git.staged(path).filter(|it| Some(*it) != committed);
            for blob in [committed].into_iter().chain(staged.map(Some)) {
                let (source, hashes) =
                    (source(blob.or(head)), blob.map(|it| git.hashes(it)).unwrap_or_default());
                let is_blob = |version: Version| version.map_or(blob.is_none(), |it| hashes.contains(&it.1));
                // A filter or a local edit may have made the blob differ from the first version that it outlives.
                let stands_for_it = is_blob(was) || had.iter().all(|it| it.0 != source);
                let mut new = Vec::from_iter(stands_for_it.then_some((source, was)));
                if let Some((mode, _)) = was.filter(|_| !is_blob(was) && !is_blob(now)) {
                    new.extend(hashes.iter().map(|&hash| (only_in_git(), Some((mode, hash)))));
                }
                new.dedup();
                new.retain(|it| !had.contains(it));
                had.extend(new);
            }
        }
        let each =
            former.iter().flat_map(|(path, had)| had.iter().map(|it| (it.0, vec![(path.clone(), it.1)])));
        self.home.write(FILE, &seal(&Stored::from_iter(each)))
    }

    /// For each path, the hashes of the versions that Git could put back there.
    pub(crate) fn versions_in_git(&self, paths: &[&RepoPath]) -> Vec<Vec<Hash>> {
        let git = OwnGit::at(&self.home.root).map(|git| git.contents(DEPTH)).unwrap_or_default();
        let hashes = |path: &&RepoPath| {
            let committed = git.commits.iter().filter_map(|&commit| git.committed(commit, path));
            let blobs = BTreeSet::from_iter(committed.chain(git.staged(path)));
            blobs.into_iter().flat_map(|blob| git.hashes(blob)).collect()
        };
        paths.iter().map(hashes).collect()
    }

    /// Whether each of the changes goes back to what Git has.
    pub(crate) fn put_back_by_git(&self, changes: &[Change]) -> Result<Vec<bool>> {
        let Some(git) = OwnGit::at(&self.home.root).map(|git| git.contents(DEPTH)) else {
            return Ok(vec![false; changes.len()]);
        };
        let former = self.former()?;
        changes.iter().map(|change| self.goes_back(change, &git, &former)).collect()
    }

    /// For each edit, the version that Git has put back and that it was made from, if any.
    pub(crate) fn origins_in_git(&self, changes: &[Change]) -> Result<Vec<Option<Hash>>> {
        let Some(git) = OwnGit::at(&self.home.root).map(|git| git.contents(DEPTH)) else {
            return Ok(vec![None; changes.len()]);
        };
        let former = self.former()?;
        let origin = |change: &Change| match change {
            Change { was: Some(was), now: Some(now) } => self.origin_of(was, now, &git, &former),
            _ => Ok(None),
        };
        changes.iter().map(origin).collect()
    }

    fn goes_back(&self, change: &Change, git: &GitContents, former: &Former) -> Result<bool> {
        let was = change.was.as_ref();
        let origins = was.map_or(vec![None], |was| origins(git, former, &was.entry.path, was.tracked.hash));
        let was_free = origins.contains(&None);
        let Some(now) = &change.now else { return Ok(was_free) };
        let Some(had) = former.get(&now.entry.path) else { return Ok(false) };
        let mut had = had.iter().filter_map(|it| it.1);
        let Some(was) = was.filter(|was| was.entry.path == now.entry.path) else {
            return Ok(
                was_free && self.tree.hash(&now.entry.path)?.is_some_and(|now| had.any(|it| it.1 == now.1))
            );
        };
        Ok(had.any(|(mode, hash)| (now.entry.mode, now.hash) == (mode, Some(hash)))
            || self.origin_of(was, now, git, former)?.is_some())
    }

    /// A file may have been edited since it was put back.
    fn origin_of(&self, was: &Was, now: &Now, git: &GitContents, former: &Former) -> Result<Option<Hash>> {
        let origins = origins(git, former, &was.entry.path, was.tracked.hash);
        let origins = Vec::from_iter(origins.iter().flatten().map(|it| it.1));
        if origins.is_empty() {
            return Ok(None);
        }
        let kept = self.bases.find(origins.iter().copied().chain([was.tracked.hash]));
        let (Some(Content::Text(base)), Some(text)) = (kept.get(&was.tracked.hash), self.text(now)?) else {
            return Ok(None);
        };
        Ok(origins.into_iter().find(
            |it| matches!(kept.get(it), Some(Content::Text(former)) if is_made_from(former, base, &text, false) == Some(true)),
        ))
    }
}
