//! The steps of a claim, and the node's part in them.

use std::time::Duration;

use ogv_core::api::*;
use ogv_core::*;
use ogv_transport::Client;
use tokio::time::sleep;

use crate::cluster::*;

fn claim(driver: Driver, edits: Vec<Edit>) -> Body {
    Body::Claim(Box::new(Claim { driver, ..Claim::new(edits) }))
}

async fn step(client: &Client, claim: OpId, step: Step) -> Result<Ack> {
    client.latest().await?;
    let op = Operation { rests_on: client.token().packs, ..operation(client, Body::Step { claim, step }) };
    send(&client.without_retries(), &op.sign(client.key())?).await
}

async fn steps(client: &Client, claim: OpId) -> Vec<Step> {
    client.latest().await.unwrap();
    client.set(claim).await.unwrap().unwrap().steps.into_iter().map(|(step, _)| step).collect()
}

#[tokio::test(start_paused = true)]
async fn only_its_driver_ends_a_claim_and_a_published_one_is_not_voided() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (author, other) = (cluster.agent("author").await, cluster.agent("other").await);
    let not_a_claim = cluster.file("f").await.file.0.op;
    let ack = land(&author, claim(Driver::Author, vec![creation("a"), creation("b")])).await.unwrap();
    assert_refused(step(&author, not_a_claim, Step::Publish).await, Code::Malformed, "must be a claim");
    for kind in [Step::Publish, Step::Void, Step::Withdraw, Step::Renew] {
        assert_refused(step(&other, ack.op, kind).await, Code::Forbidden, "may not take the step");
    }
    let borrowed = sign(&other, Body::Step { claim: ack.op, step: Step::Publish });
    let borrowed = Submission { op: borrowed.bytes, receipts: vec![ack.receipt] };
    assert_refused(other.submit(vec![borrowed]).await, Code::Forbidden, "only its driver");
    let lists = vec![Listing { op: ack.op, start: 0, count: 1 }];
    let stolen = Body::Claim(Box::new(Claim { lists, ..Claim::new(Vec::new()) }));
    assert_refused(land(&other, stolen).await, Code::Forbidden, "edits of another key");
    assert_refused(step(&cluster.admin, ack.op, Step::Void).await, Code::Behind, "may still publish");

    step(&author, ack.op, Step::Publish).await.unwrap();
    assert_refused(step(&author, ack.op, Step::Void).await, Code::Invalid, "is published");
    sleep(Duration::from_secs(10)).await;
    assert_eq!(
        (steps(&author, ack.op).await, cluster.text("b").await),
        (vec![Step::Publish], "a\nb\nc\n".into())
    );
}

#[tokio::test(start_paused = true)]
async fn a_claim_is_voided_once_within_seconds_of_its_drivers_last_word() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (author, file) = (cluster.agent("author").await, cluster.file("f").await);
    let id = land(&author, claim(Driver::Author, vec![rewrite(&file, "x"), creation("g")])).await.unwrap().op;
    for _ in 0..5 {
        sleep(Duration::from_millis(1500)).await;
        step(&author, id, Step::Renew).await.unwrap();
    }
    sleep(Duration::from_millis(1900)).await;
    assert_eq!(steps(&author, id).await, []);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(steps(&author, id).await, [Step::Void]);

    let settles = vec![EditId { op: id, index: 0 }];
    let drop = Edit::Content {
        file: file.file.0,
        hunks: Vec::new(),
        settles,
        keeps: Vec::new(),
        terms: Terms::default(),
    };
    assert_refused(
        land(&author, Body::Edits(vec![drop])).await,
        Code::UnsupportedVersion,
        "upgrade the client",
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_drives_a_posted_claim_whole_or_not_at_all_and_a_repeat_changes_nothing() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (program, f, g) = (cluster.agent("program").await, cluster.file("f").await, cluster.file("g").await);
    let post = async |region: &str, claim: &Signed| {
        let client = program.in_region(region).unwrap();
        client.save(saving(claim)).await.remove(0).unwrap();
        client
            .set(claim.id)
            .await
            .unwrap()
            .unwrap()
            .steps
            .into_iter()
            .map(|(step, _)| step)
            .collect::<Vec<_>>()
    };
    let first = sign(&program, claim(Driver::Node, vec![rewrite(&f, "first"), creation("h")]));
    let second = sign(&program, claim(Driver::Node, vec![rewrite(&f, "second"), rewrite(&g, "second")]));
    for region in ["r0", "r1"] {
        assert_eq!(post(region, &first).await, [Step::Publish]);
        assert_eq!(post(region, &second).await, [Step::Void]);
    }
    assert_eq!([cluster.text("f").await, cluster.text("g").await], ["a\nfirst\nc\n", "a\nb\nc\n"]);
    assert_refused(step(&program, second.id, Step::Publish).await, Code::Forbidden, "only its driver");
}

