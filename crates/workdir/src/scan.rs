//! Finds what differs between the disk and the index, on every core.
//!
//! An unchanged tree costs one `stat` a file, relative to its directory's handle, and no listing.

use std::os::fd::OwnedFd;

use ogv_core::{Hash, Mode, RepoPath, Result};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::Skipped;
use crate::ignores::{Ignores, InGit};
use crate::index::{Directory, Index, Tracked, seal};
use crate::stamp::{DiskTime, Stamp};
use crate::tree::{self, Local, failed, join};
use crate::withheld::{self, Withheld};

/// Every list is sorted by path.
#[derive(Default)]
pub struct Found {
    pub modified: Vec<(RepoPath, Tracked, Local, Hash)>,
    pub missing: Vec<(RepoPath, Tracked)>,
    pub new: Vec<(RepoPath, Local)>,
    pub skipped: Vec<Skipped>,
    /// Untracked files and directories that a rule hides, in no order.
    pub ignored: Vec<RepoPath>,
    /// Records with newer stamps, which would spare the next scan some reading.
    pub refreshed: Vec<(RepoPath, Vec<u8>)>,
}

pub type AskGit<'a> = &'a (dyn Fn(&RepoPath) -> Result<Option<InGit>> + Sync);

/// Where to look, and which untracked files count as new. By default everywhere, and all that no rule hides.
#[derive(Default)]
pub struct Wanted<'a> {
    /// Empty for everything.
    pub scopes: &'a [RepoPath],
    /// The paths that the user gave.
    pub named: &'a [RepoPath],
    /// Whether ignore rules have no say over those.
    pub even_ignored: bool,
    pub withheld: Withheld,
}

impl Wanted<'_> {
    /// The named paths that are `path`, or lie above or beneath it.
    fn naming(&self, path: &RepoPath) -> impl Iterator<Item = &RepoPath> {
        self.named.iter().filter(|named| named.is_within(path) || path.is_within(named))
    }

    fn withholds(&self, path: &RepoPath) -> bool {
        self.withheld
            .covering(path)
            .is_some_and(|entry| !self.naming(path).any(|named| named.is_within(&entry)))
    }
}

pub struct Scan<'a> {
    /// With the time at which the scan began. An import has none.
    index: Option<(&'a Index, DiskTime)>,
    /// For an import, asks about a directory that has a `.git` or an `.ogv`.
    ask_git: Option<AskGit<'a>>,
    wanted: &'a Wanted<'a>,
    found: Mutex<Found>,
}

const IGNORED: &str = "an ignore rule hides it; give --ignored to take it too";

/// A big directory is shared between threads in pieces of at least this many files.
const PIECE: usize = 256;

