//! The table, with typed keys and encoded values.

use std::ops::ControlFlow;
use std::sync::Arc;

use ogv_core::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::table::{Batch, KeyBytes, Table};
use super::{Key, decode};

#[derive(Clone)]
pub struct Rows(pub(super) Arc<Table>);

/// Shows `take` a row's encoding. Most are short, and need no allocation.
pub fn with_value(row: &impl Serialize, take: impl FnOnce(&[u8])) {
    match postcard::to_slice(row, &mut [0; 256]) {
        Ok(value) => take(value),
        Err(_) => take(&ogv_core::codec::encode(row)),
    }
}

impl Rows {
    pub fn put(&self, key: Key, row: &impl Serialize) {
        self.put_raw(key.bytes(), row);
    }

    pub fn put_raw(&self, key: KeyBytes, row: &impl Serialize) {
        with_value(row, |value| self.0.put(&key, Some(value)));
    }

    pub fn add(&self, batch: Batch) {
        self.0.add(batch);
    }

    pub fn remove(&self, key: Key) {
        self.0.put(&key.bytes(), None);
    }

    pub fn has(&self, key: &[u8]) -> Result<bool> {
        Ok(self.0.get(key, |_| Ok(()))?.is_some())
    }

    pub fn get<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>> {
        self.0.get(&key.bytes(), |value| decode(value))
    }

    /// The first fields of a row, however long the rest is.
    pub fn get_start<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>> {
        self.0
            .get(&key.bytes(), |value| ogv_core::codec::take(value).map(|it| it.0).or_else(|_| decode(value)))
    }

    /// Visits the rows whose keys start with `prefix`, from `first` on, until `visit` breaks with a value.
    pub fn scan<T: DeserializeOwned, B>(
        &self,
        prefix: &[u8],
        first: &[u8],
        mut visit: impl FnMut(&[u8], T) -> Result<ControlFlow<B>>,
    ) -> Result<Option<B>> {
        self.0.scan(prefix, first, |key, value| visit(key, decode(value)?))
    }

    /// Visits all the rows whose keys start with `prefix`.
    pub fn each<T: DeserializeOwned>(&self, prefix: &[u8], mut visit: impl FnMut(&[u8], T)) -> Result<()> {
        let visit = |key: &[u8], row| {
            visit(key, row);
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.scan(prefix, &[], visit).map(drop)
    }

    /// Every row of the same kind as `any`.
    pub fn all<T: DeserializeOwned>(&self, any: Key) -> Result<Vec<T>> {
        let mut rows = Vec::new();
        self.each(&any.kind(), |_, row| rows.push(row)).map(|()| rows)
    }
}
