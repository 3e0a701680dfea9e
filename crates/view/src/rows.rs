//! The view's table, with the writes since its last commit laid over it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use ogv_core::{OpId, Position, Result, TrackKind, codec};
use ogv_disk::{Row, Table};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::decode;
use crate::files::FileIx;

/// Every kind of row. Numbers are big-endian, so that rows sort by them.
#[derive(Clone, Copy)]
pub enum Key {
    /// What a stream rests on, from this pack on.
    Base(Position),
    /// The catalog's events, in the order applied.
    Event(u64),
    File(FileIx),
    /// Where an operation of this node's shards is stored.
    Operation(OpId),
    /// The patches of a staged part, which wait for their `Publish`.
    Parked(OpId),
    /// The first `Publish` of a staged part.
    Published(OpId),
    /// What a track put out of memory about an operation, as of the checkpoint after the link at an offset.
    Spilled(FileIx, TrackKind, OpId, u64),
    Manifest,
}

impl Key {
    fn bytes(self) -> Vec<u8> {
        match self {
            Key::Base(at) => [&b"b"[..], &at.stream.0.to_be_bytes(), &at.number.to_be_bytes()].concat(),
            Key::Event(number) => [&b"e"[..], &number.to_be_bytes()].concat(),
            Key::File(ix) => [&b"f"[..], &ix.to_be_bytes()].concat(),
            Key::Operation(op) => [&b"o"[..], &op.0].concat(),
            Key::Parked(op) => [&b"p"[..], &op.0].concat(),
            Key::Published(op) => [&b"q"[..], &op.0].concat(),
            Key::Spilled(ix, kind, op, through) => {
                [&b"s"[..], &ix.to_be_bytes(), &[kind as u8], &op.0, &through.to_be_bytes()].concat()
            }
            Key::Manifest => b"z".to_vec(),
        }
    }
}

type Layer = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Rows {
    table: Arc<dyn Table>,
    layers: RwLock<Layers>,
}

#[derive(Default)]
struct Layers {
    fresh: Layer,
    /// Being committed.
    frozen: Arc<Layer>,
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

    pub fn get<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>> {
        let key = key.bytes();
        let layers = self.layers.read();
        if let Some(value) = layers.fresh.get(&key).or_else(|| layers.frozen.get(&key)) {
            return decode(value).map(Some);
        }
        drop(layers);
        self.table.get(&key)?.map(|value| decode(&value)).transpose()
    }

    /// The value of the last row from `first` to `last`.
    pub fn last(&self, first: Key, last: Key) -> Result<Option<Vec<u8>>> {
        Ok(self.edge(first.bytes(), last.bytes(), true)?.map(|(_, value)| value))
    }

    /// The first or the last row in a range. Of equal keys, the newest layer's.
    fn edge(&self, first: Vec<u8>, last: Vec<u8>, highest: bool) -> Result<Option<Row>> {
        let keys = (Included(first), Included(last));
        let layers = self.layers.read();
        let in_memory = [&*layers.frozen, &layers.fresh].map(|layer| {
            let mut rows = layer.range(keys.clone()).map(|(key, value)| (key.clone(), value.clone()));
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
        self.table.range((Included(first.bytes()), Excluded(end.bytes()))).map(|row| decode(&row?.1))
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
        let more: Vec<Row> = more.map(|(key, value)| (key.bytes(), value)).collect();
        let rows = frozen.iter().chain(more.iter().map(|(key, value)| (key, value)));
        let mut rows: Vec<(&[u8], &[u8])> = rows.map(|(key, value)| (&key[..], &value[..])).collect();
        rows.sort_by_key(|(key, _)| *key);
        self.table.commit(&mut rows.into_iter())?;
        self.layers.write().frozen = Arc::default();
        Ok(())
    }
}
