//! With `regional` placement, rival claims can be published on both sides of a cut. When they meet, the loser is
//! voided, so that it is held whole.

use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::{Body, EditId, FileId, OpId, Result, Step, Token, Wanted, WantedConflicts};
use tokio::time::sleep;

use crate::duties::Duties;
use crate::duties::tuning::{LIST_FAILURES, ROUND};

impl Duties {
    /// For an edit that has just lost its place to another.
    pub(super) async fn hold_whole(self: Arc<Self>, file: FileId, edit: EditId) {
        for _ in 0..LIST_FAILURES {
            let Err(error) = self.void_if_split(file, edit).await else { return };
            tracing::warn!(op = %edit.op, %error, "cannot tell whether a change is split");
            sleep(ROUND).await;
        }
    }

    async fn void_if_split(&self, file: FileId, edit: EditId) -> Result<()> {
        let live = self.views.any()?;
        let cluster = self.peers.topology().layout().cluster;
        let token = Token { cluster, packs: (*live.reach(&Default::default()).await?).clone() };
        let Some(facts) = self.query.set(edit.op, &token).await? else { return Ok(()) };
        let mut firm = Vec::new();
        for claim in facts.claims.into_iter().chain([edit.op]) {
            let steps = self.query.set(claim, &token).await?.map(|it| it.steps).unwrap_or_default();
            let is_firm = !steps.is_empty() && steps.iter().all(|(step, _)| *step == Step::Publish);
            firm.extend((is_firm && !firm.contains(&claim)).then_some(claim));
        }
        if firm.is_empty() {
            return Ok(());
        }
        let conflicts = WantedConflicts::HoldingOutline(vec![edit.op]);
        let wanted = Wanted { lines: Some(0..0), conflicts, ..Wanted::default() };
        let view =
            self.client(&live, OpId::default()).at(token.clone()).read(Target::File(file), wanted).await?;
        if !view.conflicts.iter().flat_map(ogv_repo::splitting).any(|it| view.source(it.source).edit == edit)
        {
            return Ok(());
        }
        for claim in firm {
            let (void, _) = self.signer.sign(&live, Body::Step { claim, step: Step::Void }, &[]).await?;
            self.signer.vitals.voided_claims.add(1);
            self.signer.save(&live, void, token.packs.clone()).await?;
        }
        Ok(())
    }
}
