//! Bad requests get a clear error, lose nothing, and leave the node serving.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::{IfStale, Saving, Submission, Target};
use ogv_core::*;
use ogv_http::authorization;
use serde_json::{Value, json};

use crate::fixture::{Fixture, create, entry};
use crate::http::{now, outcome};

/// Signed without the checks that the client would make.
fn signed(client: &Client, edit: Edit) -> Signed {
    let signer = client.signer();
    Operation::new(signer.repository, signer.author, 1, Body::Edits(vec![edit]), &[])
        .sign(&signer.key)
        .unwrap()
}

fn creation(client: &Client, path: &str) -> Signed {
    signed(
        client,
        Edit::Create {
            entry: entry(path),
            content: Some(Piece::Text("m\n".into())),
            terms: Default::default(),
        },
    )
}

fn submission(op: impl Into<Bytes>) -> Submission {
    Submission { op: op.into(), receipts: Vec::new() }
}

fn batch(ops: &[&[u8]]) -> Value {
    let envelope = |op: &&[u8]| {
        let (fields, signature) = op.split_at(op.len() - 64);
        json!({ "bytes": STANDARD.encode(fields), "signature": hex::encode(signature) })
    };
    json!({ "operations": Vec::from_iter(ops.iter().map(envelope)) })
}

