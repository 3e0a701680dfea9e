//! Changes the layout with no vote. It calls the nodes as one of them, since a seat that is left alone serves no client.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ogv_core::{Code, NodeId, SignedLayout, fail};
use ogv_net::{Link, Network, Tls};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::ClusterDir;

const PATIENCE: Duration = Duration::from_secs(5);

impl ClusterDir {
    /// Takes on the newest layout that any running node has. This directory may have missed some changes.
    pub async fn learn_layout(&mut self) -> Result<()> {
        let answers =
            self.call_all(|link, node| async move { ogv_node::layout_at(&link, node).await }).await?;
        let Some(theirs) = answers.into_iter().flatten().max_by_key(|it| it.layout.version) else {
            fail!(Unavailable, "no node answers, so the present layout is unknown"; "start the nodes that are left");
        };
        let newest = std::cmp::max_by_key(self.layout.clone(), theirs, |it| it.layout.version);
        self.adopt(newest, &[])
    }

    /// Gives `layout` to each node that is running. The others get it from those, or from a node that starts with it.
    pub async fn force(&self, layout: &SignedLayout) -> Result<()> {
        let give = |link, node| {
            let layout = layout.clone();
            async move { ogv_node::give_layout(&link, node, &layout).await }
        };
        let mut failures = self.call_all(give).await?.into_iter().filter_map(Result::err);
        failures.find(|error| error.code == Code::Invalid).map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    /// The answers that come in time.
    async fn call_all<T: Send + 'static, F: Future<Output = ogv_core::Result<T>> + Send + 'static>(
        &self,
        call: impl Fn(Link, NodeId) -> F,
    ) -> Result<Vec<ogv_core::Result<T>>> {
        let layout = &self.layout.layout;
        let network: Arc<dyn Network> =
            Arc::new(Tls::peer(&self.root.authority.issue(&self.nodes()[0].address)?)?);
        let calls = layout
            .members()
            .map(|id| timeout(PATIENCE, call(Link::new(network.clone(), &layout.node(id).address), id)));
        Ok(JoinSet::from_iter(calls).join_all().await.into_iter().flatten().collect())
    }
}
