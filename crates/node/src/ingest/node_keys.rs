//! The keys of a cluster's nodes, all derived from its secret. They use the first that is not revoked.

use ogv_core::{Grant, Kind, PublicKey, SecretKey};
use ogv_view::Catalog;
use parking_lot::Mutex;

/// The first key of the nodes that share `secret`.
pub fn node_key(secret: &[u8; 32]) -> SecretKey {
    SecretKey::from_seed(blake3::derive_key("ogv 2 node key", secret))
}

/// The key that takes the place of a revoked one.
fn successor(key: &SecretKey) -> SecretKey {
    node_key(&key.seed())
}

/// What an admin must grant before the nodes can sign anything.
pub fn node_grant(secret: &[u8; 32]) -> Grant {
    node_grants(secret).next().expect("they never end")
}

/// That grant, and then those of each key that takes the place of the one before.
pub fn node_grants(secret: &[u8; 32]) -> impl Iterator<Item = Grant> + use<> {
    std::iter::successors(Some(node_key(secret)), |key| Some(successor(key))).map(|key| Grant {
        key: key.public(),
        name: "cluster".into(),
        kind: Kind::Node,
        admin: false,
        vouch: false,
    })
}

/// Those that have been needed so far, in order.
pub struct NodeKeys(Mutex<Vec<SecretKey>>);

impl NodeKeys {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Mutex::new(vec![node_key(secret)]))
    }

    pub fn current(&self, catalog: &Catalog) -> SecretKey {
        let (mut keys, mut at) = (self.0.lock(), 0);
        while catalog.is_revoked(keys[at].public()) {
            at += 1;
            if at == keys.len() {
                let next = successor(&keys[at - 1]);
                keys.push(next);
            }
        }
        keys[at].clone()
    }

    /// Whether it is the current key, or an earlier one.
    pub fn has(&self, key: PublicKey, catalog: &Catalog) -> bool {
        self.current(catalog).public() == key || self.secret_of(key).is_some()
    }

    pub fn secret_of(&self, key: PublicKey) -> Option<SecretKey> {
        self.0.lock().iter().find(|own| own.public() == key).cloned()
    }
}
