//! The view's table, with the writes since its last commit laid over it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use ogv_core::{OpId, Result, StreamId, TrackKind, codec};
use ogv_disk::{Row, Table};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::decode;
use crate::files::FileIx;

/// Every kind of row. Numbers are big-endian, so that rows sort by them.
#[derive(Clone, Copy)]
pub enum Key {
    /// The author that a number in the log stands for.
    Author(u32),
    /// A page of what a stream's packs rest on.
    Bases(StreamId, u64),
    /// The catalog's events, in the order applied.
    Event(u64),
    File(FileIx),
    /// Where an operation of this node's shards is stored.
    Operation(OpId),
    /// The patches of a staged part, which wait for their `Publish`.
    Parked(OpId),
    /// The first `Publish` of a staged part.
    Published(OpId),
    /// That this stream has a `Publish` of a staged part.
    PublishedIn(OpId, StreamId),
    /// The page at this offset has a record of this track whose key starts like this one. It has no value.
    Spilled(FileIx, TrackKind, OpId, u64),
    Manifest,
}

impl Key {
    fn bytes(self) -> KeyBytes {
        let join = |parts: &[&[u8]]| {
            let mut bytes = KeyBytes::new();
            parts.iter().for_each(|part| bytes.extend_from_slice(part));
            bytes
        };
        match self {
            Key::Author(number) => join(&[b"a", &number.to_be_bytes()]),
            Key::Bases(stream, page) => join(&[b"b", &stream.0.to_be_bytes(), &page.to_be_bytes()]),
            Key::Event(number) => join(&[b"e", &number.to_be_bytes()]),
            Key::File(ix) => join(&[b"f", &ix.to_be_bytes()]),
            Key::Operation(op) => join(&[b"o", &op.0]),
            Key::Parked(op) => join(&[b"p", &op.0]),
            Key::Published(op) => join(&[b"q", &op.0]),
            Key::PublishedIn(op, stream) => join(&[b"r", &op.0, &stream.0.to_be_bytes()]),
            Key::Spilled(ix, kind, key, page) => {
                join(&[b"s", &ix.to_be_bytes(), &[kind as u8], &key.0[..6], &page.to_be_bytes()])
            }
            Key::Manifest => join(&[b"z"]),
        }
    }
}

/// Inline, so that a search among the rows in memory follows no pointers.
type KeyBytes = SmallVec<[u8; 36]>;
type Layer = BTreeMap<KeyBytes, Vec<u8>>;

pub struct Rows {
    table: Arc<dyn Table>,
    layers: RwLock<Layers>,
}

#[derive(Default)]
struct Layers {
    fresh: Layer,
    /// Being committed.
    frozen: Arc<Layer>,
    /// That have ended since the view was opened.
    commits: u64,
}

impl Rows {
    pub fn new(table: Arc<dyn Table>) -> Self {
        Self { table, layers: RwLock::default() }
    }

    pub fn put(&self, key: Key, value: &impl Serialize) {
        let mut bytes = codec::encode(value);
        bytes.shrink_to_fit();
        self.put_bytes(key, bytes);
    }

    pub fn put_bytes(&self, key: Key, value: Vec<u8>) {
        self.layers.write().fresh.insert(key.bytes(), value);
    }

    pub fn put_keys(&self, keys: Vec<Key>) {
        self.layers.write().fresh.extend(keys.into_iter().map(|key| (key.bytes(), Vec::new())));
    }

    pub fn get<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>> {
        self.get_unless(key, None)
    }

    /// If the table has none of `keys`, how many commits there have been. Until the next ends, any that is put
    /// stays in memory.
    pub fn absent_after(&self, keys: impl Iterator<Item = Key>) -> Result<Option<u64>> {
        let commits = self.layers.read().commits;
        for key in keys {
            if self.table.get(&key.bytes())?.is_some() {
                return Ok(None);
            }
        }
        Ok(Some(commits))
    }

    /// Spares the table a look-up if what [`Rows::absent_after`] said of `key` still holds.
    pub fn get_unless<T: DeserializeOwned>(&self, key: Key, absent_after: Option<u64>) -> Result<Option<T>> {
        let key = key.bytes();
        let layers = self.layers.read();
        if let Some(value) = layers.fresh.get(&key).or_else(|| layers.frozen.get(&key)) {
            return decode(value).map(Some);
        }
        if absent_after == Some(layers.commits) {
            return Ok(None);
        }
        drop(layers);
        self.table.get(&key)?.map(|value| decode(&value)).transpose()
    }

    /// The number that ends the key of the last row from `first` to `last`.
    pub fn last_number(&self, first: Key, last: Key) -> Result<Option<u64>> {
        let row = self.edge(first.bytes(), last.bytes(), true)?;
        Ok(row.and_then(|(key, _)| key.last_chunk().copied()).map(u64::from_be_bytes))
    }

    /// The first or the last row in a range. Of equal keys, the newest layer's.
    fn edge(&self, first: KeyBytes, last: KeyBytes, highest: bool) -> Result<Option<Row>> {
        let keys = (Included(first.to_vec()), Included(last.to_vec()));
        let layers = self.layers.read();
        let in_memory = [&*layers.frozen, &layers.fresh].map(|layer| {
            let mut rows =
                layer.range::<KeyBytes, _>(&first..=&last).map(|(key, value)| (key.to_vec(), value.clone()));
            if highest { rows.next_back() } else { rows.next() }
        });
        drop(layers);
        let mut stored = self.table.range(keys);
        let stored = if highest { stored.next_back() } else { stored.next() }.transpose()?;
        let oldest_first = stored.into_iter().chain(in_memory.into_iter().flatten());
        Ok(oldest_first.max_by(|a, b| if highest { a.0.cmp(&b.0) } else { b.0.cmp(&a.0) }))
    }

    /// The lowest operation of the index from `first` to `last`.
    pub fn first_operation(&self, first: OpId, last: OpId) -> Result<Option<OpId>> {
        let row = self.edge(Key::Operation(first).bytes(), Key::Operation(last).bytes(), false)?;
        Ok(row.and_then(|(key, _)| key.last_chunk().copied()).map(OpId))
    }

    /// The committed rows from `first` up to `end`.
    pub fn committed<T: DeserializeOwned>(&self, first: Key, end: Key) -> impl Iterator<Item = Result<T>> {
        self.table
            .range((Included(first.bytes().to_vec()), Excluded(end.bytes().to_vec())))
            .map(|row| decode(&row?.1))
    }

    /// Sets the writes so far aside for [`Rows::commit`].
    pub fn freeze(&self) {
        let mut layers = self.layers.write();
        assert!(layers.frozen.is_empty(), "a view is closed after a failed commit");
        layers.frozen = Arc::new(std::mem::take(&mut layers.fresh));
    }

    /// Commits the frozen rows together with `more`, which are only ever read when the view is opened.
    pub fn commit(&self, more: impl Iterator<Item = (Key, Vec<u8>)>) -> Result<()> {
        let frozen = self.layers.read().frozen.clone();
        let more: Vec<(KeyBytes, Vec<u8>)> = more.map(|(key, value)| (key.bytes(), value)).collect();
        let rows = frozen.iter().chain(more.iter().map(|(key, value)| (key, value)));
        let mut rows: Vec<(&[u8], &[u8])> = rows.map(|(key, value)| (&key[..], &value[..])).collect();
        rows.sort_by_key(|(key, _)| *key);
        self.table.commit(&mut rows.into_iter())?;
        let mut layers = self.layers.write();
        (layers.frozen, layers.commits) = (Arc::default(), layers.commits + 1);
        drop(layers);
        Ok(())
    }
}
