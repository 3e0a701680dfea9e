use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::slice::from_ref;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use indicatif::HumanBytes;
use ogv_client::{Client, Options};
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Code, Error, Layout, NodeId, NodeInfo, fail};
use ogv_server::ClusterDir;
use serde_json::json;

use super::releases::{Releases, release_of};
use crate::context::Context;
use crate::output::{Out, Safe, style};

/// How long each node has to say why it does not serve.
const ASKING: Duration = Duration::from_secs(2);

/// Show each node's health, lag and alarms, and how far an upgrade has come
///
/// It exits with 0 if any node answers, unless you give `--check`. If none does, it tells why for each node of DIR.
#[derive(clap::Args)]
pub struct Args {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Fail unless every node is ready and has no alarm
    #[arg(long)]
    check: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = match (super::connect(args.dir.as_deref(), cx).await, &args.dir) {
        (Err(error), Some(dir)) if is_unavailable(&error) => {
            return Err(why_none_serves(&ClusterDir::open(dir)?, cx).await?.map_or(error, Into::into));
        }
        (client, _) => client?,
    };
    let (layout, mut statuses) = (&client.cluster().layout().layout, client.status().await?);
    statuses.retain(|status| usize::from(status.node.0) < layout.nodes.len());
    super::outlive::explain(layout);
    let unwell = statuses.iter().filter(|it| it.health != Health::Ready || !it.alarms.is_empty());
    let unwell = Vec::from_iter(unwell.map(|it| &*layout.node(it.node).name));
    if args.check && !unwell.is_empty() {
        fail!(Unavailable, "these nodes are not ready, or have alarms: {}", unwell.join(", "); "leave out `--check` to see more");
    }
    let (hubs, releases) = (hubs_of_leaves(layout), Releases::of(layout, &statuses, ogv_net::release()));
    let described = statuses.iter().map(|status| {
        let node = layout.node(status.node);
        json!({
            "name": node.name, "region": node.region, "address": node.address, "health": status.health,
            "lag": status.lag, "alarms": status.alarms, "layout_version": status.layout_version,
            "group": layout.seat_of(status.node), "takes_writes": layout.takes_writes(status.node),
            "shards": node.shards.iter().count(), "metrics": status.metrics,
            "release": release_of(status).map(|it| it.to_string()),
            "follows": hubs.get(&status.node).map(|&hub| &layout.node(hub).name),
        })
    });
    let value = json!({"placement": layout.placement, "outlives": super::outlive::in_force(layout), "layout_version": layout.version, "nodes": Vec::from_iter(described), "upgrade": releases});
    cx.print(&value, |out| table(out, layout, &statuses).and_then(|()| releases.print(out)))
}

fn is_unavailable(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|it| it.code == Code::Unavailable)
}

/// A node that is starting can check no key, and so gives no status. This has what each of several says as it refuses.
async fn why_none_serves(cluster: &ClusterDir, cx: &Context) -> Result<Option<Error>> {
    let (key, nodes) = (cx.secret_key()?, cluster.nodes());
    let ask = async |node: &&NodeInfo| {
        let options = Options { timeout: ASKING, ..Options::default() };
        let refusal = Client::connect(cluster.network(), from_ref(&node.address), key.clone(), options).await;
        refusal.err().map(|it| Error { message: it.message.replace(&node.address, "its address"), ..it })
    };
    let Some(refusals) = Option::<Vec<_>>::from_iter(join_all(nodes.iter().map(ask)).await) else {
        return Ok(None);
    };
    let mut by_cause = BTreeMap::<String, Vec<&str>>::new();
    for (node, refusal) in nodes.iter().zip(refusals) {
        by_cause.entry(refusal.to_string()).or_default().push(&node.name);
    }
    let causes =
        Vec::from_iter(by_cause.iter().map(|(cause, names)| format!("{}: {cause}", names.join(", "))));
    Ok((nodes.len() > 1)
        .then(|| Error::new(Code::Unavailable, format!("no node serves.\n{}", causes.join("\n")))))
}

fn hubs_of_leaves(layout: &Layout) -> BTreeMap<NodeId, NodeId> {
    let in_region = |region: String| {
        let hubs = layout.hubs(&region);
        layout.leaves(&region, &hubs).into_iter().zip(hubs.into_iter().cycle())
    };
    layout.regions().into_iter().flat_map(in_region).collect()
}

fn table(out: &mut Out, layout: &Layout, statuses: &[NodeStatus]) -> Result<()> {
    let width = layout
        .members()
        .map(|id| layout.node(id))
        .map(|it| it.name.len().max(it.region.len()))
        .fold(6, usize::max);
    let (palette, line) = (out.palette, format!("{:width$}  {:width$}", "NODE", "REGION"));
    writeln!(out, "{line}  HEALTH       GROUP       SHARDS       LAG      MEMORY        DISK")?;
    let hubs = hubs_of_leaves(layout);
    for status in statuses {
        let node = layout.node(status.node);
        let (name, region) = (Safe::new(&node.name), Safe::new(&node.region));
        let colour = if status.health == Health::Ready { style::GOOD } else { style::BAD };
        let health = palette.paint(colour, format!("{:?}", status.health).to_lowercase());
        let group = match layout.seat_of(status.node) {
            Some(group) if layout.takes_writes(status.node) => group.to_string(),
            Some(group) => format!("{group}, retired"),
            None if hubs.contains_key(&status.node) => "leaf".into(),
            None => "-".into(),
        };
        let bytes =
            |name| status.metrics.get(name).map_or("-".into(), |&bytes| HumanBytes(bytes as u64).to_string());
        let (shards, lag) = (node.shards.iter().count(), status.lag);
        write!(out, "{name:width$}  {region:width$}  {health:11}  {group:11} {shards:6} {lag:9}")?;
        writeln!(out, " {:>11} {:>11}", bytes("resident_bytes"), bytes("disk_bytes"))?;
        for alarm in &status.alarms {
            writeln!(out, "  {} {}", palette.paint(style::BAD, "alarm:"), Safe::new(alarm))?;
        }
    }
    Ok(())
}
