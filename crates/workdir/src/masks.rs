//! Tells a file that a mount hides from one that is deleted or changed.
//!
//! The copy records the [`Volume`] on which it last saw each file. What another volume shows at that path says nothing
//! about the file, so it does not land unless it is named, and a sync leaves it. See `journal/where-a-file-was-seen.md`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use ogv_core::{FileId, Hash, RepoPath, Result};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::index::Updates;
use crate::scan::{Found, Wanted};
use crate::sealed::{seal, unseal};
use crate::stage::Candidate;
use crate::tree::{GITIGNORE, Local, split};
use crate::volumes::{Place, Volume, Volumes};
use crate::{Home, Skipped, WorkingCopy, linux};

const FILE: &str = "volumes";

const HIDDEN: &str =
    "a mount hides it, as in a sandbox; to land a file as it is here, name that file in `ogv land`";
pub const MOUNTED: &str =
    "a mount hides it or keeps it from being replaced, as in a sandbox; sync outside that";
const UNMOUNTED: &str = "it was last seen or deleted on a mount that is gone; to land a file as it is here, name that file in `ogv land`, or give it up with `ogv sync --discard PATH` or `rm`";
const UNRULED: &str = "a mount hides a .gitignore that may ignore it; to land it, name it in `ogv land`";
const CARRIED: &str =
    "it may have been moved to where a mount hides it; land outside the sandbox, or to delete it, name it";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// Where the files were last seen. The nearest entry at or above a path counts, so a copy with no mounts has none.
    volumes: BTreeMap<RepoPath, Volume>,
    /// The paths at which files have ever been seen on a mounted volume.
    tops: BTreeSet<RepoPath>,
    /// The last land or sync of each file within those. Other volumes have not followed.
    changed: BTreeMap<RepoPath, Changed>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Changed {
    at_ms: u64,
    /// The volumes on which the file has been seen since, and which it has left.
    had_by: Vec<Volume>,
}

impl Changed {
    /// Whether a volume was there then, and has never been seen with the change. Its file lacks that, however new its time.
    fn has_passed(&self, volume: Volume) -> bool {
        !self.had_by.contains(&volume) && volume.born_ms() <= self.at_ms
    }
}

impl Seen {
    pub fn read(home: &Home) -> Result<Self> {
        Ok(home.read(FILE)?.as_deref().map(unseal).transpose()?.unwrap_or_default())
    }

    fn place(&self, path: &RepoPath) -> Place {
        let mut top = path.clone();
        while !self.volumes.is_empty() && !top.0.is_empty() && !self.volumes.contains_key(&top) {
            top = split(&top).0;
        }
        self.volumes.get(&top).map_or_else(Place::default, |&volume| Place { top, volume })
    }

    fn on(&self, path: &RepoPath) -> Volume {
        self.place(path).volume
    }

    fn set(&mut self, path: &RepoPath, volume: Volume) {
        self.volumes.remove(path);
        if self.on(path) != volume {
            self.volumes.insert(path.clone(), volume);
        }
    }
}

/// What a scan has found, for looking up. A file is left over if it lacks the last change of its path.
struct Looks<'a> {
    absent: FxHashSet<&'a RepoPath>,
    /// Of each modified file. An empty one may be only the point of a mount, and nothing dates a mode.
    is_left_over: FxHashMap<&'a RepoPath, bool>,
    new_and_left_over: Vec<&'a RepoPath>,
}

impl<'a> Looks<'a> {
    fn of(found: &'a Found, seen: &Seen, volumes: &Volumes) -> Self {
        let is_old = |path, local: &Local| {
            seen.changed.get(path).is_some_and(|it| local.stamp.written_ms() <= it.at_ms)
        };
        let is_passed = |path| {
            let volume = volumes.place(path).volume;
            volume != seen.on(path) && seen.changed.get(path).is_some_and(|it| it.has_passed(volume))
        };
        let modified = found.modified.iter().map(|(path, was, local, hash)| {
            (path, local.stamp.size == 0 || was.hash == *hash || is_old(path, local) || is_passed(path))
        });
        Self {
            absent: found
                .missing
                .iter()
                .map(|it| &it.0)
                .chain(found.skipped.iter().map(|it| &it.path))
                .collect(),
            is_left_over: modified.collect(),
            new_and_left_over: found.new.iter().filter(|it| is_old(&it.0, &it.1)).map(|it| &it.0).collect(),
        }
    }