#[tokio::test(start_paused = true)]
async fn a_publish_that_is_signed_by_hand_splits_no_change() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (program, f, g) = (cluster.agent("program").await, cluster.file("f").await, cluster.file("g").await);
    let older =
        land(&program, claim(Driver::Author, vec![rewrite(&f, "older"), creation("h")])).await.unwrap();
    let change =
        claim(Driver::Change(Allowance::default()), vec![rewrite(&f, "landed"), rewrite(&g, "landed")]);
    let landed = land(&cluster.admin, change).await.unwrap();
    assert_eq!(
        [steps(&program, older.op).await, steps(&program, landed.op).await],
        [vec![], vec![Step::Publish]]
    );
    step(&program, older.op, Step::Publish).await.unwrap();
    assert_eq!(steps(&program, older.op).await, [Step::Publish, Step::Void]);
    assert_eq!([cluster.text("f").await, cluster.text("g").await], ["a\nlanded\nc\n"; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_change_takes_three_operations_however_often_it_is_sent_and_only_nodes_attempt_it() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let author = cluster.agent("author").await;
    let change = |paths: [&str; 2]| {
        sign(&author, claim(Driver::Change(Allowance::default()), paths.map(creation).into()))
    };
    // The nodes' grant is saved when it is first needed.
    send(&author, &change(["a", "b"])).await.unwrap();
    let (before, change) = (cluster.operations().await, change(["c", "d"]));
    for region in ["r0", "r1", "r2"] {
        send(&author.in_region(region).unwrap(), &change).await.unwrap();
    }
    assert_eq!(cluster.operations().await, before + 3);

    assert_refused(step(&author, change.id, Step::Publish).await, Code::Forbidden, "only an attempt");
    let attempt = author.set(change.id).await.unwrap().unwrap().attempts[0];
    assert_refused(step(&author, attempt, Step::Void).await, Code::Forbidden, "may not take the step");
    assert_refused(step(&cluster.admin, attempt, Step::Void).await, Code::Invalid, "is published");
    let own = author.operation(attempt).await.unwrap().op.body;
    assert_refused(land(&author, own).await, Code::Forbidden, "only a node");
    assert_refused(
        land(&author, Body::Refuse { attempt, seat: NodeId(1) }).await,
        Code::Forbidden,
        "only a node",
    );
}

#[tokio::test(start_paused = true)]
async fn a_saved_claim_is_not_confirmed_until_the_level_lets_it_land() {
    let cluster = Cluster::at(Level::CLAIMS).await;
    let author = cluster.agent("author").await.without_retries();
    let signed = sign(&author, claim(Driver::Node, vec![creation("a"), creation("b")]));
    let history = Saving { if_stale: IfStale::Ignore, ..saving(&signed) };
    cluster.admin.save(history).await.remove(0).unwrap();
    assert_refused(author.save(saving(&signed)).await.remove(0), Code::NotConfirmed, "cannot land yet");
}
