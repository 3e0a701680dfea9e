//! The work that a node signs unasked: it ends idle claims, and holds late edits.

mod claims;
mod grants;
mod history;
mod late;
mod tuning;

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::{News, Request};
use ogv_core::{OpId, Result};
use ogv_disk::Disk;
use ogv_repo::Client;
use ogv_transport::{Embedded, Options};
use parking_lot::Mutex;

use crate::cluster::{PeerCall, Peers};
use crate::duties::tuning::TIMEOUT;
use crate::feed::Feeds;
use crate::ingest::{Claims, Signer};
use crate::query::Query;
use crate::scheduler::Scheduler;
use crate::views::{LiveView, Views};

pub struct Duties {
    signer: Arc<Signer>,
    query: Arc<Query>,
    views: Arc<Views>,
    peers: Arc<Peers>,
    feeds: Arc<Feeds>,
    scheduler: Arc<Scheduler>,
    disk: Arc<dyn Disk>,
    clients: Embedded,
    claims: Arc<Claims>,
    /// The claims that someone has waited for since the pending claims were last looked at.
    awaited: Mutex<BTreeSet<OpId>>,
    saved: late::Saved,
}

impl Duties {
    pub fn start(
        (signer, claims): (Arc<Signer>, Arc<Claims>),
        query: Arc<Query>,
        feeds: Arc<Feeds>,
        scheduler: Arc<Scheduler>,
        disk: Arc<dyn Disk>,
        seed: u64,
    ) -> Result<Arc<Self>> {
        let (views, peers, clock) = (query.views.clone(), query.peers.clone(), signer.clock.clone());
        let options =
            Options { timeout: TIMEOUT, wait_for_node: false, clock: Arc::new(move || clock.now()), seed };
        let clients = Embedded::with_options((*peers.topology().signed).clone(), peers.me, options)?;
        let duties = Arc::new(Self {
            signer,
            views,
            peers,
            feeds,
            scheduler,
            disk,
            clients,
            query,
            saved: Default::default(),
            claims,
            awaited: Mutex::default(),
        });
        tokio::spawn(duties.clone().keep_ending_claims());
        tokio::spawn(duties.clone().keep_reviewing_doubts());
        tokio::spawn(duties.clone().keep_grants());
        tokio::spawn(duties.clone().keep_holding_late_edits());
        Ok(duties)
    }

    /// A client that signs under `grant`. It can read without one.
    fn client(&self, live: &LiveView, grant: OpId) -> Client {
        let secret = self.signer.key_of(live, grant);
        let (peers, key) = (self.peers.clone(), secret.public());
        self.clients.hear(News { level: live.view.catalog().features().level().0.into(), ..News::default() });
        let answer = move |request: Request| {
            let peers = peers.clone();
            async move { peers.call(peers.me, &PeerCall::Answer { key, request, hops: 2 }).await }
        };
        self.clients.client_as(secret, grant, answer).into()
    }
}
