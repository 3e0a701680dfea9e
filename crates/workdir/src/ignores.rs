//! `.gitignore` rules, read only for the directories that hold something untracked.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use bytes::Bytes;
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use ogv_core::{Mode, RepoPath, Result};

use crate::tree::{Tree, join};

pub const FILE: &[u8] = b".gitignore";

/// The rules in force in one directory.
pub struct Ignores<'a> {
    pub tree: &'a Tree,
    /// The rule files that a partial clone does not have on the disk, by path.
    outer: &'a BTreeMap<RepoPath, Bytes>,
    parent: Option<&'a Ignores<'a>>,
    pub directory: RepoPath,
    rules: OnceLock<Result<Gitignore>>,
    wholly_ignored: OnceLock<Result<bool>>,
}

impl<'a> Ignores<'a> {
    pub fn root(tree: &'a Tree, outer: &'a BTreeMap<RepoPath, Bytes>) -> Self {
        let (directory, rules, wholly_ignored) = Default::default();
        Self { tree, outer, parent: None, directory, rules, wholly_ignored }
    }

    pub fn enter(&self, name: &[u8]) -> Ignores<'_> {
        let directory = join(&self.directory, name);
        Ignores { parent: Some(self), directory, ..Ignores::root(self.tree, self.outer) }
    }

    /// Whether `path`, which is directly in this directory, is ignored. The nearest rule decides, but none
    /// brings back what is in an ignored directory.
    pub fn ignores(&self, path: &RepoPath, is_directory: bool) -> Result<bool> {
        let above = || self.parent.map_or(Ok(false), |parent| parent.ignores(&self.directory, true));
        if self.wholly_ignored.get_or_init(above).clone()? {
            return Ok(true);
        }
        for level in std::iter::successors(Some(self), |level| level.parent) {
            let rules = level.rules.get_or_init(|| level.read()).as_ref().map_err(Clone::clone)?;
            let relative = &path.0[level.directory.0.len() + usize::from(level.parent.is_some())..];
            let verdict = rules.matched(OsStr::from_bytes(relative), is_directory);
            if !verdict.is_none() {
                return Ok(verdict.is_ignore());
            }
        }
        Ok(false)
    }

    fn read(&self) -> Result<Gitignore> {
        let path = join(&self.directory, FILE);
        let bytes = match self.tree.look(&path)? {
            Some(local) if local.mode != Mode::Symlink => self.tree.read(&path)?.map(Bytes::from),
            _ => self.outer.get(&path).cloned(),
        };
        let Some(bytes) = bytes else { return Ok(Gitignore::empty()) };
        let mut builder = GitignoreBuilder::new(".");
        for line in encoding_rs::UTF_8.decode(&bytes).0.split(['\n', '\r']) {
            // As in Git, a pattern that cannot be read matches nothing.
            let _ = builder.add_line(None, line);
        }
        builder.build().or_else(|cause| ogv_core::fail!(Invalid, "cannot use the rules in {path:?}: {cause}"))
    }
}
