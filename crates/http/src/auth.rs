//! Signed requests. A signature covers the cluster, the method, the target, the body and the time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use ogv_client::Client;
use ogv_core::api::{self, Call};
use ogv_core::periods::CLOCK_SKEW;
use ogv_core::{Code, NodeId, OpId, PublicKey, Purpose, Result, SecretKey, Signature, fail};
use ogv_net::Pin;
use ogv_node::Node;
use ogv_transport::Embedded;
use ring::digest::{SHA256, digest};

use crate::batch::Batcher;
use crate::body::{Room, Unread};
use crate::contain::{contained, vital};
use crate::error::Failure;
use crate::reach::Reach;
use crate::sending::{HangUp, counted};

/// On a successful response, and on later requests: their connection belongs to a granted key.
#[derive(Clone)]
pub struct Proved;

pub struct Guard {
    node: Arc<Node>,
    pin: Pin,
    clients: Embedded,
    /// Signs drafts, whose signatures are thrown away. The salts of their text come from it, so it is secret.
    drafting_key: SecretKey,
    signatures: Batcher,
    room: Room,
}

/// The `Authorization` header for a request. `target` is its path and query, and `time` is in
/// milliseconds since 1970.
pub fn authorization(
    key: &SecretKey,
    pin: Pin,
    method: &str,
    target: &str,
    body: &[u8],
    time: u64,
) -> String {
    let body = hex::encode(sha256(body));
    let signature = key.sign(Purpose::Request, &request_hash(pin, method, target, &body, time));
    format!("Ogv {}.{time}.{body}.{}", key.public(), hex::encode(signature.as_bytes()))
}

fn request_hash(pin: Pin, method: &str, target: &str, body: &str, time: u64) -> [u8; 32] {
    sha256(format!("{pin}\n{method}\n{target}\n{body}\n{time}").as_bytes())
}

/// Rather than BLAKE3, because every language has it.
fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().as_chunks().0[0]
}

/// Gives the handler a [`Client`] that acts as the request's key. The node checks its grant at each call.
pub async fn admit(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (mut head, body) = request.into_parts();
    let body = Unread(body);
    let (key, body_hash) = guard.verify(&head).await?;
    guard.clients.hear(guard.node.news());
    let own = guard.clone();
    let client = guard.clients.client_as(guard.drafting_key.clone(), OpId::default(), move |request| {
        // A node that is catching up learns the feature level with its first answer.
        let guard = own.clone();
        answer(own.node.clone(), key, request).inspect(move |_| guard.clients.hear(guard.node.news()))
    });
    let (client, mut stopped) = (client.without_retries(), None);
    let check_grant = || Box::pin(client.call(Call::Authors { grants: vec![OpId::default()] }));
    let is_write = head.uri.path() == "/v1/operations";
    let is_ordinary = head.extensions.get::<Proved>().is_some() && body.is_small();
    if !body.0.is_end_stream() && !is_ordinary {
        // Only a granted key gets room for a body. One that has stopped working may ask whether its last writes were saved.
        match check_grant().await {
            Err(error) if is_write && matches!(error.code, Code::RevokedKey | Code::Forbidden) => {
                stopped = Some(error)
            }
            outcome => drop(outcome?),
        }
    }
    let (bytes, _room) = guard.room.read(body).await?;
    if hex::encode(sha256(&bytes)) != body_hash {
        fail!(BadSignature, "the body does not have the SHA-256 that was signed; sign just what is sent");
    }
    head.extensions.insert(Client::from(client.clone()));
    let reach = Reach::of(&guard.node, &head.uri);
    let hang_up: HangUp = head.extensions.remove().expect("every request has a connection");
    let mut response = contained(next.run(Request::from_parts(head, bytes.into()))).await?;
    if !is_write {
        if let Some(Failure(error)) = response.extensions_mut().remove() {
            return Err(reach.doubting(&client, error).await.into());
        }
        // A handler may find fault with a request before it has made any call.
        if response.status() == StatusCode::BAD_REQUEST
            && let Err(error) = check_grant().await
            && matches!(error.code, Code::UnknownKey | Code::RevokedKey)
        {
            return Err(error.into());
        }
        response = counted(response, &guard.node.budget(), hang_up)?;
    }
    if response.status().is_success() {
        response.extensions_mut().insert(Proved);
    } else if let Some(error) = stopped.filter(|_| response.status().is_client_error()) {
        return Err(error.into());
    }
    Ok(response)
}

fn answer(
    node: Arc<Node>,
    key: PublicKey,
    request: api::Request,
) -> BoxFuture<'static, Result<api::Response>> {
    let is_write = matches!(request.call, Call::Save(_));
    let answering = Box::pin(vital(async move { node.answer(key, request).await }));
    match is_write {
        // In a task of its own, so that a caller who leaves interrupts nothing.
        true => Box::pin(async { tokio::spawn(answering).await.map_err(std::io::Error::from)? }),
        false => answering,
    }
}

impl Guard {
    pub fn new(node: Arc<Node>, id: NodeId, pin: Pin) -> Result<Self> {
        let clients = Embedded::new((*node.layout()).clone(), id)?.within(node.budget());
        Ok(Self {
            room: Room::within(node.budget().full_room),
            node,
            pin,
            clients,
            drafting_key: SecretKey::from_seed(rand::random()),
            signatures: Batcher::default(),
        })
    }

    /// The key that signed, and the hash that it gave for the body.
    async fn verify(&self, request: &Parts) -> Result<(PublicKey, String)> {
        let header = request.headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok());
        let Some((key, time, body, signature)) = header.and_then(parse) else {
            fail!(
                BadSignature,
                "sign the request, with the header `Authorization: Ogv KEY.TIME.BODY.SIGNATURE`"
            );
        };
        let now = Duration::from_millis(self.node.news().clock);
        if now.abs_diff(Duration::from_millis(time)) > CLOCK_SKEW {
            let now = now.as_millis();
            fail!(
                BadSignature,
                "the request's time is {time} and the cluster's clock says {now}"; "check both clocks, and sign again"
            );
        }
        let (method, target) =
            (request.method.as_str(), request.uri.path_and_query().map_or("", |it| it.as_str()));
        if !self
            .signatures
            .verifies((key, request_hash(self.pin, method, target, body, time), signature))
            .await
        {
            fail!(
                BadSignature,
                "the signature is not for {method} {target} in cluster {}; sign just what is sent",
                self.pin
            );
        }
        Ok((key, body.into()))
    }
}

fn parse(header: &str) -> Option<(PublicKey, u64, &str, Signature)> {
    let [key, time, body, signature] = Vec::from_iter(header.strip_prefix("Ogv ")?.split('.'))[..] else {
        return None;
    };
    Some((
        key.parse().ok()?,
        time.parse().ok()?,
        body,
        Signature::from_bytes(&hex::FromHex::from_hex(signature).ok()?),
    ))
}
