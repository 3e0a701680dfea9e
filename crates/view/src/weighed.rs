//! A cache for what a client can size, which a count of its entries would not bound.

use std::hash::Hash;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;

/// What an entry takes besides the bytes that are weighed, about.
const ENTRY_BYTES: u64 = 256;

pub type Weighed<K, V> = Cache<K, V, Scale<K, V>, FxBuildHasher>;

#[derive(Clone)]
pub struct Scale<K, V>(fn(&K, &V) -> usize);

impl<K, V> Weighter<K, V> for Scale<K, V> {
    fn weight(&self, key: &K, value: &V) -> u64 {
        ENTRY_BYTES + self.0(key, value) as u64
    }
}

/// One that takes at most so many `bytes`.
pub fn weighed<K: Clone + Eq + Hash, V: Clone>(bytes: u64, weigh: fn(&K, &V) -> usize) -> Weighed<K, V> {
    Cache::with(1024, bytes, Scale(weigh), FxBuildHasher, Default::default())
}
