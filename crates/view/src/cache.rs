//! Reduced files in memory, each under its own lock.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use ogv_core::Result;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::View;
use crate::chain::{Chain, Reduced, TrackId};
use crate::files::FileIx;
use crate::read::Snapshot;

/// A file that gets this many patches between two settlings is busy, and this many of its states are kept.
const BUSY_PATCHES: u32 = 32;
const RECENT_STATES: usize = 8;

/// Both tracks of a file, reduced up to some link of their chains.
pub struct Loaded {
    pub names: Reduced,
    pub content: Reduced,
    /// A busy file's content at its last settlings, oldest first. A read that spans shards is always a
    /// moment behind such a file, and would otherwise start from its checkpoint.
    recent: VecDeque<Arc<Reduced>>,
    /// [`Chain::patches`] at the last settling.
    settled_patches: Option<u32>,
}

impl Loaded {
    /// Call at each settling, with the count of patches before and after any checkpoint.
    pub fn remember(&mut self, before: u32, after: u32) {
        let settled = self.settled_patches.replace(after);
        if settled.is_none_or(|settled| before < settled + BUSY_PATCHES) {
            self.recent = VecDeque::new();
            return;
        }
        if self.recent.len() == RECENT_STATES {
            self.recent.pop_front();
        }
        self.recent.push_back(Arc::new(self.content.clone()));
    }

    /// The newest remembered content with no link from `offset` on.
    pub fn content_before(&self, offset: u64) -> Option<Arc<Reduced>> {
        self.recent.iter().rfind(|state| state.through < offset).cloned()
    }

    fn weight(&self) -> usize {
        self.names.track.weight() + self.content.track.weight() * (1 + self.recent.len())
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
        let update = |reduced: &mut Reduced, (id, chain): &(TrackId, Chain)| match reduced.head == chain.head
        {
            true => self.advance(reduced, chain.tail, |_| true),
            false => self.reduce(*id, chain).map(|fresh| *reduced = fresh),
        };
        if let Some(old) = loaded {
            let updated = update(&mut old.names, names).and_then(|()| update(&mut old.content, content));
            updated.inspect_err(|_| *loaded = None)?;
        } else {
            let (names, content) = (self.reduce(names.0, &names.1)?, self.reduce(content.0, &content.1)?);
            *loaded = Some(Loaded { names, content, recent: VecDeque::new(), settled_patches: None });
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
