//! Calls for whoever has the cluster's authority. A node answers them even while it serves no client.

use ogv_core::{NodeId, Release, Result, SignedLayout, codec};
use ogv_net::Link;
use serde::de::DeserializeOwned;

use crate::cluster::{Pact, PeerCall};

/// The layout that `node` has. `link` must show a node's certificate.
pub async fn layout_at(link: &Link, node: NodeId) -> Result<SignedLayout> {
    call(link, node, Pact::GetLayout.into()).await
}

/// Has `node` take a later layout, with no vote.
pub async fn give_layout(link: &Link, node: NodeId, layout: &SignedLayout) -> Result<()> {
    call(link, node, Pact::PutLayout(Box::new(layout.clone())).into()).await
}

async fn call<T: DeserializeOwned>(link: &Link, node: NodeId, call: PeerCall) -> Result<T> {
    codec::decode(&link.call(call.encode(node, node, Release::BUILT)).await?)?
}
