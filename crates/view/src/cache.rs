//! Reduced files in memory, each under its own lock.

use std::convert::Infallible;
use std::sync::Arc;

use ogv_core::Result;
use ogv_core::api::Target;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::View;
use crate::chain::{Chain, Reduced, TrackId};
use crate::files::FileIx;
use crate::read::Snapshot;

/// A spare state that is further behind than this many patches is not worth catching up.
const SPARE_PATCHES: u32 = 256;
/// Copying a content of this weight takes as long as adding some tens of patches.
const LARGE: usize = 256 << 10;

/// Both tracks of a file, reduced up to some link of their chains. A reader takes a share of each and lets
/// go of the lock; whoever then moves a track on copies it first.
pub struct Loaded {
    pub names: Arc<Reduced>,
    pub content: Arc<Reduced>,
    /// A large content as it was when a reader last had it in use. See [`Loaded::step_around_readers`].
    spare: Option<Arc<Reduced>>,
}

impl Loaded {
    /// Forgets a spare state that has not been used since the log ended at `offset`.
    pub fn forget_before(&mut self, offset: u64) {
        self.spare.take_if(|spare| spare.through < offset);
    }

    /// A content that is being read cannot move on. Two that take turns, each adding every patch, cost less
    /// than a copy each time.
    fn step_around_readers(&mut self) {
        let content = &mut self.content;
        if Arc::strong_count(content) > 1 && content.track.weight() >= LARGE {
            let is_near = |spare: &Arc<Reduced>| content.added.wrapping_sub(spare.added) < SPARE_PATCHES;
            let free = self.spare.take().filter(|it| Arc::strong_count(it) == 1 && it.head == content.head);
            let next = free.filter(is_near).unwrap_or_else(|| content.clone());
            self.spare = Some(std::mem::replace(content, next));
        }
    }

    fn weight(&self) -> usize {
        let tracks = [&self.names, &self.content].into_iter().chain(&self.spare);
        tracks.map(|reduced| size_of::<Reduced>() + reduced.track.weight()).sum()
    }
}

#[derive(Clone, Default)]
pub struct Cached {
    pub loaded: Arc<Mutex<Option<Loaded>>>,
    weight: u64,
}

#[derive(Clone)]
pub struct ByWeight;

impl Weighter<FileIx, Cached> for ByWeight {
    fn weight(&self, _: &FileIx, cached: &Cached) -> u64 {
        cached.weight + size_of::<Loaded>() as u64
    }
}

pub type Cache = quick_cache::sync::Cache<FileIx, Cached, ByWeight, FxBuildHasher>;

pub fn new_cache(bytes: u64) -> Cache {
    let mut options = OptionsBuilder::new();
    options.shards(8).weight_capacity(bytes).estimated_items_capacity((bytes / 16_384).max(64) as usize);
    Cache::with_options(
        options.build().expect("both capacities are set"),
        ByWeight,
        FxBuildHasher,
        DefaultLifecycle::default(),
    )
}

impl View {
    /// Whether a read of `target` would have to load it from the log.
    pub fn is_cold(&self, target: &Target) -> bool {
        let Ok(ix) = self.now().and_then(|now| self.find_served(target, &now)) else { return false };
        self.cache.peek(&ix).is_none_or(|cached| cached.weight == 0)
    }

    pub(crate) fn cached(&self, ix: FileIx) -> Cached {
        let Ok(cached) = self.cache.get_or_insert_with(&ix, || Ok::<_, Infallible>(Cached::default()));
        cached
    }

    /// Brings `loaded` to the ends of the chains in `snapshot`, which must have been taken with it locked.
    pub(crate) fn catch_up<'a>(
        &self,
        loaded: &'a mut Option<Loaded>,
        snapshot: &Snapshot,
    ) -> Result<&'a mut Loaded> {
        let (names, content) = (&snapshot.names, &snapshot.content);
        let update = |reduced, (id, chain): &(TrackId, Chain)| self.update(reduced, *id, chain);
        if let Some(old) = loaded {
            if old.content.through != content.1.tail {
                old.step_around_readers();
            }
            let updated = update(&mut old.names, names).and_then(|()| update(&mut old.content, content));
            updated.inspect_err(|_| *loaded = None)?;
        } else {
            let (names, content) = (self.reduce(names.0, &names.1)?, self.reduce(content.0, &content.1)?);
            *loaded = Some(Loaded { names: names.into(), content: content.into(), spare: None });
        }
        Ok(loaded.as_mut().expect("it was just loaded"))
    }

    pub(crate) fn reweigh(&self, ix: FileIx, cached: &Cached, loaded: &Loaded) {
        let weight = loaded.weight() as u64;
        if weight.abs_diff(cached.weight) > cached.weight / 8 {
            self.cache.replace(ix, Cached { loaded: cached.loaded.clone(), weight }, true).ok();
        }
    }
}
