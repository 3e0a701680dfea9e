//! A node's part in claims: it drives those of programs that sign once, and voids those whose driver has gone.
//! One that was restored or imported may have been published since, so it is voided only when someone waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use ogv_core::api::{Answer, Call, Query, Reply};
use ogv_core::{Code, OpId, Position, Result, Step, Token, fail};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::duties::Duties;
use crate::duties::tuning::{IDLE, REGION_TURN, ROUND, TIMEOUT, VOIDS};
use crate::ingest::{Endings, Posted};
use crate::views::LiveView;

type Watched = BTreeMap<OpId, Watch>;

/// Of one pending claim.
#[derive(Clone, Copy)]
struct Watch {
    /// When the view last had word of it, and since when this node has watched it be silent.
    renewed: u64,
    since: Instant,
    /// Its pack, and whether that is history. `None` until that has been asked.
    origin: Option<(Position, bool)>,
    is_awaited: bool,
}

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
                    // Its driver may have listed the edits again.
                    for later in client.set(claim.id).await?.into_iter().flat_map(|set| set.claims) {
                        await_end(&client, later).await?;
                    }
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

    pub fn note_awaited(&self, claim: OpId) {
        self.awaited.lock().insert(claim);
    }

    pub(super) async fn keep_voiding(self: Arc<Self>) {
        let mut watched = Watched::new();
        loop {
            sleep(ROUND).await;
            for claim in std::mem::take(&mut *self.awaited.lock()) {
                watched.entry(claim).and_modify(|it| it.is_awaited = true);
            }
            // Drivers could not be heard either, so each gets its full time again.
            if self.void_idle(&mut watched).await.is_err() {
                watched.clear();
            }
        }
    }

    async fn void_idle(&self, watched: &mut Watched) -> Result<()> {
        // The `Publish` of a claim from before a loss may be waiting to be saved again, so that is treated as history.
        let doubted = self.feeds.before_loss().await?;
        let live = &*self.views.any()?;
        let topology = self.peers.topology();
        let own = &topology.layout().node(self.peers.me).region;
        let turn = topology.layout().regions().iter().position(|region| region == own).unwrap_or(0);
        let (patience, began) = (IDLE + REGION_TURN * turn as u32 + self.scheduler.delay(), Instant::now());
        let is_idle = |it: &Watch, patience| {
            let is_left_alone = !it.is_awaited
                && it.origin.is_some_and(|(pack, is_history)| is_history || doubted.contains(pack));
            began.saturating_duration_since(it.since) >= patience && !is_left_alone
        };
        watch(live, watched);
        let unasked = watched.iter_mut().filter(|(_, it)| is_idle(it, patience) && it.origin.is_none());
        join_all(Vec::from_iter(unasked.take(VOIDS).map(|(claim, it)| self.ask_origin(live, *claim, it))))
            .await;
        if !watched.values().any(|it| is_idle(it, patience) && it.origin.is_some()) {
            return Ok(());
        }
        let endings = Endings { signer: &self.signer, query: &self.query, feeds: &self.feeds, live };
        let unheard = endings.look().await?.unheard;
        // With regional placement a region that is cut off ends its own claims, once their drivers have had more time.
        let patience = if unheard.is_empty() { patience } else { patience + IDLE };
        let is_abroad = |it: &&mut Watch| {
            let group_of = |pack: Position| topology.layout().group_of(pack.stream);
            !unheard.is_empty()
                && it
                    .origin
                    .is_some_and(|(pack, _)| group_of(pack).is_none_or(|group| topology.is_abroad(group)))
        };
        watched.values_mut().filter(is_abroad).for_each(|it| it.since = Instant::now());
        watch(live, watched);
        let idle = watched.iter().filter(|(_, it)| is_idle(it, patience) && it.origin.is_some());
        // The rest get a look of their own, since this one grows old.
        let idle = Vec::from_iter(idle.map(|(claim, _)| *claim).take(VOIDS));
        if idle.is_empty() { Ok(()) } else { endings.void(idle, &unheard).await }
    }

    /// If it fails, it is asked again in the next round.
    async fn ask_origin(&self, live: &LiveView, claim: OpId, watch: &mut Watch) -> Result<()> {
        if let Some(found) = live.watch(live.view.locate(claim, &live.view.now()?))? {
            watch.origin = Some((found.position, self.is_history(found.position).await?));
        }
        Ok(())
    }
}

fn watch(live: &LiveView, watched: &mut Watched) {
    let now = Instant::now();
    let pending = live.view.pending_claims().into_iter().map(|claim| {
        let new = Watch { renewed: claim.renewed, since: now, origin: None, is_awaited: false };
        (claim.id, watched.get(&claim.id).copied().filter(|it| it.renewed == new.renewed).unwrap_or(new))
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
