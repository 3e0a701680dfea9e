//! Every path that each file has ever claimed, and so which files may have a rival.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use ogv_core::api::RULE_PATHS;
use ogv_core::{RepoPath, Result};
use parking_lot::RwLock;
use smallvec::SmallVec;

use super::clashes::{ClashIx, Clashes, Part};
use super::sites::Sites;
use super::sole::SoleClaimants;
use crate::storage::keys::path_and_file;
use crate::storage::{FileIx, Key, Rows};
use crate::timeline::Tick;
use crate::weighed::{Weighed, weighed};

const CACHED_BYTES: u64 = 4 << 20;
/// Nearly every directory has no more bytes and parts than these.
const ROW_BYTES: usize = 256;
const ROW_DEPTH: usize = 16;
/// Most directories have fewer files.
const FEW_PATHS: usize = 60;

/// A file that has claimed some path, and the serial number of the row that says so.
pub type Claimant = (FileIx, u32);

pub type Claimants = SmallVec<[Claimant; 2]>;

pub struct Paths {
    rows: Rows,
    serials: AtomicU32,
    has_rules: AtomicBool,
    /// Some of the paths that a file has been beneath.
    directories: Weighed<RepoPath, ()>,
    sole: SoleClaimants,
    clashes: RwLock<Clashes>,
    sites: RwLock<Sites>,
}

/// Whether a directory has a row. A path may be beneath 255 others, whose rows would take 500 KB. So a deep or long one is
/// told by the paths beneath it, which takes a seek in every run of the table.
fn has_row(directory: &RepoPath) -> bool {
    directory.0.len() <= ROW_BYTES && directory.directories().count() < ROW_DEPTH
}

/// What every path beneath `directory` starts with.
pub fn prefix_of(directory: &RepoPath) -> Vec<u8> {
    if directory.0.is_empty() { Vec::new() } else { [directory.as_bytes(), b"/"].concat() }
}

impl Paths {
    /// `serials` and `tick` are those of the last commit.
    pub fn load(rows: Rows, serials: u32, tick: Tick) -> Result<Paths> {
        let clashes = Clashes::load(&rows, tick)?;
        let (directories, sole) =
            (weighed(CACHED_BYTES, |path: &RepoPath, ()| path.0.len()), SoleClaimants::new());
        let (clashes, sites, mut notes) = (RwLock::new(clashes), RwLock::default(), Vec::new());
        rows.each(&Key::Note(&RepoPath::default(), 0).kind(), |key, ()| {
            let (path, ix) = path_and_file(key);
            notes.push((ix, RepoPath::new(path)));
        })?;
        let (serials, has_rules) = (serials.into(), false.into());
        let paths = Paths { rows, serials, has_rules, directories, sole, clashes, sites };
        for path in RULE_PATHS {
            paths.has_rules.fetch_or(paths.is_claimed(&path.into())?, Relaxed);
        }
        notes.iter().try_for_each(|(ix, path)| paths.add_site(*ix, path))?;
        paths.sites.write().stir(&Vec::from_iter(notes.iter().map(|(ix, _)| *ix)), tick);
        Ok(paths)
    }

