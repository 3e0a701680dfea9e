//! Hubs and leaves, on real nodes.

use std::time::Duration;

use ogv_core::{Layout, NodeId, ShardSet};

use crate::fixture::{Fixture, create};

const HUB: usize = 1;
const LEAF: NodeId = NodeId(4);

async fn change(fixture: &Fixture, edit: impl FnOnce(&mut Layout)) {
    let admin = fixture.admin.on_node(NodeId(0));
    let mut layout = admin.welcome().await.unwrap().layout.layout;
    layout.version += 1;
    edit(&mut layout);
    admin.set_layout(layout.sign(&admin.signer().key)).await.unwrap();
}

async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect(what);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaf_reads_and_writes_through_its_hub_and_outlives_it() {
    let mut fixture = Fixture::start(5, 1).await;
    let leaf = fixture.servers[4].node.clone();
    let metric = |name: &str| leaf.status().metrics[name];
    create(&fixture.admin, "before", "old\n").await;
    change(&fixture, |layout| {
        assert_eq!(layout.hubs(&layout.node(LEAF).region), [0, 1, 2].map(NodeId));
        layout.nodes.iter_mut().for_each(|node| node.shards = Default::default());
        layout.nodes[4].shards = ShardSet::ALL;
    })
    .await;
    eventually("it leaves the stores alone", || metric("store_feeds") == 0.0).await;

    let client = fixture.admin.on_node(LEAF);
    assert_eq!(client.cat("before").await.unwrap(), "old\n");
    for turn in 0..20 {
        let path = format!("file-{turn}");
        create(&client, &path, path.clone()).await;
        assert_eq!(client.cat(&*path).await.unwrap(), path);
    }
    assert!(metric("relayed_slices_total") > 0.0 && metric("acknowledged_total") >= 20.0);
    assert_eq!(metric("packs_total"), 0.0);

    change(&fixture, |layout| layout.nodes[0].name = "renamed".into()).await;
    eventually("it learns of a new layout", || leaf.layout().layout.version == 3).await;

    drop(fixture.servers.remove(HUB));
    create(&client, "after", "new\n").await;
    assert_eq!(client.cat("after").await.unwrap(), "new\n");
}
