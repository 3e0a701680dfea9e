//! Planning and signing for a caller whose reads, or whose sending, are apart in time from the call.

use ogv_core::{Result, Token};

use crate::{Change, Client, Parcel, Plan};

impl Client {
    /// As [`Client::plan`], for changes that were thought out at `seen`. A new file follows a directory that has
    /// been moved since then, even if this client has read at a later cut.
    pub async fn plan_as_of(&self, seen: Option<Token>, changes: Vec<Change>) -> Result<Plan> {
        let moves_one = changes.iter().any(|change| matches!(change, Change::MoveDirectory { .. }));
        seen.filter(|_| !moves_one).map_or_else(|| self.clone(), |seen| self.at(seen)).plan(changes).await
    }

    /// As [`Client::sign`], having read the repository's rules, so that an insertion in a list is an entry.
    pub async fn sign_under_rules(&self, mut plan: Plan, message: &str) -> Result<Parcel> {
        plan.claim_if_lone();
        // A directory may move before this is sent. A claim is then held, and anything else follows it afterwards.
        if plan.placed().next().is_some() {
            let is_edit = !plan.is_undo && plan.decides.is_empty();
            if plan.seen.is_none() && self.session.is_proxy {
                plan.seen = Some(self.live().snapshot().await?.token());
            } else if is_edit {
                plan.seen.get_or_insert_with(|| self.live().token());
            }
            plan.draft.claiming.always |= is_edit && !plan.each_file;
        }
        Box::pin(self.keep_paths(&mut plan.draft)).await?;
        self.know_fresh_rules(&plan).await?;
        self.sign(plan, message)
    }
}
