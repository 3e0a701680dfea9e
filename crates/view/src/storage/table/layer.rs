//! The rows of one kind that are in memory.
//!
//! Most are never read before they are committed. So a row is only appended, and hashed if it is often looked up. Whoever
//! first needs the rows in order sorts them, under a lock that no writer takes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use ogv_core::Result;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{KeyBytes, Value, filter};

/// Keys are copied for sorting so many at a time, as writers wait meanwhile.
const KEYS_PER_LOCK: usize = 1024;
/// With 50,000 hashed rows, one look in eleven for an absent key takes the lock.
const MARK_WORDS: usize = 1 << 13;
/// What a row takes besides its key and its value.
const ROW_BYTES: usize = 64;

#[derive(Default)]
pub struct Layer {
    rows: RwLock<Rows>,
    order: RwLock<Order>,
    /// A bit for the hash of each row that is put. Most keys that are sought are absent, and so wait for no writer.
    marks: OnceLock<Box<[AtomicU64]>>,
}

/// Of the first `count` rows, the number of the last with each key.
#[derive(Default)]
pub struct Order {
    count: usize,
    numbers: BTreeMap<KeyBytes, u32>,
}

#[derive(Default)]
struct Rows {
    /// Each key, and then its value.
    bytes: Vec<u8>,
    /// By number, which is the order in which they came. Only a key that is not hashed may be here twice.
    slots: Vec<Slot>,
    /// Each row's [`short_hash`], so that this grows without a look at any key, and its number.
    numbers: HashTable<(u32, u32)>,
}

#[derive(Clone, Copy)]
struct Slot {
    start: usize,
    key: u32,
    /// One more than the length of the value, or 0 for a deleted row.
    tag: u32,
}

fn tag_of(value: Option<&[u8]>) -> u32 {
    value.map_or(0, |value| value.len() as u32 + 1)
}

fn short_hash(key: &[u8]) -> u32 {
    filter::hash(key) as u32
}

/// The hash table uses both ends of a hash.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// The word and the bit of [`Layer::marks`].
fn mark_of(hash: u32) -> (usize, u64) {
    (hash as usize / 64 % MARK_WORDS, 1 << (hash % 64))
}

impl Slot {
    fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start..][..self.key as usize]
    }

    fn value(self, bytes: &[u8]) -> Option<&[u8]> {
        Some(&bytes[self.start + self.key as usize..][..self.tag.checked_sub(1)? as usize])
    }
}

impl Rows {
    fn key(&self, number: u32) -> &[u8] {
        self.slots[number as usize].key(&self.bytes)
    }

    fn value(&self, number: u32) -> Option<&[u8]> {
        self.slots[number as usize].value(&self.bytes)
    }
}

impl Layer {
    pub fn len(&self) -> usize {
        self.rows.read().slots.len()
    }

    /// About the memory that it takes once it is sorted, which copies the keys.
    pub fn weight(&self) -> usize {
        let rows = self.rows.read();
        2 * rows.bytes.len() + ROW_BYTES * rows.slots.len()
    }

    /// For a key that is never [put](Layer::put). `None` deletes the row.
    pub fn append(&self, key: &[u8], value: Option<&[u8]>) {
        let Rows { bytes, slots, .. } = &mut *self.rows.write();
        slots.push(Slot { start: bytes.len(), key: key.len() as u32, tag: tag_of(value) });
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// The same, for a row that [`Layer::get`] must find.
    pub fn put(&self, key: &[u8], value: Option<&[u8]>) {
        let (hash, tag) = (short_hash(key), tag_of(value));
        let (word, bit) = mark_of(hash);
        let marks = self.marks.get_or_init(|| (0..MARK_WORDS).map(|_| AtomicU64::new(0)).collect());
        marks[word].fetch_or(bit, Ordering::SeqCst);
        let (Rows { bytes, slots, numbers }, value) = (&mut *self.rows.write(), value.unwrap_or_default());
        let is_it = |&(other, number): &(u32, u32)| other == hash && slots[number as usize].key(bytes) == key;
        let new = Slot { start: bytes.len(), key: key.len() as u32, tag };
        match numbers.entry(spread(hash), is_it, |&(hash, _)| spread(hash)) {
            Entry::Vacant(place) => {
                place.insert((hash, slots.len() as u32));
                slots.push(new);
            }
            Entry::Occupied(place) => match &mut slots[place.get().1 as usize] {
                old if old.tag < tag => *old = new,
                old => {
                    old.tag = tag;
                    return bytes[old.start + key.len()..][..value.len()].copy_from_slice(value);
                }
            },
        }
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value);
    }

