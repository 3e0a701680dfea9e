//! Finds what differs between the disk and the index, on every core.
//!
//! An unchanged tree costs one `stat` a file, relative to its directory's handle, and no listing.

use std::os::fd::OwnedFd;

use ogv_client::secrets;
use ogv_core::{Hash, Mode, RepoPath, Result, codec};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::Skipped;
use crate::ignores::{Ignores, InGit};
use crate::index::{Directory, Index, Pointer, Untracked};
use crate::loose_ends::{Why, Withheld};
use crate::own_git::OwnGit;
use crate::stamp::{DiskTime, Stamp};
use crate::tracked::Tracked;
use crate::tree::{self, Listed, Local, failed, join};
use crate::volumes;

/// The first four lists are sorted by path.
#[derive(Default)]
pub struct Found {
    pub modified: Vec<(RepoPath, Tracked, Local, Hash)>,
    pub missing: Vec<(RepoPath, Tracked)>,
    pub new: Vec<(RepoPath, Local)>,
    pub skipped: Vec<Skipped>,
    /// New files that are plainly secrets, and were not named.
    pub secrets: Vec<(RepoPath, Local)>,
    /// Untracked files and directories that a rule hides.
    pub ignored: Vec<RepoPath>,
    /// The inodes of those that are no longer where they were hidden, and when they were seen there.
    pub vanished: Vec<(u64, DiskTime)>,
    /// Untracked directories that no rule hides, with their inodes.
    pub new_directories: Vec<(RepoPath, u64)>,
    /// Tracked directories that are mounts, unless their records are up to date.
    pub mounts: Vec<RepoPath>,
    /// Tracked files that were missing or modified only because of a mount.
    pub masked: Vec<(RepoPath, Tracked)>,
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
    /// Whether what is withheld is skipped.
    pub withholds: bool,
}

impl Wanted<'_> {
    /// The named paths that are `path`, or lie above or beneath it.
    fn naming(&self, path: &RepoPath) -> impl Iterator<Item = &RepoPath> {
        self.named.iter().filter(|named| named.is_within(path) || path.is_within(named))
    }

    /// Whether the user gave `path`, or one beneath it.
    fn names(&self, path: &RepoPath) -> bool {
        self.named.iter().any(|named| named.is_within(path))
    }

    fn takes_even_ignored(&self, path: &RepoPath) -> bool {
        self.even_ignored && self.naming(path).next().is_some()
    }

    /// The entry that keeps `path` from being landed.
    pub fn withholding(&self, withheld: &Withheld, path: &RepoPath) -> Option<(RepoPath, Why)> {
        let entry = withheld.covering(path).filter(|_| self.withholds && !self.takes_even_ignored(path));
        entry.filter(|(entry, _)| !self.naming(path).any(|named| named.is_within(entry)))
    }
}

pub struct Scan<'a> {
    /// With the time at which the scan began. An import has none.
    index: Option<(&'a Index, DiskTime)>,
    /// For an import, asks about a directory that has a `.git` or an `.ogv`.
    ask_git: Option<AskGit<'a>>,
    withheld: &'a Withheld,
    wanted: &'a Wanted<'a>,
    found: Mutex<Found>,
}

const IGNORED: &str = "an ignore rule hides it; give --ignored to take it too";
const SECRET: &str =
    "it looks like a secret, which history would keep for good; give --ignored to take it too";
const BACKUP: &str = "it is named like a backup of an ignored file; ignore it too, or name it in `ogv land`";
const NESTED: &str = "it is a working tree of Git's; ignore it, or name it in `ogv land`";
const LINK: &str = "it is a link in place of an ignored directory; ignore it too, or name it in `ogv land`";

/// A big directory is shared between threads in pieces of at least this many files.
const PIECE: usize = 256;

