//! HTTP while a cluster of the first release is being upgraded.
//!
//! This release answers HTTP with calls that a released node cannot decode, and those nodes may have the only copies
//! of a shard. Their own calls are understood everywhere. So while one runs, HTTP connections are piped to it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{Call, Reply, Request};
use ogv_core::{NodeId, PublicKey};
use ogv_net::{Pin, Tls, TlsStream};
use ogv_node::Node;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::monitor::is_serving;

/// How long it is believed which nodes are released, and how long one of them is waited for.
const MEMORY: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Released {
    node: Arc<Node>,
    id: NodeId,
    pin: Pin,
    /// The nodes' own.
    key: PublicKey,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    asked: Option<Instant>,
    upgraded: BTreeSet<NodeId>,
    serving: Vec<NodeId>,
}

impl Released {
    pub fn new(node: Arc<Node>, id: NodeId, pin: Pin, key: PublicKey) -> Self {
        Self { node, id, pin, key, known: Mutex::new(Known { upgraded: [id].into(), ..Known::default() }) }
    }

    /// Gives `stream` back unless a released node has served it.
    pub async fn pipe(&self, mut stream: Box<TlsStream>) -> Option<Box<TlsStream>> {
        for address in self.addresses().await {
            let protocol = if stream.get_ref().1.alpn_protocol() == Some(b"h2") { "h2" } else { "http/1.1" };
            if let Ok(Ok(mut onward)) =
                timeout(PATIENCE, Tls::http(self.pin, protocol).stream(&address)).await
            {
                tokio::io::copy_bidirectional(&mut stream, &mut onward).await.ok();
                return None;
            }
        }
        Some(stream)
    }

    /// Of a few released nodes that serve, this region's first.
    async fn addresses(&self) -> Vec<String> {
        // A level is raised only once every node supports it.
        if self.node.news().level > 0 {
            return Vec::new();
        }
        let (mut known, signed) = (self.known.lock().await, self.node.layout());
        let layout = &signed.layout;
        if layout.members().all(|id| known.upgraded.contains(&id)) {
            return Vec::new();
        }
        if known.asked.is_none_or(|asked| asked.elapsed() > MEMORY) {
            let request = Request { token: Default::default(), exact: false, call: Call::Status };
            if let Ok(Reply::Status(mut all)) = self.node.answer(self.key, request).await.map(|it| it.reply) {
                let upgraded = all.extract_if(.., |it| it.metrics.contains_key("supported_level"));
                known.upgraded.extend(upgraded.map(|it| it.node));
                known.serving = all.iter().filter(|it| is_serving(it.health)).map(|it| it.node).collect();
                known.serving.sort_by_key(|&id| layout.node(id).region != layout.node(self.id).region);
                known.asked = Some(Instant::now());
            }
        }
        known.serving.iter().take(3).map(|&id| layout.node(id).address.clone()).collect()
    }
}
