//! With `regional` placement, rival claims can be published on both sides of a cut. When they meet, the loser is
//! voided, so that it is held whole. So is each change that was built on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{ConflictFilter, Target};
use ogv_core::{Body, Conflict, ConflictKind, Contender, Cut, FileId, FileView, OpId, Position, Result};
use ogv_core::{Shard, Step, Token, Wanted, WantedConflicts};
use ogv_repo::Client;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::duties::Duties;
use crate::duties::tuning::{CUT_OFF, MENDED_AT_ONCE, ROUND, SWEEP, SWEEPS};
use crate::feed::Wait;
use crate::views::LiveView;

/// The files in which a change may be split. Each stays until it has been looked at.
#[derive(Default)]
pub struct Splits(Mutex<BTreeSet<FileId>>);

impl Splits {
    pub fn suspect(&self, file: FileId) {
        self.0.lock().insert(file);
    }
}

/// A claim that is published and not voided.
struct Firm {
    claim: OpId,
    /// Where its `Publish` is, and the cut that it was tried on.
    published_at: Position,
    tried_on: Arc<Cut>,
}

impl Firm {
    /// A decision or an undo may knowingly take a path or delete lines. Only across a cut does neither see the other.
    fn is_blind_to(&self, other: &Firm) -> bool {
        !self.tried_on.contains(other.published_at) && !other.tried_on.contains(self.published_at)
    }
}

impl Duties {
    /// Notices can be missed, and a lost path gives none. So after a start or a heal, every conflict is looked at.
    pub(super) async fn keep_changes_whole(self: Arc<Self>) {
        let (mut sweeps, mut swept_at) = (SWEEPS, Instant::now());
        loop {
            sleep(ROUND).await;
            if !self.feeds.has_heard_all_within(CUT_OFF) {
                sweeps = SWEEPS;
            } else if sweeps > 0 && swept_at.elapsed() >= SWEEP {
                sweeps -= usize::from(self.sweep().await.is_ok());
                swept_at = Instant::now();
            }
            if self.splits.0.lock().is_empty() || self.catch_up().await.is_err() {
                continue;
            }
            let files = std::mem::take(&mut *self.splits.0.lock());
            let mend = async |file| {
                if let Err(error) = self.void_split(file).await {
                    tracing::debug!(%error, "cannot tell yet whether a change is split");
                    self.splits.0.lock().extend(error.retryable().then_some(file));
                }
            };
            stream::iter(Vec::from_iter(files.into_iter().map(mend)))
                .buffer_unordered(MENDED_AT_ONCE)
                .count()
                .await;
        }
    }

    /// A `Void` is for good, and a change may seem to lose while only part of its side's work has come.
    async fn catch_up(&self) -> Result<()> {
        let latest = self.feeds.latest(Wait::WhileAlive).await;
        latest.require_complete()?;
        self.views.any()?.reach(&latest.cut).await.map(drop)
    }

    async fn sweep(&self) -> Result<()> {
        let live = self.views.any()?;
        live.reach(&self.feeds.known()).await?;
        let (client, shards) = (self.client(&live, OpId::default()), live.shards);
        drop(live);
        let mut conflicts =
            client.open_conflicts(ConflictFilter { skips_closed: true, ..ConflictFilter::default() });
        while let Some(conflict) = conflicts.try_next().await? {
            let files = conflict.files.iter().map(|view| view.file);
            self.splits.0.lock().extend(files.filter(|&file| shards.contains(Shard::of_file(file))));
        }
        Ok(())
    }

    async fn void_split(&self, file: FileId) -> Result<()> {
        let live = self.views.any()?;
        let token = Token::clone(&live.view.now()?.token);
        let client = self.client(&live, OpId::default()).at(token.clone());
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
        let (view, mut split) = (client.read(Target::File(file), wanted).await?, BTreeSet::new());
        for conflict in &view.conflicts {
            split.extend(self.split_by(&live, &client, &view, conflict).await?);
        }
        if split.is_empty() || self.ends_in_history(&live, file).await? {
            return Ok(());
        }
        for claim in split {
            let (void, _) = self.signer.sign(&live, Body::Step { claim, step: Step::Void }, &[]).await?;
            self.signer.vitals.voided_claims.add(1);
            self.signer.save(&live, void, token.packs.clone()).await?;
        }
        Ok(())
    }

    /// The published claims of which `conflict` keeps a part out of the tree.
    async fn split_by(
        &self,
        live: &LiveView,
        client: &Client,
        view: &FileView,
        conflict: &Conflict,
    ) -> Result<Vec<OpId>> {
        let ops_of = |contenders: &mut dyn Iterator<Item = &Contender>| {
            BTreeSet::from_iter(
                contenders.filter(|each| each.claimed).map(|each| view.source(each.source).edit.op),
            )
        };
        let of_side = |in_tree| conflict.contenders.iter().filter(move |each| each.in_tree == in_tree);
        let (losers, winners) = match conflict.kind {
            ConflictKind::PathTaken | ConflictKind::DeletedAndEdited => {
                (ops_of(&mut of_side(false)), Some(ops_of(&mut of_side(true))))
            }
            ConflictKind::HeldChange => {
                (ops_of(&mut of_side(false).filter(|each| !each.builds_on.is_empty())), None)
            }
            _ => (ops_of(&mut ogv_repo::splitting(conflict)), None),
        };
        let mut losers = firm_claims(live, client, losers).await?;
        if let Some(winners) = winners.filter(|_| !losers.is_empty()) {
            let winners = firm_claims(live, client, winners).await?;
            losers.retain(|loser| {
                winners.iter().any(|winner| winner.claim != loser.claim && loser.is_blind_to(winner))
            });
        }
        Ok(losers.into_iter().map(|firm| firm.claim).collect())
    }
}

/// The firm claims that have edits of `ops`.
async fn firm_claims(live: &LiveView, client: &Client, ops: BTreeSet<OpId>) -> Result<Vec<Firm>> {
    let (mut claims, mut firm) = (ops.clone(), Vec::new());
    for op in ops {
        claims.extend(client.set(op).await?.into_iter().flat_map(|facts| facts.claims));
    }
    for claim in claims {
        let steps = client.set(claim).await?.map(|facts| facts.steps).unwrap_or_default();
        if let Some(&(_, publish)) =
            steps.first().filter(|_| steps.iter().all(|(step, _)| *step == Step::Publish))
        {
            for (publish, receipt) in client.operations(&[publish]).await? {
                // An imported one names packs of another cluster.
                let packs = publish.op.rests_on.meet(&live.view.cut());
                let tried_on = live.snapshot(&Token { packs, ..client.token() }, true).await?.cut;
                firm.push(Firm { claim, published_at: receipt.position, tried_on });
            }
        }
    }
    Ok(firm)
}
