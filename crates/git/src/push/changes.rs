//! Turns the difference between a tree of ogv's and a pushed one into changes to that tree's files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use gix::ObjectId;
use ogv_client::{Change, FromBase, Snapshot, Wish};
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileView, Hash, NoteSet, RepoPath, Result, Wanted, fail};
use ogv_edit::{Sketch, directory_moves, pair_moves};

use super::history::{Base, short};
use super::local::Local;
use crate::lfs;
use crate::source::{Explain, Version};

/// One file, as ogv has it and as it is pushed.
type Pair = (Option<Arc<FileView>>, Option<(Entry, Bytes)>);

/// The trees that a push goes between.
pub struct Trees<'a> {
    pub local: &'a Local,
    pub base: &'a Base,
    /// Reads the tree that the base says that it has.
    pub then: &'a Snapshot,
    pub tip: ObjectId,
}

impl Trees<'_> {
    /// What turns `pushed` into the tip. That is `then` with the pushes that this one goes on from, if there are any.
    pub async fn changes(&self, pushed: Option<&Snapshot>) -> Result<FromBase> {
        let (local, start, mut changes) = (self.local, pushed.unwrap_or(self.then), FromBase::default());
        let mut paths = local.changes(self.base.commit.tree, self.tip)?;
        let mut touched = BTreeSet::new();
        if let Some(pushed) = pushed {
            let (changed, at) =
                (pushed.changed_from(self.then, RepoPath::default()).await?, pushed.branch_at().await?);
            let own = |file| Vec::from_iter(at.branch().edits(file).map(|it| it.id));
            let taken = BTreeSet::from_iter(
                changed.iter().filter(|it| it.before != it.after).flat_map(|it| &it.after).map(|it| &it.path),
            );
            let is_alone =
                self.base.branch.is_none() && at.laid().await?.1.views().all(|it| !it.last_entry.is_note());
            for file in &changed {
                let ends = file.before.iter().chain(&file.after).map(|it| &it.path);
                // Written anew, the lines of a file that is as it was would get another author.
                let is_back = file.before.as_ref().is_some_and(|old| !taken.contains(&old.path))
                    && ends.clone().all(|path| !paths.contains_key(path));
                if is_alone && is_back {
                    changes.given_up.insert(file.file, own(file.file));
                } else {
                    touched.extend(ends.cloned());
                }
            }
        }
        for path in &touched {
            if !paths.contains_key(path) {
                let same = local.file(self.tip, path)?;
                paths.insert(path.clone(), [same.clone(), same]);
            }
        }
        let checked = paths.iter().filter(|(path, [old, _])| old.is_some() || touched.contains(*path));
        let mut views = read(self.then, checked.clone().map(|it| it.0)).await?;
        for (path, [old, _]) in checked {
            let is_same = match (views.get(path), old) {
                (Some(view), Some(old)) => self.is_same(view, old)?,
                (view, old) => view.is_none() && old.is_none(),
            };
            if !is_same {
                fail!(
                    Invalid, "{path:?} is not in {} as ogv has it, as with converted line endings or LFS", short(self.base.commit.id);
                    "change that file in a working copy, with `ogv land`"
                );
            }
        }
        views.retain(|path, _| !touched.contains(path));
        views.extend(read(start, touched.iter()).await?);

        let mut pairs = Vec::new();
        for (path, [_, new]) in paths {
            let new = new.map(|it| local.object(it.blob).map(|bytes| (it.entry, bytes))).transpose()?;
            pairs.push((views.remove(&path), new));
        }
        let pairs = with_moves(pairs);
        let ends = pairs
            .iter()
            .filter_map(|(old, new)| Some([&old.as_ref()?.last_entry.path, &new.as_ref()?.0.path]));
        let moves = Vec::from_iter(ends.filter(|[from, to]| from != to));
        changes.directories = directory_moves(&moves, |from, _| Ok(!local.has_directory(self.tip, from)?))?;
        for pair in pairs {
            add(&mut changes.files, pair)?;
        }
        changes.passed = self.notes_known(start, &changes.files).await?;
        Ok(changes)
    }

    fn is_same(&self, view: &FileView, old: &Version) -> Result<bool> {
        let has_same_bytes = match &view.lines.blob {
            Some(blob) => Hash::of(&self.local.object(old.blob)?) == blob.hash,
            None => {
                let id = gix::objs::compute_hash(old.blob.kind(), gix::objs::Kind::Blob, &view.lines.text);
                id.explain(|| "cannot hash a file".into())? == old.blob
            }
        };
        Ok(has_same_bytes && view.entry.as_ref() == Some(&old.entry))
    }

    /// The cut of an imported commit has people's moves too. Its tree shows that, by a directory that ogv no longer has.
    async fn notes_known(&self, start: &Snapshot, changes: &[Change]) -> Result<NoteSet> {
        let paths = changes.iter().filter_map(|change| match change {
            Change::Create(Entry { path, .. }, _) | Change::To(_, Wish::Move(path)) => Some(path),
            Change::To(view, Wish::Chmod(_)) => Some(&view.last_entry.path),
            _ => None,
        });
        let mut known = Vec::new();
        for note in start.notes_over(paths).await?.iter() {
            if !self.local.has_directory(self.base.commit.tree, &note.from)?
                || self.then.list(note.from.clone(), false).try_next().await.or_else(absent)?.is_some()
            {
                known.push(note.clone());
            }
        }
        Ok(known.into_iter().collect())
    }
}

