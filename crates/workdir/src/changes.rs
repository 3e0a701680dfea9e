//! What differs from what the working copy last saw.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, Hash, Mode, RepoPath, Result, limits};
use ogv_edit::{Sketch, pair_moves};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ignores::Ignores;
use crate::index::Tracked;
use crate::scan::{Found, Scan, Wanted};
use crate::stamp::DiskTime;
use crate::tree::{Local, Tree, split};
use crate::withheld::Withheld;
use crate::{IN_FLIGHT, Skipped, WorkingCopy, renames};

/// Past this many missing or new files, only those that kept their name are compared for likeness.
const MOST_COMPARED: usize = 1000;

/// One file, before and after. At least one of the two is there.
#[derive(Clone, Debug)]
pub struct Change {
    pub was: Option<Was>,
    pub now: Option<Now>,
}

#[derive(Clone, Debug)]
pub struct Was {
    pub entry: Entry,
    /// Where the index has it, which differs after `ogv mv`.
    pub(crate) place: RepoPath,
    pub(crate) tracked: Tracked,
}

#[derive(Clone, Debug)]
pub struct Now {
    pub entry: Entry,
    pub size: u64,
    /// `None` for a new file that there was no need to read.
    pub(crate) hash: Option<Hash>,
}

#[derive(Default)]
pub struct Changes {
    /// By path.
    pub files: Vec<Change>,
    pub skipped: Vec<Skipped>,
    /// What was asked for. Empty for everything.
    scopes: Vec<RepoPath>,
}

impl Change {
    /// Where the file is, or was if it is deleted.
    pub fn path(&self) -> &RepoPath {
        &self.entries().next().expect("a change has a file").path
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.now.iter().map(|now| &now.entry).chain(self.was.iter().map(|was| &was.entry))
    }

    pub fn changes_bytes(&self) -> bool {
        self.was.as_ref().map(|was| was.tracked.hash) != self.now.as_ref().and_then(|now| now.hash)
            || self.was.is_none()
    }

    /// A file above a scope counts, since it may be what the scope's directory replaces.
    fn is_within(&self, scopes: &[RepoPath]) -> bool {
        let meets =
            |path: &RepoPath| scopes.iter().any(|scope| path.is_within(scope) || scope.is_within(path));
        scopes.is_empty() || self.entries().any(|entry| meets(&entry.path))
    }
}

impl Now {
    fn new(path: RepoPath, local: Local, hash: Option<Hash>) -> Self {
        Self { entry: Entry { path, mode: local.mode }, size: local.stamp.size, hash }
    }
}

impl Changes {
    /// The indexes of the deleted files, and of the new ones.
    fn unpaired(&self) -> (Vec<usize>, Vec<usize>) {
        let unpaired = (0..self.files.len()).filter(|&at| self.files[at].entries().count() == 1);
        unpaired.partition(|&at| self.files[at].was.is_some())
    }

    /// Whether a plain `mv` could be among them. If so, call [`WorkingCopy::find_moves`].
    pub fn may_hide_moves(&self) -> bool {
        let (deleted, new) = self.unpaired();
        !deleted.is_empty() && !new.is_empty()
    }

    fn pair(&mut self, tree: &Tree, pairs: impl IntoIterator<Item = (usize, usize)>) {
        for (deleted, new) in pairs {
            let was = self.files[deleted].was.take();
            if let (Some(was), Some(now)) = (&was, &mut self.files[new].now) {
                now.entry.mode = tree.mode(now.entry.mode, was.entry.mode);
            }
            self.files[new].was = was;
        }
        self.files.retain(|change| change.entries().count() > 0);
    }

    /// Those that were asked for. A move counts if either of its ends does.
    pub fn chosen(mut self) -> Self {
        self.files.retain(|change| change.is_within(&self.scopes));
        let wanted = |path: &RepoPath| self.scopes.iter().any(|scope| path.is_within(scope));
        self.skipped.retain(|skipped| self.scopes.is_empty() || wanted(&skipped.path));
        self
    }
}

impl WorkingCopy {
    /// Every change within `scopes`, or with none, everywhere. It needs no server. It may hold others
    /// that could be the far end of a move, until [`Changes::chosen`] is called.
    pub fn changes(&mut self, scopes: &[RepoPath]) -> Result<Changes> {
        self.changes_taking(scopes, false)
    }

