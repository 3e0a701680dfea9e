//! The files of this view's shards, reduced, at any cut. Each is reduced under its own lock, so none holds up another.

mod cache;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cache::{Cache, Cached, Loaded};
use ogv_core::{Result, TrackKind};
use ogv_reduce::{Archive, FileState, PathClaim, Track};
use parking_lot::MutexGuard;

use crate::chain::{Chain, Chains, Changes, LogArchive, Reduced};
use crate::files::{File, Files};
use crate::namespace::Namespace;
use crate::storage::FileIx;
use crate::timeline::{Snapshot, Timeline};

/// What a quick look will wait for.
const QUICK_WAIT: Duration = Duration::from_micros(300);

/// How much work a read may do on the caller's thread.
#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// Give up, with `None`, rather than hold up the other requests on this thread.
    Quick,
    Full,
}

/// A file at some cut. It holds no lock.
pub struct Seen<'a> {
    pub snapshot: Snapshot,
    pub rival: Option<PathClaim>,
    names: (Arc<Reduced>, LogArchive<'a>),
    content: (Arc<Reduced>, LogArchive<'a>),
}

impl Seen<'_> {
    pub fn state(&self) -> FileState<'_> {
        let ((names, names_archive), (content, content_archive)) = (&self.names, &self.content);
        FileState {
            names: &names.track,
            content: &content.track,
            rival: self.rival.as_ref(),
            names_archive,
            content_archive,
        }
    }

    pub fn track(&self, kind: TrackKind) -> (&Track, &dyn Archive) {
        let (reduced, archive) = if kind == TrackKind::Name { &self.names } else { &self.content };
        (&reduced.track, archive)
    }
}

pub struct Contents {
    files: Arc<Files>,
    timeline: Arc<Timeline>,
    chains: Arc<Chains>,
    namespace: Arc<Namespace>,
    cache: Cache,
}

impl Contents {
    pub fn new(
        files: Arc<Files>,
        timeline: Arc<Timeline>,
        chains: Arc<Chains>,
        namespace: Arc<Namespace>,
        bytes: u64,
    ) -> Self {
        Self { files, timeline, chains, namespace, cache: cache::new_cache(bytes) }
    }

    /// How many files are in memory, and their weight.
    pub fn load(&self) -> (usize, u64) {
        (self.cache.len(), self.cache.weight())
    }

    pub fn is_loaded(&self, ix: FileIx) -> bool {
        self.cache.peek(&ix).is_some_and(|cached| cached.weight > 0)
    }

    pub fn forget(&self, ix: FileIx) {
        self.cache.remove(&ix);
    }

    fn cached(&self, ix: FileIx) -> Cached {
        let Ok(cached) = self.cache.get_or_insert_with(&ix, || Ok::<_, Infallible>(Cached::default()));
        cached
    }

