//! Ed25519 keys and signatures. ZIP 215 gives one verdict, alone or in a batch.

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Seed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl Signature {
    pub fn from_bytes(bytes: &[u8; 64]) -> Self {
        let (halves, _) = bytes.as_chunks();
        Self([halves[0], halves[1]])
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    fn inner(&self) -> ed25519_zebra::Signature {
        ed25519_zebra::Signature::from_components(self.0[0], self.0[1])
    }
}

/// What a signature is for. It is signed too, so that no signature serves another purpose.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Operation,
    Layout,
    Connection,
    Request,
}

impl Purpose {
    fn message(self, hash: &[u8; 32]) -> [u8; 40] {
        let mut message = [0; 40];
        message[..8].copy_from_slice(match self {
            Purpose::Operation => b"ogv1 op:",
            Purpose::Layout => b"ogv1 ly:",
            Purpose::Connection => b"ogv1 cn:",
            Purpose::Request => b"ogv1 rq:",
        });
        message[8..].copy_from_slice(hash);
        message
    }
}

/// A private key. It never leaves its client.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// A seed that nobody without this key can tell from a random one, and that the same fields get again.
    pub(crate) fn seed_for(&self, fields: &[u8]) -> Seed {
        let key = blake3::derive_key("ogv 2027-01-05 seed of an operation's salts", &self.seed());
        Seed(blake3::keyed_hash(&key, fields).as_bytes().as_chunks().0[0])
    }

    pub fn sign(&self, purpose: Purpose, hash: &[u8; 32]) -> Signature {
        Signature::from_bytes(&self.0.sign(&purpose.message(hash)).to_bytes())
    }
}

impl PublicKey {
    /// Whether this is a point of small order, such as 64 zeros, under which ZIP 215 lets anyone sign.
    pub fn is_weak(&self) -> bool {
        self.verifies(Purpose::Operation, &[0; 32], &Signature([[0; 32]; 2]))
    }

    pub fn verifies(&self, purpose: Purpose, hash: &[u8; 32], signature: &Signature) -> bool {
        let key = VerificationKey::try_from(self.0);
        key.and_then(|key| key.verify(&signature.inner(), &purpose.message(hash))).is_ok()
    }
}

/// One verdict for each operation's (key, id, signature): the same as checking each alone.
pub fn verify_batch(
    items: &[(PublicKey, crate::OpId, Signature)],
    rng: impl RngCore + CryptoRng,
) -> Vec<bool> {
    verify_all(
        Purpose::Operation,
        &Vec::from_iter(items.iter().map(|(key, id, signature)| (*key, id.0, *signature))),
        rng,
    )
}

/// As [`verify_batch`], for signatures of any hashes.
pub fn verify_all(
    purpose: Purpose,
    items: &[(PublicKey, [u8; 32], Signature)],
    rng: impl RngCore + CryptoRng,
) -> Vec<bool> {
    if items.len() > 1 {
        let mut verifier = batch::Verifier::new();
        for (key, hash, signature) in items {
            verifier.queue((key.0.into(), signature.inner(), &purpose.message(hash)));
        }
        if verifier.verify(rng).is_ok() {
            return vec![true; items.len()];
        }
    }
    items.iter().map(|(key, hash, signature)| key.verifies(purpose, hash, signature)).collect()
}