    /// With `even_ignored`, ignore rules hide nothing within `scopes`.
    pub(crate) fn changes_taking(&mut self, scopes: &[RepoPath], even_ignored: bool) -> Result<Changes> {
        let wanted = Wanted { scopes, named: scopes, even_ignored, withheld: Withheld::read(&self.home)? };
        let mut found = self.scan(&wanted)?;
        let moved =
            self.state.apart.values().filter_map(|apart| apart.place.clone().zip(apart.moved_from.clone()));
        let moved: BTreeMap<RepoPath, RepoPath> = moved.collect();
        if !(scopes.is_empty() || found.missing.is_empty() && found.new.is_empty() && moved.is_empty()) {
            found = self.scan(&Wanted { scopes: &[], ..wanted })?;
        }
        let was = |place: &RepoPath, tracked: Tracked| {
            let entry = Entry { path: moved.get(place).unwrap_or(place).clone(), mode: tracked.mode };
            Some(Was { entry, place: place.clone(), tracked })
        };
        let mut files = Vec::new();
        let mut only_moved = self.index.get(moved.keys().cloned())?;
        for (path, tracked, local, hash) in found.modified {
            only_moved.remove(&path);
            files.push(Change { was: was(&path, tracked), now: Some(Now::new(path, local, Some(hash))) });
        }
        for (path, tracked) in found.missing {
            only_moved.remove(&path);
            files.push(Change { was: was(&path, tracked), now: None });
        }
        for (path, tracked) in only_moved {
            let local = self.tree.look(&path)?.map(|local| Local { mode: tracked.mode, ..local });
            let now = local.map(|local| Now::new(path.clone(), local, Some(tracked.hash)));
            files.push(Change { was: was(&path, tracked), now });
        }
        let new = found.new.into_iter().map(|(path, local)| Now::new(path, local, None));
        files.extend(new.map(|now| Change { was: None, now: Some(now) }));
        files.par_sort_by(|a, b| a.path().cmp(b.path()));
        let mut changes = Changes { files, skipped: found.skipped, scopes: scopes.to_vec() };
        if changes.may_hide_moves() {
            self.pair_identical(&mut changes)?;
        }
        // A file that was moved away and then back.
        let entries =
            |change: &Change| change.was.as_ref().zip(change.now.as_ref()).map(|(a, b)| a.entry == b.entry);
        changes.files.retain(|change| change.changes_bytes() || entries(change) != Some(true));
        Ok(changes)
    }

    pub(crate) fn scan(&mut self, wanted: &Wanted) -> Result<Found> {
        let index = (&self.index, DiskTime::now(&self.lock)?);
        let root = self.tree.directory(&RepoPath::default(), false)?;
        let ignores = Ignores::root(&self.tree, &self.state.outer_ignores, self.users_ignore_file);
        let found = Scan::run(root, &ignores, index, wanted)?;
        if !found.refreshed.is_empty() {
            // It only saves time, so a full disk need not stop the command.
            self.index.refresh(&found.refreshed).ok();
        }
        Ok(found)
    }

    fn pair_identical(&self, changes: &mut Changes) -> Result<()> {
        changes.files.par_iter_mut().filter(|change| change.was.is_none()).try_for_each(|change| {
            let hashed = self.tree.hash(change.path())?;
            change.now.iter_mut().for_each(|now| now.hash = hashed.map(|(_, hash)| hash));
            Result::<()>::Ok(())
        })?;
        let (deleted, new) = changes.unpaired();
        let hashed = |at: &usize| {
            let change = &changes.files[*at];
            let hash = change.was.as_ref().map(|was| was.tracked.hash).or_else(|| change.now.as_ref()?.hash);
            (change.path(), hash.unwrap_or_default())
        };
        let [old, now] = [&deleted, &new].map(|side| Vec::from_iter(side.iter().map(hashed)));
        let pairs = renames::identical(&old, &now);
        changes.pair(&self.tree, pairs.into_iter().map(|(from, to)| (deleted[from], new[to])));
        Ok(())
    }

