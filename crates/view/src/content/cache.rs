//! Files in memory: an image of each that was used lately, under its own lock, and the tracks of the few that needed one.

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::chain::{Changes, Imaged, Reduced};
use crate::storage::FileIx;

/// A spare track that is further behind than this many patches is not worth catching up.
const SPARE_PATCHES: u32 = 256;
/// Copying a track of this weight takes as long as adding some tens of patches.
const LARGE: usize = 256 << 10;
/// What an entry of the cache takes besides its value.
const OVERHEAD: usize = 96;

/// A file, up to some link of its chains.
pub struct Loaded {
    /// A reader takes a share and lets go of the lock. Whoever then moves it on copies it first.
    pub names: Arc<Reduced>,
    pub content: Imaged,
    /// Since the index of conflicts last took them.
    pub changes: Changes,
    /// Whether the content has needed its track since then.
    pub was_contested: bool,
}

impl Loaded {
    pub fn weight(&self) -> u64 {
        (size_of::<Self>() + size_of::<Reduced>() + self.names.track.weight() + self.content.image.weight())
            as u64
    }
}

#[derive(Clone, Default)]
pub struct Cached {
    pub loaded: Arc<Mutex<Option<Loaded>>>,
    pub weight: u64,
}

/// A file's content track, which may be behind its image.
#[derive(Clone)]
pub struct Tracked {
    pub current: Arc<Reduced>,
    /// A large one as it was when a reader last had it in use.
    spare: Option<Arc<Reduced>>,
}

impl Tracked {
    pub fn new(reduced: Reduced) -> Self {
        Self { current: Arc::new(reduced), spare: None }
    }

    /// The track, to be moved on. One that is being read cannot be. Two that take turns, each adding every patch, cost
    /// less than a copy each time, so this may be further behind than `current` was.
    pub fn unshared(&mut self) -> &mut Reduced {
        let now = self.current.progress;
        self.spare.take_if(|spare| {
            spare.progress.head != now.head || now.patches - spare.progress.patches > SPARE_PATCHES
        });
        if Arc::strong_count(&self.current) > 1 && self.current.track.weight() >= LARGE {
            let next = self
                .spare
                .take()
                .filter(|it| Arc::strong_count(it) == 1)
                .unwrap_or_else(|| self.current.clone());
            self.spare = Some(std::mem::replace(&mut self.current, next));
        }
        let reduced = Arc::make_mut(&mut self.current);
        reduced.track.warm();
        reduced
    }
}

#[derive(Clone)]
pub struct ByWeight;

impl Weighter<FileIx, Cached> for ByWeight {
    fn weight(&self, _: &FileIx, cached: &Cached) -> u64 {
        cached.weight + OVERHEAD as u64
    }
}

impl Weighter<FileIx, Tracked> for ByWeight {
    fn weight(&self, _: &FileIx, tracked: &Tracked) -> u64 {
        let tracks = tracked.spare.iter().chain([&tracked.current]);
        tracks.map(|reduced| OVERHEAD + size_of::<Reduced>() + reduced.track.weight()).sum::<usize>() as u64
    }
}

pub type ByFile<T> = Cache<FileIx, T, ByWeight, FxBuildHasher>;

/// No value that weighs more than `bytes` divided by `shards` is kept.
pub fn new_cache<T: Clone>(bytes: u64, shards: usize) -> ByFile<T>
where
    ByWeight: Weighter<FileIx, T>,
{
    let mut options = OptionsBuilder::new();
    options.shards(shards).weight_capacity(bytes).estimated_items_capacity((bytes / 16_384).max(64) as usize);
    Cache::with_options(
        options.build().expect("both capacities are set"),
        ByWeight,
        FxBuildHasher,
        DefaultLifecycle::default(),
    )
}
