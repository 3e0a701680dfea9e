//! The operations that one piece of work has been sent, so that it asks for none twice.
//!
//! An operation never changes, and to fetch one a node must find its pack and expand that.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{OpId, Result, Signed};
use parking_lot::Mutex;

use crate::Client;

/// Once it has so many bytes, it takes no more.
const MOST_BYTES: usize = 4 << 20;

/// Clones share their operations. See [`Client::remembering`].
#[derive(Clone, Default)]
pub struct Fetched(Arc<Mutex<Operations>>);

#[derive(Default)]
struct Operations {
    by_id: BTreeMap<OpId, Bytes>,
    bytes: usize,
}

impl Fetched {
    /// `bytes` are known to have this id.
    pub(crate) fn add(&self, id: OpId, bytes: Bytes) {
        let (mut all, size) = (self.0.lock(), bytes.len());
        if all.bytes < MOST_BYTES && all.by_id.insert(id, bytes).is_none() {
            all.bytes += size;
        }
    }

    fn get(&self, id: OpId) -> Option<Result<Signed>> {
        let bytes = self.0.lock().by_id.get(&id)?.clone();
        Some(Signed::decode_known(bytes, Some(id)))
    }

    pub(crate) fn ids(&self, most: usize) -> Vec<OpId> {
        self.0.lock().by_id.keys().take(most).copied().collect()
    }
}

impl Client {
    /// Takes operations from `fetched` where it can, and adds those that it is sent. It is for work that names only
    /// operations which its cut has, as one that is there is found at any cut.
    pub fn remembering(&self, fetched: &Fetched) -> Client {
        Client { fetched: Some(fetched.clone()), ..self.clone() }
    }

    /// One operation, checked against its id.
    #[ogv_core::boxed]
    pub async fn operation(&self, id: OpId) -> Result<Signed> {
        Ok(self.operations_by_id(vec![id]).await?.pop_first().ok_or_else(crate::wrong_reply)?.1)
    }

    /// The same for several.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn operations_by_id(&self, ids: Vec<OpId>) -> Result<BTreeMap<OpId, Signed>> {
        let (mut found, mut missing) = (BTreeMap::new(), Vec::new());
        for id in ids {
            match self.fetched.as_ref().and_then(|it| it.get(id)) {
                Some(signed) => _ = found.insert(id, signed?),
                None => missing.push(id),
            }
        }
        if !missing.is_empty() {
            for (signed, _) in self.operations(&missing).await? {
                self.fetched.iter().for_each(|it| it.add(signed.id, signed.bytes.clone()));
                found.insert(signed.id, signed);
            }
        }
        Ok(found)
    }
}
