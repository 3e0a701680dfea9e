//! Followers, on real nodes.

use std::time::Duration;

use ogv_core::{Layout, NodeId};

use crate::fixture::{Fixture, create};

const LEADER: usize = 3;
const FOLLOWER: NodeId = NodeId(4);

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
async fn a_follower_is_fed_by_its_leader_and_outlives_it() {
    let mut fixture = Fixture::start(5, 1).await;
    let follower = fixture.servers[4].node.clone();
    let metric = |name: &str| follower.status().metrics[name];
    create(&fixture.admin, "before", "old\n").await;
    change(&fixture, |layout| {
        let all = ogv_core::Shard::all().collect();
        layout.nodes.iter_mut().for_each(|node| node.shards = all);
        layout.nodes[..LEADER].iter_mut().for_each(|node| node.shards = Default::default());
        assert_eq!(layout.leaders(), [None, None, None, None, Some(NodeId(LEADER as u16))]);
    })
    .await;
    eventually("it leaves the stores alone", || metric("store_feeds") == 0.0).await;

    let reader = fixture.admin.on_node(FOLLOWER);
    assert_eq!(reader.cat("before").await.unwrap(), "old\n");
    for turn in 0..20 {
        let path = format!("file-{turn}");
        create(&fixture.admin, &path, path.clone()).await;
        assert_eq!(reader.cat(&*path).await.unwrap(), path);
    }
    assert!(metric("relayed_slices_total") > 0.0);
    let exact = fixture.admin.snapshot().await.unwrap();
    let digests = exact.on_node(NodeId(LEADER as u16)).digest().await.unwrap();
    assert_eq!(exact.on_node(FOLLOWER).digest().await.unwrap(), digests);

    change(&fixture, |layout| layout.nodes[0].name = "renamed".into()).await;
    eventually("it learns of a new layout", || follower.layout().layout.version == 3).await;

    drop(fixture.servers.remove(LEADER));
    create(&fixture.admin, "after", "new\n").await;
    assert_eq!(reader.cat("after").await.unwrap(), "new\n");
    eventually("it pulls from the stores", || metric("store_feeds") == 1.0).await;
}