    /// Pairs deleted files with new ones that are much alike, for which it fetches the deleted ones.
    pub async fn find_moves(&self, client: &Client, changes: &mut Changes) -> Result<()> {
        if !changes.may_hide_moves() {
            return Ok(());
        }
        let (mut deleted, mut new) = changes.unpaired();
        let files = &changes.files;
        let is_text = |at: &usize| {
            let small = files[*at].now.as_ref().is_none_or(|now| now.size <= limits::TEXT_FILE_BYTES as u64);
            small && files[*at].entries().all(|entry| entry.mode != Mode::Symlink)
        };
        let name = |at: &usize| split(files[*at].path()).1;
        let [old_names, new_names] = [&deleted, &new].map(|side| FxHashSet::from_iter(side.iter().map(name)));
        for (side, others) in [(&mut deleted, new_names), (&mut new, old_names)] {
            let few = side.len() <= MOST_COMPARED;
            side.retain(|at| is_text(at) && (few || others.contains(name(at))));
        }
        let bases = self.bases(client, deleted.iter().filter_map(|&at| files[at].was.as_ref())).await?;
        let removed = deleted.par_iter().zip(bases).filter_map(|(&at, base)| match base {
            Content::Text(text) if !text.is_empty() => Some((at, Sketch::new(files[at].path(), &text))),
            _ => None,
        });
        let (deleted, removed): (Vec<usize>, Vec<Sketch>) = removed.unzip();
        let sketch = |path| Ok(Sketch::new(path, &self.tree.read(path)?.unwrap_or_default()));
        let added: Vec<Sketch> = new.par_iter().map(|&at| sketch(files[at].path())).collect::<Result<_>>()?;
        changes.pair(
            &self.tree,
            pair_moves(&removed, &added).into_iter().map(|(from, to)| (deleted[from], new[to])),
        );
        Ok(())
    }

    /// Each file as it was last seen or landed.
    pub async fn bases(
        &self,
        client: &Client,
        files: impl IntoIterator<Item = &Was>,
    ) -> Result<Vec<Content>> {
        let files = Vec::from_iter(files.into_iter().map(|was| was.tracked.file));
        let mut by_token = FxHashMap::<_, Vec<FileId>>::default();
        for &file in &files {
            let token = self.state.seen(file).filter(|_| self.state.ahead(file).is_empty());
            by_token.entry(token).or_default().push(file);
        }
        let ahead = stream::iter(by_token.remove(&None).unwrap_or_default()).map(|file| async move {
            let lines = self.lineage(client, file, true).await?.view(&mut BTreeSet::new())?.lines;
            Result::<_>::Ok((file, lines.blob.map_or(Content::Text(lines.text), Content::Blob)))
        });
        let mut bases: FxHashMap<FileId, Content> = ahead.buffer_unordered(IN_FLIGHT).try_collect().await?;
        for (token, ids) in by_token.into_iter().filter_map(|(token, ids)| Some((token?, ids))) {
            let contents = client.at(token.clone()).contents(&ids).await?;
            bases.extend(ids.into_iter().zip(contents));
        }
        Ok(files.iter().map(|file| bases[file].clone()).collect())
    }

    /// The bytes of a changed file, or `None` if it is too large to compare by lines.
    pub fn text(&self, now: &Now) -> Result<Option<Bytes>> {
        if now.size > limits::TEXT_FILE_BYTES as u64 {
            return Ok(None);
        }
        Ok(self.tree.read(&now.entry.path)?.map(Bytes::from))
    }

    /// Refuses a path that names nothing here, as it is more likely a slip than a wish to do nothing.
    pub fn check_known(&self, paths: &[RepoPath]) -> Result<()> {
        let moved =
            BTreeSet::from_iter(self.state.apart.values().filter_map(|apart| apart.moved_from.as_ref()));
        for path in paths {
            let on_disk = self.tree.look(path)?.is_some() || self.tree.directory(path, false)?.is_some();
            if !on_disk
                && self.index.within(path)?.is_empty()
                && !moved.iter().any(|from| from.is_within(path))
            {
                ogv_core::fail!(NotFound, "there is no {path:?} in this working copy; check its spelling");
            }
        }
        Ok(())
    }
}

pub fn hash_of(content: &Content) -> Hash {
    match content {
        Content::Text(text) => Hash::of(text),
        Content::Blob(blob) => blob.hash,
    }
}
