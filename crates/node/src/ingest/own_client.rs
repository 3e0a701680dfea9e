//! A client inside the node, for work that reads the repository as any client would.

use std::sync::Arc;

use ogv_core::api::{News, Request};
use ogv_core::{OpId, Result};
use ogv_transport::{Client, Embedded, Options};

use crate::cluster::{PeerCall, Peers};
use crate::ingest::Signer;
use crate::ingest::tuning::OWN_TIMEOUT;
use crate::views::LiveView;

pub struct OwnClients {
    signer: Arc<Signer>,
    peers: Arc<Peers>,
    clients: Embedded,
}

impl OwnClients {
    pub fn new(signer: Arc<Signer>, peers: Arc<Peers>, seed: u64) -> Result<Arc<Self>> {
        let clock = signer.clock.clone();
        let options = Options {
            timeout: OWN_TIMEOUT,
            wait_for_node: false,
            clock: Arc::new(move || clock.now()),
            seed,
        };
        let clients = Embedded::with_options((*peers.topology().signed).clone(), peers.me, options)?;
        Ok(Arc::new(Self { signer, peers, clients }))
    }

    /// The same, with clients that count what they read in `budget`.
    pub fn within(&self, budget: Arc<ogv_net::Budget>) -> Arc<Self> {
        Arc::new(Self {
            signer: self.signer.clone(),
            peers: self.peers.clone(),
            clients: self.clients.clone().within(budget),
        })
    }

    /// A client that signs under `grant`. It can read without one.
    pub fn under(&self, live: &LiveView, grant: OpId) -> Client {
        let secret = self.signer.key_of(live, grant);
        let (peers, key) = (self.peers.clone(), secret.public());
        self.clients.hear(News { level: live.view.catalog().features().level().0.into(), ..News::default() });
        let answer = move |request: Request| {
            let peers = peers.clone();
            async move { peers.call(peers.me, &PeerCall::Answer { key, request, hops: 2 }).await }
        };
        let client = self.clients.client_as(secret, grant, answer);
        client.go_by_lines();
        client
    }
}
