//! Planning and signing for a caller whose reads, or whose sending, are apart in time from the call.

use ogv_core::{Result, Token};

use crate::{Change, Client, Parcel, Plan};

impl Client {
    /// As [`Client::plan`], for changes that were thought out at `seen`. A new file follows a directory that has
    /// been moved since then, even if this client has read at a later cut.
    #[ogv_core::boxed]
    pub async fn plan_as_of(&self, seen: Option<Token>, changes: Vec<Change>) -> Result<Plan> {
        self.plan_since(&Vec::from_iter(self.first_token().into_iter().chain(seen)), changes).await
    }

    /// As [`Client::sign`], having read the repository's rules, so that an insertion in a list is an entry.
    #[ogv_core::boxed]
    pub async fn sign_under_rules(&self, mut plan: Plan, message: &str) -> Result<Parcel> {
        plan.claim_if_lone();
        Box::pin(self.heed_notes(&mut plan)).await?;
        match self.branch_name() {
            Some(_) => Box::pin(self.anchor(&mut plan)).await?,
            None => Box::pin(self.keep_paths(&mut plan.draft)).await?,
        }
        self.know_fresh_rules(&plan).await?;
        self.spend_other_generated(&mut plan).await?;
        self.sign(plan, message)
    }
}
