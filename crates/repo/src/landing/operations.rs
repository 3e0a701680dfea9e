//! The operations that make up one change: its parts, and its attempts.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Body, Edit, OpId, Result, Signed};
pub(crate) use ogv_edit::{id_of, parts_of};

use crate::Snapshot;

/// A change, however many operations it took.
pub(crate) struct Whole {
    /// What a landing calls it: its first claim, what published its staged parts, or its one operation.
    pub id: OpId,
    pub operations: Vec<Signed>,
}

impl Whole {
    /// Its branch's name and its operation, if it is work on one.
    pub fn work(&self) -> Option<(&str, &Signed)> {
        let work = self.operations.first().filter(|it| it.op.work().is_some())?;
        Some((&work.op.branch()?.name, work))
    }
}

impl Snapshot {
    /// The change that `op` belongs to. Lines and contenders may name a part or a later attempt, where a
    /// landing and the log name the whole.
    #[ogv_core::boxed]
    pub async fn whole_of(&self, op: OpId) -> Result<OpId> {
        Ok(id_of(&self.head_of(op).await?))
    }

    /// As [`Snapshot::whole_of`], for an operation that has edits. It fetches none, as one may have a megabyte.
    pub(crate) async fn whole_of_edits(&self, op: OpId) -> Result<OpId> {
        let Some(set) = self.set(op).await? else { return Ok(op) };
        Ok(match (set.age, set.claims.first()) {
            (Some(age), _) => age.first,
            _ if !set.claimant.is_claimed => set.steps.first().map_or(op, |(_, publish)| *publish),
            (None, Some(&claim)) => {
                self.set(claim).await?.and_then(|it| it.age).map_or(claim, |age| age.first)
            }
            (None, None) => op,
        })
    }

    /// An operation that is no part and no step: `op` itself, or one that lists it or that it follows.
    async fn head_of(&self, op: OpId) -> Result<Signed> {
        self.head_with(self.operation(op).await?).await
    }

    pub(crate) async fn head_with(&self, signed: Signed) -> Result<Signed> {
        let op = signed.id;
        let head = match signed.op.body {
            Body::Step { claim, .. } => Some(claim),
            Body::Staged(_) => self.set(op).await?.and_then(|set| Some(set.steps.first()?.1)),
            Body::Part(_) => {
                // A decision that adopts its files lists it too, and is younger than its own change.
                let claims = self.set(op).await?.into_iter().flat_map(|set| set.claims);
                return Ok(self
                    .by_id(claims.collect())
                    .await?
                    .into_values()
                    .min_by_key(Signed::age)
                    .unwrap_or(signed));
            }
            _ => None,
        };
        match head {
            Some(head) => self.operation(head).await,
            None => Ok(signed),
        }
    }

    pub(crate) async fn change_of(&self, op: OpId) -> Result<Whole> {
        self.change_with(self.operation(op).await?).await
    }

    pub(crate) async fn change_with(&self, signed: Signed) -> Result<Whole> {
        let head = self.head_with(signed).await?;
        let (id, mut attempts) = (id_of(&head), BTreeSet::new());
        if head.op.claim().is_some() {
            attempts.extend(
                self.set(id).await?.into_iter().flat_map(|set| set.claims).filter(|it| *it != head.id),
            );
        }
        let attempts = self.by_id(attempts).await?.into_values().filter(|claim| id_of(claim) == id);
        Ok(Whole { id, operations: self.with_parts(attempts.chain([head])).await?.into_values().collect() })
    }

    /// Some operations, and all that they list or publish, but for the changes whose files they adopt.
    pub(crate) async fn with_parts(
        &self,
        heads: impl IntoIterator<Item = Signed>,
    ) -> Result<BTreeMap<OpId, Signed>> {
        let mut found = BTreeMap::from_iter(heads.into_iter().map(|signed| (signed.id, signed)));
        let parts =
            BTreeSet::from_iter(found.values().flat_map(parts_of).filter(|part| !found.contains_key(part)));
        let (parts, mut own) = (self.by_id(parts).await?, BTreeSet::new());
        for head in found.values() {
            let listed = BTreeSet::from_iter(parts_of(head));
            let all = listed.iter().filter_map(|op| parts.get(op).or(found.get(op))).chain([head]);
            let adopted = all.flat_map(|it| it.op.edits()).filter_map(Edit::adopts).map(|file| file.0.op);
            own.extend(&listed - &adopted.collect());
        }
        // What publishes staged parts may name a claim too, which has parts of its own.
        let publishers = found.values().filter(|it| matches!(it.op.body, Body::Publish(_)));
        let named = publishers.flat_map(parts_of).filter_map(|op| parts.get(&op));
        let claims =
            Vec::from_iter(named.filter(|it| !parts_of(it).is_empty() && it.op.claim().is_some()).cloned());
        found.extend(parts.into_iter().filter(|(op, _)| own.contains(op)));
        if !claims.is_empty() {
            found.extend(Box::pin(self.with_parts(claims)).await?);
        }
        Ok(found)
    }

    pub(crate) async fn by_id(&self, ops: BTreeSet<OpId>) -> Result<BTreeMap<OpId, Signed>> {
        if ops.is_empty() { Ok(BTreeMap::new()) } else { self.operations_by_id(Vec::from_iter(ops)).await }
    }
}
