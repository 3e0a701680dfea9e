//! Every path that each file has ever claimed, and so which files may have a rival.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use ogv_core::api::RULE_PATHS;
use ogv_core::{RepoPath, Result};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::sites::Sites;
use super::sole::SoleClaimants;
use crate::storage::keys::path_and_file;
use crate::storage::{FileIx, Key, Rows};
use crate::timeline::Tick;

const CACHED_DIRECTORIES: usize = 1 << 14;
/// Most directories have fewer files.
const FEW_PATHS: usize = 60;

/// A file that has claimed some path, and the serial number of the row that says so.
pub type Claimant = (FileIx, u32);

pub type Claimants = SmallVec<[Claimant; 2]>;

pub struct Paths {
    rows: Rows,
    serials: AtomicU32,
    has_rules: AtomicBool,
    /// Some of the directories that have a row.
    directories: Cache<RepoPath, ()>,
    sole: SoleClaimants,
    clashes: RwLock<Clashes>,
    sites: RwLock<Sites>,
}

/// The paths that two files have claimed, or that one has claimed and another has had as a directory, or at which a new
/// file has been held. Only the files at or beneath those can have a rival, at any cut.
#[derive(Default)]
struct Clashes {
    paths: BTreeMap<RepoPath, Clash>,
    by_file: FxHashMap<FileIx, BTreeSet<RepoPath>>,
}

struct Clash {
    files: Vec<FileIx>,
    /// The name of none of those has changed after this tick.
    stirred: Tick,
}

impl Clashes {
    /// Says whether that is new.
    fn add(&mut self, path: &RepoPath, ix: FileIx, stirred: Tick) -> bool {
        let is_new = self.by_file.entry(ix).or_default().insert(path.clone());
        if is_new {
            self.paths.entry(path.clone()).or_insert(Clash { files: Vec::new(), stirred }).files.push(ix);
        }
        is_new
    }
}

/// What every path beneath `directory` starts with.
pub fn prefix_of(directory: &RepoPath) -> Vec<u8> {
    if directory.0.is_empty() { Vec::new() } else { [directory.as_bytes(), b"/"].concat() }
}

impl Paths {
    /// `serials` and `tick` are those of the last commit.
    pub fn load(rows: Rows, serials: u32, tick: Tick) -> Result<Paths> {
        let mut clashes = Clashes::default();
        rows.each(&Key::Clash(&RepoPath::default(), 0).kind(), |key, ()| {
            let (path, ix) = path_and_file(key);
            clashes.add(&RepoPath::new(path), ix, tick);
        })?;
        let (directories, sole) = (Cache::new(CACHED_DIRECTORIES), SoleClaimants::new());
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
        let serial = self.serials.fetch_add(1, Relaxed);
        self.rows.put(Key::Path(&path.0, ix), &serial);
        self.sole.set(path, (!is_taken).then_some((ix, serial)));
        self.sites.write().add_file(ix, path);
        let mut clashing = Vec::from_iter((is_taken || self.is_directory(path)?).then(|| path.clone()));
        for directory in Vec::from_iter(path.directories()).into_iter().rev() {
            if self.is_directory(&directory)? {
                break;
            }
            self.rows.put(Key::Directory(&directory.0), &());
            clashing.extend(self.is_claimed(&directory)?.then_some(directory));
        }
        clashing.iter().try_for_each(|path| self.contest(path))?;
        let clashes = self.clashes.read();
        let around = Vec::from_iter(
            path.directories().chain([path.clone()]).filter(|it| clashes.paths.contains_key(it)),
        );
        drop(clashes);
        around.iter().for_each(|path| self.add_clash(path, ix));
        Ok(serial)
    }

    /// Notes that the files at or beneath `path` may have rivals.
    pub fn contest(&self, path: &RepoPath) -> Result<()> {
        if !self.clashes.read().paths.contains_key(path) {
            self.within(path, usize::MAX)?.into_iter().flatten().for_each(|ix| self.add_clash(path, ix));
        }
        Ok(())
    }

    fn add_clash(&self, path: &RepoPath, ix: FileIx) {
        if self.clashes.write().add(path, ix, 0) {
            self.rows.put(Key::Clash(path, ix), &());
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
        let found = self.rows.get::<()>(Key::Directory(&path.0))?;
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
        self.clashes.read().by_file.contains_key(&ix)
    }

    /// The files that have ever claimed a path which clashes with one that any of `files` has.
    pub fn clashing_with(&self, files: impl Iterator<Item = FileIx>) -> BTreeSet<FileIx> {
        let clashes = self.clashes.read();
        let paths = BTreeSet::from_iter(files.filter_map(|ix| clashes.by_file.get(&ix)).flatten());
        paths.into_iter().flat_map(|path| &clashes.paths[path].files).copied().collect()
    }

    /// Notes that these files have new names by `tick`, and gives all whose rivals that may change, with repeats.
    pub fn stir(&self, renamed: Vec<FileIx>, tick: Tick) -> Vec<FileIx> {
        let behind = self.sites.write().stir(&renamed, tick);
        let (Clashes { paths, by_file }, mut stirred) = (&mut *self.clashes.write(), behind.clone());
        for path in renamed.iter().chain(&behind).filter_map(|ix| by_file.get(ix)).flatten() {
            let clash = paths.get_mut(path).expect("both maps have the same pairs");
            if std::mem::replace(&mut clash.stirred, tick) != tick {
                stirred.extend(&clash.files);
            }
        }
        stirred
    }

    /// A tick after which no rival of the file has changed.
    pub fn stirred(&self, ix: FileIx) -> Tick {
        let by_notes = self.sites().stirred(ix);
        let clashes = self.clashes.read();
        clashes
            .by_file
            .get(&ix)
            .into_iter()
            .flatten()
            .map(|path| clashes.paths[path].stirred)
            .chain(by_notes)
            .max()
            .unwrap_or(0)
    }

    /// The files whose rivals may have changed after `tick`, with repeats.
    pub fn stirred_after(&self, tick: Tick) -> Vec<FileIx> {
        let by_notes = self.sites().stirred_after(tick);
        let clashes = self.clashes.read();
        clashes
            .paths
            .values()
            .filter(|clash| clash.stirred > tick)
            .flat_map(|clash| &clash.files)
            .copied()
            .chain(by_notes)
            .collect()
    }
}
