//! A key that is renewed has a new grant. A client goes on under that, and takes the edits of both for its own.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use ogv_core::{Code, Error, OpId, Result};
use ogv_edit::Signer;

use crate::Client;

/// A session's signer, and those that have taken its place.
pub(crate) struct Signers {
    pub first: Signer,
    next: OnceLock<Box<Signers>>,
}

impl Signers {
    pub fn new(first: Signer) -> Self {
        Self { first, next: OnceLock::new() }
    }

    pub fn last(&self) -> &Signers {
        std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref)).last().unwrap_or(self)
    }
}

impl Client {
    /// After the `refusal` of what was signed under `grant`: whether the key has another by now, which signs from here on.
    pub(crate) async fn is_renewed(&self, grant: OpId, refusal: &Error) -> bool {
        let signers = self.session.signers.last();
        if refusal.code == Code::Forbidden
            && signers.first.author == grant
            && let Ok(welcome) = Box::pin(self.live().welcome()).await
            && welcome.caller.id != grant
            && welcome.caller.grant.key == signers.first.key.public()
        {
            let next = Signer { author: welcome.caller.id, ..signers.first.clone() };
            signers.next.set(Box::new(Signers::new(next))).ok();
        }
        refusal.code == Code::Forbidden && self.signer().author != grant
    }

    /// Whether no node has this operation.
    pub(crate) async fn is_nowhere(&self, op: OpId) -> bool {
        let found = async { self.everything().await.and(self.live().operation(op).await) };
        Box::pin(found).await.is_err_and(|error| error.code == Code::NotFound)
    }

    /// `grant`, and those of `others` that are grants of the same key.
    pub async fn of_same_key(&self, grant: OpId, others: Vec<OpId>) -> Result<BTreeSet<OpId>> {
        let mut all = BTreeSet::from_iter(others.into_iter().chain([grant]));
        if all.len() > 1 {
            let authors = self.authors(Vec::from_iter(all.iter().copied())).await?;
            all.retain(|&other| authors.get(other).grant.key == authors.get(grant).grant.key);
        }
        Ok(all)
    }

    /// The grants of this client's key that have an edit in a conflict, and the one that it signs under.
    pub async fn own_in(&self, conflict: &crate::report::Conflict) -> Result<BTreeSet<OpId>> {
        let grants = conflict.contenders.iter().map(|each| each.credit.grant).collect();
        self.of_same_key(self.signer().author, grants).await
    }
}
