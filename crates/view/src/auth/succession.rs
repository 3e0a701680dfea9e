//! Which key of a person's replaces which. Only an admin grants a person, so that is always an admin's word.
//!
//! A name is no proof of it, as two people may have one. Nor is the old key's signature, as that may be stolen.

use std::sync::Arc;

use ogv_core::{Grant, Kind, OpId, Operation, PublicKey, Result, SUCCEEDS_LABEL, covers, fail};

use super::Catalog;
use super::grants::Granted;

pub fn replaced_in(op: &Operation) -> Option<PublicKey> {
    op.labels.get(SUCCEEDS_LABEL)?.parse().ok()
}

impl Catalog {
    /// The key that one grant replaces.
    pub(super) fn predecessor(&self, granted: &Granted) -> Option<PublicKey> {
        granted.replaces.filter(|&old| self.can_replace(&granted.grant, old))
    }

    /// The keys that any grant of this one's key replaces, and those that they had replaced.
    pub(super) fn replaced_by(&self, granted: &Granted) -> Vec<PublicKey> {
        let (mut found, mut next) =
            (Vec::new(), (granted.grant.kind == Kind::Person).then_some(granted.grant.key));
        let mut seen = 0;
        while let Some(holder) = next.and_then(|key| self.grants.holder(key)) {
            for old in holder.grants.iter().filter_map(|&id| self.predecessor(&*self.grants.get(id)?)) {
                found.extend((!found.contains(&old)).then_some(old));
            }
            (next, seen) = (found.get(seen).copied(), seen + 1);
        }
        found
    }

    /// Leaves out each of a key's grants that its sponsor's new key has made again. So the agent is told of the new grant by
    /// every node, also by one that has not yet heard that the old key is revoked.
    pub(super) fn drop_handed_over(&self, grants: &mut Vec<(Arc<Granted>, OpId)>) {
        if grants.len() < 2 {
            return;
        }
        let takes_over = |new: &Granted, old: &Granted| {
            let people = self.grants.sponsors(new).last().zip(self.grants.sponsors(old).last());
            people.is_some_and(|(new, old)| {
                self.replaced_by(&new).contains(&old.grant.key)
                    && !self.replaced_by(&old).contains(&new.grant.key)
            }) && covers(new.rights(), old.rights())
        };
        let all = grants.clone();
        grants.retain(|(old, _)| !all.iter().any(|(new, _)| new.by != old.by && takes_over(new, old)));
    }

    pub(super) fn check_succession(&self, op: &Operation, new: &Grant) -> Result<()> {
        if op.labels.contains_key(SUCCEEDS_LABEL)
            && !replaced_in(op).is_some_and(|old| self.can_replace(new, old))
        {
            fail!(Invalid, "a key can replace only another of the same person"; "grant it to a person, under the old key's name");
        }
        Ok(())
    }

    fn can_replace(&self, new: &Grant, old: PublicKey) -> bool {
        let is_theirs = |it: &Granted| it.grant.kind == Kind::Person && it.grant.name == new.name;
        new.kind == Kind::Person
            && new.key != old
            && self.of_key(old).into_iter().any(|id| self.grants.get(id).is_some_and(|it| is_theirs(&it)))
    }
}
