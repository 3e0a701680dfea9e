//! Which file has which path, at any cut. Every view can answer, whatever its shards.

use std::sync::Arc;

use std::cell::RefCell;

use ogv_core::api::{Listed, Page, Target};
use ogv_core::{Cut, Entry, FileId, RepoPath, Result, TrackKind, fail, limits};
use ogv_reduce::Claim;
use rustc_hash::FxHashMap;

use crate::files::{FileIx, Files, prefix_of};
use crate::{Moment, View};

/// How many paths a listing looks at before it lets packs be applied.
const PATHS_PER_LOCK: usize = 512;
/// A name that has changed since the cut is read from the log, and costs as much as this many others.
const PATHS_PER_REDUCTION: usize = 128;
/// The best of more claims on one path is remembered, or a sweep would find it again for each of them.
const FEW_CLAIMANTS: usize = 8;

/// Which file has the best claim on a crowded path, at a cut.
pub type BestClaims = quick_cache::sync::Cache<(RepoPath, Arc<Cut>), Option<(FileIx, Entry)>>;

pub struct Names<'a> {
    pub view: &'a View,
    pub files: &'a Files,
    pub moment: &'a Moment,
    /// The entries worked out so far. A listing meets a file once for each path that it has ever had.
    pub known: Option<&'a RefCell<FxHashMap<FileIx, Option<Entry>>>>,
}

impl Names<'_> {
    fn claim(&self, ix: FileIx) -> Result<Option<Claim>> {
        let (id, chain) = (self.files.track(ix, TrackKind::Name), &self.files.get(ix).names);
        Ok(self.view.reduce_at(id, chain, self.moment)?.track.claim())
    }

    /// The path that the file claims, whether or not it gets it.
    fn entry(&self, ix: FileIx) -> Result<Option<Entry>> {
        let file = self.files.get(ix);
        if file.names.tail < self.moment.lower {
            return Ok(file.entry.clone());
        }
        if file.names.is_single() && file.names.tail >= self.moment.upper {
            return Ok(None);
        }
        if let Some(entry) = self.known.and_then(|known| known.borrow().get(&ix).cloned()) {
            return Ok(entry);
        }
        let entry = self.claim(ix)?.map(|claim| claim.entry);
        self.known.inspect(|known| drop(known.borrow_mut().insert(ix, entry.clone())));
        Ok(entry)
    }

    /// Those of `files` that claim `path`.
    fn claiming(&self, path: &RepoPath, files: &[FileIx]) -> Result<Vec<(FileIx, Entry)>> {
        let entries =
            files.iter().filter_map(|&ix| Some(self.entry(ix).transpose()?.map(|entry| (ix, entry))));
        entries.filter(|found| found.as_ref().map_or(true, |(_, entry)| entry.path == *path)).collect()
    }

    /// Of `files`, which have ever claimed `path`, the one with the best claim to it.
    fn best(&self, path: &RepoPath, files: &[FileIx]) -> Result<Option<(FileIx, Entry)>> {
        let find = || {
            let mut claiming = self.claiming(path, files)?;
            if claiming.len() > 1 {
                let claims = claiming.iter().filter_map(|(ix, _)| self.claim(*ix).transpose());
                let best = ogv_reduce::best(&claims.collect::<Result<Vec<_>>>()?).map(|claim| claim.file);
                claiming.retain(|(ix, _)| Some(self.files.get(*ix).id) == best);
            }
            Ok(claiming.pop())
        };
        match files.len() {
            ..=FEW_CLAIMANTS => find(),
            _ => self.view.best_claims.get_or_insert_with(&(path.clone(), self.moment.cut.clone()), find),
        }
    }

    /// The best claim on the first claimed path beneath `directory`.
    fn first_beneath(&self, directory: &RepoPath) -> Result<Option<(FileIx, Entry)>> {
        self.files.beneath(directory).find_map(|(path, files)| self.best(path, files).transpose()).transpose()
    }

    /// The claim that keeps the file out of the tree.
    pub fn rival(&self, ix: FileIx) -> Result<Option<Claim>> {
        if !self.files.get(ix).shared {
            return Ok(None);
        }
        let Some(Entry { path, .. }) = self.entry(ix)? else { return Ok(None) };
        let winner = match self.first_beneath(&path)? {
            None => self.best(&path, self.files.claimants(&path))?,
            beneath => beneath,
        };
        winner.filter(|(winner, _)| *winner != ix).map_or(Ok(None), |(winner, _)| self.claim(winner))
    }

    /// The file's place in the tree.
    pub fn place(&self, ix: FileIx) -> Result<Option<Entry>> {
        Ok(if self.rival(ix)?.is_some() { None } else { self.entry(ix)? })
    }

    /// Of `files`, which have ever claimed `path`, the one that has it in the tree.
    fn holder(&self, path: &RepoPath, files: &[FileIx]) -> Result<Option<(FileIx, Entry)>> {
        match self.best(path, files)? {
            Some((ix, _)) if self.files.get(ix).shared && self.first_beneath(path)?.is_some() => Ok(None),
            best => Ok(best),
        }
    }

    pub fn find(&self, target: &Target) -> Result<FileIx> {
        match target {
            Target::File(id) => {
                self.files.find(*id).map_or_else(|| fail!(NotFound, "there is no file {id}"), Ok)
            }
            Target::Path(path) => match self.holder(path, self.files.claimants(path))? {
                Some((ix, _)) => Ok(ix),
                None if path.0.len() > limits::PATH_BYTES => {
                    fail!(NotFound, "there is no file with a path of {} bytes", path.0.len())
                }
                None if self.first_beneath(path)?.is_none() => {
                    fail!(NotFound, "there is no file {path:?}; `ogv ls` lists what there is")
                }
                None => fail!(NotFound, "{path:?} is a directory; name a file in it"),
            },
        }
    }

    /// The file's path, or the last that it had.
    pub fn last_path(&self, ix: FileIx) -> Result<RepoPath> {
        if let Some(entry) = self.entry(ix)? {
            return Ok(entry.path);
        }
        let (id, chain) = (self.files.track(ix, TrackKind::Name), &self.files.get(ix).names);
        Ok(self.view.reduce_at(id, chain, self.moment)?.track.last_path().unwrap_or_default())
    }

    /// Lists a few paths from `start` on, and says where to go on, unless `prefix` is exhausted.
    fn list_some(
        &self,
        prefix: &[u8],
        start: &[u8],
        recursive: bool,
        items: &mut Vec<Listed>,
    ) -> Result<Option<Vec<u8>>> {
        let reduced = || self.known.map_or(0, |known| known.borrow().len());
        let before = reduced();
        for (seen, (path, files)) in self.files.from(start).enumerate() {
            let Some(rest) = path.0.strip_prefix(prefix) else { break };
            if seen + (reduced() - before) * PATHS_PER_REDUCTION >= PATHS_PER_LOCK {
                return Ok(Some(path.0.to_vec()));
            }
            let Some((ix, entry)) = self.holder(path, files)? else { continue };
            if let Some(slash) = rest.iter().position(|&byte| byte == b'/').filter(|_| !recursive) {
                let directory = RepoPath(path.0.slice(..prefix.len() + slash));
                let next = past_directory(&directory);
                items.push(Listed { path: directory, file: None });
                return Ok(Some(next));
            }
            items.push(Listed { path: entry.path, file: Some((self.files.get(ix).id, entry.mode)) });
        }
        Ok(None)
    }
}

