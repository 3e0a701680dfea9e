//! Who the page signs as, the nodes' health, and each region's digests.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use futures::future::join_all;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Layout, Result, Token, fail};
use serde_json::json;

use super::Shared;
use crate::wire::{Answer, Who};

/// Short, so that the page says soon when the cluster is out of reach.
const STATUS_TIME: Duration = Duration::from_secs(4);
/// A region's first digest hashes every file.
const DIGEST_TIME: Duration = Duration::from_secs(600);

pub async fn welcome(session: Shared) -> Answer {
    let (welcome, _) = futures::try_join!(session.client.welcome(), session.client.latest())?;
    Ok(Json(json!({"who": Who::signer(&welcome.caller), "region": session.client.region()})))
}

async fn statuses(session: &Shared) -> Result<(Layout, Vec<NodeStatus>)> {
    let mut statuses = session.client.with_timeout(STATUS_TIME).status().await?;
    let layout = session.client.cluster().layout().layout.clone();
    statuses.retain(|status| usize::from(status.node.0) < layout.nodes.len());
    Ok((layout, statuses))
}

pub async fn status(session: Shared) -> Answer {
    let (layout, statuses) = statuses(&session).await?;
    let metric = |status: &NodeStatus, name: &str| status.metrics.get(name).copied();
    let nodes = statuses.iter().map(|status| {
        let node = layout.node(status.node);
        json!({
            "name": node.name, "region": node.region, "address": node.address, "health": status.health,
            "group": layout.seat_of(status.node), "shards": node.shards.iter().count(),
            "lag": status.lag, "alarms": status.alarms,
            "acknowledged": metric(status, "acknowledged_total"), "reads": metric(status, "reads_total"),
            "cpu": metric(status, "cpu_seconds_total"),
            "memory": metric(status, "resident_bytes"), "disk": metric(status, "disk_bytes"),
        })
    });
    // Each node counts the operations of its shards, and some repeat another's.
    let operations = layout.regions().into_iter().map(|region| {
        let here = statuses.iter().filter(|status| layout.node(status.node).region == region);
        let counts =
            here.filter_map(|it| Some((layout.node(it.node).shards, metric(it, "view_operations")?)));
        BTreeMap::from_iter(counts).into_values().sum::<f64>() as u64
    });
    Ok(Json(
        json!({"placement": layout.placement, "operations": operations.max(), "nodes": Vec::from_iter(nodes)}),
    ))
}

/// At the newest cut that every ready node has, so that no region has to wait, or to ask another.
pub async fn digests(session: Shared) -> Answer {
    let (layout, statuses) = statuses(&session).await?;
    let ready = statuses.iter().filter(|status| status.health == Health::Ready);
    let Some(packs) = ready.map(|status| status.cut.clone()).reduce(|a, b| a.meet(&b)) else {
        fail!(Unavailable, "no node is ready; try again when one is");
    };
    let token = Token { cluster: layout.cluster, packs };
    let client = session.client.at(token.clone()).with_timeout(DIGEST_TIME);
    let digests = async |region: &str| {
        // Another region would answer for a node that cannot, and that would prove nothing.
        let mut here = statuses.iter().filter(|status| layout.node(status.node).region == region);
        if let Some(status) = here.find(|status| status.health != Health::Ready) {
            fail!(Unavailable, "not asked, because {} is not ready", layout.node(status.node).name);
        }
        client.digest_in(region).await
    };
    let digests = &digests;
    let regions = join_all(layout.regions().into_iter().map(|region| async move {
        match digests(&region).await {
            Ok((digests, _)) => json!({"region": region, "digests": digests}),
            Err(error) => json!({"region": region, "problem": error.message}),
        }
    }));
    Ok(Json(json!({"token": token.to_string(), "regions": regions.await})))
}
