//! Tells a file that a mount hides from one that is deleted or changed.
//!
//! The copy records the [`Volume`] on which it last saw each file. What another volume shows at that path says nothing
//! about the file, so it does not land unless it is named, and a sync leaves it. See `journal/where-a-file-was-seen.md`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileId, Hash, RepoPath, Result};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::index::Updates;
use crate::scan::{Found, Wanted};
use crate::sealed::{seal, unseal};
use crate::stage::Candidate;
use crate::tree::{Local, split};
use crate::volumes::{Place, Volume, Volumes};
use crate::{Home, Skipped, WorkingCopy, linux};

const FILE: &str = "volumes";

const HIDDEN: &str =
    "a mount hides it, as in a sandbox; to land a file as it is here, name that file in `ogv land`";
pub const MOUNTED: &str =
    "a mount hides it or keeps it from being replaced, as in a sandbox; sync outside that";
const UNMOUNTED: &str = "it is as it was before a mount came and went; put it back with `ogv sync --discard PATH`, remove it if it is new, or to land a file as it is here, name that file in `ogv land`";
const CARRIED: &str =
    "it may have been moved to where a mount hides it; land outside the sandbox, or to delete it, name it";

/// Where the files were last seen. The nearest entry at or above a path counts, so a copy with no mounts has none.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen(BTreeMap<RepoPath, Volume>);

impl Seen {
    pub fn read(home: &Home) -> Result<Self> {
        Ok(home.read(FILE)?.as_deref().map(unseal).transpose()?.unwrap_or_default())
    }

    fn place(&self, path: &RepoPath) -> Place {
        let mut top = path.clone();
        while !self.0.is_empty() && !top.0.is_empty() && !self.0.contains_key(&top) {
            top = split(&top).0;
        }
        self.0.get(&top).map_or_else(Place::default, |&volume| Place { top, volume })
    }

    fn on(&self, path: &RepoPath) -> Volume {
        self.place(path).volume
    }

    fn set(&mut self, path: &RepoPath, volume: Volume) {
        self.0.remove(path);
        if self.on(path) != volume {
            self.0.insert(path.clone(), volume);
        }
    }
}

/// What a scan has found, for looking up. A file is old if it was written before the last land or sync.
struct Looks<'a> {
    absent: FxHashSet<&'a RepoPath>,
    /// Of each modified file.
    is_old: FxHashMap<&'a RepoPath, bool>,
    old_and_new: Vec<&'a RepoPath>,
}

impl<'a> Looks<'a> {
    fn of(found: &'a Found, since_ms: u64) -> Self {
        let is_old = |local: &Local| local.stamp.written_ms() < since_ms;
        Self {
            absent: found
                .missing
                .iter()
                .map(|it| &it.0)
                .chain(found.skipped.iter().map(|it| &it.path))
                .collect(),
            is_old: found.modified.iter().map(|it| (&it.0, is_old(&it.2))).collect(),
            old_and_new: found.new.iter().filter(|it| is_old(&it.1)).map(|it| &it.0).collect(),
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
            tops.extend((carried.contains(&top) || self.index.has(&top)?).then_some(top));
        }
        // A new file has an entry of its own if it was found there as a volume came or went.
        let mask_of_new = |path: &RepoPath| match self.seen.0.contains_key(path) {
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
        let masked: FxHashMap<RepoPath, (RepoPath, &str)> = missing
            .chain(found.modified.par_iter().map(|it| (&it.0, mask_of(&it.0))))
            .chain(new)
            .filter_map(|(path, mask)| Some((path.clone(), mask.filter(|_| !is_named.contains(path))?)))
            .collect();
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
        tops.extend(found.mounts.iter().chain(self.seen.0.keys()).cloned().chain([RepoPath::default()]));
        let looks = LazyCell::new(|| Looks::of(found, self.home.cut_shown_at()));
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
                    && !looks.is_old.contains_key(path)
                    && seen.on(path) != volume
                    && is_here(path)
            });
            let lacking = files.keys().filter(|it| looks.is_absent(it) && volumes.place(it).volume == volume);
            // Then it is no mask, but a copy of the directory.
            let is_copy = unchanged.count() >= lacking.count().max(1);
            if !is_copy && volume != Volume::Own {
                continue;
            }
            // What it has from before the last land or sync may be what that has replaced or removed.
            let is_current =
                |path: &RepoPath| is_copy && is_here(path) && looks.is_old.get(path) != Some(&true);
            let now =
                Vec::from_iter(files.keys().map(|it| if is_current(it) { volume } else { seen.on(it) }));
            let left = looks.old_and_new.iter().filter(|it| it.is_within(&top) && seen.on(it) != volume);
            let left = Vec::from_iter(left.map(|&it| (it.clone(), seen.on(it))));
            if is_copy || files.is_empty() {
                seen.set(&top, volume);
                files.keys().zip(now).for_each(|(path, volume)| seen.set(path, volume));
            }
            seen.0.extend(left);
        }
        self.keep_seen(seen)
    }

    /// Call it before the index gets `updates`. A file that is only moved or given another id need not be in sight, and
    /// then stays on the volume that had it.
    pub(crate) fn note_volumes(&mut self, updates: &Updates) -> Result<()> {
        let volumes = Volumes::of(&self.tree);
        let written = updates.par_iter().filter_map(|(path, tracked)| Some((path, tracked.as_ref()?)));
        let written: Vec<_> = written.map(|(path, tracked)| (path, tracked, volumes.place(path))).collect();
        if self.seen.0.is_empty() && written.iter().all(|it| it.2.volume == Volume::Own) {
            return Ok(());
        }
        let before = self.index.get(updates.keys().cloned())?;
        let origins = FxHashMap::from_iter(before.iter().map(|(path, tracked)| (tracked.file, path)));
        let (mut seen, mut unseen) = (self.seen.clone(), Vec::new());
        updates.iter().filter(|it| it.1.is_none()).for_each(|(path, _)| _ = seen.0.remove(path));
        for (path, tracked, Place { top, volume }) in written {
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
