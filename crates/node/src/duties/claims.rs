//! A node's part in claims: it drives those of programs that sign once, and voids those whose driver has gone.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::api::{Answer, Call, Query, Reply};
use ogv_core::{Body, Code, OpId, Result, Step, Token, fail};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::duties::Duties;
use crate::duties::tuning::{IDLE, REGION_TURN, ROUND, TIMEOUT, VOIDS};
use crate::feed::Wait;
use crate::ingest::Posted;
use crate::views::LiveView;

/// For each pending claim, when the view last had word of it, and since when this node has watched it be silent.
type Watched = BTreeMap<OpId, (u64, Instant)>;

impl Duties {
    /// Drives a claim that was saved at `token`, and gives a token that has its end. A claim has one driver, so
    /// for a repeat it only waits.
    pub fn see_through(
        self: &Arc<Self>,
        Posted { claim, is_new }: Posted,
        token: Token,
    ) -> JoinHandle<Result<Token>> {
        let (duties, drives) = (self.clone(), is_new && self.driven.lock().insert(claim.id));
        tokio::spawn(async move {
            let ended = async {
                let live = duties.views.any()?;
                let client = duties.client(&live, duties.signer.grant(&live).await?);
                drop(live);
                client.observe(&token)?;
                // Two nodes that are sent it at once both drive it, and the one that publishes refuses the other's Void.
                let is_ended = drives && !is_refused(client.drive(&claim).await)?;
                if !is_ended {
                    await_end(&client, claim.id).await?;
                }
                Ok(client.token())
            };
            let ended = ended.await;
            if drives {
                duties.driven.lock().remove(&claim.id);
            }
            ended
        })
    }

    pub(super) async fn keep_voiding(self: Arc<Self>) {
        let mut watched = Watched::new();
        loop {
            sleep(ROUND).await;
            let voided = match self.views.any() {
                Ok(live) => self.void_idle(&live, &mut watched).await,
                Err(error) => Err(error),
            };
            // Drivers could not be heard either, so each gets its full time again.
            if voided.is_err() {
                watched.clear();
            }
        }
    }

    async fn void_idle(&self, live: &LiveView, watched: &mut Watched) -> Result<()> {
        let topology = self.peers.topology();
        let own = &topology.layout().node(self.peers.me).region;
        let turn = topology.layout().regions().iter().position(|region| region == own).unwrap_or(0);
        let (patience, began) = (IDLE + REGION_TURN * turn as u32 + self.scheduler.delay(), Instant::now());
        let is_idle = |(_, since): &(u64, Instant)| began.saturating_duration_since(*since) >= patience;
        watch(live, watched);
        if !watched.values().any(is_idle) {
            return Ok(());
        }
        let latest = self.feeds.latest(Wait::Briefly).await;
        latest.require_complete()?;
        let cut = live.reach(&latest.cut).await?;
        watch(live, watched);
        let idle = Vec::from_iter(watched.iter().filter(|(_, it)| is_idle(it)).map(|(claim, _)| *claim));
        let void = async |claim| {
            let (void, _) = self.signer.sign(live, Body::Step { claim, step: Step::Void }, &[]).await?;
            self.signer.vitals.voided_claims.add(1);
            self.signer.save(live, void, (*cut).clone()).await
        };
        // The rest get a look of their own, since this one grows old.
        let outcomes = futures::future::join_all(idle.into_iter().take(VOIDS).map(void)).await;
        outcomes.into_iter().collect()
    }
}

fn watch(live: &LiveView, watched: &mut Watched) {
    let now = Instant::now();
    let pending = live.view.pending_claims().into_iter().map(|claim| {
        let renewed = claim.renewed;
        (
            claim.id,
            watched.get(&claim.id).copied().filter(|(seen, _)| *seen == renewed).unwrap_or((renewed, now)),
        )
    });
    *watched = pending.collect();
}

fn is_refused(driven: Result<Step>) -> Result<bool> {
    match driven {
        Err(error) if error.code == Code::Invalid => Ok(true),
        driven => driven.map(|_| false),
    }
}

async fn await_end(client: &ogv_repo::Client, claim: OpId) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        let trial = Query::Trial { claim, after: vec![claim], seen: None };
        match client.call(Call::Query(trial)).await?.reply {
            Reply::Answer(Answer::Trial(verdict)) if !verdict.steps.is_empty() => return Ok(()),
            _ => sleep(ROUND).await,
        }
    }
    fail!(NotConfirmed, "the change is saved, and has neither landed nor been held yet"; "send it again to hear which")
}
