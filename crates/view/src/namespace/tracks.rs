//! Name tracks at any cut. A long one is kept and moved on, so that a question about it costs what is new, and not a replay
//! from its checkpoint.

use std::hash::Hash;
use std::sync::{Arc, Weak};

use ogv_core::{Cut, Result, TrackKind};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use crate::chain::{Chains, Reduced};
use crate::files::{File, Files};
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// One with fewer patches is as quickly reduced again.
const KEPT_PATCHES: u32 = 2;
/// For a cut that is more links back, it is not worth bringing a track up to date.
const NEAR_LINKS: usize = 256;
/// Tracks at past cuts get this part of the memory. They come and go, and must not push out the others.
const PAST_SHARE: u64 = 5;
/// One that was rewound shares all but about this part of itself with the newest.
const UNSHARED: u64 = 4;
/// One loan is remembered for so many bytes of the memory.
const BYTES_PER_LOAN: u64 = 4096;

/// With its weight.
type Kept = (Arc<Reduced>, u64);

#[derive(Clone)]
struct ByWeight;

impl<K> Weighter<K, Kept> for ByWeight {
    fn weight(&self, _: &K, kept: &Kept) -> u64 {
        kept.1
    }
}

/// It has one lock, since a cache in parts would drop some of a directory's tracks while it still had room.
fn new_cache<K: Hash + Eq>(bytes: u64) -> Mutex<Cache<K, Kept, ByWeight>> {
    Mutex::new(Cache::with_weighter((bytes / 16_384).max(64) as usize, bytes, ByWeight))
}

fn is_long(Reduced { progress, .. }: &Reduced) -> bool {
    progress.head != 0 || progress.patches >= KEPT_PATCHES
}

fn weight(reduced: &Reduced) -> u64 {
    (size_of::<Reduced>() + reduced.track.weight()) as u64
}

pub struct NameTracks {
    files: Arc<Files>,
    chains: Arc<Chains>,
    /// Each has every link up to its last.
    newest: Mutex<Cache<FileIx, Kept, ByWeight>>,
    past: Mutex<Cache<(FileIx, Arc<Cut>), Kept, ByWeight>>,
    /// Those of the files that are in memory anyway.
    lent: quick_cache::sync::Cache<FileIx, Weak<Reduced>>,
}

impl NameTracks {
    pub fn new(files: Arc<Files>, chains: Arc<Chains>, bytes: u64) -> Self {
        let (newest, past) = (new_cache(bytes - bytes / PAST_SHARE), new_cache(bytes / PAST_SHARE));
        let lent = quick_cache::sync::Cache::new((bytes / BYTES_PER_LOAN).max(64) as usize);
        Self { files, chains, newest, past, lent }
    }

    /// Offers a track that has every link up to its last, for as long as its owner keeps it. That spares a second copy.
    pub fn lend(&self, names: &Arc<Reduced>) {
        let (ix, loan) = (names.progress.id.ix, Arc::downgrade(names));
        if is_long(names) && !self.lent.peek(&ix).is_some_and(|known| known.ptr_eq(&loan)) {
            self.lent.insert(ix, loan);
        }
    }

    /// It is only for reading.
    pub fn at(&self, ix: FileIx, snapshot: &Snapshot) -> Result<Arc<Reduced>> {
        let (file, key) = (self.files.get(ix), (ix, snapshot.cut.clone()));
        let id = file.track(ix, TrackKind::Name);
        let replay = || self.chains.reduce_at(id, &file.names, snapshot).map(Arc::new);
        if !file.has_more_names {
            return replay();
        }
        if let Some((known, _)) = self.past.lock().get(&key) {
            return Ok(known.clone());
        }
        let mut then = None;
        if self.chains.links_after(id, file.names, snapshot.lower).nth(NEAR_LINKS).is_none() {
            let newest = self.newest(ix, &file)?;
            then = self.chains.rewind(&newest, snapshot)?;
            if then.as_ref().is_some_and(|then| Arc::ptr_eq(then, &newest)) {
                return Ok(newest);
            }
        }
        let part = if then.is_some() { UNSHARED } else { 1 };
        let then = then.map_or_else(replay, Ok)?;
        if is_long(&then) {
            self.past.lock().insert(key, (then.clone(), weight(&then) / part));
        }
        Ok(then)
    }

    /// With at least the links of `file`.
    fn newest(&self, ix: FileIx, file: &File) -> Result<Arc<Reduced>> {
        let (chain, kept) = (&file.names, self.newest.lock().get(&ix).map(|it| it.0.clone()));
        // One that has not grown from the last checkpoint holds on to what that has put away.
        let kept = kept.filter(|it| it.progress.head >= chain.head);
        let lent = self.lent.get(&ix).and_then(|it| it.upgrade());
        let newest = match kept.into_iter().chain(lent).max_by_key(|it| it.progress.through) {
            Some(kept) if kept.progress.through >= chain.tail => return Ok(kept),
            Some(kept) => {
                let mut reduced = Reduced::clone(&kept);
                self.chains.advance(&mut reduced, chain.tail, &mut None).map(|()| reduced)?
            }
            None => self.chains.reduce(file.track(ix, TrackKind::Name), chain, chain.tail)?,
        };
        if self.chains.checkpoint_is_due(&newest.progress) {
            self.checkpoint(newest.clone())?;
        }
        let newest = Arc::new(newest);
        if is_long(&newest) {
            self.newest.lock().insert(ix, (newest.clone(), weight(&newest)));
        }
        Ok(newest)
    }

    /// Saves one that has every link up to its last, if that is due.
    pub fn checkpoint(&self, mut names: Reduced) -> Result<()> {
        if self.chains.checkpoint_is_due(&names.progress) {
            let chain = self.files.get(names.progress.id.ix).names;
            self.chains.prepare_track(&mut names, &chain)?.and_then(|prepared| self.files.install(prepared));
        }
        Ok(())
    }
}
