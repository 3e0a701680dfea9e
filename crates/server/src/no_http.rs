//! Takes the place of `ogv-http` in a build without it. A connection that speaks HTTP is closed.

use std::sync::Arc;

use ogv_core::{NodeId, Result};
use ogv_net::Pin;
use ogv_node::Node;

pub struct Api;

impl Api {
    pub fn new(_: Arc<Node>, _: NodeId, _: Pin) -> Result<Self> {
        Ok(Self)
    }

    pub async fn serve<Stream>(&self, _: Stream) {
        tracing::warn!("refused a client: this build has no HTTP interface");
    }
}

pub fn is_contained() -> bool {
    false
}