    /// Shows `look` the row's value, or gives `look` back if the layer says nothing of that row.
    pub fn get<T, F: FnOnce(&[u8]) -> T>(&self, key: &[u8], look: F) -> Result<Option<T>, F> {
        let hash = short_hash(key);
        let (word, bit) = mark_of(hash);
        if self.marks.get().is_none_or(|marks| marks[word].load(Ordering::SeqCst) & bit == 0) {
            return Err(look);
        }
        let rows = self.rows.read_recursive();
        match rows.numbers.find(spread(hash), |&(other, number)| other == hash && rows.key(number) == key) {
            Some(&(_, number)) => Ok(rows.value(number).map(look)),
            None => Err(look),
        }
    }

    /// The same for a row that was [appended](Layer::append).
    pub fn search<T, F: FnOnce(&[u8]) -> T>(&self, key: &[u8], look: F) -> Result<Option<T>, F> {
        match self.order().numbers.get(key) {
            Some(&number) => Ok(self.rows.read().value(number).map(look)),
            None => Err(look),
        }
    }

    /// With every row that was put before this call.
    pub fn order(&self) -> RwLockReadGuard<'_, Order> {
        let (count, order) = (self.len(), self.order.read());
        if order.count >= count {
            return order;
        }
        drop(order);
        let mut order = self.order.write();
        let mut new = Vec::with_capacity(count.saturating_sub(order.count));
        for first in (order.count..count).step_by(KEYS_PER_LOCK) {
            let (rows, numbers) = (self.rows.read(), first as u32..count.min(first + KEYS_PER_LOCK) as u32);
            new.extend(numbers.map(|number| (KeyBytes::from_slice(rows.key(number)), number)));
        }
        order.count += new.len();
        if new.len() > order.numbers.len() {
            new.sort_unstable_by(|a, b| (&a.0[..], b.1).cmp(&(&b.0[..], a.1)));
            new.dedup_by(|a, b| a.0 == b.0);
            order.numbers.append(&mut BTreeMap::from_iter(new));
        } else {
            order.numbers.extend(new);
        }
        RwLockWriteGuard::downgrade(order)
    }

    /// Up to `most` of the rows that start with `prefix`, from `first` on, and the key of the next if there is one.
    pub fn copy(
        &self,
        prefix: &[u8],
        first: &[u8],
        most: usize,
    ) -> (VecDeque<(KeyBytes, Option<Value>)>, Option<KeyBytes>) {
        let order = self.order();
        let keys = order.numbers.range::<[u8], _>((Included(first), Unbounded));
        let (mut keys, mut rows) = (keys.take_while(|(key, _)| key.starts_with(prefix)).fuse(), None);
        let copied = VecDeque::from_iter(keys.by_ref().take(most).map(|(key, &number)| {
            (key.clone(), rows.get_or_insert_with(|| self.rows.read()).value(number).map(Value::from_slice))
        }));
        (copied, keys.next().map(|(key, _)| key.clone()))
    }

    pub fn count_keys(&self, is_counted: impl Fn(&[u8]) -> bool) -> usize {
        let rows = self.rows.read();
        rows.slots.iter().filter(|slot| is_counted(slot.key(&rows.bytes))).count()
    }
}

/// Visits the rows of some layers of one kind by ascending key. The first layer that has a key decides. Nothing may be
/// put in them meanwhile.
pub fn in_order(layers: &[&Layer], mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>) -> Result<()> {
    let layers = Vec::from_iter(layers.iter().map(|layer| layer.rows.read()));
    // Nearly all keys differ in these bytes, so sorting seldom has to look at one.
    let start_of = |key: &[u8]| {
        let (mut start, rest) = ([0; 16], key.get(1..key.len().min(17)).unwrap_or_default());
        start[..rest.len()].copy_from_slice(rest);
        u128::from_be_bytes(start)
    };
    let mut all = Vec::with_capacity(layers.iter().map(|rows| rows.slots.len()).sum());
    for (layer, rows) in layers.iter().enumerate() {
        all.extend((0..rows.slots.len() as u32).map(|number| (start_of(rows.key(number)), layer, number)));
    }
    all.sort_unstable_by_key(|&(start, ..)| start);
    let key = |&(_, layer, number): &(u128, usize, u32)| layers[layer].key(number);
    for alike in all.chunk_by_mut(|a, b| a.0 == b.0) {
        alike.sort_unstable_by_key(|row| (key(row), row.1, !row.2));
        for same in alike.chunk_by(|a, b| key(a) == key(b)) {
            visit(key(&same[0]), layers[same[0].1].value(same[0].2))?;
        }
    }
    Ok(())
}
