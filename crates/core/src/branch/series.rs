//! The works of one change. Their nonce starts with how many they are, and a `/`.

use std::collections::{BTreeMap, BTreeSet};

use crate::{OpId, Operation, Signed};

/// The nonce that `count` works share. It ends with their [`Operation::first_unseen`], if one is given.
pub fn series_nonce(count: usize, random: &str, first_unseen: Option<u64>) -> String {
    format!("{count}/{random}{}", first_unseen.map(|it| format!("@{it}")).unwrap_or_default())
}

impl Operation {
    /// How many works its change has. Work of 0.4.0 does not say, and keeps the rules of laying that it was signed under.
    pub fn series(&self) -> Option<usize> {
        self.nonce.as_ref()?.split_once('/')?.0.parse().ok()
    }

    /// The number from which its author had seen no act on its branch. That is its own, unless it has counted past unsent work.
    pub fn first_unseen(&self) -> Option<u64> {
        let said = || self.nonce.as_ref()?.rsplit_once('@')?.1.parse().ok();
        self.branch().map(|it| it.number.min(said().unwrap_or(u64::MAX)))
    }

    /// Whether it is a start that gives its branch its base, if it is the last such. With none, the first work does that.
    pub fn sets_base(&self) -> bool {
        self.series().is_some() && self.work().is_some_and(|it| it.edits.is_empty())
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
