//! A private key, and signing with it.

use std::sync::{Arc, OnceLock};

use ed25519_zebra::{SigningKey, VerificationKeyBytes};

use crate::{PublicKey, Purpose, Seed, Signature};

/// A private key. It never leaves its client.
#[derive(Clone)]
pub struct SecretKey {
    public: PublicKey,
    forms: Arc<Forms>,
}

struct Forms {
    portable: SigningKey,
    /// It gives the same signatures in less than half the time, if the processor can run it.
    #[cfg(target_arch = "x86_64")]
    fast: OnceLock<Option<graviola::signing::eddsa::Ed25519SigningKey>>,
    for_seeds: OnceLock<[u8; 32]>,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let forms = Forms {
            portable: SigningKey::from(seed),
            #[cfg(target_arch = "x86_64")]
            fast: OnceLock::new(),
            for_seeds: OnceLock::new(),
        };
        Self { public: PublicKey(VerificationKeyBytes::from(&forms.portable).into()), forms: Arc::new(forms) }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.forms.portable.into()
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// A seed that nobody without this key can tell from a random one, and that the same fields get again.
    pub(crate) fn seed_for(&self, fields: &[u8]) -> Seed {
        let derive = || blake3::derive_key("ogv 2027-01-05 seed of an operation's salts", &self.seed());
        Seed(blake3::keyed_hash(self.forms.for_seeds.get_or_init(derive), fields).as_bytes().as_chunks().0[0])
    }

    pub fn sign(&self, purpose: Purpose, hash: &[u8; 32]) -> Signature {
        let message = purpose.message(hash);
        #[cfg(target_arch = "x86_64")]
        if let Some(key) = self.forms.fast.get_or_init(|| fast_key(&self.seed())) {
            return Signature::from_bytes(&key.sign(&message));
        }
        Signature::from_bytes(&self.forms.portable.sign(&message).to_bytes())
    }
}

/// Graviola panics on a processor that lacks any of these.
#[cfg(target_arch = "x86_64")]
fn fast_key(seed: &[u8; 32]) -> Option<graviola::signing::eddsa::Ed25519SigningKey> {
    use std::arch::is_x86_feature_detected as has;
    let has_all = has!("aes")
        && has!("pclmulqdq")
        && has!("bmi1")
        && has!("bmi2")
        && has!("adx")
        && has!("avx")
        && has!("avx2");
    has_all.then(|| graviola::signing::eddsa::Ed25519SigningKey::from_bytes(seed).ok())?
}

#[test]
fn every_processor_gives_the_same_signature() {
    for number in 0..64u8 {
        let (key, hash) = (SecretKey::from_seed(crate::Hash::of(&[number]).0), [number; 32]);
        let portable = key.forms.portable.sign(&Purpose::Operation.message(&hash));
        assert_eq!(key.sign(Purpose::Operation, &hash).as_bytes(), portable.to_bytes());
    }
}
