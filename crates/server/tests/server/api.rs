//! The HTTP API, as an agent uses it.

use std::sync::Arc;

use axum::body::Body;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use ogv_http::authorization;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Barrier;

use crate::fixture::{Fixture, create, noise};
use crate::http::{Http, now, outcome, text};

fn column(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

/// One field of every item, from pages of two.
async fn paged(http: &mut Http, target: &str, name: &str) -> Vec<Value> {
    let (mut found, mut more) = (Vec::new(), String::new());
    loop {
        let page = http.get(&format!("{target}&limit=2{more}")).await.unwrap();
        found.extend(column(&page["items"], name).as_array().unwrap().clone());
        let Some(next) = page["next"].as_str() else { return found };
        more = format!("&cursor={next}&at={}", text(&page["token"]));
    }
}

#[test]
fn the_description_in_the_docs_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    let made = ogv_http::openapi().to_pretty_json().unwrap() + "\n";
    if std::env::var_os("OGV_UPDATE_DOCS").is_some() {
        std::fs::write(path, &made).unwrap();
    }
    assert!(std::fs::read_to_string(path).unwrap() == made, "run this test with OGV_UPDATE_DOCS=1");
    let api: Value = serde_json::from_str(&made).unwrap();
    for name in made.split("#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()) {
        assert!(api["components"]["schemas"][name].is_object(), "{name} is not described");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn agents_land_contend_and_decide() {
    let fixture = Fixture::start(6, 3).await;
    let base = create(&fixture.admin, "a b.toml", "[retry]\nlimit = 3\n").await.token;
    let mut five = fixture.http(1, &fixture.agent("five").await, "h2").await;
    let mut nine = fixture.http(5, &fixture.agent("nine").await, "http/1.1").await;
    assert_eq!(five.get("/v1/welcome").await.unwrap()["you"]["sponsor"], "admin");
    let at = five.get(&format!("/v1/file?path=a+b.toml&after={base}")).await.unwrap()["token"].clone();
    let splice =
        json!({ "path": "a b.toml", "at": at, "splices": [{ "start": 1, "end": 2, "text": "limit = 5\n" }] });
    let first =
        five.land(json!({ "message": "5", "labels": { "run": "r1" }, "change": [splice] })).await.unwrap();
    let write = json!({ "path": "a b.toml", "at": at, "text": "[retry]\nlimit = 9\n" });
    let second = nine.land(json!({ "message": "9", "change": [write] })).await.unwrap();

    let latest = nine.get("/v1/latest").await.unwrap();
    assert_eq!(latest["complete"], true);
    let both = latest["token"].clone();
    let outline = nine.get(&format!("/v1/conflicts?mine=true&after={}", text(&both))).await.unwrap();
    let sides = nine.get(&format!("/v1/sides?path=a%20b.toml&after={}", text(&both))).await.unwrap();
    let conflict = &sides["items"][0];
    assert_eq!(column(&outline["items"], "id"), json!([conflict["id"]]));
    let held = &conflict["contenders"][1];
    let line = format!("limit = {}\n", text(&held["message"]));
    let side = ["start", "end", "base", "text"].map(|name| column(&held["sides"], name));
    assert_eq!(json!(side), json!([[1], [2], ["limit = 3\n"], [line]]));
    let ops = format!("{},{}", text(&first["op"]), text(&second["op"]));
    let file = nine.get(&format!("/v1/file?path=a+b.toml&fates={ops}&at={}", text(&both))).await.unwrap();
    let open = file["fates"].as_array().unwrap().iter().filter(|fate| fate["fate"] == "open");
    assert_eq!(Vec::from_iter(open.map(|fate| &fate["edit"])), [&held["edit"]]);

    let decide = json!({ "conflict": conflict["id"], "keep": held["edit"] });
    let change = json!({ "file": conflict["file"], "at": sides["token"], "decide": decide });
    let decided = nine.land(json!({ "message": "settled", "change": [change] })).await.unwrap();
    let after = format!("after={}", text(&decided["token"]));
    let file = five.get(&format!("/v1/file?path=a+b.toml&{after}")).await.unwrap();
    assert_eq!((text(&file["text"]), &file["open_conflicts"]), (&format!("[retry]\n{line}")[..], &json!(0)));
    assert_eq!(column(&file["authors"], "author"), json!(["admin", held["author"]]));
    assert_eq!(five.get(&format!("/v1/file?path=a+b.toml&start=1&{after}")).await.unwrap()["text"], line);

    let log = paged(&mut five, &format!("/v1/log?path=a+b.toml&{after}"), "message").await;
    assert_eq!((log.len(), &log[0], &log[3]), (4, &json!("settled"), &json!("a b.toml")));
    assert_eq!(paged(&mut five, &format!("/v1/log?label=run=r1&{after}"), "signer").await, ["five"]);
    let shown = nine.get(&format!("/v1/operation?id={}&{after}", &text(&first["op"])[..10])).await.unwrap();
    assert_eq!(column(&shown["files"], "path"), json!(["a b.toml"]));
    let digest = format!("/v1/digest?at={}", text(&file["token"]));
    assert_eq!(five.get(&digest).await.unwrap(), nine.get(&digest).await.unwrap());
    assert_eq!(five.get("/v1/status").await.unwrap().as_array().unwrap().len(), 6);
    assert_eq!(
        paged(&mut five, &format!("/v1/authors?{after}"), "kind")
            .await
            .iter()
            .filter(|kind| *kind != "node")
            .count(),
        3
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn any_bytes_and_names_come_back_exact() {
    let fixture = Fixture::start(1, 1).await;
    let (mut http, large) = (fixture.http(0, &fixture.admin, "http/1.1").await, noise(5 << 20));
    let (odd, latin) = (json!({ "base64": STANDARD.encode(b"d/\xff") }), json!({ "base64": "6Q0K" }));
    let files = json!([
        { "path": "d/large", "text": { "base64": STANDARD.encode(&large) } },
        { "path": odd, "text": latin },
        { "path": "d/run", "text": "go\r\n", "mode": "executable" },
        { "path": "top", "text": "" },
    ]);
    let at = http.land(json!({ "message": "", "create": files })).await.unwrap()["token"].clone();
    let after = format!("after={}", text(&at));
    assert!(*http.signed("GET", &format!("/v1/raw?path=d/large&{after}"), "".into()).await.body() == large);
    assert_eq!(paged(&mut http, &format!("/v1/list?{after}"), "mode").await, ["directory", "file"]);
    let paths = paged(&mut http, &format!("/v1/list?recursive=true&{after}"), "path").await;
    assert_eq!(paths, [json!("d/large"), json!("d/run"), odd, json!("top")]);
    assert_eq!(paged(&mut http, &format!("/v1/list?path=.&recursive=true&{after}"), "path").await, paths);
    let ids = paged(&mut http, &format!("/v1/list?path=d/&{after}"), "file").await;
    assert_eq!(http.get(&format!("/v1/file?file={}", text(&ids[2]))).await.unwrap()["text"], latin);
    assert_eq!(http.get("/v1/list?cursor=64").await.unwrap_err(), "400 malformed");

    fixture.admin.latest().await.unwrap();
    fixture.admin.tag("v1").await.unwrap();
    let taken = json!({ "message": "", "create": [{ "path": "top", "text": "x" }] });
    assert_eq!(http.land(taken).await.unwrap_err(), "409 invalid");
    let change = json!([
        { "path": "d/run", "at": at, "move_to": "top", "text": "walk\r\n" },
        { "path": "top", "at": at, "delete": true },
    ]);
    let moved = http.land(json!({ "message": "", "change": change })).await.unwrap();
    let after = format!("after={}", text(&moved["token"]));
    let top = http.get(&format!("/v1/file?path=top&{after}")).await.unwrap();
    assert_eq!((text(&top["text"]), text(&top["place"]["mode"])), ("walk\r\n", "executable"));
    assert_eq!(http.get("/v1/file?path=top&at=v1").await.unwrap()["text"], "");
    assert_eq!(paged(&mut http, "/v1/tags?", "name").await, ["v1"]);
    assert_eq!(
        paged(&mut http, &format!("/v1/changes?wait=true&since={}", text(&at)), "file").await.len(),
        2
    );
    assert_eq!(http.get("/v1/file?path=d/run").await.unwrap_err(), "404 not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misspelt_parameter_is_refused_and_not_answered_from_another_cut() {
    let fixture = Fixture::start(1, 1).await;
    let token = create(&fixture.admin, "f", "a\n").await.token;
    let mut http = fixture.http(0, &fixture.agent("ann").await, "h2").await;
    assert_eq!(http.get(&format!("/v1/file?path=f&at={token}")).await.unwrap()["text"], "a\n");
    assert_eq!(http.get(&format!("/v1/welcome?after={token}")).await.unwrap()["you"]["name"], "ann");
    for target in [format!("/v1/file?path=f&token={token}"), "/v1/log?labels=run%3D1".into()] {
        assert_eq!(http.get(&target).await.unwrap_err(), "400 malformed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_bodies_of_no_stated_length_all_find_room() {
    let fixture = Fixture::start(1, 1).await;
    let (http, all_begun) = (fixture.http(0, &fixture.admin, "h2").await, Arc::new(Barrier::new(40)));
    let posts = (0..40).map(|number| {
        let (mut http, all_begun) = (http.share(http.key.clone()).unwrap(), all_begun.clone());
        let body = json!({ "message": "", "create": [{ "path": format!("f{number}"), "text": "x" }] });
        let body = Bytes::from(body.to_string());
        let header = authorization(&http.key, http.pin, "POST", "/v1/drafts", &body, now());
        let (start, rest) = (body.slice(..9), body.slice(9..));
        let rest = async move { all_begun.wait().map(|_| rest).await };
        let body = Body::from_stream(stream::iter([start]).chain(rest.into_stream()).map(Ok::<_, String>));
        async move { outcome(http.stream("POST", "/v1/drafts", body, &header).await).map(drop) }
    });
    assert_eq!(futures::future::join_all(posts).await, vec![Ok(()); 40]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_sends_all_of_a_refused_body_before_it_reads_gets_the_refusal() {
    let fixture = Fixture::start(1, 1).await;
    let (url, body) = (&fixture.servers[0].url, vec![b' '; 33 << 20]);
    let (key, pin) = (&fixture.admin.signer().key, url.pin.unwrap());
    let good = authorization(key, pin, "POST", "/v1/drafts", &body, now());
    let stated = format!("content-length: {}\r\n\r\n", body.len());
    let chunked = format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n", body.len());
    for (target, header, framing, status) in [
        ("drafts", &good[..], &stated, "413"),
        ("drafts", &good, &chunked, "413"),
        ("drafts", "", &stated, "401"),
        ("draft", "", &stated, "404"),
    ] {
        let mut socket = ogv_net::Tls::http(pin, "http/1.1").stream(&url.address).await.unwrap();
        let head = format!("POST /v1/{target} HTTP/1.1\r\nauthorization: {header}\r\n{framing}");
        socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
        let mut answer = [0; 12];
        socket.read_exact(&mut answer).await.unwrap();
        assert_eq!(str::from_utf8(&answer).unwrap(), format!("HTTP/1.1 {status}"));
    }
}
