//! Landing a change whole. See "Landing a claim" in `docs/reduction.md`.
//!
//! The node that is sent a change is its `driver`. It saves an attempt, looks for rivals, and asks a `witness` to publish.
//! The two witnesses of an attempt see to it that no fault leaves it both published and voided. `crossing` shortens the look,
//! `judgement` says what a trial means, `deferring` lets an older rival go first, `home` says which node may drive,
//! `doubts` deals with an attempt whose witness is out of reach, and `stranded` with one that nobody may end yet.
//! `again` lands a change that a backup has published.

mod again;
mod crossing;
mod deferring;
mod doubts;
mod driver;
mod home;
mod judgement;
mod stranded;
mod tuning;
mod turns;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

pub use driver::{Landing, Request};
pub use home::is_for_home;
use ogv_core::{Body, Cut, NodeId, OpId, Position, Result, Step};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
pub use witness::{Plea, Testimony, Word};

use crate::feed::Feeds;
use crate::ingest::{Gate, Keys, Signer};
use crate::query::Query;
use crate::views::LiveView;

pub struct Claims {
    signer: Arc<Signer>,
    keys: Arc<Keys>,
    query: Arc<Query>,
    feeds: Arc<Feeds>,
    pub gate: Gate,
    /// The attempts that this process has signed, and answers for.
    own: Mutex<BTreeMap<OpId, Stage>>,
    /// Those that it has given up before it asked any witness, each with when. It may still void them.
    abandoned: Mutex<BTreeMap<OpId, Instant>>,
    signed: AtomicU64,
    book: Mutex<witness::Book>,
    doubts: Mutex<doubts::Doubts>,
    stranded: Mutex<BTreeSet<OpId>>,
    deferrals: deferring::Deferrals,
    last_pack: crossing::LastPack,
    /// When each seat of the home last failed a call that was passed to it.
    failed_seats: Mutex<BTreeMap<NodeId, Instant>>,
    turns: Arc<turns::Turns>,
}

/// What a driver says of an attempt that it still answers for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Driven,
    /// It will not land, and stays pending only until its client's next call.
    Lingering,
}

impl Claims {
    pub fn new(
        signer: Arc<Signer>,
        keys: Arc<Keys>,
        query: Arc<Query>,
        feeds: Arc<Feeds>,
        gate: Gate,
    ) -> Arc<Self> {
        let (own, abandoned, signed, book, doubts, deferrals, last_pack) = Default::default();
        Arc::new(Self {
            signer,
            keys,
            query,
            feeds,
            gate,
            own,
            abandoned,
            signed,
            book,
            doubts,
            stranded: Mutex::default(),
            deferrals,
            last_pack,
            failed_seats: Mutex::default(),
            turns: Arc::default(),
        })
    }

    pub fn stages(&self, attempts: &[OpId]) -> Vec<Option<Stage>> {
        let own = self.own.lock();
        attempts.iter().map(|attempt| own.get(attempt).copied()).collect()
    }

    /// The pending attempts that this node has given up, and alone may end, each with the step for that.
    pub fn abandoned(&self, live: &LiveView) -> Vec<(OpId, Step)> {
        let mut abandoned = self.abandoned.lock();
        abandoned.retain(|_, since| since.elapsed() < tuning::ABANDONED_KEPT);
        abandoned
            .keys()
            .filter_map(|&id| Some((id, live.view.pending_claim(id)?.attempt?.failure())))
            .collect()
    }

    /// Saves these steps in one pack, which rests on `cut`, and waits until `live` has it.
    pub async fn take_steps(&self, live: &LiveView, steps: &[(OpId, Step)], cut: &Cut) -> Result<Position> {
        let mut signed = Vec::new();
        for &(claim, step) in steps {
            signed.push(self.signer.sign(live, Body::Step { claim, step }, &[]).await?.0);
        }
        let mut entrant = self.signer.entrant(live, signed.remove(0), cut.clone()).await?;
        entrant.riders.extend(signed.into_iter().map(|it| it.bytes));
        let position = self.signer.packer.enter(entrant, Instant::now()).await?;
        reach(live, &Cut::from_iter([position])).await.map(|()| position)
    }
}

/// Waits longer than a read would, since the pack of a wide change takes a view long.
async fn reach(live: &LiveView, packs: &Cut) -> Result<()> {
    let began = Instant::now();
    loop {
        match live.reach(packs).await {
            Err(_) if began.elapsed() < tuning::APPLYING => {}
            reached => return reached.map(drop),
        }
    }
}
