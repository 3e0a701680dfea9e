//! What the working copy last saw: a tree with one record for each directory, and one record for the [`State`].
//!
//! A scan reads the records on every core. A change rewrites only its own directory's, and those above it.

mod records;

use std::collections::BTreeMap;
use std::path::Path;

use ogv_core::{RepoPath, Result, codec};
use serde::{Deserialize, Serialize};

pub use self::records::Pointer;
use self::records::{Batch, Records, Roots};
use crate::stamp::{DiskTime, Stamp};
use crate::state::State;
use crate::tracked::Tracked;
use crate::tree::{join, split};

/// Every list is sorted by name.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directory<'a> {
    #[serde(borrow)]
    pub files: Vec<(&'a [u8], Tracked)>,
    /// Those with a tracked file somewhere beneath.
    pub directories: Vec<(&'a [u8], Pointer)>,
    /// While the directory on the disk has this stamp, it holds exactly the names in the three lists.
    pub stamp: Option<Stamp>,
    /// What was untracked, ignored or not, at `listed_at`.
    pub others: Vec<Untracked<'a>>,
    pub listed_at: DiskTime,
}

impl Directory<'_> {
    pub fn is_tracked(&self) -> bool {
        !self.files.is_empty() || !self.directories.is_empty()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Untracked<'a> {
    pub name: &'a [u8],
    pub is_directory: bool,
    pub inode: u64,
}

/// The files to track, or with `None` to forget.
pub type Updates = BTreeMap<RepoPath, Option<Tracked>>;

/// Whoever has one open holds the working copy's lock.
pub struct Index(Records);

/// Something to do at each of some directories, arranged as they are.
#[derive(Default)]
struct Visits<'a, T> {
    here: T,
    beneath: BTreeMap<&'a [u8], Visits<'a, T>>,
}

#[derive(Default)]
struct Change<'a> {
    /// Takes the place of the stored record.
    refreshed: Option<&'a [u8]>,
    files: Vec<(&'a [u8], Option<Tracked>)>,
}

impl<'a, T: Default> Visits<'a, T> {
    fn at(&mut self, directory: &'a [u8]) -> &mut T {
        &mut parts(directory).fold(self, |above, name| above.beneath.entry(name).or_default()).here
    }

    fn above(&mut self, file: &'a RepoPath) -> &mut T {
        self.at(&file.0[..file.0.len() - split(file).1.len()])
    }
}

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !name.is_empty())
}

fn changes_of(updates: &Updates) -> Visits<'_, Change<'_>> {
    let mut changes = Visits::<Change>::default();
    updates.iter().for_each(|(path, tracked)| changes.above(path).files.push((split(path).1, *tracked)));
    changes
}

fn named<T: Copy>(list: &[(&[u8], T)], name: &[u8]) -> Option<T> {
    list.binary_search_by_key(&name, |each| each.0).ok().map(|at| list[at].1)
}

impl Index {
    pub fn open(file: &Path) -> Result<Self> {
        Records::open(file, true).map(Self)
    }

    pub fn open_to_read(file: &Path) -> Result<Self> {
        Records::open(file, false).map(Self)
    }

    /// The state of the last commit. It needs no lock, as no record is ever overwritten.
    pub fn peek(file: &Path) -> Result<State> {
        // The header may be read just as it is written.
        Self::open_to_read(file).or_else(|_| Self::open_to_read(file))?.state()
    }

    /// Prepares a new index, and puts it at `file` once `ready` has succeeded.
    pub fn create(
        file: &Path,
        files: &Updates,
        state: &State,
        ready: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let mut batch = Batch::first();
        let top = rewrite(None, &changes_of(files), &mut batch)?;
        let roots = Roots { top, state: batch.add(&state.encode()) };
        Records::create(file, batch, roots, ready).map(Self)
    }

    pub fn state(&self) -> Result<State> {
        State::decode(&self.0.read(self.0.roots().state)?)
    }

    /// The record of the working copy's own directory.
    pub fn top(&self) -> Option<Pointer> {
        self.0.roots().top
    }

