//! An ordered map whose copies share their entries, so that copying a track costs little however large it is.

use alloc::{sync::Arc, vec, vec::Vec};
use core::ops::{Bound, RangeBounds};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Set;
use crate::steps::count_step;

/// A node with so many entries or children is cut in two. The first change after a copy clones one node of each level.
const WIDTH: usize = 32;

/// A B-tree. It is encoded as a `BTreeMap` is.
#[derive(Clone, Debug)]
pub struct SharedMap<K, V> {
    root: Option<Node<K, V>>,
    len: usize,
}

/// Ascending, and never empty.
#[derive(Clone, Debug)]
enum Node<K, V> {
    Leaf(Items<K, V>),
    /// Each child but the first comes with a key that no earlier one reaches, and that none of its own is below.
    Branch(Items<K, Node<K, V>>),
}

type Items<K, T> = Arc<Vec<(K, T)>>;
pub type SharedSet<K> = SharedMap<K, ()>;

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        Self { root: None, len: 0 }
    }
}

fn search<K: Ord, V>(entries: &[(K, V)], key: &K) -> Result<usize, usize> {
    entries.binary_search_by(|(other, _)| other.cmp(key))
}

fn child_for<K: Ord, T>(children: &[(K, T)], key: &K) -> usize {
    children[1..].partition_point(|(least, _)| least <= key)
}

/// Gives the later part and its first key, if that has filled the node. Keys that come in order leave full nodes behind.
fn insert_at<K: Copy, T>(items: &mut Vec<(K, T)>, at: usize, item: (K, T)) -> Option<(K, Items<K, T>)> {
    items.insert(at, item);
    let later =
        (items.len() >= WIDTH).then(|| items.split_off(if at == WIDTH - 1 { at } else { WIDTH / 2 }))?;
    Some((later[0].0, Arc::new(later)))
}

impl<K: Ord + Copy, V: Clone> Node<K, V> {
    fn width(&self) -> usize {
        match self {
            Node::Leaf(entries) => entries.len(),
            Node::Branch(children) => children.len(),
        }
    }

    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match self {
            Node::Leaf(entries) => search(entries, key).ok().map(|at| &mut Arc::make_mut(entries)[at].1),
            Node::Branch(children) => {
                let at = child_for(children, key);
                Arc::make_mut(children)[at].1.get_mut(key)
            }
        }
    }

    /// Gives the node that it has split off, if any.
    fn insert(&mut self, key: K, value: V, old: &mut Option<V>) -> Option<(K, Self)> {
        match self {
            Node::Leaf(entries) => {
                let entries = Arc::make_mut(entries);
                match search(entries, &key) {
                    Ok(at) => *old = Some(core::mem::replace(&mut entries[at].1, value)),
                    Err(at) => {
                        return insert_at(entries, at, (key, value)).map(|it| (it.0, Node::Leaf(it.1)));
                    }
                }
                None
            }
            Node::Branch(children) => {
                let (at, children) = (child_for(children, &key), Arc::make_mut(children));
                let later = children[at].1.insert(key, value, old)?;
                insert_at(children, at + 1, later).map(|it| (it.0, Node::Branch(it.1)))
            }
        }
    }

    /// This may leave it empty.
    fn remove(&mut self, key: &K) -> Option<V> {
        let children = match self {
            Node::Leaf(entries) => {
                return search(entries, key).ok().map(|at| Arc::make_mut(entries).remove(at).1);
            }
            Node::Branch(children) => Arc::make_mut(children),
        };
        let at = child_for(children, key);
        let value = children[at].1.remove(key);
        if children[at].1.width() == 0 {
            children.remove(at);
        } else if let [(_, first), (least, second), ..] = &mut children[at.saturating_sub(1)..]
            && first.width() + second.width() <= WIDTH / 2
        {
            match (first, second) {
                (Node::Leaf(first), Node::Leaf(second)) => Arc::make_mut(first).extend_from_slice(second),
                (Node::Branch(first), Node::Branch(second)) => {
                    Arc::make_mut(first).push((*least, second[0].1.clone()));
                    Arc::make_mut(first).extend_from_slice(&second[1..]);
                }
                _ => unreachable!("all leaves are equally deep"),
            }
            children.remove(at.max(1));
        }
        value
    }

    fn height(&self) -> usize {
        match self {
            Node::Leaf(_) => 0,
            Node::Branch(children) => 1 + children[0].1.height(),
        }
    }

    fn address(&self) -> usize {
        match self {
            Node::Leaf(entries) => Arc::as_ptr(entries).addr(),
            Node::Branch(children) => Arc::as_ptr(children).addr(),
        }
    }

    fn last(&self) -> Option<&(K, V)> {
        match self {
            Node::Leaf(entries) => entries.last(),
            Node::Branch(children) => children.last()?.1.last(),
        }
    }

    fn take_all(self, all: &mut Vec<(K, V)>) {
        match self {
            Node::Leaf(entries) if all.is_empty() => *all = Arc::unwrap_or_clone(entries),
            Node::Leaf(entries) => all.extend(Arc::unwrap_or_clone(entries)),
            Node::Branch(children) => {
                Arc::unwrap_or_clone(children).into_iter().for_each(|it| it.1.take_all(all))
            }
        }
    }
}