    /// A file at `snapshot`, or else as it is now. It stays in memory.
    pub fn read(&self, ix: FileIx, snapshot: Option<&Snapshot>, effort: Effort) -> Result<Option<Seen<'_>>> {
        let cached = self.cached(ix);
        let loaded = match effort {
            Effort::Quick => cached.loaded.try_lock_for(QUICK_WAIT),
            Effort::Full => Some(cached.loaded.lock()),
        };
        let Some(loaded) = loaded else { return Ok(None) };
        // The cut is chosen with the file locked, so no other reader has taken it further.
        let (file, now) = self.now(ix);
        let snapshot = snapshot.cloned().unwrap_or(now);
        let is_quick =
            file.tick() <= snapshot.lower && (loaded.is_some() || file.content.tick == file.names.tick);
        if effort == Effort::Quick && !is_quick {
            return Ok(None);
        }
        self.see(&cached, loaded, (ix, file), snapshot).map(Some)
    }

    /// A file, which is not added to the cache, as suits a sweep over many.
    pub fn visit(&self, ix: FileIx, snapshot: &Snapshot) -> Result<Seen<'_>> {
        let cached = self.cache.peek(&ix).unwrap_or_default();
        let loaded = cached.loaded.lock();
        self.see(&cached, loaded, (ix, self.files.get(ix)), snapshot.clone())
    }

    /// A file as it is now, and what has happened in its conflicts since the last call.
    pub fn take_changes(&self, ix: FileIx) -> Result<(Seen<'_>, Changes)> {
        let cached = self.cached(ix);
        let mut loaded = cached.loaded.lock();
        let (file, now) = self.now(ix);
        let changes = self.catch_up(&mut loaded, ix, &file)?.changes.replace(Vec::new());
        Ok((self.see(&cached, loaded, (ix, file), now)?, changes))
    }

    /// A file, and the cut that it has all its links in.
    pub fn now(&self, ix: FileIx) -> (File, Snapshot) {
        let table = self.files.read();
        (*table.get(ix), self.timeline.now())
    }

    /// `file` must have been taken with `loaded` locked.
    fn see(
        &self,
        cached: &Cached,
        mut loaded: MutexGuard<Option<Loaded>>,
        (ix, file): (FileIx, File),
        snapshot: Snapshot,
    ) -> Result<Seen<'_>> {
        let (chains, kinds) = (&self.chains, [TrackKind::Name, TrackKind::Content]);
        let is_whole = |kind| chains.is_whole_at(file.track(ix, kind), file.chain(kind), &snapshot);
        let is_whole = is_whole(kinds[0])? && is_whole(kinds[1])?;
        let tracks = if is_whole || loaded.is_some() {
            let current = self.catch_up(&mut loaded, ix, &file)?;
            self.reweigh(ix, cached, current);
            let tracks = [current.names.clone(), current.content.clone()];
            drop(loaded);
            tracks.map(|now| {
                if is_whole {
                    Ok(now)
                } else {
                    chains.rewind(now.clone(), file.chain(now.id.kind), &snapshot)
                }
            })
        } else {
            drop(loaded);
            kinds
                .map(|kind| chains.reduce_at(file.track(ix, kind), file.chain(kind), &snapshot).map(Arc::new))
        };
        let [names, content] = tracks.map(|reduced| reduced.map(|it| (it.clone(), chains.archive(&it))));
        Ok(Seen { rival: self.namespace.rival(ix, &snapshot)?, snapshot, names: names?, content: content? })
    }

    /// Brings `loaded` to the ends of the chains of `file`.
    fn catch_up<'a>(
        &self,
        loaded: &'a mut Option<Loaded>,
        ix: FileIx,
        file: &File,
    ) -> Result<&'a mut Loaded> {
        if let Some(old) = loaded {
            self.move_on(old, file).inspect_err(|_| *loaded = None)?;
        } else {
            let reduce = |kind| self.chains.reduce(file.track(ix, kind), file.chain(kind)).map(Arc::new);
            let (names, content) = (reduce(TrackKind::Name)?, reduce(TrackKind::Content)?);
            *loaded = Some(Loaded { names, content, spare: None, changes: None });
        }
        Ok(loaded.as_mut().expect("it was just loaded"))
    }

    fn move_on(&self, loaded: &mut Loaded, file: &File) -> Result<()> {
        if loaded.content.through != file.content.tail {
            let reached = loaded.content.chain();
            loaded.step_around_readers();
            self.chains.update(&mut loaded.content, &reached, &mut None)?;
        }
        self.chains.update(&mut loaded.names, &file.names, &mut loaded.changes)?;
        self.chains.update(&mut loaded.content, &file.content, &mut loaded.changes)
    }

    fn reweigh(&self, ix: FileIx, cached: &Cached, loaded: &Loaded) {
        let weight = loaded.weight();
        if weight.abs_diff(cached.weight) > cached.weight / 8 {
            self.cache.replace(ix, Cached { loaded: cached.loaded.clone(), weight }, true).ok();
        }
    }

    /// Saves a checkpoint of each of the file's tracks that is in memory and due one. It works on a copy, as a busy
    /// file's takes tens of milliseconds.
    pub fn checkpoint(&self, ix: FileIx) -> Result<()> {
        let Some(cached) = self.cache.peek(&ix) else { return Ok(()) };
        let tracks = cached.loaded.lock().as_ref().map(|it| [&it.names, &it.content].map(|it| self.due(it)));
        for reduced in tracks.into_iter().flatten().flatten() {
            let prepared = self.chains.prepare_checkpoint(Arc::unwrap_or_clone(reduced));
            let mut loaded = cached.loaded.lock();
            if let Some((reduced, current)) = self.files.install(prepared).zip(loaded.as_mut()) {
                current.spare = None;
                let track = if reduced.id.kind == TrackKind::Name {
                    &mut current.names
                } else {
                    &mut current.content
                };
                // What has come meanwhile is among the changes already.
                let (reached, mut saved) = (Chain { head: reduced.head, ..track.chain() }, Arc::new(reduced));
                if saved.through <= reached.tail {
                    self.chains.update(&mut saved, &reached, &mut None)?;
                    *track = saved;
                }
                self.reweigh(ix, &cached, current);
            }
        }
        Ok(())
    }

    fn due(&self, reduced: &Arc<Reduced>) -> Option<Arc<Reduced>> {
        self.chains.checkpoint_is_due(reduced).then(|| reduced.clone())
    }
}
