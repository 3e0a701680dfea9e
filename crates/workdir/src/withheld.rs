//! Untracked files that an ignore rule hid until a sync or a move took the rule away from them.
//!
//! A land takes every new file, and history keeps it for good. Without this, someone else's rename of a directory with
//! its `.gitignore` would publish the `.env` that stayed behind. So such a file waits until a land names it.

use std::collections::BTreeSet;

use ogv_core::{RepoPath, Result};

use crate::index::{seal, unseal};
use crate::scan::Wanted;
use crate::{Home, WorkingCopy};

const FILE: &str = "withheld";

pub const REASON: &str = "it was ignored until a sync or a move; ignore it again, or name it in `ogv land`";

/// Files and whole directories.
#[derive(Clone, Default, PartialEq)]
pub struct Withheld(BTreeSet<RepoPath>);

impl Withheld {
    pub fn read(home: &Home) -> Result<Self> {
        Ok(Self(home.read(FILE)?.as_deref().map(unseal).transpose()?.unwrap_or_default()))
    }

    /// The entry that `path` is or lies in.
    pub fn covering(&self, path: &RepoPath) -> Option<RepoPath> {
        if self.0.is_empty() {
            return None;
        }
        path.directories().chain([path.clone()]).find(|above| self.0.contains(above))
    }
}

impl WorkingCopy {
    /// Call it before the rules or the paths change. `place` says where each untracked path will be.
    pub(crate) fn withhold_ignored(&mut self, place: impl Fn(&RepoPath) -> RepoPath) -> Result<()> {
        let (mut withheld, ignored) = (Withheld::read(&self.home)?, self.scan(&Wanted::default())?.ignored);
        let placed = Vec::from_iter(ignored.iter().chain(&withheld.0).map(place));
        withheld.0.extend(placed);
        self.keep_withheld(&withheld)
    }

    /// Forgets the entries that hold nothing back, as their files are ignored, tracked or gone.
    pub(crate) fn trim_withheld(&mut self) -> Result<()> {
        let withheld = Withheld::read(&self.home)?;
        if withheld.0.is_empty() {
            return Ok(());
        }
        let scopes = Vec::from_iter(withheld.0.iter().cloned());
        let new = self.scan(&Wanted { scopes: &scopes, ..Wanted::default() })?.new;
        self.keep_withheld(&Withheld(new.iter().filter_map(|(path, _)| withheld.covering(path)).collect()))
    }

    fn keep_withheld(&self, withheld: &Withheld) -> Result<()> {
        if *withheld == Withheld::read(&self.home)? {
            Ok(())
        } else {
            self.home.write(FILE, &seal(&withheld.0))
        }
    }
}
