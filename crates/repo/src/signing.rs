//! Signing for a caller that sends the operations itself, later.

use crate::{Client, Parcel, Plan};

impl Client {
    /// As [`Client::sign`], having read the repository's rules, so that an entry in a list cannot hold the whole change.
    pub async fn sign_under_rules(&self, plan: Plan, message: &str) -> ogv_core::Result<Parcel> {
        if plan.draft.edits().nth(1).is_some() {
            Box::pin(self.rules()).await?;
        }
        self.sign(plan, message)
    }
}
