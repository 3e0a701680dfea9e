//! An ordered map whose copies share their entries, so that copying a track costs little however large it is.

use alloc::{sync::Arc, vec, vec::Vec};
use core::ops::{Bound, RangeBounds};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A chunk with more entries is cut in two. The first change to a chunk after a copy clones this many at most.
const CHUNK: usize = 64;

/// It is encoded as a `BTreeMap` is.
#[derive(Clone, Debug)]
pub struct SharedMap<K, V> {
    /// Ascending, and none is empty. Each comes with a key that no earlier chunk reaches, and that none of its own is
    /// below, unless it is the first.
    chunks: Vec<(K, Chunk<K, V>)>,
    len: usize,
}

type Chunk<K, V> = Arc<Vec<(K, V)>>;
pub type SharedSet<K> = SharedMap<K, ()>;

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { chunks: Vec::new(), len: 0 }
    }
}

impl<K: Ord + Copy, V: Clone> SharedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The bytes that a copy takes before it is changed.
    pub fn copy_weight(&self) -> usize {
        size_of_val(&self.chunks[..])
    }

    /// The chunk that would have this key, and its place there or where it would go.
    fn find(&self, key: &K) -> (usize, Result<usize, usize>) {
        let chunk = self.chunks.partition_point(|(least, _)| least <= key).saturating_sub(1);
        let search = |(_, entries): &(K, Chunk<K, V>)| entries.binary_search_by(|(other, _)| other.cmp(key));
        (chunk, self.chunks.get(chunk).map_or(Err(0), search))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let (chunk, at) = self.find(key);
        at.ok().map(|at| &self.chunks[chunk].1[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (chunk, at) = self.find(key);
        at.ok().map(|at| &mut Arc::make_mut(&mut self.chunks[chunk].1)[at].1)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).1.is_ok()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (chunk, at) = self.find(&key);
        let Some((_, entries)) = self.chunks.get_mut(chunk) else {
            *self = Self { chunks: vec![(key, Arc::new(vec![(key, value)]))], len: 1 };
            return None;
        };
        let entries = Arc::make_mut(entries);
        match at {
            Ok(at) => return Some(core::mem::replace(&mut entries[at].1, value)),
            Err(at) => entries.insert(at, (key, value)),
        }
        self.len += 1;
        if entries.len() >= CHUNK {
            // Keys that come in order leave full chunks behind.
            let later = entries.split_off(if at == Err(CHUNK - 1) { CHUNK - 1 } else { CHUNK / 2 });
            self.chunks[chunk].0 = entries[0].0;
            self.chunks.insert(chunk + 1, (later[0].0, Arc::new(later)));
        }
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (chunk, at) = self.find(key);
        let (at, entries) = (at.ok()?, Arc::make_mut(&mut self.chunks[chunk].1));
        let (_, value) = entries.remove(at);
        self.len -= 1;
        if self.len == 0 {
            self.chunks = Vec::new();
        } else if entries.is_empty() {
            self.chunks.remove(chunk);
        } else if let [(_, first), (_, second), ..] = &mut self.chunks[chunk.saturating_sub(1)..]
            && first.len() + second.len() <= CHUNK / 2
        {
            Arc::make_mut(first).extend_from_slice(second);
            self.chunks.remove(chunk.max(1));
        }
        Some(value)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.chunks.iter().flat_map(|(_, entries)| entries.iter()).map(|(key, value)| (key, value))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn range<R: RangeBounds<K>>(&self, range: R) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V, R> {
        let (chunk, skip) = match range.start_bound() {
            Bound::Unbounded => (0, 0),
            bound @ (Bound::Included(key) | Bound::Excluded(key)) => match self.find(key) {
                (chunk, Ok(at)) => (chunk, at + usize::from(matches!(bound, Bound::Excluded(_)))),
                (chunk, Err(at)) => (chunk, at),
            },
        };
        let mut chunks = self.chunks[chunk..].iter().map(|(_, entries)| &entries[..]);
        let entries = chunks.next().map_or(&[][..], |first| &first[skip..]).iter().chain(chunks.flatten());
        entries.map(|(key, value)| (key, value)).take_while(move |(key, _)| range.contains(key))
    }

    /// The last entry whose key is not above this one.
    pub fn at_most(&self, key: &K) -> Option<&(K, V)> {
        match self.find(key) {
            (chunk, Ok(at)) => Some(&self.chunks[chunk].1[at]),
            (chunk, Err(0)) => self.chunks[chunk.checked_sub(1)?].1.last(),
            (chunk, Err(at)) => Some(&self.chunks[chunk].1[at - 1]),
        }
    }

    /// Empties it, and gives the entries in order.
    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> + use<K, V> {
        core::mem::take(self).chunks.into_iter().flat_map(|(_, entries)| Arc::unwrap_or_clone(entries))
    }
}

impl<V: Clone> SharedMap<u32, V> {
    /// As [`SharedMap::get`], for keys that mostly come in a row. A search would wait for memory at each step.
    pub fn get_in_row(&self, key: u32) -> Option<&V> {
        let chunk = self.chunks.partition_point(|(least, _)| *least <= key).saturating_sub(1);
        let (least, entries) = self.chunks.get(chunk)?;
        match entries.get(key.wrapping_sub(*least) as usize) {
            Some((found, value)) if *found == key => Some(value),
            _ => entries.binary_search_by_key(&key, |(key, _)| *key).ok().map(|at| &entries[at].1),
        }
    }
}

impl<K: Ord + Copy, V: Clone> Extend<(K, V)> for SharedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, value)| drop(self.insert(key, value)));
    }
}

impl<K: Ord + Copy, V: Clone> FromIterator<(K, V)> for SharedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        map.extend(entries);
        map
    }
}

impl<K: Ord + Copy + Serialize, V: Clone + Serialize> Serialize for SharedMap<K, V> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(out)
    }
}

impl<'de, K: Ord + Copy + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for SharedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Vec::<(K, V)>::deserialize(input).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use alloc::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_and_its_copies_behave_as_ordered_maps() {
        let (mut rng, mut copies) = (StdRng::seed_from_u64(1), Vec::new());
        let (mut map, mut plain) = (SharedMap::default(), BTreeMap::new());
        for step in 0..60_000u32 {
            // It grows in order, against it and at random, and shrinks to nothing between.
            let key = [step % 1000, 999 - step % 1000, rng.gen_range(0..1000)][step as usize / 7000 % 3];
            match rng.gen_bool([0.9, 0.5, 0.0][step as usize / 2500 % 3]) {
                true => assert_eq!(map.insert(key, step), plain.insert(key, step)),
                false => assert_eq!(map.remove(&key), plain.remove(&key)),
            }
            let key = rng.gen_range(0..1000);
            [map.get_mut(&key), plain.get_mut(&key)].into_iter().flatten().for_each(|value| *value += 1);
            assert_eq!(map.get_in_row(key), plain.get(&key));
            let range = (Bound::Excluded(key), Bound::Included(key + 9));
            assert!(
                map.range(range).eq(plain.range(range))
                    && map.range(key..key + 9).eq(plain.range(key..key + 9))
            );
            assert_eq!(map.at_most(&key).map(|it| it.0), plain.range(..=key).next_back().map(|it| *it.0));
            copies.extend((step % 200 == 0).then(|| (map.clone(), plain.clone())));
        }
        for (map, plain) in copies {
            assert!(map.len() == plain.len() && map.iter().eq(&plain));
            assert_eq!(ogv_core::codec::encode(&map), ogv_core::codec::encode(&plain));
        }
    }
}
