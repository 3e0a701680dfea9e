//! The key with which a cluster's nodes sign their own work: holds, steps of claims and decisions on lists.

use ogv_core::{Grant, Kind, SecretKey};

/// Every node of a cluster has the same one, as they share the `secret`.
pub fn node_key(secret: &[u8; 32]) -> SecretKey {
    SecretKey::from_seed(blake3::derive_key("ogv 2 node key", secret))
}

/// What an admin must grant before that key can sign anything.
pub fn node_grant(secret: &[u8; 32]) -> Grant {
    Grant {
        key: node_key(secret).public(),
        name: "cluster".into(),
        kind: Kind::Node,
        admin: false,
        vouch: false,
    }
}
