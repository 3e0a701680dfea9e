//! Who may sign what, and when.

use std::time::Duration;

use ogv_core::*;
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn what_is_saved_is_acknowledged_again_after_its_key_is_revoked() {
    let cluster = Cluster::at(Level::FORMAT_2).await;
    let agent = cluster.agent("bot").await;
    let [saved, unsaved] = ["a", "b"].map(|path| sign(&agent, Body::Edits(vec![creation(path)])));
    let ack = send(&agent, &saved).await.unwrap();
    land(&cluster.admin, Body::Revoke(agent.key().public())).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    for sender in [&agent, &cluster.admin] {
        assert_eq!(send(&sender.in_region("r2").unwrap(), &saved).await, Ok(ack));
        assert_refused(send(sender, &unsaved).await, Code::RevokedKey, "revoked");
    }
    assert_refused(agent.read_path("a").await, Code::RevokedKey, "revoked");
}

#[tokio::test(start_paused = true)]
async fn a_kind_is_admitted_only_at_its_level_and_from_a_key_with_the_right() {
    let cluster = Cluster::at(Level::FORMAT_2).await;
    let (file, agent) = (cluster.file("f").await, cluster.agent("bot").await);
    let held = Held { file: file.file, track: TrackKind::Content, edit: file.file.0 };
    let raise = Body::Level(Raise { level: Level::FORMAT_2, admits_format_1: false });
    assert_refused(land(&cluster.admin, Body::Hold(vec![held])).await, Code::Forbidden, "only a node");
    assert_refused(land(&agent, raise).await, Code::Forbidden, "only an admin");
    assert_refused(
        land(&agent, Body::Part(vec![creation("g")])).await,
        Code::UnsupportedVersion,
        "needs feature level 2",
    );
    assert_refused(
        land(&cluster.admin, Body::Grant(agent_grant("ada").1)).await,
        Code::Forbidden,
        "person's name",
    );
}

#[tokio::test(start_paused = true)]
async fn a_line_is_credited_only_to_its_writer() {
    let cluster = Cluster::at(Level::FORMAT_2).await;
    let (from, to, agent) =
        (cluster.file("from").await, cluster.file("to").await, cluster.agent("bot").await);
    let credited = |line| {
        let mut edit = rewrite(&to, line);
        edit.terms_mut().credits.push(Credit::new(0, from.source(0), 2, 1));
        Body::Edits(vec![edit])
    };
    assert_refused(land(&agent, credited("a backdoor")).await, Code::Forbidden, "did not write them");
    land(&agent, credited("c")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_limited_key_changes_only_its_paths_and_only_for_its_time() {
    let cluster = Cluster::at(Level::LIMITED_KEYS).await;
    let (inside, outside) = (cluster.file("docs/f").await, cluster.file("src/f").await);
    let limits = Limits {
        write: Some(vec!["docs".into()]),
        expires: Some(EPOCH + 60_000),
        can_grant: false,
        branches_only: false,
    };
    let agent = cluster.limited("bot", Some(limits)).await;
    let entry = Some(Entry { path: "docs/taken".into(), mode: Mode::File });
    let change = Some(Rename { spends: outside.file.0, entry, seen: Vec::new(), seen_short: Vec::new() });
    let moved = Edit::Name {
        file: outside.file.0,
        change,
        settles: Vec::new(),
        keeps: Vec::new(),
        terms: Terms::default(),
    };
    for edit in [rewrite(&outside, "x"), creation("src/g"), moved] {
        for level in [Level::FORMAT_1, Level::FORMAT_2] {
            let signed = operation(&agent, Body::Edits(vec![edit.clone()])).at_level(level).sign(agent.key());
            assert_refused(send(&agent, &signed.unwrap()).await, Code::Forbidden, "may not change \"src/");
        }
    }
    land(&agent, Body::Edits(vec![rewrite(&inside, "x")])).await.unwrap();

    let early = sign(&agent, Body::Edits(vec![creation("docs/g")]));
    sleep(Duration::from_secs(60)).await;
    assert_refused(send(&cluster.admin, &early).await, Code::Forbidden, "expired");
    assert_refused(agent.read_path("docs/f").await, Code::Forbidden, "expired");
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_fast_clock_raises_an_alarm_and_gives_clients_the_right_time() {
    let cluster = Cluster::with_clocks(Level::FORMAT_2, [120_000, 0, 0]).await;
    sleep(Duration::from_secs(5)).await;
    let alarms = Vec::from_iter(cluster.nodes.iter().flat_map(|node| node.status().alarms));
    assert_eq!(alarms, ["this machine's clock is 120 s ahead of the other nodes'; set it right"]);
    cluster.admin.on_node(NodeId(0)).cut().await.unwrap();
    assert!(cluster.admin.cluster().now().abs_diff(cluster.nodes[1].news().clock) < 20);
}

#[tokio::test(start_paused = true)]
async fn a_limited_key_cannot_redirect_a_directory_and_an_expired_one_can_be_renewed() {
    let cluster = Cluster::at(Level::KNOWN).await;
    let limits = |seconds: u64| Limits {
        write: Some(vec!["docs".into()]),
        expires: Some(EPOCH + 1000 * seconds),
        can_grant: false,
        branches_only: false,
    };
    let agent = cluster.limited("bot", Some(limits(60))).await;
    for (from, to) in [("src", "docs/src"), ("docs/src", "src")] {
        let claim = Claim::new(vec![creation("docs/f"), Edit::note(from.into(), to.into())]);
        assert_refused(
            land(&agent, Body::Claim(Box::new(claim))).await,
            Code::Forbidden,
            "limited to \"docs\"",
        );
    }

    sleep(Duration::from_secs(60)).await;
    assert_refused(agent.cut().await, Code::Forbidden, "expired");
    land(&cluster.admin, Body::LimitedGrant(agent_grant("bot").1, limits(120))).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    agent.cut().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_is_refused_for_an_expired_key_stays_refused_after_a_renewal() {
    let cluster = Cluster::at(Level::KNOWN).await;
    let limits = |seconds: u64| Limits { expires: Some(EPOCH + 1000 * seconds), ..Limits::default() };
    let agent = cluster.limited("bot", Some(limits(60))).await;
    let early = sign(&agent, Body::Edits(vec![creation("f")]));
    sleep(Duration::from_secs(60)).await;
    assert_refused(send(&agent, &early).await, Code::Forbidden, "expired");
    land(&cluster.admin, Body::LimitedGrant(agent_grant("bot").1, limits(200))).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_refused(send(&agent, &early).await, Code::Forbidden, "expired");
}
