//! A signing HTTP client.

use std::time::SystemTime;

use axum::body::Body;
use bytes::Bytes;
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use ogv_core::{OpId, Purpose, SecretKey};
use ogv_http::authorization;
use ogv_net::{Pin, Tls, Url};
use serde_json::{Value, json};

pub struct Http {
    pub key: SecretKey,
    pub pin: Pin,
    sender: Sender,
}

enum Sender {
    One(http1::SendRequest<Body>),
    Two(http2::SendRequest<Body>),
}

pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

impl Http {
    /// `protocol` is `h2` or `http/1.1`.
    pub async fn connect(url: &Url, key: SecretKey, protocol: &str) -> Self {
        let pin = url.pin.unwrap();
        let stream = TokioIo::new(Tls::http(pin, protocol).stream(&url.address).await.unwrap());
        let sender = if protocol == "h2" {
            let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
            tokio::spawn(connection);
            Sender::Two(sender)
        } else {
            let (sender, connection) = http1::handshake(stream).await.unwrap();
            tokio::spawn(connection);
            Sender::One(sender)
        };
        Self { key, pin, sender }
    }

    /// Another key on the same connection, if it is HTTP/2.
    pub fn share(&self, key: SecretKey) -> Option<Self> {
        let Sender::Two(sender) = &self.sender else { return None };
        Some(Self { key, pin: self.pin, sender: Sender::Two(sender.clone()) })
    }

    /// Sends just this, whether or not `header` fits it.
    pub async fn send(&mut self, method: &str, target: &str, body: Bytes, header: &str) -> Response<Bytes> {
        self.stream(method, target, body.into(), header).await
    }

    /// As `send`, with a body that may have no stated length.
    pub async fn stream(&mut self, method: &str, target: &str, body: Body, header: &str) -> Response<Bytes> {
        let request = Request::builder().method(method).uri(format!("https://node{target}"));
        let request = request.header("authorization", header).body(body).unwrap();
        let response = match &mut self.sender {
            Sender::Two(sender) => sender.send_request(request).await,
            Sender::One(sender) => {
                sender.ready().await.unwrap();
                sender.send_request(request).await
            }
        };
        let (parts, body) = response.unwrap().into_parts();
        Response::from_parts(parts, axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap())
    }

    pub async fn signed(&mut self, method: &str, target: &str, body: Bytes) -> Response<Bytes> {
        let header = authorization(&self.key, self.pin, method, target, &body, now());
        self.send(method, target, body, &header).await
    }

    pub async fn get(&mut self, target: &str) -> Outcome {
        outcome(self.signed("GET", target, Bytes::new()).await)
    }

    pub async fn post(&mut self, target: &str, body: Value) -> Outcome {
        outcome(self.signed("POST", target, body.to_string().into()).await)
    }

    /// Drafts, signs and submits. Gives the operation and the token.
    pub async fn land(&mut self, wish: Value) -> Outcome {
        self.land_asking(wish, false).await
    }

    /// With `outcome`, it gives that too.
    pub async fn land_asking(&mut self, wish: Value, outcome: bool) -> Outcome {
        let mut draft = self.post("/v1/drafts", wish).await?;
        for operation in draft["operations"].as_array_mut().unwrap() {
            let id: OpId = text(&operation["id"]).parse().unwrap();
            operation["signature"] = hex::encode(self.key.sign(Purpose::Operation, &id.0).as_bytes()).into();
        }
        let saved = self
            .post("/v1/operations", json!({ "operations": draft["operations"], "outcome": outcome }))
            .await?;
        Ok(json!({ "op": draft["op"], "token": saved["token"], "outcome": saved["outcome"] }))
    }
}

/// The JSON of a success, or else the status and the error's code.
pub type Outcome = Result<Value, String>;

pub fn outcome(response: Response<Bytes>) -> Outcome {
    let body: Value = serde_json::from_slice(response.body()).unwrap();
    match response.status().as_u16() {
        200 => Ok(body),
        status => Err(format!("{status} {}", text(&body["error"]["code"]))),
    }
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}