/// The entries of one leaf, with what stands on either side of it.
struct Place<'a, K, V> {
    entries: &'a [(K, V)],
    before: Option<&'a Node<K, V>>,
    /// A key that leads to the next leaf.
    next: Option<&'a K>,
}

impl<K: Ord + Copy, V: Clone> SharedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The leaf that would have this key, or else the first.
    #[inline]
    fn place(&self, key: Option<&K>) -> Place<'_, K, V> {
        count_step();
        let (mut place, mut node) = (Place { entries: &[], before: None, next: None }, self.root.as_ref());
        loop {
            match node {
                None => return place,
                Some(Node::Leaf(entries)) => return Place { entries, ..place },
                Some(Node::Branch(children)) => {
                    let at = key.map_or(0, |key| child_for(children, key));
                    place.before = at.checked_sub(1).map(|at| &children[at].1).or(place.before);
                    place.next = children.get(at + 1).map(|it| &it.0).or(place.next);
                    node = Some(&children[at].1);
                }
            }
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let entries = self.place(Some(key)).entries;
        search(entries, key).ok().map(|at| &entries[at].1)
    }

    /// It copies what leads to the key, so most that are asked for should be there.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.root.as_mut()?.get_mut(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let mut old = None;
        let root = self.root.get_or_insert_with(|| Node::Leaf(Arc::new(Vec::with_capacity(1))));
        if let Some(later) = root.insert(key, value, &mut old) {
            self.root = self.root.take().map(|first| Node::Branch(Arc::new(vec![(key, first), later])));
        }
        self.len += usize::from(old.is_none());
        old
    }

    /// As [`SharedMap::get_mut`].
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.root.as_mut()?.remove(key)?;
        self.len -= 1;
        while let Some(Node::Branch(children)) = &self.root
            && let [(_, only)] = &children[..]
        {
            self.root = Some(only.clone());
        }
        self.root.take_if(|_| self.len == 0);
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.range(..)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn range<R: RangeBounds<K>>(&self, range: R) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V, R> {
        let (first, is_left_out) = match range.start_bound() {
            Bound::Unbounded => (None, false),
            Bound::Included(key) => (Some(key), false),
            Bound::Excluded(key) => (Some(key), true),
        };
        let Place { entries, mut next, .. } = self.place(first);
        let found = first.map_or(Err(0), |key| search(entries, key));
        let skip = found.map_or_else(|at| at, |at| at + usize::from(is_left_out));
        let mut entries = entries[skip..].iter();
        let all = core::iter::from_fn(move || {
            entries.next().or_else(|| {
                let place = self.place(Some(next?));
                (entries, next) = (place.entries.iter(), place.next);
                entries.next()
            })
        });
        all.map(|(key, value)| (key, value)).take_while(move |(key, _)| range.contains(key))
    }

    /// The last entry whose key is not above this one.
    pub fn at_most(&self, key: &K) -> Option<&(K, V)> {
        let Place { entries, before, .. } = self.place(Some(key));
        entries[..entries.partition_point(|it| it.0 <= *key)].last().or_else(|| before?.last())
    }

    /// Empties it, and gives the entries in order.
    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> + use<K, V> {
        let mut all = Vec::new();
        core::mem::take(self).root.into_iter().for_each(|root| root.take_all(&mut all));
        all.into_iter()
    }
}

impl<K: Ord + Copy, T> SharedMap<K, Arc<T>> {
    /// Its entries of which `other` lacks the very value, ascending. It passes over the nodes that the two share.
    pub fn unshared_with<'a>(
        &'a self,
        other: &Self,
    ) -> impl Iterator<Item = (&'a K, &'a Arc<T>)> + use<'a, K, T> {
        let (mut own, mut theirs) = (Vec::from_iter(&self.root), Vec::from_iter(&other.root));
        let highest = own.iter().chain(&theirs).map(|it| it.height()).max().unwrap_or(0);
        for height in (0..=highest).rev() {
            let [one, another] = [&own, &theirs].map(|it| Set::from_iter(it.iter().map(|it| it.address())));
            (own, theirs) = (opened(own, &another, height), opened(theirs, &one, height));
        }
        let mut theirs = theirs.into_iter().flat_map(entries_of).peekable();
        let unshared = own.into_iter().flat_map(entries_of).filter(|(key, value)| {
            while theirs.next_if(|it| it.0 < *key).is_some() {}
            !theirs.peek().is_some_and(|it| it.0 == *key && Arc::ptr_eq(value, &it.1))
        });
        Vec::from_iter(unshared.map(|(key, value)| (key, value))).into_iter()
    }
}