    pub fn sites(&self) -> parking_lot::RwLockReadGuard<'_, Sites> {
        self.sites.read()
    }

    /// As [`Paths::claim`], for a note. It is among no path's claimants, so no listing or search meets it.
    pub fn add_note(&self, ix: FileIx, path: &RepoPath) -> Result<()> {
        if self.sites().is_note(ix) {
            return Ok(());
        }
        self.rows.put(Key::Note(path, ix), &());
        self.add_site(ix, path)
    }

    fn add_site(&self, note: FileIx, path: &RepoPath) -> Result<()> {
        let beneath = self.within(path, usize::MAX)?.unwrap_or_default();
        self.sites.write().add_note(note, path, beneath);
        Ok(())
    }

    /// Whether one of the [`RULE_PATHS`] has ever been claimed.
    pub fn has_rules(&self) -> bool {
        self.has_rules.load(Relaxed)
    }

    pub fn serials(&self) -> u32 {
        self.serials.load(Relaxed)
    }

    /// Notes that a file may come to have `path`, which changes no answer, and gives the serial number of that.
    /// One call at a time.
    pub fn claim(&self, ix: FileIx, path: &RepoPath) -> Result<u32> {
        if RULE_PATHS.iter().any(|it| it.as_bytes() == path.as_bytes()) {
            self.has_rules.store(true, Relaxed);
        }
        let is_taken = self.is_claimed(path)?;
        if is_taken && let Some(serial) = self.serial(path, ix)? {
            return Ok(serial);
        }
        let mut clashing = Vec::from_iter((is_taken || self.is_directory(path)?).then(|| path.clone()));
        for directory in Vec::from_iter(path.directories()).into_iter().rev() {
            let has_row = has_row(&directory);
            if self.directories.get(&directory).is_some() || has_row && self.is_directory(&directory)? {
                break;
            } else if has_row {
                self.rows.put(Key::Directory(&directory.0), &());
            }
            clashing.extend(self.is_claimed(&directory)?.then_some(directory));
        }
        let serial = self.serials.fetch_add(1, Relaxed);
        self.rows.put(Key::Path(&path.0, ix), &serial);
        self.sole.set(path, (!is_taken).then_some((ix, serial)));
        self.sites.write().add_file(ix, path);
        clashing.iter().try_for_each(|path| self.contest(path))?;
        if let Some(parent) = path.directories().last().filter(|it| !has_row(it)) {
            self.directories.insert(RepoPath::new(&parent.0), ());
        }
        let clashes = self.clashes.read();
        let above = path.directories().filter_map(|it| Some((clashes.at(&it)?, Part::Beneath)));
        let around = Vec::from_iter(above.chain(clashes.at(path).map(|it| (it, Part::Claimant))));
        drop(clashes);
        around.into_iter().for_each(|(clash, part)| self.add_clash(clash, ix, part));
        Ok(serial)
    }

    /// Notes that the files at or beneath `path` may have rivals.
    pub fn contest(&self, path: &RepoPath) -> Result<()> {
        if self.clashes.read().at(path).is_none() {
            let (claimants, files) = (self.claimants(path)?, self.within(path, usize::MAX)?);
            let clash = self.clashes.write().begin(path, 0);
            self.rows.put(Key::Clash(clash), path);
            claimants.into_iter().for_each(|(ix, _)| self.add_clash(clash, ix, Part::Claimant));
            files.into_iter().flatten().for_each(|ix| self.add_clash(clash, ix, Part::Beneath));
        }
        Ok(())
    }

    fn add_clash(&self, clash: ClashIx, ix: FileIx, part: Part) {
        if self.clashes.write().add(clash, ix, part) {
            self.rows.put(Key::Clashing(clash, ix), &(clash, ix, part));
        }
    }

    fn is_claimed(&self, path: &RepoPath) -> Result<bool> {
        let first =
            self.rows.scan(&Key::Path(&path.0, 0).family(), &[], |_, _: u32| Ok(ControlFlow::Break(())))?;
        Ok(first.is_some())
    }

    /// Whether any file has ever claimed a path beneath this one.
    pub fn is_directory(&self, path: &RepoPath) -> Result<bool> {
        if self.directories.get(path).is_some() {
            return Ok(true);
        }
        let found = match has_row(path) {
            true => self.rows.get::<()>(Key::Directory(&path.0))?,
            false => self.scan(&prefix_of(path), &[], |_, _| Ok(ControlFlow::Break(())))?,
        };
        Ok(found.inspect(|()| self.directories.insert(RepoPath::new(&path.0), ())).is_some())
    }

    pub fn serial(&self, path: &RepoPath, ix: FileIx) -> Result<Option<u32>> {
        self.rows.get(Key::Path(&path.0, ix))
    }

    pub fn claimants(&self, path: &RepoPath) -> Result<Claimants> {
        self.sole.get_or(path, || {
            let mut claimants = Claimants::new();
            if !path.0.contains(&0) {
                let note = |key: &[u8], serial| claimants.push((path_and_file(key).1, serial));
                self.rows.each(&Key::Path(&path.0, 0).family(), note)?;
            }
            Ok(claimants)
        })
    }

    /// Visits the paths ever claimed that start with `prefix`, from `first` on, each with its claimants.
    pub fn scan<T>(
        &self,
        prefix: &[u8],
        first: &[u8],
        mut visit: impl FnMut(&[u8], &[Claimant]) -> Result<ControlFlow<T>>,
    ) -> Result<Option<T>> {
        let key = |path: &[u8]| [&Key::Path(&[], 0).kind(), path].concat();
        let (mut last, mut claimants) = (Vec::new(), Vec::new());
        let found = self.rows.scan(&key(prefix), &key(first), |key, serial| {
            let (path, ix) = path_and_file(key);
            if path != last {
                if !claimants.is_empty()
                    && let ControlFlow::Break(found) = visit(&last, &claimants)?
                {
                    return Ok(ControlFlow::Break(found));
                }
                claimants.clear();
                path.clone_into(&mut last);
            }
            claimants.push((ix, serial));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(if found.is_none() && !claimants.is_empty() {
            visit(&last, &claimants)?.break_value()
        } else {
            found
        })
    }

    /// The files that have ever claimed a path within `scope`, with repeats, unless there are more than `most`.
    pub fn within(&self, scope: &RepoPath, most: usize) -> Result<Option<Vec<FileIx>>> {
        let mut files = Vec::from_iter(self.claimants(scope)?.iter().map(|&(ix, _)| ix));
        let stopped = self.scan(&prefix_of(scope), &[], |_, claimants| {
            files.extend(claimants.iter().map(|&(ix, _)| ix));
            Ok(if files.len() > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(stopped.is_none().then_some(files))
    }

    /// The first few paths that have ever been claimed beneath `directory`, each with its newest claimant.
    pub fn first_beneath(&self, directory: &RepoPath) -> Result<Vec<(RepoPath, FileIx)>> {
        let mut found = Vec::new();
        self.scan(&prefix_of(directory), &[], |path, claimants| {
            found.extend(claimants.last().map(|&(ix, _)| (RepoPath::new(path), ix)));
            Ok(if found.len() < FEW_PATHS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(found)
    }

    /// If not, the file has no rival at any cut.
    pub fn may_clash(&self, ix: FileIx) -> bool {
        self.may_contend(ix) || self.sites().stirred(ix).is_some()
    }

    /// If not, only a note can be its rival.
    pub fn may_contend(&self, ix: FileIx) -> bool {
        self.clashes.read().has(ix)
    }

    /// The files that have ever claimed a path which clashes with one that any of `files` has.
    pub fn clashing_with(&self, files: impl Iterator<Item = FileIx>) -> BTreeSet<FileIx> {
        self.clashes.read().around(files).into_iter().collect()
    }

    /// Notes that these files have new names by `tick`, and gives all whose rivals that may change, with repeats.
    pub fn stir(&self, renamed: Vec<FileIx>, tick: Tick) -> Vec<FileIx> {
        let mut stirred = self.sites.write().stir(&renamed, tick);
        stirred.extend(self.clashes.write().stir(renamed.iter().chain(&stirred).copied(), tick));
        stirred
    }

    /// A tick after which no rival of the file has changed.
    pub fn stirred(&self, ix: FileIx) -> Tick {
        let by_notes = self.sites().stirred(ix);
        self.clashes.read().stirred(ix).max(by_notes).unwrap_or(0)
    }

    /// The files whose rivals may have changed after `tick`, with repeats.
    pub fn stirred_after(&self, tick: Tick) -> Vec<FileIx> {
        let by_notes = self.sites().stirred_after(tick);
        [self.clashes.read().stirred_after(tick), by_notes].concat()
    }
}
