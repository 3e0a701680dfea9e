//! The works of one change. Their nonce starts with how many they are, and a `/`.

use std::collections::{BTreeMap, BTreeSet};

use crate::{OpId, Operation, Signed};

/// The nonce that `count` works share.
pub fn series_nonce(count: usize, random: &str) -> String {
    format!("{count}/{random}")
}

impl Operation {
    /// How many works its change has. Work of 0.4.0 does not say, and keeps the rules of laying that it was signed under.
    pub fn series(&self) -> Option<usize> {
        self.nonce.as_ref()?.split_once('/')?.0.parse().ok()
    }

    /// Whether both are works of one change.
    pub fn is_fellow_of(&self, other: &Operation) -> bool {
        self.nonce.is_some()
            && (self.author, self.stamp, &self.nonce) == (other.author, other.stamp, &other.nonce)
            && self.work().and(other.work()).is_some()
    }
}

/// Those of some works whose change has more than are among them.
pub fn incomplete<'a>(works: impl Iterator<Item = &'a Signed>) -> BTreeSet<OpId> {
    let mut changes = BTreeMap::<_, BTreeSet<OpId>>::new();
    for Signed { id, op, .. } in works.filter(|it| it.op.series() > Some(1)) {
        changes.entry((op.series(), op.author, op.stamp, &op.nonce)).or_default().insert(*id);
    }
    changes.into_iter().filter(|(key, ids)| Some(ids.len()) < key.0).flat_map(|(_, ids)| ids).collect()
}
