//! Holds back the acknowledgement of a rule, a close or a rejection until nothing can get past it.

use std::sync::{Arc, Weak};

use futures::future::join_all;
use ogv_core::api::BranchReading;
use ogv_core::periods::FRESH;
use ogv_core::{Cut, Error, NodeId, Result, error, fail};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Pact, Peers};
use crate::feed::{Feeds, Wait};
use crate::ingest::earlier::stalled_seats;
use crate::ingest::paths::Bounds;
use crate::ingest::rights::{Context, fetch};
use crate::ingest::tuning::{BINDING_WAIT, FIRST_PAUSE, MERGING_PAUSE};
use crate::query::Query;
use crate::views::LiveView;

/// Waits out the merges whose gate may have missed an act that is now saved. Each had saved its attempt before it looked.
pub async fn await_merges(query: &Query, feeds: &Feeds, live: &LiveView, name: &str) -> Result<()> {
    let began = Instant::now();
    live.reach(&feeds.latest(Wait::InReach).await.cut).await.ok();
    while began.elapsed() < 2 * BINDING_WAIT {
        let reading = BranchReading { name: name.into(), known: Vec::new(), all_merges: true };
        let facts =
            async { query.some_branches(vec![(reading, Some(Vec::new()))], &live.view.now()?.token).await };
        if facts.await.is_ok_and(|it| !it[0].is_merging) {
            return Ok(());
        }
        sleep(MERGING_PAUSE).await;
    }
    fail!(NotConfirmed, "that is saved, but a merge of the branch {name} is under way, and may still land"; "try again")
}

/// The same for a rule, which any pending change may have missed. Only one that is no merge and that the rules allow is let go.
pub async fn await_changes(query: &Query, feeds: &Feeds, live: &LiveView) -> Result<()> {
    let (began, mut awaited) = (Instant::now(), Vec::new());
    live.reach(&feeds.latest(Wait::InReach).await.cut).await.ok();
    for claim in live.view.pending_claims() {
        let Some(attempt) = live.view.pending_claim(claim.id).and_then(|it| it.attempt) else { continue };
        let is_allowed = async {
            let token = live.view.now()?.token.clone();
            let context = Context { live, beside: &Default::default(), token: &token, is_import: false };
            let change = fetch(query, &[attempt.change], context).await?.remove(0);
            if change.op.merging().is_some() {
                return Ok(false);
            }
            let bounds = Bounds::of(&live.view.catalog(), &change);
            Box::pin(bounds.check(&change, query, context)).await.map(|_| true)
        };
        if !is_allowed.await.unwrap_or(false) {
            awaited.push(claim.id);
        }
    }
    while awaited.iter().any(|&attempt| live.view.pending_claim(attempt).is_some()) {
        if began.elapsed() >= 2 * BINDING_WAIT {
            fail!(NotConfirmed, "the rule is saved, but a change that is under way may still land without it"; "try again");
        }
        sleep(MERGING_PAUSE).await;
    }
    // An attempt stops being pending a moment before the view's cut has its end.
    live.reach(&feeds.latest(Wait::InReach).await.cut).await.ok();
    Ok(())
}

/// Each node that answers must have applied `packs`, and no seat may have a write from before that is not saved yet.
/// One that is silent may have sealed one, which nobody can take back.
pub async fn await_binding(peers: &Peers, packs: Cut) -> Result<()> {
    let (topology, call) = (peers.topology(), Pact::Applies(packs).into());
    let (layout, members) = (topology.layout(), Vec::from_iter(topology.layout().members()));
    let asked = Vec::from_iter(members.iter().map(|&id| peers.call_within::<bool>(BINDING_WAIT, id, &call)));
    let (began, answers) = (Instant::now(), join_all(asked).await);
    // A silent node goes by its last news for a moment, and must then ask a majority.
    if answers.iter().any(Result::is_err) {
        sleep_until(began + FRESH).await;
    }
    for (id, answer) in members.into_iter().zip(answers) {
        if !answer.unwrap_or(!layout.takes_writes(id)) {
            return Err(unbound(peers, id));
        }
    }
    stalled_seats(peers, &[]).await.first().map_or(Ok(()), |&(seat, _)| Err(unbound(peers, seat)))
}

fn unbound(peers: &Peers, node: NodeId) -> Error {
    error!(
        NotConfirmed,
        "the rule is saved, but until node {} has caught up or is replaced, a write that it has taken may still land without it",
        peers.topology().layout().node(node).name;
        "make it again then"
    )
}

/// The calls with edits that this node may have checked and not yet sealed. Those that begin now share the last.
#[derive(Default)]
pub struct UnderWay(Mutex<Vec<Arc<()>>>);

impl UnderWay {
    /// The call is under way until this is dropped.
    pub fn begin(&self) -> Arc<()> {
        let mut all = self.0.lock();
        if all.is_empty() {
            all.push(Arc::default());
        }
        all[all.len() - 1].clone()
    }

    /// Whether those that have begun so far end within a short wait.
    pub async fn have_ended(&self) -> bool {
        let (began, earlier) = (Instant::now(), self.set_apart());
        while earlier.iter().any(|it| it.strong_count() > 1) {
            if began.elapsed() >= BINDING_WAIT / 2 {
                return false;
            }
            sleep(FIRST_PAUSE).await;
        }
        true
    }

    fn set_apart(&self) -> Vec<Weak<()>> {
        let mut all = self.0.lock();
        all.retain(|it| Arc::strong_count(it) > 1);
        let earlier = all.iter().map(Arc::downgrade).collect();
        all.push(Arc::default());
        earlier
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_waits_only_for_the_calls_that_began_before_it() {
    let calls = UnderWay::default();
    let earlier = calls.begin();
    assert!(!calls.have_ended().await);
    let (have_ended, _later) = tokio::join!(calls.have_ended(), async {
        sleep(MERGING_PAUSE).await;
        let later = calls.begin();
        drop(earlier);
        later
    });
    assert!(have_ended && !calls.have_ended().await);
}
