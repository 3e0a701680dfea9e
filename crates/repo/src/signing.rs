//! Planning and signing for a caller whose reads, or whose sending, are apart in time from the call.

use ogv_core::{FileId, Result, Token};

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
        // A directory may move before this is sent. A claim is then held, and anything else follows it afterwards.
        plan.stays.extend(self.session.claims.vacated_by_unsent(plan.placed()));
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
        let moves = plan.draft.claiming.moves.clone();
        let parcel = self.sign(plan, message)?;
        self.session.claims.signed_moves(parcel.op(), moves);
        Ok(parcel)
    }
}
