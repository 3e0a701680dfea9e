//! Checks that each operation is signed by a granted key that may sign it.

use ogv_core::{Body, Error, Grant, OpId, PublicKey, Purpose, Result, Signature, Signed, fail, verify_batch};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

const SIGNATURES_AT_ONCE: usize = 2048;

pub type Unverified = (PublicKey, OpId, Signature);

pub struct Authors {
    repository: OpId,
    grants: FxHashMap<OpId, Grant>,
}

impl Authors {
    pub fn new(genesis: &Signed) -> Result<Self> {
        let Body::Genesis { admin, .. } = &genesis.op.body else {
            fail!(Malformed, "operation {} stands first, and is not a genesis", genesis.id);
        };
        if !admin.key.verifies(Purpose::Operation, &genesis.id.0, &genesis.signature) {
            fail!(BadSignature, "the genesis {} is not signed by its admin", genesis.id);
        }
        Ok(Self { repository: genesis.id, grants: [(genesis.id, admin.clone())].into_iter().collect() })
    }

    /// Notes a grant before it is checked. If it is bad, the whole replay fails.
    pub fn note(&mut self, signed: &Signed) {
        if let Body::Grant(grant) = &signed.op.body {
            self.grants.insert(signed.id, grant.clone());
        }
    }

    /// Checks all but the signatures, and gives those.
    pub fn check(&self, operations: &[&Signed]) -> Result<Vec<Unverified>> {
        let mut signatures = Vec::with_capacity(operations.len());
        for Signed { id, op, signature, .. } in operations {
            if op.repository != self.repository {
                fail!(WrongRepository, "operation {id} belongs to another repository, {}", op.repository);
            }
            let Some(author) = self.grants.get(&op.author) else {
                fail!(UnknownKey, "operation {id} comes without its author's grant, {}", op.author);
            };
            let admitted = author.permits(op).and_then(|()| op.check_limits());
            admitted.map_err(|cause| Error::new(cause.code, format!("operation {id}: {cause}")))?;
            signatures.push((author.key, *id, *signature));
        }
        Ok(signatures)
    }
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
