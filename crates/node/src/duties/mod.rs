//! The work that a node signs unasked: it ends idle claims, and holds late edits.

mod claims;
mod grants;
mod history;
mod late;
mod tuning;

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::OpId;
use ogv_disk::Disk;
use parking_lot::Mutex;

use crate::cluster::Peers;
use crate::feed::Feeds;
use crate::ingest::{Claims, OwnClients, Signer};
use crate::query::Query;
use crate::scheduler::Scheduler;
use crate::views::Views;

pub struct Duties {
    signer: Arc<Signer>,
    query: Arc<Query>,
    views: Arc<Views>,
    peers: Arc<Peers>,
    feeds: Arc<Feeds>,
    scheduler: Arc<Scheduler>,
    disk: Arc<dyn Disk>,
    clients: Arc<OwnClients>,
    claims: Arc<Claims>,
    /// The claims that someone has waited for since the pending claims were last looked at.
    awaited: Mutex<BTreeSet<OpId>>,
    saved: late::Saved,
    kept_past: Option<late::KeptPast>,
}

impl Duties {
    pub fn start(
        (signer, claims): (Arc<Signer>, Arc<Claims>),
        query: Arc<Query>,
        feeds: Arc<Feeds>,
        scheduler: Arc<Scheduler>,
        disk: Arc<dyn Disk>,
        clients: Arc<OwnClients>,
    ) -> Arc<Self> {
        let (views, peers) = (query.views.clone(), query.peers.clone());
        let duties = Arc::new(Self {
            signer,
            views,
            peers,
            feeds,
            scheduler,
            kept_past: late::read_past(&*disk),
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
        duties
    }
}