async fn operations(client: &Client) -> u64 {
    client.latest().await.unwrap();
    client.digest().await.unwrap().0.operations
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_operation_has_one_verdict_alone_in_a_batch_and_over_http() {
    let fixture = Fixture::start(3, 3).await;
    let (admin, revoked) = (&fixture.admin, fixture.agent("gone").await);
    admin.revoke(revoked.signer().key.public()).await.unwrap();
    for node in 0..3 {
        admin.on_node(NodeId(node)).cut().await.unwrap();
    }
    let good = creation(admin, "good");
    let altered = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = creation(admin, "bad").bytes.to_vec();
        change(&mut bytes);
        Bytes::from(bytes)
    };
    // The same scalar plus the order of the group, which a lax verifier would take.
    let unreduced = altered(&|bytes| {
        let order = hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").unwrap();
        let mut carry = 0;
        for (byte, add) in bytes.last_chunk_mut::<32>().unwrap().iter_mut().zip(order) {
            [*byte, carry] = (u16::from(*byte) + u16::from(add) + u16::from(carry)).to_le_bytes();
        }
    });
    let key = &admin.signer().key;
    let mut bad = vec![
        (altered(&|bytes| *bytes.iter_mut().nth_back(40).unwrap() ^= 1), Code::BadSignature),
        (unreduced, Code::BadSignature),
        (good.op.clone().sign(&SecretKey::from_seed([9; 32])).unwrap().bytes, Code::BadSignature),
        (altered(&|bytes| drop(bytes.splice(1..2, [0xa0, 0]))), Code::NotCanonical),
        (altered(&|bytes| bytes[0] = 4), Code::UnsupportedVersion),
        (altered(&|bytes| bytes.truncate(100)), Code::Malformed),
        (altered(&|bytes| bytes.resize(limits::OPERATION_BYTES + 1, 0)), Code::TooLarge),
        (
            Operation { repository: OpId([9; 32]), ..good.op.clone() }.sign(key).unwrap().bytes,
            Code::WrongRepository,
        ),
        (creation(&revoked, "late").bytes, Code::RevokedKey),
    ];
    let unsafe_paths = ["../x", "/x", "a/../../x", ".git/config", ".GIT/config", ".ogv/state"];
    bad.extend(unsafe_paths.map(|path| (creation(admin, path).bytes, Code::UnsafePath)));

    let (before, mut http) = (operations(admin).await, fixture.http(1, admin, "h2").await);
    for (op, code) in bad {
        assert_eq!(admin.submit(vec![submission(op.clone())]).await.unwrap_err().code, code);
        let three = [good.bytes.clone(), op.clone(), creation(admin, ".github/ci.yml").bytes];
        let verdicts = admin.submit_each(three.map(submission).into()).await;
        let verdicts =
            Vec::from_iter(verdicts.iter().map(|verdict| verdict.as_ref().err().map(|error| error.code)));
        assert_eq!(verdicts, [None, Some(code), None]);
        let body = batch(&[&op, &creation(admin, ".gitignore").bytes]).to_string();
        let response = http.signed("POST", "/v1/operations", body.into()).await;
        let body: Value = serde_json::from_slice(response.body()).unwrap();
        assert!(response.status().is_client_error() && body["results"][1]["op"].is_string());
        assert_eq!((&body["error"]["code"], &body["error"]["retryable"]), (&json!(code), &json!(false)));
    }
    assert_eq!(operations(admin).await, before + 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_child_that_comes_first_is_unseen_until_its_parent_lands() {
    let fixture = Fixture::start(3, 3).await;
    let (admin, parent) = (&fixture.admin, creation(&fixture.admin, "f"));
    let file = EditId { op: parent.id, index: 0 };
    let hunk = Hunk {
        spends: vec![Span { edit: file, start: 1, count: 1 }],
        lines: vec![Piece::Text("n\n".into())],
    };
    let child = signed(
        admin,
        Edit::Content {
            file,
            hunks: vec![hunk],
            settles: Vec::new(),
            keeps: Vec::new(),
            terms: Default::default(),
        },
    );

    let once = admin.on_node(NodeId(1)).without_retries();
    let refusal = once.submit(vec![submission(child.bytes.clone())]).await.unwrap_err();
    assert_eq!((refusal.code, refusal.missing), (Code::MissingParents, vec![parent.id]));
    assert_eq!(operations(admin).await, 1);

    let elsewhere = admin.on_node(NodeId(2));
    let waiting = elsewhere.submit(vec![submission(child.bytes)]);
    let twice = admin.submit(vec![submission(parent.bytes); 2]);
    tokio::try_join!(biased; waiting, twice).unwrap();
    assert_eq!((admin.cat("f").await.unwrap(), operations(admin).await), ("m\nn\n".into(), 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_is_answered_without_a_granted_key() {
    let fixture = Fixture::start(1, 1).await;
    let (admin, revoked) = (&fixture.admin, fixture.agent("gone").await);
    let op = create(admin, "f", "secret\n").await.op;
    revoked.observe(&admin.token()).unwrap();
    revoked.blame(Target::Path("f".into()), None).await.unwrap();
    admin.revoke(revoked.signer().key.public()).await.unwrap();
    let (token, stranger) = (admin.latest().await.unwrap(), SecretKey::from_seed([9; 32]));
    assert_eq!(revoked.cat("f").await.unwrap_err().code, Code::RevokedKey);
    assert_eq!(admin.cluster().client(stranger.clone()).await.err().unwrap().code, Code::UnknownKey);

    let http = fixture.http(0, admin, "h2").await;
    for (key, refusal) in [(stranger, "401 unknown_key"), (revoked.signer().key.clone(), "401 revoked_key")] {
        let mut http = http.share(key).unwrap();
        for (path, item) in ogv_http::openapi().paths.paths {
            let target = format!("{path}?path=f&pattern=s&id={op}&since={token}&at={token}");
            let method = if item.get.is_some() { "GET" } else { "POST" };
            let body = if item.get.is_some() { Bytes::new() } else { "{}".into() };
            assert_eq!(
                outcome(http.signed(method, &target, body.clone()).await).unwrap_err(),
                refusal,
                "{path}"
            );
            assert_eq!(outcome(http.send(method, &target, body, "").await).unwrap_err(), "401 bad_signature");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_captured_request_cannot_be_turned_into_another() {
    let fixture = Fixture::start(1, 1).await;
    let mut http = fixture.http(0, &fixture.admin, "h2").await;
    let (key, pin, time) = (http.key.clone(), http.pin, now());
    let (target, body) = ("/v1/operations?after=ogv1_AAAAAAAAAAAA", r#"{"operations":[]}"#);
    let header = |pin, method, time| authorization(&key, pin, method, target, body.as_bytes(), time);
    let captured = header(pin, "POST", time);
    assert!(outcome(http.send("POST", target, body.into(), &captured).await).is_ok());
    let others = [
        ("/v1/operations", body, captured.clone()),
        ("/v1/drafts?after=ogv1_AAAAAAAAAAAA", body, captured.clone()),
        (target, r#"{"operations": []}"#, captured.clone()),
        (target, body, captured.replace(&time.to_string(), &(time + 1).to_string())),
        (target, body, header(pin, "GET", time)),
        (target, body, header("0".repeat(32).parse().unwrap(), "POST", time)),
        (target, body, header(pin, "POST", time - 40_000)),
        (target, body, header(pin, "POST", u64::MAX)),
    ];
    for (target, body, header) in others {
        assert_eq!(
            outcome(http.send("POST", target, body.into(), &header).await).unwrap_err(),
            "401 bad_signature"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_repeated_changes_nothing_and_ends_with_its_key() {
    let fixture = Fixture::start(3, 3).await;
    let (admin, agent) = (&fixture.admin, fixture.agent("bot").await);
    let at = create(admin, "f", "log\n").await.token.to_string();
    let wish = json!({"message": "", "change": [{"path": "f", "at": at, "text": "log\nx\n"}]}).to_string();
    let (key, pin) = (agent.signer().key.clone(), fixture.http(0, &agent, "h2").await.pin);
    // The answers to one header, from each node twice.
    let repeat = async |method, target, body: String| {
        let (header, mut answers) =
            (authorization(&key, pin, method, target, body.as_bytes(), now()), Vec::new());
        for node in [0, 1, 2, 0, 1, 2] {
            let mut http = fixture.http(node, &agent, "h2").await;
            answers.push(outcome(http.send(method, target, body.clone().into(), &header).await));
        }
        (header, answers)
    };
    let before = operations(admin).await;
    let mut draft = repeat("POST", "/v1/drafts", wish).await.1.pop().unwrap().unwrap();
    let id: OpId = draft["op"].as_str().unwrap().parse().unwrap();
    let unsigned = repeat("POST", "/v1/operations", draft.to_string()).await.1;
    assert!(unsigned.iter().all(|answer| *answer == Err("400 malformed".into())));
    assert_eq!(operations(admin).await, before);

    draft["operations"][0]["signature"] = hex::encode(key.sign(Purpose::Operation, &id.0).as_bytes()).into();
    assert!(repeat("POST", "/v1/operations", draft.to_string()).await.1.iter().all(Result::is_ok));
    assert_eq!(operations(admin).await, before + 1);
    assert_eq!(admin.cat("f").await.unwrap(), "log\nx\n");

    let (header, _) = repeat("GET", "/v1/file?path=f", String::new()).await;
    admin.revoke(key.public()).await.unwrap();
    admin.on_node(NodeId(0)).cut().await.unwrap();
    let again =
        fixture.http(0, &agent, "h2").await.send("GET", "/v1/file?path=f", Bytes::new(), &header).await;
    assert!(outcome(again).unwrap_err().starts_with("401"));
}

#[tokio::test(flavor = "multi_thread")]
async fn tags_are_listed_whatever_their_size_and_a_shared_name_means_none() {
    let fixture = Fixture::start(1, 1).await;
    let admin = &fixture.admin;
    let tag = |name: &str, cut: &Cut, frontier: &[u8]| {
        let tag = Tag { name: name.into(), cut: cut.clone(), frontier: Hash::of(frontier) };
        admin.signer().sign(Body::Tag(tag), &admin.about("")).unwrap().submission()
    };
    admin.tag("v1").await.unwrap();
    // Only an import takes two tags of one name at once, as two regions may, or a tag of a cut that is not here.
    let import = async |ops| {
        let saved = admin.save(Saving { ops, if_stale: IfStale::Ignore, ..Saving::default() }).await;
        saved.into_iter().for_each(|it| drop(it.unwrap()));
    };
    let twice = |name| vec![tag(name, &Cut::default(), b"a"), tag(name, &Cut::default(), b"b")];
    assert_eq!(admin.submit_each(twice("once")).await.iter().flatten().count(), 1);
    import(twice("twice")).await;
    assert_eq!(admin.at_named("twice").await.err().unwrap().code, Code::Ambiguous);

    let wide =
        Cut::from_iter((0..400_000).map(|stream| Position { stream: StreamId(stream), number: u64::MAX }));
    for n in 0..10 {
        import(vec![tag(&format!("wide {n}"), &wide, b"")]).await;
    }
    assert_eq!(admin.tags().await.unwrap().len(), 14);
    admin.at_named("v1").await.unwrap().digest().await.unwrap();
    assert_eq!(admin.at_named("wide 0").await.err().unwrap().code, Code::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_tokens_queries_and_bodies_are_named() {
    let fixture = Fixture::start(1, 1).await;
    let (admin, mut http) = (&fixture.admin, fixture.http(0, &fixture.admin, "h2").await);
    let at = create(admin, "f", "a\nb\n").await.token;
    let foreign = Token { cluster: ClusterId(!at.cluster.0), ..at.clone() };
    assert_eq!(admin.observe(&foreign).unwrap_err().code, Code::ForeignToken);
    assert_eq!(admin.at(foreign.clone()).cat("f").await.unwrap_err().code, Code::ForeignToken);
    let reads = [
        (format!("/v1/file?path=f&after={foreign}"), "400 foreign_token"),
        (format!("/v1/file?path=f&at={foreign}"), "400 foreign_token"),
        ("/v1/file?path=f&after=soon".into(), "400 malformed"),
        ("/v1/file?path=f&at=no-such-tag".into(), "404 not_found"),
        ("/v1/file?path=f&start=-1".into(), "400 malformed"),
        ("/v1/file".into(), "400 malformed"),
        ("/v1/operation?id=zz".into(), "400 malformed"),
        ("/v2/file".into(), "404 not_found"),
    ];
    for (target, refusal) in reads {
        assert_eq!(http.get(&target).await.unwrap_err(), refusal, "{target}");
    }
    assert_eq!(http.get("/v1/file?path=f&start=2&end=1").await.unwrap()["text"], "");

    let (at, splice) =
        (at.to_string(), |start: u32, end: u32| json!([{ "start": start, "end": end, "text": "x\n" }]));
    let changes = [
        (json!({ "path": "f", "text": "x" }), "400 malformed"),
        (json!({ "path": "f", "at": at, "txt": "x" }), "400 malformed"),
        (json!({ "path": "f", "at": at, "text": "x", "delete": true }), "400 malformed"),
        (json!({ "path": "f", "at": at, "move_to": "../f" }), "400 unsafe_path"),
        (json!({ "path": "f", "at": at, "text": "a\nb\n" }), "409 invalid"),
        (json!({ "path": "f", "at": at, "splices": splice(1, 9) }), "409 invalid"),
        (json!({ "path": "f", "at": at, "splices": splice(2, 1) }), "409 invalid"),
    ];
    for (change, refusal) in changes {
        assert_eq!(
            http.land(json!({ "message": "", "change": [change] })).await.unwrap_err(),
            refusal,
            "{change}"
        );
    }
    let oversized = http.signed("POST", "/v1/operations", vec![b' '; (32 << 20) + 1].into()).await;
    assert_eq!(outcome(oversized).unwrap_err(), "413 too_large");
    assert_eq!(http.get("/v1/file?path=f").await.unwrap()["text"], "a\nb\n");
}
