//! The last step of an upgrade, and of a restore: lets the repository use what its nodes now support.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Body, Kind, Level, Raise, fail};
use ogv_edit::About;
use ogv_server::ClusterDir;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::output;

/// Turn on the features that every node supports, and grant the nodes their key
///
/// Run it when all nodes have a new release, and after a restore from a bundle. It is safe to repeat. Once the
/// level has risen, no node can go back to a release that does not support it.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's directory, or that of `ogv serve`
    dir: PathBuf,
    /// Go no higher than this feature level [default: the highest that this program supports]
    #[arg(long, value_name = "N")]
    level: Option<u8>,
    /// Whether programs may still post operations of format 1 [default: as it is]
    #[arg(long, value_name = "BOOL")]
    old_clients: Option<bool>,
}

fn figure(status: &NodeStatus, name: &str) -> Option<u8> {
    status.metrics.get(name).map(|&value| value as u8)
}

#[derive(Serialize)]
struct Upgraded {
    level: Level,
    old_clients: bool,
    raised: bool,
    granted: bool,
    #[serde(skip)]
    before: Level,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let done = upgrade(args, cx).await?;
    cx.print(&done, |out| {
        let now = if done.level > done.before { "now " } else { "" };
        writeln!(out, "The repository is {now}at feature level {}.", done.level)?;
        if done.granted {
            writeln!(out, "The nodes have been granted their key.")?;
        }
        if !done.old_clients {
            writeln!(out, "Operations of format 1 are refused.")?;
        }
        Ok(())
    })
}

/// For `ogv serve`, which has no other node to wait for.
pub async fn upgrade_served(dir: &Path, cx: &Context) {
    match upgrade(Args { dir: dir.into(), level: None, old_clients: None }, cx).await {
        Ok(Upgraded { raised: false, .. }) => {}
        Ok(Upgraded { before, level, .. }) => output::hint(format!(
            "the repository is raised from feature level {before} to {level}, so earlier releases no longer open it"
        )),
        Err(cause) => output::hint(format!(
            "the repository takes no changes until an admin runs `ogv cluster upgrade {}`: {cause}",
            dir.display()
        )),
    }
}

async fn upgrade(args: Args, cx: &Context) -> Result<Upgraded> {
    let cluster = ClusterDir::open(&args.dir)?;
    cluster.check_running()?;
    let client = super::connect(Some(&args.dir), cx).await?;
    client.acknowledged().await?;
    let (statuses, layout) = (client.status().await?, client.cluster().layout());
    let present = Level(statuses.iter().filter_map(|it| figure(it, "feature_level")).max().unwrap_or(0));
    let admitted = statuses.iter().all(|it| figure(it, "admits_format_1") != Some(0));
    let raise = Raise {
        level: args.level.map_or(Level::SUPPORTED, Level).max(present),
        admits_format_1: args.old_clients.unwrap_or(admitted),
    };
    if raise.level > Level::SUPPORTED.max(present) {
        fail!(UnsupportedVersion, "this program supports feature levels up to {}", Level::SUPPORTED; "upgrade it");
    } else if raise.level == Level::FORMAT_1 && !raise.admits_format_1 {
        fail!(Invalid, "level 0 has only format 1"; "give a higher --level");
    }
    let is_raised = (raise.level, raise.admits_format_1) != (present, admitted);
    if is_raised {
        for status in &statuses {
            let name = &layout.layout.node(status.node).name;
            if status.health == Health::Unreachable {
                fail!(Unavailable, "{name} does not answer, so its release is unknown"; "start, replace or remove it");
            } else if figure(status, "supported_level").unwrap_or(0) < raise.level.0 {
                fail!(UnsupportedVersion, "{name} does not support feature level {}", raise.level; "upgrade it first");
            }
        }
        let outgoing =
            client.signer().sign(Body::Level(raise), &About { level: raise.level, ..client.about("") })?;
        client.submit(vec![outgoing.submission()]).await?;
        await_level(&client, raise.level, cx.timeout.unwrap_or(super::PATIENCE)).await?;
    }
    let is_granted = raise.level >= Level::FORMAT_2 && grant_only(&client, &cluster).await?;
    Ok(Upgraded {
        level: raise.level,
        old_clients: raise.admits_format_1,
        raised: is_raised,
        granted: is_granted,
        before: present,
    })
}

/// Until then, a node would refuse what the level allows.
async fn await_level(client: &Client, level: Level, patience: Duration) -> Result<()> {
    let deadline = Instant::now() + patience;
    while client.status().await?.iter().any(|it| figure(it, "feature_level").is_some_and(|own| own < level.0))
    {
        if Instant::now() > deadline {
            fail!(Unavailable, "the level is raised, but not every node has heard of it"; "run this again");
        }
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

/// Grants this cluster's key unless it has been, or the next if it is revoked,
/// and revokes that of any cluster from which the repository came.
async fn grant_only(client: &Client, cluster: &ClusterDir) -> Result<bool> {
    let authors = client.all_authors().await?;
    let is_revoked = |key| authors.iter().any(|it| it.grant.key == key && it.revoked);
    let grant = cluster.node_grants().find(|it| !is_revoked(it.key)).expect("they never end");
    for other in
        authors.iter().filter(|it| it.grant.kind == Kind::Node && !it.revoked && it.grant.key != grant.key)
    {
        client.revoke(other.grant.key).await?;
    }
    let is_needed = !authors.iter().any(|it| it.grant.key == grant.key);
    if is_needed {
        client.grant(grant).await?;
    }
    Ok(is_needed)
}