impl<'a> Scan<'a> {
    pub fn run(
        ignores: &Ignores,
        index: (&'a Index, DiskTime),
        withheld: &'a Withheld,
        wanted: &'a Wanted<'a>,
    ) -> Result<Found> {
        Self { index: Some(index), ask_git: None, withheld, wanted, found: Mutex::default() }.finish(ignores)
    }

    /// Finds every file as new.
    pub fn for_import(mut ignores: Ignores, ask_git: Option<AskGit<'a>>) -> Result<Found> {
        ignores.in_git = ask_git.map_or(Ok(None), |ask| ask(&ignores.directory))?;
        let (withheld, wanted, found) = Default::default();
        Scan { index: None, ask_git, withheld: &withheld, wanted: &wanted, found }.finish(&ignores)
    }

    fn finish(self, ignores: &Ignores) -> Result<Found> {
        let root = ignores.tree.directory(&RepoPath::default(), false)?;
        self.visit(root, ignores, self.index.and_then(|(index, _)| index.top()))?;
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

    fn visit(&self, handle: Option<OwnedFd>, here: &Ignores, record: Option<Pointer>) -> Result<()> {
        let compare = |record: Directory| match &handle {
            Some(handle) => self.compare(handle, here, record),
            None => self.miss(here, record),
        };
        match self.index {
            Some((index, _)) => index.with_directory(record, compare),
            None => compare(Directory::default()),
        }
    }

    fn miss(&self, here: &Ignores, record: Directory) -> Result<()> {
        let path = &here.directory;
        self.note_vanished(here, &record, &[])?;
        let files = record.files.iter().filter(|(name, _)| self.wants(path, name));
        self.found.lock().missing.extend(files.map(|(name, tracked)| (join(path, name), *tracked)));
        let mut directories = record.directories.iter().filter(|(name, _)| self.wants(path, name));
        directories.try_for_each(|&(name, at)| self.visit(None, &here.enter(name), Some(at)))
    }

    fn compare(&self, handle: &OwnedFd, here: &Ignores, stored: Directory) -> Result<()> {
        let path = &here.directory;
        let stat = rustix::fs::fstat(handle).map_err(failed("read", path))?;
        let (stamp, hides_writes) = (Stamp::of(&stat), here.tree.hides_writes(handle, &stat));
        let listing = (stored.stamp != Some(stamp)).then(|| tree::list(handle)).transpose();
        let listing = listing.map_err(failed("list", path))?;
        // Asking the listing, and not the disk, tells spellings apart where the disk folds them.
        let listed = |name: &[u8], is_directory: bool| {
            listing
                .as_ref()
                .is_none_or(|names| find(names, name).is_some_and(|it| it.is_directory == is_directory))
        };
        if listing.is_some() && stored.is_tracked() && volumes::is_mount(handle, b"") {
            self.found.lock().mounts.push(path.clone());
        }
        let mut record = stored;
        let mut renewed = false;
        if let Some(listing) = &listing {
            renewed = self.note_vanished(here, &record, listing)?;
            let is_tracked = |it: &&Listed| match it.is_directory {
                true => record.directories.binary_search_by_key(&&it.name[..], |each| each.0).is_ok(),
                false => record.files.binary_search_by_key(&&it.name[..], |each| each.0).is_ok(),
            };
            let others = listing.iter().filter(|it| !is_tracked(it));
            let others = Vec::from_iter(others.map(|it| Untracked {
                name: &it.name,
                is_directory: it.is_directory,
                inode: it.inode,
            }));
            let known = record.files.len() + record.directories.len();
            let whole = known > 0 && known + others.len() == listing.len();
            record.listed_at = self.index.map(|(_, began)| began).unwrap_or_default();
            record.stamp = stamp.settled(record.listed_at).filter(|_| whole);
            record.others = others;
            renewed |= record.stamp.is_some();
        }
        let files = record.files.par_iter_mut().with_min_len(PIECE).filter(|file| self.wants(path, file.0));
        let files = files.map(|(name, tracked)| {
            self.check(listed(name, false).then_some(handle), here, name, tracked, hides_writes)
        });
        renewed |= files.try_reduce(|| false, |a, b| Ok(a | b))?;
        if renewed {
            let encoded = codec::encode(&record);
            self.found.lock().refreshed.push((path.clone(), encoded));
        }
        record.directories.par_iter().filter(|it| self.wants(path, it.0)).try_for_each(|&(name, at)| {
            let inner = here.enter(name);
            let handle = match tree::open_directory(handle, name) {
                Err(_) if volumes::is_shut(handle, name) => {
                    return self.skip(inner.directory.clone(), volumes::SHUT);
                }
                opened => opened.map_err(failed("open", &inner.directory))?,
            };
            self.visit(handle.filter(|_| listed(name, true)), &inner, Some(at))
        })?;
        let others = record.others.par_iter().filter(|other| self.wants(path, other.name));
        others.try_for_each(|other| self.discover(handle, here, other))
    }

    /// Returns whether something that was hidden here has left.
    fn note_vanished(&self, here: &Ignores, record: &Directory, listing: &[Listed]) -> Result<bool> {
        let mut any = false;
        for other in
            record.others.iter().filter(|it| find(listing, it.name).is_none_or(|now| now.inode != it.inode))
        {
            let path = join(&here.directory, other.name);
            if self.withheld.covering(&path).is_some() || here.ignores(&path, other.is_directory)? {
                self.found.lock().vanished.push((other.inode, record.listed_at));
                any = true;
            }
        }
        Ok(any)
    }

    /// Compares one tracked file, and returns whether it renewed the stamp.
    fn check(
        &self,
        handle: Option<&OwnedFd>,
        here: &Ignores,
        name: &[u8],
        tracked: &mut Tracked,
        hides_writes: bool,
    ) -> Result<bool> {
        let path = || join(&here.directory, name);
        let stat = handle.map(|handle| tree::stat(handle, name)).transpose();
        let stat = stat.map_err(|cause| failed("read", path())(cause))?.flatten();
        if stat.as_ref().is_some_and(volumes::is_device) {
            return self.skip(path(), volumes::DEVICE).map(|()| false);
        }
        let Some((handle, local)) = handle.zip(stat.as_ref().and_then(Local::of)) else {
            self.found.lock().missing.push((path(), *tracked));
            return Ok(false);
        };
        let local = Local { mode: here.tree.mode(local.mode, tracked.mode), ..local };
        if !hides_writes && tracked.stamp == Some(local.stamp) && local.mode == tracked.mode {
            return Ok(false);
        }
        let stamp = self.index.and_then(|(_, began)| local.stamp.settled(began));
        // Further writes through a mapping need not change its times.
        let stamp = stamp.filter(|_| !hides_writes && !tree::has_writer(handle, name));
        let hash = match tree::reader(handle, name, local.mode).and_then(tree::hash) {
            Err(_) if volumes::is_shut(handle, name) => {
                return self.skip(path(), volumes::SHUT).map(|()| false);
            }
            read => read.map_err(failed("read", path()))?,
        };
        if (hash, local.mode) != (tracked.hash, tracked.mode) {
            self.found.lock().modified.push((path(), *tracked, local, hash));
            return Ok(false);
        }
        tracked.stamp = stamp;
        Ok(tracked.stamp.is_some())
    }

    fn skip(&self, path: RepoPath, reason: &str) -> Result<()> {
        self.found.lock().skipped.push(Skipped { path, reason: reason.into() });
        Ok(())
    }

    fn discover(&self, handle: &OwnedFd, here: &Ignores, other: &Untracked) -> Result<()> {
        let &Untracked { name, is_directory, inode } = other;
        let path = join(&here.directory, name);
        if self.index.is_some() && matches!(name, b".ogv" | b".git") {
            return Ok(());
        }
        let skip = |path, reason: &str| self.skip(path, reason);
        let is_guarded = self.index.is_some() && !self.wanted.takes_even_ignored(&path);
        if is_guarded {
            if here.ignores(&path, is_directory)? {
                self.found.lock().ignored.push(path.clone());
                let mut named = self.wanted.named.iter().filter(|named| named.is_within(&path));
                return named.try_for_each(|named| skip(named.clone(), IGNORED));
            }
            if let Some((_, why)) = self.wanted.withholding(self.withheld, &path) {
                return skip(path, why.reason());
            }
            if let Some(original) = secrets::backed_up(&path)
                && !self.wanted.names(&path)
                && here.ignores(&original, is_directory)?
            {
                return skip(path, BACKUP);
            }
        }
        if let Err(refusal) = path.check() {
            let metadata = matches!(name, b".ogv" | b".git");
            return skip(path, if metadata { "it is version control's own data" } else { &refusal.message });
        }
        let is_uncommitted = self.ask_git.is_some() && !here.is_committed(&path);
        if is_uncommitted && here.ignores(&path, is_directory)? {
            return skip(path, IGNORED);
        }
        if volumes::is_shut(handle, name) {
            return skip(path, volumes::SHUT);
        }
        if is_directory {
            let inner = tree::open_directory(handle, name).map_err(failed("open", &path))?;
            let nested = |inner| self.index.is_some() && matches!(tree::stat(inner, b".ogv"), Ok(Some(_)));
            if inner.as_ref().is_some_and(nested) {
                return skip(path, "it is another working copy");
            }
            if is_guarded && !self.wanted.names(&path) && OwnGit::at(&here.tree.locate(&path)).is_some() {
                return skip(path, NESTED);
            }
            if self.index.is_none()
                && inner.as_ref().is_some_and(|inner| tree::list(inner).is_ok_and(|it| it.is_empty()))
            {
                return skip(path, "it is an empty directory");
            }
            let mut rules = here.enter(name);
            if let (Some(ask_git), Some(inner)) = (self.ask_git, &inner)
                && [b".git", b".ogv"].iter().any(|name| matches!(tree::stat(inner, *name), Ok(Some(_))))
            {
                rules.in_git = ask_git(&path)?;
            }
            self.found.lock().new_directories.push((path, inode));
            return self.visit(inner, &rules, None);
        }
        let Some(stat) = tree::stat(handle, name).map_err(failed("read", &path))? else { return Ok(()) };
        let Some(local) = Local::of(&stat) else { return skip(path, "it is a socket, pipe or device") };
        let local = Local { mode: here.tree.mode(local.mode, Mode::File), ..local };
        if local.mode == Mode::Symlink
            && is_guarded
            && !self.wanted.names(&path)
            && here.ignores(&path, true)?
        {
            return skip(path, LINK);
        }
        let is_secret = (is_uncommitted || is_guarded && !self.wanted.named.contains(&path))
            && local.mode != Mode::Symlink
            && secrets::is_plain(&path, local.stamp.size, || tree::open_file(handle, name).ok()?);
        match is_secret {
            true if is_uncommitted => return skip(path, SECRET),
            true => self.found.lock().secrets.push((path, local)),
            false => self.found.lock().new.push((path, local)),
        }
        Ok(())
    }
}

fn find<'a>(listing: &'a [Listed], name: &[u8]) -> Option<&'a Listed> {
    listing.binary_search_by_key(&name, |it| &it.name).ok().map(|at| &listing[at])
}
