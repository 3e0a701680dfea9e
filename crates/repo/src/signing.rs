//! Planning and signing for a caller whose reads, or whose sending, are apart in time from the call.

use ogv_core::{Edit, Entry, FileId, Result, Token};

use crate::{Change, Client, Parcel, Plan};

impl Client {
    /// As [`Client::plan`], for changes that were thought out at `seen`. A new file follows a directory that has
    /// been moved since then, even if this client has read at a later cut.
    pub async fn plan_as_of(&self, seen: Option<Token>, changes: Vec<Change>) -> Result<Plan> {
        let moves_one = changes.iter().any(|change| matches!(change, Change::MoveDirectory { .. }));
        seen.filter(|_| !moves_one).map_or_else(|| self.clone(), |seen| self.at(seen)).plan(changes).await
    }

    /// As [`Client::sign`], having read the repository's rules, so that an entry in a list cannot hold the whole change.
    pub async fn sign_under_rules(&self, mut plan: Plan, message: &str) -> Result<Parcel> {
        plan.claim_if_lone();
        // A directory may move before this is sent, and only a claim's look sees that.
        let is_in_directory = |entry: &Entry| entry.path.directories().next().is_some();
        if !self.session.is_proxy
            && !plan.each_file
            && !plan.is_undo
            && plan.decides.is_empty()
            && plan.draft.edits().filter_map(Edit::entry).any(is_in_directory)
        {
            plan.seen.get_or_insert_with(|| self.live().token());
            plan.draft.claiming.always = true;
        }
        if plan.draft.edits().nth(1).is_some() {
            let rules = Box::pin(self.rules()).await?;
            // Once its caller has signed this, nobody can make a stale entry again. So that is done now.
            if self.session.is_proxy && plan.decides.is_empty() && !plan.is_undo {
                let draft = &plan.draft;
                let is_entry = |&file: &FileId| {
                    draft.only_inserts(file) && draft.path_of(file).is_some_and(|path| rules.keeps_all(path))
                };
                let entries = Vec::from_iter(draft.files().filter(is_entry));
                Box::pin(self.remake(&mut plan, &entries)).await?;
            }
        }
        self.sign(plan, message)
    }
}