/// The first byte string after all that lie beneath `directory`: `0` follows `/`.
fn past_directory(directory: &RepoPath) -> Vec<u8> {
    [directory.as_bytes(), b"0"].concat()
}

impl View {
    pub(crate) fn with_names<T>(&self, moment: &Moment, ask: impl FnOnce(Names) -> Result<T>) -> Result<T> {
        ask(Names { view: self, files: &self.state()?.files, moment, known: None })
    }

    pub fn resolve(&self, target: &Target, moment: &Moment) -> Result<FileId> {
        self.with_names(moment, |names| Ok(names.files.get(names.find(target)?).id))
    }

    /// The file's path or the last that it had, and whether it has ever claimed one within `scope`.
    pub fn whereabouts(&self, file: FileId, scope: &RepoPath, moment: &Moment) -> Result<(RepoPath, bool)> {
        self.with_names(moment, |names| match names.files.find(file) {
            Some(ix) => {
                Ok((names.last_path(ix)?, names.files.get(ix).paths().any(|path| path.is_within(scope))))
            }
            None => Ok((RepoPath::default(), false)),
        })
    }

    pub fn list(
        &self,
        scope: &RepoPath,
        recursive: bool,
        after: Option<&RepoPath>,
        limit: usize,
        moment: &Moment,
    ) -> Result<Page<Listed>> {
        let (prefix, mut items, known) = (prefix_of(scope), Vec::new(), RefCell::default());
        let mut next = self.with_names(moment, |names| {
            Ok(Some(match after {
                Some(last) if !recursive && names.first_beneath(last)?.is_some() => past_directory(last),
                Some(last) => [last.as_bytes(), &[0]].concat(),
                None => {
                    let itself = names.holder(scope, names.files.claimants(scope))?;
                    let file = itself.map(|(ix, entry)| (names.files.get(ix).id, entry.mode));
                    items.extend(file.map(|file| Listed { path: scope.clone(), file: Some(file) }));
                    Vec::new()
                }
            }))
        })?;
        while let Some(start) = next.filter(|_| items.len() <= limit) {
            let start = start.as_slice().max(&prefix);
            next = self.with_names(moment, |names| {
                Names { known: Some(&known), ..names }.list_some(&prefix, start, recursive, &mut items)
            })?;
        }
        Ok(Page::of(items, limit))
    }
}
