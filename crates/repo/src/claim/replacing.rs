//! A claim that says held edits again. Either it or a decision may put their lines in the tree, and never both.
//!
//! So it withdraws them once it is saved, when a conflict has its own edits, and before it is published. That
//! withdrawal contends with any decision.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use futures::channel::oneshot;
use ogv_core::api::{Target, Verdict};
use ogv_core::{Edit, Fate, Result, Step, Wanted};
use tokio::time::{Instant, timeout};

use super::{Driver, End, FRESH_VERDICT, Rights};
use crate::{Client, HeldEdits, Parcel, Withdrawal};

impl Parcel {
    /// If it is a claim, it is not published once somebody has kept some of `held`. A claim with a condition takes no
    /// notice, as it may yet be withdrawn itself.
    pub fn say_again(&mut self, held: HeldEdits) {
        self.notes.says_again = held;
    }
}

impl Client {
    /// Whether some of these edits, which were held, have been decided otherwise than by a mere drop.
    pub(crate) async fn was_kept(&self, held: &HeldEdits) -> Result<bool> {
        let reads = held.iter().map(|(file, edits)| {
            let fates = Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|edit| edit.op)));
            (Target::File(*file), Wanted { lines: Some(0..0), fates, ..Wanted::default() })
        });
        let mut settlers = BTreeSet::new();
        for view in self.read_all(reads.collect()).await? {
            for (_, fate) in view.fates.iter().filter(|(edit, _)| held[&view.file].contains(edit)) {
                match fate {
                    Fate::Applied => return Ok(true),
                    Fate::Settled(by) => drop(settlers.insert(by.op)),
                    _ => {}
                }
            }
        }
        let is_drop = |edit: &Edit| match edit {
            Edit::Create { .. } => false,
            Edit::Content { hunks, .. } => hunks.is_empty(),
            Edit::Name { change, .. } => change.is_none(),
        };
        Ok(!self.by_id(settlers).await?.values().flat_map(|it| it.op.edits()).all(is_drop))
    }
}

impl Driver<'_> {
    /// Follows the first look. Gives the verdict to go on from, or the change's end if `held` has been kept.
    pub(super) async fn withdraw_earlier(
        &mut self,
        held: &HeldEdits,
        verdict: Verdict,
    ) -> Result<ControlFlow<End, Verdict>> {
        let has_ended = verdict.steps.iter().any(|(step, _)| *step != Step::Renew);
        if held.is_empty() || self.is_conditional || has_ended {
            return Ok(ControlFlow::Continue(verdict));
        }
        let (client, (working, done)) = (self.client, oneshot::channel());
        let withdrawing = async move {
            let _working = working;
            client.withdraw(held, held, None).await.map(|found| found == Withdrawal::Kept)
        };
        let (was_kept, gave_way) = futures::join!(withdrawing, self.give_way_until(verdict, done));
        match (was_kept, gave_way?) {
            (Ok(true), false) => self.end(Step::Withdraw, Vec::new(), None).await.map(ControlFlow::Break),
            // It is held, and may be being decided too.
            (Ok(true), true) => {
                let deadline = Instant::now().checked_add(client.timeout());
                self.await_claims(&[self.lease.claim().op], deadline).await?;
                Ok(ControlFlow::Break(End { step: Step::Void, obstacles: Vec::new(), reply: None }))
            }
            (Err(error), _) if error.retryable() => Err(error),
            // A withdrawal that is refused does not stop the change. Its sender tries that again, and reports it.
            _ => self.look(Vec::new()).await.map(ControlFlow::Continue),
        }
    }

    /// An older decision may be waiting for this claim, and the withdrawal for that decision. Says if it gave way.
    async fn give_way_until(&self, mut verdict: Verdict, mut done: oneshot::Receiver<()>) -> Result<bool> {
        while verdict.rivals.iter().all(|(age, _)| *age > self.age) {
            if timeout(FRESH_VERDICT, &mut done).await.is_ok() {
                return Ok(false);
            }
            verdict = self.look(Vec::new()).await?;
        }
        if self.rights != Rights::All {
            // Only a node may void it, once it is idle.
            self.lease.give_up();
            return Ok(true);
        }
        let void = self.client.sign_step(self.lease.claim(), Step::Void, None)?;
        self.client.submit(vec![void.submission()]).await.map(|_| true)
    }
}
