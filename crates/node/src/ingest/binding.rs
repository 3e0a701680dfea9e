//! Holds back the acknowledgement of a rule, a close or a rejection until nothing can get past it.

use futures::future::join_all;
use ogv_core::api::BranchReading;
use ogv_core::periods::FRESH;
use ogv_core::{Cut, Result, fail};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{PeerCall, Peers};
use crate::feed::{Feeds, Wait};
use crate::ingest::paths::Bounds;
use crate::ingest::rights::{Context, fetch};
use crate::ingest::tuning::{BINDING_WAIT, MERGING_PAUSE};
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

/// Each node that answers must have applied `packs`. Those that do not must be too few to save a write by themselves.
pub async fn await_binding(peers: &Peers, packs: Cut) -> Result<()> {
    let (topology, call) = (peers.topology(), PeerCall::Applies(packs));
    let (layout, members) = (topology.layout(), Vec::from_iter(topology.layout().members()));
    let asked = Vec::from_iter(members.iter().map(|&id| peers.call_within::<bool>(BINDING_WAIT, id, &call)));
    let (began, answers) = (Instant::now(), join_all(asked).await);
    // A silent node goes by its last news for a moment, and must then ask a majority.
    if answers.iter().any(Result::is_err) {
        sleep_until(began + FRESH).await;
    }
    let mut silent = vec![0; layout.groups.len()];
    for (id, answer) in members.into_iter().zip(answers) {
        let is_bound = match (answer, layout.seat_of(id).filter(|_| layout.takes_writes(id))) {
            (Ok(has_applied), _) => has_applied,
            (Err(_), None) => true,
            (Err(_), Some(group)) => {
                silent[group] += 1;
                silent[group] < layout.groups[group].majority()
            }
        };
        if !is_bound {
            fail!(
                NotConfirmed, "the rule is saved, but node {} may not have it yet, and may still take writes to its paths", layout.node(id).name;
                "make it again once that node is in reach"
            );
        }
    }
    Ok(())
}