    fn is_absent(&self, path: &RepoPath) -> bool {
        path.directories().chain([path.clone()]).any(|it| self.absent.contains(&it))
    }
}

impl WorkingCopy {
    /// Why a sync must leave the tracked file at `path` alone, if it must. A discard may put it on the copy's own volume.
    pub(crate) fn hides(&self, volumes: &Volumes, path: &RepoPath, discards: bool) -> Option<&'static str> {
        match volumes.place(path).volume {
            volume if volume == self.seen.on(path) => None,
            Volume::Own => (!discards).then_some(UNMOUNTED),
            Volume::Mounted { .. } => Some(MOUNTED),
        }
    }

    /// Whether a sync must put no file at `path`. A mount in memory that hides no file is still a mask, as
    /// what is written there does not last.
    pub(crate) fn is_masked(&self, volumes: &Volumes, path: &RepoPath) -> Result<bool> {
        let Some(top) = self.unseen_top(volumes, path) else { return Ok(false) };
        let is_lasting = self.tree.directory(&top, false)?.is_some_and(|it| !linux::is_in_memory(it));
        Ok(!is_lasting || self.index.has(&top)?)
    }

    /// The top of the mounted volume that has `path`, unless the files there were seen on it.
    fn unseen_top(&self, volumes: &Volumes, path: &RepoPath) -> Option<RepoPath> {
        let Place { top, volume } = volumes.place(path);
        (volume != Volume::Own && volume != self.seen.on(path)).then_some(top)
    }

    /// Takes out of `found` all that only a mount makes differ, but for the files that are `named`.
    pub(crate) fn pass_over_masks(&self, found: &mut Found, named: &[RepoPath]) -> Result<()> {
        let volumes = Volumes::of(&self.tree);
        let (carried, is_named) = (self.carried_masks(&volumes, found)?, FxHashSet::from_iter(named));
        let names = FxHashSet::from_iter(carried.iter().map(|it| split(it).1));
        let mask_of = |path: &RepoPath| match (volumes.place(path), self.seen.place(path)) {
            (now, seen) if now.volume == seen.volume => None,
            (Place { volume: Volume::Own, .. }, seen) => Some((seen.top, UNMOUNTED)),
            (now, _) => Some((now.top, HIDDEN)),
        };
        let new = || found.new.par_iter().chain(&found.secrets).map(|it| &it.0);
        let mut tops = BTreeSet::new();
        for top in new().filter_map(|path| self.unseen_top(&volumes, path)).collect::<BTreeSet<_>>() {
            let is_mask = carried.contains(&top) || self.index.has(&top)? || self.tree.look(&top)?.is_some();
            tops.extend(is_mask.then_some(top));
        }
        // A new file has an entry of its own if it was found there as a volume came or went.
        let mask_of_new = |path: &RepoPath| match self.seen.volumes.contains_key(path) {
            true => mask_of(path),
            false if tops.is_empty() => None,
            false => {
                self.unseen_top(&volumes, path).filter(|top| tops.contains(top)).map(|top| (top, HIDDEN))
            }
        };
        let new: Vec<_> = new().filter_map(|path| Some((path, Some(mask_of_new(path)?)))).collect();
        let moved_in = FxHashSet::from_iter(new.iter().map(|it| split(it.0).1));
        let missing = found.missing.par_iter().map(|(path, _)| {
            let moved = || moved_in.contains(split(path).1).then(|| path.clone());
            (path, mask_of(path).or_else(|| Some((self.left_behind(path, &names).or_else(moved)?, CARRIED))))
        });
        let mut masked: FxHashMap<RepoPath, (RepoPath, &str)> = missing
            .chain(found.modified.par_iter().map(|it| (&it.0, mask_of(&it.0))))
            .chain(new)
            .filter_map(|(path, mask)| Some((path.clone(), mask.filter(|_| !is_named.contains(path))?)))
            .collect();
        let unread = masked.keys().chain(found.skipped.iter().map(|it| &it.path));
        let unread = unread.filter(|it| split(it).1 == GITIGNORE).cloned();
        let unruled = Vec::from_iter(self.index.get(unread)?.keys().map(|it| split(it).0));
        for (path, _) in found.new.iter().filter(|it| unruled.iter().any(|top| it.0.is_within(top))) {
            if !is_named.contains(path) {
                masked.entry(path.clone()).or_insert((path.clone(), UNRULED));
            }
        }
        if masked.is_empty() {
            return Ok(());
        }
        let missing = found.missing.extract_if(.., |it| masked.contains_key(&it.0));
        let modified = found.modified.extract_if(.., |it| masked.contains_key(&it.0));
        found.masked = missing.chain(modified.map(|it| (it.0, it.1))).collect();
        found.new.retain(|it| !masked.contains_key(&it.0));
        found.secrets.retain(|it| !masked.contains_key(&it.0));
        // Whoever has named a directory in a mask is told of that one.
        let told = masked.iter().map(|(path, (top, reason))| {
            let top = if top.0.is_empty() { path } else { top };
            (named.iter().find(|it| it.is_within(top) && path.is_within(it)).unwrap_or(top), *reason)
        });
        let told = BTreeMap::from_iter(told).into_iter();
        found
            .skipped
            .extend(told.map(|(path, reason)| Skipped { path: path.clone(), reason: reason.into() }));
        found.skipped.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(())
    }

    /// The untracked mounts that a plain `mv` of a directory may have taken along. No mount can be renamed itself, so
    /// they have the names of what is missing.
    fn carried_masks(&self, volumes: &Volumes, found: &Found) -> Result<BTreeSet<RepoPath>> {
        let names = FxHashSet::from_iter(found.missing.iter().flat_map(|it| it.0.0.split(|&it| it == b'/')));
        let files = found.new.iter().chain(&found.secrets).map(|it| &it.0).chain(&found.ignored);
        let others =
            found.new_directories.iter().map(|it| &it.0).chain(found.skipped.iter().map(|it| &it.path));
        let alike = Vec::from_iter(files.chain(others).filter(|it| names.contains(split(it).1)));
        let mounts: Vec<_> = alike.into_par_iter().filter(|it| volumes.place(it).top == **it).collect();
        let mut carried = BTreeSet::new();
        for top in mounts.into_iter().filter(|it| !split(it).0.0.is_empty()) {
            carried.extend((!self.index.has(top)?).then(|| top.clone()));
        }
        Ok(carried)
    }

    /// The missing file, or the directory above it, that has one of these `names` in a directory that is gone.
    fn left_behind(&self, path: &RepoPath, names: &FxHashSet<&[u8]>) -> Option<RepoPath> {
        let mut parts = path.directories().chain([path.clone()]).filter(|it| names.contains(split(it).1));
        parts.find(|it| matches!(self.tree.directory(&split(it).0, false), Ok(None)))
    }

    /// Call it before a sync judges these files. One that is on another volume than before may be there in a copy.
    pub(crate) fn look_at_volumes(&mut self, candidates: &BTreeMap<FileId, Candidate>) -> Result<()> {
        let volumes = Volumes::of(&self.tree);
        let is_unseen = |path: &RepoPath| volumes.place(path).volume != self.seen.on(path);
        let has_unseen = |(_, it): (_, &Candidate)| {
            it.here.iter().map(|here| &here.1).chain(it.entry.iter().map(|it| &it.path)).any(is_unseen)
        };
        if candidates.par_iter().any(has_unseen) { self.scan(&Wanted::default()).map(drop) } else { Ok(()) }
    }

    /// Learns from a scan of everything, of each volume that has come or gone.
    pub(crate) fn adopt_volumes(&mut self, found: &Found) -> Result<()> {
        let (volumes, mut seen) = (Volumes::of(&self.tree), self.seen.clone());
        let differing =
            found.missing.par_iter().map(|it| &it.0).chain(found.modified.par_iter().map(|it| &it.0));
        let mut tops: BTreeSet<_> = differing.map(|path| volumes.place(path).top).collect();
        tops.extend(
            found.mounts.iter().chain(self.seen.volumes.keys()).cloned().chain([RepoPath::default()]),
        );
        let looks = LazyCell::new(|| Looks::of(found, &self.seen, &volumes));
        for top in tops {
            let volume = volumes.place(&top).volume;
            if volume == seen.on(&top) {
                continue;
            }
            let files = self.index.within(&top)?;
            let is_here = |path: &RepoPath| volumes.place(path).volume == volume && !looks.is_absent(path);
            // A mask may well have an empty file.
            let unchanged = files.iter().filter(|(path, tracked)| {
                (tracked.hash != Hash::of(b"") || **path == top)
                    && !looks.is_left_over.contains_key(path)
                    && is_here(path)
            });
            let differs = |path| looks.is_absent(path) || looks.is_left_over.contains_key(path);
            let differing = files.keys().filter(|it| differs(it) && volumes.place(it).volume == volume);
            // Then it is no mask, but a copy of the directory.
            let is_copy = unchanged.count() >= differing.count().max(1);
            if !is_copy && (volume != Volume::Own || files.contains_key(&top)) {
                continue;
            }
            let is_current = |path: &RepoPath| is_here(path) && looks.is_left_over.get(path) != Some(&true);
            let now =
                Vec::from_iter(files.keys().map(|it| if is_current(it) { volume } else { seen.on(it) }));
            let left = looks.new_and_left_over.iter().filter(|it| it.is_within(&top));
            let left = Vec::from_iter(left.map(|&it| (it.clone(), seen.on(it))).filter(|it| it.1 != volume));
            if files.is_empty() || now.contains(&volume) {
                seen.tops.extend((volume != Volume::Own).then(|| top.clone()));
                seen.set(&top, volume);
                for (path, _) in files.keys().zip(&now).filter(|it| *it.1 == volume) {
                    let (former, changed) = (self.seen.on(path), seen.changed.get_mut(path));
                    changed
                        .filter(|it| !it.had_by.contains(&former))
                        .into_iter()
                        .for_each(|it| it.had_by.push(former));
                }
                files.keys().zip(now).for_each(|(path, volume)| seen.set(path, volume));
            }
            seen.volumes.extend(left);
        }
        if seen != self.seen && !self.is_read_only {
            let differing = found.modified.iter().map(|it| &it.0).chain(found.new.iter().map(|it| &it.0));
            self.doubt_lands(&Vec::from_iter(differing.filter(|it| seen.on(it) != self.seen.on(it))))?;
        }
        self.keep_seen(seen)
    }

    /// Call it before the index gets `updates`. A file that is only moved or given another id need not be in sight, and
    /// then stays on the volume that had it.
    pub(crate) fn note_volumes(&mut self, updates: &Updates) -> Result<()> {
        let volumes = Volumes::of(&self.tree);
        let written = updates.par_iter().filter_map(|(path, tracked)| Some((path, tracked.as_ref()?)));
        let written: Vec<_> = written.map(|(path, tracked)| (path, tracked, volumes.place(path))).collect();
        if self.seen.tops.is_empty() && written.iter().all(|it| it.2.volume == Volume::Own) {
            return Ok(());
        }
        let before = self.index.get(updates.keys().cloned())?;
        let origins = FxHashMap::from_iter(before.iter().map(|(path, tracked)| (tracked.file, path)));
        let (mut seen, mut unseen) = (self.seen.clone(), Vec::new());
        updates.iter().filter(|it| it.1.is_none()).for_each(|(path, _)| _ = seen.volumes.remove(path));
        for (path, tracked, Place { top, volume }) in written {
            seen.tops.extend((volume != Volume::Own).then(|| top.clone()));
            let origin = origins.get(&tracked.file).copied().or(before.contains_key(path).then_some(path));
            match origin.map(|it| self.seen.on(it)).filter(|it| *it != volume) {
                Some(former) if self.tree.hash(path)?.is_none_or(|it| it.1 != tracked.hash) => {
                    unseen.push((path, former));
                }
                _ if seen.on(path) == volume => {}
                _ if volume != Volume::Own && !self.index.has(&top)? => seen.set(&top, volume),
                _ => seen.set(path, volume),
            }
        }
        unseen.into_iter().for_each(|(path, former)| seen.set(path, former));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        for (path, tracked) in updates {
            if tracked.map(|it| it.hash) != before.get(path).map(|it| it.hash)
                && seen.tops.iter().any(|top| path.is_within(top))
            {
                seen.changed.insert(path.clone(), Changed { at_ms: now, had_by: Vec::new() });
            }
        }
        self.keep_seen(seen)
    }

    fn keep_seen(&mut self, seen: Seen) -> Result<()> {
        if seen != self.seen && !self.is_read_only {
            self.home.write(FILE, &seal(&seen))?;
        }
        self.seen = seen;
        Ok(())
    }
}