    /// Lends a directory's record, or with `None` an empty one.
    pub fn with_directory<T>(
        &self,
        at: Option<Pointer>,
        read: impl FnOnce(Directory) -> Result<T>,
    ) -> Result<T> {
        match at {
            Some(at) => read(codec::decode(&self.0.read(at)?)?),
            None => read(Directory::default()),
        }
    }

    /// Those of `paths` that are tracked.
    pub fn get(&self, paths: impl IntoIterator<Item = RepoPath>) -> Result<BTreeMap<RepoPath, Tracked>> {
        let (paths, mut found) = (Vec::from_iter(paths), BTreeMap::new());
        let mut wanted = Visits::<Vec<&RepoPath>>::default();
        paths.iter().for_each(|path| wanted.above(path).push(path));
        let mut open = vec![(self.top().filter(|_| !paths.is_empty()), &wanted)];
        while let Some((at, wanted)) = open.pop() {
            self.with_directory(at, |record| {
                let tracked = |&path: &&RepoPath| Some((path.clone(), named(&record.files, split(path).1)?));
                found.extend(wanted.here.iter().filter_map(tracked));
                open.extend(
                    wanted.beneath.iter().map(|(name, inner)| (named(&record.directories, name), inner)),
                );
                Ok(())
            })?;
        }
        Ok(found)
    }

    /// The tracked files that are `scope` or lie beneath it.
    pub fn within(&self, scope: &RepoPath) -> Result<BTreeMap<RepoPath, Tracked>> {
        let mut found = Vec::from_iter(self.get([scope.clone()])?);
        self.for_each(scope, |directory, name, tracked| found.push((join(directory, name), *tracked)))?;
        Ok(found.into_iter().collect())
    }

    /// Whether `path` is a tracked file, or has one beneath it.
    pub fn has(&self, path: &RepoPath) -> Result<bool> {
        Ok(self.directory(path)?.is_some() || !self.get([path.clone()])?.is_empty())
    }

    fn directory(&self, path: &RepoPath) -> Result<Option<Pointer>> {
        let descend = |at, name| self.with_directory(at, |record| Ok(named(&record.directories, name)));
        parts(&path.0).try_fold(self.top(), descend)
    }

