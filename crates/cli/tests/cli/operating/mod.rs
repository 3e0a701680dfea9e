//! Running a repository: real processes, sockets and disks, under faults and changes.

mod backups;
mod changes;
mod delivery;
mod faults;
mod keys;
mod load;
mod processes;
mod stored;

use std::sync::LazyLock;

use ogv_client::{Client, Home, Options};
use ogv_core::{Entry, Mode};
use ogv_edit::Draft;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::harness::{Cluster, Ogv, eventually};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

fn wait<T>(work: impl Future<Output = T>) -> T {
    RUNTIME.block_on(work)
}

/// The Rust client, with the URL and key that `ogv` would use.
fn client(ogv: &Ogv) -> Client {
    let home = Home(ogv.variable("OGV_HOME").unwrap().into());
    let key = ogv.variable("OGV_KEY").map_or_else(|| home.key(), |file| ogv_client::read_key(file.as_ref()));
    wait(home.connect(ogv.variable("OGV_URL").unwrap(), key.unwrap(), Options::default())).unwrap()
}

fn creating(path: &str, text: &str) -> Draft {
    let mut draft = Draft::new();
    draft.create(Entry { path: path.into(), mode: Mode::File }, text.to_owned()).unwrap();
    draft
}

fn without_token(mut digests: Value) -> Value {
    digests.as_object_mut().unwrap().remove("token");
    digests
}

/// The digests on which every region and a full replay agree, once every node is ready and has no alarm.
#[track_caller]
fn agreed(cluster: &Cluster) -> Value {
    let nodes = eventually("every node is ready", || {
        let nodes = cluster.ogv.json(&["cluster", "status"])["nodes"].as_array().unwrap().clone();
        nodes.iter().all(|node| node["health"] == "ready").then_some(nodes)
    });
    nodes.iter().for_each(|node| assert_eq!(node["alarms"], serde_json::json!([]), "{}", node["name"]));
    without_token(cluster.ogv.json(&["verify", "--every-region"]))
}

#[track_caller]
fn assert_refused(ogv: &Ogv, args: &[&str], code: &str, words: &str) {
    let error = ogv.error(args);
    assert!(error["code"] == code && error["message"].as_str().unwrap().contains(words), "{args:?}: {error}");
}
