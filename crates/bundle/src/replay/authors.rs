//! Checks that each operation is signed by a granted key that may sign it.

use ogv_core::{
    Body, Error, Features, Grant, Level, Limits, OpId, PublicKey, Purpose, Result, Signature, Signed, fail,
    verify_batch,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

const SIGNATURES_AT_ONCE: usize = 2048;

pub type Unverified = (PublicKey, OpId, Signature);

pub struct Authors {
    repository: OpId,
    grants: FxHashMap<OpId, (Grant, Limits)>,
    features: Features,
    /// The highest level that any operation needs, and one that does.
    needed: (Level, OpId),
}

impl Authors {
    pub fn new(genesis: &Signed) -> Result<Self> {
        let Body::Genesis { admin, .. } = &genesis.op.body else {
            fail!(Malformed, "operation {} stands first, and is not a genesis", genesis.id);
        };
        if !admin.key.verifies(Purpose::Operation, &genesis.id.0, &genesis.signature) {
            fail!(BadSignature, "the genesis {} is not signed by its admin", genesis.id);
        }
        let grants = [(genesis.id, (admin.clone(), Limits::default()))].into_iter().collect();
        Ok(Self {
            repository: genesis.id,
            grants,
            features: Features::of(genesis),
            needed: Default::default(),
        })
    }

    /// Notes a grant or a level before it is checked. If it is bad, the whole replay fails.
    pub fn note(&mut self, signed: &Signed) {
        if let Some(grant) = signed.op.grant() {
            self.grants.insert(signed.id, (grant.clone(), signed.op.limits().cloned().unwrap_or_default()));
        }
        self.features.merge(Features::of(signed));
        self.needed = self.needed.max((signed.op.level(), signed.id));
    }

    /// Call this once every operation has been noted.
    pub fn check_level(&self) -> Result<()> {
        self.features.reaches(self.needed.0).map_err(about(self.needed.1))
    }

    /// The grant of the author of the operation `of`.
    pub fn grant(&self, author: OpId, of: OpId) -> Result<&(Grant, Limits)> {
        let Some(found) = self.grants.get(&author) else {
            fail!(UnknownKey, "operation {of} comes without its author's grant, {author}");
        };
        Ok(found)
    }

    /// Checks all but the signatures, and gives those.
    pub fn check(&self, operations: &[&Signed]) -> Result<Vec<Unverified>> {
        let mut signatures = Vec::with_capacity(operations.len());
        for Signed { id, op, signature, .. } in operations {
            if op.repository != self.repository {
                fail!(WrongRepository, "operation {id} belongs to another repository, {}", op.repository);
            }
            let (author, limits) = self.grant(op.author, *id)?;
            author.permits_within(limits, op).and_then(|()| op.check_limits()).map_err(about(*id))?;
            signatures.push((author.key, *id, *signature));
        }
        Ok(signatures)
    }
}

/// Says which operation an error is about.
pub fn about(op: OpId) -> impl Fn(Error) -> Error {
    move |cause| Error::new(cause.code, format!("operation {op}: {}", cause.message))
}

/// A batch costs about half as much when few keys made it, so give this many at once.
pub fn verify(mut signatures: Vec<Unverified>) -> Result<()> {
    signatures.par_sort_unstable_by_key(|(key, ..)| *key);
    signatures.par_chunks(SIGNATURES_AT_ONCE).try_for_each(|batch| {
        match verify_batch(batch, rand::thread_rng()).iter().position(|good| !good) {
            Some(bad) => fail!(BadSignature, "operation {} is not signed by its author", batch[bad].1),
            None => Ok(()),
        }
    })
}
