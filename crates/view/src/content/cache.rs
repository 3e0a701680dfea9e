//! Reduced files in memory, each under its own lock.

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::chain::{Changes, Reduced};
use crate::storage::FileIx;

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
    pub spare: Option<Arc<Reduced>>,
    /// Since the index of conflicts last took them.
    pub changes: Changes,
}

impl Loaded {
    /// A content that is being read cannot move on. Two that take turns, each adding every patch, cost less
    /// than a copy each time.
    pub fn step_around_readers(&mut self) {
        let content = &mut self.content;
        self.spare
            .take_if(|spare| spare.head != content.head || content.patches - spare.patches > SPARE_PATCHES);
        if Arc::strong_count(content) > 1 && content.track.weight() >= LARGE {
            let next =
                self.spare.take().filter(|it| Arc::strong_count(it) == 1).unwrap_or_else(|| content.clone());
            self.spare = Some(std::mem::replace(content, next));
        }
    }

    pub fn weight(&self) -> u64 {
        let tracks = [&self.names, &self.content].into_iter().chain(&self.spare);
        tracks.map(|reduced| size_of::<Reduced>() + reduced.track.weight()).sum::<usize>() as u64
    }
}

#[derive(Clone, Default)]
pub struct Cached {
    pub loaded: Arc<Mutex<Option<Loaded>>>,
    pub weight: u64,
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
