//! A key that is renewed has a new grant. A client goes on under that, and takes the edits of both for its own.

use std::collections::BTreeSet;

use ogv_core::api::Whose;
use ogv_core::{Code, Error, Level, Limits, OpId, Result};
use ogv_edit::{Sealed, Signer};

use crate::session::Signers;
use crate::{Client, Snapshot, wrong_reply};

impl Client {
    /// After the `refusal` of what was signed under `grant`: whether the key has another by now, which signs from here on.
    pub(crate) async fn is_renewed(&self, grant: OpId, refusal: &Error) -> bool {
        refusal.code == Code::Forbidden && self.has_other_grant(grant).await
    }

    pub(crate) async fn has_other_grant(&self, grant: OpId) -> bool {
        if self.signer().author == grant
            && let Ok(welcome) = Box::pin(self.live().welcome()).await
            && welcome.caller.id != grant
            && welcome.caller.grant.key == self.signer().key.public()
        {
            self.go_on_under(welcome.caller.id);
        }
        self.signer().author != grant
    }

    /// If `sealed` is refused, what is signed next may have a new grant.
    pub(crate) async fn noting_renewal<T>(
        &self,
        sealed: &Sealed,
        sending: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let sent = sending.await;
        if let (Err(refusal), Some(first)) = (&sent, sealed.operations().next()) {
            self.is_renewed(first.op.author, refusal).await;
        }
        sent
    }

    fn go_on_under(&self, grant: OpId) {
        let signers = self.session.signers.last();
        if signers.first.author != grant {
            signers.next.set(Box::new(Signers::new(Signer { author: grant, ..signers.first.clone() }))).ok();
        }
    }

    /// If this key has been renewed or widened, does the same for `agent`, which is from [`Client::own_agent`].
    /// Both then go on under their new grants.
    #[ogv_core::boxed]
    pub async fn pass_on_renewal(&self, agent: &Client) -> Result<()> {
        let newest = self.live().welcome().await?.caller.id;
        if newest != self.signer().author && agent.signer().key.public() != self.signer().key.public() {
            self.cluster().client_for(self.signer().key.clone(), newest).share_limits(agent).await?;
            self.go_on_under(newest);
        }
        Ok(())
    }

    /// Grants `agent` again, unless it has this key's paths and time.
    pub(crate) async fn share_limits(&self, agent: &Client) -> Result<()> {
        if self.level() < Level::LIMITED_KEYS {
            return Ok(());
        }
        let facts_of = async |client: &Client| {
            self.observe(&client.token())?;
            self.live().keys(Whose::Grant(client.signer().author)).await?.pop().ok_or_else(wrong_reply)
        };
        let (own, theirs) = futures::try_join!(facts_of(self), facts_of(agent))?;
        let shared = |it: Limits| (it.branches_only && !it.is_read_only(), it.write, it.expires);
        if shared(own.limits) != shared(theirs.limits) {
            let grant = self.grant_within(theirs.author.grant, Limits::default()).await?.op;
            agent.observe(&self.token())?;
            agent.go_on_under(grant);
        }
        Ok(())
    }
}

impl Snapshot {
    /// Whether no node has this change.
    pub(crate) async fn is_nowhere(&self, sealed: &Sealed) -> bool {
        // No node takes what is stamped after its grant's end, so one that is out of reach need not be asked.
        if let Some(head) = sealed.operations().find(|it| it.id == sealed.op)
            && let Ok(grants) = Box::pin(self.live().keys(Whose::Grant(head.op.author))).await
            && grants.iter().any(|it| it.limits.has_expired(head.op.stamp))
        {
            return true;
        }
        let found = async { self.acknowledged().await.and(self.live().operation(sealed.op).await) };
        Box::pin(found).await.is_err_and(|error| error.code == Code::NotFound)
    }

    /// `grant`, and those of `others` that are grants of the same key.
    #[ogv_core::boxed]
    pub async fn of_same_key(&self, grant: OpId, others: Vec<OpId>) -> Result<BTreeSet<OpId>> {
        let mut all = BTreeSet::from_iter(others.into_iter().chain([grant]));
        if all.len() > 1 {
            let authors = self.authors(Vec::from_iter(all.iter().copied())).await?;
            all.retain(|&other| authors.get(other).grant.key == authors.get(grant).grant.key);
        }
        Ok(all)
    }
}

impl Client {
    /// The grants of this client's key that have an edit in a conflict, and the one that it signs under.
    #[ogv_core::boxed]
    pub async fn own_in(&self, conflict: &crate::report::Conflict) -> Result<BTreeSet<OpId>> {
        let grants = conflict.contenders.iter().map(|each| each.credit.grant).collect();
        self.of_same_key(self.signer().author, grants).await
    }
}
