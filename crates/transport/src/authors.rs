//! Who a grant is, through a cache.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ogv_core::api::{Author, Call};
use ogv_core::{FileView, OpId, Result, Source, fail};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::tuning::NEEDLESS_AUTHORS;
use crate::{Client, reply};

/// Some grants, by id. They come from a cache, so `revoked` may be out of date.
#[derive(Clone, Debug, Default)]
pub struct Authors(pub BTreeMap<OpId, Arc<Author>>);

impl Authors {
    /// Panics unless `grant` was asked for.
    pub fn get(&self, grant: OpId) -> &Author {
        &self.0[&grant]
    }

    /// The vouched name if there is one, or else the name in the grant.
    pub fn name<'a>(&'a self, source: &'a Source) -> &'a str {
        source.vouched.as_deref().unwrap_or(&self.get(source.author).grant.name)
    }
}

/// The grants that a process knows.
#[derive(Default)]
pub(crate) struct KnownAuthors {
    by_id: RwLock<FxHashMap<OpId, Arc<Author>>>,
    /// How many more answers may bring only grants that are known, before nodes are asked to send none.
    patience: AtomicU32,
}

impl KnownAuthors {
    pub(crate) fn lacks_some(&self) -> bool {
        self.patience.load(Relaxed) > 0
    }

    pub(crate) fn learn(&self, mut authors: Vec<Author>) {
        if authors.is_empty() {
            return;
        }
        let mut known = self.by_id.write();
        authors.retain(|author| !known.contains_key(&author.id));
        let patience =
            if authors.is_empty() { self.patience.load(Relaxed).saturating_sub(1) } else { NEEDLESS_AUTHORS };
        self.patience.store(patience, Relaxed);
        known.extend(authors.into_iter().map(|author| (author.id, Arc::new(author))));
    }
}

impl Client {
    /// The grants of all the edits that `view` refers to.
    pub async fn authors_of(&self, view: &FileView) -> Result<Authors> {
        self.authors(Vec::from_iter(view.sources.iter().map(|source| source.author))).await
    }

    /// These grants. Each is fetched once for the whole [`Cluster`](crate::Cluster).
    pub async fn authors(&self, grants: impl IntoIterator<Item = OpId>) -> Result<Authors> {
        // A busy file names each of its writers many times.
        let mut seen = FxHashSet::default();
        let grants = BTreeSet::from_iter(grants.into_iter().filter(|&grant| seen.insert(grant)));
        let cache = &self.cluster.0.authors.by_id;
        let unknown = {
            let cache = cache.read();
            Vec::from_iter(grants.iter().copied().filter(|grant| !cache.contains_key(grant)))
        };
        if !unknown.is_empty() {
            let fetched = reply!(self.call(Call::Authors { grants: unknown }).await?.reply, Authors);
            self.cluster.0.authors.learn(fetched);
        }
        let cache = cache.read();
        let cached = |grant| match cache.get(&grant) {
            Some(author) => Ok((grant, author.clone())),
            None => fail!(NotFound, "{grant} is not a grant in this repository"),
        };
        grants.into_iter().map(cached).collect::<Result<_>>().map(Authors)
    }
}