/// Some nodes less those at these addresses, and with its children in place of each branch of this height.
fn opened<'a, K: Ord + Copy, V: Clone>(
    nodes: Vec<&'a Node<K, V>>,
    shared: &Set<usize>,
    height: usize,
) -> Vec<&'a Node<K, V>> {
    let mut next = Vec::new();
    for node in nodes.into_iter().filter(|it| !shared.contains(&it.address())) {
        count_step();
        match node {
            Node::Branch(children) if node.height() == height => next.extend(children.iter().map(|it| &it.1)),
            _ => next.push(node),
        }
    }
    next
}

fn entries_of<K, V>(node: &Node<K, V>) -> &[(K, V)] {
    match node {
        Node::Leaf(entries) => entries,
        Node::Branch(_) => unreachable!("all leaves are equally deep"),
    }
}

impl<V: Clone> SharedMap<u32, V> {
    /// As [`SharedMap::get`], for keys that mostly come in a row. A search would wait for memory at each step.
    pub fn get_in_row(&self, key: u32) -> Option<&V> {
        count_step();
        let (mut node, mut least) = (self.root.as_ref()?, 0);
        let entries = loop {
            match node {
                Node::Leaf(entries) => break entries,
                Node::Branch(children) => {
                    let at = child_for(children, &key);
                    (node, least) = (&children[at].1, if at == 0 { least } else { children[at].0 });
                }
            }
        };
        match entries.get((key - least) as usize) {
            Some((found, value)) if *found == key => Some(value),
            _ => search(entries, &key).ok().map(|at| &entries[at].1),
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
        // The larger has three levels.
        [1000, 6000].into_iter().for_each(behaves_with);
    }

    #[test]
    fn two_versions_differ_in_what_a_walk_through_both_finds() {
        let (mut rng, mut map, mut versions) = (StdRng::seed_from_u64(1), SharedMap::default(), Vec::new());
        for step in 0..24_000_u32 {
            let key = rng.gen_range(0..3000);
            _ = if rng.gen_bool([0.9, 0.0][step as usize / 12_000]) {
                map.insert(key, Arc::new(()))
            } else {
                map.remove(&key)
            };
            versions.extend((step < 3 || step % 2000 < 2).then(|| map.clone()));
        }
        for (one, other) in versions.iter().flat_map(|one| versions.iter().map(move |other| (one, other))) {
            let unshared =
                one.iter().filter(|(key, own)| !other.get(key).is_some_and(|it| Arc::ptr_eq(own, it)));
            assert!(one.unshared_with(other).eq(unshared));
        }
    }

    fn behaves_with(keys: u32) {
        let (mut rng, mut copies) = (StdRng::seed_from_u64(1), Vec::new());
        let (mut map, mut plain) = (SharedMap::default(), BTreeMap::new());
        for step in 0..60 * keys {
            // It grows in order, against it and at random, and shrinks to nothing between.
            let key =
                [step % keys, keys - 1 - step % keys, rng.gen_range(0..keys)][(step / keys / 7 % 3) as usize];
            match rng.gen_bool([0.9, 0.5, 0.0][(2 * step / keys / 5 % 3) as usize]) {
                true => assert_eq!(map.insert(key, step), plain.insert(key, step)),
                false => assert_eq!(map.remove(&key), plain.remove(&key)),
            }
            let key = rng.gen_range(0..keys);
            [map.get_mut(&key), plain.get_mut(&key)].into_iter().flatten().for_each(|value| *value += 1);
            assert_eq!(map.get_in_row(key), plain.get(&key));
            let range = (Bound::Excluded(key), Bound::Included(key + 9));
            assert!(
                map.range(range).eq(plain.range(range))
                    && map.range(key..key + 9).eq(plain.range(key..key + 9))
            );
            assert_eq!(map.at_most(&key).map(|it| it.0), plain.range(..=key).next_back().map(|it| *it.0));
            copies.extend((step % (keys / 5) == 0).then(|| (map.clone(), plain.clone())));
        }
        for (map, plain) in copies {
            assert!(map.len() == plain.len() && map.iter().eq(&plain));
            assert_eq!(ogv_core::codec::encode(&map), ogv_core::codec::encode(&plain));
            assert!(map.clone().drain().eq(plain));
        }
    }
}
