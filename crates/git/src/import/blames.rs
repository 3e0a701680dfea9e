//! Who wrote each line, in the commit in hand and in those that are still needed.

use std::collections::BTreeMap;

use gix::ObjectId;
use ogv_core::RepoPath;
use rpds::HashTrieMap;
use rustc_hash::FxHashMap;

use super::blame::{Blame, Line};
use super::touched::path_of;
use crate::source::Version;

/// The blames of the commits that are still needed, each with how often.
#[derive(Default)]
pub(super) struct Ancestry(FxHashMap<ObjectId, (Blames, usize)>);

impl Ancestry {
    pub fn need(&mut self, commit: ObjectId) {
        self.0.entry(commit).or_default().1 += 1;
    }

    pub fn release(&mut self, commit: ObjectId) {
        if self.0.get_mut(&commit).is_some_and(|(_, needs)| std::mem::replace(needs, *needs - 1) == 1) {
            self.0.remove(&commit);
        }
    }

    pub fn blames(&self, commit: Option<ObjectId>) -> Blames {
        commit.and_then(|commit| self.0.get(&commit)).map(|(blames, _)| blames.clone()).unwrap_or_default()
    }

    pub fn get_mut(&mut self, commit: ObjectId) -> Option<&mut Blames> {
        self.0.get_mut(&commit).map(|(blames, _)| blames)
    }
}

/// The commit in hand.
#[derive(Default)]
pub(super) struct Tracing {
    /// Its first parent's, without the files that it changes, until those are traced.
    pub blames: Blames,
    /// The files that differ from its first parent's, and are not traced yet, with the versions that they come from.
    pub open: BTreeMap<RepoPath, (Version, Vec<Parent>)>,
    /// Those that have lines of its own.
    pub written: Vec<Version>,
}

impl Tracing {
    /// For a commit whose lines are all known.
    pub fn of(blames: Blames) -> Self {
        Self { blames, ..Self::default() }
    }

    /// Notes the operations that have written its new lines at `path`.
    pub fn learn(&mut self, path: &RepoPath, written: &FxHashMap<u32, Line>) {
        if let Some((_, blame)) = self.blames.get_mut(path).filter(|_| !written.is_empty()) {
            *blame = blame.with_new(|place| written.get(&place).cloned());
        }
    }

    /// The same for a file that is not followed line by line.
    pub fn learn_whole(&mut self, path: &RepoPath, written: &Blame) {
        self.blames.get_mut(path).into_iter().for_each(|(_, blame)| blame.clone_from(written));
    }

    /// For a file whose bytes in ogv are the commit's.
    pub fn set(&mut self, version: &Version, blame: Blame) {
        self.open.remove(&version.entry.path);
        self.blames.insert_mut(path_of(version), (version.blob, blame));
    }
}

/// One parent's version of a file.
#[derive(Clone)]
pub(super) struct Parent {
    pub version: Version,
    pub blame: Option<Blame>,
}

/// For some files of one commit: the blob, and its writers. A file that this import has not come across is missing.
/// Copies share what they have in common.
pub(super) type Blames = HashTrieMap<RepoPath, (ObjectId, Blame)>;
