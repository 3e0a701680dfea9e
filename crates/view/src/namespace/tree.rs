//! Every file's claim on its path at a cut, as the rule for rivals asks for them.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use ogv_core::{RepoPath, Result};
use ogv_reduce::{PathClaim, Paths, best};

use super::Namespace;
use super::paths::{Claimant, prefix_of};
use crate::storage::FileIx;
use crate::timeline::Snapshot;

pub struct Tree<'a> {
    namespace: &'a Namespace,
    snapshot: &'a Snapshot,
    /// The claims that some files would have instead. Each is on a path that its file has claimed at some time.
    pub supposed: BTreeMap<FileIx, Option<PathClaim>>,
}

impl Namespace {
    pub fn tree<'a>(&'a self, snapshot: &'a Snapshot) -> Tree<'a> {
        Tree { namespace: self, snapshot, supposed: BTreeMap::new() }
    }
}

impl Tree<'_> {
    pub fn claim(&self, ix: FileIx) -> Result<Option<PathClaim>> {
        self.supposed.get(&ix).cloned().map_or_else(|| self.namespace.claim(ix, self.snapshot), Ok)
    }

    /// A file's claim, unless it waits behind a note.
    pub fn contending(&self, ix: FileIx) -> Result<Option<PathClaim>> {
        let Some(claim) = self.claim(ix)? else { return Ok(None) };
        Ok(self.note_before(&claim)?.is_none().then_some(claim))
    }

    fn best_of(&self, path: &[u8], claimants: &[Claimant]) -> Result<Option<FileIx>> {
        let (supposed, actual): (Vec<Claimant>, Vec<Claimant>) =
            claimants.iter().partition(|(ix, _)| self.supposed.contains_key(ix));
        let notes = self.namespace.paths.sites().notes_above(path);
        if supposed.is_empty() && !notes.iter().any(|ix| self.supposed.contains_key(ix)) {
            return Ok(self.namespace.best(path, claimants, self.snapshot)?.map(|(ix, _)| ix));
        }
        let (mut files, mut claims) = (Vec::new(), Vec::new());
        for (ix, _) in supposed.into_iter().chain(actual) {
            if let Some(claim) = self.contending(ix)?.filter(|claim| claim.entry.path.0 == path) {
                files.push(ix);
                claims.push(claim);
            }
        }
        Ok(best(&claims)
            .and_then(|winner| claims.iter().position(|claim| claim.file == winner.file))
            .map(|at| files[at]))
    }

    fn find_beneath(&self, directory: &RepoPath, must_be_firm: bool) -> Result<Option<FileIx>> {
        self.namespace.paths.scan(&prefix_of(directory), &[], |path, claimants| {
            Ok(match self.best_of(path, claimants)? {
                Some(ix) if !must_be_firm || self.claim(ix)?.is_some_and(|claim| claim.firm) => {
                    ControlFlow::Break(ix)
                }
                _ => ControlFlow::Continue(()),
            })
        })
    }
}

impl Paths for Tree<'_> {
    fn notes_above(&self, path: &RepoPath) -> Result<Vec<PathClaim>> {
        let notes = self.namespace.paths.sites().notes_above(&path.0);
        notes.into_iter().filter_map(|ix| self.claim(ix).transpose()).collect()
    }

    fn best_on(&self, path: &RepoPath) -> Result<Option<PathClaim>> {
        let winner = match self.supposed.is_empty() {
            true => self.namespace.best_on(path, self.snapshot)?.map(|(ix, _)| ix),
            false => self.best_of(&path.0, &self.namespace.paths.claimants(path)?)?,
        };
        winner.map_or(Ok(None), |ix| self.claim(ix))
    }

    fn first_beneath(&self, directory: &RepoPath, must_be_firm: bool) -> Result<Option<PathClaim>> {
        if !directory.0.is_empty() && !self.namespace.paths.is_directory(directory)? {
            return Ok(None);
        }
        let find = || self.find_beneath(directory, must_be_firm);
        let key = (directory.clone(), must_be_firm, self.snapshot.cut.clone());
        let first = if self.supposed.is_empty() {
            self.namespace.beneath.get_or_insert_with(&key, find)?
        } else {
            find()?
        };
        first.map_or(Ok(None), |ix| self.claim(ix))
    }
}