fn absent<T>(error: ogv_core::Error) -> Result<Option<T>> {
    if matches!(error.code, Code::NotFound | Code::Invalid) { Ok(None) } else { Err(error) }
}

/// The files at those of these paths that have one.
async fn read<'a>(
    tree: &Snapshot,
    paths: impl Iterator<Item = &'a RepoPath> + Clone,
) -> Result<BTreeMap<RepoPath, Arc<FileView>>> {
    let reads = Vec::from_iter(paths.clone().map(|path| (Target::Path(path.clone()), Wanted::default())));
    let mut views = BTreeMap::new();
    for (path, view) in paths.zip(tree.read_each(reads).await?) {
        views.extend(view.map(Some).or_else(absent)?.map(|view| (path.clone(), Arc::new(view))));
    }
    Ok(views)
}

/// Joins each removed file to the new one that it has become, as a working copy does.
fn with_moves(mut pairs: Vec<Pair>) -> Vec<Pair> {
    let (removed, added): (Vec<_>, Vec<_>) = (0..pairs.len())
        .filter(|&at| pairs[at].0.is_some() != pairs[at].1.is_some())
        .partition(|&at| pairs[at].0.is_some());
    if !removed.is_empty() && !added.is_empty() {
        let old = removed.iter().flat_map(|&at| &pairs[at].0).map(|view| match &view.lines.blob {
            Some(blob) => Sketch::of_hash(&view.last_entry.path, blob.hash),
            None => Sketch::new(&view.last_entry.path, &view.lines.text),
        });
        let new =
            added.iter().flat_map(|&at| &pairs[at].1).map(|(entry, bytes)| Sketch::new(&entry.path, bytes));
        for (from, to) in pair_moves(&Vec::from_iter(old), &Vec::from_iter(new), &[]) {
            pairs[added[to]].0 = pairs[removed[from]].0.take();
        }
    }
    pairs
}

fn add(changes: &mut Vec<Change>, (old, new): Pair) -> Result<()> {
    let has = |view: &FileView, bytes: &Bytes| match &view.lines.blob {
        Some(blob) => Hash::of(bytes) == blob.hash,
        None => view.lines.text == bytes,
    };
    if let Some((entry, bytes)) = &new
        && lfs::is_pointer(bytes)
        && !old.as_ref().is_some_and(|old| lfs::is_pointer(&old.lines.text))
    {
        fail!(
            Invalid, "{:?} is a pointer of Git LFS, and a push cannot bring its contents", entry.path;
            "add that file in a working copy, with `ogv land`"
        );
    }
    match (old, new) {
        (Some(view), Some((Entry { path, mode }, bytes))) => {
            let wishes = [
                (!has(&view, &bytes)).then_some(Wish::Write(bytes)),
                (view.last_entry.path != path).then_some(Wish::Move(path)),
                (view.last_entry.mode != mode).then_some(Wish::Chmod(mode)),
            ];
            changes.extend(wishes.into_iter().flatten().map(|wish| Change::To(view.clone(), wish)));
        }
        (Some(view), None) => changes.push(Change::To(view, Wish::Delete)),
        (None, new) => changes.extend(new.map(|(entry, bytes)| Change::Create(entry, bytes))),
    }
    Ok(())
}