    /// Shows `visit` each file beneath the directory `scope`, with the directory that it is in and its name.
    pub fn for_each(
        &self,
        scope: &RepoPath,
        mut visit: impl FnMut(&RepoPath, &[u8], &Tracked),
    ) -> Result<()> {
        let mut open = vec![(scope.clone(), self.directory(scope)?)];
        while let Some((path, at)) = open.pop() {
            self.with_directory(at, |record| {
                record.files.iter().for_each(|(name, tracked)| visit(&path, name, tracked));
                open.extend(record.directories.iter().map(|&(name, at)| (join(&path, name), Some(at))));
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Stores records that a scan has encoded, in which only stamps and untracked names are new.
    pub fn refresh(&mut self, records: &[(RepoPath, Vec<u8>)]) -> Result<()> {
        let mut changes = Visits::<Change>::default();
        records.iter().for_each(|(path, record)| changes.at(&path.0).refreshed = Some(record));
        self.write(&changes, None)
    }

    /// Applies both changes or neither, durably.
    pub fn commit(&mut self, updates: &Updates, state: &State) -> Result<()> {
        self.write(&changes_of(updates), Some(state.encode()))
    }

    fn write(&mut self, changes: &Visits<Change>, state: Option<Vec<u8>>) -> Result<()> {
        let (mut batch, mut roots) = (self.0.batch(), self.0.roots());
        roots.top = rewrite(roots.top.map(|top| (&self.0, top)), changes, &mut batch)?;
        if state.is_some() || batch.is_first() {
            batch.retire(roots.state);
            roots.state = batch.add(&state.map_or_else(|| self.0.read(roots.state), Ok)?);
        }
        self.0.commit(batch, roots)
    }
}

/// Adds a directory's new record to `batch`, after those beneath it. `None` if it no longer has a tracked file.
fn rewrite(
    old: Option<(&Records, Pointer)>,
    changes: &Visits<Change>,
    batch: &mut Batch,
) -> Result<Option<Pointer>> {
    let stored = old.map(|(records, at)| records.read(at)).transpose()?;
    let mut record: Directory =
        changes.here.refreshed.or(stored.as_deref()).map(codec::decode).transpose()?.unwrap_or_default();
    let mut same_names = true;
    if !changes.here.files.is_empty() {
        let mut files = BTreeMap::from_iter(record.files.iter().map(|&(name, file)| (name, Some(file))));
        for &(name, tracked) in &changes.here.files {
            same_names &= files.insert(name, tracked).is_some() == tracked.is_some();
        }
        record.files = files.into_iter().filter_map(|(name, file)| Some((name, file?))).collect();
    }
    let mut directories = BTreeMap::from_iter(record.directories.iter().map(|&(name, at)| (name, Some(at))));
    changes.beneath.keys().for_each(|&name| _ = directories.entry(name).or_default());
    let unchanged = Visits::default();
    for (name, at) in &mut directories {
        if let Some(changes) = changes.beneath.get(name).or(batch.is_first().then_some(&unchanged)) {
            let new = rewrite(old.map(|old| old.0).zip(*at), changes, batch)?;
            same_names &= std::mem::replace(at, new).is_some() == new.is_some();
        }
    }
    record.directories = directories.into_iter().filter_map(|(name, at)| Some((name, at?))).collect();
    record.stamp = record.stamp.filter(|_| same_names);
    old.iter().for_each(|old| batch.retire(old.1));
    Ok(record.is_tracked().then(|| batch.add(&codec::encode(&record))))
}

#[cfg(test)]
mod tests {
    use ogv_core::Code;

    use ogv_core::{FileId, Hash, Mode};

    use super::*;

    fn tracked(seed: &str) -> Tracked {
        Tracked { file: FileId::default(), mode: Mode::File, hash: Hash::of(seed.as_bytes()), stamp: None }
    }

    fn files(paths: impl IntoIterator<Item = String>) -> Updates {
        paths.into_iter().map(|path| (RepoPath::new(&path), Some(tracked(&path)))).collect()
    }

    fn contents(file: &Path) -> Result<Updates> {
        let index = Index::open(file)?;
        index.state()?;
        Ok(index.within(&RepoPath::default())?.into_iter().map(|(path, it)| (path, Some(it))).collect())
    }

    #[test]
    fn damage_anywhere_is_named_or_changes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (file, state) = (dir.path().join("index"), State::default());
        let (first, more) = (files(["a/b/c", "a/d", "e"].map(String::from)), files(["a/b/f".into()]));
        Index::create(&file, &first, &state, || Ok(())).unwrap().commit(&more, &state).unwrap();
        let (sound, expected) =
            (std::fs::read(&file).unwrap(), Updates::from_iter(first.into_iter().chain(more)));
        assert_eq!(contents(&file).unwrap(), expected);
        for at in 0..sound.len() {
            std::fs::write(&file, &sound[..at]).unwrap();
            assert_eq!(contents(&file).unwrap_err().code, Code::Corrupt);
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 8);
            std::fs::write(&file, flipped).unwrap();
            assert!(
                contents(&file).map_or_else(|error| error.code == Code::Corrupt, |found| found == expected)
            );
        }
    }

    #[test]
    fn the_file_does_not_grow_with_the_number_of_commits() {
        let dir = tempfile::tempdir().unwrap();
        let (file, state) = (dir.path().join("index"), State::default());
        let mut all = files((0..3000).map(|number| format!("big/{number}")).chain(["still/here".into()]));
        let mut index = Index::create(&file, &all, &state, || Ok(())).unwrap();
        for round in 0..40 {
            let change = Updates::from([(RepoPath::new(format!("big/{round}")), None)]);
            index.commit(&change, &state).unwrap();
            all.retain(|path, _| !change.contains_key(path));
        }
        assert!(file.metadata().unwrap().len() < 2 << 20);
        assert_eq!(contents(&file).unwrap(), all);
    }
}
