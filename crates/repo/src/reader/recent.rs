//! A map that forgets its oldest values.

use std::collections::BTreeMap;

/// Past this, the oldest are forgotten, and must be read again.
const BYTES: usize = 128 << 20;

/// The most recently inserted values, up to 128 MiB.
pub struct Recent<K, V> {
    values: BTreeMap<K, (V, u64)>,
    ages: BTreeMap<u64, (K, usize)>,
    bytes: usize,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), ages: BTreeMap::new(), bytes: 0 }
    }
}

impl<K: Ord + Clone, V> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key).map(|(value, _)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key).map(|(value, _)| value)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.values.keys()
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        self.remove(&key);
        while self.bytes + bytes > BYTES
            && let Some((oldest, _)) = self.ages.values().next().cloned()
        {
            self.remove(&oldest);
        }
        let age = self.ages.keys().next_back().map_or(0, |last| last + 1);
        self.ages.insert(age, (key.clone(), bytes));
        self.values.insert(key, (value, age));
        self.bytes += bytes;
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, age) = self.values.remove(key)?;
        self.bytes -= self.ages.remove(&age).map_or(0, |(_, bytes)| bytes);
        Some(value)
    }
}

#[test]
fn the_oldest_are_forgotten_first() {
    let mut recent = Recent::default();
    for key in [1, 2, 1, 3] {
        recent.insert(key, (), BYTES / 2);
    }
    assert_eq!(Vec::from_iter(recent.keys()), [&1, &3]);
}
