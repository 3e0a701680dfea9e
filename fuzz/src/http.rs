//! Any target and body, well signed, to the HTTP API of a server on loopback.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ogv_client::{Client, Options};
use ogv_core::api::Target;
use ogv_core::{Entry, Mode, Wanted, WantedConflicts};
use ogv_edit::Draft;
use ogv_net::{Tls, Url};
use ogv_server::testing::TestServer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

struct Served {
    server: TestServer,
    /// What `$T` and the like stand for, so that an input means the same to every server.
    words: [(&'static str, String); 5],
}

thread_local! {
    static SERVED: (Served, Runtime) = {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        (runtime.block_on(serve_a_conflict()), runtime)
    };
}

async fn serve_a_conflict() -> Served {
    let server = TestServer::start().await.unwrap();
    let url: Url = server.url.parse().unwrap();
    let (network, key) = (Arc::new(Tls::client(url.pin.unwrap())), server.admin.clone());
    let client = Client::connect(network, &[url.address], key, Options::default()).await.unwrap();
    let mut draft = Draft::new();
    draft.create(Entry { path: "a".into(), mode: Mode::File }, "oak\nelm\nash").unwrap();
    client.land(draft, "").await.unwrap();
    let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
    let read = async || client.read(Target::Path("a".into()), wanted.clone()).await.unwrap();
    let base = read().await;
    for line in ["fir\n", "yew\n"] {
        let mut draft = Draft::new();
        draft.splice(&base, 1..2, line).unwrap();
        client.land(draft, line).await.unwrap();
    }
    let view = read().await;
    let held = view.source(view.conflicts[0].contenders[1].source).edit;
    let words = [
        ("$T", client.token().to_string()),
        ("$F", view.file.to_string()),
        ("$C", view.conflicts[0].id.to_string()),
        ("$E", held.to_string()),
        ("$O", held.op.to_string()),
    ];
    Served { server, words }
}

/// The first line is the target. Any more is the body of a POST.
pub fn request(input: &[u8]) {
    answer(input);
}

/// The status line, unless the server was still waiting, as it does for a token that it has not reached.
fn answer(input: &[u8]) -> Option<String> {
    SERVED.with(|(Served { server, words }, runtime)| {
        let text = String::from_utf8_lossy(input).into_owned();
        let text = words.iter().fold(text, |text, (word, value)| text.replace(word, value));
        let (method, (target, body)) = text.split_once('\n').map_or(("GET", (&*text, "")), |it| ("POST", it));
        let (url, now) = (&server.server.url, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        let pin = url.pin.unwrap();
        let signature = ogv_http::authorization(&server.admin, pin, method, target, body.as_bytes(), now);
        let headers =
            format!("authorization: {signature}\r\ncontent-length: {}\r\nconnection: close", body.len());
        runtime.block_on(async {
            let mut stream = Tls::http(pin, "http/1.1").stream(&url.address).await.unwrap();
            stream
                .write_all(format!("{method} {target} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
                .await
                .ok();
            stream.flush().await.ok();
            let mut response = Vec::new();
            tokio::time::timeout(Duration::from_secs(10), stream.read_to_end(&mut response)).await.ok()?.ok();
            String::from_utf8_lossy(&response).lines().next().map(str::to_owned)
        })
    })
}

pub fn requests() -> Vec<Vec<u8>> {
    let change = |how| {
        format!("/v1/drafts\n{{\"message\":\"m\",\"change\":[{{\"path\":\"a\",\"at\":\"$T\",{how}}}]}}")
    };
    let drafts = [
        r#""text":"oak","move_to":"b/c","mode":"symlink""#,
        r#""splices":[{"start":0,"end":1,"text":"x\n"},{"start":3,"end":3,"text":"y"}]"#,
        r#""delete":true"#,
        r#""decide":{"conflict":"$C","keep":"$E"}"#,
        r#""decide":{"conflict":"$C","all":true}"#,
        r#""decide":{"conflict":"$C","text":"oak\nyew\nfir\n"}"#,
    ];
    let others = [
        "/v1/drafts\n{\"message\":\"\",\"labels\":{\"k\":\"v\"},\"create\":[{\"path\":\"n\",\"text\":\"x\"}]}",
        "/v1/file?path=a&start=1&end=2&fates=$O,$O&after=$T",
        "/v1/raw?file=$F&at=$T",
        "/v1/list?path=&recursive=true&limit=1&at=$T&cursor=61",
        "/v1/changes?since=$T&limit=1&at=$T&cursor=$F",
        "/v1/conflicts?path=a&mine=true&limit=1",
        "/v1/sides?path=a",
        "/v1/log?path=a&author=admin&label=k=v&limit=1",
        "/v1/log?from=1&until=9&limit=1",
        "/v1/operation?id=$O",
        "/v1/authors?limit=1",
        "/v1/tags",
        "/v1/digest?at=$T",
        "/v1/conflict?id=$C",
        "/v1/outcome?id=$O",
        "/v1/search?pattern=o.k&name=a&context=1&word=true",
        "/v1/watch?since=$T&mine=true",
        "/v1/drafts\n{\"message\":\"m\",\"undo\":{\"op\":\"$O\"}}",
        "/v1/drafts?branch=fix\n{\"message\":\"m\",\"act\":{\"start\":{}}}",
        "/v1/branches?prefix=f&limit=1",
        "/v1/rules",
    ];
    let seeds = Vec::from_iter(
        drafts.map(change).into_iter().chain(others.map(String::from)).map(String::into_bytes),
    );
    for seed in &seeds {
        assert_eq!(answer(seed).as_deref(), Some("HTTP/1.1 200 OK"), "{}", String::from_utf8_lossy(seed));
    }
    let envelope =
        format!(r#"{{"id":"$O","bytes":"ASAA","signature":"{}","receipts":"AA=="}}"#, "0".repeat(128));
    let act = |act| format!("/v1/drafts?branch=fix\n{{\"message\":\"m\",\"act\":{{{act}}}}}");
    let refused = [
        format!("/v1/operations\n{{\"operations\":[{envelope}]}}"),
        "/v1/drafts\n{\"message\":\"m\",\"undo\":{\"labels\":{\"k\":\"v\"},\"since\":\"10m\"}}".into(),
        act(r#""review":{"state":"$O","approves":true}"#),
        act(r#""test":{"name":"unit","at":"$T","passed":true}"#),
        act(r#""submit":{}"#),
    ];
    [seeds, refused.map(String::into_bytes).into()].concat()
}
