//! The client's jobs inside a node, for interfaces that prove their callers' keys themselves.

use std::sync::Arc;

use futures::future::BoxFuture;
use ogv_core::api::{Request, Response};
use ogv_core::{NodeId, OpId, Result, SecretKey, SignedLayout};

use crate::{Client, Cluster, Options};

pub(crate) type Answerer = Arc<dyn Fn(Request) -> BoxFuture<'static, Result<Response>> + Send + Sync>;

/// Makes clients that use no network, and share one cache of authors.
pub struct Embedded {
    cluster: Cluster,
    ungranted: SecretKey,
}

impl Embedded {
    pub fn new(layout: SignedLayout, node: NodeId) -> Result<Self> {
        let cluster = Cluster::new(None, layout, Vec::new(), node, Options::default())?;
        Ok(Self { cluster, ungranted: SecretKey::from_seed(rand::random()) })
    }

    /// A client whose requests go to `answer`, once each. It has no granted key, so no node would take
    /// what it signs.
    pub fn client<F>(&self, answer: impl Fn(Request) -> F + Send + Sync + 'static) -> Client
    where
        F: Future<Output = Result<Response>> + Send + 'static,
    {
        let answerer: Answerer = Arc::new(move |request| Box::pin(answer(request)));
        let client = self.cluster.client_for(self.ungranted.clone(), OpId::default());
        Client { answerer: Some(answerer), retries: false, ..client }
    }
}
