//! What the working copy last saw, in LMDB: one record for each directory, and one for the [`State`].
//!
//! A scan decodes records in place on every core, and a change rewrites only its own directory's.

use std::collections::BTreeMap;
use std::path::Path;

use heed::types::Bytes as Raw;
use heed::{Database, Env, EnvFlags, EnvOpenOptions, RwTxn, WithoutTls};
use ogv_core::{Code, Error, FileId, Hash, Mode, RepoPath, Result, codec};
use serde::{Deserialize, Serialize};

use crate::stamp::Stamp;
use crate::state::State;
use crate::tree::{join, split};

/// A file as it was last seen or landed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracked {
    pub file: FileId,
    pub mode: Mode,
    pub hash: Hash,
    /// While the file on the disk has this stamp, it has that hash.
    pub stamp: Option<Stamp>,
}

/// Every list is sorted by name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Directory<'a> {
    #[serde(borrow)]
    pub files: Vec<(&'a [u8], Tracked)>,
    /// Those with a tracked file somewhere beneath.
    pub directories: Vec<&'a [u8]>,
    /// While the directory on the disk has this stamp, it holds exactly the names in the three lists.
    pub stamp: Option<Stamp>,
    /// Untracked names, ignored or not, each with whether it is a directory.
    pub others: Vec<(&'a [u8], bool)>,
}

/// The files to track, or with `None` to forget.
pub type Updates = BTreeMap<RepoPath, Option<Tracked>>;

pub struct Index {
    env: Env<WithoutTls>,
    records: Database<Raw, Raw>,
}

const STATE: &[u8] = b"state";

impl Index {
    /// The caller holds the working copy's lock for as long as this is open.
    pub fn open(file: &Path) -> Result<Self> {
        let size = file.metadata().map_or(0, |found| found.len() as usize);
        let mut options = EnvOpenOptions::new().read_txn_without_tls();
        options.map_size((2 * size + (1 << 30)).next_multiple_of(1 << 20));
        // SAFETY: LMDB asks that nothing else changes the file while it is mapped, and that without its
        // own locks no reader overlaps a writer. The caller's lock shuts out other processes, and within
        // this one every write takes `&mut self`.
        #[allow(unsafe_code)]
        let env =
            unsafe { options.flags(EnvFlags::NO_SUB_DIR | EnvFlags::NO_LOCK).open(file) }.map_err(broken)?;
        let reading = env.read_txn().map_err(broken)?;
        let records = env.open_database(&reading, None).map_err(broken)?;
        reading.commit().map_err(broken)?;
        Ok(Self { env, records: records.expect("LMDB always has its unnamed database") })
    }

    pub fn state(&self) -> Result<Option<State>> {
        self.with_record(STATE, |record| record.map(unseal).transpose())
    }

    pub fn count_files(&self, path: &RepoPath) -> Result<usize> {
        self.with_directory(path, |directory| {
            let beneath = directory.directories.iter().map(|name| self.count_files(&join(path, name)));
            Ok(directory.files.len() + beneath.sum::<Result<usize>>()?)
        })
    }

    /// Lends the record of a directory, which is empty if nothing beneath it is tracked.
    pub fn with_directory<T>(&self, path: &RepoPath, read: impl FnOnce(Directory) -> Result<T>) -> Result<T> {
        self.with_record(&key(path), |record| read(record.map(unseal).transpose()?.unwrap_or_default()))
    }

    fn with_record<T>(&self, key: &[u8], read: impl FnOnce(Option<&[u8]>) -> Result<T>) -> Result<T> {
        let reading = self.env.read_txn().map_err(broken)?;
        read(self.records.get(&reading, key).map_err(broken)?)
    }

    /// Those of `paths` that are tracked.
    pub fn get(&self, paths: impl IntoIterator<Item = RepoPath>) -> Result<BTreeMap<RepoPath, Tracked>> {
        let mut by_directory = BTreeMap::<_, Vec<_>>::new();
        paths.into_iter().for_each(|path| by_directory.entry(split(&path).0).or_default().push(path));
        let mut found = BTreeMap::new();
        for (directory, paths) in by_directory {
            self.with_directory(&directory, |record| {
                for path in paths {
                    if let Ok(at) = record.files.binary_search_by_key(&split(&path).1, |file| file.0) {
                        found.insert(path, record.files[at].1);
                    }
                }
                Ok(())
            })?;
        }
        Ok(found)
    }

    /// The tracked files that are `scope` or lie beneath it.
    pub fn within(&self, scope: &RepoPath) -> Result<BTreeMap<RepoPath, Tracked>> {
        let mut found = self.get([scope.clone()])?;
        let mut directories = vec![scope.clone()];
        while let Some(directory) = directories.pop() {
            self.with_directory(&directory, |record| {
                let path = |name| crate::tree::join(&directory, name);
                found.extend(record.files.iter().map(|(name, tracked)| (path(name), *tracked)));
                directories.extend(record.directories.iter().copied().map(path));
                Ok(())
            })?;
        }
        Ok(found)
    }

    /// Stores records that a scan made with [`seal`], in which only stamps and untracked names are new.
    pub fn refresh(&mut self, records: &[(RepoPath, Vec<u8>)]) -> Result<()> {
        self.write(|index, writing| {
            let mut put = |(path, record): &(_, Vec<u8>)| index.records.put(writing, &key(path), record);
            records.iter().try_for_each(&mut put).map_err(broken)
        })
    }

    /// Applies both changes or neither, durably.
    pub fn commit(&mut self, updates: &Updates, state: &State) -> Result<()> {
        self.commit_after(updates, state, || Ok(()))
    }

    /// Prepares a [`Index::commit`], and makes it once `ready` has succeeded.
    pub fn commit_after(
        &mut self,
        updates: &Updates,
        state: &State,
        ready: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let mut changes = BTreeMap::<RepoPath, Changes>::new();
        for (path, tracked) in updates {
            let (directory, name) = split(path);
            changes.entry(directory).or_default().files.push((name.to_vec(), *tracked));
        }
        self.write(|index, writing| {
            // A directory sorts after its parent, so the parent hears whether it is still there.
            while let Some((path, change)) = changes.pop_last() {
                if let Some(exists) = index.change(writing, &path, &change)?.filter(|_| !path.0.is_empty()) {
                    let (parent, name) = split(&path);
                    changes.entry(parent).or_default().directories.push((name.to_vec(), exists));
                }
            }
            index.records.put(writing, STATE, &seal(state)).map_err(broken)?;
            ready()
        })
    }

    /// Returns whether the directory has a record now, if that is news.
    fn change(&self, writing: &mut RwTxn, path: &RepoPath, change: &Changes) -> Result<Option<bool>> {
        let stored = self.records.get(writing, &key(path)).map_err(broken)?;
        let mut record: Directory = stored.map(unseal).transpose()?.unwrap_or_default();
        let mut files: BTreeMap<_, _> = record.files.iter().map(|&(name, file)| (name, Some(file))).collect();
        let mut directories: BTreeMap<_, _> = record.directories.iter().map(|&name| (name, true)).collect();
        let mut same_names = change.directories.is_empty();
        for (name, tracked) in &change.files {
            same_names &= files.insert(name, *tracked).is_some() == tracked.is_some();
        }
        directories.extend(change.directories.iter().map(|(name, exists)| (&name[..], *exists)));
        record.files = files.into_iter().filter_map(|(name, file)| Some((name, file?))).collect();
        record.directories = directories.into_iter().filter(|kept| kept.1).map(|kept| kept.0).collect();
        if !same_names {
            (record.stamp, record.others) = (None, Vec::new());
        }
        let (existed, exists) =
            (stored.is_some(), !record.files.is_empty() || !record.directories.is_empty());
        let sealed = seal(&record);
        if exists {
            self.records.put(writing, &key(path), &sealed).map_err(broken)?;
        } else {
            self.records.delete(writing, &key(path)).map_err(broken)?;
        }
        Ok((exists != existed).then_some(exists))
    }

    fn write(&mut self, change: impl FnOnce(&Self, &mut RwTxn) -> Result<()>) -> Result<()> {
        let mut writing = self.env.write_txn().map_err(broken)?;
        change(self, &mut writing)?;
        writing.commit().map_err(broken)
    }
}

#[derive(Default)]
struct Changes {
    files: Vec<(Vec<u8>, Option<Tracked>)>,
    directories: Vec<(Vec<u8>, bool)>,
}

/// A path may be longer than LMDB's keys. Its start keeps neighbours on the same pages.
fn key(directory: &RepoPath) -> Vec<u8> {
    let (start, rest) = directory.0.split_at(directory.0.len().min(256));
    let rest = (!rest.is_empty()).then(|| Hash::of(rest).0);
    [&b"/"[..], start, rest.as_ref().map_or(&[], |hash| hash)].concat()
}

/// A value's encoding, and then its checksum.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(value);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub fn unseal<'a, T: Deserialize<'a>>(record: &'a [u8]) -> Result<T> {
    match record.split_last_chunk() {
        Some((bytes, sum)) if crc32fast::hash(bytes).to_le_bytes() == *sum => codec::decode(bytes),
        _ => Err(damaged("a record fails its checksum")),
    }
}

fn broken(cause: heed::Error) -> Error {
    match cause {
        heed::Error::Io(cause) => Error::new(Code::Io, format!("cannot use the index in .ogv: {cause}")),
        cause => damaged(cause),
    }
}

pub fn damaged(cause: impl std::fmt::Display) -> Error {
    let next = "your files are untouched: clone again, and copy your changes over";
    Error::new(Code::Corrupt, format!("the data in .ogv is damaged ({cause}); {next}"))
}
