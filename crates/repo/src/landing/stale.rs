//! What becomes of a plan whose files have changed by the time that it is sent.

use std::ops::ControlFlow::{self, Break, Continue};

use ogv_core::api::IfStale;
use ogv_core::{FileId, Level, Result};

use crate::{Client, Landed, Plan};

/// How often a plan is made again before it is saved as it is. A claim then goes on with attempts.
const TRIES: usize = 4;

impl Client {
    /// What the node is to do if the plan is stale, and whether the plan could then be made again.
    pub(crate) fn provide_for_staleness(&self, plan: &Plan, tries: usize) -> (IfStale, bool) {
        if !plan.withdraws() && (tries > TRIES || !self.can_remake(plan)) {
            return (IfStale::Hold, false);
        }
        // A wide claim is made again by later attempts, which need not send its other files.
        let is_wide = plan.draft.files().nth(64).is_some() || !plan.staged.is_empty();
        let is_claimed = plan.draft.is_claimed(Level::SUPPORTED);
        let may_refuse = plan.withdraws() || tries < TRIES;
        // The claim of a parted draft is saved before the rest could be refused.
        let must_be_saved =
            plan.draft.is_tolerant() || plan.draft.is_parted(Level::SUPPORTED) || is_wide && is_claimed;
        let refuses = may_refuse && !must_be_saved;
        let kept = refuses || is_claimed || !plan.decides.is_empty();
        (if refuses { IfStale::Refuse } else { IfStale::Hold }, kept)
    }

    /// The plan to send in place of one that was `stale` in those files, or else its outcome.
    pub(crate) async fn after_stale(
        &self,
        kept: Option<Plan>,
        stale: &[FileId],
        tries: &mut usize,
    ) -> Result<ControlFlow<Landed, Plan>> {
        let Some(mut plan) = kept else { return Box::pin(self.unsaved(stale)).await.map(Break) };
        *tries += 1;
        if !plan.decides.is_empty() {
            if *tries > TRIES || !Box::pin(self.decide_again(&mut plan)).await? {
                return Box::pin(self.too_late(&plan, stale)).await.map(Break);
            }
        } else if plan.is_routine() || plan.draft.claiming.read.is_some() {
            return Box::pin(self.unsaved(stale)).await.map(Break);
        } else if !Box::pin(self.remake(&mut plan, stale)).await? {
            *tries = TRIES + 1;
        }
        if plan.is_empty() {
            return Ok(Break(Landed { token: self.live().token(), read_back: true, ..Landed::default() }));
        }
        Ok(Continue(plan))
    }
}
