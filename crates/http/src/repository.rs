//! The repository as a whole: its keys, tags, digests and nodes.

use std::collections::BTreeMap;

use axum::Json;
use ogv_core::Kind;
use ogv_core::api::Health;
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::Answer;
use crate::json::Page;
use crate::query::{Caller, When};

#[derive(Serialize, ToSchema)]
pub struct Author {
    /// The operation that granted the key.
    grant: String,
    key: String,
    name: String,
    /// `person` or `agent`.
    #[schema(value_type = String)]
    kind: Kind,
    admin: bool,
    /// Who granted this agent.
    sponsor: Option<String>,
    revoked: bool,
}

impl From<ogv_core::api::Author> for Author {
    fn from(ogv_core::api::Author { id, grant, sponsor, revoked }: ogv_core::api::Author) -> Self {
        let ogv_core::Grant { key, name, kind, admin, .. } = grant;
        Self { grant: id.to_string(), key: key.to_string(), name, kind, admin, sponsor, revoked }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Welcome {
    /// The genesis operation.
    repository: String,
    you: Author,
    /// The name of the node that answered.
    node: String,
    /// Any of them answers any call.
    nodes: Vec<Node>,
}

#[derive(Serialize, ToSchema)]
struct Node {
    name: String,
    region: String,
    /// `host:port`
    address: String,
}

/// Who you are, and where the nodes are.
#[utoipa::path(get, path = "/v1/welcome", params(When), responses((status = OK, body = Welcome)))]
pub async fn welcome(Caller(client): Caller) -> Answer<Welcome> {
    let welcome = client.welcome().await?;
    let (layout, repository) = (welcome.layout.layout, client.cluster().repository().to_string());
    let node = layout.node(welcome.node).name.clone();
    let nodes = layout.nodes.into_iter().filter(|it| !it.is_removed()).map(|it| Node {
        name: it.name,
        region: it.region,
        address: it.address,
    });
    Ok(Json(Welcome { repository, you: welcome.caller.into(), node, nodes: nodes.collect() }))
}

#[derive(Serialize, ToSchema)]
pub struct Latest {
    token: String,
    /// False if a replica group is cut off or has no majority. The token may then lack its newest work.
    complete: bool,
}

/// A token for all that has been acknowledged.
#[utoipa::path(get, path = "/v1/latest", params(When), responses((status = OK, body = Latest)))]
pub async fn latest(Caller(client): Caller) -> Answer<Latest> {
    let token = client.latest().await?.to_string();
    Ok(Json(Latest { token, complete: client.is_complete() }))
}

/// Every grant.
#[utoipa::path(get, path = "/v1/authors", params(When), responses((status = OK, body = Page<Author>)))]
pub async fn authors(Caller(client): Caller) -> Answer<Page<Author>> {
    let items = client.all_authors().await?.into_iter().map(Author::from).collect();
    Ok(Json(Page { items, next: None, token: client.token().to_string() }))
}

#[derive(Serialize, ToSchema)]
pub struct Tag {
    name: String,
    op: String,
    stamp: u64,
    /// The frontier hash of the operations that it names.
    frontier: String,
    /// Null if this node lacks its packs, as it does those of an imported tag. Give the name as `at` instead.
    token: Option<String>,
}

/// Every tag, oldest first.
#[utoipa::path(get, path = "/v1/tags", params(When), responses((status = OK, body = Page<Tag>)))]
pub async fn tags(Caller(client): Caller) -> Answer<Page<Tag>> {
    let items = client.tags_with_tokens().await?.into_iter().map(|(tagged, token)| Tag {
        name: tagged.tag.name,
        op: tagged.op.to_string(),
        stamp: tagged.stamp,
        frontier: tagged.tag.frontier.to_string(),
        token,
    });
    Ok(Json(Page { items: items.collect(), next: None, token: client.token().to_string() }))
}

#[derive(Serialize, ToSchema)]
pub struct Digests {
    frontier: String,
    tree: String,
    attribution: String,
    conflicts: String,
    /// Distinct operations.
    operations: u64,
    token: String,
}

/// The four digests, as this node's region computes them.
#[utoipa::path(get, path = "/v1/digest", params(When), responses((status = OK, body = Digests)))]
pub async fn digest(Caller(client): Caller) -> Answer<Digests> {
    let (all, token) = client.digest().await?;
    let [frontier, tree, attribution, conflicts] =
        [all.frontier, all.tree, all.attribution, all.conflicts].map(|hash| hash.to_string());
    Ok(Json(Digests {
        frontier,
        tree,
        attribution,
        conflicts,
        operations: all.operations,
        token: token.to_string(),
    }))
}

#[derive(Serialize, ToSchema)]
pub struct NodeStatus {
    /// Its place in `/v1/welcome`'s `nodes`.
    node: u16,
    name: String,
    /// `ready`, `recovering`, `starting` or `unreachable`.
    #[schema(value_type = String)]
    health: Health,
    /// Saved packs that it has not applied.
    lag: u64,
    alarms: Vec<String>,
    metrics: BTreeMap<String, f64>,
}

/// The health of every node, as far as this one can tell.
#[utoipa::path(get, path = "/v1/status", params(When), responses((status = OK, body = Vec<NodeStatus>)))]
pub async fn status(Caller(client): Caller) -> Answer<Vec<NodeStatus>> {
    let (statuses, layout) = (client.status().await?, client.welcome().await?.layout);
    let layout = &layout.layout;
    let listed = Vec::from_iter(layout.ids().filter(|&id| !layout.node(id).is_removed()));
    let describe = |ogv_core::api::NodeStatus { node, health, lag, alarms, metrics, .. }| {
        let (place, name) = (listed.binary_search(&node).ok()? as u16, layout.node(node).name.clone());
        Some(NodeStatus { node: place, name, health, lag, alarms, metrics })
    };
    Ok(Json(statuses.into_iter().filter_map(describe).collect()))
}
