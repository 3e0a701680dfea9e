//! Ed25519 keys and signatures. ZIP 215 gives one verdict, alone or in a batch.

use std::collections::HashMap;
use std::sync::Mutex;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::VerificationKey;
use rand::{CryptoRng, Rng, RngCore};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::PublicKey;

/// A [`Verifier`] keeps the points of so many keys, at about 200 bytes each.
const KEPT_POINTS: usize = 28_000;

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
    pub(crate) fn message(self, hash: &[u8; 32]) -> [u8; 40] {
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
pub fn verify_all(purpose: Purpose, items: &[Signing], rng: impl RngCore + CryptoRng) -> Vec<bool> {
    Verifier::default().verdicts(purpose, items, rng)
}

/// A key, a hash, and what is said to be the one's signature of the other.
pub type Signing = (PublicKey, [u8; 32], Signature);

/// Checks batch after batch. It keeps the points of recent keys, since finding one takes a sixth of a check.
#[derive(Default)]
pub struct Verifier(Mutex<HashMap<PublicKey, EdwardsPoint>>);

impl Verifier {
    /// One verdict for each: the same as checking it alone.
    pub fn verdicts(&self, purpose: Purpose, items: &[Signing], rng: impl RngCore + CryptoRng) -> Vec<bool> {
        if items.len() > 1 && self.all_hold(purpose, items, rng) == Some(true) {
            return vec![true; items.len()];
        }
        items.iter().map(|(key, hash, signature)| key.verifies(purpose, hash, signature)).collect()
    }

    /// ZIP 215's equation for a batch: `8 Σ z (R + k A - s B) = 0`, with a random `z` for each signature.
    /// `None` if some bytes are no point or no scalar.
    fn all_hold(&self, purpose: Purpose, items: &[Signing], mut rng: impl RngCore) -> Option<bool> {
        let mut items = Vec::from_iter(items);
        items.sort_unstable_by_key(|(key, ..)| key);
        let terms = 2 * items.len() + 1;
        let (mut scalars, mut points) = (Vec::with_capacity(terms), Vec::with_capacity(terms));
        let mut of_base = Scalar::ZERO;
        for by_one_key in items.chunk_by(|one, next| one.0 == next.0) {
            let mut of_key = Scalar::ZERO;
            for (key, hash, Signature([r, s])) in by_one_key {
                let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(purpose.message(hash));
                let z = Scalar::from(rng.r#gen::<u128>());
                of_base -= z * Option::<Scalar>::from(Scalar::from_canonical_bytes(*s))?;
                of_key += z * Scalar::from_bytes_mod_order_wide(&k.finalize().into());
                scalars.push(z);
                points.push(CompressedEdwardsY(*r).decompress()?);
            }
            scalars.push(of_key);
            points.push(self.point_of(by_one_key[0].0)?);
        }
        scalars.push(of_base);
        points.push(ED25519_BASEPOINT_POINT);
        Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points).mul_by_cofactor().is_identity())
    }

    fn point_of(&self, key: PublicKey) -> Option<EdwardsPoint> {
        let kept = self.0.lock().ok()?.get(&key).copied();
        kept.or_else(|| {
            let (point, mut all) = (CompressedEdwardsY(key.0).decompress()?, self.0.lock().ok()?);
            if all.len() >= KEPT_POINTS {
                all.clear();
            }
            all.insert(key, point);
            Some(point)
        })
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Its key and its commitment may have a part of small order, which only some rules accept.
    fn crooked_signing(rng: &mut StdRng) -> Signing {
        let (secret, nonce) = (Scalar::from(rng.gen_range(0..4u8)), Scalar::from(rng.r#gen::<u128>()));
        let [key, r] = [secret, nonce]
            .map(|it| (EdwardsPoint::mul_base(&it) + EIGHT_TORSION[rng.gen_range(0..8)]).compress().0);
        let hash = rng.r#gen();
        let k = Sha512::digest([&r[..], &key, &Purpose::Operation.message(&hash)].concat());
        let s = nonce + secret * Scalar::from_bytes_mod_order_wide(&k.into());
        (PublicKey(key), hash, Signature([r, s.to_bytes()]))
    }

    /// A batch that fails is checked one by one, so the verdicts alone would not show an equation that never holds.
    #[test]
    fn the_equation_of_a_batch_holds_exactly_if_each_signature_does() {
        let (mut rng, verifier, mut held) = (StdRng::seed_from_u64(1), Verifier::default(), 0);
        for _ in 0..300 {
            let mut items = Vec::from_iter((0..rng.gen_range(1..12)).map(|_| crooked_signing(&mut rng)));
            let (key, hash, Signature([r, s])) = &mut items[0];
            if let Some(part) = [&mut key.0, hash, r, s].into_iter().nth(rng.gen_range(0..8)) {
                part[rng.gen_range(0..32)] ^= 1 << rng.gen_range(0..8);
            }
            let each = items.iter().all(|(key, hash, it)| key.verifies(Purpose::Operation, hash, it));
            assert_eq!(verifier.all_hold(Purpose::Operation, &items, &mut rng) == Some(true), each);
            held += usize::from(each);
        }
        assert!((100..200).contains(&held), "{held}");
    }

    #[test]
    fn two_wrong_signatures_do_not_cancel_out() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut items = [crooked_signing(&mut rng), crooked_signing(&mut rng)];
        for ((.., Signature([_, s])), shift) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            *s = (Scalar::from_bytes_mod_order(*s) + shift).to_bytes();
        }
        assert_eq!(Verifier::default().verdicts(Purpose::Operation, &items, rng), [false; 2]);
    }
}