impl<'a> Scan<'a> {
    pub fn run(
        root: Option<OwnedFd>,
        ignores: &Ignores,
        index: (&'a Index, DiskTime),
        wanted: &'a Wanted<'a>,
    ) -> Result<Found> {
        Self { index: Some(index), ask_git: None, wanted, found: Mutex::default() }.finish(root, ignores)
    }

    /// Finds every file as new.
    pub fn for_import(
        root: Option<OwnedFd>,
        mut ignores: Ignores,
        ask_git: Option<AskGit<'a>>,
    ) -> Result<Found> {
        ignores.in_git = ask_git.map_or(Ok(None), |ask| ask(&ignores.directory))?;
        Scan { index: None, ask_git, wanted: &Wanted::default(), found: Mutex::default() }
            .finish(root, &ignores)
    }

    fn finish(self, root: Option<OwnedFd>, ignores: &Ignores) -> Result<Found> {
        self.visit(root, ignores)?;
        let mut found = self.found.into_inner();
        found.modified.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.missing.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.new.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.skipped.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        Ok(found)
    }

    /// Whether `name` is in a scope, or on the way to one.
    fn wants(&self, directory: &RepoPath, name: &[u8]) -> bool {
        self.wanted.scopes.is_empty() || {
            let path = join(directory, name);
            self.wanted.scopes.iter().any(|scope| path.is_within(scope) || scope.is_within(&path))
        }
    }

    fn visit(&self, handle: Option<OwnedFd>, here: &Ignores) -> Result<()> {
        let compare = |record: Directory| match &handle {
            Some(handle) => self.compare(handle, here, record),
            None => self.miss(here, record),
        };
        match self.index {
            Some((index, _)) => index.with_directory(&here.directory, compare),
            None => compare(Directory::default()),
        }
    }

    fn miss(&self, here: &Ignores, record: Directory) -> Result<()> {
        let path = &here.directory;
        let files = record.files.iter().filter(|(name, _)| self.wants(path, name));
        self.found.lock().missing.extend(files.map(|(name, tracked)| (join(path, name), *tracked)));
        let mut directories = record.directories.iter().filter(|name| self.wants(path, name));
        directories.try_for_each(|name| self.visit(None, &here.enter(name)))
    }

    fn compare(&self, handle: &OwnedFd, here: &Ignores, stored: Directory) -> Result<()> {
        let path = &here.directory;
        let stamp = Stamp::of(&rustix::fs::fstat(handle).map_err(failed("read", path))?);
        let listing = (stored.stamp != Some(stamp)).then(|| tree::list(handle)).transpose();
        let listing = listing.map_err(failed("list", path))?;
        // Asking the listing, and not the disk, tells spellings apart where the disk folds them.
        let listed = |name: &[u8], is_directory: bool| {
            listing.as_ref().is_none_or(|names| {
                names.binary_search_by(|entry| (&entry.0[..], entry.1).cmp(&(name, is_directory))).is_ok()
            })
        };
        let mut record = stored;
        let mut renewed = false;
        if let Some(listing) = &listing {
            let tracked = |name: &[u8], is_directory| match is_directory {
                true => record.directories.binary_search(&name).is_ok(),
                false => record.files.binary_search_by_key(&name, |file| file.0).is_ok(),
            };
            let names = listing.iter().map(|(name, is_directory)| (&name[..], *is_directory));
            let others: Vec<_> = names.filter(|&(name, is_directory)| !tracked(name, is_directory)).collect();
            let known = record.files.len() + record.directories.len();
            let whole = known > 0 && known + others.len() == listing.len();
            record.stamp = self.index.and_then(|(_, began)| stamp.settled(began)).filter(|_| whole);
            record.others = others;
            renewed = record.stamp.is_some();
        }
        let files = record.files.par_iter_mut().with_min_len(PIECE).filter(|file| self.wants(path, file.0));
        let files = files
            .map(|(name, tracked)| self.check(listed(name, false).then_some(handle), here, name, tracked));
        renewed |= files.try_reduce(|| false, |a, b| Ok(a | b))?;
        if renewed {
            let sealed = seal(&record);
            self.found.lock().refreshed.push((path.clone(), sealed));
        }
        record.directories.par_iter().filter(|name| self.wants(path, name)).try_for_each(|name| {
            let inner = here.enter(name);
            let handle = tree::open_directory(handle, name).map_err(failed("open", &inner.directory))?;
            self.visit(handle.filter(|_| listed(name, true)), &inner)
        })?;
        let others = record.others.par_iter().filter(|other| self.wants(path, other.0));
        others.try_for_each(|&(name, is_directory)| self.discover(handle, here, name, is_directory))
    }

    /// Compares one tracked file, and returns whether it renewed the stamp.
    fn check(
        &self,
        handle: Option<&OwnedFd>,
        here: &Ignores,
        name: &[u8],
        tracked: &mut Tracked,
    ) -> Result<bool> {
        let path = || join(&here.directory, name);
        let stat = handle.map(|handle| tree::stat(handle, name)).transpose();
        let stat = stat.map_err(|cause| failed("read", path())(cause))?.flatten();
        let Some((handle, local)) = handle.zip(stat.as_ref().and_then(Local::of)) else {
            self.found.lock().missing.push((path(), *tracked));
            return Ok(false);
        };
        let local = Local { mode: here.tree.mode(local.mode, tracked.mode), ..local };
        if tracked.stamp == Some(local.stamp) && local.mode == tracked.mode {
            return Ok(false);
        }
        let hash =
            tree::reader(handle, name, local.mode).and_then(tree::hash).map_err(failed("read", path()))?;
        if (hash, local.mode) != (tracked.hash, tracked.mode) {
            self.found.lock().modified.push((path(), *tracked, local, hash));
            return Ok(false);
        }
        tracked.stamp = self.index.and_then(|(_, began)| local.stamp.settled(began));
        Ok(tracked.stamp.is_some())
    }

    fn discover(&self, handle: &OwnedFd, here: &Ignores, name: &[u8], is_directory: bool) -> Result<()> {
        let path = join(&here.directory, name);
        if self.index.is_some() && matches!(name, b".ogv" | b".git") {
            return Ok(());
        }
        let skip = |path, reason: &str| {
            self.found.lock().skipped.push(Skipped { path, reason: reason.into() });
            Ok(())
        };
        if self.index.is_some() && !(self.wanted.even_ignored && self.wanted.naming(&path).next().is_some()) {
            if here.ignores(&path, is_directory)? {
                self.found.lock().ignored.push(path.clone());
                let mut named = self.wanted.named.iter().filter(|named| named.is_within(&path));
                return named.try_for_each(|named| skip(named.clone(), IGNORED));
            }
            if self.wanted.withholds(&path) {
                return skip(path, withheld::REASON);
            }
        }
        if let Err(refusal) = path.check() {
            let metadata = matches!(name, b".ogv" | b".git");
            return skip(path, if metadata { "it is version control's own data" } else { &refusal.message });
        }
        if self.ask_git.is_some() && here.git_hides(&path, is_directory)? {
            return skip(path, IGNORED);
        }
        if is_directory {
            let inner = tree::open_directory(handle, name).map_err(failed("open", &path))?;
            let nested = |inner| self.index.is_some() && matches!(tree::stat(inner, b".ogv"), Ok(Some(_)));
            if inner.as_ref().is_some_and(nested) {
                return skip(path, "it is another working copy");
            }
            if self.index.is_none() && inner.as_ref().is_some_and(|inner| tree::list(inner) == Ok(Vec::new()))
            {
                return skip(path, "it is an empty directory");
            }
            let mut rules = here.enter(name);
            if let (Some(ask_git), Some(inner)) = (self.ask_git, &inner)
                && [b".git", b".ogv"].iter().any(|name| matches!(tree::stat(inner, *name), Ok(Some(_))))
            {
                rules.in_git = ask_git(&path)?;
            }
            return self.visit(inner, &rules);
        }
        match tree::stat(handle, name).map_err(failed("read", &path))?.as_ref().map(Local::of) {
            Some(Some(local)) => {
                let mode = here.tree.mode(local.mode, Mode::File);
                self.found.lock().new.push((path, Local { mode, ..local }))
            }
            Some(None) => return skip(path, "it is a socket, pipe or device"),
            None => {}
        }
        Ok(())
    }
}
